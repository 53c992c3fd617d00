package transport

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Each message takes the whole maxClientReadTime, and each client always has a further one.
func TestBatchEndsAfterItsTimeForClients(t *testing.T) {
	const clientCount, roundCount = 12, 3
	for _, greeting := range []wire.Message{&wire.Hello{}, &wire.RelayProbe{}} {
		network, server := NewNetwork(NewLoop(), Config{}), newRecordingHandler()
		t.Cleanup(network.loop.Close)
		address, streams := startListener(t, network, server), []net.Conn{}
		for range clientCount {
			streams = append(streams, dialRaw(t, address))
			_, err := streams[len(streams)-1].Write(append(encodePreamble(modePlaintext), encodeFrames(greeting)...))
			require.NoError(t, err)
			receiveValue(t, server.messages)
		}
		sendRequest := func(index uint64) { _, _ = streams[index].Write(encodeFrames(&wire.PrepareReply{RequestID: index})) }
		batchSizes, servedCounts, batchSize := make(chan int, clientCount*roundCount), make([]int, clientCount), 0
		network.loop.Call(func() {
			network.loop.EnableServerMode()
			server.onMessage = func(_ eventloop.Connection, message wire.Message) {
				index := message.(*wire.PrepareReply).RequestID
				if servedCounts[index]++; servedCounts[index] < roundCount {
					sendRequest(index)
				}
				if batchSize++; batchSize == 1 {
					network.loop.Defer(func() { batchSizes <- batchSize; batchSize = 0 })
				}
				time.Sleep(maxClientReadTime + 2*MaxClockOvershoot)
			}
			for index := range uint64(clientCount) {
				sendRequest(index)
			}
		})
		for range clientCount * roundCount {
			require.Equal(t, 1, receiveValue(t, batchSizes), "clients in a batch after a %T", greeting)
		}
	}
}

func TestBatchReadsOnlyPartOfARelaysBacklog(t *testing.T) {
	const messageCount, messageBytes = 12, 4 << 10
	network, server := NewNetwork(NewLoop(), Config{}), newRecordingHandler()
	defer network.loop.Close()
	stream := dialRaw(t, startListener(t, network, server))
	_, err := stream.Write(append(encodePreamble(modePlaintext), encodeFrames(&wire.Hello{})...))
	require.NoError(t, err)
	receiveValue(t, server.messages)
	batchSizes, batchSize := make(chan int, messageCount), 0
	network.loop.Call(func() {
		network.loop.EnableServerMode()
		server.onMessage = func(eventloop.Connection, wire.Message) {
			if batchSize++; batchSize == 1 {
				time.Sleep(maxClientReadTime + 2*MaxClockOvershoot)
				network.loop.Defer(func() { batchSizes <- batchSize; batchSize = 0 })
			}
		}
		_, err = stream.Write(bytes.Repeat(encodeFrames(&wire.PrepareReply{Value: make([]byte, messageBytes)}), messageCount))
	})
	require.NoError(t, err)
	require.LessOrEqual(t, receiveValue(t, batchSizes), clientReadBytes/messageBytes)
}

func TestListenerAcceptsFewConnectionsAheadOfItsLoopAndSkipsClosedOnes(t *testing.T) {
	network := NewNetwork(NewLoop(), Config{HandshakeTimeout: time.Hour})
	defer network.loop.Close()
	listener, err := network.Listen("127.0.0.1:0", newRecordingHandler())
	require.NoError(t, err)
	var abandoned, last net.Conn
	var preamble [preambleBytes]byte
	network.loop.Call(func() {
		for range maxAcceptsPerBatch {
			_, err = io.ReadFull(dialRaw(t, listener.GetAddress()), preamble[:])
			require.NoError(t, err)
		}
		abandoned = dialRaw(t, listener.GetAddress())
		require.NoError(t, abandoned.(*net.TCPConn).CloseWrite())
		last = dialRaw(t, listener.GetAddress())
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, maxAcceptsPerBatch, listener.limiter.GetCount())
	})
	_, err = io.ReadFull(last, preamble[:])
	require.NoError(t, err)
	reply, err := io.ReadAll(abandoned)
	require.NoError(t, err)
	require.Empty(t, reply)
}

func TestSilentPeerIsReachableUntilItsKernelStopsAcknowledging(t *testing.T) {
	const timeout = 500 * time.Millisecond
	network := NewNetwork(NewLoop(), Config{PeerTimeout: time.Hour})
	defer network.loop.Close()
	connection := dialAndSend(network, startRawServer(t, encodePreamble(modePlaintext)), newRecordingHandler(), &wire.Hello{})
	waitUntilEstablished(t, network)
	isReachable := func() (result bool) {
		network.loop.Call(func() { result = eventloop.CheckReachability(connection, timeout) })
		return result
	}
	time.Sleep(timeout)
	require.True(t, isReachable())
	// The socket drops all that arrives. It has nothing to send, so only a keepalive can show that.
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	network.loop.Call(func() {
		require.NoError(t, unix.SetsockoptSockFprog(connection.(*Connection).socket.(*epollSocket).descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	})
	require.Eventually(t, func() bool { return !isReachable() }, testTimeout, 10*time.Millisecond)
}
