// Package ring maps keys to slots and slots to replicas, and plans placement.
package ring

import (
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

const (
	// SlotCount is the number of slots on the ring.
	SlotCount = 1 << 16
	// ReplicaCount is the number of voters of a healthy range.
	ReplicaCount = 3
	// QuorumSize is the number of voters that save a write, whatever the voter count.
	QuorumSize = 2
)

// Slot is a position on the ring.
type Slot uint16

// HashKey returns the slot of key. If key has a non-empty {tag}, only the first
// tag is hashed.
func HashKey(key string) Slot {
	if tag := GetTag(key); tag != "" {
		key = tag
	}
	return HashWholeKey(key)
}

// HashWholeKey returns the slot that key would have if its tag were not special.
func HashWholeKey(key string) Slot { return Slot(xxh3.HashString(key) >> 48) }

// NodeID identifies a storage node within its cluster. Zero means none.
type NodeID uint32

// NodeState is the controller's opinion of a node.
type NodeState string

// The states of a node.
const (
	NodeUp          NodeState = "up"
	NodeDown        NodeState = "down"
	NodeMaintenance NodeState = "maintenance"
	NodeLeaving     NodeState = "leaving"
	// NodeReplaced is a down node whose arc was given to its neighbors.
	NodeReplaced NodeState = "replaced"
)

// IsRunning reports whether the controller considers that a node in state s may be running.
func (s NodeState) IsRunning() bool { return s != NodeDown && s != NodeReplaced }

// Node is a member of the cluster.
type Node struct {
	ID      NodeID    `json:"ID"`
	Address string    `json:"Address"`
	Rack    string    `json:"Rack"`
	State   NodeState `json:"State"`
	// DiskID names the contents that the controller admitted. A node whose own
	// disk ID differs has lost data, and has no role in any range.
	DiskID uint64 `json:"DiskID"`
}

// Span is the slots from First to Last inclusive. It does not wrap.
type Span struct {
	First Slot `json:"First"`
	Last  Slot `json:"Last"`
}

// Contains reports whether slot is in s.
func (s Span) Contains(slot Slot) bool { return s.First <= slot && slot <= s.Last }

// Overlaps reports whether s and other share a slot.
func (s Span) Overlaps(other Span) bool { return s.First <= other.Last && other.First <= s.Last }

// CountSharedSlots returns the number of slots that are in both s and other.
func (s Span) CountSharedSlots(other Span) int {
	return max(0, int(min(s.Last, other.Last))-int(max(s.First, other.First))+1)
}

// Range is a run of slots with one replica set.
type Range struct {
	Span
	// Epoch is unique in the cluster's history, so it also identifies the range.
	// It changes with Span, Voters or Joining, and when Previous becomes non-empty.
	Epoch  uint64   `json:"Epoch"`
	Voters []NodeID `json:"Voters"`
	// Previous holds the intact voters from before a removal, until the two remaining voters have fully pulled
	// each other, or from before a swap, until the incoming voter has fully pulled two. Its members keep their data.
	Previous []NodeID `json:"Previous"`
	// Learners copy the range from one voter, and neither vote nor serve.
	Learners []NodeID `json:"Learners"`
	// Joining is the learner that is about to become a voter, or zero.
	Joining NodeID `json:"Joining"`
	// Target is the voter set that the planner expects in the end.
	Target []NodeID `json:"Target"`
}

// HasVoter reports whether id votes in r.
func (r *Range) HasVoter(id NodeID) bool { return slices.Contains(r.Voters, id) }

// FindSwap returns the voter that is replacing another, and that other. Both are zero unless a swap is under way.
func (r *Range) FindSwap() (incoming, outgoing NodeID) {
	incomingIndex := slices.IndexFunc(r.Voters, func(id NodeID) bool { return !slices.Contains(r.Previous, id) })
	if outgoing = r.FindOutgoing(); incomingIndex < 0 || outgoing == 0 {
		return 0, 0
	}
	return r.Voters[incomingIndex], outgoing
}

// FindOutgoing returns the voter that an unfinished swap or removal takes out, or zero.
func (r *Range) FindOutgoing() NodeID {
	if index := slices.IndexFunc(r.Previous, func(id NodeID) bool { return !r.HasVoter(id) }); index >= 0 {
		return r.Previous[index]
	}
	return 0
}

// IsSwapping reports whether one voter is replacing another.
func (r *Range) IsSwapping() bool {
	incoming, _ := r.FindSwap()
	return incoming != 0
}

// IsRemoving reports whether a voter is being taken out with no replacement.
func (r *Range) IsRemoving() bool { return r.FindOutgoing() != 0 && !r.IsSwapping() }

// IsChanging reports whether a voter change is under way. Voters purge nothing meanwhile.
func (r *Range) IsChanging() bool { return len(r.Previous) > 0 || r.Joining != 0 }

// Ring is one immutable version of the cluster's placement.
type Ring struct {
	ClusterID uint64 `json:"ClusterID"`
	// Version increases with every change.
	Version uint64 `json:"Version"`
	// Incarnation increases when versions of keys may have gone back.
	Incarnation uint64 `json:"Incarnation"`
	// FormatVersion is the wire format that is in effect: every member has spoken it, and the controller follows its rules.
	// It is zero before format 5, whose predecessors cannot store the field, and it never decreases.
	FormatVersion uint8    `json:"FormatVersion,omitempty"`
	Recovery      Recovery `json:"Recovery,omitzero"`
	Standby       Standby  `json:"Standby,omitzero"`
	// Nodes is sorted by ID.
	Nodes []Node `json:"Nodes"`
	// Ranges is sorted by First and covers every slot once.
	Ranges []Range `json:"Ranges"`
	// Controllers lists the nodes that run a controller replica.
	Controllers []NodeID `json:"Controllers"`

	// recentDeltas is a gapless chain of the last deltas that ApplyDeltas applied. It is not encoded.
	recentDeltas []Delta
}

// FindRangeIndex returns the index in Ranges of the range that contains slot.
func (r *Ring) FindRangeIndex(slot Slot) int {
	return sort.Search(len(r.Ranges), func(index int) bool { return r.Ranges[index].Last >= slot })
}

// FindRange returns the range that contains slot.
func (r *Ring) FindRange(slot Slot) *Range { return &r.Ranges[r.FindRangeIndex(slot)] }

// FindNode returns the node with id, or nil.
func (r *Ring) FindNode(id NodeID) *Node {
	index := sort.Search(len(r.Nodes), func(index int) bool { return r.Nodes[index].ID >= id })
	if index == len(r.Nodes) || r.Nodes[index].ID != id {
		return nil
	}
	return &r.Nodes[index]
}

// IsAdmitted reports whether r gives roles to the disk diskID of node id.
func (r *Ring) IsAdmitted(id NodeID, diskID uint64) bool {
	node := r.FindNode(id)
	return node != nil && node.DiskID == diskID
}

// FindNodeByDisk returns the node whose admitted disk has diskID, or nil.
func (r *Ring) FindNodeByDisk(diskID uint64) *Node {
	index := slices.IndexFunc(r.Nodes, func(node Node) bool { return node.DiskID == diskID })
	if index < 0 {
		return nil
	}
	return &r.Nodes[index]
}

// FindNodeByAddress returns the node that advertises address, or else another spelling of it, or nil.
func (r *Ring) FindNodeByAddress(address string) *Node {
	index := slices.IndexFunc(r.Nodes, func(node Node) bool { return node.Address == address })
	if index < 0 {
		index = slices.IndexFunc(r.Nodes, func(node Node) bool { return IsSameAddress(node.Address, address) })
	}
	if index < 0 {
		return nil
	}
	return &r.Nodes[index]
}
