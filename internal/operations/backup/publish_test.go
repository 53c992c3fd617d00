package backup

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func createPartialFile(t *testing.T) (file *os.File, path string) {
	path = filepath.Join(t.TempDir(), "backup")
	file, err := os.Create(path + PartialSuffix)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file, path
}

func TestFailedSyncLeavesNothingToResume(t *testing.T) {
	file, path := createPartialFile(t)
	require.ErrorIs(t, publishFile(file, path, func() error { return syscall.EIO }), syscall.EIO)
	require.NoFileExists(t, path)
	require.NoFileExists(t, path+PartialSuffix)
}

func TestLockRefusesFilePublishedSinceItWasOpened(t *testing.T) {
	file, path := createPartialFile(t)
	require.NoError(t, os.Rename(file.Name(), path))
	require.Error(t, lockFile(file))
	require.NoError(t, os.WriteFile(file.Name(), nil, 0o600))
	require.Error(t, lockFile(file))
}

func TestFailedPeriodicSyncIsReported(t *testing.T) {
	writer := syncingWriter{output: io.Discard, syncFile: func() error { return syscall.EIO }}
	_, err := writer.Write(make([]byte, syncIntervalBytes-1))
	require.NoError(t, err)
	_, err = writer.Write([]byte{0})
	require.ErrorIs(t, err, errSyncFailed)
}
