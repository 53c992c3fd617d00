package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The delete waits at the source for the next tick, so the listing overtakes it. The next put then replaces it in that queue.
func TestScanHasAWatchedKeyThatWasPurgedDuringTheListingOfItsPrefix(t *testing.T) {
	c := startDefaultClient(t, feed.Config{MaxHeartbeat: time.Minute})
	c.Put("k/1", []byte("old"))
	v := c.startView("k/1")
	v.SetTick(c.process.Now()+time.Second, time.Second)
	c.World.RunFor(10 * time.Millisecond)
	c.Delete("k/1", "")
	c.waitUntil("the purge", func() bool { return c.Purge("k/1") })
	c.World.RunFor(10 * time.Millisecond)
	require.Equal(t, "old", readValue(v, "k/1"))

	require.NoError(t, c.watchPrefix(v, "k/"))
	require.Equal(t, "<absent>", readValue(v, "k/1"))
	c.Put("k/1", []byte("new"))
	c.waitForValue(v, "k/1", "new")
	keys, _ := v.ListKeys("k/")
	require.Equal(t, []string{"k/1"}, keys)
}

// The monitor runs between the last Unwatch and the deferred task that closes the stream, on which an update may still arrive.
func TestRangeKeepsItsSourceWhileAnEmptiedStreamIsOpen(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView("key")
	current, p := c.reader.routes.FindRoute(ring.HashKey("key")), v.findPartition(table.ComputeTag("key"))
	v.Unwatch([]string{"key"})
	isWatched, hasOpenStream := routedStreams{c.reader}.ReopenStreams(current.Range)
	require.True(t, isWatched && hasOpenStream)
	require.Equal(t, p.source.id, current.GetSource())
	c.waitUntil("the range has no source", func() bool { return current.GetSource() == 0 })
	require.Nil(t, p.source)
}
