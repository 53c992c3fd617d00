package table

import (
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Members is a list of entries in no order. An entry is in at most one list, and its State has its index, so a removal needs no search.
type Members struct {
	table *Table
	id    uint32
	tags  []Tag
}

// NewMembers returns an empty list. id is positive, and differs from the ID of each other list that has members.
func (t *Table) NewMembers(id uint32) Members { return Members{table: t, id: id} }

// GetListID returns the ID of the Members that have the entry, or zero.
func (l *Lookup) GetListID() uint32 { return l.GetState().listID }

// Len returns the number of members.
func (m *Members) Len() int { return len(m.tags) }

// Add requires an entry that is in no list.
func (m *Members) Add(added *Lookup) {
	state := added.GetState()
	invariant.Check(state.listID == 0, "an entry of list %d is added to list %d", state.listID, m.id)
	state.listID, state.memberIndex = m.id, uint32(len(m.tags))
	m.tags = append(m.tags, added.Tag)
}

// Remove requires a member.
func (m *Members) Remove(removed *Lookup) {
	state, last := removed.GetState(), len(m.tags)-1
	invariant.Check(state.listID == m.id, "an entry of list %d is removed from list %d", state.listID, m.id)
	moved := m.lookUp(last)
	m.tags[state.memberIndex], moved.GetState().memberIndex = moved.Tag, state.memberIndex
	m.tags, state.listID = m.tags[:last], 0
}

// TakeLast removes and returns a member.
func (m *Members) TakeLast() Lookup {
	last := len(m.tags) - 1
	member := m.lookUp(last)
	m.tags, member.GetState().listID = m.tags[:last], 0
	return member
}

// ListEntries yields the members.
func (m *Members) ListEntries(yield func(*Entry) bool) {
	for index := 0; index < len(m.tags) && yield(m.lookUp(index).Entry); {
		index++
	}
}

func (m *Members) lookUp(memberIndex int) Lookup {
	keyTag := m.tags[memberIndex]
	s := m.table.getShard(keyTag)
	for index := s.getHomeIndex(keyTag); ; index = (index + 1) & (len(s.cells) - 1) {
		state, found := &s.states[index], s.cells[index].entry.Load()
		if found != nil && state.listID == m.id && int(state.memberIndex) == memberIndex {
			return Lookup{Tag: keyTag, Entry: found, shard: s, index: index}
		}
	}
}
