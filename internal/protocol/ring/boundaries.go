package ring

import "math"

// The cost of one slot, in order of priority. Below these, a quadratic term
// prefers even arcs among the plans that copy the same amount.
const (
	disorderCost      = 1 << 32
	shareExcessCost   = 1 << 28
	fullExcessCost    = 1 << 24
	returningLossCost = 4 * copyCost
	copyCost          = 1 << 16
)

// boundaryProblem chooses the boundaries of a cyclic sequence of arcs. Arc i runs
// from boundary i to boundary i+stride. Coordinates do not wrap.
type boundaryProblem struct {
	stride                           int
	minLength, meanLength, maxLength int
	boundaries                       []int
	held                             []heldInterval
}

// heldInterval is the slots from start to end, exclusive, that a node holds now.
type heldInterval struct {
	start, end          int
	isReturning, isFull bool
}

// addNode appends an arc whose first estimate is around the node's center.
func (p *boundaryProblem) addNode(node *arcNode) {
	p.boundaries = append(p.boundaries, node.center-p.meanLength/2)
	expectedStart := node.center - node.Arc.Length/2
	distance := int(int16(node.Arc.Start - Slot(expectedStart&(SlotCount-1))))
	var held heldInterval
	if max(distance, -distance) < node.Arc.Length {
		held = heldInterval{expectedStart + distance, expectedStart + distance + node.Arc.Length, node.IsReturning, node.IsFull}
	}
	p.held = append(p.held, held)
}

func (p *boundaryProblem) getBoundary(index int) int {
	return p.boundaries[index%len(p.boundaries)] + index/len(p.boundaries)*SlotCount
}

// getArcCost returns the cost of arc index, given its start, the start of the
// next arc, and its end.
func (p *boundaryProblem) getArcCost(index, start, nextStart, end int) int64 {
	length, held := end-start, p.held[index]
	lengthError, stepError := int64(length-p.meanLength), int64(nextStart-start-p.meanLength/p.stride)
	cost := lengthError*lengthError + stepError*stepError/4 +
		disorderCost*int64(max(0, start-nextStart)) +
		shareExcessCost*int64(max(0, p.minLength-length, length-p.maxLength))
	if held.isFull {
		cost += fullExcessCost * int64(max(0, length-(p.meanLength+p.maxLength)/2))
	}
	switch held.end - held.start {
	case 0:
		cost += copyCost * int64(length)
	case SlotCount:
	default:
		cost += copyCost * int64(max(0, held.start-start)+max(0, end-held.end))
		if held.isReturning {
			cost += returningLossCost * int64(max(0, start-held.start)+max(0, held.end-end))
		}
	}
	return cost
}

// minimizeCost finds the boundaries of least total cost. Every term is a convex
// function of one boundary or of the difference of two (the sum is L♮-convex), so
// the boundaries are optimal once no subset of them gains from a shift by 1.
func (p *boundaryProblem) minimizeCost() {
	for step := p.meanLength; step > 0; step /= 2 {
		for hasImproved := true; hasImproved; {
			hasImproved = p.shiftBestSubset(step)
			hasImproved = p.shiftBestSubset(-step) || hasImproved
		}
	}
}

// shiftBestSubset adds step to the subset of boundaries that lowers the cost most,
// and reports whether there was one.
func (p *boundaryProblem) shiftBestSubset(step int) bool {
	costs := make([][8]int64, len(p.boundaries))
	var bestCost int64
	for index := range costs {
		start, nextStart, end := p.boundaries[index], p.getBoundary(index+1), p.getBoundary(index+p.stride)
		for bits := range costs[index] {
			costs[index][bits] = p.getArcCost(index, start+(bits&1)*step, nextStart+(bits>>1&1)*step, end+(bits>>2)*step)
		}
		bestCost += costs[index][0]
	}
	var bestSubset []int
	for firstBits := range 1 << p.stride {
		if subset, cost := p.findBestSubset(costs, firstBits); cost < bestCost {
			bestSubset, bestCost = subset, cost
		}
	}
	for index, bit := range bestSubset {
		p.boundaries[index] += bit * step
	}
	return bestSubset != nil
}

// findBestSubset returns the cheapest choice of one bit for each boundary, given
// the first stride bits. It is a dynamic program around the ring, whose state at
// arc i is the bits of boundaries i to i+stride-1.
func (p *boundaryProblem) findBestSubset(costs [][8]int64, firstBits int) (subset []int, cost int64) {
	const unreachable = math.MaxInt64
	var unreached [1 << ReplicaCount]int64
	for state := range unreached {
		unreached[state] = unreachable
	}
	totals := unreached
	totals[firstBits] = 0
	startBits := make([][1 << ReplicaCount]uint8, len(costs))
	for index := range costs {
		nextTotals := unreached
		for window := range 2 << p.stride {
			total := totals[window&(1<<p.stride-1)]
			if total == unreachable {
				continue
			}
			if total += costs[index][window&3|window>>p.stride<<2]; total < nextTotals[window>>1] {
				nextTotals[window>>1], startBits[index][window>>1] = total, uint8(window&1)
			}
		}
		totals = nextTotals
	}
	subset = make([]int, len(costs))
	for index, state := len(costs)-1, firstBits; index >= 0; index-- {
		subset[index] = int(startBits[index][state])
		state = (state<<1 | subset[index]) & (1<<p.stride - 1)
	}
	return subset, totals[firstBits]
}
