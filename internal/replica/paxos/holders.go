package paxos

import "github.com/helmsgate/ringkv/internal/ring"

// holderTableLength covers the entries between two pulls at any sustainable rate.
const holderTableLength = 1 << 14

// holderTable remembers, for recent log entries, which neighbors are known from
// the write path to hold the entry's record durably. A pull reply leaves those
// entries out, which saves two thirds of its index lookups at both ends.
//
// Such a neighbor may hold the record only as pending. That is enough for a barrier
// and for a drain, but not for a purge, so tombstones are never recorded here.
type holderTable struct {
	elements []entryHolders
}

type entryHolders struct {
	entry   uint64
	holders [ring.ReplicaCount - 1]ring.NodeID
}

// addHolder records that holder has the record of the entries in appended.
func (t *holderTable) addHolder(appended *appendedRecord, holder ring.NodeID) {
	for _, entry := range [...]uint64{appended.pendingEntry, appended.savedEntry} {
		if entry == 0 {
			continue
		}
		index := int(entry % holderTableLength)
		if index >= len(t.elements) {
			t.elements = append(t.elements, make([]entryHolders, index+1-len(t.elements))...)
		}
		switch element := &t.elements[index]; {
		case element.entry != entry:
			*element = entryHolders{entry: entry, holders: [...]ring.NodeID{holder, 0}}
		case element.holders[0] != holder:
			element.holders[1] = holder
		}
	}
}

// IsHeldBy reports whether the write path knows that holder has the record of a log entry durably.
func (v *Voter) IsHeldBy(entry uint64, holder ring.NodeID) bool {
	t := &v.holders
	index := int(entry % holderTableLength)
	return index < len(t.elements) && t.elements[index].entry == entry &&
		(t.elements[index].holders[0] == holder || t.elements[index].holders[1] == holder)
}
