package ring

import "slices"

// ListChangedRanges returns, for each range of r, whether a request for it may get another answer than under previous, which may be nil.
// That is so if the range or the entry of one of its voters differs, or a field that applies to all ranges.
func (r *Ring) ListChangedRanges(previous *Ring) (isChanged []bool) {
	isChanged = make([]bool, len(r.Ranges))
	hasGlobalChange := previous == nil || previous.Incarnation != r.Incarnation || previous.FormatVersion != r.FormatVersion ||
		previous.Recovery != r.Recovery || previous.Standby != r.Standby
	hasNodeChanged := func(id NodeID) bool { return r.HasNodeChanged(previous, id) }
	for index := range r.Ranges {
		current := &r.Ranges[index]
		isChanged[index] = hasGlobalChange || !current.Equal(previous.FindRange(current.First)) || slices.ContainsFunc(current.Voters, hasNodeChanged)
	}
	return isChanged
}

// HasNodeChanged reports whether r and previous differ in the entry of node id.
func (r *Ring) HasNodeChanged(previous *Ring, id NodeID) bool {
	before, after := previous.FindNode(id), r.FindNode(id)
	if before == nil || after == nil {
		return before != after
	}
	return *before != *after
}
