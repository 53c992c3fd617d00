package storage

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// cancellingLoop ends every second file request with ErrIncomplete, before any of its I/O.
type cancellingLoop struct {
	eventloop.Loop
	requestCount int
}

func (l *cancellingLoop) StartFileIO(request eventloop.FileRequest) bool {
	if l.requestCount++; l.requestCount%2 == 0 {
		return l.Loop.StartFileIO(request)
	}
	l.Defer(func() { request.Done(eventloop.ErrIncomplete) })
	return true
}

func TestIncompleteFileRequestIsRepeatedByAWorker(t *testing.T) {
	h := startHarness(t, 3, getSmallConfig(3))
	cancelling := &cancellingLoop{Loop: h.process}
	h.store.executor.Loop = cancelling
	h.runWorkload(500)
	h.waitUntilDurable()
	h.checkContents()
	require.Greater(t, cancelling.requestCount, 100)
	require.Empty(t, h.corruptKeys)
	h.killProcess(false, 0)
	h.recoverStore()
}

// countPrewrittenShare returns the zeros written to spare files, as a share of the bytes of syncCount syncs of new keys.
func countPrewrittenShare(t *testing.T, syncCount, valueBytes int) float64 {
	h := startHarness(t, 1, Config{SegmentBytes: 512 << 10, CacheBytes: 1})
	stepCount := 0
	h.disk.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && strings.Contains(path, "free-") {
			stepCount++
		}
		return nil
	})
	h.world.RunFor(time.Second)
	require.Zero(t, stepCount, "idle store")
	for number := range syncCount {
		h.overwriteValue(fmt.Sprint("key/", number), valueBytes)
		h.waitUntilDurable()
	}
	h.checkValues()
	return float64(int64(stepCount)*h.store.segments.GetStepBytes()) / float64(syncCount*valueBytes)
}

func TestGrowingLogIsPrewrittenOnlyForSmallSyncs(t *testing.T) {
	require.InDelta(t, 1.1, countPrewrittenShare(t, 2000, 4000), 0.15)
	require.Less(t, countPrewrittenShare(t, 200, 160_000), 0.2)
}
