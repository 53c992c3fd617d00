package antientropy

import (
	"slices"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	maxCorruptValues = 4096
	// The fetches of one interval have up to maxFetchKeyCount keys, about maxFetchKeyBytes of keys, and about maxRepairBytes of values.
	maxRepairBytes = 4 << 20
)

// repairQueue holds the keys whose values are to be fetched again.
type repairQueue struct {
	// keys is the order of the fetches. It may list keys that have left versions.
	keys deque.Deque[string]
	// versions has, for each key, the version up to which its records may be unreadable.
	versions map[string]record.Version
	// hasOverflowed says that a key was left out. The store then reports its corrupt values again, during which isRefilling is set.
	hasOverflowed, isRefilling bool
}

// HandleCorruptValue replaces the stored values of key with a neighbor's.
func (e *Engine) HandleCorruptValue(key string) {
	queue := &e.repairs
	if _, isKnown := queue.versions[key]; isKnown {
		return
	}
	if queue.keys.Len() >= maxCorruptValues {
		queue.hasOverflowed = true
		return
	}
	e.config.Logger.Error("value fails its checksum; fetching it from a neighbor", "key", key)
	held, _ := e.store.Get(key)
	queue.versions[key] = held.GetNewest().Version
	queue.keys.PushBack(key)
}

// repairValues asks a random neighbor of each range for the next corrupt values. It leaves the last of the disk's reserve to deletes.
func (e *Engine) repairValues() {
	queue := &e.repairs
	if queue.hasOverflowed && !queue.isRefilling && queue.keys.Len() <= maxCorruptValues/2 {
		queue.hasOverflowed, queue.isRefilling = false, true
		e.store.ReportCorruptValues(func() bool { return queue.hasOverflowed }, func() { queue.isRefilling = false })
	}
	if queue.keys.Len() == 0 || e.store.IsDiskExhausted() {
		return
	}
	requested, keyBytes, valueBytes := map[*rangeState][]wire.HeldKey{}, 0, 0
	for count := min(queue.keys.Len(), maxFetchKeyCount); count > 0 && keyBytes < maxFetchKeyBytes && valueBytes < maxRepairBytes; count-- {
		key := queue.keys.PopFront()
		version, isCorrupt := queue.versions[key]
		state := role.FindSlot(e.ranges, ring.HashKey(key))
		held, exists := e.store.Get(key)
		if !isCorrupt || state == nil || !exists || held.Saved.Version.Compare(version) > 0 {
			delete(queue.versions, key)
			continue
		}
		queue.keys.PushBack(key)
		requested[state] = append(requested[state], wire.HeldKey{Key: key})
		keyBytes += len(key)
		valueBytes += int(max(held.Saved.ValueLength, held.GetNewest().ValueLength))
	}
	for _, state := range e.ranges {
		keys := requested[state]
		if len(keys) > 0 && (state.isLastReachableVoter() || state.isMerging()) {
			e.repairFromLearners(state, keys)
		}
		if len(keys) > 0 && len(state.streams) > 0 {
			if s := state.streams[e.loop.Random().IntN(len(state.streams))]; s.peer.IsReachable() {
				sendRequest(s, &wire.Fetch{Keys: keys}, func(reply *wire.FetchReply) { e.handleRepairReply(reply, func() {}) })
			}
		}
	}
}

// handleRepairReply only rewrites records that are held, and then runs done. Merging here would bypass the order of a stream's batches.
//
// Any record with the right anchor serves. For example, node 1 has the delta 4.2 on a corrupt 4.1, and node 2 has only 4.1,
// or the delta 4.3. Node 1 joins that anchor to its own delta.
func (e *Engine) handleRepairReply(reply *wire.FetchReply, done func()) {
	var deltas, joined []record.Record
	for source := range reply.ListRecords {
		if _, isCorrupt := e.repairs.versions[source.Key]; !isCorrupt || !source.MatchesValueLength(source.Value) {
			continue
		}
		held, _ := e.store.Get(source.Key)
		for _, local := range append([]record.Header{held.Saved}, held.Pending...) {
			switch anchor := source.GetOfferedAnchor(); {
			case local.WithoutLink() == source.WithoutLink():
				e.repairValue(record.Record{Key: source.Key, Header: local, Value: source.Value})
			case local.GetOfferedAnchor() != anchor:
			case !local.IsDelta():
				e.repairValue(record.Record{Key: source.Key, Header: local, Value: source.Value[:anchor.Length]})
			default:
				joined = append(joined, record.Record{Key: source.Key, Header: local, Value: source.Value[:anchor.Length]})
				local.ValueLength -= anchor.Length
				deltas = append(deltas, record.Record{Key: source.Key, Header: local})
			}
		}
	}
	e.store.BorrowValues(deltas, func(errs []error) {
		for index, repaired := range joined {
			if errs == nil || errs[index] == nil {
				repaired.Value = slices.Concat(repaired.Value, deltas[index].Value)
				e.repairValue(repaired)
			}
		}
		done()
	})
}

func (e *Engine) repairValue(intact record.Record) {
	if e.store.Repair(intact) {
		e.stats.RepairedValues++
		delete(e.repairs.versions, intact.Key)
	}
}
