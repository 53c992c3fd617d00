package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
)

const stallTimeout = time.Second

// loadCalls are the calls whose duration grows with the data. Each gets keys, which are those under "k/".
var loadCalls = map[string]func(c *testClient, keys []string, done func(error)){
	"Watch": func(c *testClient, keys []string, done func(error)) {
		c.reader.NewView(Options{}).WatchWithTimeout(keys, stallTimeout, done)
	},
	"WatchPrefix": func(c *testClient, _ []string, done func(error)) {
		c.reader.NewView(Options{}).WatchPrefixWithTimeout("k/", stallTimeout, done)
	},
	"Get": func(c *testClient, keys []string, done func(error)) {
		c.reader.GetWithTimeout(keys, nil, stallTimeout, func(_ []Item, err error) { done(err) })
	},
	"Scan": func(c *testClient, _ []string, done func(error)) {
		scanner := c.reader.NewScanner("k/")
		scanner.Timeout = stallTimeout
		var handlePage func([]Item, bool, error)
		handlePage = func(_ []Item, hasMore bool, err error) {
			if hasMore {
				scanner.Next(handlePage)
			} else {
				done(err)
			}
		}
		scanner.Next(handlePage)
	},
}

// startCongestedClient returns a client whose link takes 10 s for the values of keys.
func startCongestedClient(t *testing.T, valueBytes int) (c *testClient, keys []string) {
	const totalBytes = 4 << 20
	c = startDefaultClient(t, feed.Config{})
	c.Repartition(1, 0)
	keys = c.putKeys("k/", totalBytes/valueBytes, newRandomValue(valueBytes))
	c.World.RunFor(100 * time.Millisecond)
	c.process.Hardware.LinkBytesPerSecond = totalBytes / 10
	return c, keys
}

func TestLoadTakesItsTransferTimeWhateverItsTimeout(t *testing.T) {
	for name, start := range loadCalls {
		for _, valueBytes := range []int{2 << 10, 512 << 10} {
			c, keys := startCongestedClient(t, valueBytes)
			startTime := c.World.Now()
			require.NoError(t, c.waitForResult(func(done func(error)) { start(c, keys, done) }), "%s of %d-byte values", name, valueBytes)
			assert.InDelta(t, 11, (c.World.Now() - startTime).Seconds(), 1, "%s of %d-byte values: %+v", name, valueBytes, c.reader.GetStats())
		}
	}
}

func TestLoadFailsOneTimeoutAfterItsLastProgress(t *testing.T) {
	for name, start := range loadCalls {
		c, keys := startCongestedClient(t, 2<<10)
		startTime := c.World.Now()
		c.World.After(3*time.Second, func() { c.World.Partition([]string{clientAddress}, c.GetAddresses()) })
		require.ErrorIs(t, c.waitForResult(func(done func(error)) { start(c, keys, done) }), session.ErrUnavailable, name)
		require.InDelta(t, 4, (c.World.Now() - startTime).Seconds(), 0.3, name)
	}
}

func TestLoadLeavesACongestedSourceThatFails(t *testing.T) {
	c, keys := startCongestedClient(t, 2<<10)
	v := c.reader.NewView(Options{})
	var failed *feedtest.Node
	c.World.After(3*time.Second, func() {
		require.Zero(t, c.reader.GetStats().SourceChanges)
		failed = c.Nodes[v.partitions[0].source.id-1]
		c.World.Partition([]string{clientAddress}, []string{failed.Address})
	})
	require.NoError(t, c.waitForResult(func(done func(error)) { v.WatchPrefixWithTimeout("k/", 4*time.Second, done) }))
	require.Len(t, formatItems(v.Scan("k/")), len(keys))
}

func TestLoadThatEveryVoterRefusesMidwayTimesOut(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Repartition(1, 0)
	// Only the last key needs the disk.
	c.putKeys("k/", 5000, nil)
	c.Put("k/last", []byte("value"))
	c.DiskReadShare = 1
	for _, node := range c.Nodes {
		node.IsDiskFailing = true
	}
	c.World.RunFor(100 * time.Millisecond)
	v := c.reader.NewView(Options{})
	require.ErrorIs(t, c.waitForResult(func(done func(error)) { v.WatchPrefixWithTimeout("k/", stallTimeout, done) }), session.ErrUnavailable)
	require.Greater(t, c.GetStats().SentRecords, uint64(10_000), "the listing was repeated")
}

func TestWatchWhoseLastRecordsArriveWithItsTimeoutSucceeds(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v, isReady := c.startView("key"), false
	require.NoError(t, c.waitForResult(func(done func(error)) {
		waiting := &waiter.Waiter{IsReady: func() bool { return isReady }, Done: done}
		limitStall(v, waiting, stallTimeout, func() []*partition {
			isReady = true
			v.sendTask.Defer()
			return nil
		})
		v.waiters.Add(waiting)
	}))
}

func TestSlowClientHasLittleOfALoadInFlight(t *testing.T) {
	c, _ := startCongestedClient(t, 2<<10)
	v := c.reader.NewView(Options{})
	v.WatchPrefix("k/", func(error) {})
	for range 8 {
		c.World.RunFor(time.Second)
		inFlightBytes := int(c.GetStats().SentBytes - c.reader.session.GetProgress(c.reader.routes.ListRoutes()[0].GetSource()).ReceivedBytes)
		require.Less(t, inFlightBytes, c.process.Hardware.LinkBytesPerSecond/2)
	}
}

func TestLoadLeavesASourceThatBecomesFarSlowerThanItWas(t *testing.T) {
	c, _ := startCongestedClient(t, 2<<10)
	v := c.reader.NewView(Options{})
	c.World.After(2*time.Second, func() {
		c.Nodes[v.partitions[0].source.id-1].Process.Hardware.LinkBytesPerSecond = c.process.Hardware.LinkBytesPerSecond / 10
	})
	require.NoError(t, c.watchPrefix(v, "k/"))
}

// That is the share of a source that has more clients than the other voters.
func TestLoadLeavesASourceAtHalfOfTheRateThatItsLinkHasCarried(t *testing.T) {
	c, _ := startCongestedClient(t, 2<<10)
	v, startTime := c.reader.NewView(Options{}), c.World.Now()
	c.World.After(3*time.Second, func() {
		c.Nodes[v.partitions[0].source.id-1].Process.Hardware.LinkBytesPerSecond = c.process.Hardware.LinkBytesPerSecond / 2
	})
	require.NoError(t, c.watchPrefix(v, "k/"))
	require.Less(t, c.World.Now()-startTime, 14*time.Second)
	require.EqualValues(t, 1, c.reader.GetStats().SourceChanges)
}

// The nodes' pulls wait in the same queues as the loads, so every voter is stale at times.
func TestFirstLoadStaysWithACongestedSourceThatIsStale(t *testing.T) {
	c, _ := startCongestedClient(t, 2<<10)
	c.World.After(2*time.Second, func() {
		for _, node := range c.Nodes {
			node.IsIsolated = true
		}
	})
	c.World.After(7*time.Second, func() {
		for _, node := range c.Nodes {
			node.IsIsolated = node.ID == c.reader.routes.ListRoutes()[0].GetSource()
		}
	})
	c.World.After(9*time.Second, func() { require.Zero(t, c.reader.GetStats().SourceChanges) })
	v := c.reader.NewView(Options{})
	require.NoError(t, c.watchPrefix(v, "k/"))
	c.World.RunFor(3 * time.Second)
	require.Less(t, v.GetLag(), time.Second)
}
