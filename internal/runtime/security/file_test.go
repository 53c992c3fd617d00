package security

import (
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
