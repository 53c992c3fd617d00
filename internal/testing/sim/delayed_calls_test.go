package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// delayWrites makes both phases of cl end without a result until the returned function is called. Its other requests go on.
func (s *scenario) delayWrites(cl *client) (endDelay func()) {
	s.onMessage = func(_, to string, message wire.Message) {
		if reply, isReply := message.(*wire.WriteReply); isReply && to == cl.address {
			reply.Status = wire.StatusUnknown
		} else if reply, isReply := message.(*wire.PrepareReply); isReply && to == cl.address {
			reply.Status = wire.StatusUnavailable
		}
	}
	return func() { s.onMessage = nil }
}

func TestUnansweredPutIsNotRepeatedOverAnAdoptedRecord(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
		s.saveThroughClient(formerOwner, history.Put, s.key)
		endDelay := s.delayWrites(formerOwner)
		put := formerOwner.submitWrite(history.Put, s.key, 0)
		s.requireThat("the saved value", func() bool { return s.getContent(s.getState(s.a).Saved) == put.Content })
		s.saveThroughClient(nextOwner, history.Force, s.key)
		replacement := s.saveThroughClient(nextOwner, history.Put, s.key)
		adoption := formerOwner.adoptWriter(nextOwner.writer.GetIdentity(), func([]string) {})
		s.requireThat("the adoption", func() bool { return adoption.IsWon })
		endDelay()
		require.Equal(s.t, history.Unknown, s.awaitOutcome(put))
		s.requireFinalContent(replacement.Content)
	})
}

func TestUnansweredPutIsNotRepeatedAfterItsExpiryWasPurged(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner := s.startWriter("owner")
		s.saveThroughClient(owner, history.Acquire, s.key)
		endDelay := s.delayWrites(owner)
		put := owner.submitTimedPut(s.key, writer.Timer{TTL: 100 * millisecond})
		s.requireThat("three copies", func() bool { return s.countLiveCopies() == 3 })
		owner.process.Pause()
		s.awaitPurge(s.a, s.b, s.c)
		endDelay()
		owner.process.Resume()
		require.Equal(s.t, history.Unknown, s.awaitOutcome(put))
		require.Zero(s.t, s.countLiveCopies())
	})
}

// The former owner's new process has no cache, and its put begins before the next owner's delete.
func TestPutThatOutlastsTheRetentionCreatesNoKey(t *testing.T) {
	runAdjusted(t, useRetention(time.Second), func(s *scenario) {
		s.saveThroughClient(s.startWriter("seller"), history.Put, s.key)
		formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
		s.saveThroughClient(nextOwner, history.Force, s.key)
		endDelay := s.delayWrites(formerOwner)
		put := formerOwner.submitWrite(history.Put, s.key, 0)
		s.advanceTime(20 * millisecond)
		formerOwner.process.Pause()
		s.saveThroughClient(nextOwner, history.Delete, s.key)
		s.awaitPurge(s.a, s.b, s.c)
		endDelay()
		formerOwner.process.Resume()
		require.Equal(s.t, history.Refused, s.awaitOutcome(put))
	})
}
