package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

func waitForWaiters(t *testing.T, queue *handshakeQueue, priority handshakePriority, count int) {
	t.Helper()
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.waiters[priority].Len() == count
	}, testTimeout, time.Millisecond)
}

func TestPermitsGoByPriorityAndThenByAge(t *testing.T) {
	queue, granted := &handshakeQueue{}, make(chan int)
	cancelledContext, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, queue.acquirePermit(cancelledContext, priorityNode))
	var counts [priorityCount]int
	for index, priority := range []handshakePriority{priorityNew, priorityNew, priorityStarted, priorityNode} {
		go func() {
			if queue.acquirePermit(t.Context(), priority) == nil {
				granted <- index
			}
		}()
		counts[priority]++
		waitForWaiters(t, queue, priority, counts[priority])
	}
	for _, expected := range []int{3, 2, 0, 1} {
		queue.releasePermit()
		require.Equal(t, expected, receiveValue(t, granted))
	}
}

func TestHandshakesWaitForAPermitWithNodesFirst(t *testing.T) {
	credentials, err := security.Load(generateNodeCredentials(t), nil)
	require.NoError(t, err)
	loop := NewLoop()
	defer loop.Close()
	server := NewNetwork(loop, newTLSConfig(credentials))
	server.handshakes = &handshakeQueue{}
	address := startListener(t, server, newEchoHandler())
	// One permit serves all of the client's handshakes, since none holds it while it waits for the node.
	clientNetwork, handler := NewNetwork(loop, Config{ClientTLS: credentials.GetClientTLS()}), newRecordingHandler()
	clientNetwork.handshakes = &handshakeQueue{freeCount: 1}
	const clientCount = 20
	var connection eventloop.Connection
	for range clientCount {
		connection = dialAndSend(clientNetwork, address, handler, &wire.Hello{})
	}
	waitForWaiters(t, server.handshakes, priorityNew, clientCount)
	dialAndSend(NewNetwork(loop, newTLSConfig(credentials)), address, handler, &wire.Hello{})
	waitForWaiters(t, server.handshakes, priorityNode, 1)
	require.Equal(t, eventloop.PhaseHandshake, getPhase(clientNetwork, connection))
	require.Empty(t, handler.messages)

	server.handshakes.releasePermit()
	for range clientCount + 1 {
		receiveValue(t, handler.messages)
	}
	require.NoError(t, server.handshakes.acquirePermit(t.Context(), priorityNew))
	require.Zero(t, server.handshakes.freeCount)
}
