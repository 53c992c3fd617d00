package testutil

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// RequirePrograms skips the test unless each of names is an executable. If $CI is set, it fails the test instead.
// With -short, it always skips the test.
func RequirePrograms(t testing.TB, names ...string) {
	t.Helper()
	SkipIfShort(t, strings.Join(names, ", "))
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			endTest := t.Skipf
			if os.Getenv("CI") != "" {
				endTest = t.Fatalf
			}
			endTest("%s is not installed; .ci/run installs it", name)
		}
	}
}

// TrackSources makes the cached result of the test depend on the source tree at rootDirectory.
// "go test" records the directories that the test process reads, but nothing that its child processes read.
func TrackSources(t testing.TB, rootDirectory string) {
	t.Helper()
	require.NoError(t, fs.WalkDir(os.DirFS(filepath.Clean(rootDirectory)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "dist"}, path) {
			return fs.SkipDir
		}
		return err
	}))
}
