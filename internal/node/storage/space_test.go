package storage

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// overwriteValue saves a new version of key without recording it in the model.
func (h *harness) overwriteValue(key string, valueBytes int) {
	state, _ := h.store.Get(key)
	h.store.AppendSaved(h.makeRecord(key, record.Version{Generation: 1, Counter: state.Saved.Version.Counter + 1}, valueBytes))
}

func TestCleaningBoundsSpaceAndWriteAmplification(t *testing.T) {
	const keyCount, valueBytes, writeCount = 4000, 2000, 30000
	h := startHarness(t, 1, Config{SegmentBytes: 64 << 10, LogRetentionBytes: 128 << 10, CacheBytes: 1})
	var maxUsedBytes int64
	for count := range writeCount {
		keyIndex := count
		if count >= keyCount {
			// 80% of the writes go to 20% of the keys.
			if keyIndex = h.random.IntN(keyCount); h.random.IntN(4) > 0 {
				keyIndex /= 5
			}
		}
		h.overwriteValue(fmt.Sprint("key/", keyIndex), valueBytes)
		h.store.Sync(nil)
		h.world.RunFor(time.Millisecond)
		if count%100 == 0 {
			maxUsedBytes = max(maxUsedBytes, h.disk.GetUsedBytes())
		}
	}
	stats := h.store.GetStats()
	t.Logf("space %.2fx, %+v", float64(maxUsedBytes)/float64(stats.LiveBytes), stats)
	require.EqualValues(t, keyCount*valueBytes, stats.LiveBytes)
	require.Less(t, maxUsedBytes, 2*stats.LiveBytes)
	require.Less(t, stats.MovedBytes, int64(writeCount*valueBytes))
	h.checkValues()

	h.store.DropSpan(index.AllSlots)
	h.world.RunFor(time.Minute)
	require.Less(t, h.disk.GetUsedBytes(), stats.LiveBytes/5)
}

func TestFullDiskAdmitsRemovalsAndRecovers(t *testing.T) {
	for seed := range testutil.GetSeedCount(20) {
		h := startHarness(t, seed, Config{SegmentBytes: 8192, LogRetentionBytes: 1 << 20, CacheBytes: 1, RetryDelay: 50 * time.Millisecond})
		h.disk.SetCapacity(int64(200+seed*7) << 10)
		keyCount := 0
		for isFull := false; !isFull; {
			for ; !h.store.IsDiskFull(); keyCount++ {
				h.putValue(fmt.Sprint("key/", keyCount), 1000)
				h.waitUntilDurable()
			}
			isFull = !h.world.RunUntil(time.Second, func() bool { return !h.store.IsDiskFull() })
		}
		require.Greater(t, keyCount, 80)

		// Metadata writes many times larger than the reserve, and restarts, need no new space.
		for count := range 600 {
			value := fmt.Sprint(count)
			h.forkModel().metadata["cursor"] = value
			h.store.PutMetadata("cursor", []byte(value))
			h.waitUntilDurable()
			if count%100 == 0 {
				h.killProcess(false, seed)
				h.recoverStore()
			}
		}
		for index := 0; index < keyCount; index += 2 {
			h.forkModel().dropKey(fmt.Sprint("key/", index))
			h.store.Drop(fmt.Sprint("key/", index))
			h.waitUntilDurable()
		}
		h.world.RunFor(time.Second)
		require.False(t, h.store.IsDiskFull())
		h.checkContents()
	}
}

func TestSyncsWaitForSpace(t *testing.T) {
	h := startHarness(t, 1, getSmallConfig(1))
	h.world.RunFor(time.Second)
	h.disk.SetCapacity(1)
	for index := range 100 {
		h.putValue(fmt.Sprint("key/", index), 100*index)
	}
	isDurable := false
	h.store.Sync(func() { isDurable = true })
	h.world.RunFor(time.Second)
	require.True(t, h.store.IsDiskFull())
	require.False(t, isDurable)
	h.checkContents()

	h.disk.SetCapacity(0)
	h.waitUntil(func() bool { return isDurable && !h.store.IsDiskFull() })
	h.waitUntilDurable()
	h.killProcess(false, 0)
	h.recoverStore()
}

// A copy-on-write file system can refuse an overwrite or a rename, too.
func TestNoSpaceInAnyWriteOrRenameIsRetried(t *testing.T) {
	for seed := range testutil.GetSeedCount(20) {
		h := startHarness(t, seed, getSmallConfig(seed))
		h.disk.SetFault(func(operation vfs.Operation, _ string) error {
			if (operation == vfs.OperationWrite || operation == vfs.OperationRename || operation == vfs.OperationAllocate) && h.random.IntN(8) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		h.runWorkload(400)
		h.waitUntilDurable()
		require.NoError(t, h.failure)
		h.killProcess(false, seed)
		h.recoverStore()
	}
}

// The monitor calls only stat and statfs, which read no block. Without it, an idle store has no event at all.
func TestIdleStoreDoesNoIO(t *testing.T) {
	for run := range uint64(40) {
		seed, isMonitored := run/2, run%2 == 1
		config := getSmallConfig(seed)
		if !isMonitored {
			config.MonitorInterval = time.Hour
		}
		h := startHarness(t, seed, config)
		h.runWorkload(500)
		h.world.RunFor(10 * time.Second)
		h.disk.SetFault(func(operation vfs.Operation, path string) error {
			t.Errorf("seed %d: %s of %s on an idle store", seed, operation, path)
			return nil
		})
		eventCount := h.world.GetEventCount()
		h.world.RunFor(time.Minute)
		if !isMonitored {
			require.Equal(t, eventCount, h.world.GetEventCount())
		}
	}
}

func TestMetadataTrafficUsesBoundedSpace(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 4096})
	h.putValue("key", 100)
	for count := range 5000 {
		h.store.PutMetadata("cursor", fmt.Append(nil, count))
		h.waitUntilDurable()
	}
	require.Less(t, h.disk.GetUsedBytes(), int64(16*4096))
}

// A file system that allocates at writeback reports ENOSPC from fsync, once, and drops the data.
func TestCheckpointIsRewrittenAfterFailedSync(t *testing.T) {
	h := startHarness(t, 1, getSmallConfig(1))
	hasWritten, hasFailed := false, false
	h.disk.SetFault(func(operation vfs.Operation, path string) error {
		if !strings.Contains(path, "checkpoint") {
			return nil
		}
		hasWritten = hasWritten || operation == vfs.OperationWrite
		if operation == vfs.OperationSync && hasWritten && !hasFailed {
			hasFailed = true
			return syscall.ENOSPC
		}
		return nil
	})
	for count := 0; h.store.GetStats().CheckpointCount == 0; count++ {
		h.putValue(fmt.Sprint("key/", count%20), 300)
		h.waitUntilDurable()
	}
	require.True(t, hasFailed)
	h.killProcess(false, 0)
	h.recoverStore()
}

func TestReserveSurvivesPowerLoss(t *testing.T) {
	h := startHarness(t, 1, getSmallConfig(1))
	h.world.RunFor(time.Second)
	reservedBytes := h.store.checkpoints.reservedBytes
	require.Positive(t, reservedBytes)
	h.killProcess(false, 0)
	require.NoError(t, h.openStore())
	require.Equal(t, reservedBytes, h.store.checkpoints.reservedBytes)
}

func TestFailedSyncOfNewFileLeavesNoFile(t *testing.T) {
	h := startHarness(t, 1, getSmallConfig(1))
	h.disk.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && strings.Contains(path, "free-") {
			return syscall.ENOSPC
		}
		return nil
	})
	h.world.RunFor(time.Second)
	names, err := h.disk.List("data")
	require.NoError(t, err)
	require.LessOrEqual(t, strings.Count(strings.Join(names, " "), "free-"), 1)
}

// A Close on a full disk can leave a log segment without any space, beside spare files.
func TestEmptySegmentFileIsReplacedBySpareFile(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 8192, LogRetentionBytes: 1 << 20, RetryDelay: 50 * time.Millisecond})
	h.world.RunFor(time.Second)
	emptyID := h.store.log.GetActive().ID + segment.IDStep
	emptyPath := h.store.directory.GetPath(emptyID.GetName())
	h.closeStore()
	empty, err := h.disk.Open(emptyPath)
	require.NoError(t, err)
	require.NoError(t, empty.Close())
	h.disk.SetCapacity(h.disk.GetUsedBytes())
	h.recoverStore()
	for index := 0; h.store.log.GetActive().ID < emptyID; index++ {
		h.putValue(fmt.Sprint("key/", index), 1000)
		h.waitUntilDurable()
	}
	h.checkContents()
}

// Without a limit by the free space, the log would grow to 4 times the size of a checkpoint.
func TestSmallKeysFitADiskOfFourTimesTheirCheckpoint(t *testing.T) {
	const segmentBytes, keyCount, keyBytes = 64 << 10, 40_000, 30
	h := startHarness(t, 1, Config{SegmentBytes: segmentBytes, LogRetentionBytes: 16 * segmentBytes})
	h.disk.SetCapacity(keyCount*4*(36+keyBytes) + 48*segmentBytes)
	for number := range 3 * keyCount {
		h.store.AppendPromise(fmt.Sprintf("%0*d", keyBytes, number%keyCount), uint64(1+number))
		if number%100 == 0 {
			h.waitUntilDurable()
			h.world.RunFor(10 * time.Millisecond)
			require.False(t, h.store.IsDiskFull(), "after %d changes", number)
		}
	}
}

// growMetadataOnFullDisk stores metadataBytes, and then overwrites a part until the log has passed the reserve several times.
// It reports whether each change became durable.
func (h *harness) growMetadataOnFullDisk(metadataBytes int) bool {
	const itemBytes = 1000
	h.world.RunFor(10 * time.Second)
	h.disk.SetCapacity(h.disk.GetUsedBytes())
	for number := range 20 * int(h.store.config.SegmentBytes) / itemBytes {
		h.store.PutMetadata(fmt.Sprint("item/", number%(metadataBytes/itemBytes)), fmt.Appendf(nil, "%0*d", itemBytes, number))
		isDurable := false
		h.store.Sync(func() { isDurable = true })
		h.world.RunFor(100 * time.Millisecond)
		if !h.world.RunUntil(time.Minute, func() bool { return isDurable }) {
			return false
		}
	}
	return true
}

func TestCheckpointTakesSpareFilesWhenMetadataOutgrowsIt(t *testing.T) {
	const segmentBytes = 64 << 10
	h := startHarness(t, 1, Config{SegmentBytes: segmentBytes})
	require.True(t, h.growMetadataOnFullDisk(segmentBytes))
}

func TestCommitsContinueWhenMetadataOutgrowsTheReserve(t *testing.T) {
	const segmentBytes = 64 << 10
	h := startHarness(t, 1, Config{SegmentBytes: segmentBytes})
	isDurable := h.growMetadataOnFullDisk(3 * segmentBytes)
	knownissue.Expect(t, "a commit waits", func(t require.TestingT) { require.True(t, isDurable, "a commit waits for space") })
	h.disk.SetCapacity(0)
	h.waitUntilDurable()
}

func TestSpareGarbageReducesCleaningAndCheckpointsOnlyOnAnAmpleDisk(t *testing.T) {
	const keyCount, valueBytes, spareBytes = 1000, 2000, 8 << 20
	overwriteKeys := func(spareGarbageBytes, capacityBytes int64) (stats Stats, maxUsedBytes int64) {
		h := startHarness(t, 1, Config{SegmentBytes: 64 << 10, LogRetentionBytes: 128 << 10, SpareGarbageBytes: spareGarbageBytes})
		h.disk.SetCapacity(capacityBytes)
		for range 12 * keyCount {
			h.overwriteValue(fmt.Sprint("key/", h.random.IntN(keyCount)), valueBytes)
			h.store.Sync(nil)
			h.world.RunFor(time.Millisecond)
			maxUsedBytes = max(maxUsedBytes, h.disk.GetUsedBytes())
		}
		h.checkValues()
		return h.store.GetStats(), maxUsedBytes
	}
	without, _ := overwriteKeys(0, 1<<30)
	ample, ampleUsedBytes := overwriteKeys(spareBytes, 1<<30)
	require.Less(t, ample.MovedBytes, without.MovedBytes/2)
	require.Less(t, ample.CheckpointCount, without.CheckpointCount/2)
	require.Less(t, ampleUsedBytes, ample.LiveBytes+spareBytes)

	_, expectedUsedBytes := overwriteKeys(0, 16<<20)
	_, usedBytes := overwriteKeys(spareBytes, 16<<20)
	require.Equal(t, expectedUsedBytes, usedBytes)
}
