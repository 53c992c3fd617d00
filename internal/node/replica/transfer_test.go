package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	transferKeyCount   = 3000
	transferValueBytes = 500
)

// transferTraffic counts what the sources send in bulk.
type transferTraffic struct {
	listedCount, valueCount int
	lastSource              string
}

// startTransferCluster has voters 1, 2 and 3 hold transferKeyCount keys.
func startTransferCluster(t *testing.T) (*testCluster, *transferTraffic) {
	c, traffic := startCluster(t, Config{BatchKeyCount: 4, PurgeDelay: 100 * time.Millisecond}), &transferTraffic{}
	c.storeKeys(0, transferKeyCount, 1, 1, 2, 3)
	c.world.OnDeliver = func(from, _ string, message wire.Message) {
		if reply, isReply := message.(*wire.TransferReply); isReply {
			traffic.listedCount, traffic.lastSource = traffic.listedCount+len(reply.Records), from
			for _, sent := range reply.Records {
				traffic.valueCount += min(1, len(sent.Value))
			}
		}
	}
	return c, traffic
}

// storeKeys puts the keys from first to before end in the stores of ids, and lets those nodes full pull each other.
func (c *testCluster) storeKeys(first, end int, generation uint64, ids ...ring.NodeID) {
	for index := first; index < end; index++ {
		value := fmt.Appendf(make([]byte, 0, transferValueBytes), "%*d", transferValueBytes, index)
		for _, id := range ids {
			c.nodes[id].store.AppendSaved(c.buildWrite(fmt.Sprint("key", index), generation, 1, value).Record)
		}
	}
	c.world.RunFor(3 * time.Second)
}

func (c *testCluster) requireCopy(id ring.NodeID) {
	c.t.Helper()
	c.waitUntilCaughtUp(id)
	require.Equal(c.t, c.listSaved(1), c.listSaved(id))
}

func (c *testCluster) addLearner(epoch uint64, voters ...ring.NodeID) {
	c.changeRange(ring.Range{Epoch: epoch, Voters: voters, Learners: []ring.NodeID{4}})
}

func TestEmptyNodeGetsEachValueOnceAndNamesNoKey(t *testing.T) {
	c, traffic := startTransferCluster(t)
	c.addLearner(2, 1, 2, 3)
	fetches := c.recordFetches()
	c.requireCopy(4)
	require.Empty(t, *fetches)
	require.Equal(t, transferKeyCount, traffic.valueCount)
}

func TestFastTransferTakesASecondConnectionAndSurvivesItsLoss(t *testing.T) {
	c, traffic := startTransferCluster(t)
	c.addLearner(2, 1, 2, 3)
	c.waitUntil("half of the copy", func() bool { return traffic.valueCount > transferKeyCount/2 })
	var bulk eventloop.Connection
	for _, source := range c.nodes[1:4] {
		if source.bulkConnection != nil {
			bulk = source.bulkConnection
			require.Less(t, source.replica.node.Peers.Find(4).Link.GetProgress().BulkQueuedBytes, uint64(transferKeyCount*transferValueBytes/10))
		}
	}
	// The source goes on sending its replies there.
	bulk.Close()
	c.requireCopy(4)
	require.Less(t, traffic.valueCount, transferKeyCount*4/3)
}

func TestTransferResumes(t *testing.T) {
	for name, interrupt := range map[string]func(c *testCluster, source ring.NodeID){
		"lost connection": func(c *testCluster, _ ring.NodeID) { c.nodes[4].replica.node.Peers.DisconnectAll() },
		"new epoch":       func(c *testCluster, _ ring.NodeID) { c.addLearner(3, 1, 2, 3) },
		"dead source":     func(c *testCluster, source ring.NodeID) { c.cutPower(source) },
		"restarted learner": func(c *testCluster, _ ring.NodeID) {
			c.startNode(4, c.cutPower(4))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, traffic := startTransferCluster(t)
			c.addLearner(2, 1, 2, 3)
			c.waitUntil("most of the copy", func() bool { return traffic.valueCount > transferKeyCount*3/4 })
			var source ring.NodeID
			_, err := fmt.Sscanf(traffic.lastSource, "node%d:1", &source)
			require.NoError(t, err)
			interrupt(c, source)
			c.requireCopy(4)
			// Only the chunks in flight come twice, and those that show a new source what the node holds.
			require.Less(t, traffic.valueCount, transferKeyCount*4/3)
		})
	}
}

func TestReturningNodeGetsOnlyWhatChangedAndDropsPurgedKeys(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c, traffic := startTransferCluster(t)
		c.world.Partition([]string{getAddress(3)}, []string{getAddress(1), getAddress(2)})
		c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}})
		c.storeKeys(transferKeyCount-300, transferKeyCount+300, 2, 1, 2)
		require.Equal(t, wire.StatusOK, c.write(1, "key0", 1, 2, nil))
		c.waitUntil("the purge", func() bool {
			return c.getSaved(1, "key0") == record.Header{} && c.getSaved(2, "key0") == record.Header{}
		})
		*traffic = transferTraffic{}
		if isRestarted {
			c.startNode(3, c.cutPower(3))
		}
		c.world.Heal()
		c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3}})
		c.requireCopy(3)
		require.Zero(t, c.getSaved(3, "key0"))
		if !isRestarted {
			require.Equal(t, 600, traffic.listedCount)
		}
		require.Less(t, traffic.valueCount, transferKeyCount/2)
	}
}

func TestSmallDifferenceIsOnlyCompared(t *testing.T) {
	c, traffic := startTransferCluster(t)
	c.addLearner(2, 1, 2, 3)
	c.requireCopy(4)
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2, 3}, Target: []ring.NodeID{4}})
	c.storeKeys(0, 5, 2, 1, 2, 3)
	*traffic = transferTraffic{}
	c.addLearner(4, 1, 2, 3)
	c.requireCopy(4)
	require.Zero(t, traffic.listedCount)
}

// The sources retain 256 KiB of log, and each round lets them write more than that.
func TestTransferOutlastsTheRetainedLog(t *testing.T) {
	c, traffic := startTransferCluster(t)
	c.addLearner(2, 1, 2, 3)
	c.waitUntil("the start of the copy", func() bool { return traffic.valueCount > transferKeyCount/2 })
	c.nodes[4].process.Pause()
	c.storeKeys(0, 1000, 2, 1, 2, 3)
	c.nodes[4].process.Resume()
	c.requireCopy(4)
	require.Less(t, traffic.valueCount, transferKeyCount*4/3+1000)
}

// The keys of a dense cluster share denseSlotCount slots, as the keys of a node in a large cluster do.
const denseSlotCount, denseKeyCount = 20, 4000

func formatDenseKey(index int) string { return fmt.Sprintf("{%d}%d", index%denseSlotCount, index) }

// startDenseCluster returns a cluster whose voters hold denseKeyCount keys, and the number of pages compared since.
func startDenseCluster(t *testing.T) (c *testCluster, pageCount *int) {
	c, pageCount = startCluster(t, Config{BatchKeyCount: 16, PurgeDelay: 100 * time.Millisecond}), new(int)
	for index := range denseKeyCount {
		for _, n := range c.nodes[1:4] {
			n.store.AppendSaved(c.buildWrite(formatDenseKey(index), 1, 1, []byte("old")).Record)
		}
	}
	c.world.RunFor(3 * time.Second)
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if request, isComparison := message.(*wire.ComparePages); isComparison {
			*pageCount += len(request.Pages)
		}
	}
	return c, pageCount
}

func TestCopyGetsUnusedPromisesWithoutPages(t *testing.T) {
	c, pageCount := startDenseCluster(t)
	for index := range denseSlotCount {
		require.Equal(t, wire.StatusOK, c.prepare(1, formatDenseKey(index), testWriter, record.AcquireImplicit).Status)
	}
	c.addLearner(2, 1, 2, 3)
	c.requireCopy(4)
	held, _ := c.nodes[4].store.Get(formatDenseKey(0))
	require.Equal(t, uint64(2), held.Promise)
	require.Zero(t, *pageCount)
}

func TestReturnAndPromotionFindPurgedKeysWithoutPages(t *testing.T) {
	const deletedCount = 100
	c, pageCount := startDenseCluster(t)
	c.world.Partition([]string{getAddress(3)}, []string{getAddress(1), getAddress(2)})
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}})
	for index := range deletedCount {
		require.Equal(t, wire.StatusOK, c.write(1, formatDenseKey(index), 1, 2, nil))
		require.Equal(t, wire.StatusOK, c.write(1, formatDenseKey(deletedCount+index), 1, 2, []byte("new")))
	}
	c.waitUntil("the purges", func() bool {
		return c.nodes[1].replica.GetStats().Purges == deletedCount && c.nodes[2].replica.GetStats().Purges == deletedCount
	})
	c.world.Heal()
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3}})
	c.requireCopy(3)
	require.Len(t, c.listSaved(3), denseKeyCount-deletedCount)

	// Only the learner's source has purged these, or only the other voter.
	for index := range denseSlotCount {
		require.Equal(t, wire.StatusOK, c.write(1, formatDenseKey(denseKeyCount-1-index), 1, 2, nil))
	}
	c.runBarrier(2)
	c.nodes[3].replica.ConfirmDisk()
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3}, Joining: 3})
	c.waitUntilCaughtUp(1, 2, 3)
	for index := range denseSlotCount {
		c.nodes[1+index%2].store.Purge(formatDenseKey(denseKeyCount - 1 - index))
	}
	c.changeRange(ring.Range{Epoch: 4, Voters: []ring.NodeID{1, 2, 3}})
	c.waitUntilCaughtUp(1, 2, 3)
	require.Equal(t, c.listSaved(1), c.listSaved(3))
	require.Zero(t, *pageCount)
}
