package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/recovery"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// recoverInPartition cuts the first two nodes of three off, recovers on the third, and adds addedCount nodes to it.
func recoverInPartition(t *testing.T, seed uint64, addedCount int) (c *testCluster, lost, recovered []*testNode) {
	c = startHealthyCluster(t, seed, 3)
	for range addedCount {
		c.addNode().joinAddresses = []string{c.nodes[2].address}
	}
	lost, recovered = c.nodes[:2], c.nodes[2:]
	c.world.Partition(listAddresses(lost), listAddresses(recovered))
	c.world.RunFor(20 * time.Second)
	c.recoverThrough(recovered[0], lost...)
	startNodes(recovered[1:]...)
	c.world.RunFor(5 * time.Second)
	return c, lost, recovered
}

func (c *testCluster) leaveThrough(receiver *testNode, leaving ...*testNode) {
	for _, node := range leaving {
		c.requireDone(receiver, wire.Command{Action: wire.ActionLeave, Address: node.address})
	}
}

func TestSecondRecoveryUndoesThatOfAMinority(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		minority, majority := c.nodes[:1+seed%2], c.nodes[1+seed%2:]
		c.world.Partition(listAddresses(minority), listAddresses(majority))
		c.world.RunFor(20 * time.Second)
		require.True(t, c.sendCommand(majority[0], wire.Command{Action: wire.ActionRetireWriter, Name: "zone"}).IsDone)
		c.recoverThrough(minority[0], majority...)
		mistaken := minority[0].GetRing().Incarnation
		c.world.Heal()
		c.world.RunFor(10 * time.Second)
		c.requireRetired(majority, 1)
		require.Contains(t, c.sendCommand(majority[0], statusCommand).Cluster.Problems, majority[0].controller.DescribeStop())

		// A supervisor's restart does not bring that side back.
		c.killNodes(c.nodes...)
		startNodes(majority...)
		c.requireNoLeader()
		c.requireRetired(majority, 1)

		c.recoverThrough(majority[0])
		require.True(t, majority[0].GetRing().Recovery.IsWriterTableExact())
		startNodes(minority...)
		c.world.RunFor(10 * time.Second)
		c.requireRetired(minority, mistaken)
		c.replaceRetiredDisks()
		require.Len(t, c.waitUntilHealthy(30*time.Second).Nodes, 5)
		require.Equal(t, wire.StatusFenced, c.runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Status)
	})
}

func TestLaterOfTwoIncarnationsGoesOn(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		earlier, later := c.nodes[:2], c.nodes[2:4]
		c.world.Partition(listAddresses(earlier), listAddresses(later))
		c.nodes[4].crash()
		c.world.RunFor(20 * time.Second)
		c.recoverThrough(earlier[0], later...)
		c.recoverThrough(later[0], earlier...)
		if earlier[0].GetRing().Incarnation > later[0].GetRing().Incarnation {
			earlier, later = later, earlier
		}
		incarnation := earlier[0].GetRing().Incarnation
		c.world.Heal()
		c.world.RunFor(10 * time.Second)
		c.requireRetired(earlier, incarnation)
		require.Equal(t, later, c.listNodes((*testNode).isServing))
		require.Contains(t, later, c.getLeader())
	})
}

func TestLostNodesStopAfterTheyHaveLeft(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster, lost, recovered []*testNode){
		"unchanged":         func(*testCluster, []*testNode, []*testNode) {},
		"survivor has left": func(c *testCluster, _, recovered []*testNode) { c.leaveThrough(recovered[1], recovered[0]) },
		"at new addresses": func(c *testCluster, lost, recovered []*testNode) {
			for index, node := range lost {
				node.process.Kill()
				node.address, node.joinAddresses = fmt.Sprintf("moved%d:1", index), []string{"moved0:1"}
				c.world.Partition([]string{node.address}, listAddresses(recovered))
				node.start()
				c.world.RunFor(15 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c, lost, recovered := recoverInPartition(t, seed, 3)
				c.leaveThrough(recovered[0], lost...)
				prepare(c, lost, recovered)
				c.world.Heal()
				c.world.RunFor(15 * time.Second)
				c.requireRetired(lost, 1)
				c.repeatCommand(statusCommand, 30*time.Second, func(reply wire.CommandReply) bool { return reply.Cluster.IsHealthy })
			})
		})
	}
}

// The lost nodes are a majority of the earlier Raft group, and may elect a leader when they return.
func TestReturningNodesStopWhateverTheirState(t *testing.T) {
	for name, fault := range map[string]struct{ start, end func(*testNode) }{
		"paused":  {func(n *testNode) { n.process.Pause() }, func(n *testNode) { n.process.Resume() }},
		"crashed": {(*testNode).crash, (*testNode).start},
		"cut off": {
			func(n *testNode) {
				n.cluster.world.Partition([]string{n.address}, listAddresses(n.cluster.listNodes(func(other *testNode) bool { return other != n })))
			},
			func(n *testNode) { n.cluster.world.Heal() },
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := startHealthyCluster(t, seed, 5)
				lost, survivors := c.nodes[:3], c.nodes[3:]
				for _, node := range lost {
					fault.start(node)
				}
				c.recoverThrough(survivors[0], lost...)
				c.world.RunFor(time.Duration(seed%2) * 45 * time.Second)
				for _, node := range lost {
					fault.end(node)
				}
				c.world.RunFor(5 * time.Second)
				c.requireRetired(lost, 1)
				c.world.RunFor(time.Minute)
				require.Equal(t, survivors, c.listNodes((*testNode).isServing))
			})
		})
	}
}

func TestLostNodeStopsAtTheRingOfANeighbor(t *testing.T) {
	for _, acceptsDataLoss := range []bool{false, true} {
		c, survivor, other, lost := startClusterOfThree(t, 1)
		c.world.Partition([]string{lost.address}, []string{survivor.address, other.address})
		c.world.RunFor(5 * time.Second)
		if c.requireDone(survivor, c.planRecovery(acceptsDataLoss, lost)); acceptsDataLoss {
			c.requireDone(survivor, newResumeCommand(survivor))
		}
		c.world.RunFor(time.Second)
		lost.process.After(0, func() { lost.AdoptRing(survivor.GetRing()) })
		c.world.RunFor(time.Millisecond)
		c.requireRetired([]*testNode{lost}, 1)
	}
}

// The leader sends the new ring on the session of the paused node, which reads it when it resumes.
func TestPausedNodeThatWasRetiredKeepsItsDiskID(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 6)
		paused := c.listNodes(func(node *testNode) bool { return !node.hasReplica() })[0]
		paused.process.Pause()
		c.requireDone(c.getLeader(), c.planRecovery(false, paused))
		paused.process.Resume()
		c.world.RunFor(15 * time.Second)
		c.requireRetired([]*testNode{paused}, 1)
	})
}

func TestUnmountedVolumeIsKeptAfterRecovery(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	volume := c.nodes[1].disk.clone()
	for _, node := range c.nodes[1:] {
		node.crash()
		node.wipeDisk()
	}
	startNodes(c.nodes[1:]...)
	c.recoverThrough(c.nodes[0])
	c.waitUntilHealthy(10 * time.Second)
	c.nodes[1].crash()
	c.nodes[1].durableDisk = volume
	c.nodes[1].start()
	c.world.RunFor(10 * time.Second)
	c.requireRetired(c.nodes[1:2], 1)
}

func TestNodeThatAnEarlierReleaseHasStoppedStaysStopped(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	stopped := c.nodes[0]
	stopped.crash()
	stopped.durableDisk.metadata["controller/conflict"], stopped.durableDisk.metadata[legacyHistoryPrefix+"1"] = []byte("conflict"), []byte("{}")
	stopped.start()
	c.world.RunFor(time.Minute)
	c.requireRetired([]*testNode{stopped}, 1)
	require.NotContains(t, stopped.durableDisk.metadata, legacyHistoryPrefix+"1")
}

// No side can act before a message arrives, so lost nodes serve for up to one probe interval after a partition.
func TestLostNodesStopAtTheFirstProbeAfterAPartition(t *testing.T) {
	for isRejecting, limit := range map[bool]time.Duration{false: 3 * time.Second, true: 4 * time.Second} {
		for phase := range 12 {
			c, lost, recovered := recoverInPartition(t, 1, 3)
			c.leaveThrough(recovered[0], lost...)
			require.False(t, slices.ContainsFunc(lost, func(node *testNode) bool { return !node.isServing() }))
			if isRejecting {
				c.world.Heal()
				for _, source := range recovered {
					for _, target := range lost {
						c.world.Reject(source.address, target.address)
						c.world.Reject(target.address, source.address)
					}
				}
				// The earlier leader then announces itself as rarely as the recovered one probes.
				c.world.RunFor(testReplaceAfter)
			}
			c.world.RunFor(time.Duration(phase) * time.Second / 2)
			c.world.Heal()
			require.True(t, c.world.RunUntil(limit, func() bool { return !slices.ContainsFunc(lost, (*testNode).isServing) }), "phase %d", phase)
		}
	}
}

// The harness has no links between neighbors, as when the lost side has replaced the recovered nodes.
func TestLostNodesStopAtAnIncarnationThatHasNoLeader(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 8)
		recovered := c.listNodes(func(node *testNode) bool { return !node.hasReplica() })
		lost := c.listNodes(func(node *testNode) bool { return node.hasReplica() })
		c.world.Partition(listAddresses(lost), listAddresses(recovered))
		c.world.RunFor(20 * time.Second)
		c.recoverThrough(recovered[0], lost...)
		c.world.RunFor(5 * time.Second)
		c.killNodes(recovered[1:]...)
		require.Nil(t, recovered[0].controller.getLeader())
		c.world.Heal()
		require.True(t, c.world.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(lost, (*testNode).isServing) }))
		c.requireRetired(lost, 1)
	})
}

// startCorrupted restarts the node under a new disk ID, as its host does after it has found corruption.
func (n *testNode) startCorrupted() {
	n.crash()
	n.durableDisk.id = n.cluster.world.Random().Uint64() | 1
	n.start()
}

// requireNeverAdmitted checks that node has stopped, and that no ring has had its disk, which would let it drop its slots.
func (c *testCluster) requireNeverAdmitted(node *testNode) {
	c.t.Helper()
	require.Contains(c.t, node.controller.DescribeStop(), recovery.RetiredReason)
	for _, adopted := range c.rings {
		require.Nil(c.t, adopted.FindNodeByDisk(node.disk.id), "ring version %d", adopted.Version)
	}
}

func TestLostDirectoryWithANewDiskIDIsNeverAdmitted(t *testing.T) {
	for name, run := range map[string]func(c *testCluster, survivor, lost *testNode){
		"returns after a lossy recovery": func(c *testCluster, survivor, lost *testNode) {
			c.recoverThrough(survivor)
			lost.startCorrupted()
		},
		"returns after a lossless recovery": func(c *testCluster, survivor, lost *testNode) {
			c.requireDone(survivor, c.planRecovery(false))
			lost.startCorrupted()
		},
		"returns on a new address": func(c *testCluster, survivor, lost *testNode) {
			c.recoverThrough(survivor)
			lost.address, lost.joinAddresses = "moved:1", []string{survivor.address}
			lost.startCorrupted()
		},
		"starts after the comparison": func(c *testCluster, survivor, lost *testNode) {
			command := c.planRecovery(true)
			lost.startCorrupted()
			c.requireDone(survivor, command)
			lost.crash()
			c.requireDone(survivor, newResumeCommand(survivor))
			lost.start()
		},
		"runs during a second recovery": func(c *testCluster, survivor, lost *testNode) {
			c.requireDone(survivor, c.planRecovery(true))
			lost.startCorrupted()
			c.world.RunFor(5 * time.Second)
			c.requireDone(survivor, c.planRecovery(true))
			lost.crash()
			c.requireDone(survivor, newResumeCommand(survivor))
			lost.start()
		},
		"is found to be rolled back": func(c *testCluster, survivor, lost *testNode) {
			c.recoverThrough(survivor)
			c.world.Partition([]string{lost.address}, listAddresses(c.listNodes((*testNode).isRunning)))
			lost.start()
			c.world.RunFor(time.Second)
			lost.process.After(0, func() { lost.InvalidateDisk(nil) })
			c.world.RunFor(time.Second)
			c.world.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c, survivor, _, lost := startClusterOfThree(t, seed)
				lost.crash()
				c.world.RunFor(10 * time.Second)
				run(c, survivor, lost)
				c.world.RunFor(30 * time.Second)
				c.requireNeverAdmitted(lost)
			})
		})
	}
}

func TestResumeIsRefusedWhileALostDirectoryRuns(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		for _, start := range []func(*testNode){(*testNode).start, (*testNode).startCorrupted} {
			c, survivor, _, lost := startClusterOfThree(t, 1)
			lost.crash()
			c.requireDone(survivor, c.planRecovery(true))
			if isMoved {
				lost.address, lost.joinAddresses = "moved:1", []string{survivor.address}
			}
			start(lost)
			c.world.RunFor(10 * time.Second)
			require.Contains(t, c.sendCommand(survivor, newResumeCommand(survivor)).Message, "gave up "+lost.address)
			lost.crash()
			c.requireDone(survivor, newResumeCommand(survivor))
		}
	}
}
