package view

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	releaseStepKeys = 50
	releaseKeyCount = 100 * releaseStepKeys
)

// removalCounter records the most entries that one batch of the loop has removed.
type removalCounter struct {
	view                             *View
	batchCount, maxCount, closeCount int
}

func (r *removalCounter) HandleEntry(key string) {
	if r.view.table.LookUp(key).Entry != nil {
		return
	}
	if r.batchCount++; r.batchCount == 1 {
		r.view.loop.After(0, func() { r.batchCount = 0 })
	}
	r.maxCount = max(r.maxCount, r.batchCount)
}

func (*removalCounter) HandleWatermark()   {}
func (r *removalCounter) HandleViewClose() { r.closeCount++ }

func startCountedView(t *testing.T, maxBytes int64) (c *testClient, v *View, keys []string, counter *removalCounter) {
	c = startDefaultClient(t, feed.Config{})
	c.reader.config.StepKeys = releaseStepKeys
	keys, v = c.putKeys("k/", releaseKeyCount, []byte("value")), c.reader.NewView(Options{MaxBytes: maxBytes})
	counter = &removalCounter{view: v}
	v.AddObserver(counter)
	t.Cleanup(func() { require.LessOrEqual(t, counter.maxCount, 3*releaseStepKeys, "removals in one batch") })
	return c, v, keys, counter
}

type watchStarter func(v *View, keys []string, done func(error)) (cancel func(error))

func runForKeysAndPrefix(t *testing.T, test func(*testing.T, watchStarter)) {
	t.Run("keys", func(t *testing.T) { test(t, (*View).Watch) })
	t.Run("prefix", func(t *testing.T) {
		test(t, func(v *View, _ []string, done func(error)) func(error) { return v.WatchPrefix("k/", done) })
	})
}

func TestCloseMakesOneCallOfAnObserver(t *testing.T) {
	c, v, _, counter := startCountedView(t, 0)
	require.NoError(t, c.watchPrefix(v, "k/"))
	v.Close()
	require.Zero(t, counter.maxCount)
	require.Equal(t, 1, counter.closeCount)
}

func TestFailedWatchReleasesItsKeysInStepsBeforeItsCallback(t *testing.T) {
	runForKeysAndPrefix(t, func(t *testing.T, startWatch watchStarter) {
		c, v, keys, _ := startCountedView(t, 500_000)
		require.ErrorIs(t, c.waitForResult(func(done func(error)) { startWatch(v, keys, done) }), ErrFull)
		require.Zero(t, v.GetBytes())
	})
}

func TestWatchDuringAReleaseIsJudgedByItsOwnSize(t *testing.T) {
	runForKeysAndPrefix(t, func(t *testing.T, startWatch watchStarter) {
		for keyCount, expected := range map[int]error{1: nil, 600: ErrFull} {
			c, v, keys, _ := startCountedView(t, 500_000)
			c.putKeys("other/", keyCount, make([]byte, 1000))
			startWatch(v, keys, func(error) {})
			c.waitUntil("the release starts", v.memory.isReleasing)
			var results []error
			v.WatchPrefix("other/", func(err error) { results = append(results, err) })
			// A watch that is loaded this early may still be too large.
			added := findNewestWaiter(v)
			isReady := added.IsReady
			added.IsReady = func() bool { return true }
			v.editor.AddBytes(100_000)
			v.checkWaiters()
			require.Same(t, added, findNewestWaiter(v), "the watch completed in a view past its limit")
			v.editor.AddBytes(-100_000)
			added.IsReady = isReady
			c.waitUntil("the watch completes", func() bool { return len(results) > 0 })
			require.ErrorIs(t, results[0], expected)
		}
	})
}

func TestWatchFailsDuringAReleaseOnceTheViewHasGrownByMaxBytes(t *testing.T) {
	const maxBytes = 1 << 20
	c, v, _, _ := startCountedView(t, maxBytes)
	require.NoError(t, c.watchPrefix(v, "k/"))
	v.UnwatchPrefix("k/")
	for range 2 {
		v.Watch([]string{"other"}, func(error) {})
	}
	v.editor.AddBytes(3 * maxBytes / 2)
	v.checkWaiters()
	require.True(t, v.memory.isReleasing())
	require.Zero(t, v.waiters.Len())
}

func TestCloseCompletesAWatchThatIsReleasingItsKeys(t *testing.T) {
	runForKeysAndPrefix(t, func(t *testing.T, startWatch watchStarter) {
		c, v, keys, _ := startCountedView(t, 0)
		require.ErrorIs(t, c.waitForResult(func(done func(error)) {
			cancel := startWatch(v, keys, done)
			c.waitUntil("some keys are loaded", func() bool { return v.GetBytes() > 100_000 })
			cancel(context.Canceled)
			v.Close()
		}), session.ErrClosed)
	})
}

func TestPrefixThatIsWatchedAgainDuringItsReleaseKeepsItsSubscription(t *testing.T) {
	c, v, keys, _ := startCountedView(t, 0)
	require.NoError(t, c.watchPrefix(v, "other/"))
	require.NoError(t, c.watchPrefix(v, "k/"))
	v.UnwatchPrefix("k/")
	c.Delete(keys[1], "")
	require.NoError(t, c.watchPrefix(v, "k/"))
	c.World.RunFor(time.Second)
	c.Put(keys[0], []byte("new"))
	c.waitForValue(v, keys[0], "new")
	require.Len(t, formatItems(v.Scan("")), len(keys)-1)
	v.UnwatchPrefix("k/")
	c.World.RunFor(time.Second)
	require.Equal(t, len(c.Ring.Ranges), c.GetStats().Subscriptions)
}

func TestRefusedWatchSendsNoKeyDuringItsRelease(t *testing.T) {
	c, v := startCoveringView(t)
	c.reader.config.StepKeys = releaseStepKeys
	v.Watch(listAbsentKeys(30_000), func(error) {})
	c.waitUntil("the release starts", v.memory.isReleasing)
	// The source completes the sent requests before the next step.
	p := v.partitions[0]
	for p.requests.HasSent() {
		p.requests.TakeCompleted()
	}
	require.Equal(t, wire.WatchKeys, p.requests.GetFirst().Operation)
	v.sendRequests()
	require.False(t, p.requests.HasSent())
}

func TestConsecutiveReleasesShareOneAllowance(t *testing.T) {
	const maxBytes = 1 << 20
	c, v, _, _ := startCountedView(t, maxBytes)
	c.World.Partition([]string{clientAddress}, c.GetAddresses())
	keys := listAbsentKeys(3 * releaseStepKeys)
	v.Watch([]string{"oldest"}, func(error) {})
	for range 2 {
		v.Watch(keys, func(error) {})
	}
	c.World.RunFor(time.Millisecond)
	// The additions stand for the values that the oldest watch loads.
	v.editor.AddBytes(maxBytes)
	v.checkWaiters()
	require.Equal(t, 2, v.waiters.Len())
	v.editor.AddBytes(9 * maxBytes / 10)
	for v.memory.isReleasing() {
		v.waiters.ContinueSettling()
	}
	v.checkWaiters()
	require.Equal(t, 1, v.waiters.Len())
	require.True(t, v.memory.isReleasing())
	v.editor.AddBytes(maxBytes / 5)
	v.checkWaiters()
	require.Zero(t, v.waiters.Len(), "a watch is loading at %d bytes", v.GetBytes())
}

func TestReleaseAfterAReturnWithinTheLimitGetsANewAllowance(t *testing.T) {
	const maxBytes = 1 << 20
	c, v, _, _ := startCountedView(t, maxBytes)
	c.World.Partition([]string{clientAddress}, c.GetAddresses())
	v.Watch([]string{"oldest"}, func(error) {})
	v.Watch(listAbsentKeys(3*releaseStepKeys), func(error) {})
	c.World.RunFor(time.Millisecond)
	v.editor.AddBytes(maxBytes)
	v.checkWaiters()
	require.True(t, v.memory.keepsReleaseStart)
	v.editor.AddBytes(-maxBytes)
	for v.memory.isReleasing() {
		v.waiters.ContinueSettling()
	}
	v.checkWaiters()
	v.memory.recordReleaseStart()
	require.Equal(t, v.GetBytes(), v.memory.releaseStartBytes)
}
