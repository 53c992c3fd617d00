package ring

// FindRangeWithoutQuorum returns a range in which isCounted accepts no quorum of the voters, or of the previous voters during a swap. It returns nil if there is none.
func (r *Ring) FindRangeWithoutQuorum(isCounted func(NodeID) bool) *Range {
	hasQuorum := func(voters []NodeID) bool {
		count := 0
		for _, id := range voters {
			if isCounted(id) {
				count++
			}
		}
		return count >= QuorumSize
	}
	for index := range r.Ranges {
		if placement := &r.Ranges[index]; !hasQuorum(placement.Voters) || placement.IsSwapping() && !hasQuorum(placement.Previous) {
			return placement
		}
	}
	return nil
}
