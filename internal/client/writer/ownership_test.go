package writer_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

var otherWriter = record.Writer{Name: "other", Epoch: 99}

func startWriter(t *testing.T) (*scriptedCluster, *writer.Writer) {
	t.Helper()
	c := newScriptedCluster(t, writer.Config{})
	return c, c.openWriter("zone", writer.Options{})
}

func TestOnlyTheFirstWriteRunsPhaseOne(t *testing.T) {
	c, w := startWriter(t)
	require.Equal(t, writer.Result{Version: record.Version{Generation: 1, Counter: 1}}, c.run(w, "put k a"))
	require.Equal(t, writer.Result{Version: record.Version{Generation: 1, Counter: 2}, WasLive: true}, c.run(w, "put k b"))
	require.EqualValues(t, 1, c.dispatcher.GetStats().Prepares)
	require.Equal(t, w.GetIdentity(), c.getRegister("k").newest.Owner)
}

func TestLostReplyIsResolvedByPhaseOne(t *testing.T) {
	preempt := func(c *scriptedCluster) { c.getRegister("k").promise++ }
	recoverRecord := func(c *scriptedCluster) { c.recoverRecord("k") }
	takeOver := func(c *scriptedCluster) { c.overwrite("k", "theirs", otherWriter) }
	takeOverAndRelease := func(c *scriptedCluster) { c.overwrite("k", "theirs", record.Writer{}) }
	takeAndDelete := func(c *scriptedCluster) { c.takeAndDelete("k") }
	for name, test := range map[string]struct {
		isCreate, isApplied bool
		operation           string
		meanwhile           func(*scriptedCluster)
		expectedError       error
		expectedValue       string
	}{
		"put, preempted":                   {false, false, "put k new", preempt, nil, "new"},
		"put, recovered":                   {false, true, "put k new", recoverRecord, nil, "new"},
		"put, taken over":                  {false, true, "put k new", takeOver, writer.ErrOutcomeUnknown, "theirs"},
		"create, preempted":                {true, false, "put k new", preempt, nil, "new"},
		"create, taken and deleted":        {true, true, "put k new", takeAndDelete, writer.ErrOutcomeUnknown, ""},
		"release, preempted":               {false, false, "release k final", preempt, nil, "final"},
		"release, recovered":               {false, true, "release k final", recoverRecord, nil, "final"},
		"release, acquired by a successor": {false, true, "release k final", takeOver, writer.ErrOutcomeUnknown, "theirs"},
		"release, released again":          {false, true, "release k final", takeOverAndRelease, writer.ErrOutcomeUnknown, "theirs"},
		"release, taken and deleted":       {false, true, "release k final", takeAndDelete, writer.ErrOutcomeUnknown, ""},
		"disown, preempted":                {false, false, "disown k", preempt, nil, "old"},
		"disown, recovered":                {false, true, "disown k", recoverRecord, nil, "old"},
		"disown, released again":           {false, true, "disown k", takeOverAndRelease, writer.ErrOutcomeUnknown, "theirs"},
		"disown, taken and deleted":        {false, true, "disown k", takeAndDelete, writer.ErrOutcomeUnknown, ""},
		"delete, recovered":                {false, true, "delete k", recoverRecord, nil, ""},
		"delete, created again":            {false, true, "delete k", takeOver, writer.ErrOutcomeUnknown, "theirs"},
		"acquire, recovered":               {false, true, "acquire k", recoverRecord, nil, "old"},
		"acquire, taken over":              {false, true, "acquire k", takeOver, writer.ErrOutcomeUnknown, "theirs"},
	} {
		t.Run(name, func(t *testing.T) {
			c, w := startWriter(t)
			if !test.isCreate {
				require.NoError(t, c.run(w, "put k old").Err)
			}
			c.loseNextReply(test.isApplied, func() { test.meanwhile(c) })
			result := c.run(w, test.operation)
			if test.expectedError == nil {
				require.NoError(t, result.Err)
				require.Equal(t, c.getRegister("k").newest.Version, result.Version)
				require.Equal(t, !test.isCreate, result.WasLive)
			} else {
				requireOnly(t, result.Err, test.expectedError)
			}
			require.Equal(t, test.expectedValue, c.getValue("k"))
		})
	}
}

func TestLostKeyIsNotCreatedAgainUntilAcquired(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k mine").Err)
	c.takeAndDelete("k")
	for range 3 {
		requireOnly(t, c.run(w, "put k again").Err, writer.ErrNotOwner)
	}
	require.Empty(t, c.getValue("k"))
	require.False(t, c.run(w, "acquire k").Acquired.IsLive())
	require.NoError(t, c.run(w, "put k again").Err)
}

func TestLostKeyIsNotCreatedAgainAfterEviction(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{MaxCachedKeys: 1})
	require.NoError(t, c.run(w, "put k mine").Err)
	c.takeAndDelete("k")
	for range 2 {
		require.NoError(t, c.run(w, "put other a").Err)
		requireOnly(t, c.run(w, "put k again").Err, writer.ErrNotOwner)
	}
	for _, operation := range []string{"acquire k", "put other a", "delete k", "put other a", "put k again"} {
		require.NoError(t, c.run(w, operation).Err, operation)
	}
}

func TestRepeatedReleaseDoesNotCreateADeletedKey(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k mine").Err)
	c.loseNextReply(true, func() { c.takeAndDelete("k") })
	requireOnly(t, c.run(w, "release k final").Err, writer.ErrOutcomeUnknown)
	requireOnly(t, c.run(w, "release k final").Err, writer.ErrNotOwner)
	require.Empty(t, c.getValue("k"))
}

func TestOwnDeleteAllowsCreateAndReleaseDoesNot(t *testing.T) {
	c, w := startWriter(t)
	for _, operation := range []string{"put k a", "delete k", "put k b", "release k c"} {
		require.NoError(t, c.run(w, operation).Err, operation)
	}
	for _, operation := range []string{"put k d", "delete k", "release k d", "resume k"} {
		requireOnly(t, c.run(w, operation).Err, writer.ErrNotOwner)
	}
	require.Equal(t, "c", string(c.run(w, "acquire k").Acquired.Value))
}

func TestCancelledForceDoesNotLendItsGeneration(t *testing.T) {
	c, w := startWriter(t)
	c.overwrite("k", "theirs", otherWriter)
	c.refuseWrites(wire.StatusUnavailable)
	forced := &writer.Operation{Kind: writer.KindAcquire, Key: "k", Mode: record.AcquireForce, Handler: writer.HandlerFunc(func(writer.Result) {})}
	w.Submit(forced)
	put := c.submit(w, "put k mine")
	c.runUntil(func() bool { return len(c.writes) > 0 })
	w.Cancel(forced, writer.ErrOutcomeUnknown)
	c.intercept = nil
	c.waitFor(put)
	requireOnly(t, put.Err, writer.ErrNotOwner)
	require.Equal(t, "theirs", c.getValue("k"))
}

func TestOpenWriterFencesEveryNodeAndThePredecessor(t *testing.T) {
	c, predecessor := startWriter(t)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	for _, node := range c.nodes {
		node.isFenced = false
	}
	c.nodes[2].replyDelay = 30 * time.Millisecond
	startTime := c.world.Now()
	successor := c.openWriter("zone", writer.Options{})
	require.GreaterOrEqual(t, c.world.Now()-startTime, c.nodes[2].replyDelay)
	for _, node := range c.nodes {
		require.True(t, node.isFenced)
	}
	c.nodes[2].replyDelay = 0
	requireOnly(t, c.run(predecessor, "put k b").Err, writer.ErrFenced)
	requireOnly(t, c.run(predecessor, "put other b").Err, writer.ErrFenced)
	require.Equal(t, "a", string(c.run(successor, "resume k").Acquired.Value))
}

func TestOpenWriterDoesNotWaitForAPausedNode(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{FenceTimeout: time.Hour})
	c.nodes[1].Pause()
	require.NoError(t, c.run(c.openWriter("zone", writer.Options{}), "put k a").Err)
}

func TestOpenWriterDoesNotWaitForASlowNodeThatAnswersItsProbes(t *testing.T) {
	c, _ := startWriter(t)
	c.nodes[2].replyDelay = 900 * time.Millisecond
	// The shortest of several opens asks another node for its epoch.
	shortest := time.Hour
	for range 8 {
		startTime := c.world.Now()
		c.openWriter("zone", writer.Options{})
		shortest = min(shortest, c.world.Now()-startTime)
	}
	require.Less(t, shortest, 250*time.Millisecond)
}

func TestNewIncarnationEndsTheWriter(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put lost a").Err)
	clear(c.registers)
	c.publishRing(func(changed *ring.Ring) {
		changed.Incarnation++
		changed.Recovery = ring.Recovery{ID: 1, FirstWriterEpoch: w.GetIdentity().Epoch + 1}
	})
	err := c.run(w, "put lost b").Err
	require.ErrorIs(t, err, writer.ErrRecovered)
	requireOnly(t, err, writer.ErrFenced)
	require.Empty(t, c.registers)
}

func TestEvictedKeyRunsPhaseOneAgain(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{MaxCachedKeys: 2})
	for _, operation := range []string{"put a 1", "put b 1", "put a 2", "put c 1"} {
		require.NoError(t, c.run(w, operation).Err)
	}
	require.Equal(t, record.Version{Generation: 1, Counter: 3}, c.run(w, "put a 3").Version)
	require.Equal(t, record.Version{Generation: 2, Counter: 1}, c.run(w, "put b 2").Version)
}

func TestListKeysUnitesAQuorumOfOneRangeEpoch(t *testing.T) {
	c, w := startWriter(t)
	// Node 3 answers only in epoch 1, and the others only in epoch 2.
	lists := map[ring.NodeID][]string{1: {"a", "c"}, 2: {"b", "c"}}
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		request, isList := message.(*wire.ListOwned)
		if !isList {
			return false
		}
		reply := &wire.ListOwnedReply{RequestID: request.RequestID}
		switch {
		case (node.id == 3) != (request.RangeEpoch == 1):
			reply.Status = wire.StatusWrongNode
		case node.id == 3:
		case request.StartKey == "":
			reply.Keys, reply.NextKey, reply.HasMore = lists[node.id][:1], "c", true
		default:
			reply.Keys = lists[node.id][1:]
		}
		connection.Send(reply)
		return true
	}
	var keys []string
	w.ListKeys("", time.Minute, func(listed []string, err error) {
		require.NoError(t, err)
		keys = listed
	})
	c.world.RunFor(time.Second)
	require.Nil(t, keys)
	c.publishRing(func(changed *ring.Ring) { changed.Ranges[0].Epoch++ })
	c.runUntil(func() bool { return keys != nil })
	require.Equal(t, []string{"a", "b", "c"}, keys)
}

func TestCreateIsRepeatedIfItsOriginDiedWithTheOnlyCopy(t *testing.T) {
	c, w := startWriter(t)
	// Hedged prepares have used up generations, but nothing was purged.
	c.loseNextReply(false, func() { c.getRegister("k").promise += 5 })
	put := c.submit(w, "put k a")
	c.waitFor(put)
	require.NoError(t, put.Err)
}

func TestCreateIsRepeatedIfItsOnlyCopyWasLostBeforeAPurge(t *testing.T) {
	c, w := startWriter(t)
	c.loseNextReply(false, func() { c.purgeKey("k") })
	require.NoError(t, c.run(w, "put k a").Err)
	require.Equal(t, "a", c.getValue("k"))
}

func TestCreateIsRepeatedOverARecoveredEarlierTombstoneOnly(t *testing.T) {
	for _, isDeletedByAnother := range []bool{false, true} {
		c, w := startWriter(t)
		require.NoError(t, c.run(w, "delete k").Err)
		c.loseNextReply(isDeletedByAnother, func() {
			if isDeletedByAnother {
				c.takeAndDelete("k")
			}
			c.recoverRecord("k")
			c.recoverRecord("k")
		})
		if err := c.run(w, "put k a").Err; isDeletedByAnother {
			requireOnly(t, err, writer.ErrOutcomeUnknown)
			require.Empty(t, c.getValue("k"))
		} else {
			require.NoError(t, err)
			require.Equal(t, "a", c.getValue("k"))
		}
	}
}

func TestInterruptedWriteKeepsItsCause(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	sent, queued := c.submit(w, "put k b"), c.submit(w, "put k c")
	for _, cancelled := range []*call{queued, sent} {
		w.Cancel(&cancelled.operation, writer.InterruptedError{Cause: context.Canceled})
		require.ErrorIs(t, cancelled.Err, context.Canceled)
	}
	requireOnly(t, queued.Err, session.ErrUnavailable)
	requireOnly(t, sent.Err, writer.ErrOutcomeUnknown)
}
