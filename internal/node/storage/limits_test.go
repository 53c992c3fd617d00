package storage

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/footprint"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestFullDiskRefusesNewKeysAndKeepsItsReserve(t *testing.T) {
	for seed := range testutil.GetSeedCount(30) {
		h := startHarness(t, seed, Config{SegmentBytes: 8192, CacheBytes: 1, RetryDelay: 50 * time.Millisecond})
		h.disk.SetCapacity(int64(200+seed*7) << 10)
		h.world.RunFor(time.Second)
		// Values arrive faster than files are allocated.
		keyCount := 0
		for round := 0; round < 300; round++ {
			for count := 0; count < 20 && h.store.CheckSpace(fmt.Sprint("key/", keyCount), 1000) == nil; count++ {
				h.overwriteValue(fmt.Sprint("key/", keyCount), 1000)
				keyCount++
			}
			h.waitUntilDurable()
		}
		require.Greater(t, keyCount, 80)
		for number := range 20_000 {
			for _, key := range []string{fmt.Sprint("absent/", number), fmt.Sprint("key/", number%keyCount)} {
				if h.store.CheckSpace(key, 0) == nil {
					h.store.AppendPromise(key, uint64(2+number))
				}
			}
			if number%20 == 0 {
				h.store.Sync(nil)
				h.world.RunFor(100 * time.Microsecond)
			}
		}
		// The cleaner may have made room meanwhile.
		for h.waitUntilDurable(); h.store.CheckSpace("new", 0) == nil; keyCount++ {
			h.overwriteValue(fmt.Sprint("key/", keyCount), 1000)
			h.waitUntilDurable()
		}
		require.ErrorIs(t, h.store.CheckSpace("new", 0), ErrDiskFull)
		h.killProcess(false, seed)
		require.NoError(t, h.openStore())
		for number := range keyCount {
			key := fmt.Sprint("key/", number)
			h.waitUntil(func() bool { return h.store.CheckSpace(key, 0) == nil })
			h.store.AppendSaved(record.Record{Key: key, Header: record.Header{Version: record.Version{Generation: 1 << 20, Counter: 1}, Deleted: true}})
			h.waitUntilDurable()
		}
		h.waitUntil(func() bool { return h.store.CheckSpace("new", 1000) == nil })
	}
}

func TestMemoryLimitShrinksCacheAndRefusesNewKeys(t *testing.T) {
	const memoryBytes = 4 << 20
	h := startHarness(t, 1, Config{SegmentBytes: 64 << 10, MemoryBytes: memoryBytes})
	keyCount := 0
	for ; h.store.CheckSpace(formatKey(keyCount), 300) == nil; keyCount++ {
		if h.overwriteValue(formatKey(keyCount), 300); keyCount%50 == 0 {
			h.waitUntilDurable()
			use := h.store.GetStats().MemoryUse
			require.LessOrEqual(t, use.IndexBytes+use.CacheBytes+use.HistoryBytes+use.BufferBytes, int64(memoryBytes*33/32))
		}
	}
	require.Greater(t, keyCount, 10_000)
	require.ErrorIs(t, h.store.CheckSpace(formatKey(keyCount), 0), ErrIndexFull)
	require.NoError(t, h.store.CheckSpace(formatKey(0), 300), "held key")
	require.True(t, h.store.IsIndexFull())
	require.False(t, h.store.IsIndexExhausted())
	// The last key may have been the first of its slot, which takes more than a key.
	for number := range 3 {
		h.store.Purge(formatKey(number))
	}
	require.NoError(t, h.store.CheckSpace(formatKey(keyCount), 300), "new key after purges")
	for ; !h.store.IsIndexExhausted(); keyCount++ {
		h.store.AppendPromise(formatKey(keyCount), 1)
	}
	require.Less(t, h.store.GetStats().IndexBytes, int64(memoryBytes))
	require.ErrorIs(t, h.store.CheckHeadroom(formatKey(keyCount), 0, true), ErrIndexFull)
	require.False(t, h.store.IsDiskFull())
}

// fillIndex adds keys of keyBytes until the store refuses one, and returns them.
func (h *harness) fillIndex(keyBytes int) (keys []string) {
	for !h.store.IsIndexFull() {
		keys = append(keys, fmt.Sprintf("{tag}%0*d", keyBytes-5, len(keys)))
		if h.store.AppendPromise(keys[len(keys)-1], 1+h.store.GetFloor(ring.HashKey("{tag}"))); len(keys)%100 == 0 {
			h.waitUntilDurable()
		}
	}
	return keys
}

func TestKeysOfAnotherLengthReuseTheIndexSpaceOfRemovedOnes(t *testing.T) {
	config := Config{SegmentBytes: 1 << 20, MemoryBytes: 6 << 20}
	for _, test := range []struct{ oldBytes, newBytes, keptStride, minPercent int }{{1000, 20, 1 << 20, 95}, {20, 100, 50, 90}, {1000, 20, 50, 95}} {
		emptyCount := len(startHarness(t, 1, config).fillIndex(test.newBytes))
		h := startHarness(t, 1, config)
		for number, key := range h.fillIndex(test.oldBytes) {
			if number%test.keptStride != 0 {
				h.store.Purge(key)
			}
		}
		h.world.RunFor(time.Second)
		require.Greater(t, len(h.fillIndex(test.newBytes)), emptyCount*test.minPercent/100, "%+v", test)
		use := h.store.GetStats().MemoryUse
		require.Less(t, use.IndexBytes+use.IndexGapBytes, config.MemoryBytes*15/16)
	}
}

func TestCompactionOfTheIndexKeepsEveryPartOfAKeysState(t *testing.T) {
	const keyCount, keptStride = 8000, 7
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20, MemoryBytes: 16 << 20})
	formatLongKey := func(number int) string { return fmt.Sprintf("%01000d", number) }
	for number := range keyCount {
		written := h.makeRecord(formatLongKey(number), record.Version{Generation: 1, Counter: 1}, 8)
		written.Owner = record.Writer{Name: fmt.Sprint("writer-", number%37), Epoch: 1}
		switch number % 4 {
		case 0:
			written.Expiry = record.Expiry{ID: 1, TTL: time.Hour}
			h.store.AppendSaved(written)
		case 1:
			h.store.AppendPending(written)
		case 2:
			if number%8 == 2 {
				h.store.AppendPromise(written.Key, 1)
			} else {
				h.store.AppendSaved(record.Record{Key: written.Key, Header: record.Header{Version: written.Version, Deleted: true}})
			}
		default:
			h.store.AppendSaved(written)
		}
	}
	for number := range keyCount {
		if number%keptStride != 0 {
			h.store.Purge(formatLongKey(number))
		}
	}
	expected, before := describeIndex(h.store), h.store.GetStats().MemoryUse
	h.world.RunFor(time.Second)
	after := h.store.GetStats().MemoryUse
	require.Less(t, after.IndexBytes+after.IndexGapBytes, before.IndexBytes+before.IndexGapBytes-3<<20)
	require.Equal(t, expected, describeIndex(h.store))
	h.checkValues()
	require.InDelta(t, time.Hour-time.Second, h.store.GetRemainingTTL(formatLongKey(196*keptStride), record.Expiry{ID: 1, TTL: time.Hour}), float64(time.Second/2))
	require.Len(t, h.store.TakePurgeable(h.store.GetPurgeCandidateCount(), func(ring.Slot) uint64 { return 1 << 62 }), keyCount/keptStride/8+1, "tombstones, and no open promise")
	require.Len(t, h.store.ListOpenPromises(ring.Span{Last: ring.SlotCount - 1}), 3*(keyCount/keptStride/8+1)-1, "promises and pending records")
}

func TestIndexThatExceedsItsLimitAtOpenHasHeadroom(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20, MemoryBytes: 4 << 20})
	h.fillIndex(100)
	h.closeStore()
	h.config.MemoryBytes /= 2
	require.NoError(t, h.openStore())
	require.ErrorIs(t, h.store.CheckSpace("new", 0), ErrIndexFull)
	copiedCount := 0
	for ; h.store.CheckHeadroom(formatKey(copiedCount), 0, true) == nil; copiedCount++ {
		h.store.AppendPromise(formatKey(copiedCount), 1)
	}
	require.InDelta(t, 200, copiedCount, 150)
}

// limitedFS refuses to open a file or a directory while maxCount files are open.
type limitedFS struct {
	*vfs.Memory
	openCount, maxCount int
}

type limitedFile struct {
	vfs.File
	fs *limitedFS
}

func (l *limitedFS) Open(path string) (vfs.File, error) {
	if l.openCount >= l.maxCount {
		return nil, syscall.EMFILE
	}
	opened, err := l.Memory.Open(path)
	l.openCount++
	return limitedFile{opened, l}, err
}

func (l *limitedFS) SyncDirectory(path string) error {
	if l.openCount >= l.maxCount {
		return syscall.EMFILE
	}
	return l.Memory.SyncDirectory(path)
}

func (f limitedFile) Close() error {
	f.fs.openCount--
	return f.File.Close()
}

func TestDescriptorLimitBoundsNeitherDataNorUptime(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 2048, CacheBytes: 1, MaxOpenFiles: 8, RetryDelay: 20 * time.Millisecond})
	h.closeStore()
	limited := &limitedFS{Memory: h.disk, maxCount: 10}
	h.process = h.world.StartProcess("node")
	h.config.Loop, h.config.FS = h.process, limited
	var err error
	h.store, err = Open(h.config)
	require.NoError(t, err)
	for number := range 200 {
		h.putValue(fmt.Sprint("key/", number), 500)
		h.waitUntilDurable()
		require.False(t, h.store.IsDiskFull())
	}
	h.checkContents()

	// Sockets take every descriptor for a while.
	limited.maxCount, h.areReadErrorsExpected = 0, true
	for number := range 30 {
		h.putValue(fmt.Sprint("key/", number), 500)
	}
	h.world.RunFor(time.Second)
	h.checkValues()
	require.ErrorIs(t, h.store.CheckSpace("new", 1), ErrDiskFull)
	require.Empty(t, h.corruptKeys)
	limited.maxCount, h.areReadErrorsExpected = 10, false
	h.waitUntilDurable()
	h.waitUntil(func() bool { return !h.store.IsDiskFull() })
	h.checkContents()
}

func TestSnapshotFailsBeforeTheMemoryIsFull(t *testing.T) {
	const memoryBytes, keyCount = 4 << 20, 10_000
	h := startHarness(t, 1, Config{SegmentBytes: 64 << 10, MemoryBytes: memoryBytes})
	snapshot := h.store.OpenSnapshot(func() {})
	for number := 0; snapshot.Check(ring.Span{}) == nil; number++ {
		require.Less(t, number, keyCount)
		h.overwriteValue(formatKey(number), 10)
	}
	require.ErrorContains(t, snapshot.Check(ring.Span{}), "memory limit")
	require.Zero(t, h.store.GetStats().SnapshotBytes)
}

func TestPastShortageDoesNotMakeTheDiskFull(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 8192})
	h.world.RunFor(time.Second)
	h.closeStore()
	h.disk.SetCapacity(h.disk.GetUsedBytes())
	h.recoverStore()
	h.world.RunFor(time.Second)
	require.Zero(t, h.store.GetStats().FreeBytes)
	h.disk.SetCapacity(0)
	for range 30 {
		h.putValue("key", 1000)
		require.False(t, h.store.IsDiskFull())
		h.waitUntilDurable()
	}
}

func TestDropSpanFreesTheIndexSpaceOfItsSlots(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20, MemoryBytes: 64 << 20})
	const floor = 7
	for range 2 {
		for number := range 5000 {
			h.store.AppendPromise(fmt.Sprint(number), floor+1)
		}
		h.store.RaiseFloor(ring.HashKey("1"), floor)
		h.store.DropSpan(ring.Span{First: 0, Last: ring.SlotCount - 1})
		// This key returns before the sweep reaches its slot.
		h.store.AppendPromise("0", floor+1)
		h.world.RunFor(time.Second)
		require.Equal(t, 1, h.store.GetSlotSummary(ring.HashKey("0")).KeyCount)
		require.EqualValues(t, floor, h.store.GetFloor(ring.HashKey("1")))
		require.Less(t, h.store.GetStats().IndexBytes, int64(10*footprint.SlotBytes))
	}
}

func TestDropSpanFreesSlotsOfPendingKeysAndDuringReplay(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 1 << 20, MemoryBytes: 64 << 20})
	const floor = 7
	for number := range 2000 {
		h.store.AppendPromise(fmt.Sprint(number), floor+1)
		appendPending(h.store, h.makeRecord(fmt.Sprint("pending/", number), record.Version{Generation: floor + 1, Counter: 1}, 1))
	}
	h.store.RaiseFloor(ring.HashKey("1"), floor)
	// The second call finds slots whose hidden cells are not yet freed.
	for range 2 {
		h.store.DropSpan(ring.Span{First: 0, Last: ring.SlotCount - 1})
	}
	for _, phase := range []string{"serving", "replay"} {
		h.world.RunFor(time.Second)
		require.EqualValues(t, floor, h.store.GetFloor(ring.HashKey("1")), phase)
		assert.Less(t, h.store.GetStats().IndexBytes, int64(10*footprint.SlotBytes), phase)
		h.closeStore()
		require.NoError(t, h.openStore())
	}
}

func TestEditsThatTheStoreAdmitsLeaveItsIndexRoomForCopies(t *testing.T) {
	edits := map[string]func(*harness, *record.Record){
		"delta":   func(h *harness, edited *record.Record) { *edited = h.makeDelta(*edited, 10) },
		"TTL":     func(_ *harness, edited *record.Record) { edited.Expiry = record.Expiry{ID: 1, TTL: time.Hour} },
		"lineage": func(_ *harness, edited *record.Record) { edited.Lineage.FormerOwners[0] = record.HashName("zone") },
	}
	isExhausted := false
	for name, edit := range edits {
		h := startHarness(t, 1, Config{SegmentBytes: 1 << 20, MemoryBytes: 4 << 20})
		var saved []record.Record
		for h.store.CheckSpace(formatKey(len(saved)), 30) == nil {
			saved = append(saved, h.makeRecord(formatKey(len(saved)), record.Version{Generation: 1, Counter: 1}, 30))
			if h.store.AppendSaved(saved[len(saved)-1]); len(saved)%500 == 0 {
				h.waitUntilDurable()
			}
		}
		for position, edited := range saved {
			edit(h, &edited)
			if edited.Version.Counter++; h.store.CheckSpace(edited.Key, len(edited.Value)) == nil {
				before := h.store.getMemoryUse().IndexBytes
				require.True(t, h.store.AppendSaved(edited))
				require.Equal(t, footprint.GetRecordIndexBytes(&edited.Header), h.store.getMemoryUse().IndexBytes-before, name)
			}
			if position%500 == 0 {
				h.waitUntilDurable()
			}
		}
		require.NotZero(t, h.store.GetDeltaLimits()&record.NoDeltas, name)
		isExhausted = isExhausted || h.store.IsIndexExhausted()
	}
	knownissue.Expect(t, "the index has no room", func(t require.TestingT) { require.False(t, isExhausted, "the index has no room") })
}

// The rule allows the retention once, and 16 segments. Each commit here is mostly padding.
func TestRetainedLogFitsInItsShareOfTheSizingRule(t *testing.T) {
	const segmentBytes, retentionBytes = 64 << 10, 16 * 64 << 10
	h := startHarness(t, 1, Config{SegmentBytes: segmentBytes, LogRetentionBytes: retentionBytes})
	h.disk.SetCapacity(retentionBytes + 16*segmentBytes)
	for count := range 10_000 {
		require.False(t, h.store.IsDiskFull(), "write %d", count)
		h.overwriteValue("key", 1)
		h.waitUntilDurable()
	}
}

func TestLargeDeltasAreLimitedOnceTheyTakeTheirShareOfTheDisk(t *testing.T) {
	const diskBytes, deltaBytes = 4 << 20, 2000
	h := startHarness(t, 1, Config{SegmentBytes: 64 << 10})
	h.disk.SetCapacity(diskBytes)
	h.world.RunFor(2 * time.Second)
	keyCount := 0
	for ; h.store.GetDeltaLimits() == 0; keyCount++ {
		h.store.AppendSaved(h.makeDelta(h.makeRecord(formatKey(keyCount), record.Version{Generation: 1, Counter: 1}, 2*deltaBytes), deltaBytes))
		h.waitUntilDurable()
	}
	require.InEpsilon(t, diskBytes/largeDeltaDiskDivisor, keyCount*deltaBytes, 0.1)
	require.Equal(t, record.NoLargeDeltas, h.store.GetDeltaLimits())
}

func TestGarbageCountsAsRoomForFurtherValues(t *testing.T) {
	const segmentBytes, diskBytes = 64 << 10, 8 << 20
	h := startHarness(t, 1, Config{SegmentBytes: segmentBytes, LogRetentionBytes: 16 * segmentBytes})
	h.disk.SetCapacity(diskBytes)
	for count := range 4000 {
		h.overwriteValue(formatKey(count*count%701), 8000)
		h.waitUntilDurable()
	}
	h.world.RunFor(time.Minute)
	stats := h.store.GetStats()
	require.Less(t, stats.LiveBytes+stats.FreeBytes, int64(diskBytes-16*segmentBytes))
	require.InDelta(t, diskBytes-12*segmentBytes, stats.LiveBytes+stats.FreeBytes+h.store.GetReclaimableBytes(), 2*segmentBytes)
}

// A move of such a value logs more than its bytes.
// countWritesUntilFull overwrites small values on a disk of the sizing rule, and pauses for pause after each 200. It returns -1 if the disk never fills.
func countWritesUntilFull(t *testing.T, pause time.Duration) int {
	const segmentBytes, keyCount, keyBytes, valueBytes = 64 << 10, 12_000, 30, 40
	h := startHarness(t, 1, Config{SegmentBytes: segmentBytes, LogRetentionBytes: segmentBytes})
	h.disk.SetCapacity(keyCount*3/4*(2*valueBytes+160+4*keyBytes) + 17*segmentBytes)
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 8 * keyCount {
		number := count
		if count >= keyCount {
			number = random.IntN(keyCount)
		}
		if h.store.IsDiskFull() {
			return count
		}
		if h.overwriteValue(fmt.Sprintf("%0*d", keyBytes, number), valueBytes); count%200 == 0 {
			h.waitUntilDurable()
			h.world.RunFor(pause)
		}
	}
	return -1
}

func TestOverwritesOfSmallValuesFitADiskOfTheSizingRule(t *testing.T) {
	require.Equal(t, -1, countWritesUntilFull(t, 20*time.Millisecond), "the write that fills the disk")
}

func TestOverwritesThatOutpaceTheCleanerFitADiskOfTheSizingRule(t *testing.T) {
	writeCount := countWritesUntilFull(t, 0)
	knownissue.Expect(t, "fills the disk", func(t require.TestingT) { require.Equal(t, -1, writeCount, "the write that fills the disk") })
}
