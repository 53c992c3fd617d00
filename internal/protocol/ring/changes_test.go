package ring

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangedRangesAreThoseWhoseRequestsAreAffected(t *testing.T) {
	previous := &Ring{Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3}}, Ranges: []Range{
		{Span: Span{First: 0, Last: 9}, Epoch: 1, Voters: []NodeID{1, 2}},
		{Span: Span{First: 10, Last: SlotCount - 1}, Epoch: 2, Voters: []NodeID{2, 3}},
	}}
	listChanges := func(change func(next *Ring)) []bool {
		next := *previous
		next.Nodes, next.Ranges = slices.Clone(next.Nodes), slices.Clone(next.Ranges)
		next.Version++
		change(&next)
		return next.ListChangedRanges(previous)
	}
	require.Equal(t, []bool{true, true}, previous.ListChangedRanges(nil))
	require.Equal(t, []bool{false, false}, listChanges(func(*Ring) {}))
	require.Equal(t, []bool{false, true}, listChanges(func(next *Ring) { next.Ranges[1].Epoch++ }))
	require.Equal(t, []bool{true, false}, listChanges(func(next *Ring) { next.Nodes[0].State = NodeDown }))
	require.Equal(t, []bool{true, true}, listChanges(func(next *Ring) { next.Incarnation++ }))
	require.Equal(t, []bool{true, true}, listChanges(func(next *Ring) { next.Recovery.IsHeld = true }))
}
