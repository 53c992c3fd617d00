package security

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

func (c *Credentials) countConnections() int {
	c.open.mutex.Lock()
	defer c.open.mutex.Unlock()
	return len(c.open.connections)
}

func TestEitherSideEndsAConnectionOfARemovedAuthority(t *testing.T) {
	t.Parallel()
	dials := map[string]func(*transport.Network, string, eventloop.Handler) eventloop.Connection{
		"plain": (*transport.Network).Dial, "bulk": (*transport.Network).DialBulk,
	}
	for kind, dial := range dials {
		for _, rotatedName := range []string{"node", "writer"} {
			t.Run(kind+"/"+rotatedName, func(t *testing.T) {
				t.Parallel()
				previous, next := generateTestCluster(t), generateTestCluster(t)
				credentials := map[string]*Credentials{"node": previous.loadCredentials("node"), "writer": previous.loadCredentials("writer")}
				address, server := startEchoServer(t, credentials["node"])
				loop, network := startNetwork(t, credentials["writer"])
				client := &eventHandler{events: make(chan any, 16)}
				loop.Call(func() { dial(network, address, client).Send(&wire.Hello{}) })
				require.IsType(t, &wire.Hello{}, server.receiveEvent(t))
				require.IsType(t, &wire.Hello{}, client.receiveEvent(t))

				require.NoError(t, os.Rename(next.getPath(rotatedName), previous.getPath(rotatedName)))
				causes := map[string]any{"node": server.receiveEvent(t), "writer": client.receiveEvent(t)}
				require.ErrorContains(t, causes[rotatedName].(error), "no longer trusted")
				require.Eventually(t, func() bool {
					return credentials["node"].countConnections()+credentials["writer"].countConnections() == 0
				}, time.Minute, time.Millisecond)
			})
		}
	}
}

func TestOnlyAChangeOfLimitsEndsTheConnectionOfARenewedCredential(t *testing.T) {
	t.Parallel()
	cluster, other := generateTestCluster(t), generateTestCluster(t)
	address, _ := startEchoServer(t, cluster.loadCredentials("node"))
	identity := Identity{Name: "zone", Role: RoleWriter, WriterNames: []string{"zone"}, KeyPrefixes: []string{"player/"}}
	credentials := cluster.issueCredentials(identity, time.Hour)
	client := sendMessages(t, credentials, address, &wire.Hello{})
	require.IsType(t, &wire.Hello{}, client.receiveEvent(t))

	cluster.issueCredentials(identity, 2*time.Hour)
	cluster.trustCluster(identity.Name, other)
	require.Never(t, func() bool { return len(client.events) > 0 }, 2*connectionCheckInterval, 10*time.Millisecond)
	identity.KeyPrefixes = []string{"guild/"}
	cluster.issueCredentials(identity, time.Hour)
	client.expectClose(t, errLimitsChanged, "prefixes")
}
