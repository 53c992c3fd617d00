package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
)

// startOverflowingView returns a view of keys and of the prefix "hot/", whose keys change three times as fast as its link carries them.
func startOverflowingView(t *testing.T, keys ...string) (*testClient, *View) {
	c, value := startDefaultClient(t, feed.Config{CreditBytes: 64 << 10, MaxChangedKeys: 100}), newRandomValue(1000)
	c.Repartition(1, 0)
	hotKeys := c.putKeys("hot/", 1000, value)
	for _, key := range keys {
		c.Put(key, []byte("old"))
	}
	v := c.startView(keys...)
	require.NoError(t, c.watchPrefix(v, "hot/"))
	c.process.Hardware.LinkBytesPerSecond = 1 << 20
	c.writeForever(hotKeys, value)
	c.World.RunFor(time.Second)
	return c, v
}

func TestOverflowingViewHasABoundedAndTruthfulLag(t *testing.T) {
	c, v := startOverflowingView(t, "key")
	var writeTimes []time.Duration
	for index := range 200 {
		c.Put(fmt.Sprint("hot/once/", index), []byte("value"))
		writeTimes = append(writeTimes, c.process.Now())
		// Later requests must not delay the next reconcile.
		v.WatchPrefix(fmt.Sprint("player/", index, "/"), func(err error) { require.NoError(t, err) })
		c.World.RunFor(100 * time.Millisecond)
		require.Less(t, v.GetLag(), 8*time.Second)
		for earlier, writeTime := range writeTimes {
			if item, _ := v.Get(fmt.Sprint("hot/once/", earlier)); !item.Found {
				require.GreaterOrEqual(t, item.Lag, c.process.Now()-writeTime)
			}
		}
	}
}

func TestOverflowingViewCompletesLargeWatches(t *testing.T) {
	c, v := startOverflowingView(t, "key")
	require.NoError(t, c.watchKeys(v, c.putKeys("keys/", 1000, newRandomValue(1000))...))
	c.putKeys("prefix/", 1000, newRandomValue(1000))
	require.NoError(t, c.watchPrefix(v, "prefix/"))
	require.Len(t, formatItems(v.Scan("prefix/")), 1000)
}

func TestSlowViewGetsCommitsPastTheLimitOfCommittedKeys(t *testing.T) {
	c, value := startDefaultClient(t, feed.Config{CreditBytes: 64 << 10, MaxChangedKeys: 100}), newRandomValue(1000)
	c.Repartition(1, 0)
	c.Put(goldKey, []byte("old"))
	v := c.startView(goldKey)
	require.NoError(t, c.watchPrefix(v, "hot/"))
	c.process.Hardware.LinkBytesPerSecond = 1 << 20
	for index := range 30_000 {
		if index == 3000 {
			c.Commit(goldKey, []byte("new"), offerKey)
		}
		c.Commit(fmt.Sprintf("hot/{%d}/gold", index%1000), value, fmt.Sprintf("hot/{%d}/offer", index%1000))
		c.World.RunFor(300 * time.Microsecond)
	}
	require.Equal(t, "new", readValue(v, goldKey), "the view lacks the commit")
	require.Less(t, v.GetLag(), 3*time.Second)
}

func TestListingCoversAKeyWhoseDeleteWasDropped(t *testing.T) {
	c := startDefaultClient(t, feed.Config{CreditBytes: 1, MaxChangedKeys: 2})
	c.Repartition(1, 0)
	keys := append(c.putKeys("hot/", 10, nil), c.putKeys("k/", 1, nil)...)
	v := c.startView(keys...)
	p := v.partitions[0]
	p.hasOverflowed = true
	p.requestOverflowSurvival()
	c.World.RunFor(10 * time.Millisecond)
	c.World.HoldMessages(holdPulls)
	c.putKeys("hot/", 10, nil)
	c.Delete(keys[10], "")
	v.WatchPrefix("k/", func(err error) { require.NoError(t, err) })
	// A long load stands for the rest of a reconcile.
	v.Watch(c.putKeys("cold/", 2000, nil), func(err error) { require.NoError(t, err) })
	p.reconciler.lastRequestID = v.lastRequestID
	c.waitUntil("the purge", func() bool { return c.Purge(keys[10]) })
	c.World.RunFor(50 * time.Millisecond)
	c.World.Heal()
	c.waitUntil("the listing", func() bool { return v.prefixes.IsUnderLoaded("k/") })
	c.Put(keys[10], []byte("new"))
	c.waitForValue(v, keys[10], "new")
	require.Zero(t, c.reader.GetStats().Reconciles)
	listed, _ := v.ListKeys("k/")
	require.Equal(t, keys[10:], listed)
	c.waitUntil("a reconcile without an overflow", func() bool { return !p.hasOverflowed })
}
