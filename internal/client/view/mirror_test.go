package view

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// loadCounter counts the absent keys that a Mirror has loaded.
type loadCounter struct{ keyCount int }

func (*loadCounter) HandleChange(ring.Slot, string, bool, record.Version) {}
func (l *loadCounter) HandleKeyLoad(string)                               { l.keyCount++ }
func (*loadCounter) HandlePrefixLoad(int, string)                         {}
func (*loadCounter) HandleProgress(int)                                   {}

// startMirror returns a Mirror of a ring with one range. Like a view of accepted watches, it withdraws no key that a node refuses.
func startMirror(t *testing.T, maxSubscriptions int) (*testClient, *Mirror, *loadCounter) {
	c, loads := startDefaultClient(t, feed.Config{Limits: feed.Limits{MaxSubscriptions: maxSubscriptions}}), &loadCounter{}
	c.Repartition(1, 0)
	c.World.RunFor(100 * time.Millisecond)
	m := c.reader.NewMirror(loads, 0)
	c.waitUntil("the stream", func() bool { return m.CanWatchKey(0) })
	m.WatchKey("clock")
	c.waitUntil("the first load", func() bool { return loads.keyCount == 1 })
	loads.keyCount = 0
	return c, m, loads
}

func TestMirrorLoadsTheKeysOfTwoNodesInFewRounds(t *testing.T) {
	const maxSubscriptions, keyCount = 32_000, 30_000
	c, m, loads := startMirror(t, maxSubscriptions)
	watchedCount, roundCount := 0, 0
	loadRound := func() {
		for ; m.CanWatchKey(0); watchedCount++ {
			m.WatchKey(fmt.Sprint("key/", watchedCount))
		}
		c.waitUntil("the load", func() bool { return loads.keyCount == watchedCount && m.HasCompleted(0, m.GetLastRequestID()) })
	}
	for ; watchedCount < keyCount; roundCount++ {
		require.True(t, m.CanWatchKey(0), "after %d keys", watchedCount)
		loadRound()
	}
	require.Less(t, roundCount, 10)
	for m.CanWatchKey(0) {
		loadRound()
	}
	require.Less(t, watchedCount, maxSubscriptions)
}

func TestMirrorSizesItsWindowByMaxKeysWithoutFreeCount(t *testing.T) {
	c, m, _ := startMirror(t, 32_000)
	c.waitUntil("the first request", func() bool { return m.HasCompleted(0, m.GetLastRequestID()) })
	c.reader.sources.handleWatchLimit(m.findPartition(0).source.id, &wire.WatchLimit{MaxKeys: 15_000, RefusesKeys: true})
	watchedCount := 0
	for ; m.CanWatchKey(0); watchedCount++ {
		m.WatchKey(fmt.Sprint("key/", watchedCount))
	}
	require.Equal(t, 15_000/freeCountDivisor, watchedCount)
}

// loadLongKeys loads as many keys of 1,000 bytes as a node of 0.5 accepted, and returns the cost of those that the nodes feed.
func loadLongKeys(t *testing.T, maxSubscriptions int) (cost int) {
	c, m, loads := startMirror(t, maxSubscriptions)
	padding, keyCount := strings.Repeat("k", 996), maxSubscriptions*9/10
	for index := range keyCount {
		m.WatchKey(fmt.Sprintf("%s%04d", padding, index))
	}
	c.waitUntil("the load", func() bool { return loads.keyCount == keyCount })
	return c.GetStats().Subscriptions * wire.ComputeWatchCost(padding)
}

func TestAcceptedWatchesOfLongKeysStayCurrent(t *testing.T) { loadLongKeys(t, 1000) }
