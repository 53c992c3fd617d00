package view

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/feed"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

const testMaxBytes = 50_000

func startLimitedView(t *testing.T) (*testClient, *View) {
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{MaxBytes: testMaxBytes})
	require.NoError(t, c.watchPrefix(v, "k/"))
	return c, v
}

func (c *testClient) putOwnKey(key string, value []byte) {
	startTime := c.reader.loop.Now()
	require.NoError(c.t, c.waitForResult(func(done func(error)) {
		c.reader.HandleOwnWrite(c.Put(key, value), startTime, func() { done(nil) })
	}))
}

func TestWritesKeepAViewWithinMaxBytes(t *testing.T) {
	value := make([]byte, 1000)
	for name, writeKey := range map[string]func(c *testClient, index int){
		"puts": func(c *testClient, index int) { c.Put(fmt.Sprint("k/", index), value) },
		"own puts": func(c *testClient, index int) {
			c.putOwnKey(fmt.Sprint("k/", index), value)
			c.World.RunFor(time.Microsecond)
		},
		"commits": func(c *testClient, index int) { c.Commit(fmt.Sprint("k/{tag}", index), value, "other/{tag}") },
	} {
		t.Run(name, func(t *testing.T) {
			c, v := startLimitedView(t)
			other := c.startView("k/first")
			c.Put("k/first", []byte("old"))
			c.waitForValue(v, "k/first", "old")
			for index := range 1000 {
				writeKey(c, index)
			}
			c.World.RunFor(time.Second)
			require.LessOrEqual(t, v.GetBytes(), int64(testMaxBytes*3/2+2*len(value)))
			require.ErrorIs(t, v.Err(), ErrFull)
			require.Equal(t, v.Err(), c.watchKeys(v, "new"))

			c.Put("k/first", []byte("new"))
			c.World.RunFor(2 * time.Second)
			require.Equal(t, "new", readValue(other, "k/first"))
			require.Equal(t, "old", readValue(v, "k/first"))
			require.Greater(t, v.GetLag(), 2*time.Second)
			require.Equal(t, 1, c.GetStats().Subscriptions)

			v.UnwatchPrefix("k/")
			require.Zero(t, v.GetBytes())
			v.Close()
			require.Empty(t, c.reader.overflowedViews)
		})
	}
}

func TestUncollectedChangesStayWithinMaxBytes(t *testing.T) {
	for _, collectsChanges := range []bool{false, true} {
		c, v := startLimitedView(t)
		require.Empty(t, formatItems(v.Changes()))
		for round := range 20 {
			keys := c.putKeys("k/"+strings.Repeat("x", 500+round), 20, nil)
			for _, key := range keys {
				c.Delete(key, "")
			}
			c.World.RunFor(11 * time.Second)
			require.Greater(t, v.GetBytes(), int64(len(keys)*len(keys[0])))
			if collectsChanges {
				require.Len(t, formatItems(v.Changes()), len(keys))
				require.Zero(t, v.GetBytes())
				require.NoError(t, v.Err())
			}
		}
		keyBytes := 0
		for item := range v.Changes() {
			keyBytes += len(item.Key)
		}
		require.LessOrEqual(t, keyBytes, testMaxBytes*3/2)
		if !collectsChanges {
			require.ErrorIs(t, v.Err(), ErrFull)
		}
	}
}

func TestUnwatchedKeysLeaveTheChangeSet(t *testing.T) {
	c, v := startLimitedView(t)
	require.Empty(t, formatItems(v.Changes()))
	for round := range 20 {
		keys := c.putKeys(strings.Repeat("x", 500+round), 20, nil)
		require.NoError(t, c.watchKeys(v, keys...))
		c.putKeys(fmt.Sprint("k/", round), 1, nil)
		v.Unwatch(keys)
	}
	require.Len(t, v.changes.keys, 20)
	require.Len(t, formatItems(v.Changes()), 20)
	require.NoError(t, v.Err())
}

func TestFailedWatchDoesNotOverflowAView(t *testing.T) {
	c, v := startLimitedView(t)
	require.Empty(t, formatItems(v.Changes()))
	c.putKeys("plain/", 3000, make([]byte, 1000))
	for index := range 300 {
		c.Commit(fmt.Sprintf("grouped/{%d}", index), make([]byte, 30_000), fmt.Sprintf("other/{%d}", index))
	}
	for _, prefix := range []string{"plain/", "grouped/"} {
		c.World.RunFor(time.Second)
		require.ErrorIs(t, c.watchPrefix(v, prefix), ErrFull)
		c.World.RunFor(time.Second)
		require.NoError(t, v.Err())
		c.Put("k/key", []byte(prefix))
		c.waitForValue(v, "k/key", prefix)
	}
}

func TestOverflowedViewReturnsNothingOlderThanAnOwnWrite(t *testing.T) {
	c, v := startLimitedView(t)
	require.NoError(t, c.watchPrefix(v, "{player}"))
	require.NoError(t, c.watchPrefix(v, "unwritten/"))
	keys := c.putKeys("k/", 2, []byte("old"))
	c.World.HoldMessages(func(_, _ string, message wire.Message) bool { return eventloop.IsType[*wire.FeedBatch](message) })
	isDone := false
	c.reader.HandleOwnCommit([]record.Record{c.Put(goldKey, nil)}, c.process.Now(), func() { isDone = true })
	require.False(t, isDone)
	c.putOwnKey("k/large", make([]byte, 2*testMaxBytes))
	c.waitUntil("the commit completes", func() bool { return isDone })
	require.ErrorIs(t, v.Err(), ErrFull)

	c.putOwnKey(keys[0], []byte("new"))
	c.putOwnKey("k/created", []byte("new"))
	for _, key := range []string{goldKey, keys[0], "k/created"} {
		require.Equal(t, "<unwatched>", readValue(v, key), key)
	}
	require.Equal(t, "old", readValue(v, keys[1]))
	require.Equal(t, "<absent>", readValue(v, "unwritten/key"))
}
