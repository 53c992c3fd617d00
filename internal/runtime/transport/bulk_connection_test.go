package transport

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

func dialBulk(network *Network, address string, handler eventloop.Handler, message wire.Message) (connection eventloop.Connection) {
	network.loop.Call(func() {
		connection = network.DialBulk(address, handler)
		connection.Send(message)
	})
	return connection
}

func TestBulkConnectionDeliversInOrderAndReportsItsEnd(t *testing.T) {
	credentials, err := security.Load(generateNodeCredentials(t), nil)
	require.NoError(t, err)
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		for _, config := range []Config{{}, newTLSConfig(credentials)} {
			server, client, messages := newRecordingHandler(), newRecordingHandler(), generateWrites(200)
			server.onMessage = func(connection eventloop.Connection, _ wire.Message) {
				for _, message := range messages {
					connection.Send(message)
				}
			}
			var accepting eventloop.Handler = server
			if config.ServerTLS != nil {
				accepting = credentials.Authorize(server, nil)
			}
			network := NewNetwork(startLoop(), config)
			connection := dialBulk(network, startListener(t, NewNetwork(startLoop(), config), accepting), client, &wire.BulkHello{Token: 1})
			expectMessages(t, client, messages)
			network.loop.Call(connection.Close)
			expectCause(t, server, io.EOF)
			require.Empty(t, client.causes)
		}
	})
}

func TestBulkConnectionBoundsItsQueueAndTheDialersMessages(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
		server, network := newRecordingHandler(), NewNetwork(startLoop(), Config{})
		large := &wire.StagedValue{Value: make([]byte, 1<<20)}
		server.onMessage = func(connection eventloop.Connection, _ wire.Message) { connection.Send(large) }
		address := startListener(t, NewNetwork(startLoop(), Config{MaxQueuedBytes: 1 << 19}), server)
		dialBulk(network, address, newRecordingHandler(), large)
		expectCause(t, server, wire.ErrMalformed, "limit 1024")
		dialBulk(network, address, newRecordingHandler(), &wire.BulkHello{Token: 1})
		expectCause(t, server, ErrQueueFull)
	})
}
