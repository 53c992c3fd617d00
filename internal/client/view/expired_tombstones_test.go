package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestViewDoesNotShowAnExpiredTombstoneAgain(t *testing.T) {
	for name, resendTombstone := range map[string]func(*testClient, *View){
		"plain read": func(c *testClient, v *View) {
			v.OrderPlainReads()
			startTime := c.World.Now()
			for range 10 {
				require.NotZero(c.t, c.getItem("k/key").Version)
			}
			require.Less(c.t, c.World.Now()-startTime, 200*time.Millisecond, "reads wait for the view's watermark")
		},
		"reconcile": func(_ *testClient, v *View) {
			for _, p := range v.partitions {
				p.cursors = nil
				p.closeStreams()
			}
			v.sendTask.Defer()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, changeCount := startDefaultClient(t, feed.Config{}), 0
			c.Put("k/key", []byte("value"))
			v := c.reader.NewView(Options{OnChange: func(Item) { changeCount++ }})
			require.NoError(t, c.watchPrefix(v, "k/"))
			for round := range 2 {
				c.Delete("k/key", "")
				c.World.RunFor(11 * time.Second)
				resendTombstone(c, v)
				c.World.RunFor(time.Second)
				item, _ := v.Get("k/key")
				require.Zero(t, item.Version)
				require.Equal(t, 2+2*round, changeCount)
				c.Put("k/key", []byte("value"))
				c.waitForValue(v, "k/key", "value")
			}

			// After a recovery, an equal version may be another delete.
			v.discardVersions()
			require.Zero(t, v.tombstones.expired)
		})
	}
}

func TestExpiredTombstonesAreBounded(t *testing.T) {
	version := record.Version{Generation: 1, Counter: 2}
	for maxBytes, generationSize := range map[int64]int{0: maxExpiredTombstones, 1 << 30: maxExpiredTombstones, 100 << 10: 100} {
		var expired expiredTombstones
		for index := range 3 * generationSize {
			expired.add(fmt.Sprint(index), version, maxBytes)
		}
		require.False(t, expired.contains(fmt.Sprint(generationSize-1), version))
		require.True(t, expired.contains(fmt.Sprint(generationSize), version))
	}
}

func TestTombstonesTakeNoRoomFromANewWatch(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{MaxBytes: 100 << 10})
	require.NoError(t, c.watchPrefix(v, "order/"))
	for index := range 2000 {
		c.Put(fmt.Sprint("order/", index), []byte("value"))
		c.World.RunFor(time.Millisecond)
		c.Delete(fmt.Sprint("order/", index), "")
	}
	c.World.RunFor(time.Second)
	keys := c.putKeys("player/", 20, []byte("value"))
	require.NoError(t, c.watchKeys(v, keys...))
}

// churnKeys creates and deletes count keys under "order/", whose tombstones take about 300 KB for 2,000.
func (c *testClient) churnKeys(count int) {
	for index := range count {
		c.Put(fmt.Sprint("order/gone-", index), []byte("value"))
		c.Delete(fmt.Sprint("order/gone-", index), "")
	}
}

func TestTombstonesOfTheNodesTakeNoRoomFromAFirstListing(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.churnKeys(2000)
	keys := c.putKeys("order/live-", 300, []byte("value"))
	c.World.RunFor(time.Second)
	v := c.reader.NewView(Options{MaxBytes: 100 << 10})
	require.NoError(t, c.watchPrefix(v, "order/"))
	for _, key := range keys {
		item, _ := v.Get(key)
		require.True(t, item.Found, key)
	}
}

func TestTombstonesOfAnOutageEvictNoWatch(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.putKeys("order/live-", 100, []byte("value"))
	v := c.reader.NewView(Options{MaxBytes: 100 << 10})
	require.NoError(t, c.watchPrefix(v, "order/"))
	c.process.Pause()
	c.churnKeys(5000)
	c.process.ResetConnections("")
	c.World.RunFor(time.Second)
	c.process.Resume()
	c.World.RunFor(3 * time.Second)
	require.False(t, v.HasEvictedWatches())
	require.Less(t, v.GetLag(), time.Second)
}

func TestTombstonesOfCommitsLeaveRoomForAReconcile(t *testing.T) {
	for _, liveCount := range []int{10, 400} {
		c := startDefaultClient(t, feed.Config{})
		c.putKeys("order/live-", liveCount, []byte("value"))
		v := c.reader.NewView(Options{MaxBytes: 100 << 10})
		require.NoError(t, c.watchPrefix(v, "order/"))
		for index := range 2000 {
			c.Commit(fmt.Sprint("order/{tag}/", index+1), []byte("value"), fmt.Sprint("order/{tag}/", index))
			c.World.RunFor(time.Millisecond)
		}
		c.World.RunFor(time.Second)
		for _, p := range v.partitions {
			p.cursors = nil
			p.closeStreams()
		}
		v.sendTask.Defer()
		require.NoError(t, c.watchKeys(v, listAbsentKeys(50)...), "%d live keys", liveCount)
		c.World.RunFor(time.Second)
		require.False(t, v.HasEvictedWatches(), "%d live keys", liveCount)
		require.Less(t, v.GetLag(), time.Second)
	}
}

func TestTombstonesOfAScanEvictNoWatch(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.churnKeys(3000)
	keys := c.putKeys("order/live-", 100, []byte("value"))
	c.World.RunFor(time.Second)
	v := c.reader.NewView(Options{MaxBytes: 100 << 10})
	require.NoError(t, c.watchPrefix(v, "order/"))
	c.World.RunFor(time.Second)
	v.OrderPlainReads()
	scanned, _ := c.collectKeys(t, "order/", ScanOptions{}, func() { require.LessOrEqual(t, v.GetBytes(), v.options.MaxBytes) })
	require.ElementsMatch(t, keys, scanned)
	require.LessOrEqual(t, v.GetBytes(), v.options.MaxBytes)
	c.World.RunFor(time.Second)
	require.False(t, v.HasEvictedWatches())
}

// Each own delete is in the view before its stream has delivered the put, and each refresh overlaps the next.
func TestOwnDeletesExpireBesideOverlappingRefreshesAndNoValueReturns(t *testing.T) {
	const delay, maxBytes, liveCount, deleteCount = 40 * time.Millisecond, 100 << 10, 5, 2000
	for _, tickInterval := range []time.Duration{0, 33 * time.Millisecond} {
		c, isDeleted := startDefaultClient(t, feed.Config{}), map[string]bool{}
		c.reader.config.TombstoneRetention = time.Millisecond
		c.World.Config.NetworkDelay = simnet.Delay{Minimum: delay, Maximum: delay}
		v := c.reader.NewView(Options{MaxBytes: maxBytes, OnChange: func(item Item) {
			require.False(t, item.Found && isDeleted[item.Key], "the deleted value of %s has returned", item.Key)
		}})
		v.SetTick(c.process.Now(), tickInterval)
		require.NoError(t, c.watchPrefix(v, "order/"))
		for index := range deleteCount {
			deletedKey := fmt.Sprint("order/", index)
			c.reader.HandleOwnWrite(c.Put(fmt.Sprint("order/", index+liveCount), []byte("value")), c.reader.loop.Now(), func() {})
			c.reader.HandleOwnWrite(c.Delete(deletedKey, ""), c.reader.loop.Now(), func() { isDeleted[deletedKey] = true })
			v.overlays.refreshKey("order/absent", func() {})
			c.World.RunFor(4 * time.Millisecond)
			require.LessOrEqual(t, v.GetBytes(), int64(maxBytes), "after %d deletes, with a tick of %v", index, tickInterval)
		}
		c.World.RunFor(time.Second)
		require.Len(t, isDeleted, deleteCount)
		require.False(t, v.HasEvictedWatches())
	}
}
