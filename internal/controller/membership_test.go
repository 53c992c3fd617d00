package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/ring"
)

func TestDecideMembership(t *testing.T) {
	var nodes []ring.Node
	for _, rack := range []string{"a", "a", "b", "b", "c", "a", "c"} {
		nodes = append(nodes, ring.Node{Rack: rack})
	}
	spares := []replicaMember{{ID: 6, Node: 6}, {ID: 7, Node: 7}}
	removal := func(id uint64) membershipStep {
		return membershipStep{replica: replicaMember{ID: id, Node: ring.NodeID(id)}, isRemoval: true}
	}
	// Each case changes a group of live voters 1 to 5, which replica 1 leads.
	for name, test := range map[string]struct {
		members  map[ring.NodeID]member
		change   func([]replicaObservation) []replicaObservation
		spares   []replicaMember
		expected membershipStep
	}{
		"a silent replica stays": {
			change: func(group []replicaObservation) []replicaObservation { group[1].isLive = false; return group },
			spares: spares,
		},
		"a lost replica goes at once": {
			change:   func(group []replicaObservation) []replicaObservation { group[1].isLost = true; return group },
			expected: removal(2),
		},
		"a successor comes from the emptiest rack": {
			change:   func(group []replicaObservation) []replicaObservation { group[2].isExpired = true; return group },
			spares:   spares,
			expected: membershipStep{replica: replicaMember{ID: 7, Node: 7, IsLearner: true}},
		},
		"an expired replica goes after its successor votes": {
			change: func(group []replicaObservation) []replicaObservation {
				group[2].isExpired, group[2].isLive = true, false
				return append(group, replicaObservation{replicaMember: spares[1], isLive: true})
			},
			expected: removal(3),
		},
		"a leaving leader hands over first": {
			members: map[ring.NodeID]member{1: {IsLeaving: true}}, spares: spares, expected: membershipStep{nextLeader: 2},
		},
		"a leaving replica needs no successor": {
			members: map[ring.NodeID]member{4: {IsLeaving: true}}, expected: removal(4),
		},
		"no removal costs the majority": {
			members: map[ring.NodeID]member{4: {IsLeaving: true}},
			change: func(group []replicaObservation) []replicaObservation {
				group[1].isLive, group[2].isLive = false, false
				return group
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			current := newInitialPlacement(1, nodes)
			current.Members = test.members
			var group []replicaObservation
			for id := ring.NodeID(1); id <= largeGroupSize; id++ {
				group = append(group, replicaObservation{
					replicaMember: replicaMember{ID: uint64(id), Node: id}, isLeader: id == 1, isLive: true, isCaughtUp: true,
				})
			}
			if test.change != nil {
				group = test.change(group)
			}
			require.Equal(t, test.expected, decideMembership(current, group, test.spares))
		})
	}
}
