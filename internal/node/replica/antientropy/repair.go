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

// CountUncopiedValues returns the corrupt values that await their repair in ranges that lack a voter. No learner can copy those from this node.
func (e *Engine) CountUncopiedValues() (count int) {
	for key := range e.repairs.versions {
		if state := role.FindSlot(e.ranges, ring.HashKey(key)); state != nil && state.IsVoter && len(state.Voters) < ring.ReplicaCount {
			count++
		}
	}
	return count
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
				sendRequest(s, &wire.Fetch{Keys: keys}, e.handleRepairReply)
			}
		}
	}
}

// handleRepairReply only rewrites records that are held. Merging here would
// bypass the order of a stream's batches.
func (e *Engine) handleRepairReply(reply *wire.FetchReply) {
	for _, source := range reply.States {
		if _, isCorrupt := e.repairs.versions[source.Key]; !isCorrupt {
			continue
		}
		held, _ := e.store.Get(source.Key)
		repair := func(header record.Header, value []byte) {
			isSame := func(local record.Header) bool { return local.WithoutLink() == header.WithoutLink() }
			if len(value) > 0 && (isSame(held.Saved) || slices.ContainsFunc(held.Pending, isSame)) {
				e.store.Repair(record.Record{Key: source.Key, Header: header, Value: value})
				e.stats.RepairedValues++
				delete(e.repairs.versions, source.Key)
			}
		}
		repair(source.Saved, source.SavedValue)
		repair(source.Pending, source.PendingValue)
	}
}
