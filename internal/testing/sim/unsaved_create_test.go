package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// useBriefRetention lets the tombstone of a moved key be purged within the timeout of requireThat.
func useBriefRetention(drawn *settings) { useRetention(2 * time.Second)(drawn) }

// displaceAndPurge has nextOwner take displacedKey from formerOwner by force and delete it, which raises the floor of its slot past the gap.
func (s *scenario) displaceAndPurge(formerOwner, nextOwner *client, displacedKey string) {
	s.t.Helper()
	s.saveThroughClient(formerOwner, history.Put, displacedKey)
	s.forceAndDelete(nextOwner, displacedKey)
	s.awaitFloorPastTheGap()
}

func (s *scenario) awaitFloorPastTheGap() {
	s.t.Helper()
	for _, m := range s.listVoters(s.key) {
		s.requireThat("the purge at "+m.address, func() bool { return m.node.GetStore().GetFloor(ring.HashKey(s.key)) > record.DisplacementGap })
	}
}

// cancelUnsavedCreate submits a write of keys whose phase 2 no node receives, and cancels it.
func (s *scenario) cancelUnsavedCreate(owner *client, keys []string) {
	s.t.Helper()
	s.holdWrites(owner)
	operation, write := s.startExpiringWrite(owner, keys, lastingTTL)
	s.advanceTime(200 * millisecond)
	owner.writer.Cancel(operation, session.ErrUnavailable)
	require.Equal(s.t, history.Unknown, write.Outcome)
	s.loseHeldWrites(owner)
}

// loseHeldWrites resets the connections of cl at the nodes, which then never receive the writes of holdWrites.
func (s *scenario) loseHeldWrites(cl *client) {
	for _, m := range s.machines {
		m.process.ResetConnections(cl.address)
	}
	s.loseReplies(cl)
	s.advanceTime(millisecond)
	require.Zero(s.t, s.countLiveCopies())
}

func TestUnsavedCreateIsWritableAfterAForcedAcquisitionInItsSlot(t *testing.T) {
	for name, keyCount := range map[string]int{"put": 1, "commit": 2} {
		t.Run(name, func(t *testing.T) {
			runAdjusted(t, useBriefRetention, func(s *scenario) {
				formerOwner, nextOwner, displacedKey := s.startWriter("seller"), s.startWriter("buyer"), s.settings.keys[keyCount]
				s.cancelUnsavedCreate(formerOwner, s.settings.keys[:keyCount])
				s.displaceAndPurge(formerOwner, nextOwner, displacedKey)
				s.saveThroughClient(formerOwner, history.Put, s.key)
				require.Equal(s.t, history.Refused, s.awaitOutcome(formerOwner.submitWrite(history.Put, displacedKey, 0)))
			})
		})
	}
}

func TestUnsavedCreateIsWritableAfterAForcedAcquisitionInItsSlotAndARestart(t *testing.T) {
	runAdjusted(t, useBriefRetention, func(s *scenario) {
		formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
		s.cancelUnsavedCreate(formerOwner, s.settings.keys[:1])
		s.displaceAndPurge(formerOwner, nextOwner, s.settings.keys[1])
		s.advanceTime(time.Second)
		s.restartAllNodes()
		s.saveThroughClient(formerOwner, history.Put, s.key)
	})
}

// putAfterDelayedCommit cancels a commit that creates two keys, and delivers its phase 2 after a forced acquisition in their slot is purged.
// Unless holdRetry is nil, it does the same with the messages of a retry that holdRetry holds. It returns the outcome of a later put of the first key.
func (s *scenario) putAfterDelayedCommit(holdRetry func(*scenario, *client)) history.Outcome {
	s.t.Helper()
	formerOwner, nextOwner, displacedKey := s.startWriter("seller"), s.startWriter("buyer"), s.settings.keys[2]
	s.saveThroughClient(formerOwner, history.Put, displacedKey)
	cancelCommit := func() {
		operation, write := s.startExpiringWrite(formerOwner, s.settings.keys[:2], lastingTTL)
		s.advanceTime(200 * millisecond)
		formerOwner.writer.Cancel(operation, session.ErrUnavailable)
		require.NotEqual(s.t, history.Saved, write.Outcome)
	}
	s.holdWrites(formerOwner)
	cancelCommit()
	if holdRetry != nil {
		holdRetry(s, formerOwner)
		cancelCommit()
	}
	s.forceAndDelete(nextOwner, displacedKey)
	s.awaitFloorPastTheGap()
	isPromised := func() bool {
		return slices.ContainsFunc(s.machines, func(m *machine) bool { _, exists := m.node.GetStore().Get(s.key); return exists })
	}
	s.requireThat("the purge of the first promises", func() bool { return !isPromised() })
	s.HoldMessages(nil)
	s.advanceTime(100 * millisecond)
	require.True(s.t, holdRetry == nil || isPromised(), "the delayed messages left no promise")
	require.Zero(s.t, s.countLiveCopies())
	s.requireThat("the purge of the late promises", func() bool { return !isPromised() })
	return s.awaitOutcome(formerOwner.submitWrite(history.Put, s.key, 0))
}

func (s *scenario) holdPreparesAndWrites(cl *client) {
	s.HoldMessages(func(from, _ string, message wire.Message) bool {
		_, isPrepare := message.(*wire.Prepare)
		_, isWrite := message.(*wire.Write)
		return from == cl.address && (isPrepare || isWrite)
	})
}

func TestUnsavedCreateIsWritableAfterAForcedAcquisitionInItsSlotAndADelayedCommit(t *testing.T) {
	runAdjusted(t, useBriefRetention, func(s *scenario) { require.Equal(s.t, history.Saved, s.putAfterDelayedCommit(nil)) })
}

func TestUnsavedCreateIsWritableAfterADelayedPhaseOneOfItsRetry(t *testing.T) {
	runAdjusted(t, useBriefRetention, func(s *scenario) {
		require.Equal(s.t, history.Saved, s.putAfterDelayedCommit((*scenario).holdPreparesAndWrites))
	})
}

func TestUnsavedCreateIsWritableAfterADelayedPhaseTwoOfItsRetry(t *testing.T) {
	keepConnections := func(drawn *settings) {
		useBriefRetention(drawn)
		drawn.writer.RequestTimeout, drawn.session.ProbeTimeout = time.Minute, time.Minute
	}
	runAdjusted(t, keepConnections, func(s *scenario) {
		require.Equal(s.t, history.Saved, s.putAfterDelayedCommit((*scenario).holdWrites))
	})
}

func TestDisplacedKeyWhoseCreateTimedOutIsRefusedAfterRestartsAndCopies(t *testing.T) {
	for name, loseMemory := range map[string]func(s *scenario){
		"no loss":   func(*scenario) {},
		"restart":   (*scenario).restartAllNodes,
		"new disks": (*scenario).replaceAllDisks,
	} {
		t.Run(name, func(t *testing.T) {
			runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
				formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
				s.holdReplies(formerOwner)
				operation, _ := s.startExpiringWrite(formerOwner, s.settings.keys[:1], lastingTTL)
				s.requireThat("three copies", func() bool { return s.countLiveCopies() == 3 })
				formerOwner.writer.Cancel(operation, session.ErrUnavailable)
				s.loseReplies(formerOwner)
				s.forceAndDelete(nextOwner, s.key)
				s.awaitRetention()
				loseMemory(s)
				s.saveThroughClient(nextOwner, history.Put, s.settings.keys[1])
				s.saveThroughClient(nextOwner, history.Delete, s.settings.keys[1])
				s.advanceTime(2 * time.Second)
				s.requireLostKey(formerOwner)
			})
		})
	}
}

func TestLostPutIsSavedAfterItsTTLAndAPurgeInItsSlot(t *testing.T) {
	runAdjusted(t, useBriefRetention, func(s *scenario) {
		owner, formerOwner, nextOwner := s.startWriter("first"), s.startWriter("seller"), s.startWriter("buyer")
		s.saveThroughClient(formerOwner, history.Put, s.settings.keys[1])
		s.holdWrites(owner)
		_, write := s.startExpiringWrite(owner, s.settings.keys[:1], 100*millisecond)
		s.requireThat("phase 1", func() bool { return s.getState(s.a).Promise > 0 })
		s.advanceTime(50 * millisecond)
		owner.process.Pause()
		s.forceAndDelete(nextOwner, s.settings.keys[1])
		s.awaitFloorPastTheGap()
		s.loseHeldWrites(owner)
		owner.process.Resume()
		require.Equal(s.t, history.Saved, s.awaitOutcome(write))
	})
}
