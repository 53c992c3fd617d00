package statuspage

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The geometry, in units of the SVG view box, whose origin is the ring's center.
const (
	rangeRadius     = 240.0
	outerLaneRadius = 212.0
	laneSpacing     = 24.0
	minLaneRadius   = 92.0
	// gapSlots separates adjacent arcs.
	gapSlots = 100.0
	// minLabeledSlots is the length of the shortest arc with room for a label.
	minLabeledSlots = 1200
)

// drawing shows the ranges as an outer band, and the nodes' arcs in lanes inside it.
type drawing struct {
	Ranges, Arcs []shape
}

type shape struct {
	Path, Class, Title string
	// Label is drawn at the middle of the shape, unless it is empty.
	Label          string
	LabelX, LabelY float64
}

// arc is the slots from start up to end, modulo ring.SlotCount, in which a node has one role.
type arc struct {
	node       wire.NodeStatus
	isLearner  bool
	start, end int
}

func (a arc) overlaps(other arc) bool {
	return slices.ContainsFunc([]int{-ring.SlotCount, 0, ring.SlotCount}, func(shift int) bool {
		return a.start+shift < other.end && other.start < a.end+shift
	})
}

func drawRing(status *wire.ClusterStatus) drawing {
	var result drawing
	for index, condition := range getConditions(status) {
		current := status.Ranges[index]
		result.Ranges = append(result.Ranges, shape{
			Path:  formatArcPath(rangeRadius, int(current.FirstSlot), int(current.LastSlot)+1),
			Class: string(condition),
			Title: fmt.Sprintf("slots %d-%d, %s, voters: %s", current.FirstSlot, current.LastSlot, condition, printable.Quote(strings.Join(current.Voters, ", "))),
		})
	}
	for laneIndex, lane := range slices.Concat(assignLanes(findArcs(status, false)), assignLanes(findArcs(status, true))) {
		for _, placed := range lane {
			result.Arcs = append(result.Arcs, drawArc(placed, max(minLaneRadius, outerLaneRadius-laneSpacing*float64(laneIndex))))
		}
	}
	return result
}

func drawArc(placed arc, radius float64) shape {
	drawn := shape{Path: formatArcPath(radius, placed.start, placed.end), Class: getNodeClass(placed.node)}
	role := "voter"
	if placed.isLearner {
		role, drawn.Class = "learner", drawn.Class+" learner"
	}
	drawn.Title = fmt.Sprintf("%s, %s, %s of slots %d-%d", printable.Quote(placed.node.Address), admin.DescribeNodeState(placed.node),
		role, placed.start, (placed.end-1)%ring.SlotCount)
	if placed.end-placed.start >= minLabeledSlots {
		drawn.Label = strconv.Itoa(int(placed.node.ID))
		drawn.LabelX, drawn.LabelY = getPoint(radius, float64(placed.start+placed.end)/2)
	}
	return drawn
}

// findArcs returns each node's maximal runs of slots as a learner or as a voter, by start.
func findArcs(status *wire.ClusterStatus, isLearner bool) []arc {
	var arcs []arc
	for _, member := range status.Nodes {
		arcs = append(arcs, findRuns(status.Ranges, member, isLearner)...)
	}
	slices.SortStableFunc(arcs, func(a, b arc) int { return cmp.Compare(a.start, b.start) })
	return arcs
}

func findRuns(ranges []wire.RangeStatus, member wire.NodeStatus, isLearner bool) []arc {
	var runs []arc
	for _, current := range ranges {
		addresses := current.Voters
		if isLearner {
			addresses = current.Learners
		}
		if !slices.Contains(addresses, member.Address) {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].end != int(current.FirstSlot) {
			runs = append(runs, arc{node: member, isLearner: isLearner, start: int(current.FirstSlot)})
		}
		runs[len(runs)-1].end = int(current.LastSlot) + 1
	}
	if last := len(runs) - 1; last > 0 && runs[0].start == 0 && runs[last].end == ring.SlotCount {
		runs[last].end += runs[0].end
		runs = runs[1:]
	}
	return runs
}

// assignLanes puts each arc in the first lane where it overlaps no other.
func assignLanes(arcs []arc) [][]arc {
	var lanes [][]arc
	for _, added := range arcs {
		index := slices.IndexFunc(lanes, func(lane []arc) bool { return !slices.ContainsFunc(lane, added.overlaps) })
		if index < 0 {
			index, lanes = len(lanes), append(lanes, nil)
		}
		lanes[index] = append(lanes[index], added)
	}
	return lanes
}

// getPoint returns the coordinates of slot. Slot 0 is at the top, and slots increase clockwise.
func getPoint(radius, slot float64) (x, y float64) {
	sine, cosine := math.Sincos(2 * math.Pi * slot / ring.SlotCount)
	return radius * sine, -radius * cosine
}

// formatArcPath draws two halves, so that neither exceeds a semicircle.
func formatArcPath(radius float64, start, end int) string {
	gap := min(gapSlots, float64(end-start)/8)
	startX, startY := getPoint(radius, float64(start)+gap)
	middleX, middleY := getPoint(radius, float64(start+end)/2)
	endX, endY := getPoint(radius, float64(end)-gap)
	return fmt.Sprintf("M%.2f %.2f A%g %g 0 0 1 %.2f %.2f A%g %g 0 0 1 %.2f %.2f",
		startX, startY, radius, radius, middleX, middleY, radius, radius, endX, endY)
}
