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
	require.NoError(t, first.waitForAppends(t.Context(), time.Hour))
	require.NoError(t, second.loadKeys(path, logger))
	require.ElementsMatch(t, append(keys, "kept"), slices.Collect(maps.Keys(second.entries)))
}

func TestBlockFileReportsAFailedAppendAndRetriesIt(t *testing.T) {
	for name, retryAppend := range map[string]func(*blockFile){
		"stop": (*blockFile).closeFile,
		"maintenance": func(file *blockFile) {
			file.removeEndedBlocks(nil)
			require.Eventually(t, func() bool {
				file.mutex.Lock()
				defer file.mutex.Unlock()
				return !file.hasFailed
			}, time.Minute, time.Millisecond)
		},
	} {
		path, logger := filepath.Join(t.TempDir(), "missing", "blocks"), slog.New(slog.DiscardHandler)
		var first, second blockFile
		require.NoError(t, first.loadKeys(path, logger))
		for range 2 {
			first.addKeys([]string{"{a}"})
			require.ErrorIs(t, first.waitForAppends(t.Context(), time.Hour), os.ErrNotExist, name)
		}
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		retryAppend(&first)
		require.NoError(t, second.loadKeys(path, logger))
		require.Contains(t, second.entries, "{a}", name)
		first.closeFile()
	}
}

func TestBlockFileWaitsForAStalledAppendOnlyUntilItsTimeout(t *testing.T) {
	var file blockFile
	require.NoError(t, file.loadKeys(filepath.Join(t.TempDir(), "blocks"), slog.New(slog.DiscardHandler)))
	stalled := &blockAppend{startedAt: time.Now().Add(-time.Hour), done: make(chan struct{})}
	file.running, file.lineCount = stalled, 2*minCompactedLines
	file.addKeys([]string{"{a}"})
	file.removeEndedBlocks(nil)
	require.ErrorContains(t, file.waitForAppends(t.Context(), time.Hour), "--write-timeout")
	require.Empty(t, file.queued.lines)

	file.runAppends(stalled)
	file.closeFile()
	require.NoError(t, file.loadKeys(file.path, file.logger))
	require.Contains(t, file.entries, "{a}")
}
