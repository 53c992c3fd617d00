package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
)

const testMaxBytes = 50_000

// startLimitedView returns a view with testMaxBytes of the prefixes "large/" and "small/", and of the key "clock".
func startLimitedView(t *testing.T) (*testClient, *View) {
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{MaxBytes: testMaxBytes})
	c.putKeys("small/", 10, []byte("old"))
	require.NoError(t, c.watchPrefix(v, "large/"))
	require.NoError(t, c.watchPrefix(v, "small/"))
	require.NoError(t, c.watchKeys(v, "clock"))
	return c, v
}

func TestWritesKeepAViewWithinTwiceMaxBytes(t *testing.T) {
	value := newRandomValue(1000)
	for name, write := range map[string]func(c *testClient, v *View, key string){
		"puts":    func(c *testClient, _ *View, key string) { c.Put(key, value) },
		"commits": func(c *testClient, _ *View, key string) { c.Commit(key, value, key+"/offer") },
		"own writes": func(c *testClient, _ *View, key string) {
			c.reader.HandleOwnWrite(c.Put(key, value), c.process.Now(), func() {})
		},
		"puts beside repeated watches": func(c *testClient, v *View, key string) {
			c.Put(key, value)
			if !v.HasEvictedWatches() {
				v.WatchPrefix("large/", func(err error) {
					if err == nil && !v.HasEvictedWatches() {
						v.UnwatchPrefix("large/")
					}
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, v := startLimitedView(t)
			for index := range 1000 {
				write(c, v, fmt.Sprintf("large/{%d}", index))
				c.World.RunFor(time.Millisecond)
				require.LessOrEqual(t, v.GetBytes(), int64(2*testMaxBytes))
			}
			keys, prefixes := v.ListEvictedWatches()
			require.Empty(t, keys)
			require.Equal(t, []string{"large/"}, prefixes)
			require.Equal(t, UnwatchedLag, v.GetLag())
			for _, key := range []string{"large/{0}", "large/{999}", "large/absent"} {
				item, ok := v.Get(key)
				require.False(t, ok, key)
				require.Equal(t, UnwatchedLag, item.Lag)
			}
			for _, key := range []string{"small/000000", "clock"} {
				c.Put(key, []byte("new"))
				c.waitForValue(v, key, "new")
			}
		})
	}
}

func TestEvictedWatchKeepsItsReferencesUntilTheyAreReleased(t *testing.T) {
	c, v := startLimitedView(t)
	require.NoError(t, c.watchPrefix(v, "large/"))
	c.Put("large/0", newRandomValue(2*testMaxBytes))
	c.waitUntil("the eviction", v.HasEvictedWatches)
	require.ErrorIs(t, c.watchPrefix(v, "large/"), ErrFull)
	c.Put("large/0", []byte("small"))
	c.World.RunFor(time.Second)
	require.NoError(t, c.watchPrefix(v, "large/"))
	for range 2 {
		require.Equal(t, UnwatchedLag, v.GetLag())
		v.UnwatchPrefix("large/")
	}
	require.Less(t, v.GetLag(), time.Second)
	c.Put("large/0", []byte("new"))
	c.waitForValue(v, "large/0", "new")
	v.UnwatchPrefix("large/")
	require.False(t, v.HasLoadedPrefix("large/"))
}

func TestOnlyTheLargestKeysAreEvicted(t *testing.T) {
	c, v := startLimitedView(t)
	keys := c.putKeys("key/", 6, nil)
	// The first key is also under two prefixes, which are evicted with it.
	require.NoError(t, c.watchKeys(v, keys...))
	require.NoError(t, c.watchPrefix(v, keys[0]))
	require.NoError(t, c.watchPrefix(v, "key/00000"))
	c.Put(keys[0], newRandomValue(2*testMaxBytes))
	c.World.RunFor(time.Second)
	evictedKeys, evictedPrefixes := v.ListEvictedWatches()
	require.Equal(t, keys[:1], evictedKeys)
	require.Equal(t, []string{"key/00000", keys[0]}, evictedPrefixes)
	for index, key := range keys[1:] {
		c.Put(key, newRandomValue(22_000-index))
	}
	c.World.RunFor(time.Second)
	evictedKeys, _ = v.ListEvictedWatches()
	require.Equal(t, keys[:3], evictedKeys)
	require.Len(t, readValue(v, keys[3]), 21_998)
}

func TestOversizedCommitUnderOneTagEvictsItsPrefix(t *testing.T) {
	c, v := startLimitedView(t)
	c.World.Partition([]string{clientAddress}, c.GetAddresses())
	for index := range 1000 {
		key := fmt.Sprint("large/{tag}/", index)
		c.Commit(key, newRandomValue(1000), key+"/offer")
	}
	c.Put("clock", []byte("new"))
	c.World.RunFor(10 * time.Second)
	c.World.Heal()
	c.World.RunFor(5 * time.Second)
	_, prefixes := v.ListEvictedWatches()
	require.Equal(t, []string{"large/"}, prefixes)
	require.Equal(t, "new", readValue(v, "clock"))
	require.Less(t, v.getLoadedLag(), time.Second)
}

func TestViewWhoseKeysFitEvictsNothing(t *testing.T) {
	for name, run := range map[string]func(c *testClient, v *View){
		"tombstones": func(c *testClient, _ *View) {
			for index := range 5000 {
				key := fmt.Sprint("large/", index)
				c.Put(key, nil)
				c.Delete(key, "")
				c.World.RunFor(200 * time.Microsecond)
			}
		},
		"concurrent oversized watches": func(c *testClient, v *View) {
			c.Put("oversized", newRandomValue(3*testMaxBytes))
			c.World.RunFor(5 * time.Millisecond) // Every voter has the value, whichever is the source.
			for range 2 {
				v.Watch([]string{"oversized"}, func(err error) { require.ErrorIs(c.t, err, ErrFull) })
			}
		},
		"reconcile that replaces every key": func(c *testClient, _ *View) {
			oldKeys := c.putKeys("large/old/", 40, newRandomValue(1000))
			c.World.RunFor(time.Second)
			c.World.Partition([]string{clientAddress}, c.GetAddresses())
			c.World.RunFor(10 * time.Second)
			for _, key := range oldKeys {
				c.Delete(key, "")
				c.waitUntil("the purge", func() bool { return c.Purge(key) })
			}
			c.putKeys("large/new/", 40, newRandomValue(1000))
			c.World.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, v := startLimitedView(t)
			run(c, v)
			c.World.RunFor(5 * time.Second)
			require.Less(t, v.GetLag(), time.Second)
			require.LessOrEqual(t, v.GetBytes(), int64(testMaxBytes))
		})
	}
}
