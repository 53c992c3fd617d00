package table

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Lookup is the result of a search on the loop. It is valid until the next insertion.
type Lookup struct {
	Tag Tag
	// Entry is nil if the table lacks the key. Only GetHeldVersion, GetHeldAnchor and AttachAnchor may then be called.
	Entry *Entry
	shard *shard
	index int
}

// GetState returns the state of the entry.
func (l *Lookup) GetState() *State { return &l.shard.states[l.index] }

// GetHeldVersion returns the version that a source need not send again.
func (l *Lookup) GetHeldVersion() record.Version {
	if !l.Entry.IsVisible() || l.GetState().IsObsolete {
		return record.Version{}
	}
	return l.Entry.version
}

// Replace publishes replacement as the key's entry.
func (l *Lookup) Replace(replacement *Entry) {
	invariant.Check(!invariant.IsEnabled || replacement.GetKey() == l.Entry.GetKey(), "an entry is replaced by one of another key")
	l.Entry = replacement
	l.shard.cells[l.index].entry.Store(replacement)
}

// Remove requires an entry that is in no Members. Entry keeps its value.
func (l *Lookup) Remove() {
	invariant.Check(l.GetState().listID == 0, "a removed entry is a member of list %d", l.GetState().listID)
	l.shard.remove(l.index)
}
