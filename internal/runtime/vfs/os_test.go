package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func checkPrivate(t *testing.T, path string) bool {
	file, err := OpenPrivateFile(path, false)
	require.NoError(t, err)
	defer file.Close()
	isPrivate, err := IsPrivate(file)
	require.NoError(t, err)
	return isPrivate
}

func TestReplaceFileLeavesOnePrivateFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "secret")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
	require.NoError(t, os.Chmod(path, 0o644))
	require.False(t, checkPrivate(t, path))

	require.NoError(t, ReplaceFile(path, []byte("new")))
	require.True(t, checkPrivate(t, path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))

	require.NoError(t, os.MkdirAll(filepath.Join(directory, "parent", "child"), directoryMode))
	require.Error(t, ReplaceFile(filepath.Join(directory, "parent"), nil))
	names, err := OS{}.List(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"secret"}, names)

	_, err = OpenPrivateFile(path, true)
	require.ErrorIs(t, err, os.ErrExist)
	require.NoError(t, os.Link(path, path+"-link"))
	require.False(t, checkPrivate(t, path))
}
