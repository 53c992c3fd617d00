package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestLargestOwnValueLimitsTheScanWindowOfARestartedWriter(t *testing.T) {
	t.Parallel()
	r := startLatencyRun(t, latencySettings{seed: 1, nodeCount: 3, clientCount: 1})
	reopenWriter := func() (reopened *writer.Writer) {
		// The limit is the default of the client library.
		r.dispatchers[0].OpenWriter("zone", writer.Options{MaxPendingBytes: 256 << 20}, func(opened *writer.Writer, err error) {
			require.NoError(t, err)
			reopened = opened
		})
		r.waitUntil("the open", func() bool { return reopened != nil })
		return reopened
	}
	owner := reopenWriter()
	for _, step := range []struct {
		key                      string
		valueBytes, expectedSize int
	}{{"small", 100, 2048}, {"large", record.MaxValueBytes, 256}} {
		isSaved, isListed := false, false
		owner.Submit(&writer.Operation{Key: step.key, Kind: writer.KindPut, Value: make([]byte, step.valueBytes), Handler: writer.HandlerFunc(func(result writer.Result) {
			require.NoError(t, result.Err)
			isSaved = true
		})})
		r.waitUntil("the put", func() bool { return isSaved })
		r.advanceTime(time.Second)
		owner = reopenWriter()
		owner.ListKeys("", 10*time.Second, func(keys []string, err error) {
			require.NoError(t, err)
			require.Contains(t, keys, step.key)
			isListed = true
		})
		r.waitUntil("the listing", func() bool { return isListed })
		require.Equal(t, step.expectedSize, owner.GetMaxScanWindow(), "after a value of %d bytes", step.valueBytes)
	}
}
