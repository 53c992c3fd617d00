package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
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

var renewalTemplate = writer.Operation{Kind: writer.KindPut, Value: []byte("value"), Timer: writer.Timer{TTL: time.Second}}

// runForceCases runs steps for one key and for a group.
func runForceCases(t *testing.T, name string, steps func(c contention, keys []string)) {
	for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(2)} {
		t.Run(fmt.Sprintf("%s, %d keys", name, len(keys)), func(t *testing.T) {
			runContentionSeed(t, 1, func(c contention) { steps(c, keys) })
		})
	}
}

func (c contention) awaitCall(call *contendedCall) error {
	c.t.Helper()
	require.True(c.t, c.RunUntil(callTimeout, func() bool { return call.isDone }))
	return call.err
}

// Each Prepare stands for a hedge of the call that arrives late. Its promise adds a further gap to the owner's generation.
func TestFormerOwnersUnansweredForceSucceedsAfterUnseenPromises(t *testing.T) {
	for name, template := range map[string]writer.Operation{"puts": putTemplate, "renewals": renewalTemplate} {
		runForceCases(t, name, func(c contention, keys []string) {
			acquirer := c.startWriter("acquirer")
			require.NoError(c.t, c.runCall(acquirer, putTemplate, keys))
			owner := c.startWriter("owner")
			require.NoError(c.t, c.runCall(owner, forceTemplate, keys))
			acquirer.process.Hardware.LinkDelay = newJitteredDelay(200 * millisecond)
			c.repeatCall(owner, template, keys, 40*millisecond)
			call := c.startCall(acquirer, forceTemplate, keys)
			c.pauseAtWriteReply(acquirer, wire.StatusPreempted)
			for range 3 {
				for _, key := range keys {
					hedge := &wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: key, Writer: acquirer.writer.GetIdentity(), Mode: record.AcquireForce}
					c.operator.sendRequest(c.machines[0].address, hedge, func(wire.Message) {})
				}
				c.advanceTime(200 * millisecond)
			}
			acquirer.process.Resume()
			require.NoError(c.t, c.awaitCall(call))
		})
	}
}

// An acquirer of format version 5 repeats an unanswered call only while the lineage is as before.
func TestOnlyAForceOfFormatVersion6ChangesTheLineageOfItsPreemptedOwner(t *testing.T) {
	for _, formatVersion := range []uint8{wire.FormatVersion5, wire.FormatVersion6} {
		runContentionSeed(t, 1, func(c contention) {
			owner, keys := c.startWriter("owner"), listGroupKeys(1)
			require.NoError(t, c.runCall(owner, putTemplate, keys))
			c.operator.process.FormatVersion = formatVersion
			request := &wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: keys[0], Writer: c.startWriter("acquirer").writer.GetIdentity(), Mode: record.AcquireForce}
			c.operator.sendRequest(c.machines[0].address, request, func(wire.Message) {})
			c.advanceTime(20 * millisecond)
			require.NoError(t, c.runCall(owner, putTemplate, keys))
			c.advanceTime(20 * millisecond)
			held, _ := c.machines[0].node.GetStore().Get(keys[0])
			require.Greater(t, held.Saved.Version.Generation, uint64(record.DisplacementGap))
			require.Equal(t, formatVersion == wire.FormatVersion5, held.Saved.Lineage.IsZero())
		})
	}
}

// After a second expiry, the key has no trace of the acquirer.
func TestUnansweredForceDoesNotTakeAKeyThatIsCreatedAfterItsExpiry(t *testing.T) {
	for _, expiryCount := range []int{1, 2} {
		for _, isPreempted := range []bool{false, true} {
			runForceCases(t, fmt.Sprint(expiryCount, " expiries, preempted ", isPreempted), func(c contention, keys []string) {
				acquirer, owner, create := c.startWriter("acquirer"), c.startWriter("owner"), renewalTemplate
				create.Condition = writer.IfAbsent
				require.NoError(c.t, c.runCall(owner, create, keys))
				call := c.startCall(acquirer, forceTemplate, keys)
				c.pauseAtWriteReply(acquirer, wire.StatusOK)
				for range expiryCount {
					c.advanceTime(2 * time.Second)
					require.NoError(c.t, c.runCall(owner, create, keys))
				}
				if isPreempted {
					rival := &wire.Prepare{RequestID: 1, Incarnation: c.ring.Incarnation, Key: keys[0], Writer: acquirer.writer.GetIdentity(), Mode: record.AcquireForce}
					c.operator.sendRequest(c.machines[0].address, rival, func(wire.Message) {})
					c.advanceTime(20 * millisecond)
				}
				require.NoError(c.t, c.runCall(owner, putTemplate, keys))
				acquirer.process.Resume()
				require.ErrorIs(c.t, c.awaitCall(call), writer.ErrOutcomeUnknown)
				require.NoError(c.t, c.runCall(owner, putTemplate, keys))
			})
		}
	}
}

// The owner sets the TTL after the acquirer's phase 1, and the reply of the origin is lost.
func TestUnansweredForceAtAnOriginDoesNotTakeAKeyThatIsCreatedAfterItsExpiry(t *testing.T) {
	runForceCases(t, "late TTL", func(c contention, keys []string) {
		acquirer, owner, create := c.startWriter("acquirer"), c.startWriter("owner"), putTemplate
		require.NoError(c.t, c.runCall(owner, putTemplate, keys))
		acquirer.process.Hardware.LinkDelay = newJitteredDelay(400 * millisecond)
		isSent, isTaken := false, false
		c.OnSend = func(from, _ string, message wire.Message) {
			isSent = isSent || from == acquirer.address && message.Kind() == new(wire.Write).Kind()
			if reply, isReply := message.(*wire.ForceAcquireReply); isReply && reply.Status == wire.StatusOK {
				isTaken, reply.Status = true, wire.StatusUnknown
			}
		}
		call := c.startCall(acquirer, forceTemplate, keys)
		require.True(c.t, c.RunUntil(callTimeout, func() bool { return isSent }))
		require.NoError(c.t, c.runCall(owner, renewalTemplate, keys))
		require.True(c.t, c.RunUntil(callTimeout, func() bool { return isTaken }))
		c.OnSend, create.Condition = nil, writer.IfAbsent
		acquirer.process.Pause()
		c.advanceTime(2 * time.Second)
		require.NoError(c.t, c.runCall(owner, create, keys))
		acquirer.process.Resume()
		require.ErrorIs(c.t, c.awaitCall(call), writer.ErrOutcomeUnknown)
		require.NoError(c.t, c.runCall(owner, putTemplate, keys))
	})
}

// The deadlines lie before, within and after the travel of the ForceAcquire.
func TestForceTakesNoKeyAfterItsDeadline(t *testing.T) {
	savedCount, overdueCount := 0, 0
	for timeout := 2 * time.Second; timeout <= 4*time.Second; timeout += 250 * millisecond {
		runForceCases(t, timeout.String(), func(c contention, keys []string) {
			acquirer, template := c.startWriter("acquirer"), forceTemplate
			acquirer.process.Hardware.LinkDelay = newJitteredDelay(700 * millisecond)
			owner := c.startBusyOwner(putTemplate, keys, 0)
			c.OnSend = func(_, _ string, message wire.Message) {
				if reply, isReply := message.(*wire.ForceAcquireReply); isReply && reply.Status != wire.StatusOK {
					overdueCount++
				}
			}
			template.ForceLimits = &writer.ForceLimits{Deadline: acquirer.process.Now() + timeout}
			call := c.startCall(acquirer, template, keys)
			c.advanceTime(timeout)
			acquirer.writer.Cancel(call.operation, writer.InterruptedError{Cause: context.DeadlineExceeded})
			if call.err == nil {
				savedCount++
			}
			returnTime := c.Now()
			c.advanceTime(2 * time.Second)
			require.False(c.t, owner.err != nil && owner.lastSaveTime > returnTime+50*millisecond, "the owner has lost its key after a later write")
		})
	}
	require.Positive(t, savedCount)
	require.Positive(t, overdueCount)
}

// A standby or an import would take the generation for an Author, which nodes refuse in a tombstone, and those of format version 5 with an owner.
func TestCutHasNoGenerationSinceWhichAKeyIsOwned(t *testing.T) {
	runDirectedSeeds(t, 1, 3, func(*settings) {}, func(s *scenario) {
		owner := s.startWriter("owner")
		s.saveThroughClient(owner, history.Put, s.key)
		request := &wire.Prepare{RequestID: 1, Incarnation: s.ring.Incarnation, Key: s.key, Writer: s.startWriter("acquirer").writer.GetIdentity(), Mode: record.AcquireForce}
		s.operator.sendRequest(s.a.address, request, func(wire.Message) {})
		s.advanceTime(100 * millisecond)
		s.saveThroughClient(owner, history.Put, s.key)
		s.advanceTime(100 * millisecond)
		saved := s.getState(s.a).Saved
		require.NotZero(t, saved.GetOwnedSince())
		exported := s.exportKey()
		require.Equal(t, saved.Version, exported.Version)
		require.Zero(t, exported.Lineage)
	})
}
