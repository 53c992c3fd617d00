package storage

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/record"
)

// location is a segment ID and a byte offset. Zero means that there are no value bytes.
type location uint64

func newLocation(id segmentID, offset int64) location { return location(id)<<32 | location(offset) }
func (l location) getSegmentID() segmentID            { return segmentID(l >> 32) }
func (l location) getOffset() int64                   { return int64(uint32(l)) }

// valueReference says where a value is on the disk and where it was last cached.
type valueReference struct {
	location   location
	cacheIndex cacheIndex
}

// keyState is a key's state with the references to its values. Its slices are immutable,
// except for the cache indexes. Record index 0 is Saved, and index n is Pending[n-1].
type keyState struct {
	record.State
	savedValue    valueReference
	pendingValues []valueReference
}

func (k *keyState) getRecordCount() int { return 1 + len(k.Pending) }

func (k *keyState) getHeader(index int) *record.Header {
	if index == 0 {
		return &k.Saved
	}
	return &k.Pending[index-1]
}

func (k *keyState) getValue(index int) valueReference {
	if index == 0 {
		return k.savedValue
	}
	return k.pendingValues[index-1]
}

func (k *keyState) getLocation(index int) location { return k.getValue(index).location }

func (k *keyState) setValue(index int, value valueReference) {
	if index == 0 {
		k.savedValue = value
		return
	}
	// A reference with no location is that of a record just added, whose slice no other state shares.
	if k.pendingValues[index-1].location != 0 {
		k.pendingValues = slices.Clone(k.pendingValues)
	}
	k.pendingValues[index-1] = value
}

// findVersion returns the record index of version, or -1.
func (k *keyState) findVersion(version record.Version) int {
	for index := range k.getRecordCount() {
		if k.getHeader(index).Version == version && !version.IsZero() {
			return index
		}
	}
	return -1
}

// findLocation returns the record index of the value at target, or -1.
func (k *keyState) findLocation(target location) int {
	for index := range k.getRecordCount() {
		if k.getLocation(index) == target {
			return index
		}
	}
	return -1
}

// hasValueNotIn reports whether the record at index has value bytes that other does not refer to.
func (k *keyState) hasValueNotIn(index int, other *keyState) bool {
	target := k.getLocation(index)
	if target == 0 {
		return false
	}
	match := other.findLocation(target)
	return match < 0 || other.getHeader(match).ValueLength != k.getHeader(index).ValueLength
}

// countPendingThrough returns the number of pending records that are not newer than version.
func (k *keyState) countPendingThrough(version record.Version) int {
	count := 0
	for count < len(k.Pending) && k.Pending[count].Version.Compare(version) <= 0 {
		count++
	}
	return count
}

// withPending returns k with header added, and the record index of header.
func (k *keyState) withPending(header record.Header) (keyState, int) {
	next, count := *k, k.countPendingThrough(header.Version)
	next.Promise = max(k.Promise, header.Version.Generation)
	if len(k.Pending) == 0 {
		// The usual case takes one allocation.
		both := &struct {
			headers [1]record.Header
			values  [1]valueReference
		}{headers: [1]record.Header{header}}
		next.Pending, next.pendingValues = both.headers[:], both.values[:]
		return next, 1
	}
	next.Pending = slices.Insert(slices.Clip(k.Pending), count, header)
	next.pendingValues = slices.Insert(slices.Clip(k.pendingValues), count, valueReference{})
	return next, count + 1
}

// withSaved returns k with header and value as its saved record.
func (k *keyState) withSaved(header record.Header, value valueReference) keyState {
	next := keyState{savedValue: value}
	next.Promise, next.Saved = max(k.Promise, header.Version.Generation), header
	if count := k.countPendingThrough(header.Version); count < len(k.Pending) {
		next.Pending, next.pendingValues = k.Pending[count:], k.pendingValues[count:]
	}
	return next
}

// HashState returns the term that a key adds to [SlotSummary.StateDigest].
func HashState(key string, state record.State) uint64 {
	return hashState(hashHeader(xxh3.HashString(key), &state.Saved), &state)
}

func hashState(savedHash uint64, state *record.State) uint64 {
	hash := mixHash(savedHash, state.Promise)
	for index := range state.Pending {
		hash = hashHeader(hash, &state.Pending[index])
	}
	return hash
}

func hashHeader(hash uint64, header *record.Header) uint64 {
	contents := uint64(header.Checksum)<<32 | uint64(header.ValueLength)<<1
	if header.Deleted {
		contents |= 1
	}
	return mixHash(mixHash(mixHash(hash, header.Version.Generation), header.Version.Counter), contents)
}

// mixHash is the multiply-and-fold step of xxh3.
func mixHash(hash, value uint64) uint64 {
	high, low := bits.Mul64(hash^value, 0x9e3779b97f4a7c15)
	return high ^ low
}
