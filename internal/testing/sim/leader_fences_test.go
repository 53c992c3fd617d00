package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

func useLeaderFences(drawn *settings) {
	useOutboxKey(drawn)
	drawn.writer.MaxOwnFences = 1
}

func TestOpensOfManyClientsShareTheirFences(t *testing.T) {
	t.Parallel()
	const nodeCount, clientCount, writerCount, ownFenceCount = 32, 30, 3, 8
	r := startManyClientsRun(t, nodeCount, clientCount, 0)
	r.ring = r.machines[0].node.GetRing()
	var openFenceCount, roundMessageCount, listingCount int
	r.OnSend = func(_, _ string, message wire.Message) {
		switch message := message.(type) {
		case *wire.Fence:
			if message.ChecksOutbox {
				openFenceCount++
			}
		case *wire.OpenFences:
			roundMessageCount++
		case *wire.ListOwned:
			listingCount++
		}
	}
	// The second opens replace writers that are still open.
	predecessors := openLeasedWriters(t, r.World, r.cores, writerCount)
	writers, listedCount := openLeasedWriters(t, r.World, r.cores, writerCount), 0
	for index, opened := range writers {
		require.Nil(t, r.findAcceptingRange(predecessors[index].GetIdentity()))
		opened.ListOutbox(callTimeout, func([]string, error) { listedCount++ })
	}
	require.True(t, r.RunUntil(time.Minute, func() bool { return listedCount == len(writers) }))
	openCount := 2 * len(writers)
	require.Equal(t, openCount*ownFenceCount, openFenceCount)
	require.Less(t, roundMessageCount, openCount*nodeCount/4)
	require.Zero(t, listingCount)
	require.Zero(t, countStoppedWriters(writers))
}

func TestLeaderFencesNeedAQuorumOfEveryRange(t *testing.T) {
	runAdjusted(t, useLeaderFences, func(s *scenario) {
		predecessor, successor := s.startWriter("zone").writer.GetIdentity(), s.startClient()
		s.requireThat("a ring", func() bool { return successor.session.GetRing() != nil })
		hasRound, hasFencedQuorums := false, false
		s.onMessage = func(_, _ string, message wire.Message) {
			reply, isReply := message.(*wire.CommandReply)
			hasRound, hasFencedQuorums = hasRound || eventloop.IsType[*wire.OpenFences](message), hasFencedQuorums || isReply && reply.HasFencedQuorums
		}
		// The reply of the leader's own node does not use the network.
		s.HoldMessages(func(_, _ string, message wire.Message) bool { return eventloop.IsType[*wire.OpenFencesReply](message) })
		successor.openWriter("zone", writer.Options{}, func() {})
		s.requireThat("a round", func() bool { return hasRound })
		s.advanceTime(3 * wire.MaxSurplusFenceWait)
		require.False(s.t, hasFencedQuorums)
		s.HoldMessages(nil)
		s.requireThat("the open", func() bool { return !successor.isOpening })
		require.True(s.t, hasFencedQuorums)
		require.Nil(s.t, s.findAcceptingRange(predecessor))
	})
}

func TestLeaderFencesOmitNoLateOutboxEntry(t *testing.T) {
	runAdjusted(t, useLeaderFences, lateWrite{isOutbox: true}.requireNoUnlistedKey)
}

func TestLeaderFencesOmitNoSavedOutboxEntry(t *testing.T) {
	runAdjusted(t, useLeaderFences, func(s *scenario) {
		s.saveThroughClient(s.startWriter("zone"), history.Put, s.key)
		require.Equal(s.t, []string{s.key}, s.awaitOutbox(s.startWriter("zone")))
	})
}

// The promise of the update is closed, so only its pending records show that the key may return.
func TestLeaderFencesOmitNoPendingOutboxEntry(t *testing.T) {
	runAdjusted(t, useLeaderFences, func(s *scenario) {
		zone := s.startWriter("zone").writer.GetIdentity()
		version := s.acquireVersion(s.a, zone)
		s.saveWrite(s.a, zone, history.Delete, version)
		version.Counter++
		s.HoldMessages(func(_, _ string, message wire.Message) bool { return message.Kind().IsReplication() })
		for _, m := range s.machines {
			s.startWrite(m, zone, history.Put, version)
		}
		s.requireThat("the pending records", func() bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return len(s.getState(m).Pending) == 0 })
		})
		successor := s.startWriter("zone")
		require.Equal(s.t, []string{s.key}, s.awaitOutbox(successor))
		s.HoldMessages(nil)
	})
}
