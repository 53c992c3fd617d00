package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestDecideMembership(t *testing.T) {
	var nodes []ring.Node
	for _, rack := range []string{"a", "a", "b", "b", "c", "a", "c"} {
		nodes = append(nodes, ring.Node{Rack: rack})
	}
	spares := []Replica{{ID: 6, Node: 6}, {ID: 7, Node: 7}}
	removal := func(id uint64) MembershipStep {
		return MembershipStep{Replica: Replica{ID: id, Node: ring.NodeID(id)}, IsRemoval: true}
	}
	// Each case changes a group of live voters 1 to 5, which replica 1 leads.
	for name, test := range map[string]struct {
		members  map[ring.NodeID]Member
		change   func([]ReplicaObservation) []ReplicaObservation
		spares   []Replica
		expected MembershipStep
	}{
		"a silent replica stays": {
			change: func(group []ReplicaObservation) []ReplicaObservation { group[1].IsLive = false; return group },
			spares: spares,
		},
		"a lost replica goes at once": {
			change:   func(group []ReplicaObservation) []ReplicaObservation { group[1].IsLost = true; return group },
			expected: removal(2),
		},
		"a successor comes from the emptiest rack": {
			change:   func(group []ReplicaObservation) []ReplicaObservation { group[2].IsExpired = true; return group },
			spares:   spares,
			expected: MembershipStep{Replica: Replica{ID: 7, Node: 7, IsLearner: true}},
		},
		"an expired replica goes after its successor votes": {
			change: func(group []ReplicaObservation) []ReplicaObservation {
				group[2].IsExpired, group[2].IsLive = true, false
				return append(group, ReplicaObservation{Replica: spares[1], IsLive: true})
			},
			expected: removal(3),
		},
		"a leaving leader hands over first": {
			members: map[ring.NodeID]Member{1: {IsLeaving: true}}, spares: spares, expected: MembershipStep{NextLeader: 2},
		},
		"a leaving replica needs no successor": {
			members: map[ring.NodeID]Member{4: {IsLeaving: true}}, expected: removal(4),
		},
		"no removal makes a replica in maintenance necessary": {
			members: map[ring.NodeID]Member{2: {IsInMaintenance: true}, 3: {IsInMaintenance: true}, 4: {IsLeaving: true}},
		},
		"a leaving replica in maintenance goes beside another in maintenance": {
			members: map[ring.NodeID]Member{2: {IsInMaintenance: true}, 4: {IsInMaintenance: true, IsLeaving: true}}, expected: removal(4),
		},
		"no removal costs the majority": {
			members: map[ring.NodeID]Member{4: {IsLeaving: true}},
			change: func(group []ReplicaObservation) []ReplicaObservation {
				group[1].IsLive, group[2].IsLive = false, false
				return group
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			current := NewInitial(1, nodes)
			current.Members = test.members
			var group []ReplicaObservation
			for id := ring.NodeID(1); id <= largeGroupSize; id++ {
				group = append(group, ReplicaObservation{
					Replica: Replica{ID: uint64(id), Node: id}, IsLeader: id == 1, IsLive: true, IsCaughtUp: true,
				})
			}
			if test.change != nil {
				group = test.change(group)
			}
			require.Equal(t, test.expected, DecideMembership(current, group, test.spares))
		})
	}
}

func TestDownReplicasAreNoPartOfTheMajorityThatAQueuedNodeLeaves(t *testing.T) {
	current := NewInitial(1, make([]ring.Node, 7))
	current.Ring.Controllers = []ring.NodeID{1, 2, 3, 4, 5, 6, 7}
	current.Members = map[ring.NodeID]Member{1: {IsInMaintenance: true}, 2: {IsInMaintenance: true, IsQueued: true}, 6: {IsDown: true}}
	require.Nil(t, current.FindStoppingController(2))
	current.Members[7] = Member{IsDown: true}
	require.Equal(t, current.Ring.FindNode(1), current.FindStoppingController(2))
}

// buildGroup returns a placement of count nodes, and their live replicas, of which the first leads.
func buildGroup(count int) (*Placement, []ReplicaObservation) {
	current := NewInitial(1, make([]ring.Node, count))
	current.Members = map[ring.NodeID]Member{}
	var group []ReplicaObservation
	for _, node := range current.Ring.Nodes {
		group = append(group, ReplicaObservation{Replica: Replica{ID: uint64(node.ID), Node: node.ID}, IsLeader: node.ID == 1, IsLive: true, IsCaughtUp: true})
	}
	return current, group
}

func TestQueuedReplicaCountsTowardTheMajorityAfterARemoval(t *testing.T) {
	current, group := buildGroup(6)
	current.Members[2], current.Members[3] = Member{IsInMaintenance: true}, Member{IsInMaintenance: true, IsQueued: true}
	for _, index := range []int{4, 5} {
		group[index].IsLive, group[index].IsExpired = false, true
	}
	require.Equal(t, MembershipStep{Replica: group[4].Replica, IsRemoval: true}, DecideMembership(current, group, nil))
}

// A group of two voters has no leader once either fails, although the third node still runs.
func TestGroupOfThreeKeepsTheLearnerOfANodeInMaintenance(t *testing.T) {
	current, group := buildGroup(3)
	current.Members[3], group[2].IsLearner = Member{IsInMaintenance: true}, true
	step := DecideMembership(current, group, nil)
	require.False(t, step.IsRemoval, "two replicas remain")
}
