package agent

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// newIdleConnection returns a connection whose client sends nothing.
func newIdleConnection(t *testing.T, timeout time.Duration) *connection {
	t.Helper()
	started, _ := startCache(t)
	socket, peer := net.Pipe()
	idle := &connection{
		ctx: t.Context(), server: &server{config: Config{WriteTimeout: timeout}, cache: started, changes: started.feed, budget: started.budget},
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

func TestLoadWaitsWhileEarlierOnesSucceed(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	idle := newIdleConnection(t, timeout)
	maxBytes := idle.server.budget.loads.maxBytes
	require.NoError(t, idle.reserveLoad(maxBytes))
	result := make(chan error, 1)
	go func() { result <- idle.reserveLoad(1) }()
	for deadline := time.Now().Add(timeout + time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		require.NoError(t, idle.loadKeys(slices.Repeat([]string{"key"}, maxScratchItems+1)))
	}
	idle.releaseLoad(maxBytes)
	require.NoError(t, <-result)
}

func TestBlockedLoadOfKeysIndicatesAnOutage(t *testing.T) {
	t.Parallel()
	idle, result := newIdleConnection(t, time.Hour), make(chan error, 1)
	// The load blocks in its eviction.
	idle.server.cache.evictionMutex.Lock()
	go func() { result <- idle.loadKeys([]string{"key"}) }()
	assert.Eventually(t, idle.server.hasOutage, time.Minute, time.Millisecond)
	idle.server.cache.evictionMutex.Unlock()
	require.NoError(t, <-result)
}
