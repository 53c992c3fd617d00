package replica

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A corrupt value past these limits is reported again by a later read or scrub.
const (
	maxCorruptValues   = 4096
	repairsPerInterval = 64
)

// corruptValue is a key whose records up to version may be unreadable.
type corruptValue struct {
	key     string
	version record.Version
}

// HandleCorruptValue replaces the stored values of key with a neighbor's.
func (r *Replica) HandleCorruptValue(key string) {
	isKnown := slices.ContainsFunc(r.corruptValues, func(known corruptValue) bool { return known.key == key })
	if held, _ := r.store.Get(key); !isKnown && len(r.corruptValues) < maxCorruptValues {
		r.config.Logger.Error("value fails its checksum; fetching it from a neighbor", "key", key)
		r.corruptValues = append(r.corruptValues, corruptValue{key, held.GetNewest().Version})
	}
}

// repairValues asks a random neighbor for each of the next corrupt values.
func (r *Replica) repairValues() {
	for range min(len(r.corruptValues), repairsPerInterval) {
		corrupt := r.corruptValues[0]
		r.corruptValues = r.corruptValues[1:]
		state := r.findRange(ring.HashKey(corrupt.key))
		held, exists := r.store.Get(corrupt.key)
		if state == nil || !exists || held.Saved.Version.Compare(corrupt.version) > 0 {
			continue
		}
		r.corruptValues = append(r.corruptValues, corrupt)
		if len(state.streams) == 0 {
			continue
		}
		if s := state.streams[r.loop.Random().IntN(len(state.streams))]; r.isReachable(s.peer) {
			r.sendRequest(s, &wire.Fetch{Keys: []wire.HeldKey{{Key: corrupt.key}}}, r.handleRepairReply)
		}
	}
}

// handleRepairReply only rewrites records that are held. Merging here would
// bypass the order of a stream's batches.
func (r *Replica) handleRepairReply(reply *wire.PeerReply) {
	for _, source := range reply.States {
		held, _ := r.store.Get(source.Key)
		repair := func(header record.Header, value []byte) {
			if len(value) > 0 && (header == held.Saved || slices.Contains(held.Pending, header)) {
				r.store.Repair(record.Record{Key: source.Key, Header: header, Value: value})
				r.stats.RepairedValues++
				r.corruptValues = slices.DeleteFunc(r.corruptValues, func(known corruptValue) bool { return known.key == source.Key })
			}
		}
		repair(source.Saved, source.SavedValue)
		repair(source.Pending, source.PendingValue)
	}
}
