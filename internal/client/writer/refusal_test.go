package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// submitToKey submits an operation of kind for the key "k", which appends its error to errs.
func submitToKey(w *writer.Writer, kind writer.Kind, errs *[]error) *writer.Operation {
	operation := &writer.Operation{Kind: kind, Key: "k", Handler: writer.HandlerFunc(func(result writer.Result) { *errs = append(*errs, result.Err) })}
	w.Submit(operation)
	return operation
}

func TestRefusalFailsNoPutThatWasSubmittedAfterItsRead(t *testing.T) {
	c, w := startWriter(t)
	c.overwrite("k", "a", record.Writer{Name: "other", Epoch: 1})
	var errs []error
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		prepare, isPrepare := message.(*wire.Prepare)
		if isPrepare {
			connection.Send(node.applyPrepare(prepare))
			c.intercept, c.getRegister("k").newest = nil, record.Record{}
			submitToKey(w, writer.KindPut, &errs)
		}
		return isPrepare
	}
	submitToKey(w, writer.KindPut, &errs)
	c.runUntil(func() bool { return len(errs) == 2 })
	requireOnly(t, errs[0], writer.ErrNotOwner)
	require.NoError(t, errs[1])
}

func TestCancelledDeleteLeavesItsKeyWritable(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	var errs []error
	deletion := submitToKey(w, writer.KindDelete, &errs)
	c.runUntil(func() bool { return c.getRegister("k").newest.Deleted })
	w.Cancel(deletion, session.ErrUnavailable)
	requireOnly(t, errs[0], writer.ErrOutcomeUnknown)
	c.purgeKey("k")
	require.NoError(t, c.run(w, "put k b").Err)
}

func TestAdoptedNameReplacesTheEphemeralValueOfItsPredecessor(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	for _, key := range []string{"presence", "player"} {
		c.overwrite(key, "a", record.Writer{Name: "zone", Epoch: 1})
	}
	c.getRegister("presence").newest.IsEphemeral = true
	w := c.openWriter("zone", writer.Options{Epoch: 3, Adoptions: record.Adoptions{{Name: "zone", LastEpoch: 1, Owner: "rescuer"}}})
	require.NoError(t, c.run(w, "put presence b").Err)
	requireOnly(t, c.run(w, "put player b").Err, writer.ErrNotOwner)
}

func TestLostCreateIsRepeatedInTheSecondHalfOfItsTTL(t *testing.T) {
	for delay, expectedError := range map[time.Duration]error{30 * time.Second: nil, 40 * time.Second: writer.ErrOutcomeUnknown} {
		c, w := startWriter(t)
		c.loseNextReply(false, func() {
			c.purgeKey("k")
			c.refusePrepares(delay)
		})
		put := &writer.Operation{Kind: writer.KindPut, Key: "k", Timer: writer.Timer{TTL: 40 * time.Second}}
		require.ErrorIs(t, c.runOperation(w, put).Err, expectedError)
	}
}

func TestEveryCloseIsReportedAfterAnOutage(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	var writers []*writer.Writer
	for index := range 400 {
		writers = append(writers, c.openWriter(fmt.Sprint("zone", index), writer.Options{}))
	}
	isAvailable, closedNames := false, map[string]bool{}
	c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		command, isCommand := message.(*wire.Command)
		if isCommand && isAvailable && command.Action == wire.ActionCloseWriter {
			closedNames[command.Writer.Name] = true
		}
		return isCommand && !isAvailable
	}
	for _, w := range writers {
		w.Close()
	}
	c.nodes[0].After(100*time.Millisecond, func() { isAvailable = true })
	c.runUntil(func() bool { return len(closedNames) == len(writers) })
}

func TestCancelledPutLeavesNoValueForItsSuccessorToFind(t *testing.T) {
	c, w := startWriter(t)
	var (
		errs   []error
		result *writer.Result
	)
	cancelled := submitToKey(w, writer.KindPut, &errs)
	w.Submit(&writer.Operation{Kind: writer.KindPut, Key: "k", Handler: writer.HandlerFunc(func(received writer.Result) { result = &received })})
	c.loseNextReply(false, func() { w.Cancel(cancelled, session.ErrUnavailable) })
	c.runUntil(func() bool { return result != nil })
	requireOnly(t, errs[0], writer.ErrOutcomeUnknown)
	require.NoError(t, result.Err)
	require.False(t, result.WasLive)
}

func TestResumptionIsNotRefusedForAReleaseThatIsOnlyPending(t *testing.T) {
	c, predecessor := startWriter(t)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	successor := c.openWriter("zone", writer.Options{})
	// One voter holds the release, and dies before a phase 1 that would save it.
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		prepare, isPrepare := message.(*wire.Prepare)
		if !isPrepare || prepare.NeedsSaved {
			return false
		}
		reply := node.applyPrepare(prepare)
		reply.Newest.Owner = record.Writer{}
		reply.Newest.Version.Counter++
		connection.Send(reply)
		return true
	}
	resumed := c.run(successor, "resume k")
	require.NoError(t, resumed.Err)
	require.Equal(t, "a", string(resumed.Acquired.Value))
}
