package record

// DisplacementGap is the least distance between the generations of a forced acquisition and of the record that it takes
// from another name. A writer whose forced acquisition is unanswered tells by the distance how often the key can have changed hands since.
const DisplacementGap = 10_000

// A forced acquisition that fails after its promise leaves a gap too, which the owner's next generation inherits. That owner's records then
// say since when it has had the key. For example, zone-1 has saved 7.3, and is preempted. Its record 15008.1 says "owned since generation 7".
// A record with an owner has no Author, so that field holds the generation. Nodes of format version 5 refuse it, and their clients ignore it.

// ExtendedGap takes the role of DisplacementGap for an acquirer of format version 6. Only such a gap makes the owner say since when it
// has had the key, because an acquirer of format version 5 takes any change of the lineage for a change of the owner.
const ExtendedGap = DisplacementGap * 3 / 2

// maxInheritedGap is below any skip of a whole cluster's generations, after which every key would otherwise get a Lineage.
const maxInheritedGap = 1 << 24

// GetOwnedSince returns zero, or a generation since which every record of the key has had the owner's name of h.
func (h *Header) GetOwnedSince() uint64 {
	if h.Lineage.Author == 0 || HashName(h.Owner.Name) == 0 {
		return 0
	}
	return uint64(h.Lineage.Author)
}

// GetNextOwnedSince returns GetOwnedSince for the records that name writes over h, in generation.
func (h *Header) GetNextOwnedSince(name string, generation uint64) uint64 {
	switch since, gap := h.GetOwnedSince(), generation-h.GetOriginalGeneration(); {
	case h.Owner.Name != name:
		return 0
	case since == 0 && gap >= ExtendedGap && gap < maxInheritedGap && HashName(name) != 0:
		return h.GetOriginalGeneration()
	default:
		return since
	}
}

// SetOwnedSince sets the result of GetOwnedSince, for a record with an owner.
func (l *Lineage) SetOwnedSince(generation uint64) { l.Author = NameHash(generation) }
