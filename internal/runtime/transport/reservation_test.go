package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// startSlowSenders fills every pool that accepts messageBytes with incomplete messages, until one waits.
func startSlowSenders(t *testing.T, loop *Loop, messageBytes int) (network *Network, address string, server *recordingHandler) {
	network, server = disableReservationChecks(NewNetwork(loop, Config{MaxBufferedBytes: 8 << 20})), newRecordingHandler()
	address = startListener(t, network, server)
	for senderCount, waitingCount := 1, 0; waitingCount == 0; senderCount++ {
		startLargeMessage(t, address, messageBytes)
		receiveValue(t, server.messages) // the Hello
		waitingCount = waitUntilReservationTotal(t, network, senderCount)
	}
	return network, address, server
}

// waitUntilReservationTotal returns how many of the totalCount reservations wait.
func waitUntilReservationTotal(t *testing.T, network *Network, totalCount int) (waitingCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		var grantedCount int
		grantedCount, waitingCount = countReservations(network)
		return grantedCount+waitingCount == totalCount
	}, testTimeout, time.Millisecond)
	return waitingCount
}

func TestSlowSendersDelayNoSmallerMessageAndNoRelay(t *testing.T) {
	for name, test := range map[string]struct {
		slowBytes, otherBytes int
		relayAddress          string
	}{
		"renewal":        {slowBytes: 3_000_000, otherBytes: 9 << 10},
		"small value":    {slowBytes: 1_000_000, otherBytes: 100_000},
		"medium value":   {slowBytes: 3_000_000, otherBytes: 1_000_000},
		"value of relay": {slowBytes: 3_000_000, otherBytes: 3_000_000, relayAddress: "relay:7000"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachPoller(t, func(t *testing.T, startLoop func() *Loop) {
				network, address, server := startSlowSenders(t, startLoop(), test.slowBytes)
				stream := dialRaw(t, address)
				_, err := stream.Write(append(encodePreamble(modePlaintext), encodeFrames(&wire.Hello{RelayAddress: test.relayAddress})...))
				require.NoError(t, err)
				receiveValue(t, server.messages) // Reads before the Hello have no limit.
				frame := encodeFrames(&wire.PrepareReply{Value: make([]byte, test.otherBytes)})
				go func() { _, _ = stream.Write(frame) }() // The test notices a missing message.
				receiveValue(t, server.messages)
				_, waitingCount := countReservations(network)
				require.Equal(t, 1, waitingCount)
				require.Empty(t, server.causes)
			})
		})
	}
}

func TestSlowSendersDelayNoMessageOfTheirSize(t *testing.T) {
	const messageBytes = 3_000_000
	loop := NewLoop()
	t.Cleanup(loop.Close)
	network, address, _ := startSlowSenders(t, loop, messageBytes)
	grantedCount, waitingCount := countReservations(network)
	_, finishMessage := startLargeMessage(t, address, messageBytes)
	addedCount := waitUntilReservationTotal(t, network, grantedCount+waitingCount+1) - waitingCount
	finishMessage()
	knownissue.Expect(t, "further waiting messages", func(t require.TestingT) { require.Zero(t, addedCount, "further waiting messages") })
}

func TestFreedPoolResumesAMessageThatWaitsAtASmallerOne(t *testing.T) {
	loop := NewLoop()
	t.Cleanup(loop.Close)
	network, server := disableReservationChecks(NewNetwork(loop, Config{MaxBufferedBytes: 8 << 20})), newRecordingHandler()
	address := startListener(t, network, server)
	_, finishLargestMessage := startLargeMessage(t, address, 3_000_000)
	waitUntilReservationTotal(t, network, 1)
	startLargeMessage(t, address, 1_000_000)
	waitUntilReservationTotal(t, network, 2)
	startLargeMessage(t, address, 1_000_000)
	require.Equal(t, 1, waitUntilReservationTotal(t, network, 3))
	finishLargestMessage()
	require.Zero(t, waitUntilReservationTotal(t, network, 2))
}
