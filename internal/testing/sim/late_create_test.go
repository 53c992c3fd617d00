package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// hasUnlistedKey leaves a create of the name "zone" pending at one voter that is cut off, and heals that once list has
// passed on its keys. It reports whether the create is then saved, although the list lacks it.
func (s *scenario) hasUnlistedKey(list func(zone *client, done func(keys []string))) bool {
	zone := s.startWriter("zone")
	identity := zone.writer.GetIdentity()
	version := s.acquireVersion(s.a, identity)
	s.blockOutput(s.a, s.b, s.c)
	s.startWrite(s.a, identity, history.Put, version)
	s.requireThat("a pending record", func() bool { return len(s.getState(s.a).Pending) > 0 })
	s.advanceTime(20 * millisecond)
	var listed []string
	isDone := false
	list(zone, func(keys []string) { listed, isDone = keys, true })
	s.requireThat("the list", func() bool { return isDone })
	s.Heal()
	s.advanceTime(4 * testLease)
	return s.getState(s.b).Saved.IsLive() && !slices.Contains(listed, s.key)
}

func useDefaultWriterTimeouts(drawn *settings) {
	drawn.writer.FenceTimeout, drawn.writer.RequestTimeout = time.Second, 10*time.Second
}

func TestAdoptionWaitsForTheRemovalOfASilentVoter(t *testing.T) {
	runDirectedSeeds(t, 6, 3, useDefaultWriterTimeouts, func(s *scenario) {
		rescuer := s.startWriter("rescuer")
		// The wait that follows the rescuer's open has ended.
		s.advanceTime(9 * time.Second)
		require.False(s.t, s.hasUnlistedKey(func(zone *client, done func([]string)) {
			s.Block(s.a.address, rescuer.address)
			rescuer.adoptWriter(zone.writer.GetIdentity(), done)
		}))
	})
}

func TestScanWaitsForTheRemovalOfASilentVoter(t *testing.T) {
	runDirectedSeeds(t, 6, 3, useDefaultWriterTimeouts, func(s *scenario) {
		require.False(s.t, s.hasUnlistedKey(func(_ *client, done func([]string)) {
			restarted := s.startWriter("zone")
			s.Block(s.a.address, restarted.address)
			restarted.listKeys("", done)
		}))
	})
}

// The voter's removal takes longer than the wait, which is a multiple of the drawn FenceTimeout.
func hasUnlistedKeyAfterAdoption(t *testing.T, afterAdoption func(*scenario)) (hasUnlistedKey bool) {
	result := runScenario(drawDirectedSettings(1, 3), Options{}, func(c *cluster) {
		s := &scenario{cluster: c, t: t, key: c.settings.keys[0]}
		voters := c.listVoters(s.key)
		s.a, s.b, s.c = voters[0], voters[1], voters[2]
		rescuer := s.startWriter("rescuer")
		hasUnlistedKey = s.hasUnlistedKey(func(zone *client, done func([]string)) {
			s.Block(s.a.address, rescuer.address)
			rescuer.adoptWriter(zone.writer.GetIdentity(), func(keys []string) {
				afterAdoption(s)
				done(keys)
			})
		})
	})
	require.NoError(t, result.Err)
	return hasUnlistedKey
}

func TestAdoptionOmitsNoLateCreate(t *testing.T) {
	require.False(t, hasUnlistedKeyAfterAdoption(t, func(*scenario) {}))
}

func TestAdoptionOmitsNoLateCreateIfASecondVoterFails(t *testing.T) {
	hasUnlistedKey := hasUnlistedKeyAfterAdoption(t, func(s *scenario) { s.stopNode(s.c, losePower) })
	knownissue.Expect(t, "a key appeared", func(t require.TestingT) { require.False(t, hasUnlistedKey, "a key appeared after the adoption") })
}

func TestScanOmitsNoLateCreateOfAVoterThatIsNotRemoved(t *testing.T) {
	keepVoter := func(drawn *settings) {
		drawn.node.Controller.DemoteAfter += 8 * drawn.writer.FenceTimeout
		drawn.writer.RequestTimeout += 8 * drawn.writer.FenceTimeout
	}
	runDirectedSeeds(t, unstagedSeedCount, 3, keepVoter, func(s *scenario) {
		require.False(s.t, s.hasUnlistedKey(func(_ *client, done func([]string)) {
			restarted := s.startWriter("zone")
			s.Block(s.a.address, restarted.address)
			restarted.listKeys("", done)
		}))
	})
}
