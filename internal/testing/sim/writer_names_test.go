package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestFullTableOfWriterNamesRefusesOnlyNewNames(t *testing.T) {
	testutil.SkipIfShort(t, "a full table of writer names")
	t.Parallel()
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3, keys: []string{"key"}, maxPaddingBytes: 1}
	drawn.node.Storage.SegmentBytes, drawn.node.Controller.DemoteAfter = 16<<20, 3000*millisecond
	result := runScenario(drawn, Options{}, func(c *cluster) {
		c.startWriter("zone")
		const unissuedEpoch = 1 << 62 // Nodes cannot forget such a name.
		isFull := false
		filler := c.operator.process.Dial(c.machines[0].address, discardingHandler{})
		c.onMessage = func(_, _ string, message wire.Message) {
			reply, isReply := message.(*wire.FenceReply)
			isFull = isFull || isReply && reply.Status == wire.StatusNoSpace
		}
		for index := range fence.MaxWriterTableBytes / record.MaxWriterNameBytes {
			filler.Send(&wire.Fence{Writer: record.Writer{Name: fmt.Sprintf("%0*d", record.MaxWriterNameBytes, index), Epoch: unissuedEpoch}})
		}
		c.waitUntil("a full table", func() bool { return isFull })
		c.advanceTime(1000 * millisecond)

		c.onMessage = func(_, _ string, message wire.Message) {
			if table, isTable := message.(*wire.WriterEpochs); isTable {
				require.Len(t, table.Writers, 1, "equal tables are not sent")
			}
		}
		c.stopNode(c.machines[1], killProcess)
		c.startNode(c.machines[1])
		c.waitUntilHealthy()
		successor := c.startWriter("zone")
		write := successor.submitWrite(history.Put, "key", 0)
		c.waitUntil("a write under a known name", func() bool { return write.Outcome == history.Saved })

		adopted := record.Writer{Name: "adopted", Epoch: 1}
		filler.Send(&wire.ListOwned{Writer: successor.writer.GetIdentity(), Following: []record.Writer{adopted}})
		c.onMessage = func(_, _ string, message wire.Message) {
			if table, isTable := message.(*wire.WriterEpochs); isTable {
				require.NotEqual(t, adopted.Name, table.Writers[0].Name, "a listing adds no name to a full table")
			}
		}
		c.advanceTime(1000 * millisecond)

		var refusal error
		successor.dispatcher.OpenWriter("new", writer.Options{}, func(_ *writer.Writer, err error) { refusal = err })
		c.waitUntil("the refusal of a new name", func() bool { return refusal != nil })
		require.ErrorIs(t, refusal, session.ErrTooLarge)
	})
	require.NoError(t, result.Err)
}

// Names that the controller does not hold stand for closed ones that it has evicted.
func TestNodesForgetEndedNamesAndStillFenceThem(t *testing.T) {
	testutil.SkipIfShort(t, "a full table of writer names")
	t.Parallel()
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 5, keys: []string{"key"}, maxPaddingBytes: 1}
	drawn.node.Storage.SegmentBytes, drawn.node.Controller.DemoteAfter = 16<<20, 3000*millisecond
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		s := &scenario{cluster: c, t: t, key: "key"}
		c.waitUntilHealthy()
		zone, lastEpoch := c.startWriter("zone"), uint64(0)
		for range 3 {
			lastEpoch = c.startWriter("other").writer.GetIdentity().Epoch
		}
		followers := c.listMachines(func(m *machine) bool { return m != s.findLeader() })
		absent, wiped, restarted := followers[0], followers[1], followers[2]
		paused := record.Writer{Name: "paused", Epoch: lastEpoch - 2}
		require.False(t, s.isFencedAt(absent, paused))
		c.stopNode(absent, killProcess)
		require.False(t, s.isFencedAt(restarted, record.Writer{Name: paused.Name, Epoch: lastEpoch - 1}))
		filler := c.operator.process.Dial(restarted.address, discardingHandler{})
		var ended []record.Writer
		for index := range fence.ForgettingTableBytes/(record.MaxWriterNameBytes+16) + 1 {
			ended = append(ended, record.Writer{Name: fmt.Sprintf("%0*d", record.MaxWriterNameBytes, index), Epoch: lastEpoch - 1})
		}
		for adopted := range slices.Chunk(ended, 1024) {
			filler.Send(&wire.ListOwned{Writer: zone.writer.GetIdentity(), Following: adopted})
		}
		countEntries := func(m *machine) (count int) {
			m.node.GetStore().ScanMetadata("replica/writer/", func(string, []byte) bool { count++; return count < 3 })
			return count
		}
		s.requireThat("a large table", func() bool { return countEntries(wiped) > 2 })
		s.requireThat("a small table", func() bool { return countEntries(wiped) == 2 && countEntries(restarted) == 2 })
		c.startNode(absent)
		c.waitUntilHealthy()
		c.stopNode(restarted, losePower)
		c.replaceDisk(wiped, vfs.NewMemory())
		c.startNode(restarted)
		c.startNode(wiped)
		s.overrideWaits(wiped)
		c.waitUntilHealthy()
		for _, m := range c.machines {
			require.Equal(t, 2, countEntries(m), m.address)
			require.True(t, s.isFencedAt(m, paused), m.address)
			require.False(t, s.isFencedAt(m, zone.writer.GetIdentity()), m.address)
		}
		s.saveThroughClient(zone, history.Put, s.key)
		reopened := c.startWriter(paused.Name)
		s.saveThroughClient(reopened, history.Force, s.key)
		s.putExpiring(reopened, 10*millisecond)
		s.requireThat("an expiry, whose proposer has no name", func() bool { return s.countLiveCopies() == 0 })
	}).Err)
}

type discardingHandler struct{}

func (discardingHandler) HandleMessage(eventloop.Connection, wire.Message) {}
func (discardingHandler) HandleClose(eventloop.Connection, error)          {}

func TestIdleWritersOfAClientShareOneCheck(t *testing.T) {
	runContentionSeed(t, 1, func(c contention) {
		var idle []*writer.Writer
		holder := c.startWriter("idle-0")
		for index := range 20 {
			holder.dispatcher.OpenWriter(fmt.Sprint("idle-", index+1), writer.Options{}, func(opened *writer.Writer, err error) {
				require.NoError(t, err)
				idle = append(idle, opened)
			})
		}
		c.advanceTime(3 * time.Second)
		fenceCount := 0
		c.OnDeliver = func(from, _ string, message wire.Message) {
			if from == holder.address && eventloop.IsType[*wire.Fence](message) {
				fenceCount++
			}
		}
		c.startWriter(idle[7].GetIdentity().Name)
		c.advanceTime(2 * time.Second)
		require.LessOrEqual(t, fenceCount, 3)
		for index, checked := range idle {
			require.Equal(t, index == 7, checked.IsStopped(), "writer %d", index)
		}
	})
}
