package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestFullGroupMovesReplicasToUnusedRacks(t *testing.T) {
	current := &Placement{Ring: &ring.Ring{}, Members: map[ring.NodeID]Member{}}
	var replicas []ReplicaObservation
	var spares []Replica
	for index, rack := range []string{"a", "a", "b", "b", "c", "a", "d", "e", "f"} {
		id := ring.NodeID(index + 1)
		current.Ring.Nodes = append(current.Ring.Nodes, ring.Node{ID: id, Rack: rack})
		current.Members[id] = Member{}
		if candidate := (Replica{ID: uint64(id), Node: id}); index < largeGroupSize {
			replicas = append(replicas, ReplicaObservation{Replica: candidate, IsLeader: index == 0, IsLive: true, IsCaughtUp: true})
		} else {
			spares = append(spares, candidate)
		}
	}
	// Each of the 2 moves adds a learner, promotes it, and removes a voter.
	for range 2 * 3 {
		step := DecideMembership(current, replicas, spares)
		require.NotZero(t, step.Replica.ID)
		spares = slices.DeleteFunc(spares, func(spare Replica) bool { return spare.ID == step.Replica.ID })
		replicas = slices.DeleteFunc(replicas, func(replica ReplicaObservation) bool { return replica.ID == step.Replica.ID })
		if !step.IsRemoval {
			replicas = append(replicas, ReplicaObservation{Replica: step.Replica, IsLive: true, IsCaughtUp: true})
		}
	}
	require.Zero(t, DecideMembership(current, replicas, spares))
	var racks []string
	for _, replica := range replicas {
		racks = append(racks, current.Ring.FindNode(replica.Node).Rack)
	}
	require.ElementsMatch(t, []string{"a", "b", "c", "d", "e"}, racks)
}

// Losing a rack during a move must leave each range a quorum.
func TestPlannedMovesKeepVotersInDistinctRacks(t *testing.T) {
	for seed := range testutil.GetSeedCount(5) {
		m := newPlacementModel(t, seed, 30, 5)
		for index := range 30 {
			m.addNode([]string{"rack0", "rack1", "rack2", "rack3", "rack4"}[(index+int(seed))%5])
		}
		for range 300 {
			m.runStep(0.5)
			m.requireDistinctRacks()
		}
		m.settle()
	}
}

// A range with two voters in one rack stops when that rack fails. One with only
// two voters, in distinct racks, goes on once a learner has copied the survivor.
func TestReplacementsKeepVotersInDistinctRacks(t *testing.T) {
	for seed := range testutil.GetSeedCount(10) {
		m := newPlacementModel(t, seed, 60, 6)
		for step := range 150 {
			if step%10 == 0 && step < 60 {
				for _, node := range m.current.Ring.Nodes {
					if node.Rack == fmt.Sprint("rack", step/10) && m.random.IntN(3) == 0 && m.keepsQuorumsWithout(node.ID) {
						m.stopNode(node.ID, true)
					}
				}
			}
			m.runStep(0.5)
			m.requireDistinctRacks()
		}
		m.settle()
	}
}

func (m *placementModel) keepsQuorumsWithout(id ring.NodeID) bool {
	return !slices.ContainsFunc(m.current.Ring.Ranges, func(current ring.Range) bool {
		return len(m.listRunning(removeID(current.Voters, id))) < ring.QuorumSize
	})
}

func (m *placementModel) requireDistinctRacks() {
	for _, current := range m.current.Ring.Ranges {
		racks := map[string]bool{}
		for _, id := range current.Voters {
			racks[m.current.Ring.FindNode(id).Rack] = true
		}
		require.Len(m.t, racks, len(current.Voters), "range %+v", current)
	}
}
