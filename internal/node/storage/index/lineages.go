package index

import "github.com/helmsgate/ringkv/internal/protocol/record"

const (
	// encodedLineageBytes is the most that a lineage adds to a key in a checkpoint.
	encodedLineageBytes = 42
	lineagesPerPage     = 512
)

// storedLineage holds the Lineage of a cell's saved record, and the owner reference whose field it takes.
type storedLineage struct {
	id             CellID
	ownerReference uint32
	lineage        record.Lineage
}

// lineageTable has an element for each cell with cellLineage, at the positions below count, in no order.
// A key that has never been released or changed owners has none.
type lineageTable struct {
	pages []*[lineagesPerPage]storedLineage
	count int
}

func (t *lineageTable) getLineage(position uint32) *storedLineage {
	return &t.pages[position/lineagesPerPage][position%lineagesPerPage]
}

func (t *lineageTable) addLineage(added *storedLineage) (position uint32) {
	if t.count == len(t.pages)*lineagesPerPage {
		t.pages = append(t.pages, new([lineagesPerPage]storedLineage))
	}
	position = uint32(t.count)
	*t.getLineage(position) = *added
	t.count++
	return position
}

// getOwnerReference returns the position of the timer of source if it has cellTimed, and otherwise its owner ID.
func (x *Index) getOwnerReference(source cell) uint32 {
	if source.hasFlag(cellLineage) {
		return x.lineages.getLineage(source.get32(cellOwner)).ownerReference
	}
	return source.get32(cellOwner)
}

func (x *Index) setOwnerReference(target cell, reference uint32) {
	if target.hasFlag(cellLineage) {
		x.lineages.getLineage(target.get32(cellOwner)).ownerReference = reference
	} else {
		target.set32(cellOwner, reference)
	}
}

// storeLineage sets the lineage of the cell with id, and its flag cellLineage. A removal moves the last element to the free position.
func (x *Index) storeLineage(id CellID, lineage *record.Lineage) {
	t, target := &x.lineages, x.cells.getCell(id)
	field := target.get32(cellOwner)
	switch hasLineage := target.hasFlag(cellLineage); {
	case hasLineage && !lineage.IsZero():
		t.getLineage(field).lineage = *lineage
	case hasLineage:
		t.count--
		removed, last := t.getLineage(field), t.getLineage(uint32(t.count))
		x.cells.getCell(last.id).set32(cellOwner, field)
		target.set32(cellOwner, removed.ownerReference)
		target.set32(cellLength, target.get32(cellLength)&^cellLineage)
		*removed = *last
		if lastPage := len(t.pages) - 1; t.count < (lastPage-1)*lineagesPerPage {
			t.pages[lastPage], t.pages = nil, t.pages[:lastPage]
		}
	case !lineage.IsZero():
		target.set32(cellOwner, t.addLineage(&storedLineage{id, field, *lineage}))
		target.set32(cellLength, target.get32(cellLength)|cellLineage)
	}
}

// adoptLineages gives the lineages of part their final cell IDs.
func (x *Index) adoptLineages(part *Part) {
	for position := range uint32(part.keys.lineages.count) {
		adopted := part.keys.lineages.getLineage(position)
		adopted.id = part.translateCell(adopted.id)
		x.lineages.addLineage(adopted)
	}
}
