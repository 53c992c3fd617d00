package view

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestGetReturnsKeysInOrderAcrossPages(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.DiskReadShare = 0.5
	keys := c.putKeys("k/", 4*wire.MaxKeysPerRequest, []byte("value"))
	slices.Reverse(keys)
	items, err := c.getItems(append(keys, "missing", keys[0])...)
	require.NoError(t, err)
	for index, key := range keys {
		require.Equal(t, key, items[index].Key)
		require.Equal(t, "value", string(items[index].Value))
	}
	require.False(t, items[len(keys)].Found)
	require.True(t, items[len(keys)+1].Found)
}

func TestRepeatedGetNeedsNoBarrier(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.getItem("key")
	expected := c.GetStats().Barriers
	for range 10 {
		c.getItem("key")
	}
	require.Equal(t, expected, c.GetStats().Barriers)
}

func TestGetHedgesPastAPausedNode(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("key", []byte("value"))
	c.getItem("key")
	c.findSourceNode("key").Process.Pause()
	require.Equal(t, "value", string(c.getItem("key").Value))
	require.EqualValues(t, 1, c.reader.GetStats().HedgedReads)

	c.World.RunFor(time.Second)
	c.getItem("key")
	require.EqualValues(t, 1, c.reader.GetStats().HedgedReads, "the paused node is no longer asked first")
}

func TestGetFailsWithoutAnyNode(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	for _, killed := range c.Nodes {
		killed.Process.Kill()
	}
	_, err := c.getItems("key")
	require.ErrorIs(t, err, session.ErrUnavailable)

	err = c.waitForResult(func(done func(error)) {
		c.reader.Get([]string{"key"}, func(_ []Item, err error) { done(err) })
		c.reader.Close()
	})
	require.ErrorIs(t, err, session.ErrClosed)
}

func TestScanIsOrderedAndCompleteAcrossSplitsAndMerges(t *testing.T) {
	c := startDefaultClient(t, feed.Config{SliceKeys: 16})
	c.putKeys("a/", 20, nil)
	c.putKeys("z/", 20, nil)
	expected := c.putKeys("k/", 300, nil)
	c.Delete(expected[0], "")
	scanner := c.reader.NewScanner("k/")
	var scanned []string
	for hasMore, pageCount := true, 0; hasMore; pageCount++ {
		c.Repartition(1+pageCount*3%7, pageCount)
		require.NoError(t, c.waitForResult(func(done func(error)) {
			scanner.Next(func(items []Item, hasNextPage bool, err error) {
				for _, item := range items {
					scanned = append(scanned, item.Key)
				}
				hasMore = hasNextPage
				done(err)
			})
		}))
	}
	require.Equal(t, expected[1:], scanned)
}
