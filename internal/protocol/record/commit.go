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

// A recovery's copy of a transactional record has the counter copyMarker + distance<<32 + the original's
// counter, where distance is the number of generations since the original.
const (
	copyMarker  = 1 << 62
	maxDistance = 1<<30 - 1
	// MaxTransactionalCounter is the highest counter that a writer may give a transactional record.
	MaxTransactionalCounter = 1<<32 - 1
)

// GetCopyVersion returns the version of a copy, in generation, of a transactional record that has v.
func (v Version) GetCopyVersion(generation uint64) Version {
	original := v.GetOriginal()
	return Version{Generation: generation, Counter: copyMarker | min(generation-original.Generation, maxDistance)<<32 | original.Counter}
}

// GetOriginal returns the version that its writer gave the transactional record that has v.
func (v Version) GetOriginal() Version {
	if v.Counter < copyMarker {
		return v
	}
	return Version{Generation: v.Generation - v.Counter>>32&maxDistance, Counter: v.Counter & MaxTransactionalCounter}
}

// ProvesCommit reports whether h can exist only if the intent with version member was committed:
// h stands for that intent, or for a write that its writer sent after the acknowledgement.
func (h Header) ProvesCommit(member Version) bool {
	original, member := h.Version.GetOriginal(), member.GetOriginal()
	return h.Transactional && original.Generation == member.Generation &&
		(original.Counter > member.Counter || original.Counter == member.Counter && !h.IsIntent())
}
