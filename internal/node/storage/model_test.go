package storage

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// model is the specification of a Store's mutations.
type model struct {
	states      map[string]record.State
	lastEntries map[string]uint64
	floors      map[ring.Slot]uint64
	metadata    map[string]string
	// entryKeys[n-1] is the key of entry n.
	entryKeys []string
}

func newModel() *model {
	return &model{
		states: map[string]record.State{}, lastEntries: map[string]uint64{},
		floors: map[ring.Slot]uint64{}, metadata: map[string]string{},
	}
}

func (m *model) clone() *model {
	return &model{maps.Clone(m.states), maps.Clone(m.lastEntries), maps.Clone(m.floors), maps.Clone(m.metadata), m.entryKeys}
}

func (m *model) getState(key string) record.State {
	if state, isPresent := m.states[key]; isPresent {
		return state
	}
	return record.State{Promise: m.floors[ring.HashKey(key)]}
}

func (m *model) appendEntry(key string, state record.State) bool {
	m.entryKeys = append(slices.Clip(m.entryKeys), key)
	m.states[key], m.lastEntries[key] = state, uint64(len(m.entryKeys))
	return true
}

func (m *model) appendPromise(key string, generation uint64) bool {
	state := m.getState(key)
	if generation <= state.Promise {
		return false
	}
	state.Promise = generation
	return m.appendEntry(key, state)
}

func (m *model) findPending(key string, version record.Version) (record.Header, bool) {
	for _, header := range m.states[key].Pending {
		if header.Version == version {
			return header, true
		}
	}
	return record.Header{}, false
}

func (m *model) appendPending(key string, header record.Header) bool {
	state := m.getState(key)
	if _, isHeld := m.findPending(key, header.Version); isHeld || header.Version.Compare(state.Saved.Version) <= 0 {
		return false
	}
	state.Promise = max(state.Promise, header.Version.Generation)
	state.Pending = append(slices.Clone(state.Pending), header)
	slices.SortFunc(state.Pending, func(a, b record.Header) int { return a.Version.Compare(b.Version) })
	return m.appendEntry(key, state)
}

func (m *model) appendSaved(key string, header record.Header) bool {
	state := m.states[key]
	if header.Version.Compare(state.Saved.Version) <= 0 {
		return false
	}
	if held, isHeld := m.findPending(key, header.Version); isHeld {
		header = held
	}
	next := record.State{Promise: max(state.Promise, header.Version.Generation), Saved: header}
	for _, pending := range state.Pending {
		if pending.Version.Compare(header.Version) > 0 {
			next.Pending = append(next.Pending, pending)
		}
	}
	return m.appendEntry(key, next)
}

func (m *model) markSaved(key string, version record.Version) bool {
	header, isHeld := m.findPending(key, version)
	return isHeld && m.appendSaved(key, header)
}

func (m *model) raiseFloor(slot ring.Slot, floor uint64) {
	if floor > m.floors[slot] {
		m.floors[slot] = floor
	}
}

func (m *model) dropKey(key string) {
	delete(m.states, key)
	delete(m.lastEntries, key)
}

func (m *model) purgeKey(key string) {
	if state, isPresent := m.states[key]; isPresent {
		m.raiseFloor(ring.HashKey(key), state.Promise+1)
		m.dropKey(key)
	}
}

func (m *model) dropSpan(span ring.Span) {
	for key := range m.states {
		if span.Contains(ring.HashKey(key)) {
			m.dropKey(key)
		}
	}
}

func (m *model) getSummaries() map[ring.Slot]SlotSummary {
	summaries := map[ring.Slot]SlotSummary{}
	for key, state := range m.states {
		summary := summaries[ring.HashKey(key)]
		summary.KeyCount++
		summary.StateDigest += HashState(key, state)
		if state.Saved.IsLive() {
			summary.LiveDigest += index.HashSaved(key, state.Saved)
			summary.LiveBytes += int64(state.Saved.ValueLength)
		}
		if len(state.Pending) == 0 && (state.Saved.Version.IsZero() || (state.Saved.Deleted && state.Saved.Owner == record.Writer{} && state.Saved.Lineage == record.Lineage{})) {
			summary.PurgeableCount++
		}
		summaries[ring.HashKey(key)] = summary
	}
	return summaries
}

// String lists the whole state, one item on each line.
func (m *model) String() string {
	lines := []string{fmt.Sprint("head ", len(m.entryKeys))}
	for key, state := range m.states {
		lines = append(lines, fmt.Sprintf("key %q %v entry %d", key, state, m.lastEntries[key]))
	}
	for slot, floor := range m.floors {
		lines = append(lines, fmt.Sprint("floor ", slot, " ", floor))
	}
	for name, value := range m.metadata {
		lines = append(lines, fmt.Sprintf("metadata %q %x", name, value))
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// extractModel reads the state of store. It leaves the entry keys empty.
func extractModel(store *Store) *model {
	m := newModel()
	m.entryKeys = make([]string, store.GetHead().Entry)
	store.ScanKeys("", func(key string, _ ring.Slot, state record.State) bool {
		m.states[key], m.lastEntries[key] = state, store.getLastEntry(key)
		return true
	})
	store.ScanSlotSummaries(index.AllSlots, func(slot ring.Slot, _ SlotSummary, floor uint64) bool {
		m.raiseFloor(slot, floor)
		return true
	})
	store.ScanMetadata("", func(name string, value []byte) bool {
		if name != uptimeMetadataName {
			m.metadata[name] = string(value)
		}
		return true
	})
	return m
}

// getLastEntry returns the number of the entry that last changed key, which must be present.
func (s *Store) getLastEntry(key string) uint64 {
	handle, _ := s.Find(key)
	return s.index.GetLastEntry(handle, s.history.GetHead())
}
