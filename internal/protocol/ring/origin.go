package ring

// FindCentralArc returns the index of the arc in which slot lies most centrally. Its node is the
// slot's usual origin for all clients, so that a node exchanges proposals and votes with
// two neighbors instead of four. See journal/decisions/write-path.md.
func FindCentralArc(arcs []Arc, slot Slot) (bestIndex int) {
	bestMargin := -2
	for offset := range arcs {
		index := (int(slot) + offset) % len(arcs)
		if margin := arcs[index].GetMargin(slot); margin > bestMargin {
			bestIndex, bestMargin = index, margin
		}
	}
	return bestIndex
}
