package index

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// The stored bytes of a delta record are in two extents, the anchor and the delta, and any other record has one extent.
// Records of one key may share an extent: the value of one is the anchor of the next ones. Space is counted, read,
// cached and moved by extent, and a shared one counts once. For example, the saved version 5.1 is a value of 4,000 bytes,
// and the pending 5.2 is a delta of 50 bytes against it. The key then has two extents, of 4,050 bytes together.

// ValueReference says where the extents of a value are on the disk, and where they were last cached.
type ValueReference struct {
	// Location is zero for an empty value, and AnchorLocation unless the record is a delta.
	Location, AnchorLocation     segment.Location
	CacheIndex, AnchorCacheIndex CacheIndex
}

// Extent is a part of a value, with the index at which it was last cached. Its Location is zero if there is no such part.
type Extent struct {
	segment.Extent
	CacheIndex CacheIndex
}

// GetFirstLocation returns the location of the first, and usually larger, extent.
func (r ValueReference) GetFirstLocation() segment.Location {
	return cmp.Or(r.AnchorLocation, r.Location)
}

// GetAnchor returns the extent with the anchor of header.
func (r ValueReference) GetAnchor(header *record.Header) Extent {
	return Extent{segment.Extent{Location: r.AnchorLocation, Length: header.Anchor.Length, Checksum: header.Anchor.Checksum}, r.AnchorCacheIndex}
}

// GetRemainder returns the extent with the stored bytes of header that follow its anchor, if it has one.
func (r ValueReference) GetRemainder(header *record.Header) Extent {
	return Extent{segment.Extent{
		Location: r.Location, Length: header.ValueLength - header.Anchor.Length, InitialChecksum: header.Anchor.Checksum, Checksum: header.Checksum,
	}, r.CacheIndex}
}

// findHolder returns the index of the first record with the location and the length of target, or -1.
// Two records of a salvaged store may claim one location.
func (k *State) findHolder(target *Extent) int {
	for index := range k.GetRecordCount() {
		value, header := k.GetValue(index), k.GetHeader(index)
		if value.Location == target.Location && header.ValueLength-header.Anchor.Length == target.Length ||
			value.AnchorLocation == target.Location && header.Anchor.Length == target.Length {
			return index
		}
	}
	return -1
}

// ScanExtents visits, once each, the extents of k that excluded does not have. excluded may be nil.
func (k *State) ScanExtents(excluded *State, visit func(Extent)) {
	visitIfNew := func(index int, extent Extent) {
		if (excluded == nil || excluded.findHolder(&extent) < 0) && (index == 0 || k.findHolder(&extent) == index) {
			visit(extent)
		}
	}
	for index := range k.GetRecordCount() {
		value := k.GetValue(index)
		if value.AnchorLocation != 0 {
			visitIfNew(index, value.GetAnchor(k.GetHeader(index)))
		}
		if value.Location != 0 {
			visitIfNew(index, value.GetRemainder(k.GetHeader(index)))
		}
	}
}

// FindExtent returns the extent at location, which is not zero, and reports whether k has one.
func (k *State) FindExtent(location segment.Location) (Extent, bool) {
	for index := range k.GetRecordCount() {
		switch value := k.GetValue(index); location {
		case value.Location:
			return value.GetRemainder(k.GetHeader(index)), true
		case value.AnchorLocation:
			return value.GetAnchor(k.GetHeader(index)), true
		}
	}
	return Extent{}, false
}

// FindAnchor returns an extent that holds the anchor of the delta record header, and reports whether k has one.
func (k *State) FindAnchor(header *record.Header) (Extent, bool) {
	for index := len(k.Pending); index >= 0; index-- {
		held, location := k.GetHeader(index), k.GetValue(index).GetFirstLocation()
		if location != 0 && held.GetOfferedAnchor() == header.Anchor && held.Compressed == header.Compressed {
			return k.FindExtent(location)
		}
	}
	return Extent{}, false
}

// MoveExtent gives every reference to source the location target, and reports whether there was one.
func (k *State) MoveExtent(source segment.Extent, target segment.Location) (isMoved bool) {
	k.PendingValues = slices.Clone(k.PendingValues)
	for index := range k.GetRecordCount() {
		value, header := k.getReference(index), k.GetHeader(index)
		if value.GetRemainder(header).Extent == source {
			value.Location, value.CacheIndex, isMoved = target, 0, true
		}
		if value.GetAnchor(header).Extent == source {
			value.AnchorLocation, value.AnchorCacheIndex, isMoved = target, 0, true
		}
	}
	return isMoved
}

// LocateValue records that byteCount stored bytes of the record at index are at location. If they omit its anchor, k must have that.
// If the record has a location already, its extents move.
func (k *State) LocateValue(index int, location segment.Location, byteCount int) {
	value, header := k.getReference(index), k.GetHeader(index)
	remainderLocation := location + segment.Location(header.Anchor.Length)
	switch previous := *value; {
	case previous.Location != 0:
		if k.MoveExtent(previous.GetRemainder(header).Extent, remainderLocation); header.IsDelta() {
			k.MoveExtent(previous.GetAnchor(header).Extent, location)
		}
	// The record was just added, so no other state shares k.PendingValues.
	case !header.IsDelta():
		value.Location = location
	case byteCount == int(header.ValueLength):
		value.Location, value.AnchorLocation = remainderLocation, location
	default:
		anchor, _ := k.FindAnchor(header)
		value.Location, value.AnchorLocation, value.AnchorCacheIndex = location, anchor.Location, anchor.CacheIndex
	}
}

// SetCacheIndex records where the extent at location, of the cell with id, is cached.
func (x *Index) SetCacheIndex(id CellID, location segment.Location, cached CacheIndex) {
	target := x.cells.getCell(id)
	saved := x.getSavedValue(target)
	if saved.AnchorLocation == location {
		x.findDelta(target).anchorCacheIndex = cached
	}
	if !target.hasFlag(cellUnsettled) {
		if saved.Location == location {
			target.set32(cellLink, uint32(cached))
		}
		return
	}
	unsettled := x.unsettled.keys[target.get32(cellLink)]
	if saved.Location == location {
		unsettled.savedCacheIndex = cached
	}
	for index := range unsettled.values {
		switch value := &unsettled.values[index]; location {
		case value.Location:
			value.CacheIndex = cached
		case value.AnchorLocation:
			value.AnchorCacheIndex = cached
		}
	}
}
