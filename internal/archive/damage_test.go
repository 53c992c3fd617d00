package archive

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/archivetest"
	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestCursorOfALostHistoryIsRefusedAtEveryLevel(t *testing.T) {
	for name, thinAfter := range map[string]time.Duration{"cuts": unlimitedAge, "level 1": 30 * testCutInterval, "level 2": testCutInterval} {
		for _, changeLimit := range []int{1, math.MaxInt} {
			store := newMemoryBucket()
			h := newHistory(t, store, 1)
			h.publishRandomCuts(5)
			reader, copied := consumer{}, maps.Clone(store.objects)
			require.NoError(t, reader.consumeChanges(h, math.MaxInt))
			h.publishCut(Entry{Key: "lost-1", Value: []byte("x")}, Entry{Key: "lost-2", Value: []byte("x")})
			require.NoError(t, reader.consumeChanges(h, changeLimit))

			store.objects, h.states = copied, h.states[:6]
			_, err := h.publisher.Publish(t.Context(), h.prepareDraft(7, nil))
			require.ErrorIs(t, err, ErrDamaged, "the publisher must not leave a gap")
			h.restartPublisher()
			require.False(t, h.publisher.NeedsBase())
			h.publishRandomCuts(35)
			maintainArchive(t, h.archive, unlimitedAge, thinAfter)
			require.ErrorIs(t, reader.consumeChanges(h, math.MaxInt), ErrCursorInvalid, "%s, after %d changes", name, changeLimit)
		}
	}
}

func TestRunOfAnotherHistoryIsDamage(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	h.publishRandomCuts(1)
	copied := maps.Clone(store.objects)
	h.publishRandomCuts(8)
	maintainArchive(t, h.archive, unlimitedAge, unlimitedAge)
	lost := store.objects
	store.objects, h.states = copied, h.states[:2]
	h.restartPublisher()
	h.publishRandomCuts(3)
	maintainArchive(t, h.archive, unlimitedAge, unlimitedAge)
	maps.Copy(lost, store.objects)
	store.objects = lost
	for _, sequence := range []uint64{5, 8, 9} {
		_, err := h.archive.OpenState(t.Context(), sequence)
		require.ErrorContains(t, err, "follows another cut 4", "cut %d", sequence)
	}
}

func TestLossOfTheNewestManifestIsAnError(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	h.publishRandomCuts(3)
	delete(store.objects, runID{cutLevel, 3}.getManifestName())
	for _, instant := range []time.Time{{}, getCutTime(3)} {
		_, err := h.archive.OpenStateAt(t.Context(), instant)
		require.ErrorIs(t, err, ErrDamaged)
	}
	status, err := h.archive.GetStatus(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, status.Damage, ErrDamaged)
	state, err := h.archive.OpenStateAt(t.Context(), status.Newest.Time)
	require.NoError(t, err)
	require.EqualValues(t, 2, state.GetCut().Sequence)
}

func TestMergeThatFindsACorruptValueStartsANewBase(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	h.publishRandomCuts(5)
	h.publishCut(Entry{Key: "key", Value: []byte("value")})
	h.publishRandomCuts(2)
	for name, data := range store.objects {
		if strings.HasPrefix(name, runID{cutLevel, 6}.getFilePrefix()) {
			store.objects[name] = bytes.Replace(data, []byte("value"), []byte("wrong"), 1)
		}
	}
	reader := consumer{config: ChangesConfig{Selection: Selection{Prefix: "player/"}}}
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
	require.ErrorIs(t, h.archive.compactLevel(t.Context(), cutLevel+1, 0, 1), ErrDamaged)
	h.restartPublisher()
	require.EqualValues(t, 5, h.publisher.GetIntactCut().Sequence)
	_, err := h.publisher.Publish(t.Context(), h.prepareDraft(9, []Entry{{Key: "key", Value: []byte("x")}}))
	require.ErrorContains(t, err, "would be deleted with another run")

	// Every key was deleted meanwhile, which the base does not list.
	h.restartPublisher()
	_, err = h.publisher.Publish(t.Context(), Draft{Time: getCutTime(9)})
	require.NoError(t, err)
	h.states = append(h.states, map[string]Entry{})
	h.publishRandomCuts(30)
	for _, thinAfter := range []time.Duration{unlimitedAge, testCutInterval} {
		maintainArchive(t, h.archive, unlimitedAge, thinAfter)
		for _, sequence := range []uint64{9, 16, 39} {
			h.requireState(sequence)
		}
		require.ErrorIs(t, reader.consumeChanges(h, math.MaxInt), ErrCursorExpired)
	}
	require.Equal(t, []uint64{9, 16, 32, 36, 37, 38, 39}, h.listRestorePoints())
}

func TestWorkerRefusesABucketThatListsInAnotherOrder(t *testing.T) {
	store := archivetest.StartServer(t).AddBucket("unordered")
	store.SetFaults(func() archivetest.Fault { return archivetest.ReverseListing })
	_, err := OpenForCluster(t.Context(), store.URL, 1)
	require.ErrorIs(t, err, bucket.ErrUnordered)
	require.Empty(t, store.CopyObjects())
}

// Cuts 21 to 40 have a wrong clock.
func TestWrongClockGivesTheRightCutOrAnError(t *testing.T) {
	for _, offsetCount := range []time.Duration{-3600, -25, -8, 8, 25, 3600} {
		h := newHistory(t, newMemoryBucket(), 1)
		for _, h.clockOffset = range []time.Duration{0, offsetCount * testCutInterval, 0} {
			h.publishRandomCuts(20)
		}
		for sequence := uint64(1); sequence <= 60; sequence++ {
			if sequence > 20 && sequence <= 40 {
				continue
			}
			state, err := h.archive.OpenStateAt(t.Context(), getCutTime(sequence).Add(testCutInterval/2))
			// The search may also refuse a time just after the wrong clock has stopped.
			if shifted := time.Duration(sequence) - offsetCount; errors.Is(err, ErrNoRestorePoint) && shifted >= 21 && shifted <= 46 {
				require.ErrorContains(t, err, "restore --cut")
				continue
			}
			require.NoError(t, err, "offset %d, cut %d", offsetCount, sequence)
			require.Equal(t, sequence, state.GetCut().Sequence, "offset %d", offsetCount)
		}
	}
}

func TestTimeThatAClockHasJumpedOverIsRefused(t *testing.T) {
	const jump = 3600 * testCutInterval
	for name, test := range map[string]struct {
		clockOffsets []time.Duration
		instant      time.Time
	}{
		"ahead for good":     {[]time.Duration{0, jump}, getCutTime(38)},
		"behind for a while": {[]time.Duration{0, -jump, 0}, getCutTime(1).Add(-jump / 2)},
	} {
		h := newHistory(t, newMemoryBucket(), 1)
		for _, h.clockOffset = range test.clockOffsets {
			h.publishRandomCuts(20)
		}
		_, err := h.archive.OpenStateAt(t.Context(), test.instant)
		require.ErrorIs(t, err, ErrNoRestorePoint, name)
		require.ErrorContains(t, err, "restore --cut", name)
	}
}

func TestHeldPointOutlastsThinningAndExpiry(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	advanceArchive := func() {
		for range 8 {
			h.draft.Adoptions = record.Adoptions{{Name: "zone-1", LastEpoch: h.getNewest(), Owner: "zone-2"}}
			h.publishRandomCuts(5)
			maintainArchive(t, h.archive, 20*testCutInterval, 3*testCutInterval)
		}
	}
	openPoint := func() (*State, error) { return h.archive.OpenStateAt(t.Context(), getCutTime(39)) }
	advanceArchive()
	first, err := openPoint()
	require.NoError(t, err)
	late, err := h.archive.OpenState(t.Context(), 40)
	require.NoError(t, err)
	releaseFirst, err := first.Hold(t.Context())
	require.NoError(t, err)
	advanceArchive()
	_, err = late.Hold(t.Context())
	require.ErrorIs(t, err, ErrNoRestorePoint)

	// A second run of the restore selects the same cut, and never releases its hold.
	second, err := openPoint()
	require.NoError(t, err)
	_, err = second.Hold(t.Context())
	require.NoError(t, err)
	require.NoError(t, releaseFirst(t.Context()))
	advanceArchive()
	entries, err := collectEntries(first.Scan(t.Context(), Selection{}))
	require.NoError(t, err)
	require.Equal(t, h.listExpected(39), entries)
	h.requireState(39)

	for _, age := range []time.Duration{holdDuration, holdDuration + time.Hour} {
		_, err = h.archive.collectHeldObjects(t.Context(), age)
		require.NoError(t, err)
		_, err = openPoint()
		require.Equal(t, age > holdDuration, errors.Is(err, ErrNoRestorePoint), "%v", err)
	}
	advanceArchive()
	require.False(t, slices.ContainsFunc(slices.Collect(maps.Keys(store.objects)), func(name string) bool { return strings.Contains(name, formatSequence(^uint64(39))) }))
}

func TestFirstWorkerMergesTheRunsThatAnotherLeavesUndone(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	h.publishRandomCuts(24)
	require.NoError(t, h.archive.compactLevel(t.Context(), cutLevel+1, 0, 2))
	merged, err := h.archive.listRuns(t.Context(), cutLevel+1, -1)
	require.NoError(t, err)
	require.Equal(t, []uint64{4, 8, 12, 16, 24}, merged)
}
