package writers

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockFileKeepsAnyKeyAndSkipsOutdatedLines(t *testing.T) {
	path, logger, now := filepath.Join(t.TempDir(), "blocks"), slog.New(slog.DiscardHandler), time.Now()
	contents := fmt.Sprintf("%d \"kept\"\n%[1]d \"removed\"\n0 \"removed\"\n%d \"expired\"\n%[1]d \"cut", now.Unix(), now.Add(-blockLifetime).Unix())
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	var first, second blockFile
	require.NoError(t, first.loadKeys(path, logger))
	defer first.closeFile()
	keys := []string{"{a} \"b\"\n", "{\xff\x00\r}"}
	for _, key := range keys {
		first.addKeys([]string{key})
	}
	require.NoError(t, second.loadKeys(path, logger))
	require.ElementsMatch(t, append(keys, "kept"), slices.Collect(maps.Keys(second.entries)))
}
