package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A has purged the key's abandoned promise, and a forced acquisition has raised its floor. B and C still hold that promise, and so ignore the floor.
func TestPhaseOneElsewhereExceedsTheFloorThatRefusedACommit(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l := s.newLedger()
		l.deletesZeros = true
		owner := s.startTeller(l, "owner")
		for _, m := range []*machine{s.b, s.c} {
			m.node.GetStore().AppendPromise(l.keys[1], 2)
		}
		for _, m := range s.machines {
			m.node.GetStore().RaiseFloor(ring.HashKey(s.key), record.DisplacementGap)
		}
		intents := s.buildIntents(l, owner)[:2]
		requireRefusal := func(generation uint64) {
			intents[0].Version.Generation, intents[1].Version.Generation = record.DisplacementGap+generation, generation
			for index, intent := range intents {
				intent.Chain.WasAbsent, intent.Chain.NextKey, intent.Chain.NextVersion = true, intents[1-index].Key, intents[1-index].Version
			}
			status := wire.StatusUnknown
			request := &wire.Write{RequestID: 1, Incarnation: s.ring.Incarnation, Writer: owner.owner.GetIdentity(), Record: intents[0], Members: intents[1:]}
			s.operator.sendRequest(s.a.address, request, func(reply wire.Message) { status = reply.(*wire.WriteReply).Status })
			s.requireThat("the reply", func() bool { return status != wire.StatusUnknown })
			require.Equal(s.t, wire.StatusPreempted, status)
		}
		requireRefusal(1)
		requireRefusal(2)

		s.key = l.keys[1]
		var reply *wire.PrepareReply
		for range 40 {
			s.advanceTime(2 * millisecond)
			reply = s.repeatPrepare(s.b, owner.owner.GetIdentity(), 10)
		}
		require.Equal(s.t, wire.StatusOK, reply.Status)
		require.Greater(s.t, reply.Generation, uint64(record.DisplacementGap))
	})
}
