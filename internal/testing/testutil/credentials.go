package testutil

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// ConcatenateFiles atomically replaces the file at path by a private one with the contents of sourcePaths, which may include path.
func ConcatenateFiles(t *testing.T, path string, sourcePaths ...string) {
	t.Helper()
	var content []byte
	for _, sourcePath := range sourcePaths {
		part, err := os.ReadFile(sourcePath)
		require.NoError(t, err)
		content = append(content, part...)
	}
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path))
	require.NoError(t, os.WriteFile(temporaryPath, content, 0o600))
	require.NoError(t, os.Rename(temporaryPath, path))
}
