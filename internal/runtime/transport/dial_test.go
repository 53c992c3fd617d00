package transport

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// fakeNameServer answers every name with ips and err, once it is not silent.
type fakeNameServer struct {
	mutex      sync.Mutex
	ips        []string
	err        error
	isSilent   bool
	queryCount int
}

func (s *fakeNameServer) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeNameServer) lookUpHost(ctx context.Context, _ string) (ips []string, err error) {
	s.update(func() { s.queryCount++ })
	for isSilent := true; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if s.update(func() { ips, err, isSilent = s.ips, s.err, s.isSilent }); !isSilent {
			return ips, err
		}
	}
	return nil, ctx.Err()
}

// startNamedServer returns a network whose name server knows address, at which an echo server listens.
func startNamedServer(t *testing.T) (network *Network, names *fakeNameServer, address string) {
	loop := NewLoop()
	t.Cleanup(loop.Close)
	network, names = NewNetwork(loop, Config{}), &fakeNameServer{ips: []string{"127.0.0.1"}}
	network.resolver.lookUpHost = names.lookUpHost
	_, port, err := net.SplitHostPort(startListener(t, NewNetwork(loop, Config{}), newEchoHandler()))
	require.NoError(t, err)
	return network, names, net.JoinHostPort("node.test", port)
}

func exchangeHello(t *testing.T, network *Network, address string) error {
	t.Helper()
	client := newRecordingHandler()
	defer network.loop.Call(dialAndSend(network, address, client, &wire.Hello{}).Close)
	select {
	case <-client.messages:
		return nil
	case cause := <-client.causes:
		return cause
	case <-time.After(testTimeout):
		return context.DeadlineExceeded
	}
}

func getPhase(network *Network, connection eventloop.Connection) (phase eventloop.Phase) {
	network.loop.Call(func() { phase = connection.GetProgress().Phase })
	return phase
}

func TestFailedNameServerStopsNoDialAndGetsFewQueries(t *testing.T) {
	for name, isSilent := range map[string]bool{"silent": true, "SERVFAIL": false} {
		t.Run(name, func(t *testing.T) {
			network, names, address := startNamedServer(t)
			network.loop.Call(func() { network.ResolveAhead([]ring.Node{{Address: address}}) })
			require.Eventually(t, func() bool { return network.resolver.hasIPs("node.test") }, testTimeout, time.Millisecond)
			names.update(func() { names.ips, names.err, names.isSilent = nil, &net.DNSError{IsTemporary: true}, isSilent })
			startTime := time.Now()
			for range 100 {
				require.NoError(t, exchangeHello(t, network, address))
			}
			// The backoff reaches its maximum after 7 failures.
			names.update(func() { require.LessOrEqual(t, names.queryCount, 9+int(time.Since(startTime)/maxLookupBackoff)) })
		})
	}
}

func TestFirstLookupOutlivesItsDialAndCountsTowardNoTimeout(t *testing.T) {
	network, names, address := startNamedServer(t)
	names.isSilent = true
	abandoned := dialAndSend(network, address, newRecordingHandler(), &wire.Hello{})
	require.Eventually(t, func() bool { return getPhase(network, abandoned) == eventloop.PhaseResolving }, testTimeout, time.Millisecond)
	network.loop.Call(abandoned.Close)
	names.update(func() { names.isSilent = false })
	require.Eventually(t, func() bool { return network.resolver.hasIPs("node.test") }, testTimeout, time.Millisecond)
	names.update(func() { names.isSilent = true })
	require.NoError(t, exchangeHello(t, network, address))
}

func TestKnownAddressDoesNotOutlastAnAnswer(t *testing.T) {
	network, names, address := startNamedServer(t)
	setAnswer := func(ips []string, err error) {
		<-network.resolver.refreshHost("node.test").done
		names.update(func() { names.ips, names.err = ips, err })
	}
	// Nothing listens at the old address.
	names.ips = []string{"127.0.0.2"}
	setAnswer([]string{"127.0.0.1"}, nil)
	require.Eventually(t, func() bool { return exchangeHello(t, network, address) == nil }, testTimeout, time.Millisecond)

	setAnswer(nil, &net.DNSError{Err: "no such host", IsNotFound: true})
	<-network.resolver.refreshHost("node.test").done
	require.ErrorContains(t, exchangeHello(t, network, address), "no such host")
}

func TestCloseAbandonsADialWithQueuedMessages(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	network := NewNetwork(NewLoop(), Config{HandshakeTimeout: time.Hour})
	defer network.loop.Close()
	connection := dialAndSend(network, listener.Addr().String(), newRecordingHandler(), &wire.Hello{})
	stream, err := listener.Accept()
	require.NoError(t, err)
	defer stream.Close()
	network.loop.Call(func() {
		connection.Close()
		require.Empty(t, network.loop.connections)
	})
	require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.ReadAll(stream)
	require.NoError(t, err)
}

func TestSlowMessageIsABacklog(t *testing.T) {
	network, accepted := NewNetwork(NewLoop(), Config{}), make(chan eventloop.Connection, 2)
	defer network.loop.Close()
	server := newRecordingHandler()
	server.onMessage = func(connection eventloop.Connection, _ wire.Message) { accepted <- connection }
	stream := dialRaw(t, startListener(t, network, server))
	var frame []byte
	network.loop.Call(func() { frame = network.appendMessage(nil, &wire.Hello{}, wire.FormatVersion) })
	sendBytes := func(data []byte) {
		_, err := stream.Write(data)
		require.NoError(t, err)
	}
	sendBytes(encodePreamble(modePlaintext))
	sendBytes(append(frame[:len(frame):len(frame)], frame[:1]...))
	connection := receiveValue(t, accepted)
	network.loop.Call(func() { require.Zero(t, connection.GetProgress().BackloggedAt) })
	time.Sleep(150 * time.Millisecond)
	sendBytes(frame[1:])
	receiveValue(t, accepted)
	network.loop.Call(func() { require.NotZero(t, connection.GetProgress().BackloggedAt) })
}
