package writer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// interceptRenewals passes each renewal to handle, and sends the reply that it returns, if any.
func (c *scriptedCluster) interceptRenewals(handle func(node *scriptedNode, request *wire.RenewLeases) *wire.RenewLeasesReply) {
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		request, isRenewal := message.(*wire.RenewLeases)
		if isRenewal {
			if reply := handle(node, request); reply != nil {
				reply.RequestID = request.RequestID
				connection.Send(reply)
			}
		}
		return isRenewal
	}
}

func TestToolRenewsFourTimesPerLease(t *testing.T) {
	c, renewalCounts := newScriptedCluster(t, writer.Config{}), map[string]int{}
	c.openWriter("zone", writer.Options{Lease: time.Minute})
	c.openWriter("tool", writer.Options{Lease: time.Minute, IsTool: true, RefusesEphemeralKeys: true})
	c.interceptRenewals(func(_ *scriptedNode, request *wire.RenewLeases) *wire.RenewLeasesReply {
		for _, renewed := range request.Writers {
			renewalCounts[renewed.Name]++
		}
		return &wire.RenewLeasesReply{}
	})
	c.world.RunFor(time.Minute + time.Second)
	require.Equal(t, map[string]int{"zone": 20, "tool": 4}, renewalCounts)
}

func TestRenewalsOfAClientDoNotGrowWithItsWriters(t *testing.T) {
	const writerCount = 100
	c := newScriptedCluster(t, writer.Config{})
	var messageCount, renewalCount int
	var ended []record.Writer
	c.interceptRenewals(func(_ *scriptedNode, request *wire.RenewLeases) *wire.RenewLeasesReply {
		messageCount, renewalCount = messageCount+1, renewalCount+len(request.Writers)
		return &wire.RenewLeasesReply{EndedWriters: ended}
	})
	var writers []*writer.Writer
	for index := range writerCount {
		writers = append(writers, c.openWriter(fmt.Sprint("zone-", index), writer.Options{Lease: 2 * time.Second}))
	}
	messageCount, renewalCount = 0, 0
	c.world.RunFor(2 * time.Second)
	require.Equal(t, []int{4, 4 * writerCount}, []int{messageCount, renewalCount})

	ended = []record.Writer{{Name: "zone-7", Epoch: c.issuedEpochs["zone-7"]}, {Name: "zone-8", Epoch: c.issuedEpochs["zone-8"] - 1}}
	c.world.RunFor(time.Second)
	for index, open := range writers {
		require.Equal(t, index == 7, open.IsStopped(), "writer %d", index)
	}
	renewalCount = 0
	c.world.RunFor(2 * time.Second)
	require.Equal(t, 4*(writerCount-1), renewalCount)
}

func TestUnansweredRenewalsReachEveryNodeAndBackOff(t *testing.T) {
	c, attemptCounts := newScriptedCluster(t, writer.Config{}), map[ring.NodeID]int{}
	c.interceptRenewals(func(node *scriptedNode, _ *wire.RenewLeases) *wire.RenewLeasesReply {
		attemptCounts[node.id]++
		return nil
	})
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.world.RunFor(time.Second)
	require.Len(t, attemptCounts, len(c.nodes))
	c.world.RunFor(2 * time.Second)
	clear(attemptCounts)
	c.world.RunFor(2 * time.Second)
	require.Equal(t, 8, attemptCounts[1]+attemptCounts[2]+attemptCounts[3], "one renewal and one hedge in each interval")
}

func TestRefusedRenewalsKeepReachingEveryNode(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	lastIndexes, attemptCount, longestGap := map[ring.NodeID]int{}, 0, 0
	c.interceptRenewals(func(node *scriptedNode, _ *wire.RenewLeases) *wire.RenewLeasesReply {
		attemptCount++
		longestGap, lastIndexes[node.id] = max(longestGap, attemptCount-lastIndexes[node.id]), attemptCount
		return &wire.RenewLeasesReply{Status: wire.StatusUnavailable}
	})
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.world.RunFor(5 * time.Minute)
	require.Len(t, lastIndexes, len(c.nodes))
	// A gap spans at most two rounds. A round has an interval for each other node, with one renewal and one hedge.
	require.LessOrEqual(t, longestGap, 2*2*(len(c.nodes)-1), "the attempts between two at one node")
}

func TestRenewalsLeaveANodeThatDoesNotReachTheLeader(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	var lastID, failedID ring.NodeID
	failedCount := 0
	c.interceptRenewals(func(node *scriptedNode, _ *wire.RenewLeases) *wire.RenewLeasesReply {
		if lastID = node.id; node.id != failedID {
			return &wire.RenewLeasesReply{}
		}
		failedCount++
		return &wire.RenewLeasesReply{Status: wire.StatusUnavailable}
	})
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.world.RunFor(2 * time.Second)
	failedID = lastID
	c.world.RunFor(10 * time.Second)
	require.Equal(t, 2, failedCount)
}

func TestEachWriterRenewsByItselfBesideNodesOfRelease5(t *testing.T) {
	c, renewalCounts := newScriptedCluster(t, writer.Config{}), map[string]int{}
	c.ring.FormatVersion = wire.FormatVersion5
	c.startClient("second-client", writer.Config{})
	c.openWriter("zone-1", writer.Options{Lease: 2 * time.Second})
	c.openWriter("zone-2", writer.Options{Lease: 2 * time.Second})
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		require.False(t, eventloop.IsType[*wire.RenewLeases](message))
		command, isCommand := message.(*wire.Command)
		if !isCommand || command.Action != wire.ActionRenewLease {
			return false
		}
		renewalCounts[command.Writer.Name]++
		connection.Send(&wire.CommandReply{RequestID: command.RequestID, IsDone: true})
		return true
	}
	c.world.RunFor(2 * time.Second)
	require.Equal(t, map[string]int{"zone-1": 4, "zone-2": 4}, renewalCounts)
}

func TestConsecutiveSingleRenewalsGoToDifferentNodes(t *testing.T) {
	c, renewedAt := newScriptedCluster(t, writer.Config{}), []ring.NodeID{}
	c.ring.FormatVersion = wire.FormatVersion5
	c.startClient("second-client", writer.Config{})
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		command, isCommand := message.(*wire.Command)
		if isCommand {
			renewedAt = append(renewedAt, node.id)
			connection.Send(&wire.CommandReply{RequestID: command.RequestID, IsDone: true})
		}
		return isCommand
	}
	c.world.RunFor(20 * time.Second)
	require.Len(t, slices.Compact(renewedAt), 40)
}

func TestRenewalsLastUntilTheCloseIsAnswered(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	zone := c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	renewalCount, answersClose := 0, false
	c.interceptRenewals(func(*scriptedNode, *wire.RenewLeases) *wire.RenewLeasesReply {
		renewalCount++
		return &wire.RenewLeasesReply{}
	})
	interceptRenewal := c.intercept
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		command, isCommand := message.(*wire.Command)
		if isCommand && answersClose {
			connection.Send(&wire.CommandReply{RequestID: command.RequestID, IsDone: true})
		}
		return isCommand || interceptRenewal(node, connection, message)
	}
	zone.Close()
	c.world.RunFor(2 * time.Second)
	require.Equal(t, 4, renewalCount)
	answersClose = true
	c.runUntil(func() bool { return !c.control.IsWithdrawing("zone") })
	c.world.RunFor(time.Millisecond)
	renewalCount = 0
	c.world.RunFor(2 * time.Second)
	require.Zero(t, renewalCount)
}

func TestRenewalsLeaveASilentNodeAfterALongOutage(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	var lastID, silentID ring.NodeID
	hasLeader, answerCount := true, 0
	c.interceptRenewals(func(node *scriptedNode, _ *wire.RenewLeases) *wire.RenewLeasesReply {
		if lastID = node.id; !hasLeader || node.id == silentID {
			return nil
		}
		answerCount++
		return &wire.RenewLeasesReply{}
	})
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.world.RunFor(2 * time.Second)
	hasLeader, silentID = false, lastID
	c.world.RunFor(30 * time.Second)
	hasLeader, answerCount = true, 0
	c.world.RunFor(2 * time.Second)
	require.Positive(t, answerCount)
}

func TestDeniedNameStopsNoRenewalOfAnother(t *testing.T) {
	c, renewalCounts := newScriptedCluster(t, writer.Config{}), map[string]int{}
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.openWriter("market", writer.Options{Lease: 2 * time.Second})
	c.interceptRenewals(func(*scriptedNode, *wire.RenewLeases) *wire.RenewLeasesReply {
		return &wire.RenewLeasesReply{Status: wire.StatusDenied}
	})
	interceptRenewal := c.intercept
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		command, isCommand := message.(*wire.Command)
		if isCommand {
			reply := &wire.CommandReply{RequestID: command.RequestID, IsDone: true}
			if renewalCounts[command.Writer.Name]++; command.Writer.Name == "market" {
				reply.Status = wire.StatusDenied
			}
			connection.Send(reply)
		}
		return isCommand || interceptRenewal(node, connection, message)
	}
	c.world.RunFor(2*time.Second + 100*time.Millisecond)
	require.Equal(t, 4, renewalCounts["zone"])
}

func TestRenewalOfManyNamesIsSplitIntoSmallMessages(t *testing.T) {
	const writerCount = 100
	c, isRenewed := newScriptedCluster(t, writer.Config{}), map[string]bool{}
	c.interceptRenewals(func(_ *scriptedNode, request *wire.RenewLeases) *wire.RenewLeasesReply {
		require.Less(t, len(wire.EncodeFields(request.Transcode)), 8<<10)
		for _, renewed := range request.Writers {
			isRenewed[renewed.Name] = true
		}
		return &wire.RenewLeasesReply{}
	})
	for index := range writerCount {
		c.openWriter(fmt.Sprint(strings.Repeat("z", 200), index), writer.Options{Lease: 2 * time.Second})
	}
	c.world.RunFor(time.Second)
	require.Len(t, isRenewed, writerCount)
}

func TestClosesOfAClientShareTheirMessages(t *testing.T) {
	const writerCount = 10
	c, messageCount := newScriptedCluster(t, writer.Config{}), 0
	var writers []*writer.Writer
	for index := range writerCount {
		writers = append(writers, c.openWriter(fmt.Sprint("zone-", index), writer.Options{}))
	}
	c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		if eventloop.IsType[*wire.CloseWriter](message) {
			messageCount++
		}
		return false
	}
	for _, open := range writers {
		open.Close()
	}
	c.world.RunFor(time.Second)
	knownissue.Expect(t, "close messages", func(t require.TestingT) { require.Less(t, messageCount, writerCount*len(c.nodes), "close messages") })
}

func TestRenewalsLeaveASilentNodeBehindABacklog(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	isSessionConnection, answerCount := map[eventloop.Connection]bool{}, 0
	var lastID, silentID ring.NodeID
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		isSessionConnection[connection] = isSessionConnection[connection] || eventloop.IsType[*wire.Fence](message)
		request, isRenewal := message.(*wire.RenewLeases)
		if isRenewal && (silentID == 0 || node.id != silentID && !isSessionConnection[connection]) {
			lastID, answerCount = node.id, answerCount+1
			connection.Send(&wire.RenewLeasesReply{RequestID: request.RequestID})
		}
		return isRenewal
	}
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.world.RunFor(2 * time.Second)
	silentID, answerCount = lastID, 0
	c.world.RunFor(2*time.Second - 100*time.Millisecond)
	require.Positive(t, answerCount)
}

// Only a renewal link starts with a Hello that is a check.
func TestRenewalLinkIsRedialedRarelyWithoutALeader(t *testing.T) {
	for _, reply := range []*wire.RenewLeasesReply{nil, {Status: wire.StatusUnavailable}} {
		c, dialedIDs := newScriptedCluster(t, writer.Config{}), []ring.NodeID{}
		c.world.OnSend = func(_, _ string, message wire.Message) {
			if hello, isHello := message.(*wire.Hello); isHello && hello.IsCheckOnly {
				dialedIDs = append(dialedIDs, hello.Node)
			}
		}
		c.interceptRenewals(func(*scriptedNode, *wire.RenewLeases) *wire.RenewLeasesReply { return reply })
		c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
		c.world.RunFor(time.Minute)
		require.GreaterOrEqual(t, len(dialedIDs), 3)
		require.LessOrEqual(t, len(dialedIDs), 8, "reply=%v", reply)
		require.ElementsMatch(t, []ring.NodeID{1, 2, 3}, dialedIDs[:3], "a node is dialed twice before another is tried")
	}
}

func TestRenewalsLeaveANodeWithoutALeaderBehindABacklog(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	isSessionConnection, answerCount := map[eventloop.Connection]bool{}, 0
	var lastID, cutOffID ring.NodeID
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		isSessionConnection[connection] = isSessionConnection[connection] || eventloop.IsType[*wire.Fence](message)
		request, isRenewal := message.(*wire.RenewLeases)
		switch {
		case !isRenewal || cutOffID != 0 && isSessionConnection[connection]:
		case node.id == cutOffID:
			connection.Send(&wire.RenewLeasesReply{RequestID: request.RequestID, Status: wire.StatusUnavailable})
		default:
			lastID, answerCount = node.id, answerCount+1
			connection.Send(&wire.RenewLeasesReply{RequestID: request.RequestID})
		}
		return isRenewal
	}
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.world.RunFor(2 * time.Second)
	require.Positive(t, answerCount)
	cutOffID, answerCount = lastID, 0
	c.world.RunFor(2*time.Second - 100*time.Millisecond)
	require.Positive(t, answerCount, "answered renewals")
}
