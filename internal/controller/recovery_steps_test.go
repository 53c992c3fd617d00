package controller

import (
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/recovery"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// sendRecoveryStep returns the report of node, or nil if none arrives within a second.
func (c *testCluster) sendRecoveryStep(node *testNode, step wire.RecoveryStep) (report *wire.RecoveryReport) {
	caller := rpc.NewCaller(&env.Config{Loop: c.operator, Network: c.operator}, nil)
	isDone := false
	rpc.Call(caller, node.address, &wire.Inspect{RingVersion: node.GetRing().Version, Recovery: &step}, time.Second, func(reply *wire.InspectReply, err error) {
		if isDone = true; err == nil {
			report = reply.Recovery
		}
	})
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return isDone }))
	return report
}

// newSealStep surveys node, and returns the step that seals it.
func (c *testCluster) newSealStep(node *testNode) wire.RecoveryStep {
	return wire.RecoveryStep{SurveyedAt: c.sendRecoveryStep(node, wire.RecoveryStep{}).Time, SealVersion: ring.GetNextGroupVersion(node.GetRing().Version, 1)}
}

func TestDelayedRecoveryStepTakesNoEffect(t *testing.T) {
	for name, delayStep := range map[string]func(*testCluster, *testNode){
		"past its lifetime": func(c *testCluster, node *testNode) {
			c.world.RunFor(recovery.ProcessTimeLifetimeMultiple * node.controller.config.DemoteAfter)
		},
		"past a restart": func(_ *testCluster, node *testNode) { node.crash(); node.start() },
	} {
		c := startHealthyCluster(t, 1, 3)
		node := c.listFollowers()[0]
		step := c.newSealStep(node)
		step.TrustsDisk = true
		delayStep(c, node)
		require.False(t, c.sendRecoveryStep(node, step).IsApplied, name)
		require.True(t, node.isServing(), name)
		require.False(t, node.skipsDiskVerification, name)
	}
}

func TestSealIsReportedOnlyOnceItIsDurable(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	node := c.listFollowers()[0]
	step := c.newSealStep(node)
	node.isDiskStalled = true
	require.Nil(t, c.sendRecoveryStep(node, step))
	require.False(t, node.isServing())
}

func TestStopOfALostNodeSurvivesAPowerLoss(t *testing.T) {
	c := startHealthyCluster(t, 1, 4)
	node := c.listNodes(func(node *testNode) bool { return !node.hasReplica() })[0]
	node.process.After(0, func() { node.controller.participant.StopAsRetired(node.GetRing().Version) })
	c.world.RunFor(100 * time.Millisecond)
	node.process.PowerOff()
	node.start()
	require.False(t, node.isServing())
}

// The new incarnation starts from the logs that the seals have reported, and would lack a later commit.
func TestSealedReplicasCommitNothing(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := startHealthyCluster(t, 1, 3)
		c.world.RunFor(3 * time.Second)
		leader := c.getLeader()
		for _, follower := range c.listFollowers() {
			require.True(t, c.sendRecoveryStep(follower, c.newSealStep(follower)).IsApplied)
			if isRestarted {
				follower.crash()
				follower.start()
			}
		}
		for range 3 {
			require.Zero(t, c.sendCommand(leader, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}).Epoch, "isRestarted %v", isRestarted)
			c.world.RunFor(2 * time.Second)
		}
	}
}

// The former leader has logged many opens and queries alone. The other two have then committed a retirement in a later term.
func TestRecoveryPrefersALaterTermToALongerLog(t *testing.T) {
	c := startClusterWithZone(t, 3)
	former, followers := c.getLeader(), c.listFollowers()
	c.world.Partition([]string{former.address}, listAddresses(followers))
	for range 50 {
		// Opens share entries, while each list has its own.
		c.startCommand(former, wire.Command{Action: wire.ActionOpenWriter, Name: "zone"}, func(wire.CommandReply) {})
		c.startCommand(former, wire.Command{Action: wire.ActionListAdoptions}, func(wire.CommandReply) {})
	}
	c.world.RunFor(5 * time.Second)
	c.requireDone(followers[0], zoneCommands["retirement"])
	require.Greater(t, former.getProbe().Header.LastIndex, followers[0].getProbe().Header.LastIndex)
	c.killNodes(c.nodes...)
	c.world.Heal()
	startNodes(former, followers[0])
	c.recoverThrough(former)
	require.True(t, c.newest.Recovery.IsWriterTableExact())
	c.requireFenced(wire.Command{Action: wire.ActionOpenWriter, Name: "zone"})
}
