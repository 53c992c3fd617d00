package placement

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// CheckTransition returns an error unless the epochs and voters of after may follow the epochs and voters of before.
// A recovery with data loss, which starts a new incarnation, is exempt.
func CheckTransition(before, after *ring.Ring) error {
	if before.Incarnation != after.Incarnation {
		return nil
	}
	var lastEpoch uint64
	for _, old := range before.Ranges {
		lastEpoch = max(lastEpoch, old.Epoch)
	}
	for _, next := range after.Ranges {
		for _, old := range before.Ranges[before.FindRangeIndex(next.First) : before.FindRangeIndex(next.Last)+1] {
			isSameConfiguration := old.Span == next.Span && old.Joining == next.Joining && slices.Equal(old.Voters, next.Voters) &&
				(len(next.Previous) == 0 || slices.Equal(old.Previous, next.Previous))
			if next.Epoch <= lastEpoch && (next.Epoch != old.Epoch || !isSameConfiguration) {
				return fmt.Errorf("range %+v became %+v without a new epoch", old, next)
			}
			for _, id := range slices.Concat(next.Voters, next.Previous) {
				hasCopy := old.HasVoter(id) || slices.Contains(old.Previous, id) || id == old.Joining
				if !hasCopy || !after.IsAdmitted(id, before.FindNode(id).DiskID) && !after.IsAdmitted(id, ring.RetiredDiskID) {
					return fmt.Errorf("range %+v became %+v, which trusts node %d without a copy", old, next, id)
				}
			}
		}
	}
	return nil
}
