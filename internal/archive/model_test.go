package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

var errInjected = errors.New("injected failure")

// memoryBucket calls beforeRequest, without its lock, before each request.
type memoryBucket struct {
	mutex                   sync.Mutex
	objects                 map[string][]byte
	readBytes, requestCount int
	beforeRequest           func(operation, name string) error
	ignoresConditions       bool
}

func newMemoryBucket() *memoryBucket { return &memoryBucket{objects: map[string][]byte{}} }

func (b *memoryBucket) runRequest(operation, name string, run func() error) error {
	if b.beforeRequest != nil {
		if err := b.beforeRequest(operation, name); err != nil {
			return err
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestCount++
	return run()
}

func (b *memoryBucket) Create(_ context.Context, name string, data []byte) error {
	return b.runRequest("create", name, func() error {
		if b.objects[name] != nil && !b.ignoresConditions {
			return bucket.ErrExists
		}
		b.objects[name] = bytes.Clone(data)
		return nil
	})
}

func (b *memoryBucket) Read(ctx context.Context, name string) ([]byte, error) {
	return b.ReadRange(ctx, name, 0, -1)
}

func (b *memoryBucket) ReadRange(_ context.Context, name string, offset, length int64) (data []byte, err error) {
	err = b.runRequest("read", name, func() error {
		stored, isFound := b.objects[name]
		if length < 0 {
			length = int64(len(stored))
		}
		if !isFound {
			return bucket.ErrNotFound
		} else if offset+length > int64(len(stored)) {
			return bucket.ErrTruncated
		}
		data = bytes.Clone(stored[offset : offset+length])
		b.readBytes += len(data)
		return nil
	})
	return data, err
}

func (b *memoryBucket) List(_ context.Context, directory string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		var listed []bucket.Object
		if err := b.runRequest("list", directory, func() error {
			for name, data := range b.objects {
				if suffix, isInside := strings.CutPrefix(name, directory+"/"); isInside {
					listed = append(listed, bucket.Object{Name: suffix, Bytes: int64(len(data))})
				}
			}
			return nil
		}); err != nil {
			yield(bucket.Object{}, err)
			return
		}
		slices.SortFunc(listed, func(first, second bucket.Object) int { return strings.Compare(first.Name, second.Name) })
		for _, object := range listed {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func (b *memoryBucket) Delete(_ context.Context, name string) error {
	return b.runRequest("delete", name, func() error {
		delete(b.objects, name)
		return nil
	})
}

const (
	testFanIn       = 4
	testCutInterval = time.Second
)

var testStartTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// history publishes random cuts, and keeps the expected state at each.
type history struct {
	t         *testing.T
	random    *rand.Rand
	archive   *Archive
	publisher *Publisher
	// states is indexed by sequence number.
	states []map[string]Entry
	// draft has the fields of the next cut that stay.
	draft       Draft
	clockOffset time.Duration
}

func openTestArchive(t *testing.T, target bucket.Bucket) *Archive {
	opened, err := createOrOpen(t.Context(), target, descriptor{Format: formatVersion, ID: rand.Uint64(), ClusterID: 7, FanIn: testFanIn})
	require.NoError(t, err)
	opened.limits = datafile.Limits{PageBytes: 200, FileBytes: 900}
	opened.recheckDelay = 0
	return opened
}

func newHistory(t *testing.T, target bucket.Bucket, seed uint64) *history {
	created := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), archive: openTestArchive(t, target), states: []map[string]Entry{{}}}
	created.restartPublisher()
	return created
}

func (h *history) restartPublisher() {
	var err error
	h.publisher, err = h.archive.NewPublisher(h.t.Context())
	require.NoError(h.t, err)
}

func (h *history) getNewest() uint64 { return uint64(len(h.states) - 1) }

func getCutTime(sequence uint64) time.Time {
	return testStartTime.Add(time.Duration(sequence) * testCutInterval)
}

// drawEntry draws versions that can go back, as after a recovery.
func (h *history) drawEntry() Entry {
	entry := Entry{Key: fmt.Sprintf([]string{"player/{%d}/gold", "player/{%d}/items", "market/%d", "binary/\xff{%d}\xff"}[h.random.IntN(4)], h.random.IntN(12))}
	entry.Version = record.Version{Generation: h.random.Uint64(), Counter: h.random.Uint64N(9)}
	if h.random.IntN(3) > 0 {
		entry.Owner = record.Writer{Name: fmt.Sprint("zone-", h.random.IntN(3)), Epoch: h.random.Uint64N(9)}
	}
	if entry.Version.Counter == 0 {
		entry.Lineage.FormerOwners[0] = record.HashName(fmt.Sprint(entry.Version))
	}
	if entry.IsDeleted = h.random.IntN(4) == 0; entry.IsDeleted {
		return entry
	}
	entry.Value, entry.Checksum, entry.IsEphemeral = make([]byte, h.random.IntN(4)*h.random.IntN(60)), h.random.Uint32(), h.random.IntN(9) == 0
	for index := range entry.Value {
		entry.Value[index] = byte(h.random.Uint32())
	}
	if h.random.IntN(4) == 0 {
		entry.TTL = time.Duration(1+h.random.IntN(100)) * testCutInterval
		entry.TTLDelay = time.Duration(entry.Checksum%2*(entry.Checksum%23)) * testCutInterval / 2
	}
	return entry
}

func compareEntries(first, second Entry) int {
	return wire.GetScanPosition(first.Key).Compare(wire.GetScanPosition(second.Key))
}

func (h *history) publishRandomCuts(count int) {
	for range count {
		entries := make([]Entry, h.random.IntN(3)*h.random.IntN(12))
		for index := range entries {
			entries[index] = h.drawEntry()
		}
		h.publishCut(entries...)
	}
}

// prepareDraft stores entries through two writers, as two workers would.
func (h *history) prepareDraft(sequence uint64, entries []Entry) Draft {
	draft := h.draft
	draft.Time = getCutTime(sequence).Add(h.clockOffset)
	for _, part := range [][]Entry{entries[len(entries)/2:], entries[:len(entries)/2]} {
		writer := h.archive.NewFileWriter(sequence)
		for _, entry := range part {
			require.NoError(h.t, writer.Add(h.t.Context(), entry))
		}
		files, err := writer.Close(h.t.Context())
		require.NoError(h.t, err)
		draft.Files = append(draft.Files, files...)
	}
	return draft
}

func (h *history) publishCut(entries ...Entry) {
	slices.SortFunc(entries, compareEntries)
	entries = slices.CompactFunc(entries, func(first, second Entry) bool { return first.Key == second.Key })
	draft := h.prepareDraft(h.getNewest()+1, entries)
	h.publisher.ageTime = draft.Time.Add(-testCutInterval) // The test's times have no monotonic reading.
	cut, err := h.publisher.Publish(h.t.Context(), draft)
	require.NoError(h.t, err)
	require.Equal(h.t, h.getNewest()+1, cut.Sequence)
	state := maps.Clone(h.states[h.getNewest()])
	for key, entry := range state {
		if entry.TTL > 0 {
			total := max(entry.TTL+entry.TTLDelay-testCutInterval, time.Nanosecond)
			entry.TTL = min(entry.TTL, total)
			entry.TTLDelay = total - entry.TTL
			state[key] = entry
		}
	}
	for _, entry := range entries {
		if state[entry.Key] = entry; entry.IsDeleted && entry.Owner.Name == "" {
			delete(state, entry.Key)
		}
	}
	h.states = append(h.states, state)
}

// maintainArchive runs each kind of pass twice, which also deletes what the first has made obsolete.
func maintainArchive(t *testing.T, target *Archive, retention, thinAfter time.Duration) {
	for range 2 {
		require.NoError(t, target.compactLevel(t.Context(), cutLevel+1, 0, 1))
		require.NoError(t, target.compactLevel(t.Context(), topLevel, 0, 1))
		require.NoError(t, (&retentionEnforcer{archive: target, retention: retention, thinAfter: thinAfter}).runPass(t.Context()))
	}
}

func collectEntries(entries iter.Seq2[Entry, error]) (collected []Entry, err error) {
	for entry, err := range entries {
		if err != nil {
			return collected, err
		}
		collected = append(collected, entry)
	}
	return collected, nil
}

func (h *history) listExpected(sequence uint64) []Entry {
	return slices.SortedFunc(maps.Values(h.states[sequence]), compareEntries)
}

func (h *history) requireState(sequence uint64) {
	state, err := h.archive.OpenState(h.t.Context(), sequence)
	require.NoError(h.t, err, "cut %d", sequence)
	actual, err := collectEntries(state.Scan(h.t.Context(), Selection{}))
	require.NoError(h.t, err, "cut %d", sequence)
	require.Equal(h.t, h.listExpected(sequence), actual, "cut %d", sequence)
}

func (h *history) listRestorePoints() (sequences []uint64) {
	current, err := h.archive.readCatalog(h.t.Context())
	require.NoError(h.t, err)
	for points, index := current.listPoints(), 0; index < points.getLength(); index++ {
		sequences = append(sequences, points.getSequence(index))
	}
	return sequences
}

// consumer keeps a table of values, and its cursor with it.
type consumer struct {
	config ChangesConfig
	table  map[string]string
}

// consumeChanges stops after changeLimit changes, and checks the table after each whole batch.
func (c *consumer) consumeChanges(h *history, changeLimit int) error {
	if c.config.After == "" {
		c.table = map[string]string{}
	}
	for batch, err := range h.archive.ReadChanges(h.t.Context(), c.config) {
		if err != nil {
			return err
		}
		for entry, err := range batch.Scan(h.t.Context()) {
			if changeLimit--; err != nil || changeLimit < 0 {
				return err
			}
			if c.table[entry.Key] = string(entry.Value); entry.IsDeleted {
				delete(c.table, entry.Key)
			}
			c.config.After = batch.GetCursorAfter(entry.Key)
		}
		c.config.After = batch.GetCursor()
		expected := map[string]string{}
		for key, entry := range h.states[batch.GetCut().Sequence] {
			if !entry.IsDeleted && isSelected(c.config.Selection, key) {
				expected[key] = string(entry.Value)
			}
		}
		require.Equal(h.t, expected, c.table, "cut %d", batch.GetCut().Sequence)
	}
	return nil
}

func isSelected(selection Selection, key string) bool {
	position, interval := wire.GetScanPosition(key), selection.Interval
	return strings.HasPrefix(key, selection.Prefix) && position.Compare(interval.Start) >= 0 && (interval.End == wire.ScanPosition{} || position.Compare(interval.End) < 0)
}
