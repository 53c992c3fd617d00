package storage

import (
	"encoding/binary"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// editFormatCopies calls edit with each copy of the format header.
func (h *harness) editFormatCopies(edit func(copyIndex int, header []byte)) {
	for copyIndex := range 2 {
		h.editBlock("format", int64(copyIndex*h.disk.GetBlockBytes()), func(header []byte) { edit(copyIndex, header) })
	}
}

// requireFormatVersion checks both copies of the header of a stopped store.
func (h *harness) requireFormatVersion(expected int) {
	h.editFormatCopies(func(_ int, header []byte) {
		require.EqualValues(h.t, expected, header[8])
		require.Equal(h.t, xxh3.Hash(header[:24]), binary.LittleEndian.Uint64(header[24:]))
	})
}

func TestFormatIsUpgradedBeforeTheFirstLineageIsStored(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		h := startHarness(t, 1, getSmallConfig(1))
		h.putValue("key", 10)
		h.closeStore()
		h.requireFormatVersion(2)
		require.NoError(t, h.openStore())
		released := h.makeRecord("key", record.Version{Generation: 2, Counter: 1}, 10)
		if released.Lineage.Author = 7; isPending {
			h.store.AppendPending(released)
		} else {
			h.store.AppendSaved(released)
		}
		isDurable := false
		h.store.Sync(func() { isDurable = true })
		h.waitUntil(func() bool { return isDurable })
		h.killProcess(false, 0)
		h.requireFormatVersion(3)
	}
}

// The fixtures of internal/testing/compatibility test the files of earlier versions. This tests the change from version 1 to 2, and then to 3.
func TestUpgradeFromVersion1SurvivesCrashAtEachOperation(t *testing.T) {
	original := startHarness(t, 1, getSmallConfig(1))
	original.runWorkload(60)
	original.closeStore()
	for invalidCopy := -1; invalidCopy < 2; invalidCopy++ {
		for number, isComplete := 1, false; !isComplete; number++ {
			for crashSeed := range uint64(24) {
				h := newHarness(t, 1, getSmallConfig(1))
				h.disk, h.snapshots, h.values = original.disk.Clone(), original.snapshots, original.values
				h.editFormatCopies(func(copyIndex int, header []byte) {
					if header[8] = 1; copyIndex != invalidCopy {
						binary.LittleEndian.PutUint64(header[24:], xxh3.Hash(header[:24]))
					}
				})
				count := 0
				h.disk.SetFault(func(_ vfs.Operation, path string) error {
					if strings.HasSuffix(path, "format") {
						count++
					}
					if count >= number {
						return syscall.EIO
					}
					return nil
				})
				if h.openStore() == nil {
					h.store.UpgradeFormat()
					isComplete = h.store.Close() == nil
				}
				h.killProcess(crashSeed == 1, crashSeed)
				h.recoverStore()
				h.store.UpgradeFormat()
				h.closeStore()
				h.requireFormatVersion(3)
			}
		}
	}
}
