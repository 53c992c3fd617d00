package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// addID returns the sorted set ids with id. It does not modify ids.
func addID(ids []ring.NodeID, id ring.NodeID) []ring.NodeID {
	index, exists := slices.BinarySearch(ids, id)
	if exists {
		return ids
	}
	return slices.Insert(slices.Clone(ids), index, id)
}

// removeID returns ids without id. It does not modify ids.
func removeID(ids []ring.NodeID, id ring.NodeID) []ring.NodeID {
	return FilterIDs(ids, func(other ring.NodeID) bool { return other != id })
}

// FilterIDs returns the nodes in ids that shouldKeep accepts. It does not modify ids.
func FilterIDs(ids []ring.NodeID, shouldKeep func(ring.NodeID) bool) (kept []ring.NodeID) {
	for _, id := range ids {
		if shouldKeep(id) {
			kept = append(kept, id)
		}
	}
	return kept
}

// ListInvolvedNodes returns the nodes with any role in current, some more than once.
func ListInvolvedNodes(current *ring.Range) []ring.NodeID {
	return slices.Concat(current.Voters, current.Previous, current.Learners, current.Target)
}
