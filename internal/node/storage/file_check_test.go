package storage

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// repairUntilIntact scrubs and repairs, as verify does, until a scrub finds nothing. It returns the number of damaged files found.
func (h *harness) repairUntilIntact() (damagedCount int) {
	for range 100 {
		result := h.runScrub()
		if damagedCount += len(result.DamagedFiles); len(result.CorruptKeys)+len(result.DamagedFiles) == 0 {
			return damagedCount
		}
		for _, key := range result.CorruptKeys {
			held, _ := h.store.Get(key)
			for _, header := range append([]record.Header{held.Saved}, held.Pending...) {
				h.store.Repair(record.Record{Key: key, Header: header, Value: h.values[header.Checksum]})
			}
		}
		h.world.RunFor(50 * time.Millisecond)
	}
	require.Fail(h.t, "the scrub goes on finding damage")
	return damagedCount
}

func TestStartAcceptsWhatAScrubCallsIntact(t *testing.T) {
	damagedCount := 0
	for seed := range testutil.GetSeedCount(600) {
		h := startHarness(t, seed, getSmallConfig(seed))
		h.runWorkload(20 + h.random.IntN(300))
		h.waitUntilDurable()
		h.world.RunFor(time.Second)
		for round := range uint64(2) {
			h.disk.CorruptByte(2*seed + round)
			damagedCount += h.repairUntilIntact()
		}
		h.killProcess(false, seed)
		h.recoverStore()
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.Greater(t, damagedCount, 50)
}

func TestScrubFindsNoDamageUnderWritesOrAfterACrash(t *testing.T) {
	for seed := range testutil.GetSeedCount(40) {
		h := startHarness(t, seed, getSmallConfig(seed))
		for round := range uint64(4) {
			scrubCount := 0
			var scrub func()
			scrub = func() {
				h.store.Scrub(index.AllSlots, func(result ScrubResult) {
					require.Empty(t, result.DamagedFiles)
					scrubCount++
					scrub()
				})
			}
			for scrub(); scrubCount < 3; {
				h.runWorkload(50)
			}
			h.killProcess(false, 4*seed+round)
			h.recoverStore()
		}
	}
}

func TestValueThatAReadFindsCorruptLeavesTheReplayedLog(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 8192, ImageBytes: 512, CacheBytes: 1})
	intact := h.putValue("corrupt", 200)
	for number := range 10 {
		h.waitUntilDurable()
		h.putValue(fmt.Sprint("key/", number), 200)
	}
	h.waitUntilDurable()
	h.corruptValue("corrupt")
	h.areReadErrorsExpected = true
	h.checkValues()
	require.Equal(t, []string{"corrupt"}, h.corruptKeys)
	h.store.Repair(intact)
	h.world.RunFor(5 * time.Second)
	h.closeStore()
	h.recoverStore()
}

func TestScrubAndMonitorRestoreADeletedFormatFile(t *testing.T) {
	h := startHarness(t, 1, getSmallConfig(1))
	h.runWorkload(50)
	require.NoError(t, h.disk.Remove("data/format"))
	require.Equal(t, []string{"format"}, h.runScrub().DamagedFiles)
	h.killProcess(false, 0)
	h.recoverStore()

	require.NoError(t, h.disk.Remove("data/format"))
	h.world.RunFor(3 * time.Second)
	h.killProcess(false, 0)
	h.recoverStore()
}

func TestNoWriteToADeletedOrReplacedLogBecomesDurable(t *testing.T) {
	for _, expected := range []error{fs.ErrNotExist, datadir.ErrReplaced} {
		h := startHarness(t, 1, Config{SegmentBytes: 8192, MonitorInterval: time.Hour})
		h.world.RunFor(time.Second)
		path := "data/" + h.store.log.GetActive().ID.GetName()
		require.NoError(t, h.disk.Remove(path))
		if expected == datadir.ErrReplaced { //nolint:errorlint // It is no wrapped error.
			_, err := h.disk.Open(path)
			require.NoError(t, err)
		}
		h.putValue("key", 10)
		h.store.Sync(func() { t.Error("the write counts as durable") })
		h.waitUntil(func() bool { return h.failure != nil })
		require.ErrorIs(t, h.failure, expected)
	}
}

func TestWritesWaitWhileThePathOfTheLogCannotBeChecked(t *testing.T) {
	for _, cause := range []error{syscall.EACCES, syscall.ENOMEM, syscall.ESTALE} {
		h, isDurable := startHarness(t, 1, Config{SegmentBytes: 8192}), false
		h.world.RunFor(time.Second)
		h.disk.SetStatError(cause)
		h.putValue("key", 10)
		h.store.Sync(func() { isDurable = true })
		h.world.RunFor(10 * time.Second)
		require.NoError(t, h.failure)
		require.False(t, isDurable)
		h.disk.SetStatError(nil)
		h.waitUntil(func() bool { return isDurable })
	}
}

func TestIdleStoreFailsWhenAFileIsDeleted(t *testing.T) {
	for fileIndex, deletedCount := 0, 0; ; fileIndex++ {
		h := startHarness(t, 0, getSmallConfig(0))
		h.runWorkload(400)
		h.world.RunFor(10 * time.Second)
		names, err := h.disk.List("data")
		require.NoError(t, err)
		if fileIndex == len(names) {
			require.Greater(t, deletedCount, 4)
			return
		}
		// A recycled file keeps the name of its last segment.
		isNeeded := strings.HasPrefix(names[fileIndex], "checkpoint-")
		for _, listed := range h.store.segments.GetSegments() {
			isNeeded = isNeeded || listed.ID.GetName() == names[fileIndex]
		}
		if isNeeded {
			deletedCount++
			require.NoError(t, h.disk.Remove("data/"+names[fileIndex]))
			h.waitUntil(func() bool { return h.failure != nil })
			require.ErrorContains(t, h.failure, names[fileIndex])
		}
	}
}

func TestIdleStoreMeasuresItsFreeSpace(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 8192})
	h.world.RunFor(10 * time.Second)
	for _, freeBytes := range []int64{1 << 20, 1 << 30} {
		h.disk.SetCapacity(h.disk.GetUsedBytes() + freeBytes)
		h.waitUntil(func() bool { return h.store.GetStats().FreeBytes == freeBytes })
	}
}

// No allocation fails here, and the refused keys start no maintenance.
func TestDiskWithoutSpaceForLargerCheckpointsIsCleaned(t *testing.T) {
	const segmentBytes = 64 << 10
	h := startHarness(t, 1, Config{SegmentBytes: segmentBytes, LogRetentionBytes: 16 * segmentBytes})
	for range 2000 {
		h.putValue("overwritten", 2000)
		h.waitUntilDurable()
	}
	for number := 0; h.store.checkpoints.reservedBytes-h.store.checkpoints.computeReserveBytes() > 500; number++ {
		h.store.AppendPromise(fmt.Sprintf("%0400d", number), 1)
	}
	h.world.RunFor(20 * time.Second)
	h.disk.SetCapacity(h.disk.GetUsedBytes() + 1)
	h.store.space.MeasureFreeBytes(func() {}, func() {})
	h.waitUntil(func() bool { return h.store.GetStats().FreeBytes == 1 })
	require.False(t, h.store.IsDiskFull())
	h.store.AppendPromise(strings.Repeat("k", 500), 1)
	require.True(t, h.store.IsDiskFull())
	h.waitUntil(func() bool { return !h.store.IsDiskFull() })
}

func TestScrubOfLargeValuesKeepsToItsShareOfTheMemory(t *testing.T) {
	h := startHarness(t, 1, Config{MemoryBytes: 64 << 20})
	for number := range 12 {
		h.putValue(string(rune('a'+number)), 4<<20)
		h.waitUntilDurable()
	}
	isDone, highestCount := false, 0
	pass := h.store.newScrubber(index.AllSlots, func(ScrubResult) { isDone = true })
	pass.startSteps()
	h.waitUntil(func() bool {
		highestCount = max(highestCount, pass.stepCount)
		return isDone
	})
	require.InDelta(t, 2, highestCount, 1)
}

func TestStartAcceptsBadBlockAfterScrubFindsNothing(t *testing.T) {
	for seed := range testutil.GetSeedCount(600) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h := startHarness(t, seed, getSmallConfig(seed))
			h.runWorkload(5 + h.random.IntN(300))
			h.waitUntilDurable()
			h.world.RunFor(time.Second)
			names, err := h.disk.List("data")
			require.NoError(t, err)
			// Half of the bad blocks are roots.
			blockIndex := h.random.IntN(2) * h.random.IntN(int(h.config.SegmentBytes)/h.disk.GetBlockBytes())
			h.disk.AddBadBlock("data/"+names[h.random.IntN(len(names))], int64(blockIndex*h.disk.GetBlockBytes()))
			h.repairUntilIntact()
			h.killProcess(false, seed)
			h.recoverStore()
		})
	}
}

// startWithRetainedLog returns a store with two checkpoints, and the last segment that the newer one does not replay.
func startWithRetainedLog(t *testing.T) (*harness, segment.ID) {
	h := startHarness(t, 1, Config{SegmentBytes: 4096, LogRetentionBytes: 40_000})
	for h.store.checkpoints.durable.FileID < checkpointFileCount {
		h.putValue("key", 300)
		h.waitUntilDurable()
	}
	h.world.RunFor(time.Second)
	return h, h.store.checkpoints.durable.FirstSegment - segment.IDStep
}

func TestOneScrubRepairsUnreadableRootOfEitherCheckpoint(t *testing.T) {
	for number := range checkpointFileCount {
		h, _ := startWithRetainedLog(t)
		h.disk.AddBadBlock("data/"+getCheckpointName(number), 0)
		require.Equal(t, []string{getCheckpointName(number)}, h.runScrub().DamagedFiles)
		h.world.RunFor(time.Second)
		h.killProcess(false, 0)
		h.recoverStore()
	}
}

func TestSegmentWithBadBlockIsReportedOnceAndNotReused(t *testing.T) {
	for _, role := range []string{"retained", "active", "next"} {
		t.Run(role, func(t *testing.T) {
			h, retained := startWithRetainedLog(t)
			for h.store.segments.FindSegment(h.store.log.GetActive().ID+segment.IDStep) == nil {
				h.putValue("key", 300)
				h.world.RunFor(time.Second)
			}
			active := h.store.log.GetActive().ID
			id := map[string]segment.ID{"retained": retained, "active": active, "next": active + segment.IDStep}[role]
			// Only the root of a retained segment is read, and the footer of the others does not overwrite their last block.
			offset := h.config.SegmentBytes - int64(h.disk.GetBlockBytes())
			if id == retained {
				offset = 0
			}
			h.disk.AddBadBlock("data/"+id.GetName(), offset)
			require.Equal(t, []string{id.GetName()}, h.runScrub().DamagedFiles)
			h.world.RunFor(5 * time.Second)
			h.checkScrubsWhileFilesAreReused()
		})
	}
}

func TestSegmentWithUnreadableValueIsNotReused(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 4096, LogRetentionBytes: 40_000})
	intact := h.putValue("unreadable", 300)
	for h.store.log.GetActive().ID < segment.FirstLogID+2*segment.IDStep {
		h.putValue("key", 300)
		h.waitUntilDurable()
	}
	var held heldValue
	h.store.lookUpValue(intact.Key, intact.Version, &held)
	read := held.reference
	file := h.store.segments.FindSegment(read.Location.GetSegmentID()).File
	h.disk.AddBadBlock("data/"+file.GetName(), h.store.directory.AlignUp(read.Location.GetOffset()))
	require.Equal(t, []string{intact.Key}, h.runScrub().CorruptKeys)
	h.store.Repair(intact)
	h.checkScrubsWhileFilesAreReused()
	require.Equal(t, read.Location.GetSegmentID().GetName(), file.GetName())
}

func (h *harness) checkScrubsWhileFilesAreReused() {
	for range 400 {
		require.Empty(h.t, h.runScrub().DamagedFiles)
		h.putValue("key", 300)
		h.waitUntilDurable()
	}
	require.Greater(h.t, h.store.GetStats().RecycledSegmentCount, int64(20))
}

func TestUnreadableRetainedSegmentOnlyShortensTheRetainedLog(t *testing.T) {
	h, retained := startWithRetainedLog(t)
	path, lastEntry := "data/"+retained.GetName(), h.store.segments.FindSegment(retained).LastEntry
	require.Less(t, h.store.history.GetTruncated(), lastEntry)
	h.killProcess(false, 0)
	h.disk.SetFault(func(operation vfs.Operation, faultPath string) error {
		if operation == vfs.OperationRead && faultPath == path {
			return syscall.EMFILE
		}
		return nil
	})
	require.ErrorIs(t, h.openStore(), syscall.EMFILE)
	h.killProcess(false, 0)
	h.disk.AddBadBlock(path, 0)
	h.recoverStore()
	require.Equal(t, lastEntry, h.store.history.GetTruncated())
	h.checkScrubsWhileFilesAreReused()
}

// The unreadable segment may hold a damage operation, which invalidates the earlier entries, and leave no gap in their numbers.
func TestUnreadableRetainedSegmentWithoutEntriesEndsRetention(t *testing.T) {
	h, _ := startWithRetainedLog(t)
	value := h.putValue("repaired", 300)
	unreadable := h.store.log.GetActive().ID + segment.IDStep
	for h.store.log.GetActive().ID < unreadable {
		h.store.Repair(value)
		h.waitUntilDurable()
	}
	h.store.segments.BeginUse(h.store.log.GetActive())
	h.store.checkpoints.replaceLog(unreadable)
	h.world.RunFor(5 * time.Second)
	require.Zero(t, h.store.segments.FindSegment(unreadable).LastEntry)
	h.disk.AddBadBlock("data/"+unreadable.GetName(), 0)
	h.killProcess(false, 0)
	h.recoverStore()
	require.Equal(t, h.store.GetHead().Entry, h.store.history.GetTruncated())
}

const reusedSegmentBytes = 16384

func (h *harness) overwriteKeyDurably() {
	h.putValue("key", 300)
	h.waitUntilDurable()
}

func (h *harness) getFileID(name string) vfs.FileID {
	id, err := h.disk.GetFileID("data/" + name)
	require.NoError(h.t, err)
	return id
}

// startWithUnscrubbedBadBlock adds a bad block to the first file whose name has prefix, and returns that file after a scrub has found nothing.
func startWithUnscrubbedBadBlock(t *testing.T, prefix string, offset int64) (*harness, vfs.FileID) {
	h := startHarness(t, 1, Config{SegmentBytes: reusedSegmentBytes, LogRetentionBytes: 40_000})
	for h.store.checkpoints.durable.FirstSegment <= segment.FirstLogID {
		h.overwriteKeyDurably()
	}
	h.world.RunFor(time.Second)
	names, err := h.disk.List("data")
	require.NoError(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })]
	h.disk.AddBadBlock("data/"+name, offset)
	require.Zero(t, h.runScrub())
	return h, h.getFileID(name)
}

func TestStartAcceptsReusedFileThatAScrubCalledIntact(t *testing.T) {
	for prefix, offsets := range map[string][]int64{"free-": {0, reusedSegmentBytes / 2, reusedSegmentBytes - 1}, "log-": {reusedSegmentBytes / 2}} {
		for _, offset := range offsets {
			for _, restartsFirst := range []bool{false, true} {
				t.Run(fmt.Sprint(prefix, offset, restartsFirst), func(t *testing.T) {
					h, fileID := startWithUnscrubbedBadBlock(t, prefix, offset)
					if restartsFirst {
						h.killProcess(false, 0)
						h.recoverStore()
					}
					for writeCount := 0; h.getFileID(h.store.log.GetActive().ID.GetName()) != fileID; writeCount++ {
						require.Less(t, writeCount, 5000, "the log does not reuse the file")
						// Keys that stay live make the log take every spare file.
						h.putValue(fmt.Sprint("key/", writeCount), 300)
						h.waitUntilDurable()
					}
					h.killProcess(false, 0)
					h.recoverStore()
				})
			}
		}
	}
}

// addBadBlockToSpareFiles makes the last block of each free-N file unreadable.
func (h *harness) addBadBlockToSpareFiles() {
	names, err := h.disk.List("data")
	require.NoError(h.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "free-") {
			h.disk.AddBadBlock("data/"+name, h.config.SegmentBytes-1)
		}
	}
}

func TestStartAcceptsSpareFileThatCloseGaveToTheLog(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 3 << 20})
	h.world.RunFor(time.Second)
	h.addBadBlockToSpareFiles()
	require.Zero(t, h.runScrub())
	for h.store.log.GetActive().File != nil {
		h.putValue("key", 100_000)
	}
	require.NoError(t, h.store.Close())
	h.killProcess(false, 0)
	require.NoError(t, h.openStore())
}

func TestExpiryOfReadChecksWaitsForTheAssignmentInProgress(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: reusedSegmentBytes})
	h.world.RunFor(time.Second)
	h.store.log.RotateIfReady()
	h.store.space.StartNextStep()
	next, isDone := h.store.segments.FindSegment(h.store.log.GetActive().ID+segment.IDStep), false
	require.Nil(t, next.File)
	h.store.space.ExpireReadChecks(func() {
		require.NotNil(t, next.File)
		isDone = true
	})
	h.waitUntil(func() bool { return isDone })
}

func TestLogReadsEachReusedFileOnceAfterAScrub(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: reusedSegmentBytes, LogRetentionBytes: 40_000})
	countReadBytes := func() int64 {
		before := h.store.GetStats()
		for h.store.GetStats().RecycledSegmentCount < before.RecycledSegmentCount+100 {
			h.overwriteKeyDurably()
		}
		return h.store.GetStats().ReadBytes - before.ReadBytes
	}
	require.Zero(t, countReadBytes())
	require.Zero(t, h.runScrub())
	require.LessOrEqual(t, countReadBytes(), h.store.GetStats().DiskBytes)
}
