package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// recoverInPartition cuts the first two nodes of three off, recovers on the third, and adds addedCount nodes to it.
func recoverInPartition(t *testing.T, seed uint64, addedCount int) (c *testCluster, abandoned, recovered []*testNode) {
	c = startHealthyCluster(t, seed, 3)
	for range addedCount {
		c.addNode().joinAddresses = []string{c.nodes[2].address}
	}
	abandoned, recovered = c.nodes[:2], c.nodes[2:]
	c.world.Partition(listAddresses(abandoned), listAddresses(recovered))
	c.world.RunFor(20 * time.Second)
	c.recoverThrough(recovered[0])
	for _, node := range recovered[1:] {
		node.start()
	}
	c.world.RunFor(5 * time.Second)
	return c, abandoned, recovered
}

func (c *testCluster) leaveThrough(receiver *testNode, leaving ...*testNode) {
	for _, node := range leaving {
		for deadline := c.world.Now() + time.Minute; !c.sendCommand(receiver, wire.Command{Action: wire.ActionLeave, Address: node.address}).IsDone; {
			require.Less(c.t, c.world.Now(), deadline)
			c.world.RunFor(time.Second)
		}
	}
}

func TestAbandonedNodesStopAfterTheyHaveLeft(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster, abandoned, recovered []*testNode){
		"unchanged": func(*testCluster, []*testNode, []*testNode) {},
		"survivor has left": func(c *testCluster, _, recovered []*testNode) {
			c.leaveThrough(recovered[1], recovered[0])
		},
		"at new addresses": func(c *testCluster, abandoned, recovered []*testNode) {
			for index, node := range abandoned {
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
				c, abandoned, recovered := recoverInPartition(t, seed, 3)
				c.leaveThrough(recovered[0], abandoned...)
				prepare(c, abandoned, recovered)
				c.world.Heal()
				c.world.RunFor(15 * time.Second)
				c.requireSeparated(abandoned, 0)
				c.waitUntilHealthy(time.Second)

				// A supervisor's restart does not let them serve again.
				c.world.Partition(listAddresses(abandoned), listAddresses(recovered))
				abandoned[0].start()
				c.world.RunFor(time.Second)
				require.ErrorIs(t, abandoned[0].failure, ErrSeparated)
			})
		})
	}
}

func TestNewNodesTakeTheArcsOfAbandonedOnesAtOnce(t *testing.T) {
	for addedCount := 1; addedCount <= 2; addedCount++ {
		c, _, _ := recoverInPartition(t, 1, addedCount)
		require.False(t, slices.ContainsFunc(c.newest.Ranges, func(current ring.Range) bool { return len(current.Voters) != 1+addedCount }))
	}
}

// The three nodes are a bare majority, so the restart also costs them their leader.
func TestRestartDoesNotLetRecoveryOfMinorityPrevail(t *testing.T) {
	for _, downtime := range []time.Duration{0, 10 * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := startHealthyCluster(t, seed, 5)
				majority, minority, restarted := c.nodes[:3], c.nodes[3:], c.nodes[seed%3]
				c.world.Partition(listAddresses(minority), listAddresses(majority))
				c.world.RunFor(20 * time.Second)
				c.recoverThrough(minority[0])
				c.world.RunFor(5 * time.Second)
				restarted.process.Kill()
				if seed%2 == 0 {
					c.world.Heal()
				}
				c.world.RunFor(downtime)
				restarted.start()
				c.world.RunFor(2 * time.Second)
				c.world.Heal()
				c.world.RunFor(time.Minute)
				require.Equal(t, listAddresses(majority), listAddresses(c.listNodes((*testNode).isRunning)))
				if downtime > 0 {
					return // The restarted replica waits for a witness, or for the operator.
				}

				// The advice outlives the leader that saw the other side.
				c.restartLeaders(15 * time.Second)
				problems := strings.Join(c.runCommand(statusCommand).Cluster.Problems, "\n")
				for _, node := range minority {
					require.Contains(t, problems, "node "+node.address+" has followed a ringkv recover")
				}
			})
		})
	}
}

func TestLostNodesThatStartTogetherDoNotStopTheirRecovery(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 5)
		lost, survivors := c.nodes[:3], c.nodes[3:]
		c.world.RunFor(20 * time.Second)
		for _, node := range lost {
			node.crash()
		}
		c.recoverThrough(survivors[0])
		for _, node := range lost {
			node.start()
		}
		c.world.RunFor(8 * time.Second)
		c.requireSeparated(lost, 0)
		c.world.RunFor(time.Minute)
		require.Equal(t, listAddresses(survivors), listAddresses(c.listNodes((*testNode).isRunning)))
	})
}

// The leader returns alone, so its side has not gone on.
func TestFormerLeaderDoesNotStopRecovery(t *testing.T) {
	for name, isPaused := range map[string]bool{"paused": true, "cut off": false} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := startHealthyCluster(t, seed, 5)
				c.world.RunFor(20 * time.Second)
				leader, followers := c.getLeader(), c.listFollowers()
				if isPaused {
					leader.process.Pause()
				} else {
					c.world.Partition([]string{leader.address}, listAddresses(followers))
				}
				followers[0].crash()
				followers[1].crash()
				c.recoverThrough(followers[2])
				c.world.Heal()
				leader.process.Resume()
				c.world.RunFor(time.Minute)
				c.requireSeparated([]*testNode{leader}, 0)
				require.Equal(t, listAddresses(followers[2:]), listAddresses(c.listNodes((*testNode).isRunning)))
			})
		})
	}
}

// No process of the majority is old enough to have an established leader of its own.
func TestRollingRestartDoesNotLetRecoveryOfMinorityPrevail(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, majority, _ := recoverInPartition(t, seed, 0)
		c.world.RunFor(10 * time.Second)
		for _, node := range majority {
			node.process.Kill()
			node.start()
			c.world.RunFor(1500 * time.Millisecond)
		}
		c.world.Heal()
		c.world.RunFor(time.Minute)
		require.Equal(t, listAddresses(majority), listAddresses(c.listNodes((*testNode).isServingClients)))
	})
}
