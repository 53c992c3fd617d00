package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// startCopy saves keyCount keys, waits for idleTime, and makes node 4 a learner of voters.
func startCopy(t *testing.T, keyCount int, idleTime time.Duration, voters ...ring.NodeID) (c *testCluster, keys []string) {
	c = startCluster(t, Config{})
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("key", index))
		c.put(1, keys[index], make([]byte, 4000))
	}
	c.world.RunFor(idleTime)
	c.changeRange(ring.Range{Epoch: 2, Voters: voters, Learners: []ring.NodeID{4}})
	return c, keys
}

// recordFetches collects the keys of each Fetch that node 4 sends.
func (c *testCluster) recordFetches() *[][]string {
	var fetches [][]string
	c.world.OnSend = func(from, _ string, message wire.Message) {
		if fetch, isFetch := message.(*wire.Fetch); isFetch && from == getAddress(4) {
			var keys []string
			for _, held := range fetch.Keys {
				keys = append(keys, held.Key)
			}
			fetches = append(fetches, keys)
		}
	}
	return &fetches
}

func TestCopyFetchesInFileOrder(t *testing.T) {
	c, keys := startCopy(t, 200, 2*time.Second, 1, 2, 3)
	fetches := c.recordFetches()
	c.waitUntilCaughtUp(4)
	require.Equal(t, [][]string{keys}, *fetches)
}

func TestCopyIsPacedOnlyUnderWritesWithQuorum(t *testing.T) {
	for _, test := range []struct {
		voters             []ring.NodeID
		expectedFetchCount int
	}{{[]ring.NodeID{1, 2}, 4}, {[]ring.NodeID{1}, 1}} {
		c, _ := startCopy(t, 200, 0, test.voters...)
		fetches := c.recordFetches()
		c.waitUntilCaughtUp(4)
		require.Len(t, *fetches, test.expectedFetchCount, "voters %v", test.voters)
	}
}

// The last case is the wait for the disk after the last fetch, when the resync has nothing left to request.
func TestCopySurvivesLostConnection(t *testing.T) {
	for _, isAfterReply := range []bool{false, true} {
		for _, lostFetch := range []int{1, 4} {
			c, keys := startCopy(t, 200, 0, 1, 2, 3)
			learner, fetches := c.nodes[4].replica, c.recordFetches()
			c.waitUntil("fetch", func() bool {
				isAnswered := learner.GetStats().ResyncedBytes == uint64(len(slices.Concat(*fetches...))*4000)
				return len(*fetches) >= lostFetch && (!isAfterReply || isAnswered)
			})
			learner.node.Peers.DisconnectAll()
			c.world.OnSend = func(from, _ string, message wire.Message) {
				_, isComparison := message.(*wire.CompareSlots)
				require.False(t, isComparison && from == getAddress(4), "the resync compares slots again")
			}
			c.waitUntilCaughtUp(4)
			require.Equal(t, c.listSaved(1), c.listSaved(4))
			require.Equal(t, uint64(len(keys)*4000), learner.GetStats().ResyncedBytes+learner.GetStats().FetchedBytes, "each value is copied once")
		}
	}
}

// The difference is too small for a transfer. A fetch brings 256 KiB, so one at a time would need 52 round trips.
func TestPacedCopyOnALongLinkKeepsSeveralFetchesOpen(t *testing.T) {
	const keyCount, valueBytes, delay = 900, 15_000, 40 * time.Millisecond
	c := startCluster(t, Config{})
	for index := range keyCount {
		c.put(1, fmt.Sprint("key", index), make([]byte, valueBytes))
	}
	c.world.Config.NetworkDelay = simnet.Delay{Minimum: delay, Maximum: delay}
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{4}})
	start := c.world.Now()
	for counter := uint64(1); c.nodes[4].replica.GetStats().ResyncedBytes < keyCount*valueBytes; counter++ {
		require.Less(t, c.world.Now()-start, time.Minute, "simulated time")
		c.write(1, "busy", 1, counter, testValue)
	}
	require.Less(t, c.world.Now()-start, 17*time.Second, "simulated time")
}
