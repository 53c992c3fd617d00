package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
)

func TestReadWithHeadersShowsAHiddenTombstone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "")
	c.run("put", "--writer", "zone", "taken", "value").requireSuccess()
	c.run("delete", "--prefix", "taken").requireSuccess()
	read := clientcore.GetTarget(c.connect()).GetManyWithHeaders
	waitUntil(t, "readers no longer see the tombstone", func() bool {
		items, headers, err := read(t.Context(), []string{"new", "taken"})
		require.NoError(t, err)
		require.False(t, headers[0].Deleted)
		require.Equal(t, !items[1].Found, headers[1].Deleted)
		return headers[1].Version.IsZero()
	})
}
