//go:build unix

package vfs

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMakeDirectorySyncsAncestorsOfExistingDirectory(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(root+"/a/b", directoryMode))
	require.NoError(t, os.Symlink(root+"/a/b", root+"/link"))
	var syncedPaths []string
	require.NoError(t, MakeDirectory(root+"/link", func(path string) error {
		syncedPaths = append(syncedPaths, path)
		return syscall.EACCES
	}))
	require.Subset(t, syncedPaths, []string{root + "/a", root, "/"})
	require.ErrorIs(t, MakeDirectory(root+"/link", func(string) error { return syscall.EIO }), syscall.EIO)
}

func TestCloseReleasesLockThatAForkShares(t *testing.T) {
	path := t.TempDir() + "/lock"
	lock, err := OS{}.Lock(path)
	require.NoError(t, err)
	duplicate, err := syscall.Dup(int(lock.(fileLock).file.Fd()))
	require.NoError(t, err)
	defer syscall.Close(duplicate)
	require.NoError(t, lock.Close())
	lock, err = OS{}.Lock(path)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

func TestReadOfTruncatedFileUsesAlignedOffsets(t *testing.T) {
	contents, buffer := makeBlocks(OS{}, 1, 2)[:osBlockBytes+100], makeBlocks(OS{}, 0xee, 3)
	require.NoError(t, readBlocks(buffer, 0, func(buffer []byte, offset int64) (int, error) {
		if offset%osBlockBytes != 0 {
			return 0, syscall.EINVAL
		}
		return copy(buffer[:osBlockBytes], contents[offset:]), nil
	}))
	require.Equal(t, append(contents, make([]byte, 2*osBlockBytes-100)...), buffer)
}
