package record

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// MaxFormerOwners is the number of names that a record keeps. A further one makes the list overflow.
	MaxFormerOwners = 4
	// MinTombstoneRetention is the least time for which a node keeps a tombstone with former owners. Writers rely on it.
	MinTombstoneRetention = time.Hour
	// ImportWriterPrefix starts the names under which an import writes the keys that have no owner.
	ImportWriterPrefix = "ringkv-import"
	// ArchivePrefix starts the keys through which the archive's workers coordinate.
	ArchivePrefix = "ringkv-archive/"
)

// NameHash stands for a writer name in a Lineage, which so has a fixed size and no pointer. Zero means none.
type NameHash uint64

// HashName returns the NameHash of name. It is zero for a name that never becomes a former owner: the empty one, and the writer names of imports.
func HashName(name string) NameHash {
	if name == "" || strings.HasPrefix(name, ImportWriterPrefix) {
		return 0
	}
	return NameHash(max(1, xxh3.HashString(name)))
}

// FormerOwners lists the names that have lost a key and not acquired it again, the latest first. Zeros follow them.
//
// A list that has overflowed keeps up to three names and ends with an overflow marker. Any name may then be a former owner, except
// the last to take the key, which the marker identifies. For example, after zone-1 to zone-6 have had a key in turn, it lists
// zone-5, zone-4, zone-3 and the marker of zone-6. To a process of 0.5, a marker is one more name.
type FormerOwners [MaxFormerOwners]NameHash

// overflowMarkerBits are set in an overflow marker. Its other 32 bits are the upper half of a NameHash.
const overflowMarkerBits NameHash = (1<<32 - 1) << 32

func newOverflowMarker(taker NameHash) NameHash { return overflowMarkerBits | taker>>32 }

func (n NameHash) isOverflowMarker() bool { return n&overflowMarkerBits == overflowMarkerBits }

// findOverflowMarker returns zero unless f has overflowed.
func (f *FormerOwners) findOverflowMarker() NameHash {
	if index := slices.IndexFunc(f[:], NameHash.isOverflowMarker); index >= 0 {
		return f[index]
	}
	return 0
}

// IsEmpty reports whether f lists no name.
func (f *FormerOwners) IsEmpty() bool { return f[0] == 0 }

// IsFull reports whether a writer of 0.5, which sets no overflow marker, may have dropped a name of f.
func (f *FormerOwners) IsFull() bool { return f[MaxFormerOwners-1] != 0 }

// Lineage says which names have had a key. It is zero until the key is released, or another name acquires it or tries to by force.
// journal/decisions/former-owners.md has the reasons.
type Lineage struct {
	// Author is the name that wrote a released value. In a record with an owner, it is the result of Header.GetOwnedSince.
	Author NameHash
	// FormerOwners is copied by every later record, including a tombstone and a recovery's copy.
	FormerOwners FormerOwners
}

// IsZero reports whether l names no writer.
func (l *Lineage) IsZero() bool { return l.Author == 0 && l.FormerOwners.IsEmpty() }

// AppendTo appends the encoding of l on the wire and on the disk: a byte with twice the number of former
// owners, plus one if it has an Author, and then each hash in 8 little-endian bytes, the Author's first.
func (l *Lineage) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	if buffer = append(buffer, 0); l.Author != 0 {
		buffer[start] = 1
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(l.Author))
	}
	for index := 0; index < MaxFormerOwners && l.FormerOwners[index] != 0; index++ {
		buffer[start] += 2
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(l.FormerOwners[index]))
	}
	return buffer
}

// Parse sets l to the result of AppendTo that starts data. It returns the length of that encoding, or zero if it is invalid.
func (l *Lineage) Parse(data []byte) (length int) {
	if len(data) == 0 {
		return 0
	}
	authorCount, formerCount := int(data[0]%2), int(data[0]/2)
	if length = 1 + 8*(authorCount+formerCount); formerCount > MaxFormerOwners || length > len(data) {
		return 0
	}
	var hashes [1 + MaxFormerOwners]NameHash
	for index := range authorCount + formerCount {
		hash := NameHash(binary.LittleEndian.Uint64(data[1+8*index:]))
		if hash == 0 {
			return 0
		}
		hashes[1-authorCount+index] = hash
	}
	*l = Lineage{hashes[0], FormerOwners(hashes[1:])}
	return length
}

// HasFormerOwner reports whether name has lost the key of h, or may have because the list has overflowed.
// A record lists its own owner if that has acquired the lost key, and its program has yet to get the value.
func (h *Header) HasFormerOwner(name string) bool {
	if h.Lineage.FormerOwners.IsEmpty() {
		return false
	}
	hash, marker := HashName(name), h.Lineage.FormerOwners.findOverflowMarker()
	mayBeDropped := marker != 0 && marker != newOverflowMarker(hash) && hash != h.getHolder()
	return hash != 0 && (mayBeDropped || slices.Contains(h.Lineage.FormerOwners[:], hash))
}

// getHolder returns the name that owns the key of h or has released it, or zero.
func (h *Header) getHolder() NameHash { return cmp.Or(HashName(h.Owner.Name), h.Lineage.Author) }

// GetNextFormerOwners returns the former owners in a record that name writes over h. For example, if zone-1 takes a key
// from zone-3 whose former owners are zone-2 and zone-1, they become zone-3 and zone-2. An adoption is no exception.
func (h *Header) GetNextFormerOwners(name string) FormerOwners {
	return h.buildFormerOwners(HashName(name), 0)
}

// GetNextFormerOwnersWith is GetNextFormerOwners for a record that does not end the loss of name, and so lists it.
func (h *Header) GetNextFormerOwnersWith(name string) FormerOwners {
	return h.buildFormerOwners(0, HashName(name))
}

// buildFormerOwners lists loser, the holder of h and its former owners, except taker. Both arguments may be zero.
func (h *Header) buildFormerOwners(taker, loser NameHash) (next FormerOwners) {
	holder, marker := h.getHolder(), h.Lineage.FormerOwners.findOverflowMarker()
	candidates := [2 + MaxFormerOwners]NameHash{loser, holder}
	copy(candidates[2:], h.Lineage.FormerOwners[:])
	names := candidates[:0]
	for _, former := range candidates {
		if former != 0 && former != taker && former != marker && !slices.Contains(names, former) {
			names = append(names, former)
		}
	}
	if marker != 0 || len(names) > MaxFormerOwners {
		if marker == 0 || taker != 0 || holder != 0 {
			marker = newOverflowMarker(taker)
		}
		names = append(names[:min(len(names), MaxFormerOwners-1)], marker)
	}
	copy(next[:], names)
	return next
}

// AddLineage adds imported, which the key has had in a backup, to h, which an import is about to write. For example, if the
// backup lists zone-1, and the import takes the key from zone-2, h lists both.
func (h *Header) AddLineage(imported Lineage) {
	if h.IsLive() && h.Owner.Name == "" {
		h.Lineage.Author = cmp.Or(imported.Author, h.Lineage.Author)
	}
	present := &h.Lineage.FormerOwners
	if imported.FormerOwners.IsEmpty() || *present == imported.FormerOwners {
		return
	}
	if present.IsEmpty() {
		*present = imported.FormerOwners
		return
	}
	var names []NameHash
	hasOverflowed := false
	for _, former := range slices.Concat(imported.FormerOwners[:], present[:]) {
		if former.isOverflowMarker() {
			hasOverflowed = true
		} else if former != 0 && !slices.Contains(names, former) {
			names = append(names, former)
		}
	}
	if hasOverflowed || len(names) > MaxFormerOwners {
		names = append(names[:min(len(names), MaxFormerOwners-1)], newOverflowMarker(h.getHolder()))
	}
	*present = FormerOwners{}
	copy(present[:], names)
}

// ContainsLineage reports whether h has every name that AddLineage would take from imported.
func (h *Header) ContainsLineage(imported Lineage) bool {
	if h.IsLive() && h.Owner.Name == "" && imported.Author != 0 && imported.Author != h.Lineage.Author {
		return false
	}
	present := &h.Lineage.FormerOwners
	return present.findOverflowMarker() != 0 ||
		!slices.ContainsFunc(imported.FormerOwners[:], func(former NameHash) bool { return former != 0 && !slices.Contains(present[:], former) })
}

// HasValidLineage reports whether a writer may send the Lineage of h.
func (h *Header) HasValidLineage() bool {
	return h.Lineage.Author == 0 || h.IsLive() && h.Owner.Name == "" || h.GetOwnedSince() != 0
}

// IsVacant reports whether the key of h has neither a value nor an owner.
func (h *Header) IsVacant() bool { return !h.IsLive() && h.Owner.Name == "" }

// IsRetained reports whether h is a tombstone that stays for the retention, to refuse its former owners.
func (h *Header) IsRetained() bool { return !h.Lineage.FormerOwners.IsEmpty() && h.IsVacant() }

// IsPurgeable reports whether h is no record, or a tombstone that replicas remove once all hold it.
func (h *Header) IsPurgeable() bool { return h.IsVacant() && h.Lineage.FormerOwners.IsEmpty() }
