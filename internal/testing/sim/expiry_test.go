package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// putExpiring saves the key with ttl, and returns its deadline.
func (s *scenario) putExpiring(owner *client, ttl time.Duration) time.Duration {
	s.t.Helper()
	require.Equal(s.t, history.Saved, s.awaitOutcome(owner.submitTimedPut(s.key, writer.Timer{TTL: ttl})))
	return s.Now() + ttl
}

func (s *scenario) countLiveCopies() (count int) {
	for _, m := range s.listVoters(s.key) {
		if m.isRunning() && s.getState(m).Saved.IsLive() {
			count++
		}
	}
	return count
}

// requireExpiry requires a live key just before deadline, and none within maxDelay of it.
func (s *scenario) requireExpiry(deadline, maxDelay time.Duration) {
	s.t.Helper()
	require.Less(s.t, s.Now(), deadline-time.Second/2)
	s.advanceTime(deadline - time.Second/2 - s.Now())
	require.GreaterOrEqual(s.t, s.countLiveCopies(), 2)
	s.advanceTime(deadline + maxDelay - s.Now())
	require.Zero(s.t, s.countLiveCopies())
}

func TestAcquisitionKeepsTheDeadline(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		deadline := s.putExpiring(s.startWriter("first"), 4*time.Second)
		s.advanceTime(2 * time.Second)
		s.saveThroughClient(s.startWriter("second"), history.Force, s.key)
		s.requireExpiry(deadline, time.Second/2)
	})
}

func TestKeyExpiresWithOneVoterDead(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		deadline := s.putExpiring(s.startWriter("first"), time.Second)
		s.stopNode(s.a, losePower)
		s.requireExpiry(deadline, 1500*millisecond)
	})
}

func TestDeadlineSurvivesARestartOfEveryNode(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		deadline := s.putExpiring(s.startWriter("first"), 8*time.Second)
		s.advanceTime(5 * time.Second)
		for _, m := range s.machines {
			s.stopNode(m, losePower)
		}
		s.startNodesExcept(nil)
		s.requireExpiry(deadline, 2*time.Second)
	})
}

func TestDeadlineSurvivesTheReplacementOfEveryDisk(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		deadline := s.putExpiring(s.startWriter("first"), 20*time.Second)
		for _, m := range []*machine{s.a, s.b, s.c} {
			s.advanceTime(2 * time.Second)
			s.replaceDisk(m, vfs.NewMemory())
			s.startNode(m)
			s.advanceTime(time.Second)
			s.waitUntilHealthy()
		}
		s.requireExpiry(deadline, time.Second)
	})
}

// The other two voters save a write that clears the TTL while the phase 1 of the expiry is on its way to them.
func TestPhaseOneOfAnExpiryFindsANewerWrite(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner := s.startWriter("first")
		s.putExpiring(owner, 100*millisecond)
		s.requireThat("three copies", func() bool { return s.countLiveCopies() == 3 })
		next, proposer, origin := s.getState(s.a).Saved.Version, "", s.a
		next.Counter++
		s.HoldMessages(func(from, _ string, message wire.Message) bool {
			if _, isExpiry := message.(*wire.ExpiryProposal); isExpiry && proposer == "" {
				proposer = from
			}
			return from == proposer
		})
		s.requireThat("phase 1", func() bool { return proposer != "" })
		if proposer == origin.address {
			origin = s.b
		}
		saved := s.saveWrite(origin, owner.writer.GetIdentity(), history.Put, next)
		s.Heal()
		s.advanceTime(100 * millisecond)
		s.requireFinalContent(saved.Content)
	})
}
