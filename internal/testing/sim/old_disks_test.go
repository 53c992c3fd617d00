package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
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
		s.Heal()
		require.Contains(s.t, s.listWaitingNodes(s.a), s.b)
		s.overrideWaits(s.a)
		s.requireFinalContent(saved.Content)
	})
}

func TestSixNodesWaitAfterAPowerLossWithOneDeadUntilTheOverride(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		created, _ := s.createKey()
		for _, m := range s.machines {
			s.stopNode(m, losePower)
		}
		s.startNodesExcept(s.b)
		require.Subset(s.t, s.listWaitingNodes(s.b), []*machine{s.a, s.c})
		s.requireNoQuorum(s.a, s.c)
		s.overrideWaits(s.b)
		successor := s.startWriter("survivor")
		s.awaitRemoval(s.b)
		s.requireThat("the saved write", func() bool {
			return s.getContent(s.getState(s.a).Saved) == created.Content && s.getContent(s.getState(s.c).Saved) == created.Content
		})
		s.saveThroughClient(successor, history.Force, s.key)
	})
}

// The restarted replica knows only the group from before the change, of which one member has since left normally.
func TestReplicaThatMissedAGroupChangeNeedsNoOverrideAfterADiskLoss(t *testing.T) {
	t.Run("before its exclusion", func(t *testing.T) { runMissedGroupChange(t, false) })
	t.Run("after its exclusion", func(t *testing.T) { runMissedGroupChange(t, true) })
}

// recoverWithoutQuorumPeer follows the advice of status for an exclusion that quorum peer accepted on a disk which is lost.
func (s *scenario) recoverWithoutQuorumPeer(waiting, quorumPeer *machine) {
	require.True(s.t, s.hasAgreed(waiting.address, quorumPeer.address))
	var match []string
	s.operator.repeatCommand(wire.Command{Action: wire.ActionStatus}, func(reply *wire.CommandReply) bool {
		if reply.Cluster != nil && !slices.ContainsFunc(reply.Cluster.Problems, witnessWaitPattern.MatchString) {
			if index := slices.IndexFunc(reply.Cluster.Problems, quorumPeerWaitPattern.MatchString); index >= 0 {
				match = quorumPeerWaitPattern.FindStringSubmatch(reply.Cluster.Problems[index])
			}
		}
		return match != nil
	})
	s.requireThat("the advice to recover, and none to override", func() bool { return match != nil })
	require.Equal(s.t, []string{waiting.address, quorumPeer.address}, match[1:])
	request := s.recoverWithout(true, quorumPeer)
	require.Len(s.t, request.Lost, 1)
	require.Empty(s.t, request.Sources)
	s.resumeAfter(request, false)
}

func runMissedGroupChange(t *testing.T, hasExclusion bool) {
	runDirected(t, 4, func(s *scenario) {
		s.onMessage = func(_, _ string, message wire.Message) {
			// No exclusion starts without offers.
			if envelope, isEnvelope := message.(*wire.ExtendedRaftEnvelope); isEnvelope && !hasExclusion {
				envelope.Exclusions = nil
			}
		}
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
		if hasExclusion {
			s.recoverWithoutQuorumPeer(replicas[2], successor)
		}
		s.requireFinalContent(created.Content)
	})
}

// holdReplication stalls the replication from and to m.
func (s *scenario) holdReplication(m *machine) {
	s.HoldMessages(func(from, to string, message wire.Message) bool {
		return isReplicationMessage(message) && (from == m.address || to == m.address)
	})
}

// rollBackDuringRemoval has A and B save a write while C is cut off. It leaves B stopped and being removed, and A stopped without the write.
func (s *scenario) rollBackDuringRemoval() manualWrite {
	_, next := s.createKey()
	s.advanceTime(s.settings.node.Controller.DemoteAfter)
	backup := snapshot{contents: s.a.disk.Clone()}
	s.holdReplication(s.c)
	saved := s.saveWrite(s.b, firstWriter, history.Put, next)
	s.stopNode(s.a, losePower)
	s.stopNode(s.b, losePower)
	// A's report of its sync to C is lost. It names A's log position, so C would otherwise expose the rollback.
	s.c.process.ResetConnections(s.a.address)
	s.replaceDisk(s.a, backup.restoreContents())
	// The removal cannot end while A and C do not reach each other.
	s.holdReplication(s.a)
	s.startNode(s.a)
	s.requireThat("the removal of B", func() bool { return s.getRange().IsRemoving() })
	s.stopNode(s.a, killProcess)
	s.Heal()
	return saved
}

func TestRestoredDirectoryPullsTheVoterThatIsBeingRemoved(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		saved := s.rollBackDuringRemoval()
		s.startNode(s.b)
		s.startNode(s.a)
		s.requireFinalContent(saved.Content)
	})
}

func TestRestoredDirectoryPullsAnOutgoingVoterThatTheControllerHasNotConfirmed(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		saved := s.rollBackDuringRemoval()
		s.HoldMessages(func(from, _ string, message wire.Message) bool {
			_, isHeartbeat := message.(*wire.Heartbeat)
			return isHeartbeat && from == s.b.address
		})
		s.startNode(s.b)
		s.startNode(s.a)
		s.advanceTime(6 * s.settings.node.Replica.RequestTimeout)
		s.requireFinalContent(saved.Content)
	})
}

// B reaches neither C nor the leader, so it cannot trust its disk. A must not wait for that.
func TestRestartedVoterDoesNotWaitForOneThatIsCutOffFromItsWitnesses(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		s.createKey()
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		s.stopNode(s.a, killProcess)
		s.stopNode(s.b, killProcess)
		s.Partition([]string{s.b.address}, slices.DeleteFunc(s.listAddresses(), func(address string) bool { return address == s.a.address }))
		s.HoldMessages(func(from, _ string, message wire.Message) bool {
			return from == s.b.address && !isReplicationMessage(message) && !message.Kind().IsClient()
		})
		s.startNode(s.a)
		s.startNode(s.b)
		s.saveThroughClient(s.startWriter("second"), history.Force, s.key)
	})
}

// A and the outgoing C save a write. The incoming voter may fully pull A and B instead of C.
func TestRestoredDirectoryPullsTheOutgoingVoterOfASwap(t *testing.T) {
	runDirected(t, 4, func(s *scenario) {
		_, version := s.createKey()
		swap := startSwap(s, func(current *ring.Range) bool { return current.Joining != 0 })
		cuts := [][2]*machine{{s.a, s.b}, {s.a, swap.incoming}, {s.c, s.b}, {s.c, swap.incoming}}
		swap.setCutLinks(cuts...)
		backup := snapshot{contents: s.a.disk.Clone()}
		saved := s.saveWrite(s.c, firstWriter, history.Put, version)
		s.stopNode(s.c, losePower)
		swap.holdsReport = nil
		s.HoldMessages(swap.isHeld)
		s.requireThat("the swap", func() bool { return s.getRange().IsSwapping() })
		s.replaceDisk(s.a, backup.restoreContents())
		swap.setCutLinks(cuts[2:]...)
		s.startNode(s.c)
		s.startNode(s.a)
		s.advanceTime(6 * s.settings.node.Replica.RequestTimeout)
		// If C has exposed the rollback, it waits for the disk that A has given up.
		s.Heal()
		s.overrideWaits(s.a)
		s.requireFinalContent(saved.Content)
	})
}
