package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/writer"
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

// In the first case the voter's removal takes longer than the wait, which is a multiple of the drawn FenceTimeout.
func TestAdoptionOmitsNoLateCreate(t *testing.T) {
	runList := func(adjust func(*settings), list func(s *scenario) bool) (hasUnlistedKey bool) {
		drawn := drawDirectedSettings(1, 3)
		adjust(&drawn)
		result := runScenario(drawn, Options{}, func(c *cluster) {
			s := &scenario{cluster: c, t: t, key: c.settings.keys[0]}
			voters := c.listVoters(s.key)
			s.a, s.b, s.c = voters[0], voters[1], voters[2]
			hasUnlistedKey = list(s)
		})
		require.NoError(t, result.Err)
		return hasUnlistedKey
	}
	isUnlistedByAdoption := runList(func(*settings) {}, func(s *scenario) bool {
		rescuer := s.startWriter("rescuer")
		return s.hasUnlistedKey(func(zone *client, done func([]string)) {
			s.Block(s.a.address, rescuer.address)
			rescuer.adoptWriter(zone.writer.GetIdentity(), done)
		})
	})
	knownissue.Expect(t, "a key appeared", func(t require.TestingT) { require.False(t, isUnlistedByAdoption, "a key appeared after the adoption") })

	isUnlistedByScan := runList(func(drawn *settings) { drawn.writer.FenceTimeout = time.Second }, func(s *scenario) bool {
		return s.hasUnlistedKey(func(_ *client, done func([]string)) {
			restarted := s.startWriter("zone")
			s.Block(s.a.address, restarted.address)
			// The timeout precedes the voter's removal. Writer.Scan reports success if no span is missing.
			restarted.writer.ListKeys("", 100*millisecond, func(keys []string, err error) {
				if missing, isMissing := errors.AsType[*writer.MissingRangesError](err); err == nil || isMissing && len(missing.Spans) == 0 {
					done(keys)
				}
			})
		})
	})
	knownissue.Expect(t, "a key appeared", func(t require.TestingT) { require.False(t, isUnlistedByScan, "a key appeared after the scan") })
}
