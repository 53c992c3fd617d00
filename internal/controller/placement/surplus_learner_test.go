package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// sparePlanner has one rack down, and a range with two steady voters. Its learner spare is outside Target, in the rack of voter.
type sparePlanner struct {
	*planner
	current *ring.Range
	// third is the node of Target in the rack that is down.
	voter, spare, third ring.NodeID
}

func newSpareDraft(t *testing.T) *sparePlanner {
	m, _ := newRackOutageModel(t, 6, 44)
	inputs := &Inputs{Nodes: map[ring.NodeID]Observation{}, MaxCopiesPerNode: testCopyLimit, Capacities: m.capacities}
	for _, node := range m.current.Ring.Nodes {
		inputs.Nodes[node.ID] = m.getNode(node.ID).Observation
	}
	d := &sparePlanner{planner: newPlanner(m.current, inputs)}
	d.current = &d.Ring.Ranges[0]
	d.voter, d.third = d.current.Voters[0], d.listAwaitedNodes(d.current, d.current.Voters)[0]
	d.spare = removeID(m.listRackNodes(d.Ring.FindNode(d.voter).Rack), d.voter)[0]
	d.current.Learners = []ring.NodeID{d.spare}
	require.NotContains(t, d.current.Target, d.spare)
	return d
}

func (d *sparePlanner) startVoterMaintenance() {
	member := d.Members[d.voter]
	member.IsInMaintenance = true
	d.Members[d.voter] = member
}

func (d *sparePlanner) startThirdNode() {
	member := d.Members[d.third]
	member.IsDown = false
	d.Members[d.third], d.inputs.Nodes[d.third] = member, Observation{IsReporting: true, IsSteady: true}
	d.current.Learners = addID(d.current.Learners, d.third)
}

func TestNoVoterIsExchangedWhileTheThirdNodeCanGetACopy(t *testing.T) {
	d := newSpareDraft(t)
	d.startVoterMaintenance()
	require.Equal(t, d.voter, d.findExchangedVoter(d.spare, d.current))
	d.startThirdNode()
	require.Zero(t, d.findExchangedVoter(d.spare, d.current))
}

func TestLearnerInTheRackOfAVoterIsDroppedOnlyIfItCannotJoin(t *testing.T) {
	for name, test := range map[string]struct {
		adjust func(*sparePlanner)
		isKept bool
	}{
		"steady voters":        {func(*sparePlanner) {}, false},
		"voter in maintenance": {(*sparePlanner).startVoterMaintenance, true},
		"voter in maintenance and third node running": {func(d *sparePlanner) {
			d.startVoterMaintenance()
			d.startThirdNode()
		}, false},
		"target in two racks": {func(d *sparePlanner) { d.Ring.FindNode(d.third).Rack = d.Ring.FindNode(d.voter).Rack }, true},
		// The failure detector sets IsSuspected only without IsSteady. Placement does not depend on that.
		"suspected voter": {func(d *sparePlanner) {
			observed := d.inputs.Nodes[d.voter]
			observed.IsSuspected = true
			d.inputs.Nodes[d.voter] = observed
		}, true},
		// A full voter counts as steady before it has caught up, which the removal still awaits.
		"unfinished removal": {func(d *sparePlanner) {
			observed := d.inputs.Nodes[d.voter]
			observed.Report.IsDiskFull, observed.Report.Ranges = true, nil
			d.inputs.Nodes[d.voter], d.current.Previous = observed, d.current.Target
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newSpareDraft(t)
			test.adjust(d)
			d.advanceRange(d.current)
			require.Zero(t, d.current.Joining)
			require.Equal(t, test.isKept, slices.Contains(d.current.Learners, d.spare))
		})
	}
}
