package ring

import (
	"cmp"
	"math"
	"slices"
)

// ShareTolerance is how far a node's share of the slots may be from the mean.
const ShareTolerance = 0.15

// Arc is Length consecutive slots from Start. It may wrap. The zero Arc is empty.
type Arc struct {
	Start  Slot `json:"Start"`
	Length int  `json:"Length"`
}

// Contains reports whether slot is in a.
func (a Arc) Contains(slot Slot) bool { return int(slot-a.Start) < a.Length }

// GetMargin returns the number of slots from slot to the nearer end of a, or -1 if
// a does not contain slot. An arc that covers the ring has no end, and a margin of 0.
func (a Arc) GetMargin(slot Slot) int {
	switch offset := int(slot - a.Start); {
	case offset >= a.Length:
		return -1
	case a.Length == SlotCount:
		return 0
	default:
		return min(offset, a.Length-1-offset)
	}
}

// Candidate is a node that is to get an arc.
type Candidate struct {
	ID NodeID
	// Rack is the failure domain. A candidate without one is a domain of its own.
	Rack string
	// Arc is what the node holds now. It is empty for a new node.
	Arc Arc
	// IsReturning asks for Arc itself, not just for a part of it.
	IsReturning bool
	// IsFull halves ShareTolerance above the mean, so that a join frees enough of its disk.
	IsFull bool
}

// Assignment is the planned replica set of a span. Nodes is sorted.
type Assignment struct {
	Span
	Nodes []NodeID
}

// PlanAssignments gives each of at least ReplicaCount candidates one arc, so that
// the arcs cover every slot ReplicaCount times. In order of priority, it puts the
// replicas of a slot in different racks, keeps shares within ShareTolerance of
// the mean, and copies few slots. The result is sorted and covers every slot
// once. It depends only on candidates and their order.
func PlanAssignments(candidates []Candidate) []Assignment {
	nodes, rackSizes := newArcNodes(candidates)
	meanShare := float64(ReplicaCount*SlotCount) / float64(len(nodes))
	// One interleaved sequence moves the least data, but it separates racks only
	// if none has over a third of the nodes. With exactly three racks, that would
	// end at the first leave.
	if len(rackSizes) == ReplicaCount || len(rackSizes) > ReplicaCount && slices.Max(rackSizes) > len(nodes)/ReplicaCount {
		for index, lane := range groupIntoLanes(nodes) {
			offset := index * int(meanShare) / ReplicaCount
			placeArcs(orderNodes(lane, 1), 1, meanShare, offset)
		}
	} else {
		placeArcs(orderNodes(nodes, min(len(rackSizes), ReplicaCount)), ReplicaCount, meanShare, 0)
	}
	return listAssignments(nodes)
}

// GetTargetArcs returns the arc of each node that is in a Target.
func (r *Ring) GetTargetArcs() map[NodeID]Arc {
	arcs := make(map[NodeID]Arc, len(r.Nodes))
	for index := range r.Ranges {
		current, preceding := &r.Ranges[index], &r.Ranges[(index+len(r.Ranges)-1)%len(r.Ranges)]
		for _, id := range current.Target {
			arc := arcs[id]
			arc.Length += current.CountSlots()
			if !slices.Contains(preceding.Target, id) {
				arc.Start = current.First
			}
			arcs[id] = arc
		}
	}
	return arcs
}

// CountSlots returns the number of slots in s.
func (s Span) CountSlots() int { return int(s.Last) - int(s.First) + 1 }

// arcNode is a candidate during planning.
type arcNode struct {
	Candidate
	rackIndex int
	// center orders the nodes. It is a slot number that may exceed SlotCount.
	center  int
	planned Arc
}

func newArcNodes(candidates []Candidate) (nodes []*arcNode, rackSizes []int) {
	rackIndexes := map[string]int{}
	for _, candidate := range candidates {
		rackIndex, exists := rackIndexes[candidate.Rack]
		if !exists || candidate.Rack == "" {
			rackIndex, rackSizes = len(rackSizes), append(rackSizes, 0)
			rackIndexes[candidate.Rack] = rackIndex
		}
		rackSizes[rackIndex]++
		center := (int(candidate.Arc.Start) + candidate.Arc.Length/2) % SlotCount
		nodes = append(nodes, &arcNode{Candidate: candidate, rackIndex: rackIndex, center: center})
	}
	return nodes, rackSizes
}

// groupByRack returns the nodes of each rack, the largest rack first.
func groupByRack(nodes []*arcNode) (racks [][]*arcNode) {
	for _, node := range nodes {
		for len(racks) <= node.rackIndex {
			racks = append(racks, nil)
		}
		racks[node.rackIndex] = append(racks[node.rackIndex], node)
	}
	slices.SortStableFunc(racks, func(a, b []*arcNode) int { return cmp.Compare(len(b), len(a)) })
	return racks
}

// groupIntoLanes packs whole racks into groups of similar size. The arcs of each
// group, its lane, cover the ring once.
func groupIntoLanes(nodes []*arcNode) [][]*arcNode {
	lanes := make([][]*arcNode, ReplicaCount)
	for _, rack := range groupByRack(nodes) {
		lanes[0] = append(lanes[0], rack...)
		slices.SortStableFunc(lanes, func(a, b []*arcNode) int { return cmp.Compare(len(a), len(b)) })
	}
	return lanes
}

// placeArcs sets the planned arcs of order, so that they cover each slot stride
// times: the arc of node i runs from boundary i to boundary i+stride. If no node
// has an arc yet, the first boundary is offset.
func placeArcs(order []*arcNode, stride int, meanShare float64, offset int) {
	problem := boundaryProblem{stride: stride, meanLength: stride * SlotCount / len(order)}
	problem.minLength, problem.maxLength = getShareLimits(meanShare)
	if problem.meanLength < problem.minLength || problem.meanLength >= problem.maxLength {
		problem.minLength, problem.maxLength = getShareLimits(float64(problem.meanLength))
	}
	needsOptimization := len(order) > stride && slices.ContainsFunc(order, func(node *arcNode) bool { return node.Arc.Length > 0 })
	for index, node := range order {
		if needsOptimization {
			problem.addNode(node)
		} else {
			problem.boundaries = append(problem.boundaries, offset+index*SlotCount/len(order))
		}
	}
	if needsOptimization {
		problem.minimizeCost()
	}
	for index, node := range order {
		start := problem.boundaries[index]
		node.planned = Arc{Start: Slot(start & (SlotCount - 1)), Length: problem.getBoundary(index+stride) - start}
	}
}

func getShareLimits(meanShare float64) (minLength, maxLength int) {
	return int(math.Ceil(meanShare * (1 - ShareTolerance))), int(meanShare * (1 + ShareTolerance))
}

func listAssignments(nodes []*arcNode) []Assignment {
	firstSlots := []Slot{0}
	for _, node := range nodes {
		if node.planned.Length < SlotCount {
			firstSlots = append(firstSlots, node.planned.Start)
		}
	}
	slices.Sort(firstSlots)
	firstSlots = slices.Compact(firstSlots)
	assignments := make([]Assignment, len(firstSlots))
	for index, first := range firstSlots {
		assignment := &assignments[index]
		assignment.Span = Span{First: first, Last: firstSlots[(index+1)%len(firstSlots)] - 1}
		for _, node := range nodes {
			if node.planned.Contains(first) {
				assignment.Nodes = append(assignment.Nodes, node.ID)
			}
		}
		slices.Sort(assignment.Nodes)
	}
	return assignments
}
