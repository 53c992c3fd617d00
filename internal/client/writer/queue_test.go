package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestWritesCoalesceButNotAcrossAcquireOrRelease(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k 0").Err)
	var calls []*call
	for _, operation := range []string{"put k 1", "put k 2", "delete k", "put k 3", "acquire k", "put k 4", "put k 5", "release k 6", "put k 7"} {
		calls = append(calls, c.submit(w, operation))
	}
	c.waitFor(calls...)
	require.Equal(t, []string{"0", "1", "3", "3", "5", "6"}, c.listWrittenValues())
	var previous record.Version
	for index, completed := range calls[:8] {
		require.NoError(t, completed.Err)
		require.Positive(t, completed.Version.Compare(previous))
		require.Equal(t, index != 3, completed.WasLive, "operation %d", index)
		previous = completed.Version
	}
	requireOnly(t, calls[8].Err, writer.ErrNotOwner)
	require.Zero(t, c.dispatcher.GetStats().PendingBytes)
}

func TestCancelIsDefiniteOnlyIfNothingWasAppended(t *testing.T) {
	for status, expected := range map[wire.Status]error{wire.StatusUnavailable: session.ErrUnavailable, wire.StatusUnknown: writer.ErrOutcomeUnknown} {
		c, w := startWriter(t)
		c.refuseWrites(status)
		put := c.submit(w, "put k a")
		c.runUntil(func() bool { return len(c.writes) > 5 && c.dispatcher.GetStats().OutstandingRequests == 0 })
		w.Cancel(&put.operation, session.ErrUnavailable)
		requireOnly(t, put.Err, expected)
		c.intercept = nil
		c.world.RunFor(time.Second)
		require.Empty(t, c.getValue("k"))
		require.Zero(t, c.dispatcher.GetStats().PendingBytes)
	}
}

func TestWriteThatReachesNoNodeIsWithdrawn(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	for _, node := range c.nodes {
		node.Kill()
	}
	c.world.RunFor(time.Second)
	put := c.submit(w, "put k b")
	c.world.RunFor(time.Second)
	w.Cancel(&put.operation, session.ErrUnavailable)
	requireOnly(t, put.Err, session.ErrUnavailable)
}

func TestCancelledBlockingWriteLeavesTheEarlierValue(t *testing.T) {
	c, w := startWriter(t)
	earlier := c.submit(w, "put k earlier")
	blocking := &writer.Operation{Key: "k", Value: []byte("withdrawn"), Handler: writer.HandlerFunc(func(result writer.Result) {
		requireOnly(t, result.Err, session.ErrUnavailable)
	})}
	w.Submit(blocking)
	w.Cancel(blocking, session.ErrUnavailable)
	c.waitFor(earlier)
	require.Equal(t, []string{"earlier"}, c.listWrittenValues())
}

func TestReserveBoundsPendingBytesAndCoalescingFreesThem(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{MaxPendingBytes: 30_000})
	put := func(key string) error {
		operation := &writer.Operation{Key: key, Value: make([]byte, 10_000), IsAsync: true, Handler: writer.HandlerFunc(func(writer.Result) {})}
		err := w.Reserve(operation)
		if err == nil {
			w.Submit(operation)
		}
		return err
	}
	for range 10 {
		require.NoError(t, put("hot"))
	}
	require.NoError(t, put("second"))
	require.ErrorIs(t, put("third"), session.ErrOverloaded)
	c.world.RunFor(time.Second)
	require.NoError(t, put("third"))
}

func TestFlushWaitsForEarlierWritesAndTheirVisibility(t *testing.T) {
	var makeVisible []func()
	c := newScriptedCluster(t, writer.Config{OnSaved: func(_ record.Record, _ time.Duration, done func()) { makeVisible = append(makeVisible, done) }})
	w := c.openWriter("zone", writer.Options{})
	earlier, isFlushed := c.submit(w, "put k a"), false
	w.StartFlush(func() { t.Error("a cancelled flush completed") }).Cancel()
	w.StartFlush(func() { isFlushed = true })
	c.runUntil(func() bool { return len(makeVisible) == 1 })
	later := c.submit(w, "put k b")
	c.runUntil(func() bool { return len(makeVisible) == 2 })
	makeVisible[1]()
	require.True(t, later.isDone)
	require.False(t, earlier.isDone || isFlushed)
	makeVisible[0]()
	require.True(t, earlier.isDone && isFlushed)
	require.Equal(t, record.Version{Generation: 1, Counter: 1}, earlier.Version)
}

func TestCloseFailsSentWritesAsUnknownAndQueuedOnesDefinitely(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k 0").Err)
	sent, queued := c.submit(w, "put k 1"), c.submit(w, "put k 2")
	w.Close()
	requireOnly(t, sent.Err, writer.ErrOutcomeUnknown)
	require.ErrorIs(t, queued.Err, session.ErrClosed)
	c.world.RunFor(time.Second)
	require.Equal(t, "1", c.getValue("k"))
	require.ErrorIs(t, c.run(w, "put k 3").Err, session.ErrClosed)
}

func TestCoalescedVersionIsOrderedWithRewrittenRecords(t *testing.T) {
	for name, test := range map[string]struct {
		lastOperation string
		isApplied     bool
	}{
		"batch's put is rewritten":     {"put k last", true},
		"batch's delete is rewritten":  {"delete k", true},
		"preceding value is rewritten": {"put k last", false},
	} {
		t.Run(name, func(t *testing.T) {
			c, w := startWriter(t)
			require.NoError(t, c.run(w, "put k old").Err)
			preceding, coalesced, last := c.submit(w, "put k preceding"), c.submit(w, "put k coalesced"), c.submit(w, test.lastOperation)
			c.waitFor(preceding)
			var rewrittenVersion record.Version
			c.loseNextReply(test.isApplied, func() {
				c.recoverRecord("k")
				rewrittenVersion = c.getRegister("k").newest.Version
			})
			c.waitFor(coalesced, last)
			require.NoError(t, coalesced.Err)
			require.NoError(t, last.Err)
			require.NotZero(t, rewrittenVersion)
			require.Equal(t, c.getRegister("k").newest.Version, last.Version)
			require.Positive(t, coalesced.Version.Compare(preceding.Version))
			require.Negative(t, coalesced.Version.Compare(last.Version))
			require.Equal(t, test.isApplied, coalesced.Version.Compare(rewrittenVersion) < 0,
				"the coalesced write has version %v, and the rewritten record %v", coalesced.Version, rewrittenVersion)
		})
	}
}

func TestCancelledCommitLeavesTheKeysThatWaitForAVoter(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{MaxWindow: wire.GetRequestCost(0)})
	w := c.openWriter("zone", writer.Options{})
	require.NoError(t, c.run(w, "put k a").Err)
	var refusePrepare func()
	c.intercept = func(node *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		prepare, isPrepare := message.(*wire.Prepare)
		if isPrepare {
			reply := &wire.PrepareReply{RequestID: prepare.RequestID, Status: wire.StatusUnavailable}
			refusePrepare = func() { c.dispatcher.HandleMessage(node.id, reply) }
		}
		return isPrepare
	}
	// These fill the window of every node.
	c.submitPuts(w, len(c.nodes), "a")
	c.world.RunFor(time.Millisecond)
	var result writer.Result
	commit := &writer.Operation{Handler: writer.HandlerFunc(func(completed writer.Result) { result = completed })}
	require.NoError(t, commit.SetMembers([]writer.Operation{{Key: "{a}1", Value: []byte("a")}, {Key: "{a}2", Value: []byte("b")}}))
	w.Submit(commit)
	w.Cancel(commit, session.ErrUnavailable)
	// A reply resumes the waiting keys before the emptied queues advance.
	refusePrepare()
	requireOnly(t, result.Err, session.ErrUnavailable)
}

func TestReserveAdmitsAnyOperationOnceTheLastIsComplete(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w, isDone := c.openWriter("zone", writer.Options{MaxPendingBytes: 1}), false
	first := &writer.Operation{Key: "first", Handler: writer.HandlerFunc(func(writer.Result) {
		require.NoError(t, w.Reserve(&writer.Operation{Key: "second"}))
		isDone = true
	})}
	require.NoError(t, w.Reserve(first))
	w.Submit(first)
	c.runUntil(func() bool { return isDone })
	require.ErrorIs(t, w.Reserve(&writer.Operation{Key: "third"}), session.ErrOverloaded)
}

func TestDefaultLimitCoversAllMemoryOfSmallWrites(t *testing.T) {
	for name, test := range map[string]struct {
		valueBytes, minWriteCount int
		callerBytes, maxBytes     int64
	}{
		"small values":          {valueBytes: 1, minWriteCount: 1_000_000, maxBytes: 1280 << 20},
		"records of the caller": {valueBytes: 1, callerBytes: 1000, minWriteCount: 500_000, maxBytes: 1280 << 20},
		"large values":          {valueBytes: 1 << 20, minWriteCount: 255, maxBytes: 321 << 20},
	} {
		c := newScriptedCluster(t, writer.Config{})
		w, writeCount := c.openWriter("zone", writer.Options{CallerBytes: test.callerBytes}), 0
		operation := writer.Operation{Key: "key", Value: make([]byte, test.valueBytes)}
		operation.CopyValue()
		for w.Reserve(&operation) == nil {
			writeCount++
		}
		require.Greater(t, writeCount, test.minWriteCount, name)
		require.LessOrEqual(t, c.dispatcher.GetStats().PendingBytes, test.maxBytes, name)
	}
}
