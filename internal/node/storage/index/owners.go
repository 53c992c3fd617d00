package index

import (
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// ownerTable interns the owners of saved records, so that a cell holds 4 bytes
// and no pointer. ID 0 is the zero Writer, and ID n is owners[n-1].
type ownerTable struct {
	ids     map[record.Writer]uint32
	owners  []countedOwner
	freeIDs []uint32
	byName  map[string]*ownerName
}

// ownerName is shared by the epochs of one writer name.
type ownerName struct {
	// keys holds the cells, hidden ones included, whose saved record has an owner of this name.
	keys       orderedCells
	epochCount int
}

type countedOwner struct {
	writer         record.Writer
	name           *ownerName
	referenceCount int
	// fencedAt is the time of the first scan of the timers that found writer fenced, or neverDue. checkedAt is the time of the last check.
	fencedAt, checkedAt time.Duration
}

func (t *ownerTable) getOwner(id uint32) record.Writer {
	if id == 0 {
		return record.Writer{}
	}
	return t.owners[id-1].writer
}

// getKeys returns the set of the name of the owner with id, or nil for ID 0.
func (t *ownerTable) getKeys(id uint32) *orderedCells {
	if id == 0 {
		return nil
	}
	return &t.owners[id-1].name.keys
}

func (t *ownerTable) retainOwner(writer record.Writer) uint32 {
	if writer == (record.Writer{}) {
		return 0
	}
	id := t.ids[writer]
	if id == 0 {
		if last := len(t.freeIDs) - 1; last >= 0 {
			id, t.freeIDs = t.freeIDs[last], t.freeIDs[:last]
		} else {
			t.owners = append(t.owners, countedOwner{})
			id = uint32(len(t.owners))
		}
		if t.ids == nil {
			t.ids, t.byName = map[record.Writer]uint32{}, map[string]*ownerName{}
		}
		writer.Name = strings.Clone(writer.Name)
		name := t.byName[writer.Name]
		if name == nil {
			name = &ownerName{}
			t.byName[writer.Name] = name
		}
		name.epochCount++
		t.ids[writer], t.owners[id-1] = id, countedOwner{writer: writer, name: name, fencedAt: neverDue}
	}
	t.owners[id-1].referenceCount++
	return id
}

// addOwners adds the references of other, and returns the ID here of each ID there.
func (t *ownerTable) addOwners(other *ownerTable) []uint32 {
	ids := make([]uint32, 1, 1+len(other.owners))
	for _, owner := range other.owners {
		id := t.retainOwner(owner.writer)
		t.owners[id-1].referenceCount += owner.referenceCount - 1
		ids = append(ids, id)
	}
	return ids
}

func (t *ownerTable) releaseOwner(id uint32) {
	if id == 0 {
		return
	}
	owner := &t.owners[id-1]
	if owner.referenceCount--; owner.referenceCount == 0 {
		delete(t.ids, owner.writer)
		if owner.name.epochCount--; owner.name.epochCount == 0 {
			delete(t.byName, owner.writer.Name)
		}
		*owner = countedOwner{}
		t.freeIDs = append(t.freeIDs, id)
	}
}
