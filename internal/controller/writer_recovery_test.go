package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// zoneEpoch is the epoch of the name "zone" after startClusterWithZone.
const zoneEpoch = 2

func startClusterWithZone(t *testing.T, nodeCount int) *testCluster {
	t.Helper()
	c := startHealthyCluster(t, 1, nodeCount)
	c.world.RunFor(3 * time.Second)
	c.openWriter("adopter")
	require.EqualValues(t, zoneEpoch, c.openWriter("zone"))
	c.world.RunFor(time.Second)
	return c
}

func newConditionalOpen(epoch uint64) wire.Command {
	return wire.Command{Action: wire.ActionOpenWriter, Name: "zone", ExpectedEpoch: &epoch}
}

func newZoneAdoption(epoch, adopterEpoch uint64) wire.Command {
	return wire.Command{Action: wire.ActionAdopt, Name: "zone", ExpectedEpoch: &epoch, Writer: record.Writer{Name: "adopter", Epoch: adopterEpoch}}
}

// zoneCommands has each command that changes the name "zone" after startClusterWithZone.
var zoneCommands = map[string]wire.Command{
	"open":       {Action: wire.ActionOpenWriter, Name: "zone", OpenID: 1, Lease: time.Hour},
	"adoption":   newZoneAdoption(zoneEpoch, 1),
	"retirement": {Action: wire.ActionRetireWriter, Name: "zone"},
	"close":      {Action: wire.ActionCloseWriter, Writer: record.Writer{Name: "zone", Epoch: zoneEpoch}, IsStopped: true},
}

func (c *testCluster) describeZone() wire.WriterEvent {
	c.t.Helper()
	events := c.repeatUntilDone(wire.Command{Action: wire.ActionWatchWriters, Name: "zone"}).Events
	require.Len(c.t, events, 1)
	return events[0]
}

func (c *testCluster) requireFenced(command wire.Command) {
	c.t.Helper()
	require.Equal(c.t, wire.StatusFenced, c.sendCommand(c.getLeader(), command).Status)
}

func TestRecoveryKeepsEveryWriterCommandThatAFollowerOnlyLogged(t *testing.T) {
	expectedEvents := map[string]wire.WriterEvent{
		"open":       {Name: "zone", Epoch: zoneEpoch + 1, State: wire.WriterRecovered},
		"adoption":   {Name: "zone", Epoch: zoneEpoch, State: wire.WriterAdopted},
		"retirement": {Name: "zone", Epoch: zoneEpoch + 1, State: wire.WriterClosed},
		"close":      {Name: "zone", Epoch: zoneEpoch, State: wire.WriterClosed},
	}
	for name, command := range zoneCommands {
		// Both followers have the same applied index, so only the end of the log tells them apart.
		for followerIndex := range 2 {
			t.Run(name, func(t *testing.T) {
				c := startClusterWithZone(t, 3)
				leader, follower, stale := c.getLeader(), c.listFollowers()[followerIndex], c.listFollowers()[1-followerIndex]
				stale.process.PowerOff()
				require.True(t, c.sendCommand(leader, command).IsDone)
				expected := leader.controller.member.GetState().Clone()
				leader.process.PowerOff()
				follower.process.PowerOff()
				startNodes(follower, stale)
				c.world.RunFor(8 * time.Second)
				require.NotEqual(t, expected.Writers.Get("zone").Describe("zone"), follower.controller.member.GetState().Writers.Get("zone").Describe("zone"))

				c.recoverThrough(stale)
				require.True(t, c.newest.Recovery.IsWriterTableExact())
				require.Equal(t, expectedEvents[name], c.describeZone())
				require.Equal(t, expected.Adoptions, c.getLeader().controller.member.GetState().Adoptions)
				require.Equal(t, name == "close", c.sendCommand(stale, newConditionalOpen(zoneEpoch)).IsDone)
			})
		}
	}
}

// recoverWithoutCommand confirms command while one node is off, and then recovers from that node alone.
func (c *testCluster) recoverWithoutCommand(command wire.Command) wire.CommandReply {
	c.t.Helper()
	survivor := c.listFollowers()[0]
	survivor.process.PowerOff()
	reply := c.repeatUntilDone(command)
	c.killNodes(c.listNodes((*testNode).isRunning)...)
	survivor.start()
	c.recoverThrough(survivor)
	return reply
}

func TestNoEarlierEpochIsReopenedOrAdoptedWhicheverCommandWasLost(t *testing.T) {
	for name, command := range zoneCommands {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithZone(t, 3)
			c.recoverWithoutCommand(command)
			adopterEpoch := c.openWriter("adopter")
			for epoch := uint64(zoneEpoch); epoch <= zoneEpoch+2; epoch++ {
				c.requireFenced(newConditionalOpen(epoch))
				c.requireFenced(newZoneAdoption(epoch, adopterEpoch))
				c.requireFenced(wire.Command{Action: wire.ActionRenewLease, Writer: record.Writer{Name: "zone", Epoch: epoch}})
			}
			c.world.RunFor(2 * writers.RecoveredLeaseDelay)
			require.Equal(t, wire.WriterEvent{Name: "zone", Epoch: zoneEpoch, State: wire.WriterRecovered}, c.describeZone())
			require.False(t, c.repeatUntilDone(wire.Command{Action: wire.ActionListWriters}).Writers[1].NeedsClose)

			// A later recovery that loses nothing makes those epochs no more certain.
			c.recoverThrough(c.getLeader())
			require.True(t, c.newest.Recovery.IsWriterTableExact())
			c.requireFenced(newConditionalOpen(zoneEpoch))
			require.Greater(t, c.openWriter("zone"), c.newest.Incarnation)
		})
	}
}

func TestRetirementCanBeRepeatedDuringTheHold(t *testing.T) {
	c := startClusterWithZone(t, 3)
	survivor := c.listFollowers()[0]
	survivor.process.PowerOff()
	c.repeatUntilDone(zoneCommands["retirement"])
	c.killNodes(c.listNodes((*testNode).isRunning)...)
	survivor.start()
	require.False(t, c.requireDone(survivor, c.planRecovery(true)).Recovery.IsWriterTableExact)
	c.repeatUntilDone(zoneCommands["retirement"])
	c.requireDone(survivor, newResumeCommand(survivor))
	c.requireFenced(wire.Command{Action: wire.ActionOpenWriter, Name: "zone"})
}

func (c *testCluster) acceptAnyEpoch() {
	command := newResumeCommand(c.getLeader())
	command.AcceptsAnyEpoch = true
	c.requireDone(c.getLeader(), command)
}

func TestAnyEpochReopensALostEpochOnce(t *testing.T) {
	c := startClusterWithZone(t, 3)
	lostEpoch := c.recoverWithoutCommand(zoneCommands["open"]).Epoch
	c.acceptAnyEpoch()
	c.requireFenced(newConditionalOpen(zoneEpoch - 1))
	c.repeatUntilDone(newConditionalOpen(lostEpoch))
	c.requireFenced(newConditionalOpen(lostEpoch))
	c.requireFenced(newConditionalOpen(lostEpoch + 1))
}

func TestAnyEpochAdoptsTheKeysOfLostEpochsOnce(t *testing.T) {
	c := startClusterWithZone(t, 3)
	lostEpoch := c.recoverWithoutCommand(zoneCommands["open"]).Epoch
	c.acceptAnyEpoch()
	adoption := newZoneAdoption(zoneEpoch, c.openWriter("adopter"))
	for range 2 {
		require.Equal(t, "adopter", c.repeatUntilDone(adoption).Adoptions.ResolveOwner(record.Writer{Name: "zone", Epoch: lostEpoch}))
	}
	for _, epoch := range []uint64{zoneEpoch, lostEpoch} {
		c.requireFenced(wire.Command{Action: wire.ActionAdopt, Name: "zone", ExpectedEpoch: &epoch, Writer: record.Writer{Name: "rival", Epoch: c.openWriter("rival")}})
		c.requireFenced(newConditionalOpen(epoch))
	}
}

func TestStoppedWriterReopensAfterRecoveryWithoutReplicaOnlyWithAnyEpoch(t *testing.T) {
	c := startClusterWithZone(t, 8)
	c.repeatUntilDone(zoneCommands["close"])
	c.killNodes(append(c.listFollowers(), c.getLeader())...)
	dryRun := c.planRecovery(true)
	dryRun.Recovery.IsDryRun = true
	require.Equal(t, wire.RecoveryResult{LosesWriterTable: true}, c.requireDone(c.chooseRunningNode(), dryRun).Recovery)
	c.recoverThrough(c.chooseRunningNode())
	require.EqualValues(t, wire.FormatVersion, c.getLeader().controller.member.GetState().FormatVersion)
	c.requireFenced(newConditionalOpen(zoneEpoch))
	c.acceptAnyEpoch()
	c.repeatUntilDone(newConditionalOpen(zoneEpoch))
}

func TestRecoveredLeaseRestartsFiveMinutesAfterResume(t *testing.T) {
	const lease = 20 * time.Second
	c := startClusterWithZone(t, 3)
	epoch := c.repeatUntilDone(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", Lease: lease}).Epoch
	c.requireDone(c.nodes[0], c.planRecovery(true))
	c.world.RunFor(2 * writers.RecoveredLeaseDelay)

	// Neither an import nor the close of the ended writer changes the state.
	c.repeatUntilDone(wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: "zone", Epoch: epoch}, IsStopped: true})
	toolEpoch := c.repeatUntilDone(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", Guard: &wire.OpenGuard{SeenEpoch: epoch, IsTool: true}}).Epoch
	c.repeatUntilDone(wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: "zone", Epoch: toolEpoch}})
	c.requireDone(c.nodes[0], newResumeCommand(c.nodes[0]))
	c.world.RunFor(writers.RecoveredLeaseDelay + lease - time.Second)
	require.Equal(t, wire.WriterEvent{Name: "zone", Epoch: toolEpoch, State: wire.WriterRecovered}, c.describeZone())
	c.world.RunFor(3 * time.Second)
	require.Equal(t, wire.WriterEvent{Name: "zone", Epoch: toolEpoch, State: wire.WriterLeaseLapsed}, c.describeZone())
	c.repeatUntilDone(newConditionalOpen(epoch))
}

func TestReopenedNameIsNoLongerRecovered(t *testing.T) {
	c := startClusterWithZone(t, 3)
	c.recoverThrough(c.nodes[0])
	reopened := record.Writer{Name: "zone", Epoch: c.repeatUntilDone(newConditionalOpen(zoneEpoch)).Epoch}
	require.Equal(t, wire.WriterEvent{Name: "zone", Epoch: reopened.Epoch, IsAlive: true}, c.describeZone())
	require.True(t, c.repeatUntilDone(wire.Command{Action: wire.ActionRenewLease, Writer: reopened}).ArePredecessorsStopped)
	c.repeatUntilDone(wire.Command{Action: wire.ActionCloseWriter, Writer: reopened})
	require.Equal(t, wire.WriterClosed, c.describeZone().State)
}
