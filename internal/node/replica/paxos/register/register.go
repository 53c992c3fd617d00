// Package register is this node's copy of the Paxos registers, which the proposer and the acceptor share.
// It appends their pending records to the store, makes barriers wait for them, and exposes them once they are saved.
package register

import (
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

// Store changes the registers in a storage.Store.
type Store struct {
	node       *role.Node
	store      *storage.Store
	runBarrier func(slot ring.Slot, done func(isCompleted bool))
	ranges     []*role.Range
	sources    sourceTable
	// lastTick is the time of the last call of HandleTick, and lastSave its value at the last saved write.
	lastTick, lastSave time.Duration
}

// New returns a Store with no range. runBarrier is replica.Replica.RunBarrier.
func New(node *role.Node, runBarrier func(slot ring.Slot, done func(isCompleted bool))) *Store {
	return &Store{node: node, store: node.Store, runBarrier: runBarrier, lastTick: node.Loop.Now()}
}

// HandleRanges adopts the ranges of the node.
func (s *Store) HandleRanges() { s.ranges = s.node.Ranges }

// HandleTick advances the clock of HasSavedWithin, so that a write need not read the time.
func (s *Store) HandleTick(now time.Duration) { s.lastTick = now }

// HasSavedWithin reports whether MarkSaved was called in the last interval.
func (s *Store) HasSavedWithin(interval time.Duration) bool {
	return s.lastSave != 0 && s.node.Loop.Now()-s.lastSave < interval
}

// Appended is what this node needs to mark a record of the write path saved.
type Appended struct {
	key     string
	version record.Version
	handle  storage.Handle
	slot    ring.Slot
	// isTransactional marks a result of appendTransactional, which has only a key, a version and a slot.
	isTransactional bool
	// state is the range in which the record is number trackedNumber of Barriers. It is nil if the store held the record already.
	state         *role.Range
	trackedNumber int
	source        Source
}

// NewPromised returns an Appended for a promise, which serves only PrefetchKey.
func NewPromised(handle storage.Handle) Appended { return Appended{handle: handle} }

// IsNew reports whether AppendPending has returned the location of the record's value.
func (a *Appended) IsNew() bool { return a.state != nil }

// GetSlot returns the slot of the record's key.
func (a *Appended) GetSlot() ring.Slot { return a.slot }

// PrefetchKey loads the record's key into the CPU cache, and returns its handle for storage.Store.PrefetchHandles.
func (a *Appended) PrefetchKey() storage.Handle {
	prefetch.LoadString(a.key)
	return a.handle
}

// IsSuperseded reports whether an origin that holds held must not append version.
// For example, version 4.2 is superseded by a promise of generation 5, and by a saved 4.2 or 4.3.
func IsSuperseded(held record.State, version record.Version) bool {
	return version.Generation < held.Promise || version.Compare(held.Saved.Version) <= 0
}

// IsUnsettled reports whether held has a pending record or an open promise.
func IsUnsettled(held record.State) bool { return len(held.Pending) > 0 || held.HasOpenPromise() }

// CanAppend reports whether this node has all bytes of proposed. For example, a delta that omits its anchor needs a stored record with that anchor.
// lookup is the index entry of proposed.Key, and stays current.
func (s *Store) CanAppend(state *role.Range, lookup *storage.Lookup, proposed *record.Record) bool {
	if proposed.MatchesValueLength(proposed.Value) {
		return true
	}
	// The append of a transactional record marks its predecessor saved, which may drop the anchor. So that precedes the check.
	if proposed.Chain != nil {
		state.MarkSaved(lookup.Slot, proposed.Key, proposed.Chain.Previous)
		s.store.LookUp(0, proposed.Key, lookup)
	}
	return s.store.CanAppend(lookup, proposed)
}

// AppendPending stores the record that source proposed, and returns the location of its value if that is new. lookup is the index entry of pending.Key.
func (s *Store) AppendPending(state *role.Range, lookup *storage.Lookup, pending *record.Record, source Source) (Appended, storage.Location) {
	invariant.Check(state.Contains(lookup.Slot), "a record of slot %d is appended in range epoch %d, which lacks the slot", lookup.Slot, state.Epoch)
	if pending.Transactional {
		return s.appendTransactional(state, lookup.Slot, pending), 0
	}
	location, isNew := s.store.AppendPendingAt(lookup, pending)
	appended := Appended{key: pending.Key, version: pending.Version, slot: lookup.Slot, handle: lookup.ID, source: source}
	if isNew {
		appended.state, appended.trackedNumber = state, state.Barriers.TrackPending(pending.Key, pending.Version)
		s.SetHeadSource(source)
	}
	return appended, location
}

// NewBatchTombstone returns the record that every voter derives from expiring. A batch holds only keys whose value has the preceding generation,
// or precedes a skip of the cluster's generations. The counter then names too high a generation, which proves nothing to a writer.
func NewBatchTombstone(expiring *wire.ExpiringKey) record.Header {
	return NewTombstone(expiring, expiring.Generation-1)
}

// NewTombstone returns the record that ends expiring, which was written in endedGeneration. A transactional one names its predecessor,
// as a writer's delete does. Its slot so stays consistent, and neither its readers nor its next expiries wait for a barrier.
func NewTombstone(expiring *wire.ExpiringKey, endedGeneration uint64) record.Header {
	tombstone := record.NewExpiryTombstone(expiring.Generation, endedGeneration, expiring.Ending)
	if tombstone.Transactional = expiring.IsTransactional; tombstone.Transactional {
		tombstone.Chain = &record.IntentChain{Previous: expiring.Version}
	}
	return tombstone
}

// AppendTombstone is AppendPending for one key of a batch of expiries. handle is the index entry of expiring.Key.
func (s *Store) AppendTombstone(state *role.Range, expiring *wire.ExpiringKey, handle storage.Handle, source Source) Appended {
	tombstone := record.Record{Key: expiring.Key, Header: NewBatchTombstone(expiring)}
	var lookup storage.Lookup
	s.store.LookUp(handle, expiring.Key, &lookup)
	appended, _ := s.AppendPending(state, &lookup, &tombstone, source)
	return appended
}

// MarkSaved exposes a record in state, the present range of its slot.
func (s *Store) MarkSaved(state *role.Range, appended *Appended) {
	s.lastSave = s.lastTick
	if appended.isTransactional {
		state.MarkSaved(appended.slot, appended.key, appended.version)
		return
	}
	previousEntry := s.store.GetHead().Entry
	if !s.store.MarkSavedAt(appended.handle, appended.key, appended.version) {
		return
	}
	if entry := s.store.GetHead().Entry; entry != previousEntry {
		s.sources.setSource(entry, appended.source)
	}
	if appended.state == state {
		state.Barriers.MarkSaved(appended.trackedNumber)
	}
	state.PublishSaved(appended.slot, appended.key, appended.handle)
}
