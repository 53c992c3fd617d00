package standby

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// applyExpiringKeys publishes a first cut in which every key has a TTL of an hour, and returns the progress after it.
func (a *testArchive) applyExpiringKeys() wire.StandbyProgress {
	var entries []archive.Entry
	for _, name := range []string{"deleted", "ephemeral", "persisted", "unchanged"} {
		entries = append(entries, archive.Entry{Key: "{tag}/" + name, Value: []byte(name), TTL: time.Hour, IsEphemeral: name == "ephemeral"})
	}
	a.publishCut(entries...)
	pages, _ := a.readAllPages(wire.StandbyProgress{})
	return wire.StandbyProgress{Cursor: pages[0].EndCursor, AppliedSequence: 1, StartedSequence: 1}
}

func TestPromotionEndsWithTheTTLsOfItsCut(t *testing.T) {
	a := newTestArchive(t)
	progress := a.applyExpiringKeys()
	firstAge := a.publisher.GetLastCut().Age
	a.publishCut(archive.Entry{Key: "{tag}/deleted", IsDeleted: true}, archive.Entry{Key: "{tag}/persisted", Value: []byte("2")})
	expected := []follower.Entry{{Key: "{tag}/unchanged", Value: []byte("unchanged"), TTL: time.Hour - (a.publisher.GetLastCut().Age - firstAge)}}
	// The promotion omits the cuts after a recovery.
	a.incarnation++
	a.publishCut(archive.Entry{Key: "{tag}/unchanged", Value: []byte("3"), TTL: time.Minute})

	pages, err := a.readAllPages(progress)
	require.ErrorIs(t, err, follower.ErrEndOfStream)
	require.Len(t, pages, 2)
	require.Equal(t, &follower.Page{Cut: pages[0].Cut, Entries: expected, StartCursor: pages[0].EndCursor}, pages[1])

	repeated, err := a.readAllPages(wire.StandbyProgress{Cursor: pages[0].EndCursor, AppliedSequence: 2, StartedSequence: 2})
	require.ErrorIs(t, err, follower.ErrEndOfStream)
	require.Equal(t, pages[1:], repeated)
}

func TestLostFileOfAnAppliedCutStopsNoPromotion(t *testing.T) {
	a := newTestArchive(t)
	progress := a.applyExpiringKeys()
	require.NoError(t, os.RemoveAll(filepath.Join(a.url, "data")))
	pages, err := a.readAllPages(progress)
	require.ErrorIs(t, err, follower.ErrEndOfStream)
	require.Empty(t, pages)
}

// The log line tells the operator that --skip-archive loses no write.
func TestTTLStepIsLoggedOnlyAfterTheLastCutIsSaved(t *testing.T) {
	a := newTestArchive(t)
	progress := a.applyExpiringKeys()
	var output strings.Builder
	ctx, cancel := context.WithCancel(t.Context())
	s := &stream{ctx: ctx, pages: make(chan result[*follower.Page]), appliedSequence: 1, appliedCursor: progress.Cursor}
	// The follower ends while it saves the last page, and so asks for no further one.
	cancel()
	logger := slog.New(slog.NewTextHandler(&output, nil))
	require.ErrorIs(t, s.restartTTLs(a.Archive, logger), context.Canceled)
	require.Empty(t, output.String())

	s = openStream(t.Context(), a.loop, a.Archive, progress, false, logger)
	defer s.Close()
	_, err := s.receivePage()
	require.NoError(t, err)
	require.Contains(t, output.String(), "restarts the TTLs")
}

// No batch follows the cursor while a resync is unfinished, so none shows that the bucket was rolled back.
func TestPromotionTakesNoKeysFromAnotherHistory(t *testing.T) {
	a := newTestArchive(t)
	progress := a.applyFirstCut()
	rolledBackURL := t.TempDir()
	require.NoError(t, os.CopyFS(rolledBackURL, os.DirFS(a.url)))
	a.publishCut(archive.Entry{Key: "key", Value: []byte("applied"), TTL: time.Hour})
	progress = wire.StandbyProgress{Cursor: a.readWaitingBatches(progress.Cursor)[0].EndCursor, AppliedSequence: 2, StartedSequence: 2}

	rolledBack := openTestArchive(t, rolledBackURL)
	rolledBack.publishCut(archive.Entry{Key: "key", Value: []byte("other"), TTL: time.Hour})
	rolledBack.publishSteps(1)
	pages, err := rolledBack.readAllPages(progress)
	require.Empty(t, pages)
	require.ErrorIs(t, err, archive.ErrCursorInvalid)
	require.ErrorContains(t, err, "--skip-archive")
}
