package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestRenewalLinkLeavesANodeThatPausesBeforeItAcceptsTheDial(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	isLink, linkRenewalCount := map[eventloop.Connection]bool{}, 0
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		if hello, isHello := message.(*wire.Hello); isHello && hello.IsCheckOnly {
			isLink[connection] = true
		}
		request, isRenewal := message.(*wire.RenewLeases)
		if isRenewal {
			if connection.Send(&wire.RenewLeasesReply{RequestID: request.RequestID}); isLink[connection] {
				linkRenewalCount++
			}
		}
		return isRenewal
	}
	hasPaused := false
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if hello, isHello := message.(*wire.Hello); isHello && hello.IsCheckOnly && !hasPaused {
			hasPaused = true
			c.nodes[hello.Node-1].Pause()
		}
	}
	c.openWriter("zone", writer.Options{Lease: 2 * time.Second})
	c.world.RunFor(3 * time.Second)
	require.True(t, hasPaused)
	require.Positive(t, linkRenewalCount)
}
