package archive

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func (h *history) publishIncompleteCuts(count int) {
	h.draft.Progress.Stale = []ring.Span{{First: 7, Last: 9}}
	h.publishRandomCuts(count)
	h.draft.Progress.Stale = nil
}

// Series of incomplete cuts start and end anywhere in the runs of each level, and are merged, thinned and expired.
func TestNoReaderGetsAnIncompleteCut(t *testing.T) {
	for seed := range uint64(12) {
		h := newHistory(t, newMemoryBucket(), seed)
		isComplete, newestComplete := map[uint64]bool{}, uint64(0)
		var current, lagging consumer
		requireComplete := func(state *State, err error) uint64 {
			if err != nil {
				require.ErrorIs(t, err, ErrNoRestorePoint, "seed %d", seed)
				return 0
			}
			require.True(t, isComplete[state.GetCut().Sequence], "seed %d: cut %d", seed, state.GetCut().Sequence)
			return state.GetCut().Sequence
		}
		requireNewestBatch := func(reader *consumer) {
			for batch, err := range h.archive.ReadChanges(t.Context(), reader.config) {
				require.NoError(t, err, "seed %d", seed)
				require.True(t, isComplete[batch.GetCut().Sequence], "seed %d: cut %d", seed, batch.GetCut().Sequence)
			}
			require.NoError(t, reader.consumeChanges(h, h.random.IntN(8)))
			require.NoError(t, reader.consumeChanges(h, math.MaxInt))
			position, err := h.archive.parseCursor(reader.config.After, Selection{})
			require.NoError(t, err)
			require.Equal(t, newestComplete, position.complete.sequence, "seed %d", seed)
		}
		for step := range 24 {
			if step == 0 || h.random.IntN(2) == 0 {
				h.publishIncompleteCuts(1 + h.random.IntN(20))
			} else {
				for range 1 + h.random.IntN(6) {
					h.publishRandomCuts(1)
					isComplete[h.getNewest()], newestComplete = true, h.getNewest()
				}
			}
			if h.restartPublisher(); h.random.IntN(2) == 0 {
				maintainArchive(t, h.archive, 150*testCutInterval, 5*testCutInterval)
			}
			require.Equal(t, newestComplete, h.publisher.GetIntactCut().Sequence)
			require.Equal(t, !isComplete[h.getNewest()], len(h.publisher.GetProgress().Stale) > 0)
			require.False(t, h.publisher.NeedsBase())

			status, err := h.archive.GetStatus(t.Context())
			require.NoError(t, err)
			require.NoError(t, status.Damage)
			require.Equal(t, newestComplete, status.Newest.Sequence)
			require.Equal(t, newestComplete, requireComplete(h.archive.OpenStateAt(t.Context(), time.Time{})))
			h.requireState(newestComplete)
			sequence := 1 + h.random.Uint64N(h.getNewest())
			require.LessOrEqual(t, requireComplete(h.archive.OpenStateAt(t.Context(), getCutTime(sequence))), sequence)
			requireComplete(h.archive.OpenState(t.Context(), sequence))

			if requireNewestBatch(&current); step%6 == 5 {
				requireNewestBatch(&lagging)
				requireNewestBatch(new(consumer))
			}
		}
	}
}

func TestFollowerGetsOneBatchForAnIncompleteCopy(t *testing.T) {
	target := newMemoryBucket()
	h := newHistory(t, target, 1)
	h.publishIncompleteCuts(2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The follower reads its clock before each request for the next cut.
	requests := make(chan struct{})
	reader := openTestArchive(t, target)
	sequences := make(chan uint64, 16)
	go func() {
		readClock := func() time.Duration {
			select {
			case requests <- struct{}{}:
			default:
			}
			return 0
		}
		for batch, err := range reader.ReadChanges(ctx, ChangesConfig{Follows: true, ReadClock: readClock}) {
			if err == nil {
				sequences <- batch.GetCut().Sequence
			}
		}
	}()
	for range 2 {
		<-requests
		<-requests
		h.publishRandomCuts(1)
		require.Equal(t, h.getNewest(), <-sequences)
		h.publishIncompleteCuts(3)
	}
}

func TestTimeLongAfterTheLastCompleteCutIsRefused(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	h.publishRandomCuts(1)
	h.publishIncompleteCuts(70)
	_, err := h.archive.OpenStateAt(t.Context(), getCutTime(70))
	require.ErrorIs(t, err, ErrNoRestorePoint)
}

// Release 0.5 ignores the mark of an incomplete cut, and compares only this ID.
func TestManifestOfAnIncompleteCutLacksTheArchiveID(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	h.publishIncompleteCuts(testFanIn)
	maintainArchive(t, h.archive, time.Hour, time.Hour)
	for _, runLevel := range []level{cutLevel, cutLevel + 1} {
		run, err := h.archive.readManifest(t.Context(), runID{runLevel, testFanIn})
		require.NoError(t, err)
		require.NotEqual(t, h.archive.GetID(), run.ArchiveID)
	}
}
