package writers

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressFileSurvivesATornAppend(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state", "addresses")
	var file addressFile
	reloadFile := func() []string {
		require.NoError(t, file.load(path))
		return slices.Sorted(maps.Keys(file.addresses))
	}
	require.Empty(t, reloadFile())
	require.NoError(t, file.add([]string{"{a}\n"}))
	require.NoError(t, file.add([]string{"{a}\n", "{b}"}))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(contents, "7b6"...), 0o600))
	require.Equal(t, []string{"{a}\n", "{b}"}, reloadFile())
	require.NoError(t, file.add([]string{"{c}"}))
	require.Equal(t, []string{"{a}\n", "{b}", "{c}"}, reloadFile())

	require.NoError(t, os.WriteFile(path, []byte("x\n"), 0o600))
	require.ErrorContains(t, file.load(path), "damaged")
	require.NoError(t, file.load(filepath.Join(path, "below a file")))
	require.Error(t, file.add([]string{"{a}"}))
}
