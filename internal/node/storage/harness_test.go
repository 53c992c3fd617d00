package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/wal"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/record/recordtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// harness drives a Store on a simulated loop and disk, beside a model.
type harness struct {
	t       testing.TB
	random  *rand.Rand
	world   *simnet.World
	process *simnet.Process
	disk    *vfs.Memory
	config  Config
	store   *Store
	// snapshots holds the model after each mutation, from the last one known to be durable.
	snapshots   []*model
	values      map[uint32][]byte
	failure     error
	corruptKeys []string
	// areReadErrorsExpected is set while reads may fail by injection.
	areReadErrorsExpected bool
	// handles holds the last handle of each key, which later mutations may have made stale.
	handles map[string]Handle
	// hasDeltas makes most random values deltas.
	hasDeltas bool
}

func newHarness(t testing.TB, seed uint64, config Config) *harness {
	h := &harness{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), world: simnet.NewWorld(simnet.Config{Seed: seed}),
		disk: vfs.NewMemory(), config: config, snapshots: []*model{newModel()}, values: map[uint32][]byte{},
	}
	h.config.Directory = "data"
	h.config.OnFailure = func(err error) { h.failure = err }
	h.config.OnCorruptValue = func(key string) { h.corruptKeys = append(h.corruptKeys, key) }
	return h
}

// getSmallConfig makes a few hundred mutations reach every background activity.
func getSmallConfig(seed uint64) Config {
	return Config{
		SegmentBytes: 2048 << (seed % 2), ImageBytes: int64(seed%5) * 512, LogRetentionBytes: 3000, CacheBytes: 1 + int64(seed%3)*1000,
		MaxConcurrentSyncs: 1 + int(seed/2%wal.MaxFramesInFlight), RetryDelay: 20 * time.Millisecond,
		MaxOpenFiles: 3 + int(seed%5)*4,
	}
}

func startHarness(t testing.TB, seed uint64, config Config) *harness {
	h := newHarness(t, seed, config)
	require.NoError(t, h.openStore())
	return h
}

func (h *harness) openStore() (err error) {
	h.process, h.failure = h.world.StartProcess("node"), nil
	h.config.Loop, h.config.FS = h.process, h.disk
	h.handles = map[string]Handle{}
	h.store, err = Open(h.config)
	return err
}

func (h *harness) getModel() *model { return h.snapshots[len(h.snapshots)-1] }

// forkModel returns the model to which to apply the next mutation.
func (h *harness) forkModel() *model {
	h.snapshots = append(h.snapshots, h.getModel().clone())
	return h.getModel()
}

func (h *harness) startSync() {
	durable, head := h.getModel(), h.store.GetHead().Entry
	h.store.Sync(func() {
		require.GreaterOrEqual(h.t, h.store.GetDurable().Entry, head)
		h.snapshots = h.snapshots[slices.Index(h.snapshots, durable):]
	})
}

func (h *harness) waitUntil(isDone func() bool) {
	h.t.Helper()
	require.True(h.t, h.world.RunUntil(time.Minute, isDone), "timeout; storage failure: %v", h.failure)
}

func (h *harness) waitUntilDurable() {
	h.t.Helper()
	isDurable := false
	h.startSync()
	h.store.Sync(func() { isDurable = true })
	h.waitUntil(func() bool { return isDurable })
}

func (h *harness) makeRecord(key string, version record.Version, valueBytes int) record.Record {
	value := make([]byte, valueBytes)
	for index := range value {
		value[index] = byte(h.random.Uint32())
	}
	header := record.Header{Version: version, ValueLength: uint32(valueBytes), Checksum: record.ComputeChecksum(value)}
	h.values[header.Checksum] = value
	return record.Record{Key: key, Header: header, Value: value}
}

// putValue saves the next version of key.
func (h *harness) putValue(key string, valueBytes int) record.Record {
	m := h.forkModel()
	saved := h.makeRecord(key, record.Version{Generation: 1, Counter: m.getState(key).Saved.Version.Counter + 1}, valueBytes)
	require.Equal(h.t, m.appendSaved(key, saved.Header), h.store.AppendSaved(saved))
	return saved
}

func (h *harness) drawRecord(key string, state record.State) record.Record {
	version := state.GetNewest().Version
	version.Generation = max(1, version.Generation+uint64(h.random.IntN(8)/7))
	version.Counter = max(2, version.Counter+uint64(h.random.IntN(5))) - 1
	valueBytes := []int{0, 0, 10, 60, 150, 300}[h.random.IntN(6)]
	if h.random.IntN(200) == 0 {
		valueBytes = 5000
	}
	drawn := h.makeRecord(key, version, valueBytes)
	drawn.Deleted, drawn.Compressed = valueBytes == 0 && h.random.IntN(4) > 0, valueBytes == 60
	if epoch := h.random.Uint64N(4); epoch > 0 {
		drawn.Owner = record.Writer{Name: fmt.Sprint("writer-", epoch%2), Epoch: epoch}
		drawn.IsEphemeral = valueBytes == 10
	}
	if valueBytes == 150 {
		drawn.Expiry = record.Expiry{ID: version.Counter%3 + 1, TTL: time.Hour}
	}
	// Half of the generations have a lineage, of every length.
	for index := range int(version.Generation % 2 * (version.Counter % (record.MaxFormerOwners + 1))) {
		drawn.Lineage.FormerOwners[index] = record.HashName(fmt.Sprint(key, index))
	}
	if drawn.IsLive() && drawn.Owner.Name == "" && version.Counter%2 == 0 {
		drawn.Lineage.Author = record.HashName(key)
	}
	if h.hasDeltas && valueBytes > 0 && h.random.IntN(5) > 0 {
		return h.addAnchor(drawn, []record.Header{state.Saved, state.GetNewest()}[h.random.IntN(2)])
	}
	return drawn
}

func (h *harness) mutateRandomly() {
	keyIndex := min(h.random.IntN(40), h.random.IntN(40))
	key := fmt.Sprint("key/", keyIndex)
	if keyIndex%3 == 0 {
		key = fmt.Sprint("{tag}", keyIndex)
	}
	m, store := h.forkModel(), h.store
	state := m.getState(key)
	switch choice := h.random.IntN(100); {
	case choice < 25:
		pending := h.drawRecord(key, state)
		handle, _, isAppended := appendPending(store, pending)
		h.handles[key] = handle
		require.Equal(h.t, m.appendPending(key, pending.Header), isAppended)
	case choice < 35:
		saved, isAppended := h.drawRecord(key, state), false
		store.AppendSavedBatch([]record.Record{saved, saved}, func(position int) { isAppended = position == 0 })
		require.Equal(h.t, m.appendSaved(key, saved.Header), isAppended)
	case choice < 60:
		saved := h.drawRecord(key, state)
		require.Equal(h.t, m.appendSaved(key, saved.Header), store.AppendSaved(h.omitAnchorIfHeld(saved)))
	case choice < 75:
		version := state.Saved.Version
		if len(state.Pending) > 0 {
			version = state.Pending[h.random.IntN(len(state.Pending))].Version
		}
		require.Equal(h.t, m.markSaved(key, version), store.MarkSavedAt(h.handles[key], key, version))
	case choice < 80:
		generation := state.Promise + h.random.Uint64N(3)
		require.Equal(h.t, m.appendPromise(key, generation), store.AppendPromise(key, generation))
	case choice < 84:
		m.purgeKey(key)
		store.Purge(key)
	case choice < 87:
		m.dropKey(key)
		store.Drop(key)
	case choice < 88:
		slot := ring.HashKey(key)
		span := ring.Span{First: slot - min(slot, 9000), Last: slot}
		m.dropSpan(span)
		store.DropSpan(span)
	case choice < 90:
		floor := h.random.Uint64N(9)
		m.raiseFloor(ring.HashKey(key), floor)
		store.RaiseFloor(ring.HashKey(key), floor)
	case choice < 93:
		newest := state.GetNewest()
		store.Repair(record.Record{Key: key, Header: newest, Value: h.values[newest.Checksum]})
	case choice < 98:
		name, value := fmt.Sprint("name/", keyIndex%4), h.makeRecord("", record.Version{}, h.random.IntN(40)).Value
		m.metadata[name] = string(value)
		store.PutMetadata(name, value)
	default:
		name := fmt.Sprint("name/", keyIndex%4)
		delete(m.metadata, name)
		store.DeleteMetadata(name)
	}
	actual, _ := store.Get(key)
	require.Equal(h.t, m.getState(key), actual, "key %q", key)
	store.PrefetchHandles(1, func(int) Handle { return h.handles[key] })
	saved, hasValue := store.PeekSaved(h.handles[key], key)
	require.Equal(h.t, actual.Saved, saved.Header)
	if hasValue {
		require.Equal(h.t, string(h.values[saved.Checksum]), string(saved.Value))
	}
}

// runWorkload mutates, syncs and reads at random, until the store fails.
func (h *harness) runWorkload(mutationCount int) {
	for count := 0; count < mutationCount && h.failure == nil; count++ {
		h.mutateRandomly()
		if h.random.IntN(3) == 0 {
			h.startSync()
		}
		if h.random.IntN(60) == 0 {
			h.startReadingAll(func() {})
		}
		if h.random.IntN(2) == 0 {
			h.world.RunFor(time.Duration(h.random.IntN(1500)) * time.Microsecond)
		}
	}
}

// startReadingAll reads every held record and compares its value.
func (h *harness) startReadingAll(done func()) {
	var records []record.Record
	h.store.ScanKeys("", func(key string, _ ring.Slot, state record.State) bool {
		for _, header := range append([]record.Header{state.Saved}, state.Pending...) {
			if !header.Version.IsZero() {
				records = append(records, record.Record{Key: key, Header: header})
			}
		}
		return true
	})
	h.store.ReadValues(records, func(errors []error) {
		for index, read := range records {
			if errors != nil && errors[index] != nil {
				require.True(h.t, h.areReadErrorsExpected, "%v", errors[index])
			} else if string(h.values[read.Checksum]) != string(read.Value) {
				require.Equal(h.t, h.values[read.Checksum], read.Value, "key %q", read.Key)
			}
		}
		done()
	})
}

func (h *harness) checkValues() {
	isDone := false
	h.startReadingAll(func() { isDone = true })
	h.waitUntil(func() bool { return isDone })
}

// checkContents compares every query of the store with the model.
func (h *harness) checkContents() {
	m := h.getModel()
	require.Equal(h.t, m.String(), extractModel(h.store).String())
	summaries, slotKeys := map[ring.Slot]SlotSummary{}, []string{}
	h.store.ScanSlotSummaries(index.AllSlots, func(slot ring.Slot, summary SlotSummary, _ uint64) bool {
		if summary != (SlotSummary{}) {
			summaries[slot] = summary
		}
		h.store.ScanSlot(slot, "", func(key string, _ record.State) bool {
			slotKeys = append(slotKeys, key)
			return ring.HashKey(key) == slot
		})
		return true
	})
	require.Equal(h.t, m.getSummaries(), summaries)
	span, liveBytes, keyCount, purgeableCount := ring.Span{First: 100, Last: 50_000}, int64(0), int64(0), 0
	for slot, summary := range summaries {
		if span.Contains(slot) {
			liveBytes, keyCount, purgeableCount = liveBytes+summary.LiveBytes, keyCount+int64(summary.KeyCount), purgeableCount+summary.PurgeableCount
		}
	}
	require.Equal(h.t, liveBytes, h.store.GetLiveBytes(span))
	require.Equal(h.t, purgeableCount, h.store.SumSpan(span).PurgeableCount)
	require.Equal(h.t, h.store.GetStats().IndexBytes*keyCount/int64(max(1, len(slotKeys))), h.store.EstimateSpanIndexBytes(span))
	slices.Sort(slotKeys)
	require.Equal(h.t, slices.Sorted(maps.Keys(m.states)), slices.Collect(slices.Values(slotKeys)))
	require.Len(h.t, slotKeys, h.store.GetStats().KeyCount)

	for _, name := range []string{"writer-0", "writer-1", "absent"} {
		var expectedKeys, actualKeys []string
		for _, key := range slotKeys {
			if m.states[key].Saved.Owner.Name == name {
				expectedKeys = append(expectedKeys, key)
			}
		}
		h.store.ScanOwner(name, "", func(key string, _ ring.Slot, _ record.State) bool {
			actualKeys = append(actualKeys, key)
			return true
		})
		require.Equal(h.t, expectedKeys, actualKeys, "keys of %s", name)
	}

	expectedUnsettled, actualUnsettled := map[string]bool{}, map[string]bool{}
	for key, state := range m.states {
		if len(state.Pending) > 0 {
			expectedUnsettled[key] = true
		}
	}
	h.store.ScanUnsettled(func(key string) { actualUnsettled[key] = true })
	require.Equal(h.t, expectedUnsettled, actualUnsettled)

	lastEntry := h.store.history.GetTruncated()
	h.store.ScanEntries(0, 1<<62, index.AllSlots, func(entry uint64, key string) bool {
		lastEntry++
		return entry == lastEntry && key == m.entryKeys[entry-1]
	})
	require.Equal(h.t, h.store.GetHead().Entry, lastEntry, "first wrong or missing entry")
	h.checkValues()
}

// killProcess ends the process, with a power loss unless isPowerKept.
func (h *harness) killProcess(isPowerKept bool, crashSeed uint64) {
	h.process.Kill()
	if isPowerKept {
		h.disk.KillProcess()
	} else {
		h.disk.Crash(crashSeed)
	}
}

// recoverStore opens the store and checks that it holds a prefix of the mutations
// that includes all durable ones.
func (h *harness) recoverStore() {
	h.areReadErrorsExpected, h.corruptKeys = false, nil
	require.NoError(h.t, h.openStore())
	require.False(h.t, h.store.IsDamaged())
	actual := extractModel(h.store).String()
	index := slices.IndexFunc(h.snapshots, func(m *model) bool {
		return uint64(len(m.entryKeys)) == h.store.GetHead().Entry && m.String() == actual
	})
	if index < 0 {
		require.Equal(h.t, h.snapshots[0].String(), actual, "the recovered state is no prefix of the mutations")
	}
	h.snapshots = h.snapshots[index : index+1]
	h.checkContents()
	require.Empty(h.t, h.corruptKeys)
}

func (h *harness) closeStore() {
	require.NoError(h.t, h.store.Close())
	h.snapshots = h.snapshots[len(h.snapshots)-1:]
	h.world.RunFor(time.Millisecond)
	h.process.Kill()
}

func appendPending(store *Store, pending record.Record) (Handle, Location, bool) {
	var lookup Lookup
	store.LookUp(0, pending.Key, &lookup)
	if pending.IsDelta() && store.CanAppend(&lookup, new(recordtest.OmitAnchor(pending))) {
		pending = recordtest.OmitAnchor(pending)
	}
	location, isAppended := store.AppendPendingAt(&lookup, &pending)
	return lookup.ID, location, isAppended
}
