package antientropy

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/replica/role"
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
func (e *Engine) HandleCorruptValue(key string) {
	isKnown := slices.ContainsFunc(e.corruptValues, func(known corruptValue) bool { return known.key == key })
	if held, _ := e.store.Get(key); !isKnown && len(e.corruptValues) < maxCorruptValues {
		e.config.Logger.Error("value fails its checksum; fetching it from a neighbor", "key", key)
		e.corruptValues = append(e.corruptValues, corruptValue{key, held.GetNewest().Version})
	}
}

// repairValues asks a random neighbor for each of the next corrupt values.
func (e *Engine) repairValues() {
	for range min(len(e.corruptValues), repairsPerInterval) {
		corrupt := e.corruptValues[0]
		e.corruptValues = e.corruptValues[1:]
		state := role.FindSlot(e.ranges, ring.HashKey(corrupt.key))
		held, exists := e.store.Get(corrupt.key)
		if state == nil || !exists || held.Saved.Version.Compare(corrupt.version) > 0 {
			continue
		}
		e.corruptValues = append(e.corruptValues, corrupt)
		if len(state.streams) == 0 {
			continue
		}
		if s := state.streams[e.loop.Random().IntN(len(state.streams))]; s.peer.IsReachable() {
			sendRequest(s, &wire.Fetch{Keys: []wire.HeldKey{{Key: corrupt.key}}}, e.handleRepairReply)
		}
	}
}

// handleRepairReply only rewrites records that are held. Merging here would
// bypass the order of a stream's batches.
func (e *Engine) handleRepairReply(reply *wire.FetchReply) {
	for _, source := range reply.States {
		held, _ := e.store.Get(source.Key)
		repair := func(header record.Header, value []byte) {
			isSame := func(local record.Header) bool { return local.WithoutLink() == header.WithoutLink() }
			if len(value) > 0 && (isSame(held.Saved) || slices.ContainsFunc(held.Pending, isSame)) {
				e.store.Repair(record.Record{Key: source.Key, Header: header, Value: value})
				e.stats.RepairedValues++
				e.corruptValues = slices.DeleteFunc(e.corruptValues, func(known corruptValue) bool { return known.key == source.Key })
			}
		}
		repair(source.Saved, source.SavedValue)
		repair(source.Pending, source.PendingValue)
	}
}
