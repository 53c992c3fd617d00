package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestMergeEndsAlthoughOneVoterFills(t *testing.T) {
	merging, waits := []ring.NodeID{1, 2}, []wire.DiskWait{{Epoch: 1, NeedsSpace: true}}
	for name, test := range map[string]struct {
		waits                       []wire.DiskWait
		isPulled, isLearnerCaughtUp bool
		expected                    []ring.NodeID
	}{
		"the other voter has yet to pull the full one": {waits, false, true, merging},
		"the full voter waits for space":               {waits, true, false, merging[1:]},
		"the full voter still serves":                  {nil, true, false, merging},
		"a learner can take its vote":                  {nil, true, true, merging[1:]},
	} {
		next := advanceMerge(t, wire.NodeReport{IsDiskFull: true, Ranges: []wire.RangeReport{{Epoch: 1}}, DiskWaits: test.waits},
			wire.NodeReport{Ranges: []wire.RangeReport{{Epoch: 1, IsCaughtUp: test.isPulled}}},
			wire.NodeReport{Ranges: []wire.RangeReport{{Epoch: 1, IsCaughtUp: test.isLearnerCaughtUp}}})
		require.Equal(t, test.expected, next.Voters, name)
		require.Contains(t, ListHolders(next), ring.NodeID(1), name)
	}
}

// advanceMerge returns the next step of a merge of nodes 1 and 2, beside the learner 3. reports has the reports of the three.
func advanceMerge(t *testing.T, reports ...wire.NodeReport) *ring.Range {
	merging, inputs := []ring.NodeID{1, 2}, &Inputs{Nodes: map[ring.NodeID]Observation{}}
	current := &Placement{LastRangeEpoch: 1, Ring: &ring.Ring{
		Ranges: []ring.Range{{Epoch: 1, Voters: merging, Previous: merging, Learners: []ring.NodeID{3}, Target: []ring.NodeID{1, 2, 3}}},
	}}
	for index, report := range reports {
		id := ring.NodeID(index + 1)
		current.Ring.Nodes, inputs.Nodes[id] = append(current.Ring.Nodes, ring.Node{ID: id}), Observation{IsReporting: true, Report: report}
	}
	d := newPlanner(current, inputs)
	d.advanceRange(&d.Ring.Ranges[0])
	require.NoError(t, CheckTransition(current.Ring, d.Ring))
	return &d.Ring.Ranges[0]
}
