package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestAcceptedConnectionReportsItsShortestRoundTrip(t *testing.T) {
	loop, server, roundTrips := NewLoop(), newRecordingHandler(), make(chan time.Duration, 1)
	t.Cleanup(loop.Close)
	server.onMessage = func(connection eventloop.Connection, _ wire.Message) {
		roundTrips <- connection.(*Connection).GetPath().ShortestRoundTrip
	}
	network, start := NewNetwork(loop, Config{}), time.Now()
	dialAndSend(network, startListener(t, network, server), newRecordingHandler(), &wire.Hello{})
	roundTrip := receiveValue(t, roundTrips)
	require.Positive(t, roundTrip)
	require.Less(t, roundTrip, time.Since(start))
}
