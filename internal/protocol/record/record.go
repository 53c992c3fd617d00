// Package record defines the values that clients, replicas and storage exchange.
package record

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
)

// Size limits, in bytes.
const (
	MaxKeyBytes        = 1 << 10
	MaxValueBytes      = 4 << 20
	MaxWriterNameBytes = 255
)

// Version orders the records of one key. The zero Version means no record.
type Version struct {
	// Generation is the Paxos ballot under which the record was written.
	Generation uint64
	// Counter numbers the writes within Generation, from 1.
	Counter uint64
}

// Compare returns -1, 0 or 1 as v is older than, equal to or newer than other.
func (v Version) Compare(other Version) int {
	if v.Generation != other.Generation {
		return cmp.Compare(v.Generation, other.Generation)
	}
	return cmp.Compare(v.Counter, other.Counter)
}

// IsZero reports whether v denotes no record.
func (v Version) IsZero() bool { return v == Version{} }

// String returns "generation.counter".
func (v Version) String() string { return fmt.Sprintf("%d.%d", v.Generation, v.Counter) }

// Writer identifies one process's use of a writer name. The zero Writer means none.
type Writer struct {
	Name  string
	Epoch uint64
}

// Header is a record without its key and value.
type Header struct {
	Version Version
	// Owner is zero after a release or a delete.
	Owner Writer
	// Deleted marks a tombstone, which has no value.
	Deleted bool
	// Compressed marks a value that the writing client compressed. Nodes store
	// and forward the bytes unchanged.
	Compressed bool
	// IsEphemeral marks a value that is deleted once the epoch of its Owner is fenced.
	IsEphemeral bool
	// Transactional marks a key that has been in a commit. Every later record keeps it, until a purge.
	Transactional bool
	// ValueLength and Checksum describe the stored bytes.
	ValueLength uint32
	Checksum    uint32
	Anchor      Anchor
	Expiry      Expiry
	Lineage     Lineage
	// Chain is set only while a transactional record is pending.
	Chain *IntentChain
}

// IsLive reports whether h describes a value, not a tombstone or no record.
func (h Header) IsLive() bool { return !h.Version.IsZero() && !h.Deleted }

// MatchesValueLength reports whether value has the length in h, and so was not omitted from a message.
func (h Header) MatchesValueLength(value []byte) bool { return len(value) == int(h.ValueLength) }

// Record is one version of a key. Value is immutable and may be shared.
type Record struct {
	Key string
	Header
	Value []byte
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the Header.Checksum of value.
func ComputeChecksum(value []byte) uint32 { return crc32.Checksum(value, castagnoliTable) }

// State is what one replica holds for one key.
type State struct {
	// Promise is the lowest generation that the replica still accepts. It is at
	// least the generation of every record held.
	Promise uint64
	// Saved is the newest record known to be durable on a quorum.
	Saved Header
	// Pending holds the records newer than Saved, oldest first. It is immutable.
	Pending []Header
}

// GetNewest returns the newest record of s, saved or pending.
func (s State) GetNewest() Header {
	if len(s.Pending) > 0 {
		return s.Pending[len(s.Pending)-1]
	}
	return s.Saved
}

// Position identifies an entry of one node's change log. Entry numbers start at
// 1 and continue across log epochs. The zero Position means none.
type Position struct {
	LogEpoch uint64 `json:"LogEpoch"`
	Entry    uint64 `json:"Entry"`
}

// ErrUnknownPosition reports a Position that a log never reached.
var ErrUnknownPosition = errors.New("unknown log position")

// AcquireMode says from whom a writer may take a key.
type AcquireMode uint8

const (
	// AcquireImplicit takes a key of the same name, or an absent one with no owner, unless the name has lost it.
	AcquireImplicit AcquireMode = iota
	// AcquireExplicit also takes a released key, and an absent one that the name has lost.
	AcquireExplicit
	// AcquireForce also takes a key of another name.
	AcquireForce
	// AcquireExisting takes only a value of the same name. It needs format version 5.
	AcquireExisting
	// AcquireAbsent takes only a key without a value, unless another name owns it. It needs format version 5.
	AcquireAbsent
)

// IsFencedBy reports whether other is a later process of the same name as w.
func (w Writer) IsFencedBy(other Writer) bool { return other.Name == w.Name && other.Epoch > w.Epoch }

// CanAcquire reports whether w may take, in mode, a key whose newest record is newest.
func (w Writer) CanAcquire(newest Header, mode AcquireMode) bool {
	if w.IsFollower() {
		return true
	}
	if mode == AcquireExisting && (!newest.IsLive() || newest.Owner.Name == "") || mode == AcquireAbsent && newest.IsLive() {
		return false
	}
	switch newest.Owner.Name {
	case w.Name:
		return !w.IsFencedBy(newest.Owner)
	case "":
		return mode != AcquireImplicit || !newest.IsLive() && !newest.HasFormerOwner(w.Name)
	default:
		return mode == AcquireForce
	}
}
