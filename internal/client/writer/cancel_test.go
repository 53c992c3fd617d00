package writer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func cancelCalls(w *writer.Writer, calls ...*call) {
	for _, cancelled := range calls {
		w.Cancel(&cancelled.operation, session.ErrUnavailable)
	}
}

func TestPutsThatAreCancelledNewestFirstAreNeverSent(t *testing.T) {
	c, w := startWriter(t)
	first, second := c.submit(w, "put k 1"), c.submit(w, "put k 2")
	cancelCalls(w, second, first)
	c.world.RunFor(time.Second)
	require.Empty(t, c.listWrittenValues())
	requireOnly(t, first.Err, session.ErrUnavailable)
	requireOnly(t, second.Err, session.ErrUnavailable)
}

func TestCancelledPutLeavesTheValueThatItSuperseded(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k 0").Err)
	sent, withdrawn, superseded, last := c.submit(w, "put k 1"), c.submit(w, "put k 2"), c.submit(w, "put k 3"), c.submit(w, "put k 4")
	cancelCalls(w, withdrawn, last)
	c.waitFor(sent, superseded)
	requireOnly(t, withdrawn.Err, session.ErrUnavailable)
	requireOnly(t, last.Err, session.ErrUnavailable)
	require.NoError(t, superseded.Err)
	require.Equal(t, []string{"0", "1", "3"}, c.listWrittenValues())
}

func TestCancelledPutFailsTheWritesWhoseValuesWereFreed(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{MaxPendingBytes: 16_000})
	largeValue := strings.Repeat("x", 2000)
	for range 200 {
		c.writes = nil
		w.Submit(&writer.Operation{Kind: writer.KindAcquire, Key: "k", Handler: writer.HandlerFunc(func(writer.Result) {})})
		kept, freed, last := c.submit(w, "put k kept-value"), c.submit(w, "put k "+largeValue), c.submit(w, "put k last")
		cancelCalls(w, last)
		c.waitFor(kept)
		require.NoError(t, kept.Err)
		requireOnly(t, freed.Err, session.ErrUnavailable)
		requireOnly(t, last.Err, session.ErrUnavailable)
		require.Equal(t, "kept-value", c.getValue("k"))
	}
	require.Zero(t, c.dispatcher.GetStats().PendingBytes)
}

func TestCancelledPutLeavesTheNewestValueOfAFullQueue(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{MaxPendingBytes: 64_000})
	var calls []*call
	for index := range 100 {
		calls = append(calls, c.submit(w, fmt.Sprintf("put k %0500d", index)))
	}
	cancelCalls(w, calls[99])
	for _, earlier := range calls[:99] {
		c.waitFor(earlier)
		require.NoError(t, earlier.Err)
	}
	require.Equal(t, fmt.Sprintf("%0500d", 98), c.getValue("k"))
}

func TestCancelledPutIsNotRepeatedAfterItsRefusal(t *testing.T) {
	for _, isEarlierCancelled := range []bool{false, true} {
		c, w := startWriter(t)
		earlier, last := c.submit(w, "put k earlier"), c.submit(w, "put k cancelled")
		c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
			write, isWrite := message.(*wire.Write)
			if isWrite {
				c.intercept = nil
				cancelCalls(w, last)
				c.takeAndDelete("k")
				connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: wire.StatusPreempted})
			}
			return isWrite
		}
		c.runUntil(func() bool { return c.dispatcher.GetStats().Retries > 0 })
		expectedValue := "earlier"
		if isEarlierCancelled {
			cancelCalls(w, earlier)
			expectedValue = ""
		}
		c.world.RunFor(time.Second)
		requireOnly(t, last.Err, writer.ErrOutcomeUnknown)
		require.True(t, earlier.isDone)
		require.Equal(t, expectedValue, c.getValue("k"))
	}
}
