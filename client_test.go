package ringkv_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestClusterIDPinsTheCluster(t *testing.T) {
	own, other := ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses(), ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()
	first, _ := startWriter(t, ringkv.Config{Addresses: own}, "zone")
	clusterID := first.ClusterID()

	_, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: other, ClusterID: clusterID})
	require.ErrorIs(t, err, ringkv.ErrWrongCluster)
	mixed := append(other, own[0])
	pinned, _ := startWriter(t, ringkv.Config{Addresses: mixed, ClusterID: clusterID}, "other-zone")
	require.Equal(t, clusterID, pinned.ClusterID())

	operator := admin.NewClient(mixed, nil)
	defer operator.Close()
	_, err = operator.GetRing(t.Context())
	require.ErrorContains(t, err, "belongs to cluster")
	operator.PinCluster(clusterID)
	status, err := operator.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, clusterID, status.ClusterID)
}

func TestRefusalReachesErrorsAndLog(t *testing.T) {
	testutil.SkipIfShort(t, "long waits in real time")
	own, other := ringkvtest.Start(t, ringkvtest.Config{}), ringkvtest.Start(t, ringkvtest.Config{})
	var log testutil.LockedBuffer
	config := ringkv.Config{Addresses: own.GetAddresses(), Timeout: time.Second, Logger: slog.New(slog.NewTextHandler(&log, nil))}
	client, writer := startWriter(t, config, "zone")
	for index, address := range own.GetAddresses() {
		require.NoError(t, own.StopNode(index))
		testutil.ForwardConnections(t, address, other.GetAddresses()[index])
	}
	require.Eventually(t, func() bool { return strings.Contains(log.String(), "belongs to cluster") }, time.Minute, time.Millisecond)

	_, putErr := writer.Put(t.Context(), "key", nil)
	_, getErr := client.Get(t.Context(), "key")
	_, openErr := client.OpenWriter(t.Context(), "other-zone")
	for _, err := range []error{putErr, getErr, openErr} {
		require.ErrorIs(t, err, ringkv.ErrUnavailable)
		require.ErrorIs(t, err, ringkv.ErrWrongCluster)
	}
}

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
	requireSameWrite(t, lastVersion, changes[len(changes)-1].Version)
	assert.EqualValues(t, writeCount-1, changes[len(changes)-1].Value[0])
	assert.Greater(t, changes[1].Lag, blockedTime)
	for index := 1; index < len(changes); index++ {
		assert.Positive(t, changes[index].Version.Compare(changes[index-1].Version))
	}
}

// TestCloseDuringOpenWriterReportsItsEffect closes a client once its open has sent a request, which may fence the name's earlier writer.
func TestCloseDuringOpenWriterReportsItsEffect(t *testing.T) {
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	holder, _ := startWriter(t, config, "holder")
	for round := range 30 {
		name := fmt.Sprint("zone-", round, "/")
		earlier, err := holder.OpenWriter(t.Context(), name)
		require.NoError(t, err)
		client, err := ringkv.Connect(t.Context(), config)
		require.NoError(t, err)
		results := make(chan error, 1)
		go func() {
			_, err := client.OpenWriter(t.Context(), name)
			results <- err
		}()
		for len(results) == 0 && client.Stats().OutstandingRequests == 0 {
			runtime.Gosched()
		}
		require.NoError(t, client.Close())

		if err := <-results; err != nil {
			require.ErrorIs(t, err, ringkv.ErrClosed)
			require.ErrorIs(t, err, ringkv.ErrOutcomeUnknown)
		}
		require.Eventually(t, func() bool {
			events, err := holder.NewWriterWatch(name).Poll(t.Context())
			return err == nil && len(events) == 1 && (events[0].Epoch == earlier.Epoch() || events[0].State != ringkv.WriterAlive)
		}, time.Minute, time.Millisecond, "name %q is alive in an epoch of the closed client", name)

		_, err = client.OpenWriter(t.Context(), name)
		require.ErrorIs(t, err, ringkv.ErrClosed)
		require.NotErrorIs(t, err, ringkv.ErrOutcomeUnknown)
	}
}
