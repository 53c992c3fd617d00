package controller

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

var (
	seedCount     = flag.Int("seeds", 200, "number of seeds in TestRandomFaults")
	statusCommand = wire.Command{Action: wire.ActionStatus}
)

func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range testutil.GetSeedCount(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

func TestInitWaitsForNodesAndRunsOnce(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	late := c.addNode()
	c.world.RunFor(time.Minute)
	require.Nil(t, c.newest, "empty nodes must not form a cluster")
	require.Equal(t, wire.StatusUnavailable, c.runCommand(statusCommand).Status)
	reply := c.runCommand(c.newInitCommand())
	require.Equal(t, wire.StatusUnavailable, reply.Status)
	require.Contains(t, reply.Message, late.address)
	tooSmall := c.newInitCommand()
	tooSmall.Addresses = tooSmall.Addresses[:2]
	require.Equal(t, wire.StatusInvalid, c.runCommand(tooSmall).Status)

	late.start()
	c.repeatUntilDone(c.newInitCommand())
	require.Len(t, c.waitUntilHealthy(time.Second).Nodes, 6)
	require.Len(t, c.listFollowers(), 4)
	second := c.newInitCommand()
	second.ClusterID++
	require.Equal(t, wire.StatusInvalid, c.runCommand(second).Status)
}

func TestConcurrentInitsFormOneCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 4)
		token := c.sendAttempt(c.nodes[0], c.newInitCommand()).Token
		for index, node := range c.nodes {
			command := c.newInitCommand()
			command.Token = token
			command.ClusterID += uint64(index)
			c.startCommand(node, command, func(wire.CommandReply) {})
		}
		c.world.RunFor(5 * time.Second)
		for _, node := range c.nodes {
			require.Equal(t, c.nodes[0].GetRing().ClusterID, node.GetRing().ClusterID)
		}
	})
}

func TestForeignDirectoryFails(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	other := newTestCluster(t, 2, 4)
	command := other.newInitCommand()
	command.ClusterID++
	other.repeatUntilDone(command)

	c.nodes[3].crash()
	c.nodes[3].durableDisk = other.nodes[3].disk.clone()
	c.nodes[3].start()
	c.world.RunFor(5 * time.Second)
	require.ErrorIs(t, c.nodes[3].failure, env.ErrRefused)
	require.ErrorContains(t, c.nodes[3].failure, "belongs to cluster 8")
	require.Len(t, c.listNodes((*testNode).isRunning), 3)
}

func TestJoinAddressOfOtherClusterFailsEvenIfOwnLeaderAnswersFirst(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	node := c.listFollowers()[0]
	others := []*testNode{c.addNode(), c.addNode(), c.addNode()}
	for _, other := range others {
		other.joinAddresses = nil
		other.start()
	}
	c.sendCommand(others[0], wire.Command{Action: wire.ActionInit, ClusterID: testClusterID + 1, Addresses: listAddresses(others)})
	node.process.Kill()
	c.world.RunFor(time.Second)
	c.world.Block(others[0].address, node.address)
	node.joinAddresses = []string{others[0].address}
	node.start()
	require.True(t, c.world.RunUntil(1900*time.Millisecond, func() bool { return node.isConfirmed }))
	c.world.Heal()
	c.world.RunFor(time.Second)
	require.ErrorIs(t, node.failure, env.ErrRefused)
}

func TestDemotionReplacementAndReturn(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 7)
		node := c.listFollowers()[0]
		slotCount := c.countVotingSlots(node)
		node.crash()
		require.False(t, c.runCommand(statusCommand).Cluster.IsHealthy, "a status needs fresh answers")
		c.world.RunFor(time.Second)
		require.Equal(t, slotCount, c.countVotingSlots(node))
		c.world.RunFor(3 * time.Second)
		require.Zero(t, c.countVotingSlots(node))
		require.Equal(t, ring.NodeDown, c.getState(node))

		c.world.RunFor(testReplaceAfter - 10*time.Second)
		require.Equal(t, ring.NodeDown, c.getState(node))
		require.Len(t, c.listFollowers(), 4, "the replica moves before the arc")
		c.waitUntilHealthy(15 * time.Second)
		require.Equal(t, ring.NodeReplaced, c.getState(node))

		node.start()
		c.world.RunFor(4 * time.Second)
		c.waitUntilHealthy(time.Second)
		require.Equal(t, slotCount, c.countVotingSlots(node))
		require.Zero(t, node.invalidationCount)
		require.Nil(t, node.GetMetadata(raft.HeaderName))
	})
}

func TestNewLeaderDemotesOnlyTheOldOne(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 12)
		old := c.getLeader()
		old.process.Pause()
		c.world.RunFor(7 * time.Second)
		for _, adopted := range c.rings {
			for _, node := range adopted.Nodes {
				require.True(t, node.State == ring.NodeUp || node.Address == old.address)
			}
		}
		require.Zero(t, c.countVotingSlots(old))
		old.process.Resume()
		c.waitUntilHealthy(5 * time.Second)
	})
}

func TestResetConnectionDoesNotDeposeLeader(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		leader := c.getLeader().controller.getLeader()
		c.listFollowers()[0].process.ResetConnections("")
		c.world.RunFor(5 * time.Second)
		require.Same(t, leader, c.getLeader().controller.getLeader())
	})
}

func TestRestartOfAllNodesChangesNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 20)
		epoch, version := c.openWriter("zone"), c.newest.Version
		for _, node := range c.nodes {
			node.crash()
			c.world.After(time.Duration(c.world.Random().Int64N(int64(15*time.Second))), node.start)
		}
		c.world.RunFor(time.Minute)
		require.Equal(t, version, c.waitUntilHealthy(0).RingVersion)
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

func TestGraceEndsForNodeThatHasReturned(t *testing.T) {
	c := startHealthyCluster(t, 1, 6)
	for _, node := range c.nodes {
		node.crash()
		c.world.After(time.Millisecond, node.start)
	}
	c.world.RunFor(time.Second)
	c.waitUntilHealthy(2 * time.Second)
	node := c.listFollowers()[0]
	node.crash()
	c.world.RunFor(4 * time.Second)
	require.Zero(t, c.countVotingSlots(node))
}

func TestRestartOfAllOtherNodesChangesNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 20)
		version := c.newest.Version
		for _, node := range c.listNodes(func(node *testNode) bool { return !node.hasReplica() }) {
			node.crash()
			c.world.After(time.Duration(c.world.Random().Int64N(int64(4*time.Second)))+10*time.Second, node.start)
		}
		c.world.RunFor(time.Minute)
		require.Equal(t, version, c.waitUntilHealthy(0).RingVersion)
	})
}

func TestControllerReturnsWithOneNodeDead(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5+int(seed%2))
		dead := c.getLeader()
		for _, node := range c.nodes {
			node.crash()
		}
		for _, node := range c.listNodes(func(node *testNode) bool { return node != dead }) {
			node.start()
		}
		c.world.RunFor(4 * time.Second)
		for _, node := range c.listNodes((*testNode).isRunning) {
			require.True(t, node.isConfirmed)
		}
		c.world.RunFor(16 * time.Second)
		require.Zero(t, c.countVotingSlots(dead))
	})
}

func TestWipedNodesRejoinInTurn(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		c := startHealthyCluster(t, 1, nodeCount)
		for _, node := range c.nodes {
			epoch := c.openWriter("zone")
			node.crash()
			node.wipeDisk()
			node.start()
			require.Len(t, c.waitUntilHealthy(10*time.Second).Nodes, nodeCount)
			require.Equal(t, node.disk.id, c.newest.FindNodeByAddress(node.address).DiskID)
			require.Greater(t, c.openWriter("zone"), epoch)
		}
	}
}

func TestRollbackIsDetectedAcrossFullRestart(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 7)
		node := c.listNodes(func(node *testNode) bool { return !node.hasReplica() })[0]
		backup := node.disk.clone()
		node.appendEntries(node.disk.position.LogEpoch, 1)
		c.world.RunFor(3 * time.Second)
		// The second time, the cluster has already replaced the disk ID of the backup.
		for restoreCount := 1; restoreCount <= 2; restoreCount++ {
			for _, other := range c.nodes {
				other.crash()
			}
			node.durableDisk = backup.clone()
			for _, other := range c.nodes {
				other.start()
			}
			c.waitUntilHealthy(10 * time.Second)
			require.Equal(t, restoreCount, node.invalidationCount)
		}
	})
}

func TestStaleHeartbeatsOfEarlierProcessDoNotCount(t *testing.T) {
	c := startHealthyCluster(t, 1, 6)
	node := c.listFollowers()[0]
	oldDiskID := node.disk.id
	c.world.HoldMessages(func(_, _ string, message wire.Message) bool {
		heartbeat, isHeartbeat := message.(*wire.Heartbeat)
		return isHeartbeat && heartbeat.Report.DiskID == oldDiskID
	})
	c.world.RunFor(5 * time.Second)
	node.process.PowerOff()
	node.wipeDisk()
	node.start()
	version := c.waitUntilHealthy(5 * time.Second).RingVersion
	staleCount := 0
	c.world.OnDeliver = func(_, _ string, message wire.Message) {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && heartbeat.Report.DiskID == oldDiskID {
			staleCount++
		}
	}
	c.world.Heal()
	c.world.RunFor(5 * time.Second)
	require.Positive(t, staleCount)
	require.Equal(t, version, c.waitUntilHealthy(0).RingVersion)
}

// A rolled-back replica and one that missed an entry are a majority that lacks it.
func TestRolledBackReplicaDoesNotVote(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		leader, followers := c.getLeader(), c.listFollowers()
		rolledBack, other := followers[0], followers[1]
		backup := rolledBack.durableDisk.clone()
		c.openWriter("zone")
		c.world.RunFor(time.Second)
		other.process.Pause()
		epoch := c.sendCommand(leader, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch
		c.world.Partition([]string{leader.address}, listAddresses(followers))
		other.process.ResetConnections(leader.address)
		other.process.Resume()
		rolledBack.crash()
		rolledBack.durableDisk = backup
		rolledBack.start()
		c.world.RunFor(10 * time.Second)
		require.Equal(t, 1, rolledBack.invalidationCount)
		require.Equal(t, wire.StatusUnavailable, c.sendCommand(other, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Status)
		c.world.Heal()
		c.waitUntilHealthy(15 * time.Second)
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

// partitionLeaderFromOneFollower leaves only leader and connected to store the next commits of 3 replicas.
func (c *testCluster) partitionLeaderFromOneFollower() (leader, connected, partitioned *testNode) {
	leader, followers := c.getLeader(), c.listFollowers()
	c.world.RunFor(3 * time.Second)
	c.world.Partition([]string{leader.address}, []string{followers[1].address})
	return leader, followers[0], followers[1]
}

// Only the old leader knows of the rollback, and its answer comes last.
func TestRestartedReplicaWaitsForSlowWitness(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		leader, rolledBack, other := c.partitionLeaderFromOneFollower()
		backup := rolledBack.disk.clone()
		epoch := c.sendCommand(leader, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch
		require.Positive(t, epoch)
		rolledBack.process.Kill()
		c.world.RunFor(2 * time.Second)
		c.world.Block(leader.address, rolledBack.address)
		rolledBack.durableDisk = backup
		rolledBack.start()
		c.world.RunFor(900 * time.Millisecond)
		require.False(t, other.controller.GetStats().IsLeader || rolledBack.controller.GetStats().IsLeader)
		c.world.Heal()
		c.waitUntilHealthy(15 * time.Second)
		require.Equal(t, 1, rolledBack.invalidationCount)
		require.Greater(t, c.openWriter("zone"), epoch)
	})
}

// The only witness of a rollback is cut off, and an operator wrongly overrides the wait for it.
func TestControllerRecoversFromUnnoticedRollback(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		leader, rolledBack, other := c.partitionLeaderFromOneFollower()
		backup := rolledBack.disk.clone()
		for range 3 {
			require.Positive(t, c.sendCommand(leader, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch)
		}
		c.world.Partition([]string{leader.address}, []string{rolledBack.address})
		for _, node := range []*testNode{rolledBack, other} {
			node.process.PowerOff()
		}
		leader.process.ResetConnections("")
		rolledBack.durableDisk, rolledBack.startsTrusted, other.startsTrusted = backup, true, true
		rolledBack.start()
		other.start()
		require.True(t, c.world.RunUntil(10*time.Second, func() bool { return other.controller.GetStats().IsLeader || rolledBack.controller.GetStats().IsLeader }))
		replicaID := leader.controller.member.GetReplicaID()
		c.world.Heal()
		require.True(t, c.world.RunUntil(2*time.Second, func() bool {
			return leader.controller.member.GetReplicaID() != replicaID || rolledBack.invalidationCount > 0
		}))
		c.world.RunFor(10 * time.Second)
		c.recoverThrough(c.chooseRunningNode())
		c.waitUntilHealthy(15 * time.Second)
	})
}

// The leader and the removed replica are the only ones to learn that a removal has committed.
func TestLeaderDiskIsLostAsReplicaRemovalCommits(t *testing.T) {
	for _, removedHasLongerLog := range []bool{false, true} {
		runSeeds(t, func(t *testing.T, seed uint64) {
			c := startHealthyCluster(t, seed, 4)
			leader, removed := c.getLeader(), c.listFollowers()[0]
			replica := leader.getProbe()
			removedID, removalIndex := removed.controller.member.GetReplicaID(), uint64(0)
			c.world.HoldMessages(func(_, to string, message wire.Message) bool {
				envelope, isEnvelope := message.(*wire.RaftEnvelope)
				var decoded raftpb.Message
				if !isEnvelope || envelope.From != replica.Header.ReplicaID || to == removed.address || proto.Unmarshal(envelope.Payload, &decoded) != nil {
					return false
				}
				for _, appended := range decoded.GetEntries() {
					var change raftpb.ConfChange
					if appended.GetType() == raftpb.EntryConfChange && proto.Unmarshal(appended.GetData(), &change) == nil && change.GetNodeId() == removedID {
						removalIndex = appended.GetIndex()
					}
				}
				return removalIndex != 0 && (decoded.GetCommit() >= removalIndex || decoded.GetIndex() >= removalIndex && len(decoded.GetEntries()) > 0)
			})
			c.sendCommand(leader, wire.Command{Action: wire.ActionLeave, Address: removed.address})
			require.True(t, c.world.RunUntil(5*time.Second, func() bool { return removalIndex != 0 }))
			if removedHasLongerLog {
				require.NoError(t, replica.ProposeVerbatim(replicated.Entry{}))
			}
			require.True(t, c.world.RunUntil(time.Second, func() bool { return *replica.AppliedIndex >= removalIndex }))
			// A status round makes the leader send every node a reply.
			c.sendCommand(leader, statusCommand)
			leader.process.PowerOff()
			leader.wipeDisk()
			c.world.RunFor(time.Second)
			leader.start()
			require.Len(t, c.waitUntilHealthy(30*time.Second).Nodes, 3)
		})
	}
}

func TestSecondProcessWithSameAddressEvictsNobody(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	version := c.newest.Version
	duplicate := c.addNode()
	duplicate.advertisedAddress = c.nodes[2].address
	duplicate.start()
	c.world.RunFor(time.Minute)
	require.Nil(t, duplicate.GetRing())
	duplicate.crash()
	require.Equal(t, version, c.waitUntilHealthy(0).RingVersion)
}

func TestJoinAndLeave(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 3)
		for range 4 {
			c.addNode().start()
		}
		c.world.RunFor(time.Second)
		require.Len(t, c.waitUntilHealthy(5*time.Second).Nodes, 7)
		require.Len(t, c.listFollowers(), 4)
		for index := range 4 {
			leaving := c.getLeader()
			if index%2 == 0 {
				leaving.crash()
			}
			c.repeatUntilDone(wire.Command{Action: wire.ActionLeave, Address: leaving.address})
			require.Len(t, c.waitUntilHealthy(5*time.Second).Nodes, 6-index)
			if index%2 == 1 {
				require.ErrorIs(t, leaving.failure, env.ErrRemoved)
			}
		}
		require.Len(t, c.listFollowers(), 2)
		require.Equal(t, wire.StatusInvalid, c.runCommand(wire.Command{Action: wire.ActionLeave, Address: c.getLeader().address}).Status)
		require.Equal(t, wire.StatusInvalid, c.runCommand(wire.Command{Action: wire.ActionLeave, Address: "unknown:1"}).Status)
	})
}

func TestLeaveDuringProposalOfReplica(t *testing.T) {
	for delay := range 40 {
		c := startHealthyCluster(t, uint64(delay), 4)
		leader, node := c.getLeader(), c.addNode()
		node.start()
		require.True(t, c.world.RunUntil(time.Second, func() bool { return node.GetRing() != nil }))
		c.world.RunFor(time.Duration(delay) * 100 * time.Microsecond)
		c.sendCommand(leader, wire.Command{Action: wire.ActionLeave, Address: node.address})
		c.world.RunFor(time.Second)
		require.Len(t, c.waitUntilHealthy(5*time.Second).Nodes, 4)
	}
}

func TestMaintenance(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 4)
		node := c.getLeader()
		c.repeatUntilDone(wire.Command{Action: wire.ActionStartMaintenance, Address: node.address})
		require.Zero(t, c.countVotingSlots(node))
		require.NotSame(t, node, c.getLeader())
		node.crash()

		second := c.listFollowers()[0].address
		c.runCommand(wire.Command{Action: wire.ActionStartMaintenance, Address: second})
		c.world.RunFor(2 * testReplaceAfter)
		reply := c.runCommand(wire.Command{Action: wire.ActionStartMaintenance, Address: second})
		require.False(t, reply.IsDone)
		require.Contains(t, reply.Message, "fewer than 2 running voters")
		require.Equal(t, 4, c.getLeader().getProbe().GetLeaderTerm().GetPlacement().CountPlannedNodes())

		node.start()
		for _, address := range []string{second, node.address} {
			c.repeatUntilDone(wire.Command{Action: wire.ActionStopMaintenance, Address: address})
		}
		c.waitUntilHealthy(5 * time.Second)
	})
}

func TestWriterEpochs(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	first, second := c.openWriter("a"), c.openWriter("b")
	retirement := c.repeatUntilDone(wire.Command{Action: wire.ActionRetireWriter, Name: "a"}).Epoch
	require.True(t, first < second && second < retirement)
	require.Equal(t, []wire.WriterStatus{{Name: "a", Epoch: retirement, IsRetired: true, IsClosed: true}, {Name: "b", Epoch: second, NeedsClose: true}},
		c.runCommand(wire.Command{Action: wire.ActionListWriters}).Writers)
	caller := rpc.NewCaller(&env.Config{Loop: c.operator, Network: c.operator}, nil)
	for name, expected := range map[string]wire.Status{
		"a": wire.StatusFenced, "b": wire.StatusOK, "": wire.StatusInvalid, "\xff": wire.StatusInvalid, strings.Repeat("x", 256): wire.StatusInvalid,
	} {
		var reply *wire.OpenWriterReply
		request := &wire.OpenWriter{RequestID: 9, Name: name, Guard: wire.OpenGuard{SeenEpoch: map[string]uint64{"a": retirement, "b": second}[name]}}
		rpc.Call(caller, c.nodes[2].address, request, time.Second, func(result *wire.OpenWriterReply, _ error) { reply = result })
		c.world.RunFor(time.Second)
		require.Equal(t, expected, reply.Status, "name %q", name)
		require.EqualValues(t, 9, reply.RequestID)
	}
}

func TestRecoverRestartsLostController(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 9)
		epoch, incarnation := c.openWriter("zone"), c.newest.Incarnation
		lost := append(c.listFollowers(), c.getLeader())[seed%3:]
		for _, node := range lost {
			node.crash()
		}
		c.world.RunFor(5 * time.Second)
		require.Contains(t, c.runCommand(statusCommand).Cluster.Problems[0], "recover")
		c.recoverThrough(c.chooseRunningNode())
		require.Greater(t, c.openWriter("zone"), epoch)
		require.Greater(t, c.newest.Incarnation, incarnation)
		for _, current := range c.newest.Ranges {
			require.False(t, placement.HasLostQuorum(&current, func(id ring.NodeID) bool { return c.newest.FindNode(id).State == ring.NodeUp }))
		}
		// Even if they elect a leader with their old Raft state, the lost nodes stop, and return only with empty disks.
		for _, node := range lost {
			node.start()
		}
		c.world.RunFor(10 * time.Second)
		c.requireRetired(lost, incarnation)
		require.Len(t, c.listNodes((*testNode).isServing), len(c.nodes)-len(lost))
		c.replaceRetiredDisks()
		c.world.RunFor(10 * time.Second)
		require.Greater(t, c.waitUntilHealthy(10*time.Second).Incarnation, incarnation)
	})
}

// runRandomFaults checks that writer epochs follow real time and that the cluster
// recovers. It returns the trace hash.
func runRandomFaults(t *testing.T, seed uint64) uint64 {
	c := startHealthyCluster(t, seed, 3+int(seed%6))
	random := c.world.Random()
	c.world.Config.BlockingDelay.TailProbability, c.world.Config.BlockingDelay.Tail = 0.02, time.Second
	var highestEpoch uint64
	issued, wiped := map[uint64]bool{}, c.nodes[random.IntN(len(c.nodes))]
	for range 60 {
		node := c.nodes[random.IntN(len(c.nodes))]
		switch fault := random.IntN(12); {
		case !node.isRunning() && node.failure == nil:
			node.start()
		case !node.isRunning():
		case node.process.IsPaused():
			node.process.Resume()
		case fault < 2:
			node.crash()
			if node == wiped {
				node.wipeDisk()
			}
		case fault == 2:
			node.process.Pause()
		case fault == 3:
			c.world.Partition([]string{node.address}, listAddresses(c.nodes))
		case fault == 4:
			c.world.Block(node.address, c.nodes[random.IntN(len(c.nodes))].address)
		case fault == 5:
			node.process.ResetConnections("")
		case fault == 6 && random.IntN(4) == 0:
			c.addNode().start()
		case fault == 7:
			node.appendEntries(node.disk.position.LogEpoch, 1)
		default:
			c.world.Heal()
		}
		for range 3 {
			lowerBound := highestEpoch
			c.startCommand(c.nodes[random.IntN(len(c.nodes))], wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}, func(reply wire.CommandReply) {
				if reply.Status == wire.StatusOK {
					require.True(t, reply.Epoch > lowerBound && !issued[reply.Epoch], "epoch %d after %d", reply.Epoch, lowerBound)
					highestEpoch, issued[reply.Epoch] = max(highestEpoch, reply.Epoch), true
				}
			})
			c.world.RunFor(time.Duration(random.Int64N(int64(time.Second) >> random.IntN(10) << 2)))
		}
	}
	c.world.Heal()
	c.world.Config.BlockingDelay.TailProbability = 0
	for _, node := range c.nodes {
		require.NoError(t, node.failure)
		if !node.isRunning() {
			node.start()
		}
		node.process.Resume()
	}
	c.waitUntilHealthyAfterDiskLoss(30 * time.Second)
	require.Greater(t, c.openWriter("zone"), highestEpoch)
	require.False(t, slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.invalidationCount > 0 }), "no disk was rolled back")
	return c.world.GetTraceHash()
}

func TestRandomFaults(t *testing.T) {
	for seed := range testutil.GetSeedCount(uint64(*seedCount)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if traceHash := runRandomFaults(t, seed); seed%10 == 0 {
				require.Equal(t, traceHash, runRandomFaults(t, seed), "a seed must replay exactly")
			}
		})
	}
}

func TestNodeTrafficDoesNotGrowWithCluster(t *testing.T) {
	measureBytes := func(nodeCount int) (idleBytes, changeBytes int) {
		c := startHealthyCluster(t, 1, nodeCount)
		others := c.listNodes(func(node *testNode) bool { return !node.hasReplica() })
		var codec wire.Codec
		byteCount := 0
		c.world.OnSend = func(from, to string, message wire.Message) {
			if from == others[0].address || to == others[0].address {
				byteCount += len(codec.Encode(nil, message))
			}
		}
		c.world.RunFor(10 * time.Second)
		idleBytes, byteCount = byteCount, 0
		others[len(others)/2].crash()
		c.world.RunFor(10 * time.Second)
		require.Equal(t, c.newest.Version, others[0].GetRing().Version)
		t.Logf("%d nodes, 10 s: %d bytes when idle, %d with a demotion", nodeCount, idleBytes, byteCount)
		return idleBytes, byteCount
	}
	smallIdle, smallChange := measureBytes(30)
	largeIdle, largeChange := measureBytes(300)
	require.Less(t, largeIdle, smallIdle*3/2)
	require.Less(t, largeChange, smallChange*3/2)
}
