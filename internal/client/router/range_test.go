package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// planRing returns the targets for candidates, and stores their new arcs in them.
func planRing(candidates []ring.Candidate) *ring.Ring {
	planned := &ring.Ring{}
	for _, assignment := range ring.PlanAssignments(candidates) {
		planned.Ranges = append(planned.Ranges, ring.Range{Span: assignment.Span, Target: assignment.Nodes})
	}
	arcs := planned.GetTargetArcs()
	for index := range candidates {
		candidates[index].Arc = arcs[candidates[index].ID]
	}
	return planned
}

func TestClientsSpreadEvenlyOverTheVotersOfEachRange(t *testing.T) {
	const nodeCount, clientCount = 300, 900
	for _, rackCount := range []int{3, 10} {
		random := rand.New(rand.NewPCG(1, 1))
		var candidates []ring.Candidate
		for index := range nodeCount {
			candidates = append(candidates, ring.Candidate{ID: ring.NodeID(index + 1), Rack: fmt.Sprint(index % rackCount)})
		}
		for round := range 5 {
			planned := planRing(candidates)
			clientCounts := map[[2]int]int{}
			for range clientCount {
				sources := planSources(planned, random.Uint64())
				for index, id := range sources {
					clientCounts[[2]int{index, int(id)}]++
				}
				require.LessOrEqual(t, len(slices.Compact(sources)), len(candidates)*2/5)
			}
			for _, count := range clientCounts {
				require.Less(t, count, clientCount*2/5, "%d racks, round %d", rackCount, round)
			}
			candidates = slices.DeleteFunc(candidates, func(ring.Candidate) bool { return random.IntN(30) == 0 })
		}
	}
}
