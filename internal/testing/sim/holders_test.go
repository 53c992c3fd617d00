package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// listWaitingNodes lets the cluster settle, and returns the nodes of which status says that they wait for the writes of holder.
func (s *scenario) listWaitingNodes(holder *machine) (waiting []*machine) {
	s.t.Helper()
	s.advanceTime(6 * s.settings.node.Controller.DemoteAfter)
	var status *wire.ClusterStatus
	s.operator.repeatCommand(wire.Command{Action: wire.ActionStatus}, func(reply *wire.CommandReply) bool {
		if reply.Cluster != nil && reply.Cluster.Leader != "" {
			status = reply.Cluster
		}
		return status != nil
	})
	s.requireThat("a status from the leader", func() bool { return status != nil })
	for _, problem := range status.Problems {
		if match := holderWaitPattern.FindStringSubmatch(problem); match != nil {
			require.Equal(s.t, holder.advertisedAddress, match[2], problem)
			waiting = append(waiting, s.findAdvertiser(match[1]))
		}
	}
	return waiting
}

// overrideWaits gives up the disk of holder, if status says that a node waits for its writes.
func (s *scenario) overrideWaits(holder *machine) {
	s.t.Helper()
	if len(s.listWaitingNodes(holder)) > 0 {
		hasDirectory := holder.isRunning() && holder.node.GetController().GetAdmittedDiskID() != 0
		if s.recoverWithout(false, holder); hasDirectory {
			s.requireThat("the stop of the node whose directory was given up", holder.isStopped)
			s.replaceRetiredDisks()
		} else if !holder.isRunning() {
			s.replaceDisk(holder, vfs.NewMemory())
		}
	}
}

// requireNoQuorum requires that phase 1 of the key fails at each of origins.
func (s *scenario) requireNoQuorum(origins ...*machine) {
	s.t.Helper()
	for _, origin := range origins {
		reply := s.startPrepare(origin, secondWriter)
		s.requireThat("the end of phase 1", func() bool { return reply.RequestID != 0 })
		require.NotEqual(s.t, wire.StatusOK, reply.Status, origin.address)
	}
}

// rollBackUnwitnessedWrite has A and B save a write while no other node hears from them. It leaves A stopped without that write, and B cut off.
func (s *scenario) rollBackUnwitnessedWrite() manualWrite {
	_, next := s.createKey()
	s.advanceTime(s.settings.node.Controller.DemoteAfter)
	others := s.listMachines(func(m *machine) bool { return m != s.a && m != s.b })
	for _, m := range others {
		s.Partition([]string{m.address}, []string{s.a.address, s.b.address})
	}
	backup := snapshot{contents: s.a.disk.Clone()}
	saved := s.saveWrite(s.b, firstWriter, history.Put, next)
	s.replaceDisk(s.a, backup.restoreContents())
	for _, m := range append(others, s.b) {
		m.process.ResetConnections("")
	}
	s.Heal()
	s.isolateMachine(s.b)
	return saved
}

func TestRestoredNodeWaitsForTheOtherHolderOfAnUnwitnessedWrite(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		saved := s.rollBackUnwitnessedWrite()
		s.stopNode(s.b, killProcess)
		s.startNode(s.a)
		require.Equal(s.t, []*machine{s.a}, s.listWaitingNodes(s.b))
		s.requireNoQuorum(s.a, s.c)
		s.startNode(s.b)
		s.requireFinalContent(saved.Content)
	})
}

// B starts on a directory that the ring admitted before its present one, as one under the mount point of its volume may be.
func TestRestoredNodeWaitsForAHolderThatRunsOnAnEarlierDirectory(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		earlier := snapshot{contents: s.b.disk.Clone()}
		s.replaceDisk(s.b, vfs.NewMemory())
		s.startNode(s.b)
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		s.waitUntilHealthy()
		saved := s.rollBackUnwitnessedWrite()
		s.stopNode(s.b, killProcess)
		volume := s.b.disk.Memory
		s.replaceDisk(s.b, earlier.restoreContents())
		s.Heal()
		s.startNodesExcept(nil)
		require.Equal(s.t, []*machine{s.a}, s.listWaitingNodes(s.b))
		s.requireNoQuorum(s.a, s.c)
		s.replaceDisk(s.b, volume)
		s.startNode(s.b)
		s.requireFinalContent(saved.Content)
	})
}

// B starts on a copy of its present directory, and gives that up when C exposes it as outdated.
func TestRestoredNodeWaitsForAHolderThatHasGivenUpACopyOfItsDirectory(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		outdated, diskID := snapshot{contents: s.b.disk.Clone()}, s.b.node.GetReport().DiskID
		saved := s.rollBackUnwitnessedWrite()
		s.stopNode(s.b, killProcess)
		volume := s.b.disk.Memory
		s.replaceDisk(s.b, outdated.restoreContents())
		s.Heal()
		s.startNodesExcept(nil)
		require.Equal(s.t, []*machine{s.a}, s.listWaitingNodes(s.b))
		require.NotEqual(s.t, diskID, s.b.node.GetReport().DiskID)
		s.requireNoQuorum(s.a, s.c)
		s.replaceDisk(s.b, volume)
		s.startNode(s.b)
		s.requireFinalContent(saved.Content)
	})
}

// A reaches B only through C.
func TestRestoredNodeIsCheckedByAHolderThatItCannotReach(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		diskID := s.ring.FindNodeByAddress(s.a.address).DiskID
		saved := s.rollBackUnwitnessedWrite()
		s.Heal()
		s.Partition([]string{s.a.address}, []string{s.b.address})
		s.startNode(s.a)
		s.requireThat("the detection of the rollback", func() bool { return s.a.node.GetReport().DiskID != diskID })
		s.requireFinalContent(saved.Content)
	})
}

func TestRestartBesideARemovedNodeDoesNotWait(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runDirected(t, nodeCount, func(s *scenario) {
				s.createKey()
				s.stopNode(s.c, killProcess)
				s.awaitRemoval(s.c)
				s.advanceTime(s.settings.node.Controller.DemoteAfter)
				// After a full stop, a controller of 3 replicas waits for all of them.
				if nodeCount < largeControllerCount {
					for index, m := range s.listMachines(func(m *machine) bool { return m != s.c }) {
						s.stopNode(m, losePower)
						s.startNode(m)
						s.saveThroughClient(s.startWriter(fmt.Sprint("restart-", index)), history.Force, s.key)
					}
					return
				}
				for _, m := range s.machines {
					s.stopNode(m, losePower)
				}
				s.startNodesExcept(s.c)
				s.saveThroughClient(s.startWriter("second"), history.Force, s.key)
			})
		})
	}
}

// Both followers restart just after one has become a voter again, so that the other may have stored no cursor in its log.
// The link between that follower and the leader then stays down.
func TestRangeResumesAfterRestartsWhileALinkToTheLeaderIsDown(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.createKey()
		leader := s.findLeader()
		followers := s.listMachines(func(m *machine) bool { return m != leader })
		readded := followers[0]
		s.stopNode(readded, killProcess)
		s.awaitRemoval(readded)
		s.startNode(readded)
		s.requireThat("the addition", func() bool {
			return !slices.ContainsFunc(followers, func(m *machine) bool {
				return !m.node.GetRing().FindRange(s.getRange().First).HasVoter(s.getID(readded))
			})
		})
		s.holdReplication(readded)
		s.advanceTime(50 * millisecond)
		for _, m := range followers {
			s.stopNode(m, killProcess)
		}
		s.Heal()
		s.Partition([]string{readded.address}, []string{leader.address})
		s.startNodesExcept(nil)
		s.saveThroughClient(s.startWriter("second"), history.Force, s.key)
	})
}

// Both followers stop before they learn of a promotion. The promoted one then has no cursor in the log of the other,
// which needs a leader to confirm its disk in the new epoch, and does not reach the present one.
func TestRangeResumesIfARestartedHolderOfANewEpochIsCutOffFromTheLeader(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.createKey()
		leader := s.findLeader()
		followers := s.listMachines(func(m *machine) bool { return m != leader })
		readded, holder := followers[0], followers[1]
		s.stopNode(readded, killProcess)
		s.awaitRemoval(readded)
		s.startNode(readded)
		s.requireThat("the start of the addition", func() bool { return holder.node.GetRing().FindRange(s.getRange().First).Joining != 0 })
		s.requireThat("the promotion", func() bool { return s.getRange().HasVoter(s.getID(readded)) })
		for _, m := range followers {
			s.stopNode(m, killProcess)
		}
		s.Heal()
		s.Partition([]string{holder.address}, []string{leader.address})
		s.startNodesExcept(nil)
		s.saveThroughClient(s.startWriter("second"), history.Force, s.key)
	})
}

// restartWithCorruption kills all nodes, corrupts the bytes that selectBytes returns at a, and starts them. It reports whether a has kept its disk.
func (s *scenario) restartWithCorruption(selectBytes func(created manualWrite) string) (isDiskKept bool) {
	created, _ := s.createKey()
	s.advanceTime(s.settings.node.Controller.DemoteAfter)
	// A later commit shows that the corrupt one was durable.
	s.a.node.GetStore().PutMetadata("test/later", []byte{1})
	s.a.node.GetStore().Sync(func() {})
	s.advanceTime(s.settings.node.Controller.DemoteAfter)
	diskID := s.a.node.GetReport().DiskID
	for _, m := range s.machines {
		s.stopNode(m, killProcess)
	}
	require.NoError(s.t, s.a.disk.corruptValue(selectBytes(created)))
	s.startNodesExcept(nil)
	return len(s.listWaitingNodes(s.a)) == 0 && diskID == s.a.node.GetReport().DiskID
}

func TestRangesResumeAfterAFullStopThatCorruptsOneValue(t *testing.T) {
	runAdjusted(t, func(drawn *settings) { drawn.node.Storage.SegmentBytes = 1 << 20 }, func(s *scenario) {
		require.True(s.t, s.restartWithCorruption(func(created manualWrite) string { return created.Content.Value }))
		s.waitUntilHealthy()
	})
}

// The other two cannot rule out that one of them has lost a write of which the corrupt directory has the only other copy.
func TestRangesResumeAfterAFullStopThatCorruptsOneDirectory(t *testing.T) {
	t.Parallel()
	waitingCount := 0
	require.NoError(t, runScenario(drawDirectedSettings(1, 3), Options{}, func(c *cluster) {
		s := &scenario{cluster: c, t: t, key: c.settings.keys[0], a: c.machines[0], b: c.machines[1], c: c.machines[2]}
		require.False(t, s.restartWithCorruption(func(manualWrite) string { return s.key }))
		waitingCount = len(s.listWaitingNodes(s.a))
		s.overrideWaits(s.a)
		s.waitUntilHealthy()
	}).Err)
	knownissue.Expect(t, "wait for the operator", func(t require.TestingT) { require.Zero(t, waitingCount, "nodes wait for the operator") })
}

// B's backup names its earlier address, so that B has no ID once it has given up that disk.
func TestRestartedNodeWaitsForAHolderThatWasRolledBackToBeforeItsMove(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		_, next := s.createKey()
		backup := snapshot{contents: s.b.disk.Clone()}
		s.moveMachines([]*machine{s.b}, []string{"moved:1"})
		s.startNode(s.b)
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		s.waitUntilHealthy()
		saved := s.saveWrite(s.a, firstWriter, history.Put, next)
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		s.stopNode(s.a, killProcess)
		s.replaceDisk(s.b, backup.restoreContents())
		s.startNodesExcept(nil)
		require.Equal(s.t, []*machine{s.a}, s.listWaitingNodes(s.b))
		s.overrideWaits(s.b)
		s.requireFinalContent(saved.Content)
	})
}
