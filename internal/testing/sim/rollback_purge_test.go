package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// purgeKeyDuringAbsence makes A a voter without a controller replica, whose Raft log would expose a rollback. It deletes
// and purges a key while A is cut off, and returns the disk of A from before the delete.
func (s *scenario) purgeKeyDuringAbsence() snapshot {
	s.a = s.listMachines(func(m *machine) bool { return !slices.Contains(s.ring.Controllers, s.getID(m)) })[0]
	for index := 0; !slices.Contains(s.listVoters(s.key), s.a); index++ {
		s.key = fmt.Sprint("rollback/", index)
	}
	others := slices.DeleteFunc(s.listVoters(s.key), func(m *machine) bool { return m == s.a })
	s.b, s.c = others[0], others[1]
	if !slices.Contains(s.settings.keys, s.key) {
		s.settings.keys = append(s.settings.keys, s.key)
	}
	_, next := s.createKey()
	s.advanceTime(s.settings.node.Controller.DemoteAfter)
	s.isolateMachine(s.a)
	s.awaitRemoval(s.a)
	backup := snapshot{contents: s.a.disk.Clone()}
	s.saveWrite(s.b, firstWriter, history.Delete, next)
	s.awaitPurge(s.b, s.c)
	return backup
}

func (s *scenario) requireNoValue() {
	s.advanceTime(2 * s.settings.node.Controller.DemoteAfter)
	s.waitUntilHealthy()
	for _, m := range s.listVoters(s.key) {
		require.False(s.t, s.getState(m).Saved.IsLive(), "%s has the deleted key", m.address)
	}
}

// The drop of a key is no log entry, and the idle cluster gives A no other.
func TestRollbackToBeforeADropRevivesNoKey(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		backup := s.purgeKeyDuringAbsence()
		s.Heal()
		s.requireNoValue()
		s.replaceDisk(s.a, backup.restoreContents())
		s.startNode(s.a)
		s.requireNoValue()
	})
}

// No voter pulls a learner, so recover would take an entry of its own for a write that the others lack, and merge its outdated copy.
func TestLearnerInMaintenanceAppendsNoEntry(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.createKey()
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		head := s.a.node.GetStore().GetHead()
		s.operator.runCommand(wire.Command{Action: wire.ActionStartMaintenance, Address: s.a.address}, func(*wire.CommandReply) {})
		s.awaitRemoval(s.a)
		s.advanceTime(2 * s.settings.node.Controller.DemoteAfter)
		require.Equal(s.t, head, s.a.node.GetStore().GetHead())
		s.operator.runCommand(wire.Command{Action: wire.ActionStopMaintenance, Address: s.a.address}, func(*wire.CommandReply) {})
		s.waitUntilHealthy()
	})
}

// No voter has pulled A since its return, so only the controller knows how far its log has grown.
func TestRollbackAtAPromotionRevivesNoKey(t *testing.T) {
	for name, test := range map[string]struct{ isRingSpread, restartsTwice bool }{
		"at the commit": {}, "the voters have the ring": {isRingSpread: true}, "two restarts": {isRingSpread: true, restartsTwice: true},
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 6, func(s *scenario) {
				backup := s.purgeKeyDuringAbsence()
				s.Heal()
				s.requireThat("the promotion", func() bool { return s.getRange().HasVoter(s.getID(s.a)) })
				if s.stopNode(s.a, losePower); test.isRingSpread {
					s.advanceTime(s.settings.node.Controller.DemoteAfter / 4)
				}
				s.restoreAfterPowerLoss(backup)
				for _, m := range []*machine{s.a, s.b, s.c} {
					s.startNode(m)
				}
				s.advanceTime(s.settings.node.Controller.DemoteAfter)
				if test.restartsTwice {
					s.stopNode(s.a, killProcess)
					s.startNode(s.a)
					s.advanceTime(s.settings.node.Controller.DemoteAfter)
				}
				for _, m := range s.listMachines(func(m *machine) bool { return m.node == nil }) {
					s.startNode(m)
				}
				s.overrideWaits(s.a)
				s.requireNoValue()
			})
		})
	}
}
