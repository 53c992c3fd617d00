package agent

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// newIdleConnection returns a connection whose client sends nothing.
func newIdleConnection(t *testing.T, timeout time.Duration) *connection {
	t.Helper()
	started, _ := startCache(t)
	socket, peer := net.Pipe()
	idle := &connection{
		ctx: t.Context(), server: &server{config: Config{WriteTimeout: timeout}, cache: started, budget: started.budget},
		input: newInput(socket, &started.budget.readAhead, timeout, func() {}),
	}
	t.Cleanup(func() {
		_ = peer.Close()
		idle.input.close()
	})
	return idle
}

func TestEachPartOfALoadHasItsOwnTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	idle, keys := newIdleConnection(t, timeout), make([]string, maxLoadKeys+1)
	for index := range keys {
		keys[index] = fmt.Sprint(index / maxLoadKeys)
	}
	// The eviction after the first part lasts for the whole timeout.
	idle.server.cache.evictionMutex.Lock()
	time.AfterFunc(timeout+100*time.Millisecond, idle.server.cache.evictionMutex.Unlock)
	require.NoError(t, idle.loadKeys(keys))
	require.True(t, idle.server.cache.isWatched("1"))
}

func TestOnlyASingleLoadExceedsItsPool(t *testing.T) {
	t.Parallel()
	idle := newIdleConnection(t, 10*time.Millisecond)
	maxBytes := idle.server.budget.loads.maxBytes
	require.NoError(t, idle.reserveLoad(2*maxBytes))
	require.ErrorIs(t, idle.reserveLoad(1), ringkv.ErrOverloaded)
	idle.releaseLoad(2 * maxBytes)
	require.NoError(t, idle.reserveLoad(maxBytes/2))
	require.NoError(t, idle.reserveLoad(maxBytes/2))
	require.ErrorIs(t, idle.reserveLoad(1), ringkv.ErrOverloaded)
}
