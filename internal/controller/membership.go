package controller

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/ring"
)

// The sizes of the Raft group. Five replicas survive the two failures that a handoff must.
const (
	smallGroupSize = 3
	largeGroupSize = 5
)

func getExpectedGroupSize(current *placement) int {
	if current.countPlannedNodes() >= largeGroupSize {
		return largeGroupSize
	}
	return smallGroupSize
}

// replicaObservation is what the leader knows of one member of the Raft group.
type replicaObservation struct {
	replicaMember
	isLeader, isLive, isCaughtUp bool
	// isLost means that the node reports another replica ID, so this one is gone permanently.
	isLost bool
	// isExpired means that the node has been silent long enough to look for another.
	isExpired bool
}

// membershipStep is one change to the Raft group. The zero value is none.
type membershipStep struct {
	// replica is added, promoted or, with isRemoval, removed.
	replica   replicaMember
	isRemoval bool
	// nextLeader is the replica that should lead instead.
	nextLeader uint64
}

// decideMembership returns the next change to the Raft group. spares lists the
// nodes that could take a replica. It is a pure function.
func decideMembership(current *placement, replicas []replicaObservation, spares []replicaMember) membershipStep {
	group := groupView{placement: current}
	for _, replica := range replicas {
		switch {
		case replica.isLost, replica.IsLearner && (group.isRetiring(replica) || current.Members[replica.Node].IsDown):
			return membershipStep{replica: replica.replicaMember, isRemoval: true}
		case replica.IsLearner && replica.isLive && replica.isCaughtUp:
			return membershipStep{replica: replicaMember{ID: replica.ID, Node: replica.Node}}
		case !replica.IsLearner:
			group.voters = append(group.voters, replica)
		}
		if !group.isRetiring(replica) {
			group.stayingNodes = append(group.stayingNodes, replica.Node)
		}
	}
	if nextLeader := group.findNextLeader(); nextLeader != 0 {
		return membershipStep{nextLeader: nextLeader}
	}
	expectedSize := getExpectedGroupSize(current)
	if len(group.stayingNodes) <= expectedSize && len(spares) > 0 {
		// Replica IDs are random, so ties spread the group around the ring.
		spare := slices.MinFunc(spares, func(a, b replicaMember) int {
			return cmp.Or(cmp.Compare(group.countInRack(a.Node), group.countInRack(b.Node)), cmp.Compare(a.ID, b.ID))
		})
		if len(group.stayingNodes) < expectedSize || len(replicas) == expectedSize && group.improvesRackSpread(spare.Node) {
			return membershipStep{replica: replicaMember{ID: spare.ID, Node: spare.Node, IsLearner: true}}
		}
	}
	return group.chooseRemoval(expectedSize, len(replicas) > len(group.voters))
}

type groupView struct {
	*placement
	voters       []replicaObservation
	stayingNodes []ring.NodeID
}

func (g *groupView) isRetiring(replica replicaObservation) bool {
	return replica.isExpired || !g.Members[replica.Node].isPlanned()
}

// countInRack returns how many staying replicas share the node's rack.
func (g *groupView) countInRack(id ring.NodeID) int {
	rack := g.Ring.FindNode(id).Rack
	return len(filterIDs(g.stayingNodes, func(other ring.NodeID) bool { return rack != "" && g.Ring.FindNode(other).Rack == rack }))
}

// improvesRackSpread reports whether a replica on id could replace one in a rack with
// more replicas. A new cluster fills its group from the first nodes that report.
func (g *groupView) improvesRackSpread(id ring.NodeID) bool {
	return slices.ContainsFunc(g.stayingNodes, func(other ring.NodeID) bool { return g.countInRack(other) > g.countInRack(id)+1 })
}

// findNextLeader returns a successor if the leader's node is about to stop.
func (g *groupView) findNextLeader() uint64 {
	isStopping := func(voter replicaObservation) bool {
		return g.Members[voter.Node].IsLeaving || g.Members[voter.Node].IsInMaintenance
	}
	if slices.ContainsFunc(g.voters, func(voter replicaObservation) bool { return voter.isLeader && isStopping(voter) }) {
		for _, voter := range g.voters {
			if voter.isLive && voter.isCaughtUp && !isStopping(voter) {
				return voter.ID
			}
		}
	}
	return 0
}

// chooseRemoval removes the least useful voter of a group that is too large, or a
// leaving one that has no successor, provided that a live majority remains.
func (g *groupView) chooseRemoval(expectedSize int, hasLearner bool) membershipStep {
	var worst replicaObservation
	worstRank, liveCount := 0, 0
	for _, voter := range g.voters {
		rank := g.countInRack(voter.Node) + 1
		if voter.isLive {
			liveCount++
		} else {
			rank += 10
		}
		if g.isRetiring(voter) {
			rank += 100
		}
		mustLeave := !hasLearner && len(g.voters) > smallGroupSize && g.Members[voter.Node].IsLeaving
		if !voter.isLeader && rank > worstRank && (len(g.voters) > expectedSize || mustLeave) {
			worst, worstRank = voter, rank
		}
	}
	if worst.isLive {
		liveCount--
	}
	if worstRank == 0 || liveCount <= (len(g.voters)-1)/2 {
		return membershipStep{}
	}
	return membershipStep{replica: worst.replicaMember, isRemoval: true}
}
