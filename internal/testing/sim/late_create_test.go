package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// keepVoters keeps the controller from removing a voter, which would discard its pending records.
func keepVoters(drawn *settings) {
	drawn.node.Controller.DemoteAfter, drawn.writer.RequestTimeout = 20*drawn.node.Controller.DemoteAfter, callTimeout
	drawn.node.Controller.ReplaceAfter = 2 * drawn.node.Controller.DemoteAfter
}

// lateWrite leaves a write of the name "zone" pending at voter a alone, and lists that name's keys at the other two.
type lateWrite struct {
	// beforePrepare and afterListing may be nil.
	beforePrepare, afterListing func(s *scenario)
	isAdopted, isOutbox         bool
}

func (late lateWrite) requireNoUnlistedKey(s *scenario) {
	runStep := func(step func(*scenario)) {
		if step != nil {
			step(s)
		}
	}
	zone, lister := s.startWriter("zone").writer.GetIdentity(), s.startWriter("rescuer")
	runStep(late.beforePrepare)
	version := s.acquireVersion(s.a, zone)
	s.blockOutput(s.a, s.b, s.c)
	s.startWrite(s.a, zone, history.Put, version)
	s.requireThat("a pending record", func() bool { return len(s.getState(s.a).Pending) > 0 })
	s.advanceTime(20 * millisecond)

	var listed []string
	isListed := false
	handleListing := func(keys []string) { listed, isListed = keys, true }
	if !late.isAdopted {
		lister = s.startWriter("zone")
	}
	if s.Block(s.a.address, lister.address); late.isAdopted {
		lister.adoptWriter(zone, handleListing)
	} else if late.isOutbox {
		s.listOutbox(lister, handleListing)
	} else {
		lister.listKeys("", handleListing)
	}
	s.requireThat("the listing", func() bool { return isListed })
	require.True(s.t, s.getRange().HasVoter(s.getID(s.a)), "the listing has waited for the removal of the silent voter")
	runStep(late.afterListing)

	s.Heal()
	s.requireThat("the end of the pending record", func() bool { return len(s.getState(s.a).Pending) == 0 })
	require.False(s.t, slices.Contains(listed, s.key))
	require.NotEqual(s.t, zone, s.getState(s.a).Saved.Owner, "a key appeared after the listing")
}

func TestListingOmitsNoLateWrite(t *testing.T) {
	stopThirdVoter := func(s *scenario) { s.stopNode(s.c, losePower) }
	restartOtherVoters := func(s *scenario) {
		for _, m := range []*machine{s.b, s.c} {
			s.stopNode(m, killProcess)
			s.startNode(m)
		}
	}
	deleteKey := func(s *scenario) { s.saveWrite(s.a, firstWriter, history.Delete, s.acquireVersion(s.a, firstWriter)) }
	for name, late := range map[string]lateWrite{
		"scan":                           {},
		"adoption":                       {isAdopted: true},
		"second voter fails":             {afterListing: stopThirdVoter},
		"second voter fails an adopter":  {afterListing: stopThirdVoter, isAdopted: true},
		"other voters restart":           {afterListing: restartOtherVoters},
		"create follows a tombstone":     {beforePrepare: deleteKey, afterListing: stopThirdVoter},
		"write takes another name's key": {beforePrepare: func(s *scenario) { s.createKey() }, afterListing: stopThirdVoter},
	} {
		t.Run(name, func(t *testing.T) { runAdjusted(t, keepVoters, late.requireNoUnlistedKey) })
	}
}

// Voters purge at different times. Had b and c purged the promise, nothing would show them that a can still accept its record.
func TestOpenPromiseIsNotPurged(t *testing.T) {
	runAdjusted(t, keepVoters, func(s *scenario) {
		version := s.acquireVersion(s.a, firstWriter)
		s.requireThat("the promise at every voter", func() bool { return s.getState(s.b).Promise > 0 && s.getState(s.c).Promise > 0 })
		for _, m := range []*machine{s.a, s.b, s.c} {
			s.requireThat("a saved record", func() bool {
				held, exists := m.node.GetStore().Get(s.key)
				require.True(s.t, exists, "%s has purged the open promise", m.address)
				return held.Saved.Version.Generation > version.Generation
			})
		}
	})
}

func TestListingLeavesAWriterTimeForItsSecondPhase(t *testing.T) {
	runAdjusted(t, keepVoters, func(s *scenario) {
		lister, isListed := s.startWriter("zone"), false
		version := s.acquireVersion(s.a, firstWriter)
		lister.listKeys("", func([]string) { isListed = true })
		s.advanceTime(s.settings.node.Replica.RecoveryDelay)
		require.False(s.t, isListed)
		s.saveWrite(s.a, firstWriter, history.Put, version)
		s.requireThat("the listing", func() bool { return isListed })
		require.Equal(s.t, record.State{Promise: version.Generation, Saved: s.getState(s.a).Saved}, s.getState(s.a))
	})
}

// A voter that copies from c would otherwise list its keys without the promise.
func TestVoterStoresAPulledPromiseBelowItsFloor(t *testing.T) {
	runAdjusted(t, keepVoters, func(s *scenario) {
		s.c.node.GetStore().RaiseFloor(ring.HashKey(s.key), 100)
		s.blockOutput(s.a, s.c)
		s.acquireVersion(s.a, firstWriter)
		s.requireThat("the open promise at c", func() bool {
			held, exists := s.c.node.GetStore().Get(s.key)
			require.Zero(s.t, held.Saved.Version, "the promise was settled before c held it")
			return exists
		})
	})
}
