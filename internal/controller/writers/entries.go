package writers

import (
	"encoding/json"
	"iter"
	"maps"

	"github.com/tidwall/btree"
)

// Entries maps each writer name to its Entry. Unlike a map, it is cloned in constant time. It has the JSON encoding of a map,
// and its zero value is empty and cannot be changed, as a nil map.
type Entries struct {
	tree *btree.Map[string, Entry]
	// byName, which a clone lacks, has the same entries. A restart of a name takes dozens of lookups.
	byName map[string]Entry
}

func newEntries() Entries {
	return Entries{tree: new(btree.Map[string, Entry]), byName: map[string]Entry{}}
}

func (e Entries) getTree() *btree.Map[string, Entry] {
	if e.tree == nil {
		return new(btree.Map[string, Entry])
	}
	return e.tree
}

// Find returns the entry of name, and reports whether there is one.
func (e Entries) Find(name string) (found Entry, exists bool) {
	if e.byName == nil {
		return e.getTree().Get(name)
	}
	found, exists = e.byName[name]
	return found, exists
}

// Get returns the entry of name, or a zero one.
func (e Entries) Get(name string) Entry {
	found, _ := e.Find(name)
	return found
}

// Set adds or replaces the entry of name.
func (e Entries) Set(name string, next Entry) {
	if e.tree.Set(name, next); e.byName != nil {
		e.byName[name] = next
	}
}

// Delete removes the entry of name, if there is one.
func (e Entries) Delete(name string) {
	e.tree.Delete(name)
	delete(e.byName, name)
}

// Len returns the number of names.
func (e Entries) Len() int { return e.getTree().Len() }

// All yields the entries as of its call, in order of name. The caller may change e meanwhile.
func (e Entries) All() iter.Seq2[string, Entry] { return e.getTree().Copy().Scan }

// clone returns a copy, which another goroutine may use while e changes.
func (e Entries) clone() Entries { return Entries{tree: e.getTree().Copy()} }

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
