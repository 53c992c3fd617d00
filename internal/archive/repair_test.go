package archive

import (
	"maps"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// deleteFiles removes the data files of the run id, which must have some.
func (b *memoryBucket) deleteFiles(t *testing.T, id runID) {
	previousCount := len(b.objects)
	maps.DeleteFunc(b.objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, id.getFilePrefix()) })
	require.Less(t, len(b.objects), previousCount)
}

func (h *history) publishValues(count int) {
	for range count {
		h.publishCut(Entry{Key: "key", Value: []byte{byte(h.getNewest() + 1)}})
	}
}

// publishEmptyCut also starts a base if one is needed, and the cut is a step if stale has slots.
func (h *history) publishEmptyCut(stale ...ring.Span) {
	if h.restartPublisher(); h.publisher.NeedsBase() {
		h.states[h.getNewest()] = map[string]Entry{}
	}
	h.draft.Progress.Stale = stale
	h.publishCut()
	h.draft.Progress.Stale = nil
}

func (h *history) checkNewestState() {
	_, err := h.archive.markDamage(h.t.Context(), (*catalog).planNewestState, nil)
	require.NoError(h.t, err)
}

func TestRepairInStepsSelectsNoCutBeforeTheDamage(t *testing.T) {
	for name, test := range map[string]struct {
		deleteObject   func(*testing.T, *memoryBucket)
		intactSequence uint64
	}{
		"file":            {func(t *testing.T, store *memoryBucket) { store.deleteFiles(t, runID{cutLevel, 3}) }, 2},
		"manifest":        {func(_ *testing.T, store *memoryBucket) { delete(store.objects, runID{cutLevel, 3}.getManifestName()) }, 2},
		"newest manifest": {func(_ *testing.T, store *memoryBucket) { delete(store.objects, runID{cutLevel, 6}.getManifestName()) }, 5},
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryBucket()
			h := newHistory(t, store, 1)
			h.publishValues(6)
			test.deleteObject(t, store)
			h.checkNewestState()
			requireLastCutOrError := func(instant time.Time) {
				if state, err := h.archive.OpenStateAt(t.Context(), instant); err != nil {
					require.ErrorIs(t, err, ErrDamaged)
				} else {
					require.EqualValues(t, 6, state.GetCut().Sequence, "time %v", instant)
				}
			}
			for step := range 4 {
				if step == 2 {
					// The repair is damaged too, and starts again.
					delete(store.objects, runID{cutLevel, h.getNewest()}.getManifestName())
				}
				h.publishEmptyCut(ring.Span{First: 7, Last: 9})
				requireLastCutOrError(time.Time{})
				status, err := h.archive.GetStatus(t.Context())
				require.NoError(t, err)
				require.ErrorIs(t, status.Damage, ErrDamaged)
				require.Equal(t, test.intactSequence, status.Newest.Sequence)
				h.restartPublisher()
				require.Equal(t, test.intactSequence, h.publisher.GetIntactCut().Sequence)
			}
			h.publishEmptyCut()
			status, err := h.archive.GetStatus(t.Context())
			require.NoError(t, err)
			require.NoError(t, status.Damage)
			for sequence := uint64(7); sequence < h.getNewest(); sequence++ {
				requireLastCutOrError(getCutTime(sequence))
			}
		})
	}
}

func TestDamagedMergeIsRepeatedFromItsInputs(t *testing.T) {
	for _, id := range []runID{{cutLevel + 1, 20}, {topLevel, 16}, {baseLevel, 22}} {
		for _, isManifestCorrupt := range []bool{false, true} {
			store := newMemoryBucket()
			h := newHistory(t, store, 1)
			h.publishValues(22)
			retention := unlimitedAge
			if id.level == baseLevel {
				retention = 100 * testCutInterval
			}
			maintainArchive(t, h.archive, retention, unlimitedAge)
			h.publishValues(1)
			var reader consumer
			require.NoError(t, reader.consumeChanges(h, math.MaxInt))
			if store.deleteFiles(t, id); isManifestCorrupt {
				store.objects[id.getManifestName()] = []byte("corrupt")
			}
			h.checkNewestState()
			h.restartPublisher()
			require.False(t, h.publisher.NeedsBase(), "run %v", id)
			h.requireState(h.getNewest())
			h.publishRandomCuts(20)
			require.NoError(t, reader.consumeChanges(h, math.MaxInt))
			maintainArchive(t, h.archive, retention, testCutInterval)
			for _, sequence := range h.listRestorePoints() {
				h.requireState(sequence)
			}
		}
	}
}

func TestDamagedMergeWithoutIntactInputsNeedsABase(t *testing.T) {
	for _, thinAfter := range []time.Duration{unlimitedAge, testCutInterval} {
		store := newMemoryBucket()
		h := newHistory(t, store, 1)
		h.publishValues(7)
		if maintainArchive(t, h.archive, unlimitedAge, thinAfter); thinAfter == unlimitedAge {
			store.deleteFiles(t, runID{cutLevel, 2})
		}
		store.deleteFiles(t, runID{cutLevel + 1, 4})
		h.checkNewestState()
		h.restartPublisher()
		require.True(t, h.publisher.NeedsBase())
		require.Contains(t, store.objects, runID{cutLevel + 1, 4}.getManifestName())
	}
}

func TestPausedWorkerDeletesNoRunWhoseInputsAreGone(t *testing.T) {
	merged := runID{cutLevel + 1, testFanIn}
	for name, isPausePoint := range map[string]func(operation, name string) bool{
		"before its hold": func(operation, name string) bool {
			return operation == "create" && strings.HasPrefix(name, holdDirectory)
		},
		"before its delete": func(operation, name string) bool { return operation == "delete" && name == merged.getManifestName() },
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryBucket()
			h := newHistory(t, store, 1)
			h.publishValues(testFanIn + 2)
			maintainArchive(t, h.archive, unlimitedAge, unlimitedAge)
			store.deleteFiles(t, merged)
			var hasPaused atomic.Bool
			store.beforeRequest = func(operation, name string) error {
				if isPausePoint(operation, name) && !hasPaused.Swap(true) {
					// Another worker repairs the run, and thins its inputs.
					h.checkNewestState()
					maintainArchive(t, h.archive, unlimitedAge, testCutInterval)
				}
				return nil
			}
			h.checkNewestState()
			require.True(t, hasPaused.Load())

			maintainArchive(t, h.archive, unlimitedAge, testCutInterval)
			h.requireState(testFanIn + 2)
			current, err := h.archive.readHorizons(t.Context())
			require.NoError(t, err)
			require.Equal(t, horizons{thinned: testFanIn}, current)
		})
	}
}

// pausePoint stops a worker at one request, until resume is closed.
type pausePoint struct {
	operation, name  string
	hasPaused        atomic.Bool
	isPaused, resume chan struct{}
}

// startUntil runs work until it reaches p or ends. The result lets it continue, and waits for its end.
func (p *pausePoint) startUntil(work func()) (finish func()) {
	p.isPaused, p.resume = make(chan struct{}), make(chan struct{})
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		work()
	}()
	select {
	case <-p.isPaused:
	case <-isDone:
	}
	return func() {
		close(p.resume)
		<-isDone
	}
}

func (p *pausePoint) handleRequest(operation, name string) {
	if operation == p.operation && strings.HasPrefix(name, p.name) && !p.hasPaused.Swap(true) {
		close(p.isPaused)
		<-p.resume
	}
}

// One worker pauses before it deletes a damaged run, a second before it thins that run's inputs, and a third merges the run again.
func TestTwoPausedWorkersDeleteNoRunWhoseInputsAreGone(t *testing.T) {
	merged := runID{cutLevel + 1, testFanIn}
	for name, test := range map[string]struct {
		operation, name string
		startsFirst     bool
	}{
		"thinning has found no hold":       {"create", getHorizonName(testFanIn, thinnedSuffix), true},
		"thinning is about to begin":       {"create", horizonDirectory, true},
		"thinning has read the second run": {"list", holdDirectory, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryBucket()
			h := newHistory(t, store, 1)
			h.publishValues(testFanIn + 2)
			maintainArchive(t, h.archive, unlimitedAge, unlimitedAge)
			thinning, repair := &pausePoint{operation: test.operation, name: test.name}, &pausePoint{operation: "delete", name: merged.getManifestName()}
			thinning.hasPaused.Store(true)
			store.beforeRequest = func(operation, name string) error {
				thinning.handleRequest(operation, name)
				repair.handleRequest(operation, name)
				return nil
			}
			startThinning := func() (finish func()) {
				current, err := h.archive.readCatalog(t.Context())
				require.NoError(t, err)
				thinning.hasPaused.Store(false)
				return thinning.startUntil(func() {
					_ = (&retentionEnforcer{archive: h.archive, thinAfter: testCutInterval}).thinCuts(t.Context(), current, h.publisher.GetLastCut())
				})
			}
			var finishThinning func()
			if test.startsFirst {
				finishThinning = startThinning()
			}
			store.deleteFiles(t, merged)
			finishRepair := repair.startUntil(h.checkNewestState)
			h.checkNewestState()
			maintainArchive(t, h.archive, unlimitedAge, unlimitedAge)
			if !test.startsFirst {
				finishThinning = startThinning()
			}
			finishRepair()
			finishThinning()

			// Damage that follows the announcement is beyond repair, and then the workers know that they need a base.
			if h.restartPublisher(); h.publisher.NeedsBase() {
				require.False(t, repair.hasPaused.Load(), "the run was merged again, and then lost")
				return
			}
			maintainArchive(t, h.archive, unlimitedAge, testCutInterval)
			h.requireState(testFanIn + 2)
			current, err := h.archive.readHorizons(t.Context())
			require.NoError(t, err)
			require.Equal(t, horizons{thinned: testFanIn}, current)
			require.NotContains(t, store.objects, getHorizonName(testFanIn, announcedInfix+thinnedSuffix))
		})
	}
}
