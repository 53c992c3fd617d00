package vfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// ext4 gives the second file the inode number of the first.
func TestRecreatedFileHasAnotherID(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	var ids [2]FileID
	for index := range ids {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		var err error
		ids[index], err = OS{}.GetFileID(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		// File times advance with the kernel's tick.
		time.Sleep(20 * time.Millisecond)
	}
	require.NotEqual(t, ids[0], ids[1])
	_, err := OS{}.GetFileID(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
