package transport

import (
	"crypto/x509"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

func newMarker(clusterID, counter uint64) *wire.Marker {
	return &wire.Marker{ClusterID: clusterID, Number: wire.CutNumber{Counter: counter}}
}

// startNodeNetwork returns a network whose clock shares no number with the others of this process.
func startNodeNetwork(t *testing.T, config Config) *Network {
	network := NewNetwork(NewLoop(), config)
	t.Cleanup(network.loop.Close)
	network.cutClock.SetOnRaise(func(*wire.Marker) {})
	network.cutClock.SetCluster(1)
	return network
}

// Each side raises its counter before it sends, and reports the counter that it has when it gets a message.
func TestReceiverHasTheCutNumberBeforeTheMessage(t *testing.T) {
	for name, paths := range map[string]struct {
		dial func(*Network, string, eventloop.Handler) eventloop.Connection
		send func(eventloop.Connection, wire.Message)
	}{
		"Send":     {(*Network).Dial, eventloop.Connection.Send},
		"SendBulk": {(*Network).Dial, eventloop.Connection.SendBulk},
		"DialBulk": {(*Network).DialBulk, eventloop.Connection.Send},
	} {
		t.Run(name, func(t *testing.T) {
			dialer, listener := startNodeNetwork(t, Config{}), startNodeNetwork(t, Config{})
			counters := make(chan uint64, 1)
			address := startListener(t, listener, &recordingHandler{causes: make(chan error, 1), onMessage: func(connection eventloop.Connection, _ wire.Message) {
				counter := listener.cutClock.GetNumber().Counter
				counters <- counter
				listener.cutClock.Raise(newMarker(1, counter+1))
				paths.send(connection, &wire.Suspicion{})
			}})
			client := &recordingHandler{causes: make(chan error, 1), onMessage: func(eventloop.Connection, wire.Message) {
				counters <- dialer.cutClock.GetNumber().Counter
			}}
			var connection eventloop.Connection
			for counter := uint64(1); counter < 10; counter += 2 {
				dialer.loop.Call(func() {
					dialer.cutClock.Raise(newMarker(1, counter))
					if connection == nil {
						connection = paths.dial(dialer, address, client) // The first message is queued during the handshake.
					}
					paths.send(connection, &wire.Suspicion{})
				})
				require.Equal(t, counter, receiveValue(t, counters))
				require.Equal(t, counter+1, receiveValue(t, counters))
			}
		})
	}
}

func TestUntrustedDialerCannotExhaustTheCutCounter(t *testing.T) {
	credentials, err := security.Load(generateNodeCredentials(t), nil)
	require.NoError(t, err)
	for _, isTrusted := range []bool{false, true} {
		config := newTLSConfig(credentials)
		config.IsTrustedDialer = func(*x509.Certificate) bool { return isTrusted }
		dialer, listener := startNodeNetwork(t, config), startNodeNetwork(t, config)
		address, client := startListener(t, listener, newEchoHandler()), newRecordingHandler()
		dialer.cutClock.Raise(newMarker(1, maxUntrustedCounterStep))
		connection := dialAndSend(dialer, address, client, &wire.Suspicion{})
		receiveValue(t, client.messages)

		expected := uint64(maxUntrustedCounterStep)
		dialer.loop.Call(func() {
			dialer.cutClock.Raise(newMarker(1, 1<<63))
			connection.Send(&wire.Suspicion{})
		})
		if isTrusted {
			expected = 1 << 63
			receiveValue(t, client.messages)
		} else {
			require.Error(t, receiveValue(t, client.causes))
			require.Empty(t, client.messages)
		}
		require.Equal(t, expected, listener.cutClock.GetNumber().Counter)
	}
}

func TestClientsOfOneClusterShareTheirCutNumber(t *testing.T) {
	loop := NewLoop()
	defer loop.Close()
	clusterID := rand.Uint64() | 2
	reader, writer, other := NewNetwork(loop, Config{}).cutClock, NewNetwork(loop, Config{}).cutClock, NewNetwork(loop, Config{}).cutClock
	writer.SetCluster(clusterID)
	other.SetCluster(clusterID + 1)
	reader.Raise(newMarker(clusterID, 7)) // The marker precedes the first ring.
	reader.SetCluster(clusterID)
	require.EqualValues(t, 7, writer.GetNumber().Counter)

	reader.Raise(newMarker(clusterID, 6))
	reader.Raise(newMarker(clusterID+1, 9))
	require.EqualValues(t, 7, writer.GetNumber().Counter)
	require.Nil(t, other.GetMarker())
}
