package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestSkipRaisesVersionsAndEpochsOnceForEachSource(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		skipVersions := func(clusterID uint64) {
			reply := s.awaitReply(func(done func(*wire.CommandReply)) {
				s.operator.runCommand(wire.Command{Action: wire.ActionSkipVersions, ClusterID: clusterID}, done)
			})
			require.True(s.t, reply.IsDone, reply.Message)
			s.requireThat("the ring at the origin", func() bool { return s.a.node.GetRing().Standby.EpochOffset == reply.Epoch })
		}
		earlier := s.startWriter("earlier")
		s.saveThroughClient(earlier, history.Put, s.key)
		skipVersions(7)
		skipped := s.a.node.GetRing().Standby
		require.Greater(s.t, skipped.FirstGeneration, uint64(1<<20))
		require.Greater(s.t, s.startWriter("later").writer.GetIdentity().Epoch, uint64(1<<40))
		s.saveThroughClient(earlier, history.Put, s.key)
		require.GreaterOrEqual(s.t, s.acquireVersion(s.a, earlier.writer.GetIdentity()).Generation, skipped.FirstGeneration)

		skipVersions(7)
		require.Equal(s.t, skipped, s.a.node.GetRing().Standby)
		for clusterID := range uint64(40) {
			skipVersions(100 + clusterID)
		}
		require.Greater(s.t, s.a.node.GetRing().Standby.FirstGeneration, skipped.FirstGeneration)
		require.LessOrEqual(s.t, s.a.node.GetRing().Standby.FirstGeneration, uint64(1<<29))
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
	s.stopNode(s.c, killProcess)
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

func TestRecoveryRepeatsNoUndoneVersionOfAKeyBeyondItsSkip(t *testing.T) {
	t.Parallel()
	var undone, next uint64
	require.NoError(t, runScenario(drawDirectedSettings(1, 5), Options{}, func(c *cluster) {
		voters := c.listVoters(c.settings.keys[0])
		s := &scenario{cluster: c, t: t, key: c.settings.keys[0], a: voters[0], b: voters[1], c: voters[2]}
		undone, next = s.undoNextGeneration(1 << 28)
	}).Err)
	knownissue.Expect(t, "repeated generation", func(t require.TestingT) { require.Greater(t, next, undone+1000, "repeated generation") })
}

func TestRecoveryRepeatsNoUndoneVersionAfterManyImports(t *testing.T) {
	t.Parallel()
	var undone, next uint64
	require.NoError(t, runScenario(drawDirectedSettings(1, 5), Options{}, func(c *cluster) {
		voters := c.listVoters(c.settings.keys[0])
		s := &scenario{cluster: c, t: t, key: c.settings.keys[0], a: voters[0], b: voters[1], c: voters[2]}
		for index := range uint64(400) {
			reply := s.awaitReply(func(done func(*wire.CommandReply)) {
				s.operator.runCommand(wire.Command{Action: wire.ActionSkipVersions, ClusterID: 7 + index%2}, done)
			})
			require.True(t, reply.IsDone, reply.Message)
			s.requireThat("the ring at the origin", func() bool { return s.a.node.GetRing().Standby.EpochOffset == reply.Epoch })
		}
		undone, next = s.undoNextGeneration(s.a.node.GetRing().Standby.FirstGeneration + 1000)
	}).Err)
	knownissue.Expect(t, "repeated generation", func(t require.TestingT) { require.Greater(t, next, undone+1000, "repeated generation") })
}
