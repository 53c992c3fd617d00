package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// newForceAcquire returns the request of secondWriter for keys in their present generations at voter a.
func (s *scenario) newForceAcquire(keys []string) *wire.ForceAcquire {
	request := &wire.ForceAcquire{RequestID: 1, Incarnation: s.ring.Incarnation, Writer: secondWriter}
	for _, key := range keys {
		held, _ := s.a.node.GetStore().Get(key)
		request.Members = append(request.Members, wire.KeyGeneration{Key: key, Generation: held.GetNewest().GetOriginalGeneration()})
	}
	return request
}

func (s *scenario) sendForceAcquire(origin *machine, request *wire.ForceAcquire) (reply *wire.ForceAcquireReply) {
	s.t.Helper()
	s.operator.sendRequest(origin.address, request, func(message wire.Message) { reply, _ = message.(*wire.ForceAcquireReply) })
	s.requireThat("the reply of the origin", func() bool { return reply != nil })
	return reply
}

func TestDelayedForceAcquireTakesNothingFromALaterOwner(t *testing.T) {
	for _, keyCount := range []int{1, 3} {
		t.Run(fmt.Sprint(keyCount, " keys"), func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				owner, keys := s.startWriter("owner"), s.settings.keys[:keyCount]
				put := s.saveThroughClient(owner, history.Put, s.key)
				s.advanceTime(50 * millisecond)
				request := s.newForceAcquire(keys)
				for _, key := range keys {
					s.recordWrite("operator", secondWriter, history.Force, key)
				}
				reply := s.sendForceAcquire(s.a, request)
				require.Equal(s.t, wire.StatusOK, reply.Status)
				require.Equal(s.t, put.Content.Value, string(reply.Records[0].Value))
				require.True(s.t, reply.Records[0].HasFormerOwner("owner"))

				s.saveThroughClient(owner, history.Force, s.key)
				for _, origin := range []*machine{s.a, s.b, s.c} {
					require.NotEqual(s.t, wire.StatusOK, s.sendForceAcquire(origin, request).Status)
				}
				s.saveThroughClient(owner, history.Put, s.key)
			})
		})
	}
}

// The newest record is pending, so only phase 1 shows that the generation of the saved one has ended.
func TestForceAcquireChecksTheGenerationThatPhaseOneReturns(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.createKey()
		request := s.newForceAcquire([]string{s.key})
		version := s.acquireVersion(s.a, firstWriter)
		s.blockOutput(s.a, s.b, s.c)
		s.startWrite(s.a, firstWriter, history.Put, version)
		s.requireThat("a pending record", func() bool { return len(s.getState(s.a).Pending) > 0 })
		s.Heal()
		require.Equal(s.t, wire.StatusPreempted, s.sendForceAcquire(s.a, request).Status)
	})
}

func TestForceAcquireGivesNoEphemeralKeyToAWriterWithoutALease(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner := s.cluster.startLeasedWriter("owner", probeLease)
		require.Equal(s.t, history.Saved, s.awaitOutcome(owner.submitTimedPut(s.key, writer.Timer{IsEphemeral: true})))
		s.advanceTime(50 * millisecond)
		require.Equal(s.t, wire.StatusPreempted, s.sendForceAcquire(s.a, s.newForceAcquire([]string{s.key})).Status)
	})
}

func TestCancelAfterAForceAcquireHasAnUnknownOutcome(t *testing.T) {
	for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
		runContention(t, fmt.Sprint(len(keys), " keys"), func(c contention) {
			acquirer, isSent := c.startWriter("acquirer"), false
			acquirer.process.Hardware.LinkDelay = newJitteredDelay(700 * millisecond)
			owner := c.startBusyOwner(putTemplate, keys, 0)
			c.OnSend = func(_, _ string, message wire.Message) {
				isSent = isSent || message.Kind() == new(wire.ForceAcquire).Kind()
			}
			call := c.startCall(acquirer, forceTemplate, keys)
			require.True(c.t, c.RunUntil(callTimeout, func() bool { return isSent }))
			acquirer.writer.Cancel(call.operation, session.ErrUnavailable)
			require.ErrorIs(c.t, call.err, writer.ErrOutcomeUnknown)
			require.True(c.t, c.RunUntil(callTimeout, func() bool { return owner.err != nil }), "the cancelled acquisition takes the keys")
		})
	}
}

func TestForcedAcquisitionOfALargeValuePrevailsOverABusyOwner(t *testing.T) {
	runContention(t, "1 key", func(c contention) {
		acquirer, keys := c.startWriter("acquirer"), listGroupKeys(1)
		acquirer.process.Hardware.LinkDelay = newJitteredDelay(300 * millisecond)
		c.startBusyOwner(writer.Operation{Value: make([]byte, 2*wire.BulkValueBytes)}, keys, 0)
		require.NoError(c.t, c.runCall(acquirer, forceTemplate, keys))
		require.NoError(c.t, c.runCall(acquirer, putTemplate, keys))
	})
}

// The handler runs while the members' empty queues still have the commit's generations.
func TestConditionHoldsForAWriteThatACommitsHandlerSubmits(t *testing.T) {
	runContention(t, "2 keys", func(c contention) {
		owner, keys := c.startWriter("owner"), listGroupKeys(2)
		var update *contendedCall
		c.submitMembers(owner.writer, []writer.Operation{{Key: keys[0], Kind: writer.KindAcquire}, {Key: keys[1], Kind: writer.KindAcquire}}, func([]writer.Result) {
			update = c.startCall(owner, writer.Operation{Condition: writer.IfExists}, keys[:1])
		})
		require.True(c.t, c.RunUntil(callTimeout, func() bool { return update != nil && update.isDone }))
		require.ErrorIs(c.t, update.err, writer.ErrNotFound)
	})
}

// The acquirer is the latest former owner, so the record has the same owner and lineage before and after.
func TestUnansweredForceIsNotRepeatedAfterTheOwnerHasTakenTheKeysBack(t *testing.T) {
	for _, keys := range [][]string{listGroupKeys(1), listGroupKeys(3)} {
		runContention(t, fmt.Sprint(len(keys), " keys"), func(c contention) {
			acquirer, owner := c.startWriter("acquirer"), c.startWriter("owner")
			require.NoError(c.t, c.runCall(acquirer, putTemplate, keys))
			require.NoError(c.t, c.runCall(owner, forceTemplate, keys))
			isSaved := false
			c.OnSend = func(_, to string, message wire.Message) {
				if reply, isReply := message.(*wire.WriteReply); isReply && to == acquirer.address && !isSaved {
					isSaved, reply.Status = reply.Status == wire.StatusOK, wire.StatusUnknown
				}
			}
			call := c.startCall(acquirer, forceTemplate, keys)
			require.True(c.t, c.RunUntil(callTimeout, func() bool { return isSaved }))
			acquirer.process.Pause()
			require.NoError(c.t, c.runCall(owner, forceTemplate, keys))
			acquirer.process.Resume()
			require.True(c.t, c.RunUntil(callTimeout, func() bool { return call.isDone }))
			require.ErrorIs(c.t, call.err, writer.ErrOutcomeUnknown)
			require.NoError(c.t, c.runCall(owner, putTemplate, keys))
		})
	}
}
