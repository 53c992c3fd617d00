package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
)

// A client that remembered the version of the first tombstone would return it with a lag that is too low.
func TestPurgedKeyDoesNotReadAsAnEarlierTombstone(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("key", []byte("first"))
	c.Delete("key", "")
	require.False(t, c.getItem("key").Version.IsZero())
	recreated := c.Put("key", []byte("second"))
	c.Delete("key", "")
	c.waitUntil("the purge", func() bool { return c.Purge("key") })
	c.World.RunFor(20 * time.Second)
	purged := c.getItem("key")
	require.True(t, purged.Version.IsZero() || purged.Version.Compare(recreated.Version) > 0,
		"version %v has a lag of %v, 20 s after version %v was saved", purged.Version, purged.Lag, recreated.Version)
}

func TestNonzeroVersionsRiseAcrossAPurgeAndARecreation(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("key", []byte("first"))
	c.Delete("key", "")
	deleted := c.getItem("key")
	require.False(t, deleted.Version.IsZero())
	c.waitUntil("the purge", func() bool { return c.Purge("key") })
	c.World.RunFor(time.Second)
	purged := c.getItem("key")
	require.False(t, purged.Found)
	require.True(t, purged.Version.IsZero(), "a purged key has version %v", purged.Version)

	c.Put("key", []byte("second"))
	c.World.RunFor(time.Second)
	recreated := c.getItem("key")
	require.Equal(t, []byte("second"), recreated.Value)
	require.Positive(t, recreated.Version.Compare(deleted.Version))
}
