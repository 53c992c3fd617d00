package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/recovery"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// planRecovery returns the command that gives up cutOff and every disk that does not run, for the newest ring of the other nodes.
func (c *testCluster) planRecovery(acceptsDataLoss bool, cutOff ...*testNode) wire.Command {
	survivors := c.listNodes(func(node *testNode) bool { return node.isRunning() && !slices.Contains(cutOff, node) })
	newest := &ring.Ring{}
	for _, node := range survivors {
		if own := node.GetRing(); own != nil && own.Version > newest.Version {
			newest = own
		}
	}
	request := &wire.RecoveryRequest{ID: c.world.Random().Uint64() | 1, Incarnation: newest.Incarnation, AcceptsDataLoss: acceptsDataLoss}
	for _, member := range newest.Nodes {
		if !slices.ContainsFunc(survivors, func(node *testNode) bool { return node.disk.id == member.DiskID }) {
			request.Lost = append(request.Lost, wire.LostDisk{Node: member.ID, DiskID: member.DiskID})
		}
	}
	if acceptsDataLoss {
		for _, node := range survivors {
			request.ComparedDiskIDs = append(request.ComparedDiskIDs, node.disk.id)
		}
	}
	isIntact := func(id ring.NodeID) bool { return !placement.IsLost(newest, request.Lost, id) }
	for _, current := range newest.Ranges {
		if source := (wire.RangeSource{Epoch: current.Epoch}); acceptsDataLoss && placement.HasLostQuorum(&current, isIntact) {
			if intact := placement.FilterIDs(current.Voters, isIntact); len(intact) > 0 {
				source.Node, source.DiskID = intact[0], newest.FindNode(intact[0]).DiskID
			}
			request.Sources = append(request.Sources, source)
		}
	}
	return wire.Command{Action: wire.ActionRecover, Recovery: request}
}

// finishCommand repeats command at node until it is done or refused.
func (c *testCluster) finishCommand(node *testNode, command wire.Command) wire.CommandReply {
	c.t.Helper()
	for deadline := c.world.Now() + time.Minute; ; c.world.RunFor(100 * time.Millisecond) {
		reply := c.sendCommand(node, command)
		if reply.IsDone || reply.Status == wire.StatusInvalid {
			return reply
		}
		require.Less(c.t, c.world.Now(), deadline, reply.Message)
	}
}

func (c *testCluster) requireDone(node *testNode, command wire.Command) wire.CommandReply {
	c.t.Helper()
	reply := c.finishCommand(node, command)
	require.True(c.t, reply.IsDone, reply.Message)
	return reply
}

func (c *testCluster) requireRefusal(node *testNode, command wire.Command, refusal wire.RecoveryRefusal, message string) {
	c.t.Helper()
	reply := c.finishCommand(node, command)
	require.Equal(c.t, wire.StatusInvalid, reply.Status)
	require.Equal(c.t, refusal, reply.RecoveryRefusal, reply.Message)
	require.Contains(c.t, reply.Message, message)
}

func newResumeCommand(node *testNode) wire.Command {
	return wire.Command{Action: wire.ActionResume, Recovery: &wire.RecoveryRequest{ID: node.GetRing().Recovery.ID}}
}

// recoverThrough starts a new incarnation at node, resumes it, and returns the request.
func (c *testCluster) recoverThrough(node *testNode, cutOff ...*testNode) *wire.RecoveryRequest {
	c.t.Helper()
	command := c.planRecovery(true, cutOff...)
	c.requireDone(node, command)
	if !node.isServing() {
		node = c.getLeader()
	}
	c.requireDone(node, newResumeCommand(node))
	return command.Recovery
}

func (n *testNode) isServing() bool { return n.isRunning() && n.controller.DescribeStop() == "" }

// requireRetired checks that each of nodes has stopped, and still has its disk ID and a ring of incarnation.
func (c *testCluster) requireRetired(nodes []*testNode, incarnation uint64) {
	c.t.Helper()
	for _, node := range nodes {
		require.True(c.t, node.isRunning(), node.address)
		require.Contains(c.t, node.controller.DescribeStop(), recovery.RetiredReason, node.address)
		require.Zero(c.t, node.invalidationCount)
		require.Equal(c.t, incarnation, node.GetRing().Incarnation)
		require.NotNil(c.t, node.GetRing().FindNodeByDisk(node.disk.id))
	}
}

// replaceRetiredDisks starts each node that a recovery has stopped with an empty directory.
func (c *testCluster) replaceRetiredDisks() {
	for _, node := range c.listNodes(func(node *testNode) bool { return node.isRunning() && !node.isServing() }) {
		node.crash()
		node.wipeDisk()
		node.start()
	}
}

func TestRecoveryRefusesAPlanThatContradictsTheSurvey(t *testing.T) {
	c := startHealthyCluster(t, 1, 5)
	receiver, dead := c.nodes[0], c.nodes[1:3]
	c.requireRefusal(receiver, c.planRecovery(true, c.nodes[4]), 0, c.nodes[4].address+" is not lost")
	incomplete := c.planRecovery(true)
	c.killNodes(dead...)
	c.requireRefusal(receiver, incomplete, 0, dead[0].address+", "+dead[1].address+" does not answer")
	c.requireRefusal(receiver, c.planRecovery(false), wire.RecoveryNeedsDataLoss, "only the lost disks had")
	for message, edit := range map[string]func(*wire.RecoveryRequest){
		"has no source":      func(request *wire.RecoveryRequest) { request.Sources = nil },
		"has changed":        func(request *wire.RecoveryRequest) { request.Sources[0].DiskID++ },
		"is for incarnation": func(request *wire.RecoveryRequest) { request.Incarnation++ },
	} {
		command := c.planRecovery(true)
		edit(command.Recovery)
		c.requireRefusal(receiver, command, wire.RecoveryPlanOutdated, message)
	}
	c.requireRefusal(receiver, wire.Command{Action: wire.ActionRecover}, 0, "needs a recovery")
	dryRun := c.planRecovery(true)
	dryRun.Recovery.IsDryRun = true
	require.True(t, c.requireDone(receiver, dryRun).Recovery.IsWriterTableExact)

	require.Len(t, c.listNodes((*testNode).isServing), 3)
	startNodes(dead...)
	require.EqualValues(t, 1, c.waitUntilHealthy(15*time.Second).Incarnation)
}

// The request with the token is delayed past the end of its command.
func TestUnusedRecoveryTokenExpires(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	c.killNodes(c.nodes[1:]...)
	command := c.planRecovery(true)
	command.Token = c.sendAttempt(c.nodes[0], command).Token
	c.world.RunFor(recovery.ProcessTimeLifetimeMultiple * c.nodes[0].controller.config.DemoteAfter)
	require.NotZero(t, c.sendAttempt(c.nodes[0], command).Token)
	c.world.RunFor(5 * time.Second)
	require.True(t, c.nodes[0].isServing())
	require.EqualValues(t, 1, c.newest.Incarnation)
}

func TestResumeWaitsForTheWithheldKeysAndTheLostNodes(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.killNodes(lost...)
	command := c.planRecovery(true)
	command.Recovery.HasWithheldKeys = true
	c.requireDone(survivor, command)
	c.requireProblem("run ringkv resume")
	c.requireRefusal(survivor, newResumeCommand(survivor), 0, "withheld keys")
	confirmation := wire.Command{Action: wire.ActionConfirmWithheldDeletes, Recovery: &wire.RecoveryRequest{ID: command.Recovery.ID + 1}}
	c.requireRefusal(survivor, confirmation, 0, "not the cluster's last one")
	confirmation.Recovery = command.Recovery
	c.requireDone(survivor, confirmation)

	// The operator may yet prefer these nodes.
	startNodes(lost...)
	c.world.RunFor(20 * time.Second)
	require.Equal(t, c.nodes, c.listNodes((*testNode).isServing))
	c.requireRefusal(survivor, newResumeCommand(survivor), 0, lost[0].address+" and "+lost[1].address)

	c.killNodes(lost...)
	c.requireDone(survivor, newResumeCommand(survivor))
	startNodes(lost...)
	c.world.RunFor(5 * time.Second)
	c.requireRetired(lost, 1)
	require.False(t, survivor.GetRing().Recovery.IsHeld)
}

// The node that runs the command dies after each step in turn, and returns after a second command has given it up too.
func TestInterruptedRecoveryNeverReplacesALaterOne(t *testing.T) {
	hasFormed, hasSealed := false, false
	for step := range 60 {
		c := startHealthyCluster(t, uint64(step), 6)
		first, second := c.nodes[0], c.nodes[1]
		c.killNodes(c.nodes[4:]...)
		command := c.planRecovery(true)
		command.Token = c.sendAttempt(first, command).Token
		c.startCommand(first, command, func(wire.CommandReply) {})
		c.world.RunUntil(5*time.Second, func() bool { return !first.isServing() })
		c.world.RunFor(time.Duration(step) * 200 * time.Microsecond)
		hasFormed, hasSealed = hasFormed || first.controller.member.HasNewGroup(), hasSealed || !second.isServing()
		c.killNodes(first)
		c.recoverThrough(second)
		incarnation := second.GetRing().Incarnation
		first.start()
		c.world.RunFor(20 * time.Second)
		require.Equal(t, c.nodes[1:4], c.listNodes((*testNode).isServing), "step %d", step)
		require.Equal(t, incarnation, second.GetRing().Incarnation, "step %d", step)
	}
	require.True(t, hasFormed && hasSealed)
}

func TestLosslessRecoveryEndsTheWaitsAfterAPowerLoss(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		runSeeds(t, func(t *testing.T, seed uint64) {
			c, survivor, _, lost := startClusterOfThree(t, seed)
			epoch := c.openWriter("zone")
			c.killNodes(c.nodes...)
			original := lost.durableDisk.clone()
			startNodes(c.listNodes(func(node *testNode) bool { return node != lost })...)
			c.requireNoLeader()
			if isWiped {
				lost.wipeDisk()
				lost.start()
			}
			command := c.planRecovery(false)
			c.requireDone(survivor, command)
			c.requireDone(survivor, command)
			require.True(t, survivor.skipsDiskVerification)
			require.True(t, c.repeatUntilDone(newConditionalOpen(epoch)).IsDone)
			require.Equal(t, epoch+2, c.openWriter("zone"))
			if !isWiped {
				lost.wipeDisk()
				lost.start()
			}
			require.Nil(t, c.waitUntilHealthy(20*time.Second).Recovery)

			// The volume was only unmounted.
			lost.crash()
			lost.durableDisk = original
			lost.start()
			c.world.RunFor(5 * time.Second)
			c.requireRetired([]*testNode{lost}, 1)
		})
	}
}

// The lost node may have worked with the survivor that excludes the other.
func TestLosslessRecoveryEndsNoExclusion(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, survivor, lost := startClusterOfThree(t, seed)
		c.killNodes(excluded)
		epoch := c.openWriter("zone")
		c.killNodes(survivor, lost)
		startNodes(survivor, excluded)
		c.world.RunFor(5 * time.Second)
		c.requireRefusal(excluded, c.planRecovery(false), wire.RecoveryNeedsDataLoss, "has excluded the others")
		require.False(t, survivor.skipsDiskVerification)
		require.Empty(t, c.recoverThrough(excluded).Sources)
		c.repeatUntilDone(newConditionalOpen(epoch))
	})
}

func TestLosslessRecoveryNeedsAControllerMajority(t *testing.T) {
	for seed := range uint64(20) {
		c := startHealthyCluster(t, seed, 30)
		c.killNodes(append(c.listFollowers()[:2], c.getLeader())...)
		if len(c.planRecovery(true).Recovery.Sources) == 0 {
			c.requireRefusal(c.chooseRunningNode(), c.planRecovery(false), wire.RecoveryNeedsDataLoss, "too few are left")
			return
		}
	}
	t.Fatal("in every seed, a range has lost its quorum too")
}

func TestNewNodesTakeTheArcsOfRetiredOnesAtOnce(t *testing.T) {
	for addedCount := 1; addedCount <= 2; addedCount++ {
		c, _, _ := recoverInPartition(t, 1, addedCount)
		require.False(t, slices.ContainsFunc(c.newest.Ranges, func(current ring.Range) bool { return len(current.Voters) != 1+addedCount }))
	}
}

func TestRecoveryRefusesANodeOfAnEarlierRelease(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	c.world.OnSend = func(from, _ string, message wire.Message) {
		if reply, isReply := message.(*wire.InspectReply); isReply && from == c.nodes[1].address {
			reply.Recovery = nil
		}
	}
	for _, acceptsDataLoss := range []bool{false, true} {
		c.requireRefusal(c.nodes[0], c.planRecovery(acceptsDataLoss), 0, fmt.Sprintf("node %s runs an earlier release", c.nodes[1].address))
	}
}
