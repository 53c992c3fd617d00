package security

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGenerateClusterSyncsItsDirectories(t *testing.T) {
	var syncedPaths []string
	original := syncDirectory
	t.Cleanup(func() { syncDirectory = original })
	syncDirectory = func(directory string) error {
		syncedPaths = append(syncedPaths, directory)
		return original(directory)
	}
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	directory := filepath.Join(root, "a", "b")
	_, err = GenerateCluster(directory, IssueOptions{})
	require.NoError(t, err)
	require.Subset(t, syncedPaths, []string{root, filepath.Dir(directory), directory})
}

func TestReadPrivateFileRefusesUTF16(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	for _, content := range []string{"\xff\xfep\x00w\x00\r\x00\n\x00", "\xfe\xff\x00p\x00w"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := ReadPrivateFile(path)
		require.ErrorContains(t, err, "UTF-16", "content %q", content)
	}
}
