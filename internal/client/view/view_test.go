package view

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func formatItems(items iter.Seq[Item]) []string {
	var formatted []string
	for item := range items {
		if item.Found {
			formatted = append(formatted, item.Key+"="+string(item.Value))
		} else {
			formatted = append(formatted, item.Key+" deleted")
		}
	}
	return formatted
}

func TestWatchLoadsEveryKindOfRecord(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	compressible := strings.Repeat("x", 10_000)
	require.True(t, c.Put("compressed", []byte(compressible)).Compressed)
	c.Put("empty", nil)
	tombstone := c.Delete("acquired", "zone-1")
	v := c.startView("compressed", "empty", "acquired", "missing")

	require.Equal(t, compressible, readValue(v, "compressed"))
	require.Empty(t, readValue(v, "empty"))
	require.Equal(t, "<absent>", readValue(v, "missing"))
	require.Equal(t, "<unwatched>", readValue(v, "other"))
	item, ok := v.Get("acquired")
	require.True(t, ok)
	require.Equal(t, Item{Key: "acquired", Version: tombstone.Version, Owner: "zone-1", Lag: item.Lag}, item)
}

func TestWatchesAreReferenceCounted(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("a/1", []byte("one"))
	c.Put("a/2", []byte("two"))
	v := c.startView("a/1", "a/1")
	require.NoError(t, c.watchPrefix(v, "a/"))
	require.Equal(t, "<absent>", readValue(v, "a/3"))

	v.UnwatchPrefix("a/")
	v.Unwatch([]string{"a/1", "never watched"})
	c.Put("a/1", []byte("new"))
	c.waitForValue(v, "a/1", "new")
	require.Equal(t, "<unwatched>", readValue(v, "a/2"))

	v.Unwatch([]string{"a/1"})
	require.Equal(t, "<unwatched>", readValue(v, "a/1"))
	require.Zero(t, v.GetBytes())
}

func TestChangesAndScan(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("a/2", []byte("two"))
	c.Put("a/1", []byte("one"))
	v := c.startView("b")
	require.NoError(t, c.watchPrefix(v, "a/"))
	require.Equal(t, []string{"a/1=one", "a/2=two"}, formatItems(v.Changes()))
	require.Empty(t, formatItems(v.Changes()))

	c.Put("b", []byte("first"))
	c.Put("b", []byte("second"))
	c.Delete("a/1", "")
	c.Put("unwatched", nil)
	c.World.RunFor(10 * time.Millisecond)
	var reached []string
	for item := range v.Changes() {
		reached = formatItems(func(yield func(Item) bool) { yield(item) })
		break
	}
	require.ElementsMatch(t, []string{"b=second", "a/1 deleted"}, append(reached, formatItems(v.Changes())...))
	require.Equal(t, []string{"a/2=two", "b=second"}, formatItems(v.Scan("")))
	require.Equal(t, []string{"a/2=two"}, formatItems(v.Scan("a")))
}

func TestWatchPastMaxBytesFailsAndKeepsOtherKeys(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	keys := c.putKeys("k/", 100, make([]byte, 1000))
	v := c.reader.NewView(Options{MaxBytes: 20_000})
	require.NoError(t, c.watchKeys(v, keys[:5]...))
	expectedBytes := v.GetBytes()

	require.ErrorIs(t, c.watchKeys(v, keys...), ErrFull)
	require.ErrorIs(t, c.watchPrefix(v, "k/"), ErrFull)
	require.Len(t, formatItems(v.Scan("")), 5)
	require.Equal(t, expectedBytes, v.GetBytes())
}

func TestFailedWatchHoldsNoReference(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{})
	require.ErrorIs(t, c.watchKeys(v, "a", strings.Repeat("k", record.MaxKeyBytes+1)), session.ErrTooLarge)
	cause := errors.New("canceled")
	require.ErrorIs(t, c.waitForResult(func(done func(error)) { v.Watch([]string{"a"}, done)(cause) }), cause)
	require.Zero(t, v.GetBytes())

	require.ErrorIs(t, c.waitForResult(func(done func(error)) { v.WatchPrefix("a", done); v.Close() }), session.ErrClosed)
	require.ErrorIs(t, c.watchKeys(v, "a"), session.ErrClosed)
}

func TestDeletedKeysUnderPrefixNeedBoundedMemory(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{})
	require.NoError(t, c.watchPrefix(v, "order/"))
	for _, key := range c.putKeys("order/", 1000, []byte("open")) {
		c.Delete(key, "")
	}
	c.World.RunFor(time.Second)
	item, _ := v.Get("order/000000")
	require.Equal(t, record.Version{Generation: 1, Counter: 2}, item.Version)
	c.waitUntil("the tombstones expire", func() bool { return v.GetBytes() == 0 })
}

func TestOwnWriteIsReadableBeforeTheSourceHasIt(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("watched")
	require.False(t, c.getItem("plain").Found)
	c.ReplicationDelay = simnet.Delay{Minimum: time.Hour, Maximum: time.Hour}
	completedCount := 0
	for _, key := range []string{"watched", "plain", "watched later"} {
		c.reader.HandleOwnWrite(c.Put(key, []byte("mine")), c.process.Now(), func() { completedCount++ })
	}
	require.Equal(t, 3, completedCount)
	require.Equal(t, "mine", readValue(v, "watched"))
	require.Equal(t, "mine", string(c.getItem("plain").Value))
	require.NoError(t, c.watchKeys(v, "watched later"))
	require.Equal(t, "mine", readValue(v, "watched later"))
}

func TestLateAcknowledgementDoesNotRevivePurgedKey(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	startTime := c.process.Now()
	created := c.Put("key", []byte("mine"))
	c.Delete("key", "")
	c.waitUntil("every node has the tombstone", func() bool { return c.Purge("key") })
	c.World.RunFor(5 * time.Millisecond)
	v := c.startView("key")

	isDone := false
	c.reader.HandleOwnWrite(created, startTime, func() { isDone = true })
	c.waitUntil("the write completes", func() bool {
		require.Equal(t, "<absent>", readValue(v, "key"))
		return isDone
	})
}

func TestNewIncarnationReloadsOlderVersions(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	for _, key := range []string{"key", "prefix/key"} {
		c.Put(key, []byte("backup"))
		c.Put(key, []byte("lost"))
	}
	v := c.startView("key")
	require.NoError(t, c.watchPrefix(v, "prefix/"))
	startTime, lost := c.process.Now(), c.Put("key", []byte("lost too"))
	c.World.RunFor(50 * time.Millisecond)

	c.Restore()
	c.waitForValue(v, "key", "backup")
	c.waitForValue(v, "prefix/key", "backup")
	require.NoError(t, c.waitForResult(func(done func(error)) { c.reader.HandleOwnWrite(lost, startTime, func() { done(nil) }) }))
	require.Equal(t, "backup", readValue(v, "key"))
	require.Equal(t, "backup", string(c.getItem("key").Value))
}

func holdPulls(_, _ string, message wire.Message) bool {
	_, isPull := message.(*wire.FeedPull)
	return isPull
}

// A source's barriers go on while changed keys wait for credit. Adopting them would understate the lag.
func TestViewWithoutCreditReportsItsBacklog(t *testing.T) {
	c := startDefaultClient(t, feed.Config{CreditBytes: 1000})
	v := c.reader.NewView(Options{})
	require.NoError(t, c.watchPrefix(v, "k/"))
	c.World.HoldMessages(holdPulls)
	keys := c.putKeys("k/", 100, []byte("value"))
	c.World.RunFor(2 * time.Second)
	missingCount := 0
	for _, key := range keys {
		if item, _ := v.Get(key); !item.Found {
			missingCount++
			require.GreaterOrEqual(t, item.Lag, 2*time.Second)
		}
	}
	require.NotZero(t, missingCount)

	c.World.Heal()
	c.waitUntil("the lag recovers", func() bool { return v.GetLag() < time.Second })
	require.Len(t, formatItems(v.Scan("")), len(keys))
}

func TestOverflowReconcilesOnlyDifferences(t *testing.T) {
	c := startDefaultClient(t, feed.Config{CreditBytes: 1000, MaxChangedKeys: 8})
	const keyCount, valueBytes = 600, 250
	keys := c.putKeys("k/", keyCount, make([]byte, valueBytes))
	v := c.reader.NewView(Options{})
	require.NoError(t, c.watchPrefix(v, "k/"))
	loadedBytes := c.GetStats().SentBytes

	c.World.HoldMessages(holdPulls)
	for index, key := range keys[:150] {
		if index%2 == 0 {
			c.Delete(key, "")
		} else {
			c.Put(key, []byte("new"))
		}
	}
	c.World.RunFor(500 * time.Millisecond)
	for _, key := range keys {
		c.Purge(key)
	}
	c.World.RunFor(500 * time.Millisecond)
	c.World.Heal()
	c.waitUntil("the lag recovers", func() bool { return v.GetLag() < 500*time.Millisecond })

	require.NotZero(t, c.GetStats().Overflows)
	require.Len(t, formatItems(v.Scan("")), keyCount-75)
	require.Equal(t, "new", readValue(v, keys[149]))
	require.Less(t, c.GetStats().SentBytes-loadedBytes, loadedBytes/3)
}

func TestWatchOfManyKeysKeepsToTheRequestWindow(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	keys := make([]string, 3*wire.MaxKeysPerRequest*(wire.MaxOpenStreamRequests+4))
	for index := range keys {
		keys[index] = fmt.Sprint(index)
	}
	c.Put(keys[len(keys)-1], []byte("last"))
	v := c.startView(keys...)
	require.Equal(t, "last", readValue(v, keys[len(keys)-1]))
	require.Equal(t, len(keys), c.GetStats().Subscriptions)
	require.Zero(t, c.reader.GetStats().Reconciles)
}
