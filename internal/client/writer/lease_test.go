package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestToolRenewsFourTimesPerLease(t *testing.T) {
	c, renewalCounts := newScriptedCluster(t, writer.Config{}), map[string]int{}
	c.openWriter("zone", writer.Options{Lease: time.Minute})
	c.openWriter("tool", writer.Options{Lease: time.Minute, IsTool: true, RefusesEphemeralKeys: true})
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		command, isCommand := message.(*wire.Command)
		if !isCommand || command.Action != wire.ActionRenewLease {
			return false
		}
		renewalCounts[command.Writer.Name]++
		connection.Send(&wire.CommandReply{RequestID: command.RequestID, IsDone: true})
		return true
	}
	c.world.RunFor(time.Minute + time.Second)
	require.Equal(t, map[string]int{"zone": 20, "tool": 4}, renewalCounts)
}

func TestRenewalsOfAClientDoNotGrowWithItsWriters(t *testing.T) {
	const writerCount = 100
	c, renewalCount := newScriptedCluster(t, writer.Config{}), 0
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		command, isCommand := message.(*wire.Command)
		if !isCommand || command.Action != wire.ActionRenewLease {
			return false
		}
		renewalCount++
		connection.Send(&wire.CommandReply{RequestID: command.RequestID, IsDone: true})
		return true
	}
	for index := range writerCount {
		c.openWriter(fmt.Sprint("zone-", index), writer.Options{Lease: 2 * time.Second})
	}
	renewalCount = 0
	c.world.RunFor(2 * time.Second)
	require.Positive(t, renewalCount)
	knownissue.Expect(t, "commands in one lease", func(t require.TestingT) { require.Less(t, renewalCount, writerCount, "commands in one lease") })
}
