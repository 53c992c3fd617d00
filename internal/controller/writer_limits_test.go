package controller

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestOversizedCommandIsNotForwarded(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	for _, command := range []wire.Command{
		{Action: wire.ActionStatus, Name: strings.Repeat("<", maxCommandBytes/6)},
		{Action: wire.ActionWatchWriters, Address: strings.Repeat("a", maxCommandBytes)},
	} {
		reply := c.sendAttempt(c.listFollowers()[0], command)
		require.Equal(t, wire.StatusInvalid, reply.Status)
		require.Contains(t, reply.Message, "expected at most 65536")
	}
}

// startClusterWithNames returns a cluster of three replicas and one other node, whose table has nameCount open names of nameBytes without a lease, under a new leader.
func startClusterWithNames(t *testing.T, nameCount, nameBytes int) *testCluster {
	c := startHealthyCluster(t, 1, 4)
	for _, node := range c.listNodes(func(node *testNode) bool { return node.hasReplica() }) {
		for index := range nameCount {
			node.controller.member.GetState().ApplyChange(&writers.Change{Writer: &writers.OpenChange{Name: fmt.Sprintf("%0*d", nameBytes, index), Guard: &wire.OpenGuard{CanConfirm: true}}})
		}
	}
	c.changeLeader()
	return c
}

func (c *testCluster) changeLeader() {
	successor := c.listFollowers()[0]
	c.getLeader().getProbe().GetLeaderTerm().TransferLeadership(successor.controller.member.GetReplicaID())
	require.True(c.t, c.world.RunUntil(5*time.Second, func() bool { return successor.controller.getLeader() != nil }))
	c.waitUntilHealthy(5 * time.Second)
}

func TestCrashedWritersWithoutALeaseLeaveRoomForNewNames(t *testing.T) {
	const nameBytes = 250
	c := startClusterWithNames(t, writers.MaxTableBytes/writers.GetEntryBytes(strings.Repeat("0", nameBytes)), nameBytes)
	open := wire.Command{Action: wire.ActionOpenWriter, Name: strings.Repeat("n", nameBytes), Guard: &wire.OpenGuard{}}
	require.Equal(t, wire.StatusNoSpace, c.runCommand(open).Status)

	renewal := wire.Command{Action: wire.ActionRenewLease, Writer: record.Writer{Name: strings.Repeat("0", nameBytes), Epoch: 1}}
	for range writers.MaxWriterSilence/wire.UnleasedRenewalInterval + 1 {
		c.world.RunFor(wire.UnleasedRenewalInterval)
		require.Equal(t, wire.StatusOK, c.runCommand(renewal).Status, "the oldest writer still runs")
	}
	require.Equal(t, wire.StatusOK, c.runCommand(open).Status)
	applied := c.getLeader().controller.member.GetState()
	require.InDelta(t, 90, applied.GetPinnedPercent(), 2, "the other silent writers stay open")
	for name, current := range applied.Writers.All() {
		require.NotEqual(t, wire.WriterLeaseLapsed, current.State, name)
	}
}

func TestReplicaWithAnEmptyDiskGetsALargeTable(t *testing.T) {
	c := startClusterWithNames(t, 4*replicated.MaxLoopSnapshotNames, 16)
	wiped := c.listFollowers()[0]
	wiped.crash()
	wiped.wipeDisk()
	wiped.start()
	c.world.RunFor(10 * time.Second)
	c.waitUntilHealthy(30 * time.Second)
	require.Len(t, c.listFollowers(), 2)
	for _, follower := range c.listFollowers() {
		require.Equal(t, maps.Collect(c.getLeader().controller.member.GetState().Writers.All()), maps.Collect(follower.controller.member.GetState().Writers.All()))
	}
}

func TestLeaderSendsEachNameOnceToEachNodeWhateverItsWatchers(t *testing.T) {
	const nameCount, watcherCount = 5000, 60
	c := startClusterWithNames(t, nameCount, 16)
	forwardedCount := 0
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if forwarded, isForwarded := message.(*wire.ForwardedReply); isForwarded && forwarded.Reply.Page != nil {
			forwardedCount += len(forwarded.Reply.Page.Events)
		}
	}
	// readEvents asks another node for each page.
	readEvents := func(cursor *wire.WriterCursor) (eventCount int) {
		for isLast := false; !isLast; {
			reply := c.runCommand(wire.Command{Action: wire.ActionWatchWriters, IsPaged: true, NeedsPresentState: true, Cursor: *cursor})
			require.Equal(t, wire.StatusOK, reply.Status, reply.Message)
			*cursor, isLast, eventCount = reply.Cursor, reply.Page.IsLast, eventCount+len(reply.Page.Events)
		}
		return eventCount
	}
	cursors := make([]wire.WriterCursor, watcherCount)
	for index := range cursors {
		require.Equal(t, nameCount, readEvents(&cursors[index]))
	}
	c.changeLeader()
	c.openWriter("zone")
	for index := range cursors {
		require.Equal(t, 1, readEvents(&cursors[index]), "a cursor outlasts the leader")
	}
	require.Positive(t, forwardedCount)
	require.LessOrEqual(t, forwardedCount, len(c.nodes)*(nameCount+1))
	require.Len(t, c.runCommand(wire.Command{Action: wire.ActionWatchWriters}).Events, nameCount+1, "a client of 0.4 gets one reply")
}

func TestNoLeaseLapsesWhileMostNodesCannotReachTheLeader(t *testing.T) {
	c := startHealthyCluster(t, 1, 5)
	c.runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", Lease: 2 * time.Second})
	c.world.HoldMessages(func(_, _ string, message wire.Message) bool {
		_, isHeartbeat := message.(*wire.Heartbeat)
		return isHeartbeat
	})
	c.getLeader().crash()
	c.world.RunFor(20 * time.Second)
	getState := func() wire.WriterState { return c.getLeader().controller.member.GetState().Writers.Get("zone").State }
	require.Equal(t, wire.WriterAlive, getState())
	c.world.HoldMessages(nil)
	c.world.RunFor(10 * time.Second)
	require.Equal(t, wire.WriterLeaseLapsed, getState())
}

// No client renews, as when all are paused or cut off, and no further name needs the room.
func TestPausedWritersStayOpenWhileTheTableHasRoom(t *testing.T) {
	const nameBytes = 250
	nameCount := writers.MaxTableBytes / writers.GetEntryBytes(strings.Repeat("0", nameBytes)) * 92 / 100
	c := startClusterWithNames(t, nameCount, nameBytes)
	c.world.RunFor(writers.MaxWriterSilence + wire.UnleasedRenewalInterval)
	endedCount := nameCount
	for _, current := range c.getLeader().controller.member.GetState().Writers.All() {
		if current.State == wire.WriterAlive {
			endedCount--
		}
	}
	require.Less(t, endedCount, nameCount/10, "closed names, of which only those past 90% are expected")
	knownissue.Expect(t, "fenced writers", func(t require.TestingT) { require.Zero(t, endedCount, "fenced writers") })
}
