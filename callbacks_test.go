package ringkv_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestCallbacks(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	t.Run("re-entrant", func(t *testing.T) { testReentrantCallbacks(t, config) })
	t.Run("blocked", func(t *testing.T) { testBlockedCallback(t, config) })
}

func testReentrantCallbacks(t *testing.T, config ringkv.Config) {
	client, writer := startWriter(t, config, "re-entrant")
	outcomes := make(chan error, 2)
	var view *ringkv.View
	view, err := client.NewView(ringkv.ViewConfig{OnChange: func(item ringkv.Item) {
		view.Unwatch(item.Key)
		_, err := writer.Put(t.Context(), "from OnChange", nil)
		outcomes <- err
	}})
	require.NoError(t, err)
	require.NoError(t, view.Watch(t.Context(), "trigger"))
	writer.PutAsync("trigger", nil).OnDone(func(ringkv.Version, error) { outcomes <- writer.Flush(t.Context()) })
	require.NoError(t, <-outcomes)
	require.NoError(t, <-outcomes)
}

// testBlockedCallback checks that writes go on, and that the backlog is coalesced and reports its age.
func testBlockedCallback(t *testing.T, config ringkv.Config) {
	const writeCount = 40
	client, writer := startWriter(t, config, "blocked")
	var changes []ringkv.Item
	isBlocked, unblock := make(chan struct{}), make(chan struct{})
	view, err := client.NewView(ringkv.ViewConfig{OnChange: func(item ringkv.Item) {
		if changes = append(changes, item); len(changes) == 1 {
			close(isBlocked)
			<-unblock
		}
	}})
	require.NoError(t, err)
	require.NoError(t, view.Watch(t.Context(), "large"))
	requirePut(t, writer, "large", "")
	<-isBlocked
	var (
		lastVersion    ringkv.Version
		firstWriteTime time.Time
	)
	for index := range writeCount {
		lastVersion, err = writer.Put(t.Context(), "large", bytes.Repeat([]byte{byte(index)}, 1<<20))
		require.NoError(t, err)
		if index == 0 {
			firstWriteTime = time.Now()
		}
	}
	blockedTime := time.Since(firstWriteTime)
	close(unblock)
	require.NoError(t, client.Close())

	require.Less(t, len(changes), writeCount/2)
	assert.Equal(t, lastVersion, changes[len(changes)-1].Version)
	assert.Greater(t, changes[1].Lag, blockedTime)
	for index := 1; index < len(changes); index++ {
		assert.Positive(t, changes[index].Version.Compare(changes[index-1].Version))
	}
}
