package record

// recoveredCounterBase is above every counter that a writer assigns.
const recoveredCounterBase = 1_000_000_000_000_000_000

// IsValidForWriter reports whether a writer may assign v. A higher counter would mark the record as a recovery's copy.
func (v Version) IsValidForWriter() bool {
	return v.Generation > 0 && v.Counter > 0 && v.Counter < recoveredCounterBase
}

// GetRecoveredVersion returns the version under which a recovery in generation rewrites h.
// A tombstone or a released value names no writer, so the counter of its copy records the original's
// generation. See journal/decisions/ownership.md.
func (h Header) GetRecoveredVersion(generation uint64) Version {
	if h.Transactional {
		return h.Version.GetCopyVersion(generation)
	}
	if !h.Deleted && h.Owner.Name != "" {
		return Version{Generation: generation, Counter: 1}
	}
	return Version{Generation: generation, Counter: recoveredCounterBase + h.GetOriginalGeneration()}
}

// GetOriginalGeneration is Header.GetOriginalGeneration modulo distanceModulus, which all copies of a
// record share, for a reader that has only the version. The two kinds of copies have disjoint counters.
func (v Version) GetOriginalGeneration() uint64 {
	return Header{Version: v, Transactional: v.Counter >= copyMarker}.GetOriginalGeneration() % distanceModulus
}

// GetOriginalGeneration returns the generation of the delete, release or transactional record that a recovered
// record is a copy of. For any other record it returns h.Version.Generation. For a distant copy it can be too high, as in Version.GetOriginal.
func (h Header) GetOriginalGeneration() uint64 {
	if h.Transactional {
		return h.Version.GetOriginal().Generation
	}
	if h.Version.Counter > recoveredCounterBase {
		return h.Version.Counter - recoveredCounterBase
	}
	return h.Version.Generation
}
