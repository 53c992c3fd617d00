package ring

import (
	"cmp"
	"slices"
)

// nodeOrder is a cyclic sequence of nodes with ascending centers.
type nodeOrder struct {
	nodes []*arcNode
	// expectedRackCount is the number of racks that ReplicaCount consecutive nodes should span.
	expectedRackCount int
}

// orderNodes returns nodes in ring order. Nodes that have an arc keep their
// order, unless racks forbid it; new nodes go where arcs are longest.
func orderNodes(nodes []*arcNode, expectedRackCount int) []*arcNode {
	order := nodeOrder{expectedRackCount: expectedRackCount}
	var newNodes []*arcNode
	for _, node := range nodes {
		if node.Arc.Length > 0 {
			order.nodes = append(order.nodes, node)
		} else {
			newNodes = append(newNodes, node)
		}
	}
	order.sortByCenter()
	if len(order.nodes) == 0 {
		order.nodes, newNodes = newNodes, nil
		order.spreadRacks()
	}
	for _, node := range newNodes {
		order.insertNode(node)
	}
	centers := make([]int, len(order.nodes))
	for index, node := range order.nodes {
		centers[index] = node.center
	}
	order.repairViolations()
	if expectedRackCount == ReplicaCount && order.hasViolation() {
		order.interleaveRacks()
	}
	for index, node := range order.nodes {
		node.center = centers[index]
	}
	return order.nodes
}

// divideFloor returns the quotient, rounded down, and the non-negative remainder.
func divideFloor(dividend, divisor int) (quotient, remainder int) {
	remainder = (dividend%divisor + divisor) % divisor
	return (dividend - remainder) / divisor, remainder
}

// getCenter returns the center at any index, continued around the ring.
func (o *nodeOrder) getCenter(index int) int {
	turns, index := divideFloor(index, len(o.nodes))
	return o.nodes[index].center + turns*SlotCount
}

func (o *nodeOrder) getRack(index int) int {
	_, index = divideFloor(index, len(o.nodes))
	return o.nodes[index].rackIndex
}

// countMissingRacks returns by how many racks a replica set falls short.
func (o *nodeOrder) countMissingRacks(first, second, third int) int {
	rackCount := 1
	if second != first {
		rackCount++
	}
	if third != first && third != second {
		rackCount++
	}
	return max(0, o.expectedRackCount-rackCount)
}

func (o *nodeOrder) isViolated(index int) bool {
	return o.countMissingRacks(o.getRack(index), o.getRack(index+1), o.getRack(index+2)) > 0
}

func (o *nodeOrder) hasViolation() bool {
	for index := range o.nodes {
		if o.isViolated(index) {
			return true
		}
	}
	return false
}

// getInsertionCost returns the change in missing racks if a node of rack stands
// between two nodes on its left and two on its right.
func (o *nodeOrder) getInsertionCost(rack int, neighborIndexes [4]int) int {
	farLeft, left := o.getRack(neighborIndexes[0]), o.getRack(neighborIndexes[1])
	right, farRight := o.getRack(neighborIndexes[2]), o.getRack(neighborIndexes[3])
	return o.countMissingRacks(farLeft, left, rack) + o.countMissingRacks(left, rack, right) +
		o.countMissingRacks(rack, right, farRight) -
		o.countMissingRacks(farLeft, left, right) - o.countMissingRacks(left, right, farRight)
}

// insertNode inserts node where racks allow it and the nodes are sparsest. Several
// window sizes count, so that consecutive joins spread around the ring.
func (o *nodeOrder) insertNode(node *arcNode) {
	var bestIndex, bestCost, bestWidth int
	for index := 1; index <= len(o.nodes); index++ {
		cost, width := o.getInsertionCost(node.rackIndex, [4]int{index - 2, index - 1, index, index + 1}), 0
		for _, radius := range []int{2, 4, 8, 16} {
			width += (o.getCenter(index+radius-1) - o.getCenter(index-radius)) * 16 / radius
		}
		if bestIndex == 0 || cost < bestCost || cost == bestCost && width > bestWidth {
			bestIndex, bestCost, bestWidth = index, cost, width
		}
	}
	node.center = (o.getCenter(bestIndex-1) + o.getCenter(bestIndex)) / 2
	o.nodes = slices.Insert(o.nodes, bestIndex, node)
}

// repairViolations moves single nodes, each as short a distance as it can, until
// no move lowers the number of missing racks.
func (o *nodeOrder) repairViolations() {
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for index := range o.nodes {
			if o.isViolated(index) && o.repairViolation(index) {
				hasMoved = true
			}
		}
	}
}

// repairViolation moves one node out of, or into, the ReplicaCount nodes from
// firstIndex on, and reports whether it found a move that helps.
func (o *nodeOrder) repairViolation(firstIndex int) bool {
	for distance := 1; distance <= min(len(o.nodes)/2, len(o.nodes)-ReplicaCount); distance++ {
		for index := firstIndex; index < firstIndex+ReplicaCount; index++ {
			for _, direction := range []int{1, -1} {
				if o.tryMove(index, distance, direction) || o.tryMove(index-distance*direction, distance, direction) {
					return true
				}
			}
		}
	}
	return false
}

// tryMove moves the node at index past distance others, if that lowers the number of missing racks.
func (o *nodeOrder) tryMove(index, distance, direction int) bool {
	rack, passed := o.getRack(index), index+distance*direction
	neighborIndexes := [4]int{passed - direction, passed, passed + direction, passed + 2*direction}
	if distance == 1 {
		neighborIndexes[0] -= direction
	}
	if o.getInsertionCost(rack, neighborIndexes) >= o.getInsertionCost(rack, [4]int{index - 2, index - 1, index + 1, index + 2}) {
		return false
	}
	for ; index != passed; index += direction {
		_, from := divideFloor(index, len(o.nodes))
		_, to := divideFloor(index+direction, len(o.nodes))
		o.nodes[from], o.nodes[to] = o.nodes[to], o.nodes[from]
	}
	return true
}

// spreadRacks spaces the nodes of each rack evenly. The distance between them is
// what lets later leaves keep the order.
func (o *nodeOrder) spreadRacks() {
	var spread []*arcNode
	for _, rack := range groupByRack(o.nodes) {
		for index, node := range rack {
			node.center = (2*index + 1) * SlotCount / (2 * len(rack))
		}
		spread = append(spread, rack...)
	}
	o.nodes = spread
	o.sortByCenter()
}

func (o *nodeOrder) sortByCenter() {
	slices.SortStableFunc(o.nodes, func(a, b *arcNode) int { return cmp.Compare(a.center, b.center) })
}

// interleaveRacks is the last resort, since it moves most nodes. The result has no
// violation if no rack has over a third of the nodes.
func (o *nodeOrder) interleaveRacks() {
	groups := make([][]*arcNode, len(o.nodes)/ReplicaCount)
	groupIndex := 0
	for _, rack := range groupByRack(o.nodes) {
		var groupIndexes []int
		for range rack {
			groupIndexes = append(groupIndexes, groupIndex)
			groupIndex = (groupIndex + 1) % len(groups)
		}
		slices.Sort(groupIndexes)
		for index, node := range rack {
			groups[groupIndexes[index]] = append(groups[groupIndexes[index]], node)
		}
	}
	o.nodes = slices.Concat(groups...)
}
