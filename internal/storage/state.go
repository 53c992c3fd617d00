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

// keyState is a key's state with the locations of its values. Its slices are
// immutable. Record index 0 is Saved, and index n is Pending[n-1].
type keyState struct {
	record.State
	savedLocation    location
	pendingLocations []location
}

func (k *keyState) getRecordCount() int { return 1 + len(k.Pending) }

func (k *keyState) getHeader(index int) *record.Header {
	if index == 0 {
		return &k.Saved
	}
	return &k.Pending[index-1]
}

func (k *keyState) getLocation(index int) location {
	if index == 0 {
		return k.savedLocation
	}
	return k.pendingLocations[index-1]
}

func (k *keyState) setLocation(index int, target location) {
	if index == 0 {
		k.savedLocation = target
		return
	}
	k.pendingLocations = slices.Clone(k.pendingLocations)
	k.pendingLocations[index-1] = target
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
	next.Pending = slices.Insert(slices.Clip(k.Pending), count, header)
	next.pendingLocations = slices.Insert(slices.Clip(k.pendingLocations), count, 0)
	return next, count + 1
}

// withSaved returns k with header as its saved record, whose value is at target.
func (k *keyState) withSaved(header record.Header, target location) keyState {
	next := keyState{savedLocation: target}
	next.Promise, next.Saved = max(k.Promise, header.Version.Generation), header
	if count := k.countPendingThrough(header.Version); count < len(k.Pending) {
		next.Pending, next.pendingLocations = k.Pending[count:], k.pendingLocations[count:]
	}
	return next
}

// HashLive returns the term that a live saved record adds to [SlotSummary.LiveDigest].
func HashLive(key string, saved record.Header) uint64 {
	return hashHeader(xxh3.HashString(key), &saved)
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
