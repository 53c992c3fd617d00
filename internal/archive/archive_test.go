package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const unlimitedAge = 1000 * time.Hour

// Maintenance runs in random steps, with random shares, and stops at random requests.
func TestRestorePointsAndConsumersMatchTheModel(t *testing.T) {
	var expiryCount, thinnedCount atomic.Int64
	t.Cleanup(func() {
		require.Positive(t, expiryCount.Load())
		require.Positive(t, thinnedCount.Load())
	})
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			store := newMemoryBucket()
			h := newHistory(t, store, seed)
			retention, thinAfter := time.Duration(20+h.random.IntN(100))*testCutInterval, time.Duration(1+h.random.IntN(40))*testCutInterval
			retentionEnforcers := []*retentionEnforcer{{archive: h.archive, retention: retention, thinAfter: thinAfter}, {archive: h.archive, retention: retention, thinAfter: thinAfter}}
			consumers := []*consumer{{}, {}, {config: ChangesConfig{Selection: Selection{Prefix: "player/{3}"}}}, {config: ChangesConfig{Selection: Selection{Interval: GetPartition(1, 3)}}}}
			for range 120 {
				h.publishRandomCuts(h.random.IntN(5))
				var remainingRequests atomic.Int64
				remainingRequests.Store(h.random.Int64N(200))
				store.beforeRequest = func(string, string) error {
					if remainingRequests.Add(-1) < 0 {
						return errInjected
					}
					return nil
				}
				var err error
				if step, workerCount := h.random.IntN(3), 1+h.random.IntN(2); step == 0 {
					err = retentionEnforcers[h.random.IntN(2)].runPass(t.Context())
				} else {
					err = h.archive.compactLevel(t.Context(), level(step), h.random.IntN(workerCount), workerCount)
				}
				require.True(t, err == nil || errors.Is(err, errInjected), "%v", err)
				store.beforeRequest = nil
				if h.random.IntN(9) == 0 {
					h.restartPublisher()
				}
				if points := h.listRestorePoints(); len(points) > 0 {
					h.requireState(points[0])
					h.requireState(points[h.random.IntN(len(points))])
					require.True(t, points[0] <= 16 || time.Duration(h.getNewest()-points[0])*testCutInterval >= retention-16*testCutInterval, "oldest point %d", points[0])
					recentCount := min(uint64(min(thinAfter, retention)/testCutInterval), h.getNewest())
					require.Equal(t, h.getNewest()-recentCount+1, points[uint64(len(points))-recentCount])
					if uint64(len(points)) < h.getNewest()-points[0] {
						thinnedCount.Add(1)
					}
				}
				// The first consumer falls far behind.
				for index, reader := range consumers {
					if index == 0 && h.random.IntN(15) > 0 {
						continue
					}
					if err := reader.consumeChanges(h, h.random.IntN(60)); errors.Is(err, ErrCursorExpired) {
						expiryCount.Add(1)
						reader.config.After = ""
					} else {
						require.NoError(t, err)
					}
				}
			}
			for _, sequence := range h.listRestorePoints() {
				h.requireState(sequence)
			}
		})
	}
}

func TestSelectionsReturnExactlyTheirKeys(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	h.publishRandomCuts(39)
	maintainArchive(t, h.archive, unlimitedAge, unlimitedAge)
	state, err := h.archive.OpenState(t.Context(), 39)
	require.NoError(t, err)
	all := h.listExpected(39)
	for range 500 {
		key := all[h.random.IntN(len(all))].Key
		selection := Selection{Prefix: key[:h.random.IntN(len(key)+1)], OmitsValues: h.random.IntN(3) == 0}
		if h.random.IntN(2) == 0 {
			selection.Interval = wire.ScanInterval{Start: wire.GetScanPosition(h.drawEntry().Key), End: wire.GetScanPosition(h.drawEntry().Key)}
		}
		var expected []Entry
		for _, entry := range all {
			if selection.OmitsValues {
				entry.Value = nil
			}
			if isSelected(selection, entry.Key) {
				expected = append(expected, entry)
			}
		}
		actual, err := collectEntries(state.Scan(t.Context(), selection))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%+v", selection)
	}
}

func TestSizeStaysBounded(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	var objectCounts []int
	for round := range 120 {
		h.draft.Adoptions = record.Adoptions{{Name: "zone-1", LastEpoch: uint64(round), Owner: "zone-2"}}
		h.prepareDraft(h.getNewest()+1, []Entry{h.drawEntry()}) // A round that fails leaves its files.
		h.publishRandomCuts(8)
		maintainArchive(t, h.archive, 100*testCutInterval, 10*testCutInterval)
		objectCounts = append(objectCounts, len(store.objects))
	}
	require.Less(t, slices.Max(objectCounts[90:]), slices.Max(objectCounts[15:45])*5/4)
	h.requireState(h.listRestorePoints()[0])
	status, err := h.archive.GetStatus(t.Context())
	require.NoError(t, err)
	require.InDelta(t, 104, status.Newest.Sequence-status.Oldest.Sequence, 4)
	require.InDelta(t, 11, status.Newest.Sequence-status.FirstUnthinned.Sequence, 2)
	require.Equal(t, len(h.listRestorePoints()), status.RestorePointCount)
	require.InEpsilon(t, len(bytes.Join(slices.Collect(maps.Values(store.objects)), nil)), status.Bytes, 0.01)
}

func TestOnePlayerReadsFewBytes(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	h.archive.limits = datafile.DefaultLimits
	source := rand.NewChaCha8([32]byte{})
	for range 3 {
		entries := make([]Entry, 4000)
		for index := range entries {
			entries[index] = Entry{Key: fmt.Sprintf("player/{%d}/inventory", index), Value: make([]byte, 4000)}
			_, _ = source.Read(entries[index].Value)
		}
		h.publishCut(entries...)
	}
	state, err := h.archive.OpenState(t.Context(), 3)
	require.NoError(t, err)
	for _, test := range []struct {
		selection                         Selection
		entryCount, maxBytes, maxRequests int
	}{
		{Selection{Prefix: "player/{77}/"}, 1, 200 << 10, 7},
		{Selection{Prefix: "player/{3999"}, 1, 600 << 10, 14},
		{Selection{OmitsValues: true}, 4000, 400 << 10, 12},
		{Selection{}, 4000, 17 << 20, 24},
	} {
		store.readBytes, store.requestCount = 0, 0
		entries, err := collectEntries(state.Scan(t.Context(), test.selection))
		require.NoError(t, err)
		require.Len(t, entries, test.entryCount)
		require.LessOrEqual(t, store.readBytes, test.maxBytes, "%+v", test.selection)
		require.LessOrEqual(t, store.requestCount, test.maxRequests, "%+v", test.selection)
	}
}

func TestDamageToAnyObjectGivesAnErrorOrTheRightState(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 2)
	h.draft.Adoptions = record.Adoptions{{Name: "zone-1", LastEpoch: 9, Owner: "zone-2"}}
	h.publishRandomCuts(23)
	maintainArchive(t, h.archive, unlimitedAge, unlimitedAge)
	names, errorCount := slices.Sorted(maps.Keys(store.objects)), 0
	for _, name := range names {
		original := store.objects[name]
		variants := [][]byte{nil, {}, original[:len(original)/2], make([]byte, len(original)), store.objects[names[h.random.IntN(len(names))]]}
		for range 10 {
			flipped := make([]byte, max(1, len(original))) // An empty marker gains a byte.
			copy(flipped, original)
			flipped[h.random.IntN(len(flipped))] ^= 1 << h.random.IntN(8)
			variants = append(variants, flipped)
		}
		for _, variant := range variants {
			if store.objects[name] = variant; variant == nil {
				delete(store.objects, name)
			}
			var actual []Entry
			var state *State
			opened, err := openBucket(t.Context(), store)
			if err == nil {
				state, err = opened.OpenState(t.Context(), 22)
			}
			if err == nil {
				actual, err = collectEntries(state.Scan(t.Context(), Selection{}))
			}
			if err == nil {
				require.Equal(t, h.listExpected(22), actual, name)
			} else if errorCount++; name != descriptorName {
				require.ErrorIs(t, err, ErrDamaged, name)
			}
		}
		store.objects[name] = original
	}
	require.Greater(t, errorCount, 100)
}

func TestMissingCutStopsAConsumerWithAnError(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	h.publishRandomCuts(2)
	reader := consumer{}
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
	h.publishRandomCuts(3)
	delete(store.objects, runID{cutLevel, 3}.getManifestName())
	for _, reader.config.Follows = range []bool{false, true} {
		require.ErrorIs(t, reader.consumeChanges(h, math.MaxInt), ErrDamaged)
	}
}

func TestOpenRefusesUnfitBuckets(t *testing.T) {
	store := newMemoryBucket()
	_, err := openBucket(t.Context(), store)
	require.ErrorIs(t, err, ErrNoArchive)

	store.ignoresConditions = true
	_, err = createOrOpen(t.Context(), store, descriptor{Format: formatVersion, ClusterID: 7})
	require.ErrorContains(t, err, "ignores conditional writes")
	require.Empty(t, store.objects)

	store.ignoresConditions = false
	newHistory(t, store, 1).publishRandomCuts(1)
	before := maps.Clone(store.objects)
	store.beforeRequest = func(operation, name string) error {
		require.NotEqual(t, "create", operation, name)
		return nil
	}
	_, err = createOrOpen(t.Context(), store, descriptor{Format: formatVersion, ClusterID: 8})
	require.ErrorContains(t, err, "the archive is of cluster 7, not of cluster 8")
	require.Equal(t, before, store.objects)

	delete(store.objects, descriptorName)
	_, err = createOrOpen(t.Context(), store, descriptor{Format: formatVersion, ClusterID: 7})
	require.ErrorIs(t, err, ErrDamaged)
}

// Cuts 1 to 8 are thinned, and cuts 1 to 4 are created again, just before each reader's first request for one.
func TestPausedCoordinatorCannotForkTheHistory(t *testing.T) {
	for name, read := range map[string]func(*history){
		"follower": func(h *history) {
			_, isFound, err := (&changeReader{archive: h.archive}).pollCut(h.t.Context(), 3)
			require.NoError(h.t, err)
			require.False(h.t, isFound)
		},
		"restore": func(h *history) {
			_, err := h.archive.OpenState(h.t.Context(), 3)
			require.ErrorIs(h.t, err, ErrNoRestorePoint)
		},
		"compaction": func(h *history) {
			require.NoError(h.t, h.archive.compactLevel(h.t.Context(), cutLevel+1, 0, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryBucket()
			h := newHistory(t, store, 1)
			h.publishRandomCuts(11)
			publishStaleCuts := func() {
				for sequence := range uint64(4) {
					stale := Publisher{archive: h.archive, last: Cut{Sequence: sequence}, intact: Cut{Sequence: sequence}}
					_, err := stale.Publish(t.Context(), h.prepareDraft(sequence+1, []Entry{{Key: "stale", Value: []byte("x")}}))
					require.ErrorIs(t, err, ErrSuperseded)
				}
			}
			publishStaleCuts()
			// The reader has a bucket of its own, whose requests for cuts wait for the fork.
			forkHistory := sync.OnceFunc(func() {
				maintainArchive(t, openTestArchive(t, store), unlimitedAge, 3*testCutInterval)
				publishStaleCuts()
			})
			reader, readerArchive := *h, *h.archive
			reader.archive, readerArchive.bucket = &readerArchive, forkedBucket{store, t, forkHistory}
			read(&reader)
			require.Contains(t, store.objects, runID{cutLevel, 3}.getManifestName())
			for _, sequence := range h.listRestorePoints() {
				h.requireState(sequence)
			}
		})
	}
}

// forkedBucket calls forkHistory before it reads a cut, and refuses any merge, which could only be of the false cuts.
type forkedBucket struct {
	bucket.Bucket
	t           *testing.T
	forkHistory func()
}

func (b forkedBucket) Read(ctx context.Context, name string) ([]byte, error) {
	if strings.HasPrefix(name, getRunDirectory(cutLevel)) {
		b.forkHistory()
	}
	return b.Bucket.Read(ctx, name)
}

func (b forkedBucket) Create(_ context.Context, name string, _ []byte) error {
	b.t.Errorf("%s is created", name)
	return errInjected
}

func TestValidObjectInTheWrongPlaceIsDamage(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	for _, key := range []string{"{t}a", "{t}b"} {
		h.publishCut(Entry{Key: key, Value: []byte("x")})
	}
	h.publishRandomCuts(2)
	maintainArchive(t, h.archive, unlimitedAge, unlimitedAge)
	merged, err := h.archive.readManifest(t.Context(), runID{cutLevel + 1, 4})
	require.NoError(t, err)
	delete(store.objects, runID{cutLevel + 1, 4}.getManifestName())
	merged.After = 2
	require.NoError(t, h.archive.createManifest(t.Context(), merged))
	_, err = h.archive.OpenState(t.Context(), 4)
	require.ErrorContains(t, err, "no run has cut 2")

	store.objects[runID{cutLevel, 2}.getManifestName()] = store.objects[runID{cutLevel, 1}.getManifestName()]
	_, err = h.archive.OpenState(t.Context(), 2)
	require.ErrorContains(t, err, "the manifest of another run")
}

// repeatingBucket sends each Create twice, as a client does that has lost the first response.
type repeatingBucket struct{ bucket.Bucket }

func (b repeatingBucket) Create(ctx context.Context, name string, data []byte) error {
	_ = b.Bucket.Create(ctx, name, data)
	return b.Bucket.Create(ctx, name, data)
}

func TestRepeatedRequestsAreNoConflicts(t *testing.T) {
	h := newHistory(t, repeatingBucket{newMemoryBucket()}, 1)
	h.draft.Adoptions = record.Adoptions{{Name: "zone-1", LastEpoch: 9, Owner: "zone-2"}}
	h.publishRandomCuts(40)
	maintainArchive(t, h.archive, 20*testCutInterval, 5*testCutInterval)
	for _, sequence := range h.listRestorePoints() {
		h.requireState(sequence)
	}
}

func TestTimeSelectsTheNewestCutUpToIt(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	_, err := h.archive.OpenStateAt(t.Context(), testStartTime)
	require.ErrorIs(t, err, ErrNoRestorePoint)
	h.publishRandomCuts(50)
	h.clockOffset = 365 * 24 * time.Hour
	h.publishRandomCuts(70)
	h.clockOffset = 0
	h.publishRandomCuts(30)
	maintainArchive(t, h.archive, 1000*testCutInterval, 120*testCutInterval)
	for requested, expected := range map[uint64]uint64{16: 16, 19: 16, 21: 20, 40: 40, 50: 50, 121: 121, 133: 133, 150: 150, 170: 150} {
		state, err := h.archive.OpenStateAt(t.Context(), getCutTime(requested).Add(testCutInterval/2))
		require.NoError(t, err)
		require.Equal(t, expected, state.GetCut().Sequence, "time of cut %d", requested)
	}
	_, err = h.archive.OpenStateAt(t.Context(), getCutTime(90))
	require.ErrorContains(t, err, "between cut 50, of 2030-01-01T00:00:50Z, and cut 51, of 2031-01-01T00:00:51Z")
	_, err = h.archive.OpenStateAt(t.Context(), getCutTime(15))
	require.ErrorContains(t, err, "before the oldest restore point, of 2030-01-01T00:00:16Z")
	_, err = h.archive.OpenStateAt(t.Context(), getCutTime(300))
	require.ErrorContains(t, err, "after the newest cut, of 2030-01-01T00:02:30Z")
}

func TestOwnersFollowTheAdoptionsOfTheirCut(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	entry := Entry{Key: "key", Owner: record.Writer{Name: "zone-1", Epoch: 4}, Value: []byte{}}
	h.publishCut(entry)
	h.draft.Adoptions = record.Adoptions{{Name: "zone-1", LastEpoch: 4, Owner: "zone-2"}}
	h.publishCut()
	h.restartPublisher()
	h.publishCut()
	for sequence, expected := range map[uint64]string{1: "zone-1", 2: "zone-2", 3: "zone-2"} {
		state, err := h.archive.OpenState(t.Context(), sequence)
		require.NoError(t, err)
		require.Equal(t, expected, state.ResolveOwner(entry))
	}
}

func TestConsumerStopsAtANewIncarnationUntilItNamesIt(t *testing.T) {
	h := newHistory(t, newMemoryBucket(), 1)
	h.publishRandomCuts(3)
	reader := consumer{}
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
	h.publishRandomCuts(2)
	h.draft.Incarnation = 5
	h.publishRandomCuts(20)
	for range 2 {
		recovered, isRecovered := errors.AsType[*RecoveredError](reader.consumeChanges(h, math.MaxInt))
		require.True(t, isRecovered)
		require.EqualValues(t, 5, recovered.Incarnation)
		maintainArchive(t, h.archive, unlimitedAge, testCutInterval)
	}
	reader.config.Incarnation = 5
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
}

func TestForeignCursorsAreRefused(t *testing.T) {
	store := newMemoryBucket()
	h, other := newHistory(t, store, 1), newHistory(t, newMemoryBucket(), 1)
	h.publishRandomCuts(2)
	other.publishRandomCuts(9)
	copied := maps.Clone(store.objects)
	h.publishRandomCuts(2)
	reader := consumer{}
	require.NoError(t, reader.consumeChanges(h, math.MaxInt))
	valid := reader.config.After
	require.ErrorContains(t, reader.consumeChanges(other, math.MaxInt), "another archive")
	for _, selection := range []Selection{{Prefix: "other/"}, {Interval: GetPartition(1, 2)}} {
		moved := consumer{config: ChangesConfig{After: valid, Selection: selection}}
		err := moved.consumeChanges(h, math.MaxInt)
		require.ErrorIs(t, err, ErrCursorInvalid)
		require.ErrorContains(t, err, "another prefix or partition")
	}
	for _, reader.config.After = range []string{"c1", "17", valid[:len(valid)-1], valid + "A", strings.ToUpper(valid)} {
		require.ErrorIs(t, reader.consumeChanges(h, math.MaxInt), ErrCursorInvalid)
	}

	// The bucket goes back to an earlier copy, and then continues differently.
	store.objects, h.states, reader.config.After = copied, h.states[:3], valid
	require.ErrorContains(t, reader.consumeChanges(h, math.MaxInt), "the archive ends at cut 2")
	h.restartPublisher()
	h.publishRandomCuts(3)
	require.ErrorContains(t, reader.consumeChanges(h, math.MaxInt), "another cut 4")
}

func TestFollowerAndTwoMaintainersRunBesideThePublisher(t *testing.T) {
	target, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	h := newHistory(t, target, 1)
	h.archive.limits = datafile.DefaultLimits
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	var log testutil.LockedBuffer
	for range 2 {
		group.Go(func() {
			h.archive.RunMaintenance(ctx, MaintenanceConfig{
				Retention: unlimitedAge, ThinAfter: 4 * testCutInterval, GetShare: func() (int, int) { return 0, 1 }, Logger: slog.New(slog.NewTextHandler(&log, nil)),
			})
		})
	}
	var followedCut atomic.Uint64
	group.Go(func() {
		for batch, err := range h.archive.ReadChanges(ctx, ChangesConfig{Follows: true}) {
			if err == nil {
				followedCut.Store(batch.GetCut().Sequence)
			}
		}
	})
	for range 5 {
		h.publishRandomCuts(9)
		require.Eventually(t, func() bool { return followedCut.Load() == h.getNewest() }, time.Minute, time.Millisecond)
	}
	require.Eventually(t, func() bool {
		cuts, err := h.archive.listRuns(ctx, cutLevel, -1)
		return err == nil && len(cuts) == 5
	}, time.Minute, 10*time.Millisecond)
	cancel()
	group.Wait()
	for _, sequence := range h.listRestorePoints() {
		h.requireState(sequence)
	}
	require.Empty(t, log.String())
}
