package ring

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// testLayout is a set of candidates that hold what was last planned.
type testLayout struct {
	candidates []Candidate
	lastID     NodeID
}

func (l *testLayout) addNode(rack string) {
	l.lastID++
	l.candidates = append(l.candidates, Candidate{ID: l.lastID, Rack: rack})
}

func (l *testLayout) removeNode(index int) Candidate {
	removed := l.candidates[index]
	l.candidates = slices.Delete(l.candidates, index, index+1)
	return removed
}

func newTestLayout(t *testing.T, nodeCount, rackCount int) *testLayout {
	t.Helper()
	layout := &testLayout{}
	for index := range nodeCount {
		if rackCount == 0 {
			layout.addNode("")
		} else {
			layout.addNode(fmt.Sprint("rack", index*rackCount/nodeCount))
		}
	}
	layout.applyPlan(t)
	return layout
}

// applyPlan plans, checks the invariants, and returns the slots copied in mean shares.
func (l *testLayout) applyPlan(t *testing.T) (copiedShares float64) {
	t.Helper()
	racks, previousArcs, rackSizes := map[NodeID]string{}, map[NodeID]Arc{}, map[string]int{}
	for _, candidate := range l.candidates {
		racks[candidate.ID], previousArcs[candidate.ID] = candidate.Rack, candidate.Arc
		if candidate.Rack == "" {
			racks[candidate.ID] = fmt.Sprint("node", candidate.ID)
		}
		rackSizes[racks[candidate.ID]]++
	}
	planned, nextSlot, copiedSlots := &Ring{}, 0, 0
	for _, assignment := range PlanAssignments(l.candidates) {
		require.Equal(t, nextSlot, int(assignment.First))
		require.Len(t, assignment.Nodes, ReplicaCount)
		nextSlot = int(assignment.Last) + 1
		planned.Ranges = append(planned.Ranges, Range{Span: assignment.Span, Target: assignment.Nodes})
		usedRacks := map[string]bool{}
		for _, id := range assignment.Nodes {
			usedRacks[racks[id]] = true
			for slot, arc := int(assignment.First), previousArcs[id]; slot < nextSlot; slot++ {
				if !arc.Contains(Slot(slot)) {
					copiedSlots++
				}
			}
		}
		if len(rackSizes) >= ReplicaCount {
			require.Len(t, usedRacks, ReplicaCount, "racks of slots %v", assignment.Span)
		}
	}
	require.Equal(t, SlotCount, nextSlot)
	arcs, meanShare := planned.GetTargetArcs(), float64(ReplicaCount*SlotCount)/float64(len(l.candidates))
	for _, current := range planned.Ranges {
		for _, id := range current.Target {
			require.True(t, arcs[id].Contains(current.First) && arcs[id].Contains(current.Last), "arc of node %d is not contiguous", id)
		}
	}
	canBalance := true
	for _, size := range rackSizes {
		third := float64(len(l.candidates)) / ReplicaCount
		if len(rackSizes) == ReplicaCount && max(third/float64(size), float64(size)/third) > 1.14 ||
			len(rackSizes) > ReplicaCount && float64(size) > third {
			canBalance = false
		}
	}
	for index := range l.candidates {
		candidate := &l.candidates[index]
		candidate.Arc, candidate.IsReturning = arcs[candidate.ID], false
		require.Positive(t, candidate.Arc.Length)
		if canBalance {
			require.InEpsilon(t, meanShare, float64(candidate.Arc.Length), ShareTolerance+1e-9)
		}
	}
	return float64(copiedSlots) / meanShare
}

func TestPlanCopiesAboutOneShare(t *testing.T) {
	testutil.SkipIfShort(t, "plans for large clusters")
	for _, scenario := range []struct {
		nodeCount, rackCount, changeCount int
		maxMeanShares                     float64
	}{
		{6, 0, 40, 1.3}, {60, 0, 200, 1.2}, {60, 6, 200, 1.5}, {60, 4, 200, 1.5}, {60, 3, 200, 2.6},
		{1000, 0, 20, 1.2}, {1000, 10, 20, 1.5},
	} {
		t.Run(fmt.Sprintf("%d nodes %d racks", scenario.nodeCount, scenario.rackCount), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			layout := newTestLayout(t, scenario.nodeCount, scenario.rackCount)
			require.Zero(t, layout.applyPlan(t), "a plan without a change must copy nothing")
			var leaveShares, joinShares, maxShares float64
			for range scenario.changeCount / 2 {
				removed := layout.removeNode(random.IntN(len(layout.candidates)))
				leave := layout.applyPlan(t)
				layout.addNode(removed.Rack)
				join := layout.applyPlan(t)
				leaveShares, joinShares, maxShares = leaveShares+leave, joinShares+join, max(maxShares, leave, join)
			}
			pairCount := float64(scenario.changeCount / 2)
			t.Logf("shares copied: leave %.2f, join %.2f, maximum %.2f", leaveShares/pairCount, joinShares/pairCount, maxShares)
			require.LessOrEqual(t, (leaveShares+joinShares)/pairCount/2, scenario.maxMeanShares)
		})
	}
}

func TestPlanKeepsInvariantsUnderRandomChanges(t *testing.T) {
	for seed := range testutil.GetSeedCount(150) {
		random := rand.New(rand.NewPCG(seed, 3))
		rackCount := random.IntN(7)
		layout := newTestLayout(t, 3+random.IntN(20), rackCount)
		for range 12 {
			for range random.IntN(4) {
				if len(layout.candidates) > ReplicaCount {
					layout.removeNode(random.IntN(len(layout.candidates)))
				}
			}
			for range random.IntN(4) {
				if rackCount == 0 {
					layout.addNode("")
				} else {
					layout.addNode(fmt.Sprint("rack", random.IntN(rackCount)))
				}
			}
			layout.applyPlan(t)
		}
	}
}

func TestPlanSurvivesLossOfRack(t *testing.T) {
	layout := newTestLayout(t, 1000, 10)
	layout.candidates = slices.DeleteFunc(layout.candidates, func(candidate Candidate) bool { return candidate.Rack == "rack3" })
	shares := layout.applyPlan(t)
	t.Logf("shares copied for 100 nodes: %.1f", shares)
	require.Less(t, shares, 200.0)
}

func TestReturningNodeGetsItsArcBack(t *testing.T) {
	for _, nodeCount := range []int{4, 6, 60} {
		for index := range 4 {
			layout := newTestLayout(t, nodeCount, 0)
			returning := layout.removeNode(index)
			layout.applyPlan(t)
			returning.IsReturning = true
			layout.candidates = append(layout.candidates, returning)
			require.Less(t, layout.applyPlan(t), 0.5)
			require.Equal(t, returning.Arc, layout.candidates[nodeCount-1].Arc)
		}
	}
}

func BenchmarkPlanLeave(b *testing.B) {
	for _, nodeCount := range []int{60, 1000} {
		var candidates []Candidate
		for index := 1; index < nodeCount; index++ {
			start, end := index*SlotCount/nodeCount, (index+ReplicaCount)*SlotCount/nodeCount
			candidates = append(candidates, Candidate{ID: NodeID(index), Arc: Arc{Slot(start), end - start}})
		}
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			for b.Loop() {
				PlanAssignments(candidates)
			}
		})
	}
}
