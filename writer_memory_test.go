package ringkv_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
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
	testWritesStayWithinMaxPendingBytes(t, func(writer *ringkv.Writer, key string) *ringkv.Future { return writer.PutAsync(key, []byte("1")) })
}

func TestOtherWritesStayWithinMaxPendingBytes(t *testing.T) {
	testutil.SkipIfShort(t, "many megabytes of writes")
	value := make([]byte, 16<<10+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	for name, write := range map[string]func(*ringkv.Writer, string) *ringkv.Future{
		"long keys": func(writer *ringkv.Writer, key string) *ringkv.Future {
			return writer.PutAsync(fmt.Sprintf("%1024s", key), nil)
		},
		"rounded buffers": func(writer *ringkv.Writer, key string) *ringkv.Future { return writer.PutAsync(key, value) },
		"one key":         func(writer *ringkv.Writer, _ string) *ringkv.Future { return writer.PutAsync("key", []byte("1")) },
		"commits": func(writer *ringkv.Writer, key string) *ringkv.Future {
			var batch ringkv.Batch
			batch.Put("{"+key+"}a", []byte("1"))
			batch.Put("{"+key+"}b", []byte("1"))
			return writer.CommitAsync(&batch)
		},
	} {
		t.Run(name, func(t *testing.T) { testWritesStayWithinMaxPendingBytes(t, write) })
	}
}

func TestSmallMaxPendingBytesAdmitsSequentialWritesAndAScan(t *testing.T) {
	const keyCount = 300
	config := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	_, writer := startWriter(t, config, "zone", ringkv.WithMaxPendingBytes(1))
	for index := range keyCount {
		requirePut(t, writer, fmt.Sprint(index), "value")
	}
	_, writer = startWriter(t, config, "zone", ringkv.WithMaxPendingBytes(80<<10))
	scannedCount := 0
	for _, err := range writer.Scan(t.Context(), "") {
		require.NoError(t, err)
		scannedCount++
	}
	require.Equal(t, keyCount, scannedCount)
}

func testWritesStayWithinMaxPendingBytes(t *testing.T, write func(writer *ringkv.Writer, key string) *ringkv.Future) {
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
		future := write(writer, fmt.Sprint(len(futures)))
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
	require.LessOrEqual(t, addedBytes, int64(maxPendingBytes+maxPendingBytes/16), "live heap")
}
