package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func (n *testNode) setZoneFence(epoch uint64, isAnnounced bool) {
	n.fences = map[string]wire.WriterFence{"zone": {Writer: record.Writer{Name: "zone", Epoch: epoch}, IsAnnounced: isAnnounced}}
}

func newConditionalOpen(epoch uint64) wire.Command {
	return wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 1, ExpectedEpoch: &epoch, Guard: &wire.OpenGuard{SeenEpoch: epoch}}
}

// newZoneAdoption is for a cluster whose first open was that of the name "adopter".
func newZoneAdoption(epoch uint64) wire.Command {
	return wire.Command{Action: wire.ActionAdopt, Name: "zone", ExpectedEpoch: &epoch, Writer: record.Writer{Name: "adopter", Epoch: 1}}
}

// zoneEpoch is the epoch of the name "zone" after startClusterWithZone.
const zoneEpoch = 2

func startClusterWithZone(t *testing.T) *testCluster {
	t.Helper()
	c := startHealthyCluster(t, 1, 3)
	c.world.RunFor(3 * time.Second)
	c.openWriter("adopter")
	require.EqualValues(t, zoneEpoch, c.openWriter("zone"))
	c.world.RunFor(time.Second)
	return c
}

func TestRecoveryKeepsEveryWriterCommandThatAFollowerOnlyLogged(t *testing.T) {
	for name, command := range map[string]wire.Command{
		"open":       {Action: wire.ActionOpenWriter, Name: "zone", OpenID: 1, Lease: time.Hour},
		"adoption":   newZoneAdoption(zoneEpoch),
		"retirement": {Action: wire.ActionRetireWriter, Name: "zone"},
		"close":      {Action: wire.ActionCloseWriter, Writer: record.Writer{Name: "zone", Epoch: zoneEpoch}, IsStopped: true},
	} {
		// Both followers have the same applied index, so only the end of the log tells them apart.
		for followerIndex := range 2 {
			t.Run(name, func(t *testing.T) {
				c := startClusterWithZone(t)
				leader, follower, stale := c.getLeader(), c.listFollowers()[followerIndex], c.listFollowers()[1-followerIndex]
				stale.process.PowerOff()
				require.True(t, c.sendCommand(leader, command).IsDone)
				expected := leader.controller.replica.state.clone()
				leader.process.PowerOff()
				follower.process.PowerOff()
				startNodes(follower, stale)
				follower.setZoneFence(expected.Writers["zone"].Epoch, true)
				c.world.RunFor(8 * time.Second)
				require.NotEqual(t, expected.listWriters(), follower.controller.replica.state.listWriters())

				require.Equal(t, follower.address, c.recoverThrough(stale).RestartAddress)
				recovered := c.getLeader().controller.replica.state
				require.Equal(t, expected.listWriters(), recovered.listWriters())
				require.Equal(t, expected.Adoptions, recovered.Adoptions)
				require.Equal(t, expected.RecentOpens, recovered.RecentOpens)
			})
		}
	}
}

// The isolated leader logs an adoption that never commits, while the majority opens the name again.
func TestRecoveryOmitsALoggedAdoptionThatTheLostMajorityOverwrote(t *testing.T) {
	for name, test := range map[string]struct {
		fence                  uint64
		isAnnounced, isOmitted bool
	}{
		"successor with the next epoch":       {zoneEpoch + 1, true, true},
		"successor with the adoption's fence": {zoneEpoch + 2, true, true},
		"later fence from a neighbor":         {zoneEpoch + 3, false, true},
		"earlier fence":                       {zoneEpoch - 1, true, false},
		"fence of the adopter's listing":      {zoneEpoch + 1, false, false},
		"fence of the adoption":               {zoneEpoch + 2, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithZone(t)
			survivor := c.getLeader()
			for _, node := range c.listFollowers() {
				node.process.PowerOff()
			}
			require.Equal(t, wire.StatusUnavailable, c.sendCommand(survivor, newZoneAdoption(zoneEpoch)).Status)
			survivor.setZoneFence(test.fence, test.isAnnounced)
			c.recoverThrough(survivor)
			require.Equal(t, test.isOmitted, len(c.getLeader().controller.replica.state.Adoptions) == 0)
		})
	}
}

// recoverFromFollower replaces the disks of the other two nodes, and returns the leader of the recovered cluster.
func (c *testCluster) recoverFromFollower() *testNode {
	c.t.Helper()
	c.world.RunFor(time.Second)
	survivor, lost := c.listFollowers()[0], []*testNode{c.getLeader(), c.listFollowers()[1]}
	for _, node := range lost {
		node.process.PowerOff()
		node.wipeDisk()
	}
	c.recoverThrough(survivor)
	startNodes(lost...)
	c.waitUntilHealthy(30 * time.Second)
	return c.getLeader()
}

func TestFencesDecideTheEpochOfANameThatARecoveryMayHaveOutdated(t *testing.T) {
	for name, test := range map[string]struct {
		fence, acceptedEpoch, refusedEpoch uint64
		isAnnounced, isNextEpochTaken      bool
	}{
		"unchanged":                     {fence: zoneEpoch, isAnnounced: true, acceptedEpoch: zoneEpoch, refusedEpoch: zoneEpoch + 1},
		"closed":                        {fence: zoneEpoch + 1, acceptedEpoch: zoneEpoch, refusedEpoch: zoneEpoch + 1},
		"closed on an earlier release":  {fence: zoneEpoch + 1, isAnnounced: true, isNextEpochTaken: true, acceptedEpoch: zoneEpoch, refusedEpoch: zoneEpoch + 1},
		"successor with the next epoch": {fence: zoneEpoch + 1, isAnnounced: true, acceptedEpoch: zoneEpoch + 1, refusedEpoch: zoneEpoch},
		"successor with a later epoch":  {fence: zoneEpoch + 2, acceptedEpoch: zoneEpoch + 2, refusedEpoch: zoneEpoch},
	} {
		for _, newCommand := range []func(uint64) wire.Command{newConditionalOpen, newZoneAdoption} {
			t.Run(name, func(t *testing.T) {
				c := startClusterWithZone(t)
				if test.isNextEpochTaken {
					c.openWriter("other")
				}
				leader := c.recoverFromFollower()
				leader.setZoneFence(test.fence, false)
				c.listFollowers()[0].setZoneFence(test.fence, test.isAnnounced)
				require.Equal(t, wire.StatusFenced, c.sendCommand(leader, newCommand(test.refusedEpoch)).Status)
				require.True(t, c.sendCommand(leader, newCommand(test.acceptedEpoch)).IsDone)
				require.True(t, c.sendCommand(leader, newCommand(test.acceptedEpoch)).IsDone, "a repetition")
			})
		}
	}
}

func TestToolDoesNotMakeAnOutdatedEpochResumable(t *testing.T) {
	c := startClusterWithZone(t)
	leader := c.recoverFromFollower()
	leader.setZoneFence(zoneEpoch+5, true)
	open := wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 7, Guard: &wire.OpenGuard{IsTool: true}}
	open.Guard.SeenEpoch = c.sendCommand(leader, open).Epoch
	require.True(t, c.sendCommand(leader, open).IsDone)
	require.Equal(t, wire.StatusFenced, c.sendCommand(leader, newConditionalOpen(zoneEpoch)).Status)
}

func TestLostOpenUndoesNoRecordedAdoptionOrRetirement(t *testing.T) {
	c := startClusterWithZone(t)
	c.repeatUntilDone(newZoneAdoption(zoneEpoch))
	c.recoverFromFollower().setZoneFence(zoneEpoch+5, true)
	require.True(t, c.runCommand(newZoneAdoption(zoneEpoch)).IsDone)

	c = startClusterWithZone(t)
	c.repeatUntilDone(wire.Command{Action: wire.ActionRetireWriter, Name: "zone"})
	c.recoverFromFollower().setZoneFence(zoneEpoch+5, true)
	require.Equal(t, wire.StatusFenced, c.runCommand(newConditionalOpen(zoneEpoch+5)).Status)
}

func TestRestoredLeaseDoesNotHideItsSuccessor(t *testing.T) {
	c := startClusterWithZone(t)
	c.recoverFromFollower().setZoneFence(zoneEpoch+6, true)
	c.repeatUntilDone(wire.Command{Action: wire.ActionRenewLease, Writer: record.Writer{Name: "zone", Epoch: zoneEpoch + 5}, Lease: time.Hour})
	require.Equal(t, wire.StatusFenced, c.runCommand(newConditionalOpen(zoneEpoch+5)).Status)
}

func TestConditionalOpenAfterARecoveryWaitsForTheFences(t *testing.T) {
	c := startClusterWithZone(t)
	leader, open := c.recoverFromFollower(), newConditionalOpen(zoneEpoch)
	leader.lacksFences, leader.controller.getLeader().hasAllFences = true, false
	require.Equal(t, wire.StatusUnavailable, c.sendCommand(leader, open).Status, "before a barrier")
	leader.lacksFences = false
	leader.setZoneFence(c.newest.Version, true)
	require.Equal(t, wire.StatusUnavailable, c.sendCommand(leader, open).Status, "with the fence of a later leader")
	leader.setZoneFence(zoneEpoch+1, false)
	c.listFollowers()[0].process.Kill()
	require.Equal(t, wire.StatusUnavailable, c.sendCommand(leader, open).Status, "until the killed node counts as down")
	c.repeatUntilDone(open)
}

func TestNewestReplicaIsChosenByAppliedIndexBesideAnEarlierRelease(t *testing.T) {
	longest := &wire.InspectReply{AppliedIndex: 5, LastTerm: 1, LastIndex: 20}
	latest := &wire.InspectReply{AppliedIndex: 5, LastTerm: 2, LastIndex: 7}
	earlierRelease := &wire.InspectReply{AppliedIndex: 6}
	require.Same(t, latest, findNewestReplica([]inspection{{reply: longest}, {reply: latest}, {reply: &wire.InspectReply{}}}))
	require.Same(t, earlierRelease, findNewestReplica([]inspection{{reply: longest}, {reply: latest}, {reply: earlierRelease}}))
}

type inspectionDroppingConnection struct{ eventloop.Connection }

func (c inspectionDroppingConnection) Send(message wire.Message) {
	if _, isInspect := message.(*wire.Inspect); !isInspect {
		c.Connection.Send(message)
	}
}

func TestSuccessorQueryNeedsOneCompleteAnswerFromEachMember(t *testing.T) {
	c := startClusterWithZone(t)
	leader, open := c.recoverFromFollower(), newConditionalOpen(zoneEpoch)
	leader.setZoneFence(zoneEpoch+1, false)
	// As for an earlier release, only a new connection gets an answer.
	session := leader.controller.getLeader().getRecord(c.listFollowers()[0].controller.identity.Node).session
	session.connection = inspectionDroppingConnection{session.connection}
	c.redirectDials(c.listFollowers()[0], c.listFollowers()[1].address)
	require.Equal(t, wire.StatusUnavailable, c.sendCommand(leader, open).Status, "another node answers")
	c.world.ResolveAddress = nil

	member := c.listFollowers()[0]
	earlierRelease := c.world.StartProcess("earlier:1")
	responder := &testNode{cluster: c, controller: member.controller}
	responder.router.AddRouteForAll(func(connection eventloop.Connection, _ wire.Message) {
		connection.Send(&wire.InspectReply{DiskID: member.disk.id})
	}, new(wire.Inspect), new(wire.RaftEnvelope), new(wire.ExtendedRaftEnvelope), new(wire.Locate))
	earlierRelease.Listen(responder)
	c.redirectDials(member, "earlier:1")
	var statuses []wire.Status
	for range 2 {
		leader.controller.getLeader().runCommand(open, func(reply wire.CommandReply) { statuses = append(statuses, reply.Status) })
	}
	c.world.RunFor(time.Second)
	require.Equal(t, []wire.Status{wire.StatusUnavailable, wire.StatusFenced}, statuses, "a concurrent query, and an answer without fences")
}

func TestLeaderRestoresACloseThatARecoveryLost(t *testing.T) {
	for name, test := range map[string]struct {
		fence                                             uint64
		hasLease, isAnnounced, isNextEpochTaken, isClosed bool
	}{
		"running":                       {fence: zoneEpoch},
		"closed":                        {fence: zoneEpoch + 1, isClosed: true},
		"closed on an earlier release":  {fence: zoneEpoch + 1, isAnnounced: true, isNextEpochTaken: true, isClosed: true},
		"closed or lapsed":              {fence: zoneEpoch + 1, hasLease: true},
		"successor with the next epoch": {fence: zoneEpoch + 1, isAnnounced: true},
		"successor with a later epoch":  {fence: zoneEpoch + 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 3)
			c.world.RunFor(3 * time.Second)
			c.openWriter("adopter")
			open := wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 9}
			if test.hasLease {
				open.Lease = time.Hour
			}
			require.EqualValues(t, zoneEpoch, c.repeatUntilDone(open).Epoch)
			if test.isNextEpochTaken {
				c.openWriter("other")
			}
			for _, node := range c.nodes {
				node.lacksFences = true
			}
			leader := c.recoverFromFollower()
			leader.setZoneFence(test.fence, false)
			c.listFollowers()[0].setZoneFence(test.fence, test.isAnnounced)
			// The first queries fail, until this node counts as down.
			c.listFollowers()[1].process.Kill()
			for _, node := range c.nodes {
				node.lacksFences = false
			}
			c.world.RunFor(10 * time.Second)
			require.Equal(t, test.isClosed, leader.controller.replica.state.Writers["zone"].State == wire.WriterClosed)
		})
	}
}

func TestSuccessorStaysOpenAfterARecoveryByAnEarlierRelease(t *testing.T) {
	c := startClusterWithZone(t)
	for _, node := range c.nodes {
		node.lacksFences = true
	}
	leader := c.recoverFromFollower()
	zone := leader.controller.replica.state.Writers["zone"]
	zone.MayHaveSuccessor = false
	leader.controller.replica.state.Writers["zone"] = zone
	for _, node := range c.nodes {
		node.setZoneFence(zoneEpoch+1, true)
		node.lacksFences = false
	}
	c.world.RunFor(10 * time.Second)
	require.True(t, leader.controller.replica.state.Writers["zone"].isOpen())
}

// recoverWithLapsedZone returns a recovered cluster in whose table zoneEpoch has lapsed, while every node has fence.
func recoverWithLapsedZone(t *testing.T, fence uint64, isAnnounced bool) *testCluster {
	t.Helper()
	c := startHealthyCluster(t, 1, 3)
	c.world.RunFor(3 * time.Second)
	c.openWriter("adopter")
	require.EqualValues(t, zoneEpoch, c.repeatUntilDone(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 9, Lease: time.Second}).Epoch)
	c.world.RunFor(3 * time.Second)
	c.recoverFromFollower()
	for _, node := range c.nodes {
		node.setZoneFence(fence, isAnnounced)
	}
	return c
}

// getZoneAfterRefusal returns the entry of the name "zone" one second after the leader has refused command.
func (c *testCluster) getZoneAfterRefusal(command wire.Command) writerEntry {
	c.t.Helper()
	require.Equal(c.t, wire.StatusFenced, c.sendCommand(c.getLeader(), command).Status)
	c.world.RunFor(time.Second)
	return c.getLeader().controller.replica.state.Writers["zone"]
}

// The fence is that of a lost adoption or, if it is announced, of a lost open. It may also be that of a running writer that no member has heard.
func TestReportedEpochCanBeAdoptedAfterARecoveryLostAnOpen(t *testing.T) {
	const fence = zoneEpoch + 2
	for _, isAnnounced := range []bool{false, true} {
		c := recoverWithLapsedZone(t, fence, isAnnounced)
		require.EqualValues(t, zoneEpoch, c.getZoneAfterRefusal(newConditionalOpen(zoneEpoch)).Epoch)
		zone := c.getZoneAfterRefusal(newZoneAdoption(zoneEpoch))
		require.EqualValues(t, fence, zone.Epoch)
		require.Zero(t, zone.getFence(), "the refused adoption fenced an epoch")
		require.True(t, c.runCommand(newZoneAdoption(zone.Epoch)).IsDone)
	}
}

// The fence is that of a lost adoption. A takeover loop waits for a lapse, and so never adopts the name again.
func TestNameWhoseAdoptionARecoveryLostIsNotReportedAsAlive(t *testing.T) {
	zone := recoverWithLapsedZone(t, zoneEpoch+2, false).getZoneAfterRefusal(newZoneAdoption(zoneEpoch))
	knownissue.Expect(t, "reported as alive", func(t require.TestingT) {
		require.NotEqual(t, wire.WriterAlive, zone.getReportedState(), "the ended name is reported as alive")
	})
}

func TestRefusedAdoptionOffersNoEpochThatFencesARunningWriter(t *testing.T) {
	const runningEpoch = zoneEpoch + 2
	for _, isAnnounced := range []bool{false, true} {
		c := recoverWithLapsedZone(t, runningEpoch, isAnnounced)
		for _, epoch := range []uint64{zoneEpoch, runningEpoch - 1} {
			c.getZoneAfterRefusal(newZoneAdoption(epoch))
			c.world.RunFor(time.Minute)
			zone := c.getLeader().controller.replica.state.Writers["zone"]
			require.EqualValues(t, runningEpoch, zone.Epoch)
			require.Equal(t, wire.WriterAlive, zone.getReportedState())
		}
	}
}

// A lapse of zoneEpoch leaves the same fence.
func TestAdoptionFencesNoSuccessorThatNoSurvivorHasHeard(t *testing.T) {
	const runningEpoch = zoneEpoch + 1
	reply := recoverWithLapsedZone(t, runningEpoch, false).runCommand(newZoneAdoption(zoneEpoch))
	knownissue.Expect(t, "was adopted", func(t require.TestingT) { require.False(t, reply.IsDone, "the outdated epoch was adopted") })
}

func TestConditionalOpenAfterARecoveryEndsBesideAnUnreachableMember(t *testing.T) {
	for isAnnounced, expected := range map[bool]wire.Status{false: wire.StatusOK, true: wire.StatusFenced} {
		c := startClusterWithZone(t)
		leader := c.recoverFromFollower()
		leader.setZoneFence(zoneEpoch+1, false)
		c.listFollowers()[0].setZoneFence(zoneEpoch+1, isAnnounced)
		c.redirectDials(c.listFollowers()[0], "unused:1")
		c.world.RunFor(20 * time.Second)
		require.Equal(t, expected, c.sendCommand(leader, newConditionalOpen(zoneEpoch)).Status)
	}
}

// removeSuccessorMarks leaves the replicas as a recovery by an earlier release does.
func (c *testCluster) removeSuccessorMarks() {
	for _, node := range c.nodes {
		applied := node.controller.replica.state
		zone := applied.Writers["zone"]
		zone.MayHaveSuccessor, applied.AreSuccessorsMarked = false, false
		applied.Writers["zone"] = zone
	}
}

// earlierRecovery describes what surrounds a recovery by an earlier release, which has also stored the fence zoneEpoch+1 on every node.
type earlierRecovery struct {
	// isNextEpochTaken gives zoneEpoch+1 to another name, which is then opened again.
	isNextEpochTaken, isRecoveredAgain, hasEvictedRecentOpens bool
	// isZoneOpen opens zoneEpoch without a lease.
	isZoneOpen bool
}

// startCluster returns the recovered cluster, in which zoneEpoch has lapsed unless isZoneOpen.
func (r earlierRecovery) startCluster(t *testing.T) *testCluster {
	t.Helper()
	c := startHealthyCluster(t, 1, 3)
	c.world.RunFor(3 * time.Second)
	c.openWriter("adopter")
	open := wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: 9, Lease: time.Second}
	if r.isZoneOpen {
		open.Lease = 0
	}
	require.EqualValues(t, zoneEpoch, c.repeatUntilDone(open).Epoch)
	for openID := uint64(10); r.isNextEpochTaken && openID < 12; openID++ {
		c.repeatUntilDone(wire.Command{Action: wire.ActionOpenWriter, Name: "other", OpenID: openID})
	}
	c.world.RunFor(3 * time.Second)
	c.recoverFromFollower()
	if c.removeSuccessorMarks(); r.isRecoveredAgain {
		c.recoverFromFollower()
	}
	for index := uint64(0); r.hasEvictedRecentOpens && index < maxRecentOpens; index++ {
		for _, node := range c.nodes {
			node.controller.replica.state.applyWriterOpen(&writerChange{Name: "later", OpenID: 100 + index})
		}
	}
	for _, node := range c.nodes {
		node.setZoneFence(zoneEpoch+1, true)
	}
	return c
}

// runAfterEarlierRecoveries runs check with a conditional open and with an adoption of zoneEpoch, open and lapsed, after each kind of earlierRecovery.
func runAfterEarlierRecoveries(t *testing.T, isNextEpochTaken bool, check func(*testing.T, *testCluster, wire.Command)) {
	for name, recovery := range map[string]earlierRecovery{
		"one recovery": {}, "second recovery": {isRecoveredAgain: true}, "many later opens": {hasEvictedRecentOpens: true},
	} {
		recovery.isNextEpochTaken = isNextEpochTaken
		for _, newCommand := range []func(uint64) wire.Command{newConditionalOpen, newZoneAdoption} {
			for state, isZoneOpen := range map[string]bool{"open": true, "lapsed": false} {
				recovery.isZoneOpen = isZoneOpen
				t.Run(name+"/"+state, func(t *testing.T) { check(t, recovery.startCluster(t), newCommand(zoneEpoch)) })
			}
		}
	}
}

func TestOutdatedEpochIsRefusedAfterARecoveryByAnEarlierRelease(t *testing.T) {
	runAfterEarlierRecoveries(t, false, func(t *testing.T, c *testCluster, command wire.Command) {
		c.listFollowers()[0].fences["zone"] = wire.WriterFence{Writer: record.Writer{Name: "zone", Epoch: zoneEpoch + 1}, IsAnnounced: true, IsUsed: true}
		require.Equal(t, wire.StatusFenced, c.sendCommand(c.getLeader(), command).Status)
	})
}

func TestLastEpochIsAcceptedAfterALosslessRecoveryByAnEarlierRelease(t *testing.T) {
	for _, isNextEpochTaken := range []bool{false, true} {
		runAfterEarlierRecoveries(t, isNextEpochTaken, func(t *testing.T, c *testCluster, command wire.Command) {
			// Only the name that was opened last may need a query.
			c.getLeader().controller.getLeader().isQueryingSuccessor = isNextEpochTaken
			require.True(t, c.sendCommand(c.getLeader(), command).IsDone)
		})
	}
}

// The owner of zoneEpoch has sent a request since the upgrade. That is no request of a successor.
func TestUsedEpochBelowTheFenceIsNoSuccessorAfterARecoveryByAnEarlierRelease(t *testing.T) {
	runAfterEarlierRecoveries(t, false, func(t *testing.T, c *testCluster, command wire.Command) {
		for _, node := range c.nodes {
			node.earlierUsedEpochs = map[string]uint64{"zone": zoneEpoch}
		}
		require.True(t, c.sendCommand(c.getLeader(), command).IsDone)
	})
}
