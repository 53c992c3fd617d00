package agent

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func startCache(t *testing.T) (*cache, *ringkv.Writer) {
	t.Helper()
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	writer, err := client.OpenWriter(t.Context(), "zone")
	require.NoError(t, err)
	view, err := client.NewView(ringkv.ViewConfig{MaxBytes: 1 << 20})
	require.NoError(t, err)
	limits := newBudget(view, 64<<20)
	return newCache(limits, newChangeFeed(view, &limits.keySets)), writer
}

// A connection can read a key between its load and the failure of the watch, after which no change of it is seen.
func TestFailedWatchInvalidatesItsKeys(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	_, err := writer.Put(t.Context(), "zone/large", make([]byte, 2<<20))
	require.NoError(t, err)
	reader := started.feed.addTracker("key", "zone/small", "other")
	require.NoError(t, started.loadKeys(t.Context(), []string{"key", "zone/large"}))
	require.Equal(t, []string{"key"}, reader.invalidatedKeys)
	_, err = started.holdPrefix(t.Context(), "zone/")
	require.ErrorIs(t, err, ringkv.ErrViewFull)
	require.Equal(t, []string{"key", "zone/small"}, reader.invalidatedKeys)
}

func TestTakeChangesReturnsWhileItsTagKeepsChanging(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	started, writer := startCache(t)
	require.NoError(t, started.view.WatchPrefix(ctx, "{hot}"))

	// Each pass over the view's changes wakes target, which makes another change.
	const maxWriteCount = 100
	writeCount := 0
	write := func() {
		if writeCount++; writeCount <= maxWriteCount {
			_, err := writer.Put(ctx, "{hot}key", []byte(strconv.Itoa(writeCount)))
			require.NoError(t, err)
		}
	}
	feed, target := started.feed, &subscription{prefixes: map[string]*cacheEntry{}, wake: write}
	feed.addPrefix(target, &cacheEntry{name: "{hot}"})
	write()
	items, err := feed.takeChanges(target, 1<<20)
	require.NoError(t, err)
	require.Len(t, items, 1)
	require.Less(t, writeCount, maxWriteCount)

	target.wake = func() {}
	items, err = feed.takeChanges(target, 1<<20)
	require.NoError(t, err)
	require.Len(t, items, 1)
	require.Equal(t, strconv.Itoa(writeCount), string(items[0].Value))
}

func (f *changeFeed) addTracker(keys ...string) *tracker {
	f.listenerCount.Add(1)
	f.isCollecting = true
	added := f.trackers.newTracker(func() {})
	for _, key := range keys {
		added.addKey(key)
	}
	return added
}

// A reply may show a commit as soon as the first key of it has left the view, which is before the unwatch returns.
func TestKeyIsInvalidatedAsItLeavesTheView(t *testing.T) {
	t.Parallel()
	started, writer := startCache(t)
	_, err := writer.Put(t.Context(), "zone/present", nil)
	require.NoError(t, err)
	require.NoError(t, started.view.Watch(t.Context(), "key"))
	require.NoError(t, started.view.WatchPrefix(t.Context(), "zone/"))
	started.feed.distributeChanges()
	reader := started.feed.addTracker("key", "zone/present", "zone/absent", "other")
	started.view.Unwatch("key")
	started.view.UnwatchPrefix("zone/")
	started.feed.distributeChanges()
	require.ElementsMatch(t, []string{"key", "zone/present", "zone/absent"}, reader.invalidatedKeys)
}

// One lookup for each tracker and change would be 10^10 of them, under the mutex that every tracked read takes.
func TestChangesDoNotBlockManyTrackers(t *testing.T) {
	t.Parallel()
	started, _ := startCache(t)
	feed, trackers := started.feed, make([]*tracker, 100_000)
	for index := range trackers {
		trackers[index] = feed.addTracker(strconv.Itoa(index), "shared")
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for index := range trackers {
			feed.recordUnwatch(strconv.Itoa(index), false)
			feed.collectChanges()
		}
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatal("the invalidations did not end")
	}
	trackers[0].discardKeys()
	feed.trackers.invalidateKey("shared")
	require.Zero(t, feed.trackers.Len())
	for index := 1; index < len(trackers); index++ {
		require.Equal(t, []string{strconv.Itoa(index), "shared"}, trackers[index].invalidatedKeys)
	}
}
