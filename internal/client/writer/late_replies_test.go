package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/conditional"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// lateReplyDelay is far longer than any hedge or retry takes, and shorter than the request timeout.
const lateReplyDelay = 5 * time.Second

// holdHedgedWrite runs submit, and holds the first Write of its call and the hedge of that.
func (c *scriptedCluster) holdHedgedWrite(submit func()) (held []heldWrite) {
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		if read, isRead := message.(*wire.ReadHeaders); isRead {
			connection.Send(&wire.ReadHeadersReply{RequestID: read.RequestID})
		}
		write, isWrite := message.(*wire.Write)
		if isWrite {
			held = append(held, heldWrite{write, node, connection})
		}
		return isWrite
	}
	submit()
	c.runUntil(func() bool { return len(held) == 2 })
	c.intercept = nil
	return held
}

// startHedgedCall is holdHedgedWrite for operation. The result is nil while the call is incomplete.
func (c *scriptedCluster) startHedgedCall(w *writer.Writer, operation *writer.Operation) (getResult func() *writer.Result, held []heldWrite) {
	var result *writer.Result
	operation.Handler = writer.HandlerFunc(func(completed writer.Result) { result = &completed })
	return func() *writer.Result { return result }, c.holdHedgedWrite(func() { w.Submit(operation) })
}

// runHedgedCalls runs each kind of call of an owner, with a first Write and a hedge that the test answers.
func runHedgedCalls(t *testing.T, run func(t *testing.T, c *scriptedCluster, getResult func() *writer.Result, held []heldWrite)) {
	for _, kind := range []writer.Kind{writer.KindPut, writer.KindDelete, writer.KindRelease, writer.KindReleaseKeepingValue, writer.KindAcquire} {
		for _, keys := range [][]string{{"{a}0"}, {"{a}0", "{a}1"}} {
			t.Run(fmt.Sprint(kind, keys), func(t *testing.T) {
				c, w := startWriter(t)
				var members []writer.Operation
				for _, key := range keys {
					c.requireResults(w, "put "+key+" a", nil)
					members = append(members, writer.Operation{Kind: kind, Key: key})
				}
				operation := &members[0]
				if len(members) > 1 {
					operation = newCommit(t, members...)
				}
				getResult, held := c.startHedgedCall(w, operation)
				run(t, c, getResult, held)
			})
		}
	}
}

func TestOutcomeOfAHedgedCallWaitsForItsLastReply(t *testing.T) {
	for name, test := range map[string]struct {
		firstStatus, lastStatus wire.Status
		expected                error
	}{
		"refused":  {wire.StatusPreempted, wire.StatusPreempted, writer.ErrNotOwner},
		"appended": {wire.StatusPreempted, wire.StatusUnknown, writer.ErrOutcomeUnknown},
		"fenced":   {wire.StatusFenced, wire.StatusFenced, writer.ErrFenced},
		"denied":   {wire.StatusDenied, wire.StatusDenied, writer.ErrNotOwner},
	} {
		t.Run(name, func(t *testing.T) {
			runHedgedCalls(t, func(t *testing.T, c *scriptedCluster, getResult func() *writer.Result, held []heldWrite) {
				c.overwrite("{a}0", "theirs", otherWriter)
				held[1].answer(test.firstStatus)
				c.world.RunFor(lateReplyDelay)
				require.Nil(t, getResult())
				held[0].answer(test.lastStatus)
				c.runUntil(func() bool { return getResult() != nil })
				requireOnly(t, getResult().Err, test.expected)
				require.Equal(t, "theirs", c.getValue("{a}0"))
			})
		})
	}
}

func TestHedgedCallWhoseWriteIsLostEndsUnknown(t *testing.T) {
	for name, loseWrite := range map[string]func(*scriptedNode){"kill": func(node *scriptedNode) { node.Kill() }, "timeout": func(*scriptedNode) {}} {
		t.Run(name, func(t *testing.T) {
			runHedgedCalls(t, func(t *testing.T, c *scriptedCluster, getResult func() *writer.Result, held []heldWrite) {
				c.overwrite("{a}0", "theirs", otherWriter)
				held[1].save()
				c.world.RunFor(100 * time.Millisecond)
				loseWrite(held[0].node)
				c.runUntil(func() bool { return getResult() != nil })
				requireOnly(t, getResult().Err, writer.ErrOutcomeUnknown)
			})
		})
	}
}

// The held Write may have been saved before the takeover, so the call must not report a refusal.
func TestHedgedCallStopsWaitingForASilentNode(t *testing.T) {
	for _, status := range []wire.Status{wire.StatusPreempted, wire.StatusFenced, wire.StatusDenied} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			runHedgedCalls(t, func(t *testing.T, c *scriptedCluster, getResult func() *writer.Result, held []heldWrite) {
				c.overwrite("{a}0", "theirs", otherWriter)
				held[0].node.Pause()
				held[1].answer(status)
				c.world.RunFor(700 * time.Millisecond)
				require.Nil(t, getResult(), "a short pause must leave the outcome open")
				c.world.RunFor(500 * time.Millisecond)
				require.NotNil(t, getResult())
				requireOnly(t, getResult().Err, writer.ErrOutcomeUnknown)
			})
		})
	}
}

func TestHedgedCallWaitsForALiveNodeBesideASilentOne(t *testing.T) {
	runHedgedCalls(t, func(t *testing.T, c *scriptedCluster, getResult func() *writer.Result, held []heldWrite) {
		c.overwrite("{a}0", "theirs", otherWriter)
		held[1].answer(wire.StatusPreempted)
		c.world.RunFor(100 * time.Millisecond)
		held[1].node.Pause()
		c.session.Probe(held[1].node.id)
		c.world.RunFor(lateReplyDelay)
		held[0].answer(wire.StatusPreempted)
		c.runUntil(func() bool { return getResult() != nil })
		requireOnly(t, getResult().Err, writer.ErrNotOwner)
	})
}

func TestLateReplyCompletesAWriteThatPrecededATakeover(t *testing.T) {
	for _, isCommit := range []bool{false, true} {
		c, w := startWriter(t)
		c.requireResults(w, "put {a}0 a", nil, "put {a}1 a", nil)
		operation := &writer.Operation{Key: "{a}0"}
		if isCommit {
			operation = newCommit(t, writer.Operation{Key: "{a}0"}, writer.Operation{Key: "{a}1"})
		}
		getResult, held := c.startHedgedCall(w, operation)
		require.Equal(t, wire.StatusOK, held[0].node.applyWrite(held[0].Write))
		c.overwrite("{a}0", "theirs", otherWriter)
		c.overwrite("{a}1", "theirs", otherWriter)
		held[1].save()
		c.world.RunFor(lateReplyDelay)
		held[0].answer(wire.StatusOK)
		c.runUntil(func() bool { return getResult() != nil })
		require.NoError(t, getResult().Err)
		require.Equal(t, held[0].Record.Version, getResult().Version)
		c.requireResults(w, "put {a}0 b", writer.ErrNotOwner)
	}
}

// The unanswered Write hides whether the put that created the key was saved, until it is refused.
func TestHedgedCreateIsRepeatedOnceItsWritesAreRefused(t *testing.T) {
	c, w := startWriter(t)
	c.requireResults(w, "put other a", nil)
	getResult, held := c.startHedgedCall(w, &writer.Operation{Key: "k", Value: []byte("a"), Timer: writer.Timer{TTL: time.Microsecond}})
	c.purgeKey("k")
	held[1].save()
	c.world.RunFor(lateReplyDelay)
	held[0].save()
	c.runUntil(func() bool { return getResult() != nil })
	require.NoError(t, getResult().Err)
}

func TestCloseEndsTheWaitForALateReply(t *testing.T) {
	c, w := startWriter(t)
	c.requireResults(w, "put k a", nil)
	getResult, held := c.startHedgedCall(w, &writer.Operation{Key: "k"})
	c.takeAndDelete("k")
	held[1].save()
	c.world.RunFor(lateReplyDelay)
	w.Close()
	requireOnly(t, getResult().Err, writer.ErrOutcomeUnknown)
}

// The other writer's record has no log of conditional writes, so it does not show whether the call was applied.
func TestHedgedConditionalWriteWaitsForItsLastReply(t *testing.T) {
	for lastStatus, expected := range map[wire.Status]error{wire.StatusPreempted: writer.ErrExists, wire.StatusUnknown: writer.ErrOutcomeUnknown} {
		c, w := startWriter(t)
		c.requireResults(w, "put other a", nil)
		client := conditional.NewClient(conditional.Config{Loop: c.client, Session: c.session, Dispatcher: c.dispatcher})
		var result *conditional.Result
		held := c.holdHedgedWrite(func() {
			client.Submit(conditional.NewCreate("k", conditional.Change{Value: []byte("a")}, func(completed conditional.Result) { result = &completed }))
		})
		c.overwrite("k", "", otherWriter)
		held[1].save()
		c.world.RunFor(lateReplyDelay)
		held[0].answer(lastStatus)
		c.runUntil(func() bool { return result != nil })
		requireOnly(t, result.Err, expected)
	}
}
