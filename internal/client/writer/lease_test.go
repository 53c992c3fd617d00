package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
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
