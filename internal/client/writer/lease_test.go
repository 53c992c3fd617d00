package writer_test

import (
	"fmt"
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
	require.Equal(t, 4, attemptCounts[1]+attemptCounts[2]+attemptCounts[3])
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

func TestOpensOfAClientShareTheirFences(t *testing.T) {
	const writerCount = 10
	c, fenceCount, openedCount := newScriptedCluster(t, writer.Config{}), 0, 0
	c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		if eventloop.IsType[*wire.Fence](message) {
			fenceCount++
		}
		return false
	}
	for index := range writerCount {
		c.dispatcher.OpenWriter(fmt.Sprint("zone-", index), writer.Options{}, func(_ *writer.Writer, err error) {
			require.NoError(t, err)
			openedCount++
		})
	}
	c.runUntil(func() bool { return openedCount == writerCount })
	knownissue.Expect(t, "fence messages", func(t require.TestingT) { require.Less(t, fenceCount, writerCount*len(c.nodes), "fence messages") })
}
