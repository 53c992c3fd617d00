package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/archivetest"
	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// faultRun drives a coordinator, the maintenance and consumers through the S3 client. The first half of Cut.Number is an index of snapshots,
// so each cut of each history has one expected state.
type faultRun struct {
	t         *testing.T
	random    *rand.Rand
	store     *archivetest.Bucket
	archive   *Archive
	publisher *Publisher
	retention retentionEnforcer
	snapshots []map[string]string
	consumers [3]consumer
	// baseCount counts the repairs, and refusalCount the cursors of a lost history.
	baseCount, refusalCount int64
}

// publishCut changes some keys, and stores what differs from the last cut, as a resync does.
func (r *faultRun) publishCut(ctx context.Context) (err error) {
	keys := maps.Clone(r.snapshots[len(r.snapshots)-1])
	for range r.random.IntN(6) {
		key := []string{"", "a", "b", "c", "{t}d", "{t}e", "f", "g", "h", "i", "j", "k"}[r.random.IntN(12)]
		if keys[key] = fmt.Sprint(len(r.snapshots)); r.random.IntN(3) == 0 {
			delete(keys, key)
		}
	}
	r.snapshots = append(r.snapshots, keys)
	if r.publisher == nil {
		if r.publisher, err = r.archive.NewPublisher(ctx); err != nil {
			r.publisher = nil
			return err
		}
	}
	destination, previous := r.publisher.GetDestination(), r.snapshots[r.publisher.GetLastCut().Number[0]]
	if destination.IsBase {
		previous, r.baseCount = nil, r.baseCount+1
	}
	union := maps.Clone(keys)
	maps.Copy(union, previous)
	var entries []Entry
	for key := range union {
		if keys[key] != previous[key] {
			entries = append(entries, Entry{Key: key, Value: []byte(keys[key]), IsDeleted: keys[key] == ""})
		}
	}
	output := r.archive.NewWriterFor(destination)
	for _, entry := range slices.SortedFunc(slices.Values(entries), compareEntries) {
		if err = output.Add(ctx, entry); err != nil {
			return err
		}
	}
	number := uint64(len(r.snapshots) - 1)
	draft := Draft{Number: [2]uint64{number}, Time: getCutTime(number), Writers: Writers{Adoptions: record.Adoptions{{Name: "zone", LastEpoch: number / 16}}}}
	if draft.Files, err = output.Close(ctx); err != nil {
		return err
	}
	r.publisher.ageTime = draft.Time.Add(-testCutInterval)
	if _, err = r.publisher.Publish(ctx, draft); err != nil {
		r.publisher = nil
	}
	return err
}

// consumeChanges may stop within a batch. After a whole one, the table must equal its cut.
func (r *faultRun) consumeChanges(ctx context.Context, c *consumer, changeLimit int) error {
	if c.config.After == "" {
		c.table = map[string]string{}
	}
	for batch, err := range r.archive.ReadChanges(ctx, c.config) {
		if errors.Is(err, ErrCursorInvalid) {
			r.refusalCount++
		}
		if errors.Is(err, ErrCursorInvalid) || errors.Is(err, ErrCursorExpired) {
			c.config.After = ""
			return nil
		} else if err != nil {
			return err
		}
		for entry, err := range batch.Scan(ctx) {
			if changeLimit--; err != nil || changeLimit < 0 {
				return err
			}
			if c.table[entry.Key], c.config.After = string(entry.Value), batch.GetCursorAfter(entry.Key); entry.IsDeleted {
				delete(c.table, entry.Key)
			}
		}
		c.config.After = batch.GetCursor()
		require.Equal(r.t, r.snapshots[batch.GetCut().Number[0]], c.table, "table at cut %d", batch.GetCut().Sequence)
	}
	return nil
}

func (r *faultRun) checkNewestCut(ctx context.Context) error {
	_, err := r.archive.markDamage(ctx, (*catalog).planNewestState, nil)
	return err
}

func (r *faultRun) runRandomStep(ctx context.Context) error {
	switch step := r.random.IntN(14); step {
	case 0, 1, 2:
		return r.archive.compactLevel(ctx, level(1+step/2), 0, 1)
	case 3, 4:
		return r.retention.runPass(ctx)
	case 5:
		return r.checkNewestCut(ctx)
	case 6, 7:
		return r.consumeChanges(ctx, &r.consumers[r.random.IntN(1+r.random.IntN(len(r.consumers)))], r.random.IntN(40))
	}
	return r.publishCut(ctx)
}

// runFaultyStep has at most one faulty request, or a loss of objects if losesObjects.
func (r *faultRun) runFaultyStep(losesObjects bool) {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	fault, requestCount := archivetest.Fault(r.random.IntN(int(archivetest.FaultCount))), r.random.IntN(30)
	r.store.SetFaults(func() archivetest.Fault {
		if requestCount--; requestCount != -1 {
			return archivetest.NoFault
		}
		if fault == archivetest.Stall {
			cancel() // The process gives up, instead of waiting for the timeout.
		}
		return fault
	})
	switch names, loss := slices.Sorted(maps.Keys(r.store.CopyObjects())), r.random.IntN(40); {
	case losesObjects && loss < 3:
		r.store.RollBackAfter(r.random.IntN(8), r.random.IntN(40))
	case losesObjects && loss == 3 && len(names) > 1:
		r.store.LoseObject(names[1+r.random.IntN(len(names)-1)]) // The first is the descriptor.
	}
	_ = r.runRandomStep(ctx)
}

// requireStatus restores each point that the status counts, in a copy of the bucket.
func (r *faultRun) requireStatus() Status {
	copied, err := openBucket(r.t.Context(), &memoryBucket{objects: r.store.CopyObjects()})
	require.NoError(r.t, err)
	checked, err := copied.takeInventory(r.t.Context())
	require.NoError(r.t, err)
	cuts, _ := checked.listIntactCuts()
	for _, cut := range cuts {
		state, err := copied.OpenStateAt(r.t.Context(), cut.Time)
		require.NoError(r.t, err, "cut %d", cut.Sequence)
		require.Equal(r.t, *cut, state.GetCut())
		entries, err := collectEntries(state.Scan(r.t.Context(), Selection{}))
		require.NoError(r.t, err, "cut %d", cut.Sequence)
		actual := map[string]string{}
		for _, entry := range entries {
			actual[entry.Key] = string(entry.Value)
		}
		require.Equal(r.t, r.snapshots[cut.Number[0]], actual, "cut %d", cut.Sequence)
	}
	status, err := copied.GetStatus(r.t.Context())
	require.NoError(r.t, err)
	require.Equal(r.t, len(cuts), status.RestorePointCount)
	return status
}

// Odd seeds also roll the bucket back and lose single objects.
func TestEveryReportedPointRestoresExactlyUnderBucketFaults(t *testing.T) {
	server := archivetest.StartServer(t)
	var baseCount, refusalCount atomic.Int64
	t.Cleanup(func() {
		if testing.Short() {
			return
		}
		// A require in a cleanup would discard the output of the seeds.
		t.Logf("%d new bases, %d refused cursors", baseCount.Load(), refusalCount.Load())
		assert.Positive(t, baseCount.Load())
		assert.Positive(t, refusalCount.Load())
	})
	for seed := range 1 + testutil.GetSeedCount(11) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := faultRun{t: t, random: rand.New(rand.NewPCG(seed, 1)), store: server.AddBucket(fmt.Sprint("seed-", seed)), snapshots: []map[string]string{{}}}
			target, err := bucket.Open(r.store.URL)
			require.NoError(t, err)
			r.archive = openTestArchive(t, target)
			r.archive.limits = datafile.Limits{PageBytes: 20, FileBytes: 150}
			r.store.Checkpoint()
			r.retention = retentionEnforcer{archive: r.archive, retention: time.Duration(20+r.random.IntN(60)) * testCutInterval, thinAfter: time.Duration(1+r.random.IntN(12)) * testCutInterval}
			for step := range 200 {
				if r.runFaultyStep(seed%2 == 1); step%3 == 0 {
					r.requireStatus()
				}
			}

			// Without faults the newest cut becomes intact, and thinning goes on.
			r.store.SetFaults(nil)
			for range 40 {
				_ = errors.Join(r.checkNewestCut(t.Context()), r.publishCut(t.Context()), r.archive.compactLevel(t.Context(), 1, 0, 1), r.retention.runPass(t.Context()))
			}
			status := r.requireStatus()
			require.NoError(t, status.Damage)
			require.EqualValues(t, len(r.snapshots)-1, status.Newest.Number[0])
			require.Less(t, status.Newest.Sequence-status.FirstUnthinned.Sequence, uint64(20))
			if seed%2 == 0 {
				require.Zero(t, r.baseCount+r.refusalCount, "no wrong response counts as damage")
				for name := range r.store.CopyObjects() {
					require.False(t, strings.HasSuffix(name, damagedSuffix), name)
				}
			}
			baseCount.Add(r.baseCount)
			refusalCount.Add(r.refusalCount)
		})
	}
}
