package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// skipVersions is the start of an import from the cluster with clusterID.
func (s *scenario) skipVersions(clusterID uint64) {
	reply := s.awaitReply(func(done func(*wire.CommandReply)) {
		s.operator.runCommand(wire.Command{Action: wire.ActionSkipVersions, ClusterID: clusterID}, done)
	})
	require.True(s.t, reply.IsDone, reply.Message)
	s.requireThat("the ring at the origin", func() bool { return s.a.node.GetRing().Standby.EpochOffset == reply.Epoch })
}

func TestSkipRaisesVersionsAndEpochsOnceForEachSource(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		earlier := s.startWriter("earlier")
		s.saveThroughClient(earlier, history.Put, s.key)
		s.skipVersions(7)
		skipped := s.a.node.GetRing().Standby
		require.Greater(s.t, skipped.FirstGeneration, uint64(1<<36))
		require.Greater(s.t, s.startWriter("later").writer.GetIdentity().Epoch, uint64(1<<40))
		s.saveThroughClient(earlier, history.Put, s.key)
		require.GreaterOrEqual(s.t, s.acquireVersion(s.a, earlier.writer.GetIdentity()).Generation, skipped.FirstGeneration)

		s.skipVersions(7)
		require.Equal(s.t, skipped, s.a.node.GetRing().Standby)
		for clusterID := range uint64(40) {
			s.skipVersions(100 + clusterID)
		}
		require.GreaterOrEqual(s.t, s.a.node.GetRing().Standby.FirstGeneration, skipped.FirstGeneration+40<<36, "no skip shortens a later one")
		promotion := s.awaitReply(func(done func(*wire.CommandReply)) {
			s.operator.runCommand(wire.Command{Action: wire.ActionPromote}, done)
		})
		require.Contains(s.t, promotion.Message, "is no standby")
	})
}

// undoNextGeneration saves a write in generation on all voters, and lets a recovery undo a later one. It returns the generation of that, and the first afterwards.
func (s *scenario) undoNextGeneration(generation uint64) (undone, next uint64) {
	// An origin accepts a write of a generation up to maxLead above its promise.
	const maxLead = 1 << 20
	version := s.acquireVersion(s.a, firstWriter)
	for version.Generation < generation {
		version.Generation = min(generation, version.Generation+maxLead)
		s.saveWrite(s.a, firstWriter, history.Put, version)
	}
	s.requireThat("three copies", func() bool {
		return s.getState(s.b).Saved.Version == version && s.getState(s.c).Saved.Version == version
	})
	return s.undoWriteAfter(func() {})
}

// undoWriteAfter stops c, calls prepare, and lets a recovery undo the next write. Its results are those of undoNextGeneration.
func (s *scenario) undoWriteAfter(prepare func()) (undone, next uint64) {
	s.stopNode(s.c, killProcess)
	prepare()
	lost := s.acquireVersion(s.a, firstWriter)
	s.saveWrite(s.a, firstWriter, history.Put, lost)
	s.destroyMachine(s.a)
	s.destroyMachine(s.b)
	s.startNode(s.c)
	s.resumeAfter(s.recoverWithout(true, s.a, s.b), true)
	return lost.Generation, s.saveThroughClient(s.startWriter(firstWriter.Name), history.Put, s.key).Version.Generation
}

func TestRecoveryRepeatsNoUndoneVersion(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		undone, next := s.undoNextGeneration(1000)
		require.Greater(s.t, next, undone+1000)
	})
}

func TestRecoveryRepeatsNoUndoneVersionOfAKeyWithManyGenerations(t *testing.T) {
	runDirectedOnce(t, 5, func(s *scenario) {
		undone, next := s.undoNextGeneration(1 << 28)
		require.Greater(s.t, next, undone+1000)
	})
}

// lastWriterGeneration is the last that a writer gets in a new cluster. A promise stands for the forced acquisitions that would reach it.
const lastWriterGeneration = 3<<47 - 1

func TestRecoveryRepeatsNoUndoneVersionOfTheLastGeneration(t *testing.T) {
	runDirectedOnce(t, 5, func(s *scenario) {
		s.saveWrite(s.a, firstWriter, history.Put, s.acquireVersion(s.a, firstWriter))
		undone, next := s.undoWriteAfter(func() { s.a.node.GetStore().AppendPromise(s.key, lastWriterGeneration-1) })
		require.EqualValues(s.t, lastWriterGeneration, undone)
		require.Greater(s.t, next, undone+1<<47)
	})
}

func TestKeyWithoutGenerationsRefusesWritersAndStillExpires(t *testing.T) {
	runContentionSeed(t, 1, func(c contention) {
		keys := listGroupKeys(1)
		s := &scenario{cluster: c.cluster, t: t, key: keys[0], a: c.machines[0]}
		owner, other := c.startWriter("owner"), c.startWriter("other")
		for _, m := range s.listVoters(s.key) {
			m.node.GetStore().AppendPromise(s.key, lastWriterGeneration-100)
		}
		require.NoError(t, c.runCall(owner, writer.Operation{Timer: writer.Timer{TTL: 5 * time.Second}}, keys))
		// The gap of the first forced acquisition ends in the reserve, so its write is refused. Later calls get no promise.
		require.ErrorContains(t, c.runCall(other, forceTemplate, keys), "no version left for the key")
		s.advanceTime(100 * millisecond)
		promise := s.getState(s.a).Promise
		for _, caller := range []*client{other, owner} {
			for range 2 {
				require.ErrorContains(t, c.runCall(caller, forceTemplate, keys), "no version left for the key")
			}
		}
		s.advanceTime(100 * millisecond)
		require.Equal(t, promise, s.getState(s.a).Promise)
		require.LessOrEqual(t, s.getState(s.a).Saved.Version.Generation, uint64(lastWriterGeneration))
		require.True(t, c.RunUntil(callTimeout, func() bool { return s.getState(s.a).Saved.IsExpiry() }))
	})
}

func TestRecoveryRepeatsNoUndoneVersionAfterManyImports(t *testing.T) {
	runDirectedOnce(t, 5, func(s *scenario) {
		for index := range uint64(400) {
			s.skipVersions(7 + index%2)
		}
		undone, next := s.undoNextGeneration(s.a.node.GetRing().Standby.FirstGeneration + 1000)
		require.Greater(s.t, next, undone+1000)
	})
}

// A compare-and-swap also matches the version of a tombstone.
func TestExpiryAfterASkipRepeatsNoEarlierVersion(t *testing.T) {
	runContentionSeed(t, 1, func(c contention) {
		keys := listGroupKeys(1)
		s := &scenario{cluster: c.cluster, t: t, key: keys[0], a: c.machines[0]}
		require.NoError(t, c.runCall(c.startWriter("owner"), writer.Operation{Timer: writer.Timer{TTL: 3 * time.Second}}, keys))
		s.skipVersions(7)
		require.False(t, s.getState(s.a).Saved.IsExpiry())
		require.True(t, c.RunUntil(callTimeout, func() bool { return s.getState(s.a).Saved.IsExpiry() }))
		require.GreaterOrEqual(t, s.getState(s.a).Saved.Version.Generation, s.a.node.GetRing().Standby.FirstGeneration)
	})
}

// runDirectedOnce is runDirected with one seed.
func runDirectedOnce(t *testing.T, nodeCount int, steps func(s *scenario)) {
	t.Parallel()
	require.NoError(t, runScenario(drawDirectedSettings(1, nodeCount), Options{}, func(c *cluster) {
		voters := c.listVoters(c.settings.keys[0])
		steps(&scenario{cluster: c, t: t, key: c.settings.keys[0], a: voters[0], b: voters[1], c: voters[2]})
	}).Err)
}

// The recovery of the commit runs in generations beyond the skip, so its copies are distant from their originals.
func TestCommitThatIsInterruptedAcrossASkipStaysAtomic(t *testing.T) {
	type builder = func(record.Record, int) record.Record
	copyAfterSkip := func(s *scenario, original record.Record, offset uint64) record.Record {
		original.Version = original.GetRecoveredVersion(s.a.node.GetRing().Standby.FirstGeneration + offset)
		return original
	}
	for name, test := range map[string]struct {
		expected []int
		store    func(s *scenario, m *machine, intents []record.Record)
	}{
		"one member is copied and saved": {newBalances, func(s *scenario, m *machine, intents []record.Record) {
			storePending(m, intents...)
			storeSaved(m, copyAfterSkip(s, intents[2], 1))
		}},
		"one member is copied and pending": {newBalances, func(s *scenario, m *machine, intents []record.Record) {
			storePending(m, intents...)
			storePending(m, copyAfterSkip(s, intents[2], 1<<30+7))
		}},
		"one member is missing": {oldBalances, func(s *scenario, m *machine, intents []record.Record) {
			storePending(m, intents[0], copyAfterSkip(s, intents[1], 1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			testCrashState(t, test.expected, func(s *scenario, intents []record.Record, _ builder) {
				s.skipVersions(7)
				for _, m := range s.machines {
					test.store(s, m, intents)
				}
			})
		})
	}
}
