package storage

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

func TestSlowDiskTakesABacklogInLargeSyncs(t *testing.T) {
	h := startHarness(t, 1, Config{})
	h.putValue("first", 10)
	h.waitUntilDurable()
	h.process.ExtraBlockingDelay = 400 * time.Millisecond
	firstCount := h.store.GetStats().SyncCount
	for index := range 60 {
		h.putValue(fmt.Sprint("key", index), 100_000)
		h.startSync()
		h.world.RunFor(5 * time.Millisecond)
	}
	h.waitUntilDurable()
	require.LessOrEqual(t, int(h.store.GetStats().SyncCount-firstCount), 5)
	h.process.ExtraBlockingDelay = 0
	h.killProcess(false, 1)
	h.recoverStore()
	h.checkContents()
}

// On a disk with serial flushes, each further sync delays a commit by a flush.
func TestSealingASegmentTakesOneSync(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20})
	h.putValue("first", 600_000)
	h.waitUntilDurable()
	h.world.RunFor(time.Second)
	sealed := h.store.log.GetActive()
	syncCount := 0
	h.disk.SetFault(func(operation vfs.Operation, path string) error {
		if strings.HasSuffix(path, sealed.ID.GetName()) && operation == vfs.OperationSync {
			syncCount++
		}
		return nil
	})
	h.putValue("second", 600_000)
	h.waitUntilDurable()
	h.world.RunFor(time.Second)
	require.Equal(t, 1, syncCount)
	isSealed, err := readFooter(&wal.FrameScanner{Directory: h.store.directory}, sealed.ID, sealed.File, func(wal.Root, []byte) {})
	require.NoError(t, err)
	require.True(t, isSealed)
}
