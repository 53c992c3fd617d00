package index

import (
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// State is a key's state with the references to its values. Its slices are valid until
// the next mutation. Record index 0 is Saved, and index n is Pending[n-1].
type State struct {
	record.State
	SavedValue    ValueReference
	PendingValues []ValueReference
	// Deadline is the store's uptime at which Saved expires, or zero.
	Deadline time.Duration
}

func (k *State) GetRecordCount() int { return 1 + len(k.Pending) }

func (k *State) GetHeader(index int) *record.Header {
	if index == 0 {
		return &k.Saved
	}
	return &k.Pending[index-1]
}

func (k *State) GetValue(index int) ValueReference { return *k.getReference(index) }

func (k *State) getReference(index int) *ValueReference {
	if index == 0 {
		return &k.SavedValue
	}
	return &k.PendingValues[index-1]
}

// FindVersion returns the record index of version, or -1.
func (k *State) FindVersion(version record.Version) int {
	for index := range k.GetRecordCount() {
		if k.GetHeader(index).Version == version && !version.IsZero() {
			return index
		}
	}
	return -1
}

// countPendingThrough returns the number of pending records that are not newer than version.
func (k *State) countPendingThrough(version record.Version) int {
	count := 0
	for count < len(k.Pending) && k.Pending[count].Version.Compare(version) <= 0 {
		count++
	}
	return count
}

// PromotePending sets next to k with its pending record at index as the saved one. next must not be k.
func (k *State) PromotePending(index int, next *State) {
	k.ReplaceSaved(k.GetHeader(index), k.GetValue(index), next)
}

// ReplaceSaved sets next to k with header and value as its saved record. It returns no State, since copies of one show in profiles.
func (k *State) ReplaceSaved(header *record.Header, value ValueReference, next *State) {
	next.Promise, next.Saved, next.SavedValue = max(k.Promise, header.Version.Generation), *header, value
	next.Saved.Chain, next.Pending, next.PendingValues, next.Deadline = nil, nil, nil, 0
	if count := k.countPendingThrough(header.Version); count < len(k.Pending) {
		next.Pending, next.PendingValues = k.Pending[count:], k.PendingValues[count:]
	}
}

// HashState returns the term that a key adds to [SlotSummary.StateDigest].
func HashState(key string, state record.State) uint64 {
	return hashState(HashSaved(key, state.Saved), &state)
}

// ComputeHashes returns the hash of key, and the result of HashState for k.
func (k *State) ComputeHashes(key string) (keyHash, stateHash uint64) {
	keyHash = xxh3.HashString(key)
	return keyHash, hashState(hashHeader(keyHash, &k.Saved), &k.State)
}

// HashSaved returns the term that a live saved record adds to [SlotSummary.LiveDigest].
func HashSaved(key string, saved record.Header) uint64 {
	return hashHeader(xxh3.HashString(key), &saved)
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
