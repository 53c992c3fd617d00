package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// The restarted replica waits for a witness, but its exclusion makes the cluster refuse the recovery without data loss.
func TestOperatorStartsAnIncarnationIfAReplicaRestartsWithoutItsQuorumPeer(t *testing.T) {
	runDirected(t, 4, func(s *scenario) {
		created, _ := s.createKey()
		s.requireThat("three controller replicas", func() bool { return len(s.ring.Controllers) == ring.ReplicaCount })
		replicas := s.listMachines(func(m *machine) bool { return slices.Contains(s.ring.Controllers, s.getID(m)) })
		restarted, quorumPeer, excluded := replicas[0], replicas[1], replicas[2]
		s.stopNode(excluded, killProcess)
		s.requireThat("the exclusion", func() bool {
			return s.hasAgreed(restarted.address, quorumPeer.address) && s.hasAgreed(quorumPeer.address, restarted.address)
		})
		s.stopNode(quorumPeer, losePower)
		quorumPeer.isRetired = true
		s.stopNode(restarted, losePower)
		s.startNodesExcept(quorumPeer)
		firstIncarnation, faults := s.ring.Incarnation, &injector{cluster: s.cluster}
		faults.followStatusAdvice()
		s.requireThat("a resumed incarnation", func() bool { return s.ring.Incarnation > firstIncarnation && faults.hasEnded() })
		require.Empty(s.t, s.recoveredSpans)
		s.requireFinalContent(created.Content)
	})
}

// The recovery names the disk that the ring admits, which is not the one with which the lost node runs.
func TestOperatorReplacesTheOutdatedDiskOfALostMember(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		backup := snapshot{contents: s.a.disk.Clone()}
		s.replaceDisk(s.a, vfs.NewMemory())
		s.startNode(s.a)
		s.waitUntilHealthy()
		// The write replaces the neighbors' witnesses of the first disk, which would expose its rollback.
		saved := s.saveWrite(s.a, firstWriter, history.Put, next)
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		admittedID := s.a.node.GetReport().DiskID
		s.replaceDisk(s.a, backup.restoreContents())
		// A leader would tell the node that its disk is outdated, and it would take a new disk ID.
		s.HoldMessages(func(from, _ string, message wire.Message) bool {
			return from == s.a.address && eventloop.IsType[*wire.Heartbeat](message)
		})
		s.startNode(s.a)
		s.requireThat("a ring with the later disk", func() bool { return s.a.node.GetRing().FindNodeByDisk(admittedID) != nil })
		s.resumeAfter(s.recoverWithout(true, s.a), false)
		s.Heal()
		s.requireThat("the stop of the lost node", s.a.isStopped)
		require.NotContains(s.t, s.lostDiskIDs, s.a.node.GetReport().DiskID)
		s.replaceRetiredDisks()
		require.False(s.t, s.a.isStopped())
		s.requireFinalContent(saved.Content)
	})
}

func TestOperatorStopsALostNodeThatDelaysTheResumption(t *testing.T) {
	runDirectedOnce(t, 3, func(s *scenario) {
		created, _ := s.createKey()
		s.stopNode(s.a, killProcess)
		request := s.recoverWithout(true, s.a)
		s.startNode(s.a)
		s.advanceTime(100 * millisecond)
		var reply *wire.CommandReply
		(&injector{cluster: s.cluster}).resumeAfterRecovery(request, func(got *wire.CommandReply) { reply = got })
		s.requireThat("the end of the command", func() bool { return reply != nil })
		require.True(s.t, reply.IsDone, reply.Message)
		s.requireFinalContent(created.Content)
	})
}
