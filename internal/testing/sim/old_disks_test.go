package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/vfs"
	"github.com/helmsgate/ringkv/internal/wire"
)

// restoreAfterPowerLoss stops every node, and gives A the disk of backup.
func (s *scenario) restoreAfterPowerLoss(backup snapshot) {
	for _, m := range s.machines {
		s.stopNode(m, losePower)
	}
	s.replaceDisk(s.a, backup.restoreContents())
	s.Heal()
}

func (s *scenario) startNodesExcept(absent *machine) {
	for _, m := range s.machines {
		if m != absent {
			s.startNode(m)
		}
	}
}

// A power loss makes B forget the last log position of A, although B keeps the record.
func TestRestoredDirectoryPullsEveryNeighborBeforeItVotes(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		backup := snapshot{contents: s.a.disk.Clone()}
		s.isolateMachine(s.c)
		saved := s.saveWrite(s.b, firstWriter, history.Put, next)
		s.restoreAfterPowerLoss(backup)
		s.HoldMessages(func(from, _ string, message wire.Message) bool {
			_, isReply := message.(wire.PeerReplyMessage)
			return isReply && from == s.b.address
		})
		s.startNodesExcept(nil)
		s.advanceTime(s.settings.node.Controller.DemoteAfter / 2)
		s.requireFinalContent(saved.Content)
	})
}

// With isDemoted, the range has only A and B as voters when the snapshot is taken.
func testRestoredNodeWaitsForItsOnlyWitness(t *testing.T, isDemoted bool) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.stopNode(s.c, killProcess)
		if isDemoted {
			s.awaitRemoval(s.c)
		}
		backup := snapshot{contents: s.a.disk.Clone()}
		saved := s.saveWrite(s.b, firstWriter, history.Put, next)
		s.restoreAfterPowerLoss(backup)
		s.startNodesExcept(s.b)
		s.operator.awaitHealth(func() {})
		s.advanceTime(6 * s.settings.node.Controller.DemoteAfter)
		s.requireThat("a status that names the witness", func() bool {
			return strings.Contains(s.operator.lastProblem, "node "+s.a.address+" has restarted, and waits for "+s.b.address)
		})
		s.startNode(s.b)
		s.requireFinalContent(saved.Content)
	})
}

func TestRestoredNodeWaitsForItsOnlyWitness(t *testing.T) {
	testRestoredNodeWaitsForItsOnlyWitness(t, false)
}

func TestRestoredNodeOfTwoVotersWaitsForItsOnlyWitness(t *testing.T) {
	testRestoredNodeWaitsForItsOnlyWitness(t, true)
}

// The write is one and a half heartbeats old, and of the data path only B knows of it.
func TestControllerWitnessesARollbackWhoseOnlyNeighborIsDead(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		_, next := s.createKey()
		diskID := s.ring.FindNodeByAddress(s.a.address).DiskID
		s.HoldMessages(func(from, to string, message wire.Message) bool {
			isBetweenVoters := from == s.a.address && to == s.b.address || from == s.b.address && to == s.a.address
			return isReplicationMessage(message) && !isBetweenVoters && s.findMachine(from) != nil && s.findMachine(to) != nil
		})
		backup := snapshot{contents: s.a.disk.Clone()}
		saved := s.saveWrite(s.b, firstWriter, history.Put, next)
		s.advanceTime(s.settings.node.Controller.DemoteAfter / 2)
		s.restoreAfterPowerLoss(backup)
		s.startNodesExcept(s.b)
		s.advanceTime(2 * s.settings.node.Controller.DemoteAfter)
		require.NotEqual(s.t, diskID, s.a.node.GetReport().DiskID)
		s.startNode(s.b)
		s.requireFinalContent(saved.Content)
	})
}

func TestSixNodesRestartAfterAPowerLossWithOneDead(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		s.createKey()
		for _, m := range s.machines {
			s.stopNode(m, losePower)
		}
		s.startNodesExcept(s.b)
		successor := s.startWriter("survivor")
		s.saveThroughClient(successor, history.Force, s.key)
	})
}

// The restarted replica knows only the group from before the change, of which one member has since left normally.
func TestReplicaThatMissedAGroupChangeNeedsNoOverrideAfterADiskLoss(t *testing.T) {
	runDirected(t, 4, func(s *scenario) {
		created, _ := s.createKey()
		s.requireThat("three controller replicas", func() bool { return len(s.ring.Controllers) == ring.ReplicaCount })
		isReplica := func(m *machine) bool { return slices.Contains(s.ring.Controllers, s.getID(m)) }
		replicas, successor := s.listMachines(isReplica), s.listMachines(func(m *machine) bool { return !isReplica(m) })[0]
		stale, leaving := replicas[0], replicas[1]
		s.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: leaving.address}, func(*wire.CommandReply) {})
		s.requireThat("the start of the leave", func() bool { return s.ring.FindNode(s.getID(leaving)).State == ring.NodeLeaving })
		s.stopNode(stale, losePower)
		s.requireThat("the change of the group", func() bool { return isReplica(successor) && !isReplica(leaving) })
		s.advanceTime(2 * s.settings.node.Controller.DemoteAfter)
		s.replaceDisk(successor, vfs.NewMemory())
		s.startNode(successor)
		s.advanceTime(4 * s.settings.node.Controller.DemoteAfter)
		s.startNode(stale)
		s.requireFinalContent(created.Content)
	})
}

// A and B save a write while C is cut off, and the controller has begun to remove B. Then A returns without it.
func TestRestoredDirectoryPullsTheVoterThatIsBeingRemoved(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		_, next := s.createKey()
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		backup := snapshot{contents: s.a.disk.Clone()}
		holdReplication := func(isHeld func(from, to string) bool) {
			s.HoldMessages(func(from, to string, message wire.Message) bool {
				return isReplicationMessage(message) && isHeld(from, to)
			})
		}
		holdReplication(func(from, to string) bool { return from == s.c.address || to == s.c.address })
		saved := s.saveWrite(s.b, firstWriter, history.Put, next)
		s.stopNode(s.a, losePower)
		s.stopNode(s.b, losePower)
		s.replaceDisk(s.a, backup.restoreContents())
		s.Heal()
		// The removal cannot end while A and C do not reach each other.
		holdReplication(func(from, to string) bool { return from == s.a.address || to == s.a.address })
		s.startNode(s.a)
		s.requireThat("the removal of B", func() bool { return s.ring.FindRange(ring.HashKey(s.key)).IsRemoving() })
		s.stopNode(s.a, killProcess)
		s.Heal()
		s.startNode(s.b)
		s.startNode(s.a)
		s.requireFinalContent(saved.Content)
	})
}
