package main

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
)

// maintainUntil runs the maintenance of a, with a retention of an hour, until isDone.
func (a *scriptedArchive) maintainUntil(isDone func() bool) {
	ctx, cancel := context.WithCancel(a.t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		a.archive.RunMaintenance(ctx, archive.MaintenanceConfig{
			Retention: time.Hour, ThinAfter: time.Second, GetShare: func() (int, int) { return 0, 1 }, Logger: slog.New(slog.DiscardHandler),
		})
	})
	require.Eventually(a.t, isDone, waitTimeout, pollInterval)
}

func TestChangesRenewTheCursorOfAnIdlePrefix(t *testing.T) {
	t.Parallel()
	history := newScriptedArchive(t, 1)
	start := func(after changeJSON) *process {
		return startProcess(t, nil, "changes", history.url, "--prefix", "idle", "--after", string(after.Cursor))
	}
	publishEmptyCuts := func(cutCount int) {
		for range cutCount {
			history.publishCut()
		}
	}
	history.publishCut(newArchiveEntry("idle", "zone", "1"))
	publishEmptyCuts(56)
	first := decodeChanges(t, start(changeJSON{}).requireSuccess())[0]
	publishEmptyCuts(9)
	require.Empty(t, start(first).requireSuccess(), "no base follows the cursor")

	history.maintainUntil(func() bool { return hasObject(history.url, "runs/base/????????????????") })
	renewed := decodeChanges(t, start(first).requireSuccess())
	require.Equal(t, []string{archive.LastCutKey + " deleted;"}, describeChanges(renewed))

	publishEmptyCuts(65)
	history.maintainUntil(func() bool { return hasObject(history.url, "horizons/????????????????-expired") })
	start(first).requireFailure("the cursor has expired")
	history.publishCut(newArchiveEntry("idle", "zone", "2"))
	require.Contains(t, describeChanges(decodeChanges(t, start(renewed[0]).requireSuccess())), "idle=2;")
}

func hasObject(directory, pattern string) bool {
	names, _ := filepath.Glob(filepath.Join(directory, pattern)) // The patterns are valid.
	return len(names) > 0
}
