package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const expiringKeyCount = 200

var testExpiry = record.Expiry{ID: 1, TTL: time.Hour}

// deadlineCluster has keys whose TTL began 10 s ago, and lists one timer in each page.
type deadlineCluster struct {
	*testCluster
	deadlines map[string]time.Duration
	// pageCounts holds the number of ListTimers that each address has sent.
	pageCounts map[string]int
}

func startDeadlineCluster(t *testing.T) *deadlineCluster {
	c := &deadlineCluster{startCluster(t, Config{BatchKeyCount: 1}), map[string]time.Duration{}, map[string]int{}}
	for index := range expiringKeyCount {
		c.putExpiring(fmt.Sprint("key/", index))
	}
	c.world.RunFor(10 * time.Second)
	c.world.OnSend = func(from, _ string, message wire.Message) {
		if _, isRequest := message.(*wire.ListTimers); isRequest {
			c.pageCounts[from]++
		}
	}
	return c
}

func (c *deadlineCluster) putExpiring(key string) {
	write := c.buildWrite(key, c.prepare(1, key, testWriter, record.AcquireImplicit).Generation, 1, testValue)
	write.Record.Expiry = testExpiry
	require.Equal(c.t, wire.StatusOK, c.call(1, write).(*wire.WriteReply).Status)
	c.deadlines[key] = c.world.Now() + testExpiry.TTL
}

func (c *deadlineCluster) countLateDeadlines(id ring.NodeID) (lateCount int) {
	for key, deadline := range c.deadlines {
		if c.world.Now()+c.nodes[id].store.GetRemainingTTL(key, testExpiry) > deadline+time.Second {
			lateCount++
		}
	}
	return lateCount
}

func (c *deadlineCluster) addLearner() {
	c.changeRange(ring.Range{Epoch: 1, Voters: []ring.NodeID{1, 2, 3}, Learners: []ring.NodeID{4}})
}

func (c *deadlineCluster) waitForPages(id ring.NodeID, pageCount int) {
	c.waitUntil("requests for timers", func() bool { return c.pageCounts[getAddress(id)] >= pageCount })
}

func TestCaughtUpLearnerHasDurableDeadlines(t *testing.T) {
	for _, losesConnection := range []bool{false, true} {
		c := startDeadlineCluster(t)
		c.addLearner()
		if c.waitForPages(4, expiringKeyCount/2); losesConnection {
			c.nodes[4].replica.node.Peers.DisconnectAll()
		}
		c.waitUntilCaughtUp(4)
		c.startNode(4, c.cutPower(4))
		require.Zero(t, c.countLateDeadlines(4))
	}
}

func (c *deadlineCluster) restartTwoVotersAfterAMinute() {
	c.cutPower(1)
	c.cutPower(2)
	c.world.RunFor(time.Minute)
	for _, id := range []ring.NodeID{1, 2} {
		c.startNode(id, c.nodes[id].disk)
		c.nodes[id].replica.ConfirmDisk()
	}
}

func TestRestartedVoterServesNoTTLThatIncludesItsDowntime(t *testing.T) {
	c := startDeadlineCluster(t)
	c.restartTwoVotersAfterAMinute()
	c.waitUntil("the voter serves reads", func() bool { return c.nodes[1].replica.GetRangeStatuses()[0].IsServing })
	require.Zero(t, c.countLateDeadlines(1), "late deadlines")
}

// waitForCurrentDeadlines requires that node id claims current deadlines only once it has them.
func (c *deadlineCluster) waitForCurrentDeadlines(id ring.NodeID) {
	c.waitUntil("current deadlines", func() bool {
		c.requireNoLateTTL(id, "key/0", "missed")
		return c.nodes[id].replica.HasCurrentDeadlines(0)
	})
	require.Zero(c.t, c.countLateDeadlines(id))
}

// requireNoLateTTL requires that node id refuses each of keys that it holds with a late deadline.
func (c *deadlineCluster) requireNoLateTTL(id ring.NodeID, keys ...string) {
	for _, key := range keys {
		if c.getSaved(id, key).Expiry.TTL > 0 && c.nodes[id].replica.HasCurrentDeadline(key) {
			require.LessOrEqual(c.t, c.world.Now()+c.nodes[id].store.GetRemainingTTL(key, testExpiry), c.deadlines[key]+time.Second, key)
		}
	}
}

// missExpiringKey returns once node 3 has pulled key from both sources, 5 s late.
func (c *deadlineCluster) missExpiringKey(key string) {
	c.nodes[3].process.Pause()
	c.putExpiring(key)
	c.world.RunFor(5 * time.Second)
	c.nodes[3].process.Resume()
	c.waitForPages(3, 20)
}

func TestLagBlocksOnlyTheTTLsThatBeganDuringIt(t *testing.T) {
	c := startDeadlineCluster(t)
	lagged := c.nodes[3].replica
	c.missExpiringKey("missed")
	c.putExpiring("later")
	c.waitUntil("the later key", func() bool { return c.getSaved(3, "later").Expiry.TTL > 0 })
	require.True(t, lagged.HasCurrentDeadline("key/0"))
	require.True(t, lagged.HasCurrentDeadline("later"))
	c.renewEpoch()
	require.True(t, lagged.HasCurrentDeadline("key/0"))
	require.False(t, lagged.HasCurrentDeadlines(0), "the pass has ended")
}

func TestSecondLagBlocksTheTTLsThatBeganDuringIt(t *testing.T) {
	c := startDeadlineCluster(t)
	lagged := c.nodes[3]
	c.missExpiringKey("first")
	lagged.process.Pause()
	c.putExpiring("missed")
	c.world.RunFor(5 * time.Second)
	lagged.store.AppendSaved(record.Record{Key: "missed", Header: c.getSaved(1, "missed"), Value: testValue})
	require.False(t, lagged.replica.HasCurrentDeadline("missed"))
	lagged.process.Resume()
	c.waitForPages(3, 40)
	c.renewEpoch()
	require.False(t, lagged.replica.HasCurrentDeadline("missed"))
	c.waitForCurrentDeadlines(3)
}

func TestLagEndsOnlyWithAFullPullOfEverySource(t *testing.T) {
	c := startDeadlineCluster(t)
	c.world.Partition([]string{getAddress(2)}, []string{getAddress(3)})
	c.missExpiringKey("missed")
	c.nodes[3].store.AppendSaved(record.Record{Key: "from-node-2", Header: c.getSaved(1, "missed"), Value: testValue})
	require.False(t, c.nodes[3].replica.HasCurrentDeadline("from-node-2"))
}

func TestRefusedTTLEndsThePacingOfOnePassAfterALag(t *testing.T) {
	c := startDeadlineCluster(t)
	isPaced := func(id ring.NodeID) bool {
		const tickCount, streamCount = 40, 2
		clear(c.pageCounts)
		c.world.RunFor(tickCount * c.nodes[id].replica.config.TickInterval)
		require.Positive(t, c.pageCounts[getAddress(id)])
		return c.pageCounts[getAddress(id)] <= (tickCount+1)*streamCount
	}
	for _, isRefused := range []bool{true, false} {
		clear(c.pageCounts)
		if c.missExpiringKey(fmt.Sprint("missed/", isRefused)); isRefused {
			require.False(t, c.nodes[3].replica.HasCurrentDeadlines(0))
		}
		require.Equal(t, !isRefused, isPaced(3))
		c.world.RunFor(5 * time.Second)
	}
	clear(c.pageCounts)
	c.startNode(3, c.cutPower(3))
	c.nodes[3].replica.ConfirmDisk()
	c.waitForPages(3, 1)
	require.False(t, c.nodes[3].replica.HasCurrentDeadline("key/0"))
	require.False(t, c.nodes[3].replica.node.Ranges[0].Deadlines.IsAwaited, "after a restart")
}

func TestPromotedLearnerServesNoLateTTLOfItsOnlySource(t *testing.T) {
	c := startDeadlineCluster(t)
	countPages := c.world.OnSend
	c.world.OnSend = func(_, to string, message wire.Message) {
		if reply, isReply := message.(*wire.ListTimersReply); isReply && to == getAddress(4) {
			for index := range reply.Timers {
				reply.Timers[index].Remaining += 5 * time.Second
			}
		}
	}
	c.demoteThirdVoter()
	c.nodes[4].replica.ConfirmDisk()
	c.waitUntilCaughtUp(4)
	c.world.RunFor(time.Second)
	require.Positive(t, c.countLateDeadlines(4))
	c.world.OnSend = countPages
	for _, epoch := range []uint64{3, 4} {
		c.changeRange(ring.Range{Epoch: epoch, Voters: []ring.NodeID{1, 2, 4}})
		require.False(t, c.nodes[4].replica.HasCurrentDeadlines(0))
		require.True(t, c.nodes[4].replica.node.Ranges[0].HasAdoptedDeadlines(), "readiness waits for a pass")
	}
	c.waitForCurrentDeadlines(4)
}

func (c *deadlineCluster) requireCurrentDeadlinesFor(id ring.NodeID, duration time.Duration) {
	end := c.world.Now() + duration
	c.waitUntil("the end of the interval", func() bool {
		require.True(c.t, c.nodes[id].replica.HasCurrentDeadlines(0))
		return c.world.Now() >= end
	})
}

func (c *deadlineCluster) renewEpoch() {
	c.changeRange(ring.Range{Epoch: c.ring.Ranges[0].Epoch + 1, Voters: []ring.NodeID{1, 2, 3}})
}

func TestNewEpochKeepsTheStatusOfDeadlines(t *testing.T) {
	c := startDeadlineCluster(t)
	c.restartTwoVotersAfterAMinute()
	c.waitForPages(1, expiringKeyCount/2)
	c.renewEpoch()
	c.waitForCurrentDeadlines(1)
	c.renewEpoch()
	c.putExpiring("in-the-new-epoch")
	c.requireCurrentDeadlinesFor(1, 3*time.Second)
}

func TestDeadlinesOfAnotherRestartedVoterAreNotEnough(t *testing.T) {
	c := startDeadlineCluster(t)
	c.restartTwoVotersAfterAMinute()
	c.waitForPages(1, expiringKeyCount/2)
	c.nodes[3].process.Pause()
	c.world.RunFor(5 * time.Second)
	c.nodes[3].process.Resume()
	c.waitForCurrentDeadlines(1)
}

func TestVoterServesNoTTLThatBeganDuringItsLag(t *testing.T) {
	for _, hasNewEpoch := range []bool{false, true} {
		c := startDeadlineCluster(t)
		c.nodes[3].process.Pause()
		c.putExpiring("missed")
		c.world.RunFor(5 * time.Second)
		// One source is enough.
		c.cutPower(2)
		c.nodes[3].process.Resume()
		c.waitUntil("the missed key", func() bool { return c.nodes[3].store.GetTimerCount() > expiringKeyCount })
		if hasNewEpoch {
			c.waitForPages(3, 1)
			c.renewEpoch()
		}
		c.waitForCurrentDeadlines(3)
	}
}

func TestPausedVoterServesNoTTLThatBeganBeforeItsNextTick(t *testing.T) {
	c := startDeadlineCluster(t)
	c.nodes[3].process.Pause()
	c.putExpiring("missed")
	c.world.RunFor(5 * time.Second)
	c.nodes[3].store.AppendSaved(record.Record{Key: "missed", Header: c.getSaved(1, "missed"), Value: testValue})
	require.False(t, c.nodes[3].replica.HasCurrentDeadlines(0))
}

func TestIsolatedVoterKeepsServingItsTTLs(t *testing.T) {
	c := startDeadlineCluster(t)
	c.cutPower(1)
	c.cutPower(2)
	c.requireCurrentDeadlinesFor(3, 5*time.Second)
}

func TestFirstTTLAfterARestartNeedsNoAbsentVoter(t *testing.T) {
	c := &deadlineCluster{testCluster: startCluster(t, Config{}), deadlines: map[string]time.Duration{}}
	c.trustsDisks = true
	c.cutPower(3)
	c.startNode(1, c.cutPower(1))
	c.nodes[1].replica.ConfirmDisk()
	c.world.RunFor(5 * time.Second)
	c.putExpiring("first")
	c.requireCurrentDeadlinesFor(1, time.Second)
	require.True(t, c.nodes[1].replica.node.Ranges[0].HasCurrentDeadline(c.nodes[1].process.Now()), "a TTL that began after the last tick")
}

func TestFullVoterAdoptsDeadlinesAfterARestart(t *testing.T) {
	c := startDeadlineCluster(t)
	c.nodes[1].disk.SetCapacity(1)
	for !c.nodes[1].store.IsDiskFull() {
		// With few values in a step, the segment is mostly superseded metadata, whose space a start can free.
		c.appendSaved(fmt.Sprint("fill/", c.world.Now()), 20, make([]byte, 1000), 1, 2, 3)
		c.world.RunFor(time.Second)
	}
	c.restartTwoVotersAfterAMinute()
	c.waitForCurrentDeadlines(1)
	require.True(t, c.nodes[1].replica.node.Ranges[0].IsFull())
}

func TestRestartedVotersCatchUpOnlyWithTheDeadlinesOfTheThird(t *testing.T) {
	c := startDeadlineCluster(t)
	c.restartTwoVotersAfterAMinute()
	c.waitUntilCaughtUp(1, 2)
	require.Zero(t, c.countLateDeadlines(1)+c.countLateDeadlines(2))
}

func TestLaggingVoterAdoptsDeadlinesOnceWithoutANewEpoch(t *testing.T) {
	c := startDeadlineCluster(t)
	c.nodes[3].process.Pause()
	c.putExpiring("missed")
	c.world.RunFor(5 * time.Second)
	c.nodes[3].process.Resume()
	c.world.RunFor(10 * time.Second)
	require.Zero(t, c.countLateDeadlines(3))
	require.Equal(t, map[string]int{getAddress(3): 2 * len(c.deadlines)}, c.pageCounts)
}

func TestLagDuringAPassRepeatsItAfterItsEnd(t *testing.T) {
	c := startDeadlineCluster(t)
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2, 3}})
	c.waitForPages(3, expiringKeyCount/2)
	c.nodes[3].process.Pause()
	c.putExpiring("missed")
	c.world.RunFor(5 * time.Second)
	c.nodes[3].process.Resume()
	c.world.RunFor(10 * time.Second)
	require.Zero(t, c.countLateDeadlines(3))
}

func TestChangeOfVotersInProgressWaitsForNoDeadlines(t *testing.T) {
	for name, descriptor := range map[string]ring.Range{
		"removal":  {Epoch: 2, Voters: []ring.NodeID{1, 2}, Previous: []ring.NodeID{1, 2, 3}},
		"addition": {Epoch: 2, Voters: []ring.NodeID{1, 2, 3}, Learners: []ring.NodeID{4}, Joining: 4},
	} {
		c := startDeadlineCluster(t)
		c.changeRange(descriptor)
		c.waitUntilCaughtUp(1, 2)
		require.Less(t, c.pageCounts[getAddress(1)], expiringKeyCount, name)
	}
}

// A removal ends within its epoch, and the learner's report of that epoch then starts its addition.
func TestLearnerWaitsForDeadlinesDuringARemoval(t *testing.T) {
	c := startDeadlineCluster(t)
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Previous: []ring.NodeID{1, 2, 3}, Learners: []ring.NodeID{4}})
	c.waitUntilCaughtUp(4)
	require.Zero(t, c.countLateDeadlines(4))
}

func TestLearnerOfARangeWithoutAQuorumWaitsForNoDeadlines(t *testing.T) {
	c := startDeadlineCluster(t)
	c.demoteThirdVoter()
	c.cutPower(2)
	c.waitUntilCaughtUp(4)
	require.Positive(t, c.countLateDeadlines(4))
	c.waitForCurrentDeadlines(4)
}

func TestTimerPassSendsSeveralRequestsInOneRoundTrip(t *testing.T) {
	c := startDeadlineCluster(t)
	outstandingCount, highestCount := 0, 0
	c.world.OnSend = func(from, to string, message wire.Message) {
		if _, isRequest := message.(*wire.ListTimers); isRequest && from == getAddress(4) {
			outstandingCount++
		} else if _, isReply := message.(*wire.ListTimersReply); isReply && to == getAddress(4) {
			outstandingCount--
		}
		highestCount = max(highestCount, outstandingCount)
	}
	c.addLearner()
	c.waitUntilCaughtUp(4)
	require.Equal(t, 8, highestCount)
}

func TestTimerPassSkipsNoPageThatIsShortOrRefused(t *testing.T) {
	for _, batchKeyCount := range []int{1, 3} {
		c := startDeadlineCluster(t)
		c.config.BatchKeyCount = batchKeyCount
		c.startNode(4, c.cutPower(4))
		replyCount := 0
		c.world.OnSend = func(_, _ string, message wire.Message) {
			if reply, isReply := message.(*wire.ListTimersReply); isReply {
				if replyCount++; replyCount%50 == 0 {
					reply.IsRefused = true
				}
			}
		}
		c.addLearner()
		c.waitUntilCaughtUp(4)
		require.Zero(t, c.countLateDeadlines(4))
	}
}

func TestFullVoterCatchesUpWithoutDeadlines(t *testing.T) {
	c := startDeadlineCluster(t)
	c.fillDisk(1, 1)
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2, 3}})
	c.waitUntilCaughtUp(1)
	require.True(t, c.nodes[1].replica.node.Ranges[0].IsFull())
}

func TestResyncOfAVoterWaitsForDeadlinesAgain(t *testing.T) {
	c := startDeadlineCluster(t)
	c.nodes[3].process.Pause()
	c.putExpiring("missed")
	for range 400 {
		c.put(1, "truncates-the-log", make([]byte, 4000))
	}
	c.world.RunFor(5 * time.Second)
	c.nodes[3].process.Resume()
	c.waitUntil("a resync", func() bool { return !c.nodes[3].isCaughtUp() })
	c.waitUntilCaughtUp(3)
	require.Zero(t, c.countLateDeadlines(3))
}

func TestTimerPassIsPacedOnlyUnderWrites(t *testing.T) {
	for _, hasWrites := range []bool{false, true} {
		c := startDeadlineCluster(t)
		if hasWrites {
			c.put(1, "recent", testValue)
		}
		c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2, 3}})
		const tickCount, streamCount = 40, 2
		c.world.RunFor(tickCount * c.nodes[1].replica.config.TickInterval)
		require.Equal(t, hasWrites, c.pageCounts[getAddress(1)] <= tickCount*streamCount)
	}
}
