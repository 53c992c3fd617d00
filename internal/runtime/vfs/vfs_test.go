package vfs

import (
	"bytes"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeBlocks(fs FS, fill byte, blockCount int) []byte {
	buffer := NewBuffer(blockCount*fs.GetBlockBytes(), fs.GetBlockBytes())
	for index := range buffer {
		buffer[index] = fill
	}
	return buffer
}

func openFile(t *testing.T, fs FS, path string) File {
	file, err := fs.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func readFileBlocks(t *testing.T, fs FS, path string, blockCount int) []byte {
	buffer := makeBlocks(fs, 0xee, blockCount)
	require.NoError(t, openFile(t, fs, path).ReadAt(buffer, 0))
	return buffer
}

func TestImplementationsAgree(t *testing.T) {
	for name, fs := range map[string]FS{"os": OS{}, "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory, blockBytes := filepath.Join(t.TempDir(), "a", "b"), int64(fs.GetBlockBytes())
			require.NoError(t, fs.MakeDirectory(directory))
			file := openFile(t, fs, directory+"/old")
			require.NoError(t, file.Allocate(3*blockBytes))
			require.NoError(t, file.WriteAt(makeBlocks(fs, 1, 1), 0))
			require.NoError(t, fs.Rename(directory+"/old", directory+"/new"))
			require.NoError(t, file.WriteDurableAt(makeBlocks(fs, 2, 1), blockBytes))
			require.NoError(t, file.Allocate(blockBytes))
			require.NoError(t, file.Sync())
			size, err := file.GetSize()
			require.NoError(t, err)
			require.Equal(t, 3*blockBytes, size)
			expected := bytes.Join([][]byte{makeBlocks(fs, 1, 1), makeBlocks(fs, 2, 1), makeBlocks(fs, 0, 2)}, nil)
			require.Equal(t, expected, readFileBlocks(t, fs, directory+"/new", 4))

			openFile(t, fs, directory+"/removed")
			require.NoError(t, fs.Remove(directory+"/removed"))
			require.NoError(t, fs.SyncDirectory(directory))
			names, err := fs.List(directory)
			require.NoError(t, err)
			require.Equal(t, []string{"new"}, names)
			freeBytes, err := fs.GetFreeBytes(directory)
			require.NoError(t, err)
			require.Positive(t, freeBytes)

			require.NoError(t, fs.MakeDirectory(directory+"/unused"))
			for range 2 {
				lock, err := fs.Lock(directory + "/unused/lock")
				require.NoError(t, err)
				_, err = fs.Lock(directory + "/unused/lock")
				require.ErrorIs(t, err, ErrLocked)
				require.NoError(t, lock.Close())
			}
		})
	}
}

func TestCrashKeepsSyncedDataAndDropsOrTearsTheRest(t *testing.T) {
	original := NewMemory()
	file := openFile(t, original, "d/file")
	require.NoError(t, file.WriteDurableAt(makeBlocks(original, 1, 5), 0))
	require.NoError(t, original.SyncDirectory("d"))
	require.NoError(t, file.WriteAt(makeBlocks(original, 2, 4), memoryBlockBytes))
	openFile(t, original, "d/unsynced")

	outcomes, fileCounts := map[string]bool{}, map[int]bool{}
	for seed := range uint64(50) {
		fs, replay := original.Clone(), original.Clone()
		fs.Crash(seed)
		replay.Crash(seed)
		contents := readFileBlocks(t, fs, "d/file", 5)
		require.Equal(t, contents, readFileBlocks(t, replay, "d/file", 5))
		require.Equal(t, makeBlocks(fs, 1, 1), contents[:memoryBlockBytes])
		names, err := fs.List("d")
		require.NoError(t, err)
		if seed == 0 {
			require.Equal(t, makeBlocks(fs, 1, 5), contents)
			require.Equal(t, []string{"file"}, names)
		}
		outcomes[string(contents)], fileCounts[len(names)] = true, true
	}
	require.Greater(t, len(outcomes), 2)
	require.Len(t, fileCounts, 2)

	original.KillProcess()
	require.Error(t, file.Sync())
	require.Equal(t, makeBlocks(original, 2, 4), readFileBlocks(t, original, "d/file", 5)[memoryBlockBytes:])
}

func TestMemoryInjectsFaults(t *testing.T) {
	fs := NewMemory()
	file := openFile(t, fs, "d/file")
	require.ErrorIs(t, file.WriteAt(make([]byte, 1), 0), syscall.EINVAL)

	fs.SetCapacity(memoryBlockBytes)
	require.NoError(t, file.WriteDurableAt(makeBlocks(fs, 1, 1), 0))
	require.True(t, IsNoSpace(file.Allocate(2*memoryBlockBytes)))
	require.EqualValues(t, memoryBlockBytes, fs.GetUsedBytes())

	fs.SetFault(func(Operation, string) error { return syscall.EIO })
	require.ErrorIs(t, file.WriteAt(makeBlocks(fs, 2, 1), 0), syscall.EIO)
	fs.SetFault(nil)

	path, offset := fs.CorruptByte(1)
	expected := makeBlocks(fs, 1, 1)
	expected[offset] ^= 0xff
	require.Equal(t, expected, readFileBlocks(t, fs, path, 1))
}
