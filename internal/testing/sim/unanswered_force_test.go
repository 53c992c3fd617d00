package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// pauseAtWriteReply runs until a node answers a Write of caller with status. It replaces that by StatusUnknown, and pauses caller.
func (c contention) pauseAtWriteReply(caller *client, status wire.Status) {
	c.t.Helper()
	isAnswered := false
	c.OnSend = func(_, to string, message wire.Message) {
		if reply, isReply := message.(*wire.WriteReply); isReply && to == caller.address && reply.Status == status {
			isAnswered, reply.Status = true, wire.StatusUnknown
		}
	}
	require.True(c.t, c.RunUntil(callTimeout, func() bool { return isAnswered }))
	c.OnSend = nil
	caller.process.Pause()
}

// The Prepare stands for a hedge of the call that arrives late. Its promise adds a second gap to the owner's generation.
func TestFormerOwnersUnansweredForceSucceedsAfterAnUnseenPromise(t *testing.T) {
	var err error
	runContentionSeed(t, 1, func(c contention) {
		acquirer, keys := c.startWriter("acquirer"), listGroupKeys(1)
		require.NoError(t, c.runCall(acquirer, putTemplate, keys))
		owner := c.startWriter("owner")
		require.NoError(t, c.runCall(owner, forceTemplate, keys))
		acquirer.process.Hardware.LinkDelay = newJitteredDelay(80 * millisecond)
		c.repeatCall(owner, putTemplate, keys, 20*millisecond)
		call := c.startCall(acquirer, forceTemplate, keys)
		c.pauseAtWriteReply(acquirer, wire.StatusPreempted)
		hedge := &wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: keys[0], Writer: acquirer.writer.GetIdentity(), Mode: record.AcquireForce}
		c.operator.sendRequest(c.machines[0].address, hedge, func(wire.Message) {})
		c.advanceTime(200 * millisecond)
		acquirer.process.Resume()
		require.True(t, c.RunUntil(callTimeout, func() bool { return call.isDone }))
		err = call.err
	})
	knownissue.Expect(t, writer.ErrOutcomeUnknown.Error(), func(t require.TestingT) { require.NoError(t, err) })
}

func TestUnansweredForceDoesNotTakeAKeyThatIsCreatedAfterItsExpiry(t *testing.T) {
	var err error
	runContentionSeed(t, 1, func(c contention) {
		acquirer, owner, keys := c.startWriter("acquirer"), c.startWriter("owner"), listGroupKeys(1)
		create := writer.Operation{Kind: writer.KindPut, Condition: writer.IfAbsent, Timer: writer.Timer{TTL: time.Second}}
		require.NoError(t, c.runCall(owner, create, keys))
		call := c.startCall(acquirer, forceTemplate, keys)
		c.pauseAtWriteReply(acquirer, wire.StatusOK)
		c.advanceTime(3 * time.Second)
		create.Timer.TTL = time.Hour
		require.NoError(t, c.runCall(owner, create, keys))
		acquirer.process.Resume()
		require.True(t, c.RunUntil(callTimeout, func() bool { return call.isDone }))
		err = c.runCall(owner, putTemplate, keys)
	})
	knownissue.Expect(t, writer.ErrNotOwner.Error(), func(t require.TestingT) { require.NoError(t, err) })
}

// The deadline passes while the ForceAcquire travels. A context's deadline reaches the writer as this Cancel, and is in no request.
func TestForceTakesNoKeyAfterItsDeadline(t *testing.T) {
	var err error
	runContentionSeed(t, 1, func(c contention) {
		acquirer, keys, isSent := c.startWriter("acquirer"), listGroupKeys(1), false
		acquirer.process.Hardware.LinkDelay = newJitteredDelay(700 * millisecond)
		owner := c.startBusyOwner(putTemplate, keys, 0)
		c.OnSend = func(_, _ string, message wire.Message) {
			isSent = isSent || message.Kind() == new(wire.ForceAcquire).Kind()
		}
		call := c.startCall(acquirer, forceTemplate, keys)
		require.True(t, c.RunUntil(callTimeout, func() bool { return isSent }))
		acquirer.writer.Cancel(call.operation, writer.InterruptedError{Cause: context.DeadlineExceeded})
		require.ErrorIs(t, call.err, writer.ErrOutcomeUnknown)
		returnTime := c.Now()
		c.RunUntil(callTimeout, func() bool { return owner.err != nil })
		require.Greater(t, owner.lastSaveTime, returnTime+100*millisecond, "the owner saves writes after the call has returned")
		err = owner.err
	})
	knownissue.Expect(t, writer.ErrNotOwner.Error(), func(t require.TestingT) { require.NoError(t, err) })
}
