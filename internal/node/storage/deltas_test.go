package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// addAnchor makes the value of drawn a delta, which the store never decodes, from the anchor that previous offers.
func (h *harness) addAnchor(drawn record.Record, previous record.Header) record.Record {
	anchor := previous.GetOfferedAnchor()
	if anchor.Length == 0 || anchor.Version.Compare(drawn.Version) > 0 {
		return drawn
	}
	drawn.Anchor, drawn.Compressed = anchor, previous.Compressed
	drawn.Value = slices.Concat(h.values[previous.Checksum][:anchor.Length], drawn.Value)
	drawn.ValueLength, drawn.Checksum = uint32(len(drawn.Value)), record.ComputeChecksum(drawn.Value)
	h.values[drawn.Checksum] = drawn.Value
	return drawn
}

// makeDelta returns the version after previous, as a delta of deltaBytes.
func (h *harness) makeDelta(previous record.Record, deltaBytes int) record.Record {
	return h.addAnchor(h.makeRecord(previous.Key, record.Version{Generation: 1, Counter: previous.Version.Counter + 1}, deltaBytes), previous.Header)
}

// runWithCheckedAnchor runs task with whole without its anchor, once the store has read that.
func (h *harness) runWithCheckedAnchor(whole record.Record, task func(delta record.Record)) {
	delta, isDone := recordtest.OmitAnchor(whole), false
	h.store.NewAnchorChecker(false).AddTask(slices.Values([]*record.Record{&delta}), func(bool) {
		task(delta)
		isDone = true
	})
	require.True(h.t, h.world.RunUntil(time.Minute, func() bool { return isDone }))
}

func (h *harness) canOmitAnchor(whole record.Record) (hasAllBytes bool) {
	h.runWithCheckedAnchor(whole, func(delta record.Record) { hasAllBytes = h.store.HasAllBytes(&delta) })
	return hasAllBytes
}

// omitAnchorIfHeld needs no read, since the random workload corrupts nothing.
func (h *harness) omitAnchorIfHeld(whole record.Record) record.Record {
	var lookup Lookup
	h.store.LookUp(0, whole.Key, &lookup)
	anchor, isHeld := lookup.State.FindAnchor(&whole.Header)
	if !whole.IsDelta() || !isHeld {
		return whole
	}
	h.store.intactAnchors = map[Location]bool{anchor.Location: true}
	return recordtest.OmitAnchor(whole)
}

// appendDelta adds the version after previous as a pending record, without its anchor.
func (h *harness) appendDelta(previous record.Record, deltaBytes int) record.Record {
	added := h.makeDelta(previous, deltaBytes)
	h.runWithCheckedAnchor(added, func(delta record.Record) {
		require.Equal(h.t, h.forkModel().appendPending(added.Key, added.Header), h.store.AppendPending(delta))
	})
	return added
}

func (h *harness) saveDelta(previous record.Record, deltaBytes int) record.Record {
	added := h.appendDelta(previous, deltaBytes)
	require.Equal(h.t, h.forkModel().markSaved(added.Key, added.Version), h.store.MarkSavedAt(0, added.Key, added.Version))
	return added
}

// checkLiveBytes compares the segments' counts with the distinct locations in the index.
func (h *harness) checkLiveBytes() {
	lengths, totalBytes, deltaBytes := map[Location]uint32{}, int64(0), int64(0)
	h.store.index.ScanCells(func(id index.CellID) {
		var state index.State
		if h.store.index.LoadState(id, &state); state.Saved.IsDelta() {
			deltaBytes += int64(state.Saved.ValueLength - state.Saved.Anchor.Length)
		}
		for position := range state.GetRecordCount() {
			header, value := state.GetHeader(position), state.GetValue(position)
			lengths[value.AnchorLocation], lengths[value.Location] = header.Anchor.Length, header.ValueLength-header.Anchor.Length
		}
	})
	for _, length := range lengths {
		totalBytes += int64(length)
	}
	require.Equal(h.t, totalBytes, h.store.GetStats().LiveBytes)
	_, countedBytes := h.store.index.GetDeltaBytes()
	require.Equal(h.t, deltaBytes, countedBytes)
}

func TestRandomDeltasAndCrashesMatchModel(t *testing.T) {
	var movedBytes int64
	for seed := range testutil.GetSeedCount(30) {
		h := startHarness(t, seed, getSmallConfig(seed))
		h.hasDeltas = true
		for range 8 {
			h.runWorkload(1 + h.random.IntN(400))
			h.checkContents()
			h.checkLiveBytes()
			h.readChunks(h.store.StartFileScan(index.AllSlots, 0, FilePosition{}), 1000)
			require.Empty(t, h.scrubAll(), "seed %d", seed)
			movedBytes += h.store.GetStats().MovedBytes
			h.runWorkload(h.random.IntN(10))
			h.killProcess(h.random.IntN(3) == 0, h.random.Uint64N(8))
			h.recoverStore()
			h.checkLiveBytes()
		}
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.Positive(t, movedBytes)
}

func TestDeltasShareTheirAnchorThroughCleaningAndRestarts(t *testing.T) {
	const anchorBytes, deltaBytes = 1000, 100
	h := startHarness(t, 1, Config{SegmentBytes: 4096, LogRetentionBytes: 3000, CacheBytes: 1})
	newest := h.putValue("key", anchorBytes)
	for range 3 {
		for range 100 {
			newest = h.saveDelta(newest, deltaBytes)
			h.waitUntilDurable()
		}
		require.EqualValues(t, anchorBytes+deltaBytes, h.store.GetStats().LiveBytes)
		require.Positive(t, h.store.GetStats().RecycledSegmentCount)
		h.killProcess(false, 0)
		h.recoverStore()
	}
	require.EqualValues(t, anchorBytes+deltaBytes, h.store.GetLiveBytes(ring.Span{Last: ring.SlotCount - 1}))
}

func TestAnchorMustMatchInEveryField(t *testing.T) {
	h := startHarness(t, 1, Config{})
	h.putValue("key", 10)
	next := h.makeDelta(h.putValue("key", 200), 20)
	require.True(t, h.canOmitAnchor(next))
	for name, change := range map[string]func(*record.Record){
		"key":         func(r *record.Record) { r.Key = "other" },
		"version":     func(r *record.Record) { r.Anchor.Version.Counter-- },
		"length":      func(r *record.Record) { r.Anchor.Length-- },
		"checksum":    func(r *record.Record) { r.Anchor.Checksum++ },
		"compression": func(r *record.Record) { r.Compressed = true },
	} {
		changed := next
		change(&changed)
		require.False(t, h.canOmitAnchor(changed), "another %s", name)
	}
}

func TestCorruptAnchorIsRepairedForAllItsRecordsAndTakesNoNewDelta(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 4096, CacheBytes: 1})
	anchor := h.putValue("corrupt", 200)
	pending := h.appendDelta(anchor, 20)
	for number := range 100 {
		h.putValue(fmt.Sprint("key/", number), 200)
	}
	h.waitUntilDurable()
	h.corruptValue("corrupt")
	require.Equal(t, []string{"corrupt"}, h.scrubAll())
	require.False(t, h.canOmitAnchor(h.makeDelta(pending, 20)))

	h.store.Repair(pending)
	h.waitUntilDurable()
	require.Empty(t, h.scrubAll())
	require.True(t, h.canOmitAnchor(h.makeDelta(pending, 20)))
	h.checkLiveBytes()
	h.killProcess(false, 0)
	h.recoverStore()
}

func TestAnchorFromTheDiskIsCachedForLaterDeltas(t *testing.T) {
	h := startHarness(t, 1, Config{})
	newest := h.saveDelta(h.putValue("key", 200), 20)
	h.closeStore()
	h.recoverStore()
	missCount := h.store.GetStats().CacheMissCount
	require.EqualValues(t, 2, missCount)
	h.saveDelta(newest, 20)
	h.checkValues()
	require.Equal(t, missCount, h.store.GetStats().CacheMissCount)
}

func TestDeltaNeedsAnAnchorThatWasJustReadFromTheDisk(t *testing.T) {
	h := startHarness(t, 1, Config{})
	next := h.makeDelta(h.putValue("key", 200), 20)
	require.True(t, h.store.HasAllBytes(new(recordtest.OmitAnchor(next))), "the anchor has yet to be written")
	h.waitUntilDurable()
	require.False(t, h.store.HasAllBytes(new(recordtest.OmitAnchor(next))))
	require.True(t, h.canOmitAnchor(next))

	// The end of the log still has the intact anchor in memory.
	h.corruptValue("key")
	require.False(t, h.canOmitAnchor(next))
	require.Equal(t, []string{"key"}, h.corruptKeys)
}
