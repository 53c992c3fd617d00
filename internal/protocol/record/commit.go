package record

// Limits of one commit. The byte limit covers its keys and values together.
const (
	MaxCommitKeys  = 256
	MaxCommitBytes = MaxValueBytes
)

// IntentChain ties a pending record of a transactional key to the key's history and, in a commit, to the
// next member. It is immutable, and a saved record has none. See journal/decisions/atomic-commits.md.
type IntentChain struct {
	// Previous is the saved version that the record replaces.
	Previous Version
	// WasAbsent says that Previous is zero, or a tombstone that a voter may have purged.
	WasAbsent bool
	// NextKey and NextVersion name the next member of a commit, in a cycle. They are zero outside one.
	NextKey     string
	NextVersion Version
}

// IsIntent reports whether h is a member of a commit, and not known to be saved.
func (h Header) IsIntent() bool { return h.Chain != nil && h.Chain.NextKey != "" }

// WithoutLink returns h as it is once saved. Only such headers can be compared with ==.
func (h Header) WithoutLink() Header {
	h.Chain = nil
	return h
}

// A recovery's copy of a transactional record has the counter copyMarker + distance<<32 + the original's counter, where distance is the
// number of generations since the original. A distant copy, as after a skip of the cluster's generations, keeps that only modulo distanceModulus.
const (
	copyMarker      = 1 << 62
	distanceModulus = 1 << 29
	maxDistance     = 2*distanceModulus - 1
	// MaxTransactionalCounter is the highest counter that a writer may give a transactional record.
	MaxTransactionalCounter = 1<<32 - 1
)

// GetCopyVersion returns the version of a copy, in generation, of a transactional record that has v.
func (v Version) GetCopyVersion(generation uint64) Version {
	original := v.GetOriginal()
	distance := generation - original.Generation
	return Version{Generation: generation, Counter: copyMarker | min(distance, distanceModulus+distance%distanceModulus)<<32 | original.Counter}
}

// GetOriginal returns the version that its writer gave the transactional record that has v. For a distant
// copy, the generation can be too high by a multiple of distanceModulus, so test for equality with HasSameOriginal.
func (v Version) GetOriginal() Version {
	if v.Counter < copyMarker {
		return v
	}
	return Version{Generation: v.Generation - v.Counter>>32&maxDistance, Counter: v.Counter & MaxTransactionalCounter}
}

func (v Version) isDistantCopy() bool {
	return v.Generation-v.GetOriginal().Generation >= distanceModulus
}

// hasSameOriginalGeneration reports whether the transactional records with v and other were first written in one generation. It
// mistakes two generations for one only if a distant copy's original precedes another skip, and then with a probability of 1/distanceModulus.
func (v Version) hasSameOriginalGeneration(other Version) bool {
	higher, lower := v.GetOriginal().Generation, other.GetOriginal().Generation
	if higher < lower {
		v, higher, lower = other, lower, higher
	}
	return higher == lower || v.isDistantCopy() && (higher-lower)%distanceModulus == 0
}

// HasSameOriginal reports whether the transactional records with v and other are one record, or its copies.
func (v Version) HasSameOriginal(other Version) bool {
	return v.hasSameOriginalGeneration(other) && v.GetOriginal().Counter == other.GetOriginal().Counter
}

// ProvesCommit reports whether h can exist only if the intent with version member was committed:
// h stands for that intent, or for a write that its writer sent after the acknowledgement.
func (h Header) ProvesCommit(member Version) bool {
	counter, memberCounter := h.Version.GetOriginal().Counter, member.GetOriginal().Counter
	return h.Transactional && h.Version.hasSameOriginalGeneration(member) && (counter > memberCounter || counter == memberCounter && !h.IsIntent())
}
