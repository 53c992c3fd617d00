package view

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func (c *testClient) countLookups() (count int) {
	for _, counted := range c.Nodes {
		count += counted.LookupCount
	}
	return count
}

// watchPlayers watches one prefix of keyCount keys for each player.
func (c *testClient) watchPlayers(playerCount, keyCount int) *View {
	v, loadedCount := c.reader.NewView(Options{}), 0
	for player := range playerCount {
		for index := range keyCount {
			c.Put(fmt.Sprintf("player/%05d/%d", player, index), []byte("old"))
		}
	}
	c.World.RunFor(50 * time.Millisecond)
	for player := range playerCount {
		v.WatchPrefix(fmt.Sprintf("player/%05d/", player), func(err error) { require.NoError(c.t, err); loadedCount++ })
	}
	c.waitUntil("every prefix is loaded", func() bool { return loadedCount == playerCount })
	c.World.RunFor(time.Second)
	return v
}

func TestFailoverSendsOnlyWhatChanged(t *testing.T) {
	const playerCount, keyCount = 1000, 5
	for name, test := range map[string]struct {
		replayLength   int
		needsComparing bool
	}{"from the cursor": {0, false}, "history lost": {2, true}} {
		t.Run(name, func(t *testing.T) {
			c := startDefaultClient(t, feed.Config{ReplayLength: test.replayLength})
			v := c.watchPlayers(playerCount, keyCount)
			source, messageCount := c.findSourceNode("player/00000/0"), 0
			source.Process.Kill()
			sentBytes := c.GetStats().SentBytes
			c.World.OnSend = func(from, _ string, _ wire.Message) {
				if from == clientAddress {
					messageCount++
				}
			}
			c.Put("player/00001/0", []byte("new"))
			c.Put("player/00002/created", []byte("new"))
			c.Delete("player/00003/0", "")
			c.Put("unwatched", nil)
			c.World.RunFor(100 * time.Millisecond)
			require.Less(t, v.GetLag(), 90*time.Millisecond)
			require.Equal(t, "new", readValue(v, "player/00001/0"))
			require.Equal(t, "new", readValue(v, "player/00002/created"))
			require.Equal(t, "<absent>", readValue(v, "player/00003/0"))
			require.Equal(t, test.needsComparing, c.reader.GetStats().Comparisons > 0)
			require.Equal(t, test.needsComparing, c.GetStats().SentBytes-sentBytes > 1000)
			require.Less(t, messageCount, playerCount/10)
		})
	}
}

func TestNewWatchDoesNotPollThoseThatAreLoading(t *testing.T) {
	const watchCount = 400
	c := startDefaultClient(t, feed.Config{})
	v, pollCount, loadedCount := c.reader.NewView(Options{}), 0, 0
	for index := range watchCount {
		done := func(err error) { require.NoError(t, err); loadedCount++ }
		if key := fmt.Sprintf("player/%05d", index); index%2 == 0 {
			v.Watch([]string{key}, done)
		} else {
			v.WatchPrefix(key, done)
		}
		added := findNewestWaiter(v)
		isReady := added.IsReady
		added.IsReady = func() bool { pollCount++; return isReady() }
		v.sendRequests()
	}
	c.waitUntil("every watch is loaded", func() bool { return loadedCount == watchCount })
	require.LessOrEqual(t, pollCount, 3*watchCount)
	require.Zero(t, getFieldLength(v.waiters, "blocked"))
}

// watchCoveredKeys starts a watch of each of watchCount keys under a loaded prefix. All but maxUnansweredKeys wait for the source.
func (c *testClient) watchCoveredKeys(watchCount int, onPoll func(), done func(error)) (v *View, cancels []func(error)) {
	v = c.reader.NewView(Options{})
	require.NoError(c.t, c.watchPrefix(v, "k/"))
	for index := range watchCount {
		cancels = append(cancels, v.Watch([]string{fmt.Sprint("k/", index)}, done))
		added := findNewestWaiter(v)
		isReady := added.IsReady
		added.IsReady = func() bool { onPoll(); return isReady() }
		v.sendRequests()
	}
	require.Equal(c.t, watchCount-maxUnansweredKeys, v.waiters.Len())
	return v, cancels
}

func TestNewWatchDoesNotPollThoseThatAwaitSubscriptions(t *testing.T) {
	const watchCount = 400
	for name, disturb := range map[string]func(*testClient){
		"no fault":    func(*testClient) {},
		"split":       (*testClient).splitFirstRange,
		"dead source": func(c *testClient) { c.findSourceNode("k/399").Process.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c, pollCount, loadedCount := startDefaultClient(t, feed.Config{}), 0, 0
			v, _ := c.watchCoveredKeys(watchCount, func() { pollCount++ }, func(err error) { require.NoError(t, err); loadedCount++ })
			disturb(c)
			c.waitUntil("every watch is loaded", func() bool { return loadedCount == watchCount })
			require.LessOrEqual(t, pollCount, 3*watchCount)
			require.Zero(t, getFieldLength(v.waiters, "blocked"))
		})
	}
}

func TestEndedWatchesLeaveTheSubscriptionQueue(t *testing.T) {
	const watchCount = 100
	c := startDefaultClient(t, feed.Config{})
	v, cancels := c.watchCoveredKeys(watchCount, func() {}, func(error) {})
	v.UnwatchPrefix("k/")
	v.Unwatch([]string{"k/99"})
	v.waiters.Unblock(waiter.Target{Name: "k/98"})
	v.sendRequests()
	require.Equal(t, watchCount-maxUnansweredKeys-1, v.waiters.Len())
	for _, cancel := range cancels {
		cancel(errViewClosed)
	}
	require.Zero(t, getFieldLength(v.waiters, "blocked"))
	for _, p := range v.partitions {
		require.Zero(t, p.subscribers.Len())
	}
}

func TestSplitNeedsNoComparison(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.watchPlayers(10, 5)
	c.splitFirstRange()
	c.Put("player/00001/0", []byte("new"))
	c.waitForValue(v, "player/00001/0", "new")
	c.World.RunFor(2 * time.Second)
	require.EqualValues(t, 2, c.reader.GetStats().Reconciles)
	require.Zero(t, c.reader.GetStats().Comparisons)
}

// splitFirstRange changes the ring of the client alone.
func (c *testClient) splitFirstRange() {
	split := splitFirstRange(c.Ring)
	c.reader.router.HandleRing(c.Ring, split)
	c.reader.HandleRing(c.Ring, split)
}

func splitFirstRange(current *ring.Ring) *ring.Ring {
	split := *current
	split.Ranges = append([]ring.Range{current.Ranges[0]}, current.Ranges...)
	split.Ranges[0].Last, split.Ranges[1].First = 999, 1000
	return &split
}

func TestPrefixWithATagUsesOneStream(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("player/{alice}/gold", []byte("5"))
	v := c.reader.NewView(Options{})
	require.NoError(t, c.watchPrefix(v, "player/{alice}/"))
	require.Equal(t, "5", readValue(v, "player/{alice}/gold"))
	require.Equal(t, "<absent>", readValue(v, "player/{alice}/{other}"))
	require.Equal(t, 1, c.GetStats().Streams)
	for _, prefix := range []string{"player/{ali", "player/{}/{alice}/", "}{"} {
		require.Equal(t, query.AllSlots, query.FindPrefixSpan(prefix), prefix)
	}
}

func TestLargePrefixLeavesInStepsAndStaysCurrentMeanwhile(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	keys := c.putKeys("k/", 3*DefaultStepKeys, []byte("value"))
	v := c.reader.NewView(Options{})
	require.NoError(t, c.watchPrefix(v, "k/"))
	v.UnwatchPrefix("k/")
	require.Len(t, formatItems(v.Scan("")), 2*DefaultStepKeys)
	c.waitUntil("the keys have left", func() bool {
		require.True(t, v.GetBytes() == 0 || c.GetStats().Subscriptions == 3)
		return v.GetBytes() == 0
	})

	require.NoError(t, c.watchPrefix(v, "k/"))
	v.UnwatchPrefix("k/")
	require.NoError(t, c.watchPrefix(v, "k/"))
	c.Put(keys[0], []byte("new"))
	c.waitForValue(v, keys[0], "new")
	require.Len(t, formatItems(v.Scan("")), len(keys))
}

func TestSubscribersShareOneLookup(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	var views []*View
	for range 20 {
		views = append(views, c.startView("key"))
	}
	lookupCount := c.countLookups()
	c.Put("key", []byte("new"))
	for _, v := range views {
		c.waitForValue(v, "key", "new")
	}
	require.Equal(t, 1, c.countLookups()-lookupCount)
}

func drawLargeValue(seed byte) []byte {
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(value)
	return value
}

func TestSmallValuesOvertakeLargeOnes(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("{t}large", "{t}small")
	c.values.isClosed = true
	var large []byte
	for index := range 20 {
		large = drawLargeValue(byte(index))
		c.Put("{t}large", large)
		c.World.RunFor(5 * time.Millisecond)
		c.Put("{t}small", []byte{byte(index)})
		c.World.RunFor(5 * time.Millisecond)
		require.Equal(t, string([]byte{byte(index)}), readValue(v, "{t}small"))
	}
	require.Equal(t, "<absent>", readValue(v, "{t}large"))
	require.GreaterOrEqual(t, v.GetLag(), 200*time.Millisecond)

	c.values.open()
	c.waitForValue(v, "{t}large", string(large))
	require.Less(t, c.GetStats().SentBytes, uint64(5*len(large)), "the waiting versions coalesce")
	c.waitUntil("the lag recovers", func() bool { return v.GetLag() < 100*time.Millisecond })
}

func TestLateLargeValueDoesNotReviveItsKey(t *testing.T) {
	c := startClient(t, startDefaultClient(t, feed.Config{}).Cluster, "forgetful", Config{TombstoneRetention: time.Millisecond})
	v := c.reader.NewView(Options{})
	require.NoError(t, c.watchPrefix(v, "k"))
	c.values.isClosed = true
	c.Put("key", drawLargeValue(0))
	c.World.RunFor(10 * time.Millisecond)
	c.Delete("key", "")
	c.World.RunFor(10 * time.Millisecond)
	c.waitUntil("the view forgets the tombstone", func() bool { item, _ := v.Get("key"); return item.Version == record.Version{} })
	c.values.open()
	c.World.RunFor(time.Second)
	require.Equal(t, "<absent>", readValue(v, "key"))
}

func TestAlignedViewGetsOneBatchBeforeEachTick(t *testing.T) {
	const interval, tickCount = 50 * time.Millisecond, 40
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{})
	v.SetTick(c.process.Now(), interval)
	tickTime := c.World.Now() + interval
	require.NoError(t, c.watchKeys(v, "key"))
	c.World.RunFor(tickTime - c.World.Now())
	batchCount := 0
	for tick := range tickCount {
		if tick == 2 {
			c.World.OnSend = func(_, to string, _ wire.Message) {
				if to == clientAddress {
					batchCount++
				}
			}
		}
		for millisecond := range 50 {
			c.Put("key", []byte{byte(tick), byte(millisecond)})
			c.World.RunFor(time.Millisecond)
		}
		require.GreaterOrEqual(t, readValue(v, "key"), string([]byte{byte(tick), 43}))
	}
	require.InDelta(t, tickCount-2, batchCount, 2)
	require.Zero(t, c.reader.GetStats().SourceChanges)
}
