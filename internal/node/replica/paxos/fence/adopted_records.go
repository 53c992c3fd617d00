package fence

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// searchPageInterval leaves the loop to other work between two pages of an adoptedRecordSearch.
const searchPageInterval = time.Millisecond

// adoptedRecordSearch visits the records of each adopted name.
type adoptedRecordSearch struct {
	// unmatched holds the adoptions of each name that cover no record so far, and held the others.
	unmatched map[string]record.Adoptions
	held      record.Adoptions
	// names holds those that remain, and startKey the next key of the first.
	names    []string
	startKey string
	done     func(held record.Adoptions)
}

// FindAdoptedRecords durably fences adoptions, and then calls done with the adoptions that cover a saved or pending record of this node.
// For example, an adoption of zone-4 up to epoch 12 raises its fence to 13, and covers a record of epoch 9.
// It ends an earlier call, whose done is never called.
func (t *Table) FindAdoptedRecords(adoptions record.Adoptions, done func(held record.Adoptions)) {
	search := &adoptedRecordSearch{unmatched: map[string]record.Adoptions{}, done: done}
	var fences []record.Writer
	for _, adoption := range adoptions {
		search.unmatched[adoption.Name] = append(search.unmatched[adoption.Name], adoption)
		fences = append(fences, record.Writer{Name: adoption.Name, Epoch: adoption.LastEpoch + 1})
	}
	search.names, t.search = slices.Sorted(maps.Keys(search.unmatched)), search
	t.FenceWriters(fences)
	t.store.Sync(func() {
		// The pending records come first, since one may be saved behind the position of the search.
		t.store.ScanUnsettled(func(key string) {
			held, _ := t.store.Get(key)
			for _, pending := range held.Pending {
				search.addOwner(pending.Owner)
			}
		})
		t.searchNextPage(search)
	})
}

func (s *adoptedRecordSearch) addOwner(owner record.Writer) {
	unmatched := s.unmatched[owner.Name]
	if index := slices.IndexFunc(unmatched, func(adoption record.Adoption) bool { return adoption.Covers(owner) }); index >= 0 {
		s.held = append(s.held, unmatched[index])
		s.unmatched[owner.Name] = slices.Delete(unmatched, index, index+1)
	}
}

func (t *Table) searchNextPage(search *adoptedRecordSearch) {
	if t.search != search {
		return
	}
	for budget := 4 * t.config.BatchKeyCount; len(search.names) > 0; search.names, search.startKey = search.names[1:], "" {
		name := search.names[0]
		t.store.ScanOwner(name, search.startKey, func(key string, _ ring.Slot, held record.State) bool {
			if budget--; budget < 0 {
				search.startKey = key
				return false
			}
			search.addOwner(held.Saved.Owner)
			return len(search.unmatched[name]) > 0
		})
		if budget < 0 {
			t.loop.After(searchPageInterval, func() { t.searchNextPage(search) })
			return
		}
	}
	t.search = nil
	search.done(search.held)
}
