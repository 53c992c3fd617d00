package writers

import (
	"encoding/json"
	"iter"
	"maps"

	"github.com/tidwall/btree"
)

// Entries maps each writer name to its Entry. Unlike a map, it is cloned in constant time. It has the JSON encoding of a map,
// and its zero value is empty and cannot be changed, as a nil map.
type Entries struct{ tree *btree.Map[string, Entry] }

func newEntries() Entries { return Entries{new(btree.Map[string, Entry])} }

func (e Entries) getTree() *btree.Map[string, Entry] {
	if e.tree == nil {
		return new(btree.Map[string, Entry])
	}
	return e.tree
}

// Find returns the entry of name, and reports whether there is one.
func (e Entries) Find(name string) (found Entry, exists bool) { return e.getTree().Get(name) }

// Get returns the entry of name, or a zero one.
func (e Entries) Get(name string) Entry {
	found, _ := e.getTree().Get(name)
	return found
}

// Set adds or replaces the entry of name.
func (e Entries) Set(name string, next Entry) { e.tree.Set(name, next) }

// Delete removes the entry of name, if there is one.
func (e Entries) Delete(name string) { e.tree.Delete(name) }

// Len returns the number of names.
func (e Entries) Len() int { return e.getTree().Len() }

// All yields the entries as of its call, in order of name. The caller may change e meanwhile.
func (e Entries) All() iter.Seq2[string, Entry] { return e.getTree().Copy().Scan }

// clone returns a copy, which another goroutine may use while e changes.
func (e Entries) clone() Entries { return Entries{e.getTree().Copy()} }

// MarshalJSON implements json.Marshaler.
func (e Entries) MarshalJSON() ([]byte, error) { return json.Marshal(maps.Collect(e.All())) }

// UnmarshalJSON implements json.Unmarshaler.
func (e *Entries) UnmarshalJSON(data []byte) error {
	var decoded map[string]Entry
	err := json.Unmarshal(data, &decoded)
	*e = newEntries()
	for name, current := range decoded {
		e.Set(name, current)
	}
	return err
}
