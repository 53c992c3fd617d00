package writer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// trackListedWriter returns, for each node that a writer has named itself to, whether no CloseWriter has followed.
func (c *scriptedCluster) trackListedWriter(dropsMessage func(*scriptedNode, wire.Message) bool) map[ring.NodeID]bool {
	isListed := map[ring.NodeID]bool{}
	c.intercept = func(node *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		switch message.(type) {
		case *wire.Fence, *wire.Prepare, *wire.Write:
			isListed[node.id] = true
		case *wire.CloseWriter:
			isListed[node.id] = false
		}
		return dropsMessage(node, message)
	}
	return isListed
}

func TestCloseReachesANodeThatHasYetToAnswerItsHello(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	isListed := c.trackListedWriter(func(node *scriptedNode, _ wire.Message) bool { return node.id == 3 })
	opened := c.openWriter("zone", writer.Options{})
	require.True(t, isListed[3])
	require.False(t, c.session.IsConnected(3))
	opened.Close()
	c.world.RunFor(time.Second)
	require.Equal(t, map[ring.NodeID]bool{1: false, 2: false, 3: false}, isListed)
}

func TestCloseFollowsALargeWriteInFlight(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	isListed := c.trackListedWriter(func(*scriptedNode, wire.Message) bool { return false })
	opened := c.openWriter("zone", writer.Options{})
	require.NoError(t, c.run(opened, "put key small").Err)
	c.submit(opened, "put key "+strings.Repeat("x", 1<<20))
	c.world.RunFor(time.Microsecond)
	require.Len(t, c.writes, 1)
	opened.Close()
	c.world.RunFor(time.Second)
	require.Len(t, c.writes, 2)
	require.Equal(t, map[ring.NodeID]bool{1: false, 2: false, 3: false}, isListed)
}
