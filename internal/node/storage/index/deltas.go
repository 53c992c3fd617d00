package index

import (
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const (
	// deltaTag in cellLocation, where it is above every offset, says that the high half is a position in Index.deltas.
	deltaTag = 2 * segment.MaxBytes
	// encodedAnchorBytes is about what an anchor adds to a key in a checkpoint.
	encodedAnchorBytes = 24
)

// storedDelta holds the Anchor and the two locations of a cell whose saved record is a delta.
type storedDelta struct {
	id                       CellID
	anchorCacheIndex         CacheIndex
	anchor                   record.Anchor
	location, anchorLocation segment.Location
}

func (c cell) setDeltaPosition(position uint32) { c.set64(cellLocation, uint64(position)<<32|deltaTag) }

// findDelta returns the element of source in x.deltas, or nil.
func (x *Index) findDelta(source cell) *storedDelta {
	if field := source.get64(cellLocation); field&deltaTag != 0 {
		return x.deltas.getElement(uint32(field >> 32))
	}
	return nil
}

// MayHoldDelta reports false if the cell with id, or for a zero or stale id every cell, has a saved record that is no delta.
func (x *Index) MayHoldDelta(id CellID) bool {
	return x.deltas.count > 0 && (id == 0 || !x.cells.isUsed(id) || x.findDelta(x.cells.getCell(id)) != nil)
}

// GetDeltaBytes returns what the saved deltas take beyond whole values: in the index, and on the disk.
func (x *Index) GetDeltaBytes() (indexBytes, valueBytes int64) {
	return int64(x.deltas.count) * deltaBytes, x.deltaValueBytes
}

func getDeltaValueBytes(saved *record.Header) int64 {
	if !saved.IsDelta() {
		return 0
	}
	return int64(saved.ValueLength) - int64(saved.Anchor.Length)
}

// getSavedValue returns the locations of the saved value of source.
func (x *Index) getSavedValue(source cell) ValueReference {
	if stored := x.findDelta(source); stored != nil {
		return ValueReference{Location: stored.location, AnchorLocation: stored.anchorLocation}
	}
	return ValueReference{Location: segment.Location(source.get64(cellLocation))}
}

// storeSavedValue sets the anchor and the locations of the saved record of the cell with id.
func (x *Index) storeSavedValue(id CellID, anchor *record.Anchor, value *ValueReference) {
	target := x.cells.getCell(id)
	stored := x.findDelta(target)
	if anchor.Length == 0 {
		if stored != nil {
			position := uint32(target.get64(cellLocation) >> 32)
			x.cells.getCell(x.deltas.getLast().id).setDeltaPosition(position)
			x.deltas.removeElement(position)
		}
		target.set64(cellLocation, uint64(value.Location))
		return
	}
	next := storedDelta{id, value.AnchorCacheIndex, *anchor, value.Location, value.AnchorLocation}
	if stored != nil {
		*stored = next
	} else {
		target.setDeltaPosition(x.deltas.addElement(&next))
	}
}

// adoptDeltas gives the deltas of part their final cell IDs and positions.
func (x *Index) adoptDeltas(part *Part) {
	for position := range uint32(part.keys.deltas.count) {
		adopted := part.keys.deltas.getElement(position)
		adopted.id = part.translateCell(adopted.id)
		x.cells.getCell(adopted.id).setDeltaPosition(x.deltas.addElement(adopted))
	}
}
