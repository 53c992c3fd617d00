package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// unmountVolumes restarts nodes together, on empty disks.
func unmountVolumes(nodes []*testNode) {
	for _, node := range nodes {
		node.process.Kill()
		node.wipeDisk()
	}
	for _, node := range nodes {
		node.start()
	}
}

// runSecondInit repeats a new init of nodes until it is refused or has formed a cluster.
func (c *testCluster) runSecondInit(nodes []*testNode) (reply wire.CommandReply) {
	command := wire.Command{Action: wire.ActionInit, ClusterID: testClusterID + 1, Addresses: listAddresses(nodes), MinUptime: time.Second}
	require.True(c.t, c.world.RunUntil(time.Second, func() bool { return nodes[0].controller.isStarted }))
	for attemptCount := 0; !reply.IsDone && reply.Status != wire.StatusInvalid; attemptCount++ {
		require.Less(c.t, attemptCount, 100, reply.Message)
		reply = c.sendCommand(nodes[0], command)
		c.world.RunFor(100 * time.Millisecond)
	}
	return reply
}

func TestResumedInitIsRefusedOnOtherDisks(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	command := c.newInitCommand()
	command.Token = c.sendAttempt(c.nodes[0], command).Token
	c.repeatUntilDone(command)
	unmountVolumes(c.nodes)
	c.world.RunFor(time.Second)
	require.Equal(t, wire.StatusInvalid, c.sendCommand(c.nodes[0], command).Status)
	require.Zero(t, c.nodes[0].controller.member.GetClusterID())
}

func TestInitIsRefusedBesideRunningMembers(t *testing.T) {
	for name, isListedInJoin := range map[string]bool{"found by --join": true, "looking for its leader": false} {
		t.Run(name, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 4)
			founders, member := c.nodes[:3], c.nodes[3]
			if isListedInJoin {
				founders[0].joinAddresses = []string{member.address}
				c.world.HoldMessages(func(from, _ string, message wire.Message) bool {
					_, isReply := message.(*wire.InspectReply)
					return from == member.address && !isReply
				})
			}
			unmountVolumes(founders)
			require.Contains(t, c.runSecondInit(founders).Message, "cluster 7")
			require.NoError(t, member.failure)
		})
	}
}

func TestNodeWithClusterIDIsInNoOtherCluster(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	c.nodes[2].expectedClusterID = testClusterID
	unmountVolumes(c.nodes[2:])
	c.waitUntilHealthy(10 * time.Second)

	c.nodes[1].crash()
	c.nodes[1].expectedClusterID = testClusterID + 1
	c.nodes[1].start()
	c.world.RunFor(time.Second)
	require.ErrorIs(t, c.nodes[1].failure, env.ErrRefused)
	c.nodes[1].wipeDisk()
	c.nodes[1].start()
	c.world.RunFor(10 * time.Second)
	require.ErrorIs(t, c.nodes[1].failure, env.ErrRefused)

	c.nodes[1].expectedClusterID = 0
	unmountVolumes(c.nodes)
	require.Contains(t, c.runSecondInit(c.nodes).Message, "expects it in cluster 7")
}

func TestInitFormsANewClusterWhileEveryVolumeIsUnmounted(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	unmountVolumes(c.nodes)
	require.True(t, c.runSecondInit(c.nodes).IsDone)
	require.EqualValues(t, testClusterID+1, c.nodes[0].controller.member.GetClusterID())
}

// With two of five replicas dead, every envelope is a wire.ExtendedRaftEnvelope.
func TestInitIsRefusedBesideAReplicaThatSendsOnlyRaftEnvelopes(t *testing.T) {
	c := startHealthyCluster(t, 1, 7)
	founders := append(c.listNodes(func(node *testNode) bool { return !node.hasReplica() }), c.listFollowers()[0])
	c.killNodes(founders[2], c.listFollowers()[1])
	c.world.HoldMessages(func(from, to string, message wire.Message) bool {
		return !message.Kind().IsRaft() && slices.Contains(listAddresses(founders), to) && !slices.Contains(append(listAddresses(founders), "operator"), from)
	})
	unmountVolumes(founders)
	require.Contains(t, c.runSecondInit(founders).Message, "expects it in cluster 7")
}
