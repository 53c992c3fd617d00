package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func newRandomValue(length int) []byte {
	value := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

// startSlowClient returns a client of one range, whose link carries 1 MB in a second.
func startSlowClient(t *testing.T) *testClient {
	c := startDefaultClient(t, feed.Config{CreditBytes: 64 << 10})
	c.Repartition(1, 0)
	c.World.RunFor(100 * time.Millisecond)
	c.process.Hardware.LinkBytesPerSecond = 1 << 20
	return c
}

// writeForever writes keys in turn, 3,333 in a second.
func (c *testClient) writeForever(keys []string, value []byte) {
	writeCount := 0
	var write func()
	write = func() {
		writeCount++
		c.Put(keys[writeCount%len(keys)], value)
		c.World.After(300*time.Microsecond, write)
	}
	write()
}

func TestLoadsShareTheCreditOfASlowView(t *testing.T) {
	c, value := startSlowClient(t), newRandomValue(1000)
	keys := c.putKeys("hot/", 500, value)
	c.Put("cold", []byte("value"))
	c.Put(goldKey, []byte("old"))
	v := c.startView(append(keys, goldKey)...)
	c.writeForever(keys, value)
	c.World.RunFor(time.Second)
	require.NoError(t, c.watchKeys(v, "cold"))

	c.World.Partition([]string{clientAddress}, []string{c.Nodes[v.partitions[0].source.id-1].Address})
	c.Commit(goldKey, []byte("new"), offerKey)
	c.waitForValue(v, goldKey, "new")
}

func TestFirstLoadDoesNotHoldBackLoadedKeys(t *testing.T) {
	for name, test := range map[string]struct{ isPrefix, losesSource, hasOwnWrite bool }{
		"prefix": {isPrefix: true}, "prefix and own write": {isPrefix: true, hasOwnWrite: true},
		"prefix and failover": {isPrefix: true, losesSource: true}, "keys and failover": {losesSource: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSlowClient(t)
			keys := c.putKeys("k/", 5000, newRandomValue(1000))
			v, isDone := c.startView("clock"), false
			c.writeFor(time.Second, 10*time.Millisecond, v, "clock")
			done := func(err error) {
				require.NoError(t, err)
				require.Equal(t, test.losesSource, c.reader.GetStats().SourceChanges > 0)
				isDone = true
			}
			if test.isPrefix {
				v.WatchPrefix("k/", done)
			} else {
				v.Watch(keys, done)
			}
			highestLag := c.writeFor(500*time.Millisecond, 10*time.Millisecond, v, "clock")
			if test.losesSource {
				c.World.Partition([]string{clientAddress}, []string{c.Nodes[v.partitions[0].source.id-1].Address})
			}
			if test.hasOwnWrite {
				c.reader.HandleOwnWrite(c.Put("k/own", []byte("own")), c.process.Now(), func() {})
			}
			highestLag = max(highestLag, c.writeFor(8*time.Second, 10*time.Millisecond, v, "clock"))
			require.True(t, isDone)
			require.Less(t, highestLag, time.Second)
			require.GreaterOrEqual(t, len(formatItems(v.Scan("k/"))), len(keys))
		})
	}
}

func TestCommitsAreDeliveredByTick(t *testing.T) {
	const interval = 100 * time.Millisecond
	c, changeCount := startDefaultClient(t, feed.Config{}), 0
	v := c.reader.NewView(Options{OnChange: func(Item) { changeCount++ }})
	require.NoError(t, c.watchPrefix(v, "{player}"))
	v.SetTick(c.process.Now(), interval)
	for index := range 200 {
		c.Commit(goldKey, fmt.Append(nil, index), offerKey)
		c.World.RunFor(5 * time.Millisecond)
	}
	c.World.RunFor(interval + interval/10)
	require.Equal(t, "199", readValue(v, goldKey))
	require.InDelta(t, 2*10, changeCount, 4)

	// The client's own commit does not wait for a tick.
	isDone, startTime := false, c.process.Now()
	created := c.Put("{player}new", []byte("new"))
	c.reader.HandleOwnCommit([]record.Record{created}, startTime, func() { isDone = true })
	c.Commit(goldKey, []byte("last"), offerKey)
	c.World.RunFor(interval / 4)
	require.True(t, isDone)
}

func TestWatchPastTheLimitOfANodeFailsAlone(t *testing.T) {
	c := startDefaultClient(t, feed.Config{Limits: feed.Limits{MaxSubscriptions: 64_000}})
	c.Repartition(1, 0)
	c.World.RunFor(100 * time.Millisecond)
	listKeys := func(prefix string, count int) (keys []string) {
		for index := range count {
			keys = append(keys, fmt.Sprint(prefix, index))
		}
		return keys
	}
	loaded := listKeys("loaded/", 29_000)
	v := c.startView(loaded...)
	startTime := c.World.Now()
	err := c.watchKeys(v, listKeys("new/", 100_000)...)
	require.ErrorIs(t, err, ErrFull)
	require.ErrorContains(t, err, "limit of 30000 watched keys")
	require.Less(t, c.World.Now()-startTime, time.Second)
	require.Less(t, c.writeFor(time.Second, 10*time.Millisecond, v, loaded[0]), time.Second/2)
	require.Zero(t, c.reader.GetStats().Reconciles)
	require.Equal(t, len(loaded), c.GetStats().Subscriptions)

	// A key under a loaded prefix needs no answer from the node, and must not pass the limit for that.
	require.NoError(t, c.watchPrefix(v, "covered/"))
	var refusedCount int
	for keys := range slices.Chunk(listKeys("covered/", 50_000), 100) {
		if c.watchKeys(v, keys...) != nil {
			refusedCount++
		}
		c.World.RunFor(time.Millisecond)
	}
	require.InDelta(t, 490, refusedCount, 2)
	require.NoError(t, c.watchPrefix(v, "other/"))
	v.Unwatch(loaded[:1000])
	c.World.RunFor(100 * time.Millisecond)
	require.NoError(t, c.watchKeys(v, "new"))
}

func TestSlowViewGetsCommitsPastTheBacklogLimit(t *testing.T) {
	c := startDefaultClient(t, feed.Config{CreditBytes: 64 << 10, MaxChangedKeys: 100})
	c.Repartition(1, 0)
	value := newRandomValue(1000)
	keys := c.putKeys("hot/", 1000, value)
	c.Put(goldKey, []byte("old"))
	v := c.startView(append(keys, goldKey)...)
	c.process.Hardware.LinkBytesPerSecond = 1 << 20
	c.writeForever(keys, value)
	c.World.RunFor(time.Second)
	c.Commit(goldKey, []byte("new"), offerKey)
	c.World.RunFor(10 * time.Second)
	require.Equal(t, "new", readValue(v, goldKey), "the view lacks the commit")
}

func TestNodeThatHasTakenOverManyKeysStillTakesPrefixes(t *testing.T) {
	c := startDefaultClient(t, feed.Config{Limits: feed.Limits{MaxSubscriptions: 3200}})
	c.Repartition(1, 0)
	c.World.RunFor(100 * time.Millisecond)
	keys := c.putKeys("k/", 1400, nil)
	first := c.startView(keys[0])
	require.NoError(t, c.watchKeys(first, keys...))
	c.reader.router.GetConfig().RebalanceInterval = time.Hour
	source := first.partitions[0].source.id
	// A failover subscribes in this way.
	for page := range slices.Chunk(c.putKeys("other/", 1400, nil), wire.MaxKeysPerRequest) {
		request := &wire.StreamRequest{StreamID: first.partitions[0].streamID, Operation: wire.SubscribeKeys}
		for _, key := range page {
			request.Keys = append(request.Keys, wire.KeyVersion{Key: key})
		}
		c.reader.session.Send(source, request)
	}
	c.World.RunFor(100 * time.Millisecond)
	require.ErrorIs(t, c.watchKeys(first, "new"), ErrWatchLimit)
	acceptedCount := 0
	for acceptedCount < 400 && c.watchPrefix(first, fmt.Sprint("prefix/", acceptedCount)) == nil {
		acceptedCount++
	}
	require.InDelta(t, 100, acceptedCount, 2)
}

// loadAcrossComparison watches newKeys just as a view of loadedCount keys loses its source and its cursors.
// It reports whether the watch completed before the new stream had compared the loaded keys.
func loadAcrossComparison(t *testing.T, loadedCount int, isCursorOutdated bool, newKeys ...string) (isEarly bool) {
	c := startSlowClient(t)
	c.reader.router.GetConfig().RebalanceInterval = time.Hour
	for _, key := range newKeys {
		c.Put(key, []byte("new"))
	}
	v := c.startView(c.putKeys("loaded/", loadedCount, nil)...)
	c.writeFor(time.Second, 10*time.Millisecond, v, "loaded/000000")
	p := v.partitions[0]
	c.World.Partition([]string{clientAddress}, []string{c.Nodes[p.source.id-1].Address})
	c.World.RunFor(time.Millisecond)
	require.NotEmpty(t, p.cursors)
	for index := range p.cursors {
		p.cursors[index].Position.LogEpoch++
	}
	if !isCursorOutdated {
		p.cursors = nil
	}
	require.NoError(t, c.watchKeys(v, newKeys...))
	require.Equal(t, "new", readValue(v, newKeys[0]))
	require.EqualValues(t, 1, c.reader.GetStats().Comparisons)
	return p.reconciler.phase != phaseFollowing
}

func TestOnlySmallFirstLoadPrecedesComparison(t *testing.T) {
	var keys []string
	for index := range 1000 {
		keys = append(keys, fmt.Sprint("new/", index))
	}
	for _, isCursorOutdated := range []bool{false, true} {
		require.True(t, loadAcrossComparison(t, 20_000, isCursorOutdated, keys[:300]...), "300 keys waited for the comparison of 20,000")
		require.False(t, loadAcrossComparison(t, 20_000, isCursorOutdated, keys...), "the comparison of 20,000 keys waited for 1,000")
	}
}
