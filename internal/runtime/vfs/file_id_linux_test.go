package vfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRecreatedFileHasAnotherID(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, filepath.Dir(path), 0, unix.STATX_BTIME, &status))
	if status.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system records no birth time")
	}
	var ids [2]FileID
	for index := range ids {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		var err error
		ids[index], err = OS{}.GetFileID(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		// File times advance with the kernel's tick.
		require.Eventually(t, func() bool {
			var tickTime unix.Timespec
			return unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &tickTime) == nil && tickTime.Nano() > ids[index].birthNanoseconds
		}, time.Minute, time.Millisecond)
	}
	// ext4 may give the second file the inode number of the first.
	ids[1].inode = ids[0].inode
	require.NotEqual(t, ids[0], ids[1])
	_, err := OS{}.GetFileID(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
