package replica

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Nodes 1 and 2 restart with the ring of epoch 1, in which they are a quorum. Only the controller can tell them that it is current.
func TestOverrideSkipsNoWitnessUntilTheControllerConfirmsTheDisk(t *testing.T) {
	c := startCluster(t, Config{})
	c.put(1, "key", testValue)
	c.cutPower(3)
	c.trustsDisks = true
	restartedIDs := []ring.NodeID{1, 2}
	for _, id := range restartedIDs {
		c.startNode(id, c.cutPower(id))
	}
	c.world.RunFor(10 * time.Second)
	for _, id := range restartedIDs {
		require.False(t, c.canVote(id), "node %d votes before ConfirmDisk", id)
		c.nodes[id].replica.ConfirmDisk()
	}
	c.waitUntil("both nodes vote", func() bool { return c.canVote(1) && c.canVote(2) })
}

// Node 4 replaces node 3. The two are no quorum, and both lack a write that nodes 1 and 2 have saved.
// Only a pull that node 4 sent before it could vote is a full pull; a later one is a restoring pull.
func TestFullPullOfTheOutgoingVoterCompletesNoBarrier(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", []byte("old"))
	c.nodes[4].replica.ConfirmDisk()
	c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2, 3}, Learners: []ring.NodeID{4}, Joining: 4})
	c.waitUntilCaughtUp(1, 2, 3, 4)

	// Node 1 answers a pull before the write, and node 4 receives nothing from it after that reply.
	var earlyPullID uint64
	isEarlyReplyHeld, isOutgoingVoterHeld := true, false
	isHeld := func(from, to string, message wire.Message) bool {
		if to != getAddress(4) {
			return false
		}
		if from != getAddress(1) {
			return isOutgoingVoterHeld
		}
		if reply, isReply := message.(*wire.PullReply); isReply && reply.IsAtEnd {
			earlyPullID = cmp.Or(earlyPullID, reply.RequestID)
			return isEarlyReplyHeld || reply.RequestID != earlyPullID
		}
		return earlyPullID != 0
	}
	c.cutLink(4, 2)
	c.world.HoldMessages(isHeld)
	c.changeRange(ring.Range{Epoch: 3, Voters: []ring.NodeID{1, 2, 4}, Previous: []ring.NodeID{1, 2, 3}})
	c.waitUntil("the reply of node 1", func() bool { return earlyPullID != 0 })
	c.world.RunFor(300 * time.Millisecond)
	require.Equal(t, wire.StatusOK, c.write(2, "key", generation, 2, []byte("new")))

	isOutgoingVoterHeld = true
	isCompleted := false
	c.nodes[4].replica.RunBarrier(0, func(ok bool) { isCompleted = ok })
	c.world.RunFor(50 * time.Millisecond)
	require.False(t, c.canVote(4))
	isEarlyReplyHeld = false
	c.world.HoldMessages(isHeld)
	c.waitUntil("node 4 votes", func() bool { return c.canVote(4) })
	isOutgoingVoterHeld = false
	c.world.HoldMessages(isHeld)
	c.world.RunFor(100 * time.Millisecond)
	require.EqualValues(t, 1, c.getSaved(4, "key").Version.Counter)
	require.False(t, isCompleted, "the barrier misses a saved write")

	c.world.HoldMessages(nil)
	c.waitUntil("the barrier", func() bool { return isCompleted })
	require.EqualValues(t, 2, c.getSaved(4, "key").Version.Counter)
}

// A writer's record below the promise also fails the check of maxGenerationLead. A recovery's record has only isSuperseded.
func TestRecoveryAppendsNoRecordBelowAPromiseMadeDuringStaging(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "key", []byte("old"))
	c.world.RunFor(time.Second)
	getState := func() record.State {
		held, _ := c.nodes[1].store.Get("key")
		return held
	}
	// The other voters reject the write, so it stays pending at node 1.
	for _, id := range []ring.NodeID{2, 3} {
		c.nodes[id].store.AppendPromise("key", generation+1)
	}
	c.client.Dial(getAddress(1), c).Send(c.buildWrite("key", generation, 2, make([]byte, 512<<10)))
	c.waitUntil("the pending record", func() bool { return len(getState().Pending) > 0 })
	isStaging := false
	c.world.HoldMessages(func(from, _ string, message wire.Message) bool {
		_, isStagedValue := message.(*wire.StagedValue)
		isStaging = isStaging || isStagedValue && from == getAddress(1)
		return isStagedValue
	})
	c.waitUntil("the recovery of node 1 stages its value", func() bool { return isStaging })

	recoveryGeneration := getState().Promise
	c.nodes[1].store.AppendPromise("key", recoveryGeneration+1)
	c.world.HoldMessages(nil)
	c.waitUntil("the record of a recovery", func() bool { return getState().GetNewest().Version.Generation > generation })
	require.Greater(t, getState().GetNewest().Version.Generation, recoveryGeneration, "node 1 appended a record below its promise")
}
