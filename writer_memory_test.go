package ringkv_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func measureLiveHeap() int64 {
	// The second collection empties every sync.Pool.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestSmallWritesStayWithinMaxPendingBytes(t *testing.T) {
	const maxPendingBytes = 16 << 20
	cluster := ringkvtest.Start(t, ringkvtest.Config{})
	client, writer := startWriter(t, ringkv.Config{Addresses: cluster.GetAddresses()}, "zone", ringkv.WithMaxPendingBytes(maxPendingBytes))
	for index := range cluster.GetAddresses() {
		require.NoError(t, cluster.StopNode(index))
	}
	initialBytes := measureLiveHeap()
	var futures []*ringkv.Future
	var err error
	for err == nil {
		future := writer.PutAsync(fmt.Sprint(len(futures)), []byte("1"))
		select {
		case <-future.Done():
			_, err = future.Wait(t.Context())
		default:
			futures = append(futures, future)
		}
	}
	// Stats returns once the client's loop has queued the writes.
	client.Stats()
	addedBytes := measureLiveHeap() - initialBytes
	for _, future := range futures {
		future.Cancel()
	}
	require.ErrorIs(t, writer.Close(), ringkv.ErrUnavailable)
	require.ErrorIs(t, err, ringkv.ErrOverloaded)
	t.Logf("%d writes take %d bytes", len(futures), addedBytes)
	knownissue.Expect(t, "live heap", func(t require.TestingT) {
		require.LessOrEqual(t, addedBytes, int64(maxPendingBytes+maxPendingBytes/16), "live heap")
	})
}
