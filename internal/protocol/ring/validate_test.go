package ring

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newValidRing() *Ring {
	return &Ring{
		ClusterID: 1, Version: 1, Controllers: []NodeID{1, 2, 3},
		Nodes: []Node{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}, {ID: 3, Address: "c"}, {ID: 4, Address: "d"}},
		Ranges: []Range{
			{Span: Span{0, 99}, Epoch: 1, Voters: []NodeID{1, 2}, Previous: []NodeID{1, 2, 3}},
			{Span: Span{100, 199}, Epoch: 2, Voters: []NodeID{1, 2}, Learners: []NodeID{3}, Joining: 3},
			{Span: Span{200, SlotCount - 1}, Epoch: 3, Target: []NodeID{1, 2, 3}},
		},
	}
}

func TestValidateRejectsBrokenRings(t *testing.T) {
	require.NoError(t, newValidRing().Validate())
	require.Error(t, (*Ring)(nil).Validate())
	for expected, corrupt := range map[string]func(*Ring){
		"must not be zero":       func(r *Ring) { r.ClusterID = 0 },
		"0 nodes":                func(r *Ring) { r.Nodes = nil },
		"node ID 1 follows 1":    func(r *Ring) { r.Nodes[1].ID = 1 },
		`address "a"`:            func(r *Ring) { r.Nodes[1].Address = "a" },
		"controllers: node 9":    func(r *Ring) { r.Controllers[0] = 9 },
		"cover 0 slots":          func(r *Ring) { r.Ranges = nil },
		"cover 200 slots":        func(r *Ring) { r.Ranges = r.Ranges[:2] },
		"must start at slot 100": func(r *Ring) { r.Ranges[1].First = 99 },
		"epoch 1 is zero or":     func(r *Ring) { r.Ranges[1].Epoch = 1 },
		"voters: node 1":         func(r *Ring) { r.Ranges[2].Voters = []NodeID{1, 1} },
		"4 nodes exceed":         func(r *Ring) { r.Ranges[2].Voters = []NodeID{1, 2, 3, 4} },
		"learner 3 is also":      func(r *Ring) { r.Ranges[0].Learners = []NodeID{3} },
		"needs 3 of each":        func(r *Ring) { r.Ranges[0].Voters[1] = 4 },
		"joining node 4":         func(r *Ring) { r.Ranges[1].Joining = 4 },
	} {
		broken := newValidRing()
		corrupt(broken)
		require.ErrorContains(t, broken.Validate(), expected)
	}
}

func TestDeltasRebuildRing(t *testing.T) {
	first, merged, split := newValidRing(), newValidRing(), newValidRing()
	merged.Version, merged.Nodes = 2, merged.Nodes[:3]
	merged.Ranges = []Range{{Span: Span{0, 199}, Epoch: 4}, merged.Ranges[2]}
	split.Version, split.Incarnation, split.Nodes[3].ID, split.Nodes[0].State = 3, 2, 5, NodeDown
	split.Ranges[0].Epoch, split.Ranges[1].Epoch = 5, 6
	deltas := []Delta{ComputeDelta(first, merged), ComputeDelta(merged, split)}
	require.Len(t, deltas[0].Ranges, 1)

	for _, base := range []*Ring{first, merged, split} {
		result, err := base.ApplyDeltas(deltas...)
		require.NoError(t, err)
		require.EqualExportedValues(t, split, result)
	}
	require.Equal(t, newValidRing(), first)
	_, err := first.ApplyDeltas(deltas[1])
	require.ErrorContains(t, err, "applies to ring version 2")
	deltas[0].Ranges[0].Last--
	_, err = first.ApplyDeltas(deltas[0])
	require.ErrorContains(t, err, "must start at slot 199")
}

func TestRingRetainsAGaplessChainOfDeltas(t *testing.T) {
	current := newValidRing()
	advanceVersion := func() {
		var err error
		current, err = current.ApplyDeltas(Delta{BaseVersion: current.Version, Version: current.Version + 1, Controllers: current.Controllers})
		require.NoError(t, err)
	}
	for range maxRecentDeltaCount + 1 {
		advanceVersion()
	}
	require.Nil(t, current.GetDeltasSince(1))
	require.Len(t, current.GetDeltasSince(2), maxRecentDeltaCount)
	require.Len(t, current.GetDeltasSince(current.Version-1), 1)
	require.Nil(t, current.GetDeltasSince(current.Version))

	versionBeforeJump := current.Version - 1
	current.Version += 100
	require.Nil(t, current.GetDeltasSince(versionBeforeJump))
	advanceVersion()
	require.Nil(t, current.GetDeltasSince(versionBeforeJump))
	require.Len(t, current.GetDeltasSince(current.Version-1), 1)
}
