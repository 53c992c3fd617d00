package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func (n *testNode) isServingClients() bool { return n.isRunning() && n.clientRefusal == "" }

// requireNoServiceUntilExit runs until all of nodes have exited, and fails if one serves clients before that.
func (c *testCluster) requireNoServiceUntilExit(nodes []*testNode) {
	c.t.Helper()
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool {
		require.False(c.t, slices.ContainsFunc(nodes, (*testNode).isServingClients), "an abandoned node serves clients")
		return !slices.ContainsFunc(nodes, (*testNode).isRunning)
	}))
	c.requireSeparated(nodes, 0)
}

// The two are a majority of the earlier Raft group, and elect a leader when they return. The shorter absence is within their grace period.
func TestLeaderElectedAfterTheReturnDoesNotStopRecovery(t *testing.T) {
	for _, isPaused := range []bool{true, false} {
		for _, delay := range []time.Duration{2 * time.Second, 45 * time.Second} {
			t.Run(fmt.Sprintf("paused=%t,delay=%v", isPaused, delay), func(t *testing.T) {
				runSeeds(t, func(t *testing.T, seed uint64) {
					c := startHealthyCluster(t, seed, 3)
					c.world.RunFor(20 * time.Second)
					survivor := c.nodes[seed%3]
					lost := c.listNodes(func(node *testNode) bool { return node != survivor })
					for _, node := range lost {
						if isPaused {
							node.process.Pause()
						} else {
							c.world.Partition([]string{node.address}, listAddresses(c.listNodes(func(other *testNode) bool { return other != node })))
						}
					}
					c.recoverThrough(survivor)
					c.world.RunFor(delay)
					c.world.Heal()
					for _, node := range lost {
						node.process.Resume()
					}
					c.world.RunFor(5 * time.Second)
					c.requireNoServiceUntilExit(lost)
					c.world.RunFor(time.Minute)
					require.True(t, survivor.isServingClients())
				})
			})
		}
	}
}

// One controller replica of the earlier group stays silent, so the request for its grace period times out.
func TestRestartedAbandonedNodesRefuseClients(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		survivor, silent, returning := c.nodes[0], c.nodes[1], c.nodes[2:]
		silent.process.Pause()
		for _, node := range returning {
			node.crash()
		}
		c.recoverThrough(survivor)
		for range 3 {
			for _, node := range returning {
				node.start()
				// A neighbor sends its ring when the node connects.
				node.process.After(time.Millisecond, func() { node.AdoptRing(survivor.GetRing()) })
			}
			c.world.RunFor(10 * time.Millisecond)
			c.requireNoServiceUntilExit(returning)
			c.world.RunFor(time.Second)
		}
		require.True(t, survivor.isServingClients())
	})
}

// The recovered side has 3 of 5 members, one of which is down when the partition ends.
func TestRecoveredMajorityPrevailsDuringRestart(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, abandoned, recovered := recoverInPartition(t, seed, 2)
		c.world.RunFor(20 * time.Second)
		restarted := recovered[seed%3]
		restarted.process.Kill()
		c.world.Heal()
		c.world.RunFor(10 * time.Second)
		c.requireSeparated(abandoned, 0)
		restarted.start()
		c.world.RunFor(time.Minute)
		require.Equal(t, listAddresses(recovered), listAddresses(c.listNodes((*testNode).isServingClients)))
	})
}

func TestMembersThatStayDownDoNotCountForRecoveredSide(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, abandoned, recovered := recoverInPartition(t, seed, 2)
		c.world.RunFor(20 * time.Second)
		recovered[seed%3].process.Kill()
		c.world.RunFor(40 * time.Second)
		c.world.Heal()
		c.world.RunFor(20 * time.Second)
		require.Equal(t, listAddresses(abandoned), listAddresses(c.listNodes((*testNode).isRunning)))
	})
}

// The restart costs the bare majority its leader, so its nodes refuse clients until the minority has exited.
func TestEarlierGroupServesClientsAfterMinorityHasExited(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		majority, minority, restarted := c.nodes[:3], c.nodes[3:], c.nodes[seed%3]
		c.world.Partition(listAddresses(minority), listAddresses(majority))
		c.world.RunFor(20 * time.Second)
		c.recoverThrough(minority[0])
		c.world.RunFor(5 * time.Second)
		restarted.process.Kill()
		c.world.RunFor(5 * time.Second)
		restarted.start()
		c.world.Heal()
		c.world.RunFor(20 * time.Second)
		require.Equal(t, listAddresses(majority), listAddresses(c.listNodes((*testNode).isServingClients)))
	})
}

// measureServiceAfterPartition ends a partition at each phase of the leader's probes, and returns the longest time for which abandoned
// nodes then served clients. Unless isRejecting, the partition only delays the dial of the open probe, which completes when it ends.
func measureServiceAfterPartition(t *testing.T, isRejecting bool) (longest time.Duration) {
	for phase := range 12 {
		c, abandoned, recovered := recoverInPartition(t, 1, 3)
		c.leaveThrough(recovered[0], abandoned...)
		if isRejecting {
			c.world.Heal()
			for _, source := range recovered {
				for _, target := range abandoned {
					c.world.Reject(source.address, target.address)
					c.world.Reject(target.address, source.address)
				}
			}
			// The earlier leader then announces itself as rarely as the recovered one probes.
			c.world.RunFor(testReplaceAfter)
		}
		c.world.RunFor(time.Duration(phase) * time.Second / 2)
		c.world.Heal()
		healedAt := c.world.Now()
		require.True(t, c.world.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(abandoned, (*testNode).isServingClients) }))
		longest = max(longest, c.world.Now()-healedAt)
	}
	return longest
}

func TestAbandonedNodesStopServingWhenThePartitionEnds(t *testing.T) {
	require.LessOrEqual(t, measureServiceAfterPartition(t, false), 3*time.Second)
	longest := measureServiceAfterPartition(t, true)
	require.LessOrEqual(t, longest, 4*time.Second, "expected at most one probe interval and one tick")
	knownissue.Expect(t, "served clients", func(t require.TestingT) {
		require.Less(t, longest, 100*time.Millisecond, "abandoned nodes served clients after the partition")
	})
}

// The leader sends the recovered ring on the session of the paused node, which reads it when it resumes.
func TestPausedNodeThatWasAbandonedKeepsItsData(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 6)
		paused := c.listNodes(func(node *testNode) bool { return node.controller.replica == nil })[0]
		index := slices.IndexFunc(c.newest.Ranges, func(current ring.Range) bool {
			return slices.Contains(current.Voters, paused.controller.identity.Node)
		})
		dead := c.listNodes(func(node *testNode) bool {
			return node != paused && node != c.getLeader() && slices.Contains(c.newest.Ranges[index].Voters, node.controller.identity.Node)
		})[0]
		paused.process.Pause()
		dead.process.Kill()
		// After a longer pause, the simulated link times out before the reply is read.
		c.world.RunFor(5 * time.Second)
		c.recoverThrough(c.getLeader())
		paused.process.Resume()
		c.world.RunFor(15 * time.Second)
		c.requireSeparated([]*testNode{paused}, 0)
	})
}
