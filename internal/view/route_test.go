package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/feed"
	"github.com/helmsgate/ringkv/internal/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/ring"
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
				sources := planFewSources(planned, random.Uint64())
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

func TestViewPrefersTheWritersOriginAndReturnsToIt(t *testing.T) {
	cluster := feedtest.NewCluster(1, 6, feed.Config{})
	for index := range cluster.Ring.Ranges {
		cluster.Ring.Ranges[index].Target = cluster.Ring.Ranges[index].Voters
	}
	c := startClient(t, cluster, clientAddress, Config{})
	c.World.RunFor(10 * time.Millisecond)
	require.NoError(t, c.watchPrefix(c.reader.NewView(Options{}), ""))
	requireOrigins := func() {
		for index, current := range c.reader.routes {
			require.Equal(t, cluster.Ring.Ranges[index].Voters[1], current.source)
		}
	}
	requireOrigins()
	c.Nodes[0].Process.Kill()
	c.World.RunFor(time.Second)
	c.Nodes[0].Start()
	c.World.RunFor(5 * time.Second)
	requireOrigins()
}
