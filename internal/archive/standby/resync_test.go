package standby

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const keysPerStep = 100

// publishSteps gives each step keysPerStep new keys of one tag, and a last key with the number of its cut.
func (a *testArchive) publishSteps(count int) {
	a.progress.Stale = []ring.Span{{First: 7, Last: 9}}
	for range count {
		sequence := a.publisher.GetLastCut().Sequence + 1
		var entries []archive.Entry
		for index := range keysPerStep {
			entries = append(entries, archive.Entry{Key: fmt.Sprintf("{tag}/%03d/%03d", sequence, index), Value: []byte("x")})
		}
		a.publishCut(append(entries, archive.Entry{Key: "{tag}/cut", Value: []byte{byte(sequence)}})...)
	}
	a.progress.Stale = nil
}

// readAllPages returns the pages after progress, and the error that ends them.
func (a *testArchive) readAllPages(progress wire.StandbyProgress) (pages []*follower.Page, err error) {
	s := a.openStream(progress, false)
	defer s.Close()
	for {
		page, err := s.receivePage()
		if err != nil {
			return pages, err
		}
		pages = append(pages, page)
	}
}

func (a *testArchive) applyFirstCut() wire.StandbyProgress {
	a.publishCuts(1)
	return wire.StandbyProgress{Cursor: a.readWaitingBatches("")[0].EndCursor, AppliedSequence: 1, StartedSequence: 1}
}

// A successor starts at every page that its predecessor may have written in part.
func TestResyncInStepsKeepsEachTagWithinOneCommit(t *testing.T) {
	a := newTestArchive(t)
	progress := a.applyFirstCut()
	const stepCount = 12
	a.publishSteps(stepCount)
	pages, err := a.readAllPages(progress)
	require.ErrorIs(t, err, follower.ErrEndOfStream)
	require.Empty(t, pages, "a standby stays at its cut until the resync is complete")
	a.publishCut()

	keys, startedStep := map[string]bool{}, byte(0)
	for {
		pages, err = a.readAllPages(progress)
		require.ErrorIs(t, err, follower.ErrEndOfStream)
		for index, page := range pages {
			require.LessOrEqual(t, len(page.Entries), record.MaxCommitKeys)
			require.EqualValues(t, stepCount+2, page.Cut.Sequence)
			require.Equal(t, index == len(pages)-1, page.EndCursor != "", "only the complete cut counts as applied")
		}
		for _, page := range pages[:min(2, len(pages))] {
			for _, entry := range page.Entries {
				if keys[entry.Key] = true; entry.Key == "{tag}/cut" {
					require.GreaterOrEqual(t, entry.Value[0], startedStep, "a key has gone back")
					startedStep = entry.Value[0]
				}
			}
			progress.Cursor, progress.StartedSequence = page.StartCursor, page.Cut.Sequence
		}
		if len(pages) == 1 {
			break
		}
	}
	require.Len(t, keys, stepCount*keysPerStep+1)
}

func TestStandbyStartsNoResyncThatARecoveryInterrupts(t *testing.T) {
	a := newTestArchive(t)
	progress := a.applyFirstCut()
	a.publishSteps(4)
	a.incarnation = 5
	a.publishSteps(4)
	a.publishCut()
	pages, err := a.readAllPages(progress)
	require.ErrorIs(t, err, follower.ErrEndOfStream)
	require.Empty(t, pages)
}

func TestFollowerBehindADamagedCutEndsOnceAWorkerHasMarkedIt(t *testing.T) {
	for _, pattern := range []string{fmt.Sprintf("data/0/%016x-*", 3), fmt.Sprintf("runs/0/%016x", ^uint64(3))} {
		a := newTestArchive(t)
		progress := a.applyFirstCut()
		a.publishCuts(4)
		paths, err := filepath.Glob(filepath.Join(a.url, pattern))
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[0]))
		for _, isMarked := range []bool{false, true} {
			_, err = a.readAllPages(progress)
			require.ErrorIs(t, err, archive.ErrDamaged)
			require.Equal(t, isMarked, errors.Is(err, archive.ErrCursorExpired), "%v", err)
			require.NoError(t, a.MarkDamage(t.Context(), nil))
		}
	}
}
