package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startZoneBesideSpare returns a cluster with one node that has no replica, in which the name "zone" is open at zoneEpoch with a lease.
func startZoneBesideSpare(t *testing.T) (c *testCluster, spare *testNode) {
	t.Helper()
	c = startHealthyCluster(t, 1, 4)
	c.world.RunFor(3 * time.Second)
	c.openWriter("adopter")
	require.EqualValues(t, zoneEpoch, c.repeatUntilDone(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 9, Lease: time.Hour}).Epoch)
	c.world.RunFor(time.Second)
	return c, c.listNodes(func(node *testNode) bool { return !node.controller.GetStats().IsReplica })[0]
}

// loseMajorityBesideSpare runs change while the replica of stale is off, powers off all nodes, and starts stale and spare.
// lost is the state of the lost leader.
func (c *testCluster) loseMajorityBesideSpare(spare *testNode, change func()) (stale *testNode, lost *state) {
	c.t.Helper()
	stale, leader := c.listFollowers()[0], c.getLeader()
	stale.process.PowerOff()
	change()
	c.world.RunFor(time.Second)
	lost = leader.controller.replica.state.clone()
	for _, node := range c.listNodes((*testNode).isRunning) {
		node.process.PowerOff()
	}
	startNodes(stale, spare)
	return stale, lost
}

// recoverBesideSpare recovers after loseMajorityBesideSpare, and returns the state of the lost leader.
func (c *testCluster) recoverBesideSpare(spare *testNode, change func()) *state {
	c.t.Helper()
	stale, lost := c.loseMajorityBesideSpare(spare, change)
	require.Equal(c.t, stale.address, c.recoverThrough(spare).RestartAddress)
	return lost
}

func newZoneClose(epoch uint64) wire.Command {
	return wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: "zone", Epoch: epoch}, IsStopped: true}
}

func TestRecoveryKeepsWriterCommandsThatNoSurvivingReplicaReceived(t *testing.T) {
	open := wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 1, Lease: time.Minute}
	for name, commands := range map[string][]wire.Command{
		"open":               {open},
		"retirement":         {{Action: wire.ActionRetireWriter, Name: "zone"}},
		"adoption":           {newZoneAdoption(zoneEpoch)},
		"adoption and open":  {newZoneAdoption(zoneEpoch), open},
		"close with a lease": {newZoneClose(zoneEpoch)},
		"open and close":     {open, newZoneClose(zoneEpoch + 1)},
		"new name":           {{Action: wire.ActionRetireWriter, Name: "other"}},
		"adopted adopter": {newZoneAdoption(zoneEpoch), {Action: wire.ActionOpenWriter, Name: "other"},
			{Action: wire.ActionAdopt, Name: "adopter", ExpectedEpoch: new(uint64(1)), Writer: record.Writer{Name: "other", Epoch: zoneEpoch + 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			c, spare := startZoneBesideSpare(t)
			lost := c.recoverBesideSpare(spare, func() {
				for _, command := range commands {
					require.True(t, c.sendCommand(c.getLeader(), command).IsDone)
				}
			})
			recovered := c.getLeader().controller.replica.state
			require.Equal(t, lost.listWriters(), recovered.listWriters())
			require.Equal(t, lost.Adoptions, recovered.Adoptions)
			require.Equal(t, lost.WriterBytes, recovered.WriterBytes)
			for name, expected := range lost.Writers {
				require.Equal(t, expected.getReportedState(), recovered.Writers[name].getReportedState())
				require.Equal(t, expected.LeaseMilliseconds, recovered.Writers[name].LeaseMilliseconds)
			}
		})
	}
}

func TestEpochThatNoSurvivingReplicaReceivedLapsesAndCanBeAdopted(t *testing.T) {
	c, spare := startZoneBesideSpare(t)
	c.recoverBesideSpare(spare, func() {
		c.repeatUntilDone(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 1, Lease: 3 * time.Second})
	})
	c.world.RunFor(10 * time.Second)
	zone := c.getLeader().controller.replica.state.Writers["zone"]
	require.Equal(t, wire.WriterLeaseLapsed, zone.getReportedState())
	require.Equal(t, wire.StatusFenced, c.runCommand(newZoneAdoption(zoneEpoch)).Status)
	require.True(t, c.runCommand(newZoneAdoption(zone.Epoch)).IsDone)
}

func TestRecoveryWithoutReplicaKeepsTheHistoryFromBeforeAnEarlierRecovery(t *testing.T) {
	for _, isHistoryLocal := range []bool{true, false} {
		c := startHealthyCluster(t, 1, 11)
		c.world.RunFor(3 * time.Second)
		c.openWriter("adopter")
		c.openWriter("zone")
		c.repeatUntilDone(newZoneAdoption(zoneEpoch))
		c.repeatUntilDone(wire.Command{Action: wire.ActionRetireWriter, Name: "retired"})
		c.world.RunFor(time.Second)
		expected := c.getLeader().controller.replica.state.clone()
		survivor := c.listFollowers()[0]
		c.killNodes(append(c.listFollowers()[1:], c.getLeader())...)
		c.recoverThrough(survivor)
		c.world.RunFor(20 * time.Second)
		c.killNodes(append(c.listFollowers(), c.getLeader())...)

		// Without a replica, the survivor with the lowest ID restarts the controller.
		survivors := c.listNodes((*testNode).isRunning)
		lowest := slices.MinFunc(survivors, func(a, b *testNode) int { return cmp.Compare(a.controller.identity.Node, b.controller.identity.Node) })
		if !isHistoryLocal {
			lowest.controller.history = writerHistory{store: lowest}
		}
		reply := c.recoverThrough(lowest)
		require.True(t, reply.LosesWriters)
		require.Equal(t, lowest.address, reply.RestartAddress)
		recovered := c.getLeader().controller.replica.state
		require.Equal(t, expected.listWriters(), recovered.listWriters())
		require.Equal(t, expected.Adoptions, recovered.Adoptions)
	}
}

// editInspectReplies passes edit each reply on its way to the node at address.
func (c *testCluster) editInspectReplies(address string, edit func(*wire.InspectReply)) {
	c.world.HoldMessages(func(_, to string, message wire.Message) bool {
		if reply, isReply := message.(*wire.InspectReply); isReply && to == address {
			edit(reply)
		}
		return false
	})
}

func TestRecoveryIsRefusedIfAnEarlierReleaseWouldIgnoreTheHistory(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		c, spare := startZoneBesideSpare(t)
		stale, _ := c.loseMajorityBesideSpare(spare, func() {
			if isRetired {
				c.repeatUntilDone(wire.Command{Action: wire.ActionRetireWriter, Name: "zone"})
			}
		})
		// An earlier release does not report its last entry.
		c.editInspectReplies(spare.address, func(reply *wire.InspectReply) { reply.LastTerm, reply.LastIndex = 0, 0 })
		if c.world.RunFor(10 * time.Second); isRetired {
			reply := c.sendAttempt(spare, recoverCommand)
			require.Equal(t, wire.StatusInvalid, reply.Status)
			require.Contains(t, reply.Message, "node "+stale.address+" has the newest controller replica")
			c.world.HoldMessages(nil)
		}
		c.recoverThrough(spare)
		require.Equal(t, isRetired, c.getLeader().controller.replica.state.Writers["zone"].IsRetired)
	}
}

// The spare returns under another leader, and the recovery pulls several pages from it.
func TestRestartedNodeCatchesUpOnTheWriterHistory(t *testing.T) {
	c, spare := startZoneBesideSpare(t)
	spare.process.PowerOff()
	for index := range 200 {
		c.openWriter(fmt.Sprint(strings.Repeat("n", 200), index))
	}
	previousLeader := c.getLeader()
	c.killNodes(previousLeader)
	startNodes(previousLeader, spare)
	c.waitUntilHealthy(30 * time.Second)
	c.world.RunFor(2 * time.Second)
	require.Equal(t, c.getLeader().controller.history.changes, spare.controller.history.changes)

	expected := c.getLeader().controller.replica.state.listWriters()
	lost := c.recoverBesideSpare(spare, func() {
		for index := range 200 {
			c.openWriter(fmt.Sprint(strings.Repeat("m", 200), index))
		}
	})
	require.Len(t, lost.Writers, len(expected)+200)
	require.Equal(t, lost.listWriters(), c.getLeader().controller.replica.state.listWriters())
}

func TestWriterHistoryPassesAPathThatLosesLargeMessages(t *testing.T) {
	c, spare := startZoneBesideSpare(t)
	spare.process.PowerOff()
	for index := range 50 {
		c.openWriter(fmt.Sprint("name", index))
	}
	c.world.HoldMessages(func(_, to string, message wire.Message) bool {
		request, isInspect := message.(*wire.Inspect)
		return isInspect && to == spare.address && len(request.WriterChanges) > 1
	})
	spare.start()
	c.world.RunFor(20 * time.Second)
	require.Equal(t, c.getLeader().controller.history.changes, spare.controller.history.changes)
}

func TestWriterHistoryIsBounded(t *testing.T) {
	node := startHealthyCluster(t, 1, 3).nodes[0]
	history, data := loadWriterHistory(node), encodeJSON(strings.Repeat("x", 10_000))
	for index := range uint64(300) {
		require.True(t, history.appendChanges(wire.WriterChange{Position: wire.RaftPosition{Group: 1, Index: index}, Data: data}))
	}
	require.False(t, history.appendChanges(wire.WriterChange{Position: wire.RaftPosition{Index: 400}, Data: data}))
	require.Len(t, history.changes, maxWriterHistoryBytes/(len(data)+writerChangeOverheadBytes))
	require.Equal(t, history.changes, loadWriterHistory(node).changes)
}

func TestWriterHistoryOverridesOnlyOverwrittenEntriesOfTheLog(t *testing.T) {
	applied := newState(nil)
	applied.FormatVersion = wire.FormatVersion4
	for _, name := range []string{"first", "second", "zone"} {
		applied.applyWriterOpen(&writerChange{Name: name})
	}
	newAdoption := func(adopter string) entry {
		return entry{Adoption: &adoptionChange{Adopter: storedWriter{adopter, applied.Writers[adopter].Epoch}, Target: storedWriter{"zone", 3}}}
	}
	adopted := applied.clone()
	adopted.applyAdoption(newAdoption("first").Adoption)
	committed := []writerOutcome{{Writers: map[string]writerEntry{"zone": adopted.Writers["zone"]}, Adopter: "first"}}

	require.Equal(t, adopted.Adoptions, recoverWriters(applied, []entry{newAdoption("second")}, committed, nil).Adoptions)
	require.Equal(t, adopted.Adoptions, recoverWriters(applied, []entry{newAdoption("first")}, committed, nil).Adoptions)
	reopened := recoverWriters(applied, []entry{newAdoption("first"), {Writer: &writerChange{Name: "zone"}}}, committed, nil)
	require.Equal(t, adopted.Adoptions, reopened.Adoptions)
	require.True(t, reopened.Writers["zone"].isOpen())
}
