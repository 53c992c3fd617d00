package storage

import (
	"encoding/binary"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// editFormatCopies calls edit with each copy of the format header.
func (h *harness) editFormatCopies(edit func(copyIndex int, header []byte)) {
	for copyIndex := range 2 {
		h.editBlock("format", int64(copyIndex*h.disk.GetBlockBytes()), func(header []byte) { edit(copyIndex, header) })
	}
}

// The fixtures of internal/testing/compatibility test the files of version 1. This tests the change of the version.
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
				isComplete = h.openStore() == nil
				h.killProcess(crashSeed == 1, crashSeed)
				h.recoverStore()
				h.killProcess(false, 0)
				h.editFormatCopies(func(_ int, header []byte) {
					require.EqualValues(t, 2, header[8])
					require.Equal(t, xxh3.Hash(header[:24]), binary.LittleEndian.Uint64(header[24:]))
				})
			}
		}
	}
}
