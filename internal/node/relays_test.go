package node

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestRelayStaysListedUntilItStopsOrHasLongBeenDisconnected(t *testing.T) {
	type namedConnection struct {
		eventloop.Connection
		name string
	}
	relays := newRelaySet()
	sendHeartbeat := func(address string, now time.Duration, isStopping bool) (listed []string) {
		relays.recordHeartbeat(namedConnection{name: address}, &wire.Hello{RelayAddress: address, IsRelayStopping: isStopping}, now)
		return slices.Sorted(maps.Keys(relays.heartbeatTimes))
	}
	for _, address := range []string{"killed", "paused", "stopped"} {
		sendHeartbeat(address, 0, false)
	}
	delete(relays.addresses, namedConnection{name: "killed"})
	require.Equal(t, []string{"killed", "paused"}, sendHeartbeat("stopped", time.Minute, true))
	require.Equal(t, []string{"paused", "running"}, sendHeartbeat("running", time.Hour, false))
}
