package ring

import (
	"cmp"
	"fmt"
	"slices"
)

// maxRecentDeltaCount is how many versions a receiver may be behind and still get deltas.
const maxRecentDeltaCount = 256

// Delta is the difference between two versions of a ring. Its size does not
// depend on the size of the cluster.
type Delta struct {
	BaseVersion   uint64   `json:"BaseVersion"`
	Version       uint64   `json:"Version"`
	Incarnation   uint64   `json:"Incarnation"`
	FormatVersion uint8    `json:"FormatVersion,omitempty"`
	Recovery      Recovery `json:"Recovery,omitzero"`
	Standby       Standby  `json:"Standby,omitzero"`
	// Nodes holds the added and changed nodes.
	Nodes        []Node   `json:"Nodes,omitempty"`
	RemovedNodes []NodeID `json:"RemovedNodes,omitempty"`
	// Ranges is sorted, and replaces the ranges that it overlaps.
	Ranges      []Range  `json:"Ranges,omitempty"`
	Controllers []NodeID `json:"Controllers"`
}

// Equal reports whether r and other have the same fields.
func (r *Range) Equal(other *Range) bool {
	return r.Span == other.Span && r.Epoch == other.Epoch && r.Joining == other.Joining &&
		slices.Equal(r.Voters, other.Voters) && slices.Equal(r.Previous, other.Previous) &&
		slices.Equal(r.Learners, other.Learners) && slices.Equal(r.Target, other.Target)
}

// ComputeDelta returns the delta that turns base into next.
func ComputeDelta(base, next *Ring) Delta {
	delta := Delta{
		BaseVersion: base.Version, Version: next.Version,
		Incarnation: next.Incarnation, FormatVersion: next.FormatVersion, Recovery: next.Recovery, Standby: next.Standby, Controllers: next.Controllers,
	}
	for _, node := range next.Nodes {
		if old := base.FindNode(node.ID); old == nil || *old != node {
			delta.Nodes = append(delta.Nodes, node)
		}
	}
	for _, node := range base.Nodes {
		if next.FindNode(node.ID) == nil {
			delta.RemovedNodes = append(delta.RemovedNodes, node.ID)
		}
	}
	for index := range next.Ranges {
		if current := &next.Ranges[index]; !current.Equal(base.FindRange(current.First)) {
			delta.Ranges = append(delta.Ranges, *current)
		}
	}
	return delta
}

// ApplyDeltas returns the valid ring that results from applying deltas to r in
// order. It skips those that r already includes, and does not modify r.
func (r *Ring) ApplyDeltas(deltas ...Delta) (*Ring, error) {
	next := *r
	next.Nodes, next.Ranges = slices.Clone(r.Nodes), slices.Clone(r.Ranges)
	next.recentDeltas = slices.Clone(r.getRecentDeltas())
	for _, delta := range deltas {
		if delta.Version <= next.Version {
			continue
		}
		if delta.BaseVersion != next.Version {
			return nil, fmt.Errorf("delta applies to ring version %d, not %d", delta.BaseVersion, next.Version)
		}
		next.Version, next.Incarnation, next.Controllers = delta.Version, delta.Incarnation, delta.Controllers
		next.FormatVersion, next.Recovery, next.Standby = delta.FormatVersion, delta.Recovery, delta.Standby
		next.applyNodes(&delta)
		next.applyRanges(delta.Ranges)
		next.recentDeltas = append(next.recentDeltas, delta)
	}
	next.recentDeltas = next.recentDeltas[max(0, len(next.recentDeltas)-maxRecentDeltaCount):]
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return &next, nil
}

// getRecentDeltas returns nil if r is a copy whose version was changed by other means.
func (r *Ring) getRecentDeltas() []Delta {
	if count := len(r.recentDeltas); count == 0 || r.recentDeltas[count-1].Version != r.Version {
		return nil
	}
	return r.recentDeltas
}

// GetDeltasSince returns the deltas that lead from version to r, or nil if r does not retain them all.
func (r *Ring) GetDeltasSince(version uint64) []Delta {
	deltas := r.getRecentDeltas()
	if index := slices.IndexFunc(deltas, func(delta Delta) bool { return delta.BaseVersion == version }); index >= 0 {
		return deltas[index:]
	}
	return nil
}

func (r *Ring) applyNodes(delta *Delta) {
	r.Nodes = slices.DeleteFunc(r.Nodes, func(node Node) bool { return slices.Contains(delta.RemovedNodes, node.ID) })
	for _, node := range delta.Nodes {
		index, exists := slices.BinarySearchFunc(r.Nodes, node.ID, func(node Node, id NodeID) int { return cmp.Compare(node.ID, id) })
		if exists {
			r.Nodes[index] = node
		} else {
			r.Nodes = slices.Insert(r.Nodes, index, node)
		}
	}
}

func (r *Ring) applyRanges(changed []Range) {
	for _, replacement := range changed {
		firstIndex := r.FindRangeIndex(replacement.First)
		endIndex := firstIndex
		for endIndex < len(r.Ranges) && r.Ranges[endIndex].Overlaps(replacement.Span) {
			endIndex++
		}
		r.Ranges = slices.Replace(r.Ranges, firstIndex, endIndex, replacement)
	}
}
