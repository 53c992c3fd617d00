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
	reader := &tracker{keys: map[string]struct{}{"key": {}, "zone/small": {}, "other": {}}, wake: func() {}}
	started.feed.trackers[reader] = struct{}{}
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

// One lookup for each tracker and key would be 10^11 of them, under the mutex that every tracked read takes.
func TestLargeLoadDoesNotBlockManyTrackers(t *testing.T) {
	t.Parallel()
	feed, keys := newChangeFeed(nil, &pool{}), make([]string, 1_000_000)
	for index := range keys {
		keys[index] = strconv.Itoa(index)
	}
	for _, key := range keys[:100_000] {
		feed.trackers[&tracker{keys: map[string]struct{}{key: {}, "other": {}}, wake: func() {}}] = struct{}{}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		feed.handleUnwatch(keys, nil)
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatal("the invalidation did not return")
	}
	for target := range feed.trackers {
		require.Len(t, target.invalidatedKeys, 1)
		require.Contains(t, target.keys, "other")
	}
}
