// Package placement makes the controller's decisions: which nodes are members, which of them vote in or copy
// each range, and which run a controller replica. Its functions are pure. They return a Change, which the
// controller replicates and then applies.
package placement

import (
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// maxRemovedAddresses limits how many removed nodes a repeated leave still finds.
const maxRemovedAddresses = 256

// Placement is the ring and what the controller needs to change it. It is immutable.
type Placement struct {
	Ring *ring.Ring `json:"Ring"`
	// Members may omit a node whose Member is zero.
	Members          map[ring.NodeID]Member `json:"Members"`
	LastNodeID       ring.NodeID            `json:"LastNodeID"`
	LastRangeEpoch   uint64                 `json:"LastRangeEpoch"`
	RemovedAddresses []string               `json:"RemovedAddresses"`
	// IncarnationVersion is the first ring version of the present incarnation, or zero before any recovery.
	IncarnationVersion uint64 `json:"IncarnationVersion,omitempty"`
	// RetiredDisks has the lost disks of the last recoveries, oldest first, also of nodes that have left since.
	RetiredDisks []RetiredDisk `json:"RetiredDisks,omitempty"`
}

// Member holds the independent flags that ring.NodeState summarizes.
type Member struct {
	IsDown          bool `json:"IsDown"`
	IsLeaving       bool `json:"IsLeaving"`
	IsInMaintenance bool `json:"IsInMaintenance"`
	IsReplaced      bool `json:"IsReplaced"`
	// IsImpaired means that the node reports, and IsDown because of its disk or a cut link.
	IsImpaired bool `json:"IsImpaired,omitempty"`
	// IsLagging means that the node cannot keep up, and votes only where a quorum needs it.
	IsLagging bool `json:"IsLagging,omitempty"`
	// IsQueued means that the node IsInMaintenance, but keeps its votes and is not safe to stop until a neighbor's maintenance ends.
	IsQueued bool `json:"IsQueued,omitempty"`
	// MayBeRequeued means that the node IsInMaintenance, and that no leader has called it safe to stop. It needs format version 5, whose leaders clear it first.
	MayBeRequeued bool `json:"MayBeRequeued,omitempty"`
	// LeavesWith is the node that this one's leave would have filled, or zero. While both stay down, that node's leave removes both.
	LeavesWith ring.NodeID `json:"LeavesWith,omitempty"`
	// PreviousArc is what a replaced node takes back if it returns.
	PreviousArc ring.Arc `json:"PreviousArc"`
	// MinTokenVersion is the lowest token with which a command may still change the node.
	MinTokenVersion uint64 `json:"MinTokenVersion,omitempty"`
}

// Change is the difference between two consecutive placements.
type Change struct {
	Delta          ring.Delta             `json:"Delta"`
	Members        map[ring.NodeID]Member `json:"Members,omitempty"`
	LastNodeID     ring.NodeID            `json:"LastNodeID"`
	LastRangeEpoch uint64                 `json:"LastRangeEpoch"`
	RetiredDisks   []RetiredDisk          `json:"RetiredDisks,omitempty"`
}

// NewInitial returns the first placement of nodes, whose IDs it assigns.
func NewInitial(clusterID uint64, nodes []ring.Node) *Placement {
	initial := &Placement{Ring: &ring.Ring{ClusterID: clusterID, Version: 1, Incarnation: 1}}
	var candidates []ring.Candidate
	for _, node := range nodes {
		initial.LastNodeID++
		node.ID, node.State = initial.LastNodeID, ring.NodeUp
		initial.Ring.Nodes = append(initial.Ring.Nodes, node)
		candidates = append(candidates, ring.Candidate{ID: node.ID, Rack: node.Rack})
	}
	for _, assignment := range ring.PlanAssignments(candidates) {
		initial.LastRangeEpoch++
		initial.Ring.Ranges = append(initial.Ring.Ranges, ring.Range{
			Span: assignment.Span, Epoch: initial.LastRangeEpoch, Voters: assignment.Nodes, Target: assignment.Nodes,
		})
	}
	return initial
}

// ApplyChange returns the placement that follows p, or an error if its ring is invalid.
func (p *Placement) ApplyChange(change *Change) (*Placement, error) {
	nextRing, err := p.Ring.ApplyDeltas(change.Delta)
	if err != nil {
		return nil, err
	}
	next := &Placement{
		Ring: nextRing, Members: map[ring.NodeID]Member{}, RemovedAddresses: slices.Clone(p.RemovedAddresses),
		LastNodeID: change.LastNodeID, LastRangeEpoch: change.LastRangeEpoch,
		IncarnationVersion: p.IncarnationVersion, RetiredDisks: p.RetiredDisks,
	}
	if all := slices.Concat(p.RetiredDisks, change.RetiredDisks); len(change.RetiredDisks) > 0 {
		next.RetiredDisks = all[max(0, len(all)-maxRetiredDisks):]
	}
	if nextRing.Incarnation != p.Ring.Incarnation {
		next.IncarnationVersion = nextRing.Version
	}
	maps.Copy(next.Members, p.Members)
	maps.Copy(next.Members, change.Members)
	for _, id := range change.Delta.RemovedNodes {
		delete(next.Members, id)
		next.RemovedAddresses = append(next.RemovedAddresses, p.Ring.FindNode(id).Address)
	}
	maps.DeleteFunc(next.Members, func(_ ring.NodeID, flags Member) bool { return flags == Member{} })
	next.RemovedAddresses = next.RemovedAddresses[max(0, len(next.RemovedAddresses)-maxRemovedAddresses):]
	return next, nil
}

// CheckChange returns an error if change leads to an invalid ring, or could lose a saved write.
func (p *Placement) CheckChange(change *Change) error {
	next, err := p.ApplyChange(change)
	if err != nil {
		return err
	}
	return CheckTransition(p.Ring, next.Ring)
}

// MayBeRunning reports whether the node may still serve the ranges in which it votes.
func (m Member) MayBeRunning() bool { return !m.IsDown || m.IsImpaired }

// IsStopping reports whether the node is in maintenance, and gives up its votes.
func (m Member) IsStopping() bool { return m.IsInMaintenance && !m.IsQueued }

// ListQueuedNodes returns the sorted IDs of the members with IsQueued.
func ListQueuedNodes(members map[ring.NodeID]Member) (ids []ring.NodeID) {
	for id, flags := range members {
		if flags.IsQueued {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// RestrictQueue returns a placement in which no node outside ids is queued. That is p if nothing changes.
func (p *Placement) RestrictQueue(ids []ring.NodeID) *Placement {
	removed := FilterIDs(ListQueuedNodes(p.Members), func(id ring.NodeID) bool { return !slices.Contains(ids, id) })
	if len(removed) == 0 {
		return p
	}
	next := *p
	next.Members = maps.Clone(p.Members)
	for _, id := range removed {
		flags := next.Members[id]
		flags.IsQueued = false
		next.Members[id] = flags
	}
	return &next
}

// isPlanned reports whether the node is to have an arc.
func (m Member) isPlanned() bool { return !m.IsLeaving && !m.IsReplaced }

func (m Member) getNodeState() ring.NodeState {
	switch {
	case m.IsLeaving:
		return ring.NodeLeaving
	case m.IsReplaced && m.IsDown:
		return ring.NodeReplaced
	case m.IsInMaintenance:
		return ring.NodeMaintenance
	case m.IsDown:
		return ring.NodeDown
	default:
		return ring.NodeUp
	}
}

// CountPlannedNodes returns the number of nodes that are to have an arc.
func (p *Placement) CountPlannedNodes() (count int) {
	for _, node := range p.Ring.Nodes {
		if p.Members[node.ID].isPlanned() {
			count++
		}
	}
	return count
}
