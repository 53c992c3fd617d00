package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/conditional"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const updatedKey = "u/{0}"

func (s *scenario) exchangeMessage(origin *machine, request wire.Message) (reply wire.Message) {
	s.t.Helper()
	s.operator.sendRequest(origin.address, request, func(message wire.Message) { reply = message })
	s.requireThat("a reply", func() bool { return reply != nil })
	return reply
}

func (s *scenario) prepareNameless(origin *machine, mode record.AcquireMode) *wire.PrepareReply {
	return s.exchangeMessage(origin, &wire.Prepare{RequestID: 1, Incarnation: s.ring.Incarnation, Key: s.key, Writer: record.NamelessWriter, Mode: mode}).(*wire.PrepareReply)
}

func (s *scenario) writeNameless(origin *machine, header record.Header) wire.Status {
	request := &wire.Write{RequestID: 1, Incarnation: s.ring.Incarnation, Writer: record.NamelessWriter, Record: record.Record{Key: s.key, Header: header}}
	return s.exchangeMessage(origin, request).(*wire.WriteReply).Status
}

func TestNamelessRequestTakesNoOwnedKey(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		require.Equal(s.t, wire.StatusNotOwner, s.prepareNameless(s.b, record.AcquireExplicit).Status)
		require.Equal(s.t, wire.StatusInvalid, s.prepareNameless(s.b, record.AcquireForce).Status)
		require.Equal(s.t, next.Generation, s.getState(s.b).Promise)
		for _, header := range []record.Header{{Version: next, Owner: record.NamelessWriter}, {Version: next, Owner: firstWriter}, {Version: next, Lineage: record.Lineage{Author: 1}}} {
			require.Equal(s.t, wire.StatusInvalid, s.writeNameless(s.b, header))
		}
	})
}

func TestCreateThatIsDelayedPastADeleteAndItsPurgeIsRefused(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.key = updatedKey
		delayed := record.Header{Version: record.Version{Generation: s.prepareNameless(s.a, record.AcquireAbsent).Generation, Counter: 1}}
		require.Equal(s.t, wire.StatusOK, s.writeNameless(s.a, delayed))
		tombstone := record.Header{Version: record.Version{Generation: s.prepareNameless(s.a, record.AcquireExplicit).Generation, Counter: 1}, Deleted: true}
		require.Equal(s.t, wire.StatusOK, s.writeNameless(s.a, tombstone))
		s.awaitPurge(s.a, s.b, s.c)
		for _, origin := range []*machine{s.a, s.b, s.c} {
			require.Equal(s.t, wire.StatusPreempted, s.writeNameless(origin, delayed))
		}
	})
}

func TestDeclinedUpdateIsNotSavedByTheRecoveryOfItsFirstAttempt(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.key = updatedKey
		cl := s.startWriter("unused")
		var origin *machine
		s.onMessage = func(from, _ string, message wire.Message) {
			if _, isReply := message.(*wire.PrepareReply); isReply && origin == nil {
				origin = s.findMachine(from)
			}
		}
		var firstResponse func(conditional.Change, error)
		var result *conditional.Result
		cl.newConditionalClient().Submit(&conditional.Call{
			Key: s.key, Done: func(ended conditional.Result) { result = &ended },
			Decide: func(_ view.Item, respond func(conditional.Change, error)) {
				if firstResponse == nil {
					firstResponse = respond
				} else {
					respond(conditional.Change{}, errDeclined)
				}
			},
		})
		s.requireThat("phase 1", func() bool { return firstResponse != nil })
		for s.a != origin {
			s.a, s.b, s.c = s.b, s.c, s.a
		}
		// Only the origin misses a later promise, and so appends the first attempt.
		s.isolateMachine(s.a)
		require.Equal(s.t, wire.StatusOK, s.prepareNameless(s.b, record.AcquireExplicit).Status)
		firstResponse(conditional.Change{Value: []byte("declined")}, nil)
		s.requireThat("the result", func() bool { return result != nil })
		require.ErrorIs(s.t, result.Err, errDeclined)
		require.NotEmpty(s.t, s.getState(s.a).Pending)
		s.Heal()
		s.isolateMachine(s.c)
		s.requireThat("the attempt to be settled", func() bool { return len(s.getState(s.a).Pending) == 0 })
		require.False(s.t, s.getState(s.a).Saved.IsLive())
	})
}
