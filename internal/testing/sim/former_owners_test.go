package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// useLongPurgeDelay keeps comparisons rarer than purges, as in production. Each copies a tombstone back to a voter that has purged it first.
func useLongPurgeDelay(drawn *settings) {
	tuning := &drawn.node.Replica
	tuning.PurgeDelay, tuning.ComparisonInterval = 500*millisecond, max(tuning.ComparisonInterval, 5*time.Second)
}

// shortRetention outlasts the restarts of a scenario.
const shortRetention = 20 * time.Second

func useRetention(retention time.Duration) func(*settings) {
	return func(drawn *settings) {
		useLongPurgeDelay(drawn)
		drawn.node.Storage.TombstoneRetention, drawn.writer.MaxCreateAge = retention, retention/2
	}
}

// awaitRetention waits until every voter has a retained tombstone of the key, and any other would have been purged.
func (s *scenario) awaitRetention() {
	s.t.Helper()
	isRetained := func() bool {
		return !slices.ContainsFunc(s.listVoters(s.key), func(m *machine) bool { saved := s.getState(m).Saved; return !saved.IsRetained() })
	}
	s.requireThat("three retained tombstones", isRetained)
	s.advanceTime(4*s.settings.node.Replica.PurgeDelay + time.Second)
	require.True(s.t, isRetained(), "a retained tombstone was purged")
}

func (s *scenario) forceAndDelete(nextOwner *client, key string) {
	s.t.Helper()
	s.saveThroughClient(nextOwner, history.Force, key)
	s.saveThroughClient(nextOwner, history.Delete, key)
}

func (s *scenario) awaitExpiry() {
	s.t.Helper()
	s.requireThat("the expiry", func() bool { return s.countLiveCopies() == 0 })
}

// requireLostKey requires that no put of former creates the key, before or after the purge delay, until former acquires it.
func (s *scenario) requireLostKey(former *client) {
	s.t.Helper()
	require.NotEqual(s.t, history.Saved, s.awaitOutcome(former.submitWrite(history.Put, s.key, 0)))
	s.awaitRetention()
	require.Equal(s.t, history.Refused, s.awaitOutcome(former.submitWrite(history.Put, s.key, 0)))
	s.saveThroughClient(former, history.Acquire, s.key)
	s.saveThroughClient(former, history.Put, s.key)
}

func TestKeyWhoseCreateTimedOutIsNotCreatedAgainAfterAForcedAcquisition(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
		s.holdReplies(formerOwner)
		operation, write := s.startExpiringWrite(formerOwner, s.settings.keys[:1], lastingTTL)
		s.requireThat("three copies", func() bool { return s.countLiveCopies() == 3 })
		formerOwner.writer.Cancel(operation, session.ErrUnavailable)
		require.Equal(s.t, history.Unknown, write.Outcome)
		s.loseReplies(formerOwner)
		s.forceAndDelete(nextOwner, s.key)
		s.requireLostKey(formerOwner)
	})
}

func TestReleasedKeyIsNotCreatedAgainAfterItsNextOwnersDelete(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		first, second := s.startWriter("first"), s.startWriter("second")
		s.saveThroughClient(first, history.Release, s.key)
		s.saveThroughClient(second, history.Acquire, s.key)
		s.saveThroughClient(second, history.Delete, s.key)
		s.requireLostKey(first)
	})
}

func TestDisplacedKeyIsNotCreatedAgainAfterItExpiredUnderItsNextOwner(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
		s.putExpiring(formerOwner, 300*millisecond)
		require.True(s.t, s.saveThroughClient(nextOwner, history.Force, s.key).Content.Found)
		s.awaitExpiry()
		s.requireLostKey(formerOwner)
	})
}

func TestReleasedKeyIsFreeAfterItsValueExpired(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		owner := s.startWriter("first")
		s.putExpiring(owner, 300*millisecond)
		s.saveThroughClient(owner, history.ReleaseKeepingValue, s.key)
		s.awaitPurge(s.a, s.b, s.c)
		s.saveThroughClient(owner, history.Put, s.key)
	})
}

// The former owner misses the tombstone of its expiry.
func TestPausedWriterKeepsAnExpiredKeyBesideADisplacedOne(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		formerOwner, nextOwner, displacedKey := s.startWriter("seller"), s.startWriter("buyer"), s.settings.keys[1]
		s.saveThroughClient(formerOwner, history.Put, displacedKey)
		s.putExpiring(formerOwner, 300*millisecond)
		formerOwner.process.Pause()
		s.forceAndDelete(nextOwner, displacedKey)
		s.awaitPurge(s.a, s.b, s.c)
		s.advanceTime(time.Second)
		formerOwner.process.Resume()
		s.saveThroughClient(formerOwner, history.Put, s.key)
		require.Equal(s.t, history.Refused, s.awaitOutcome(formerOwner.submitWrite(history.Put, displacedKey, 0)))
	})
}

func TestWriterKeepsAnExpiredKeyThatLaterOwnersTookByForce(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		first, second, third := s.startWriter("first"), s.startWriter("second"), s.startWriter("third")
		s.putExpiring(first, 100*millisecond)
		first.process.Pause()
		s.awaitExpiry()
		s.saveThroughClient(second, history.Put, s.key)
		s.forceAndDelete(third, s.key)
		first.process.Resume()
		s.saveThroughClient(first, history.Put, s.key)
	})
}

// holdWrites keeps every phase 2 of cl from the nodes.
func (s *scenario) holdWrites(cl *client) {
	s.HoldMessages(func(from, _ string, message wire.Message) bool {
		_, isWrite := message.(*wire.Write)
		return from == cl.address && isWrite
	})
}

func TestPutIsRepeatedAfterThePrecedingValueExpiredAndWasPurged(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		owner := s.startWriter("first")
		s.putExpiring(owner, 100*millisecond)
		s.holdWrites(owner)
		put := owner.submitWrite(history.Put, s.key, 0)
		s.advanceTime(millisecond)
		owner.process.Pause()
		s.awaitPurge(s.a, s.b, s.c)
		owner.process.Resume()
		s.loseReplies(owner)
		require.Equal(s.t, history.Saved, s.awaitOutcome(put))
	})
}

func TestPutIsRepeatedAfterItsPredecessorsEphemeralValueWasDeleted(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		ephemeral := writer.Timer{IsEphemeral: true}
		require.Equal(s.t, history.Saved, s.awaitOutcome(s.startLeasedWriter("zone").submitTimedPut(s.key, ephemeral)))
		successor := s.startLeasedWriter("zone")
		s.holdWrites(successor)
		put := successor.submitTimedPut(s.key, ephemeral)
		s.awaitExpiry()
		s.loseReplies(successor)
		require.Equal(s.t, history.Saved, s.awaitOutcome(put))
	})
}

func TestWriteIsSavedIfItExpiredBeforeItsReplyWasLost(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		owner := s.startWriter("first")
		for _, keys := range [][]string{s.settings.keys[:1], s.settings.keys[:2]} {
			s.holdReplies(owner)
			_, write := s.startExpiringWrite(owner, keys, 50*millisecond)
			s.requireThat("three copies", func() bool { return s.countLiveCopies() == 3 })
			s.awaitExpiry()
			s.loseReplies(owner)
			require.Equal(s.t, history.Saved, s.awaitOutcome(write))
			s.saveThroughClient(owner, history.Put, s.key)
		}
	})
}

func (s *scenario) restartAllNodes() {
	for _, m := range s.machines {
		s.stopNode(m, killProcess)
	}
	s.startNodesExcept(nil)
	s.waitUntilHealthy()
}

func TestExpiredKeyIsWritableAfterAllVotersRestarted(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		formerOwner, nextOwner, displacedKey := s.startWriter("seller"), s.startWriter("buyer"), s.settings.keys[1]
		s.saveThroughClient(formerOwner, history.Put, displacedKey)
		s.putExpiring(formerOwner, 100*millisecond)
		s.forceAndDelete(nextOwner, displacedKey)
		s.awaitPurge(s.a, s.b, s.c)
		s.advanceTime(time.Second)
		s.restartAllNodes()
		s.saveThroughClient(formerOwner, history.Put, s.key)
	})
}

func TestTombstoneAloneTellsAnExpiryFromAFailedAcquisition(t *testing.T) {
	keepTombstone := func(drawn *settings) { drawn.node.Replica.PurgeDelay = 5 * time.Second }
	runAdjusted(t, keepTombstone, func(s *scenario) {
		owner := s.startWriter("first")
		s.putExpiring(owner, 100*millisecond)
		s.acquireVersion(s.a, secondWriter)
		s.awaitExpiry()
		s.restartAllNodes()
		s.saveThroughClient(owner, history.Put, s.key)
	})
}

func TestCreateIsNotRepeatedOverItsNextOwnersTombstone(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
		s.holdReplies(formerOwner)
		put := formerOwner.submitWrite(history.Put, s.key, 0)
		s.requireThat("three copies", func() bool { return s.countLiveCopies() == 3 })
		s.forceAndDelete(nextOwner, s.key)
		s.loseReplies(formerOwner)
		require.Equal(s.t, history.Unknown, s.awaitOutcome(put))
		s.requireLostKey(formerOwner)
	})
}

// The new process of the former owner has no cache, so only the record refuses it.
func TestRetainedTombstoneSurvivesRestartsAndCopiesAndThenEnds(t *testing.T) {
	for name, endValue := range map[string]func(*scenario, *client){
		"delete": func(s *scenario, next *client) { s.saveThroughClient(next, history.Delete, s.key) },
		"expiry": func(s *scenario, next *client) { s.putExpiring(next, 50*millisecond) },
		"expiry of a transactional key": func(s *scenario, next *client) {
			_, write := s.startExpiringWrite(next, s.settings.keys[:2], 50*millisecond)
			require.Equal(s.t, history.Saved, s.awaitOutcome(write))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAdjusted(t, useRetention(shortRetention), func(s *scenario) {
				former, next := s.startWriter("former"), s.startWriter("next")
				s.saveThroughClient(former, history.Put, s.key)
				s.saveThroughClient(next, history.Force, s.key)
				startTime := s.Now()
				endValue(s, next)
				s.awaitRetention()
				s.restartAllNodes()
				s.replaceAllDisks()
				require.Equal(s.t, history.Refused, s.awaitOutcome(s.startWriter("former").submitWrite(history.Put, s.key, 0)))
				s.advanceTime(startTime + shortRetention - 100*millisecond - s.Now())
				require.True(s.t, s.getState(s.a).Saved.Deleted && s.getState(s.a).Saved.Lineage != record.Lineage{})
				s.advanceTime(shortRetention)
				s.awaitPurge(s.a, s.b, s.c)
				s.saveThroughClient(s.startWriter("former"), history.Put, s.key)
			})
		})
	}
}

// replaceAllDisks has each voter in turn copy its ranges to an empty disk.
func (s *scenario) replaceAllDisks() {
	for _, m := range s.machines {
		s.replaceDisk(m, vfs.NewMemory())
		s.startNode(m)
		s.advanceTime(time.Second)
		s.waitUntilHealthy()
	}
}

// endRetention waits until every voter has a retained tombstone of key, and purges it as the end of its retention would.
func (c *cluster) endRetention(t *testing.T, key string) {
	isRetained := func(m *machine) bool { held, _ := m.node.GetStore().Get(key); return held.Saved.IsRetained() }
	require.True(t, c.RunUntil(time.Second, func() bool {
		return !slices.ContainsFunc(c.listVoters(key), func(m *machine) bool { return !isRetained(m) })
	}))
	// Pulls that list the tombstone must end first.
	c.RunFor(time.Second)
	for _, m := range c.listVoters(key) {
		m.node.GetStore().Purge(key)
	}
}

// Whatever a former owner's unanswered acquisition reports, the history must explain the next write of its name's next process.
func TestAcquisitionThatIsSavedAndExpiresUnansweredIsNotRefused(t *testing.T) {
	for _, kind := range []history.Kind{history.Resume, history.Force, history.Acquire} {
		t.Run(string(kind), func(t *testing.T) {
			runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
				former, holder := s.startWriter("former"), s.startWriter("holder")
				s.saveThroughClient(former, history.Put, s.key)
				s.saveThroughClient(holder, history.Force, s.key)
				s.putExpiring(holder, 2*time.Second)
				switch kind {
				case history.Resume:
					adoption := former.adoptWriter(holder.writer.GetIdentity(), func([]string) {})
					s.requireThat("the adoption", func() bool { return adoption.End != history.Never })
				case history.Acquire:
					s.saveThroughClient(holder, history.ReleaseKeepingValue, s.key)
				}
				s.holdReplies(former)
				acquisition := former.submitWrite(kind, s.key, 0)
				s.requireThat("the saved acquisition", func() bool { return s.getState(s.a).Saved.Owner.Name == "former" })
				former.process.Pause()
				s.awaitExpiry()
				former.process.Resume()
				s.loseReplies(former)
				require.NotEqual(s.t, history.Refused, s.awaitOutcome(acquisition))
				s.saveThroughClient(s.startWriter("former"), history.Put, s.key)
			})
		})
	}
}
