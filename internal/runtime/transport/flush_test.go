package transport

import (
	"io"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// The clients read nothing until the end, so the loop meets full sockets.
func TestFanOutKeepsEachConnectionsOrderAndClosesAfterItsQueue(t *testing.T) {
	const clientCount, roundCount = 48, 300
	serverLoop, clientLoop := NewLoop(), NewLoop()
	defer serverLoop.Close()
	defer clientLoop.Close()
	accepted, server := make(chan eventloop.Connection, clientCount), newRecordingHandler()
	server.onMessage = func(connection eventloop.Connection, _ wire.Message) { accepted <- connection }
	address, network := startListener(t, NewNetwork(serverLoop, Config{PeerTimeout: time.Hour}), server), NewNetwork(clientLoop, Config{})
	var clients []*recordingHandler
	var connections []eventloop.Connection
	for range clientCount {
		clients = append(clients, newRecordingHandler())
		dialAndSend(network, address, clients[len(clients)-1], &wire.Hello{})
		connections = append(connections, receiveValue(t, accepted))
	}
	var messages []wire.Message
	clientLoop.Call(func() {
		for round := range roundCount {
			messages = append(messages, &wire.PrepareReply{RequestID: uint64(round), Value: make([]byte, round*130)})
			serverLoop.Call(func() {
				for _, connection := range connections {
					connection.Send(messages[round])
					if round == roundCount-1 {
						closeWithoutTimeout(connection)
					}
				}
			})
		}
	})
	for _, client := range clients {
		expectMessages(t, client, messages)
		expectCause(t, client, io.EOF)
	}
}
