package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/node/storage/datadir"
	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// editBlock changes the block at offset of a file in the data directory.
func (h *harness) editBlock(name string, offset int64, edit func(fromOffset []byte)) {
	blockBytes := int64(h.disk.GetBlockBytes())
	target, err := h.disk.Open("data/" + name)
	require.NoError(h.t, err)
	block, start := make([]byte, blockBytes), offset/blockBytes*blockBytes
	require.NoError(h.t, target.ReadAt(block, start))
	edit(block[offset-start:])
	require.NoError(h.t, target.WriteDurableAt(block, start))
}

func (h *harness) corruptValue(key string) {
	var lookup index.Lookup
	h.store.index.FindKey(key, &lookup)
	target := lookup.State.SavedValue.Location
	h.editBlock(target.GetSegmentID().GetName(), target.GetOffset(), func(data []byte) { data[0] ^= 1 })
}

// corruptOperationsAfter requires that the value of key is the last of its commit.
func (h *harness) corruptOperationsAfter(key string) {
	var lookup index.Lookup
	h.store.index.FindKey(key, &lookup)
	target := lookup.State.SavedValue.Location
	h.editBlock(target.GetSegmentID().GetName(), target.GetOffset()+int64(lookup.State.Saved.ValueLength), func(data []byte) { data[0] ^= 1 })
}

func (h *harness) runScrub() (result ScrubResult) {
	isDone := false
	h.store.Scrub(index.AllSlots, func(found ScrubResult) { result, isDone = found, true })
	h.waitUntil(func() bool { return isDone })
	return result
}

func (h *harness) scrubAll() (corruptKeys []string) { return h.runScrub().CorruptKeys }

// checkSalvage opens a store whose files were altered. It must report damage or
// hold exactly the expected state, return no wrong value, and stay usable.
func (h *harness) checkSalvage() (isDamaged bool) {
	require.NoError(h.t, h.openStore())
	isDamaged, h.areReadErrorsExpected = h.store.IsDamaged(), true
	if !isDamaged {
		require.Equal(h.t, h.getModel().String(), extractModel(h.store).String())
	}
	h.checkValues()
	for _, key := range h.scrubAll() {
		h.store.Drop(key)
	}
	h.store.ClearDamage()
	h.world.RunFor(time.Second)
	salvaged := extractModel(h.store)
	h.store.ScanEntries(0, 1<<62, index.AllSlots, func(entry uint64, key string) bool {
		salvaged.entryKeys[entry-1] = strings.Clone(key)
		return true
	})
	h.snapshots = []*model{salvaged}
	h.runWorkload(60)
	h.closeStore()
	h.recoverStore()
	return isDamaged
}

func TestCorruptByteIsDetectedOrHarmless(t *testing.T) {
	damagedCount := 0
	for seed := range testutil.GetSeedCount(400) {
		h := startHarness(t, seed, getSmallConfig(seed))
		h.runWorkload(20 + h.random.IntN(300))
		h.closeStore()
		h.disk.CorruptByte(seed)
		if h.checkSalvage() {
			damagedCount++
		}
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.Positive(t, damagedCount)
}

func TestMissingFileIsDetectedOrHarmless(t *testing.T) {
	for fileIndex, damagedCount := 0, 0; ; fileIndex++ {
		h := startHarness(t, 0, getSmallConfig(0))
		h.runWorkload(400)
		h.closeStore()
		names, err := h.disk.List("data")
		require.NoError(t, err)
		// The loss of the last log segment is a rollback, which only other nodes can detect.
		names = slices.DeleteFunc(names, func(name string) bool { return name == "format" || name == h.store.log.GetActive().ID.GetName() })
		if fileIndex == len(names) {
			require.Greater(t, damagedCount, 2)
			return
		}
		require.NoError(t, h.disk.Remove("data/"+names[fileIndex]))
		if h.checkSalvage() {
			damagedCount++
		}
	}
}

func TestCorruptValueInTheLastSegmentCostsOneKeyUnlessItMayBeTorn(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 64 << 10})
	for _, key := range []string{"before", "corrupt", "after", "torn"} {
		h.putValue(key, 100)
		h.waitUntilDurable()
	}
	h.corruptValue("corrupt")
	h.corruptValue("torn")
	for range 2 {
		h.killProcess(false, 0)
		require.NoError(t, h.openStore())
		require.False(t, h.store.IsDamaged())
		require.ElementsMatch(t, []string{"before", "corrupt", "after"}, slices.Collect(maps.Keys(extractModel(h.store).states)))
	}
	require.Equal(t, []string{"corrupt"}, h.scrubAll())
}

func TestDamageSurvivesRestartsUntilCleared(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 8192})
	for _, key := range []string{"before", "lost", "after"} {
		h.putValue(key, 100)
		h.waitUntilDurable()
	}
	oldPosition := h.store.GetHead()
	h.corruptOperationsAfter("lost")
	for _, runTime := range []time.Duration{0, time.Second, time.Second} {
		h.killProcess(false, 0)
		require.NoError(t, h.openStore())
		require.True(t, h.store.IsDamaged())
		require.ErrorIs(t, h.store.CheckPosition(oldPosition), ErrUnknownPosition)
		require.Len(t, extractModel(h.store).states, 2)
		h.world.RunFor(runTime)
	}
	h.store.ClearDamage()
	h.closeStore()
	require.NoError(t, h.openStore())
	require.False(t, h.store.IsDamaged())
}

func TestScrubFindsCorruptValueAndRepairReplacesIt(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 4096, CacheBytes: 1, ScrubInterval: 10 * time.Second})
	intact := h.putValue("corrupt", 200)
	for index := range 100 {
		h.putValue(fmt.Sprint("key/", index), 200)
	}
	h.waitUntilDurable()
	require.Empty(t, h.scrubAll())
	h.corruptValue("corrupt")
	h.waitUntil(func() bool { return len(h.corruptKeys) > 0 })
	require.Equal(t, []string{"corrupt"}, h.corruptKeys, "background scrub")
	require.Equal(t, []string{"corrupt"}, h.scrubAll())

	var failures []error
	h.store.ReadValues([]record.Record{{Key: "corrupt", Header: intact.Header}, {Key: "absent", Header: intact.Header}},
		func(errors []error) { failures = errors })
	h.waitUntil(func() bool { return failures != nil })
	require.ErrorIs(t, failures[0], ErrCorrupt)
	require.ErrorIs(t, failures[1], ErrNotHeld)

	h.store.Repair(h.makeRecord("corrupt", intact.Version, 200))
	require.Equal(t, []string{"corrupt"}, h.scrubAll(), "repair with another value")
	h.store.Repair(intact)
	h.waitUntilDurable()
	require.Empty(t, h.scrubAll())
	h.killProcess(false, 0)
	h.recoverStore()
}

func TestOpenRefusesUnknownFormat(t *testing.T) {
	edits := map[string]func(*harness){
		"version 4": func(h *harness) {
			h.editBlock("format", 0, func(block []byte) {
				block[8] = 4
				binary.LittleEndian.PutUint64(block[24:], xxh3.Hash(block[:24]))
			})
		},
		"no valid header": func(h *harness) {
			for copyIndex := range 2 {
				h.editBlock("format", int64(copyIndex*h.disk.GetBlockBytes()), func(block []byte) { clear(block) })
			}
		},
		"is missing": func(h *harness) { require.NoError(t, h.disk.Remove("data/"+"format")) },
	}
	for message, edit := range edits {
		h := startHarness(t, 1, getSmallConfig(1))
		h.closeStore()
		edit(h)
		err := h.openStore()
		require.ErrorIs(t, err, datadir.ErrFormat)
		require.ErrorContains(t, err, message)
	}
}

// FuzzRecovery overwrites part of a file with arbitrary bytes.
func FuzzRecovery(f *testing.F) {
	f.Add(uint8(0), uint16(130), (&wal.Operation{Kind: wal.OperationRemove, Name: "key/1"}).AppendTo(nil))
	f.Add(uint8(9), uint16(0), []byte(strings.Repeat("\xff", 300)))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, data []byte) {
		h := startHarness(t, 0, getSmallConfig(0))
		h.runWorkload(150)
		h.closeStore()
		names, err := h.disk.List("data")
		require.NoError(t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return name == "format" || name == h.store.log.GetActive().ID.GetName() })
		target, err := h.disk.Open("data/" + names[int(fileIndex)%len(names)])
		require.NoError(t, err)
		blockBytes := int64(h.disk.GetBlockBytes())
		contents := vfs.NewBuffer(int(h.config.SegmentBytes), int(blockBytes))
		require.NoError(t, target.ReadAt(contents, 0))
		copy(contents[int(offset)%len(contents):], data)
		require.NoError(t, target.WriteDurableAt(contents, 0))
		h.checkSalvage()
	})
}
