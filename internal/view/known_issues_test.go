package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/feed"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestVersionOfADeletedKeyNeverGoesBack(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	c.Put("key", []byte("value"))
	c.Delete("key", "")
	deleted := c.getItem("key")
	c.waitUntil("the purge", func() bool { return c.Purge("key") })
	c.World.RunFor(time.Second)
	purged := c.getItem("key")
	require.False(t, purged.Found)
	knownissue.Expect(t, "went back", func(t require.TestingT) {
		require.GreaterOrEqual(t, purged.Version.Compare(deleted.Version), 0, "the version went back")
	})
}
