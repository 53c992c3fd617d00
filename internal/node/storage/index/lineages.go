package index

import "github.com/helmsgate/ringkv/internal/protocol/record"

// encodedLineageBytes is the most that a lineage adds to a key in a checkpoint.
const encodedLineageBytes = 42

// storedLineage holds the Lineage of a cell's saved record, and the owner reference whose field it takes.
// A key that has never been released or changed owners has none.
type storedLineage struct {
	id             CellID
	ownerReference uint32
	lineage        record.Lineage
}

// getOwnerReference returns the position of the timer of source if it has cellTimed, and otherwise its owner ID.
func (x *Index) getOwnerReference(source cell) uint32 {
	if source.hasFlag(cellLineage) {
		return x.lineages.getElement(source.get32(cellOwner)).ownerReference
	}
	return source.get32(cellOwner)
}

func (x *Index) setOwnerReference(target cell, reference uint32) {
	if target.hasFlag(cellLineage) {
		x.lineages.getElement(target.get32(cellOwner)).ownerReference = reference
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
		t.getElement(field).lineage = *lineage
	case hasLineage:
		x.cells.getCell(t.getLast().id).set32(cellOwner, field)
		target.set32(cellOwner, t.getElement(field).ownerReference)
		target.set32(cellLength, target.get32(cellLength)&^cellLineage)
		t.removeElement(field)
	case !lineage.IsZero():
		target.set32(cellOwner, t.addElement(&storedLineage{id, field, *lineage}))
		target.set32(cellLength, target.get32(cellLength)|cellLineage)
	}
}

// adoptLineages gives the lineages of part their final cell IDs.
func (x *Index) adoptLineages(part *Part) {
	for position := range uint32(part.keys.lineages.count) {
		adopted := part.keys.lineages.getElement(position)
		adopted.id = part.translateCell(adopted.id)
		x.lineages.addElement(adopted)
	}
}
