package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestAcceptedConnectionReportsItsRoundTrips(t *testing.T) {
	loop, server, paths := NewLoop(), newRecordingHandler(), make(chan eventloop.Path, 1)
	t.Cleanup(loop.Close)
	server.onMessage = func(connection eventloop.Connection, _ wire.Message) {
		paths <- connection.(*Connection).GetPath()
	}
	network, start := NewNetwork(loop, Config{}), time.Now()
	dialAndSend(network, startListener(t, network, server), newRecordingHandler(), &wire.Hello{})
	path := receiveValue(t, paths)
	for _, roundTrip := range []time.Duration{path.ShortestRoundTrip, path.SmoothedRoundTrip} {
		require.Positive(t, roundTrip)
		require.Less(t, roundTrip, time.Since(start))
	}
}
