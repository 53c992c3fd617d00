package register

import (
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// CanAcceptIntents reports whether this node may append every record of proposed. It must have each key's previous version saved,
// since an abort restores that version from any holder of the intent. For example, an intent 3.5 that follows 3.4 is refused by a voter with only 3.3.
func (s *Store) CanAcceptIntents(state *role.Range, slot ring.Slot, proposed *wire.Proposal) bool {
	for intent := range proposed.ListRecords {
		state.MarkSaved(slot, intent.Key, intent.Chain.Previous)
		held, _ := s.store.Get(intent.Key)
		hasPrevious := held.Saved.Version.Compare(intent.Chain.Previous) >= 0 || intent.Chain.WasAbsent && held.Saved.Version.IsZero()
		if !hasPrevious || intent.Version.Generation < held.Promise || !state.CanAccept(intent.Key, len(intent.Value)) {
			return false
		}
	}
	return true
}

// CanAppendIntents is CanAppend for every record of proposed. It follows CanAcceptIntents, after which their append drops no anchor.
func (s *Store) CanAppendIntents(state *role.Range, proposed *wire.Proposal) bool {
	var lookup storage.Lookup
	for intent := range proposed.ListRecords {
		if intent.MatchesValueLength(intent.Value) {
			continue
		}
		if s.store.LookUp(0, intent.Key, &lookup); !s.CanAppend(state, &lookup, intent) {
			return false
		}
	}
	return true
}

// AppendIntents stores the records of proposed. Marking the result saved exposes them all.
func (s *Store) AppendIntents(state *role.Range, slot ring.Slot, proposed *wire.Proposal) Appended {
	var appended Appended
	for intent := range proposed.ListRecords {
		appended = s.appendTransactional(state, slot, intent)
	}
	if len(proposed.Members) > 0 {
		appended.key, appended.version = proposed.Record.Key, proposed.Record.Version
	}
	return appended
}

// appendTransactional is AppendPending for a transactional record. It has no Source, so pulls list all its entries,
// and a full pull tells whether it is saved. An intent that is chosen alone stays pending, so the result has no version.
func (s *Store) appendTransactional(state *role.Range, slot ring.Slot, pending *record.Record) Appended {
	if pending.Chain != nil {
		state.MarkSaved(slot, pending.Key, pending.Chain.Previous)
	}
	state.AppendPending(*pending)
	appended := Appended{key: pending.Key, slot: slot, isTransactional: true}
	if !pending.IsIntent() {
		appended.version = pending.Version
	}
	return appended
}
