package placement

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The sizes of the Raft group. Five replicas survive the two failures that a handoff must.
const (
	smallGroupSize = 3
	largeGroupSize = 5
)

// GetExpectedGroupSize returns the number of controller replicas that current is to have.
func GetExpectedGroupSize(current *Placement) int {
	if current.CountPlannedNodes() >= largeGroupSize {
		return largeGroupSize
	}
	return smallGroupSize
}

// Replica is a member of the Raft group. Its ID is random, and is lost
// together with the replica's state.
type Replica struct {
	ID        uint64      `json:"ID"`
	Node      ring.NodeID `json:"Node"`
	IsLearner bool        `json:"IsLearner"`
}

// ListVotingNodes returns the nodes that run a voting replica, sorted.
func ListVotingNodes(replicas []Replica) (nodes []ring.NodeID) {
	for _, replica := range replicas {
		if !replica.IsLearner {
			nodes = addID(nodes, replica.Node)
		}
	}
	return nodes
}

// ReplicaObservation is what the leader knows of one member of the Raft group.
type ReplicaObservation struct {
	Replica
	IsLeader, IsLive, IsCaughtUp bool
	// IsLost means that the node reports another replica ID, so this one is gone permanently.
	IsLost bool
	// IsExpired means that the node has been silent long enough to look for another.
	IsExpired bool
}

// MembershipStep is one change to the Raft group. The zero value is none.
type MembershipStep struct {
	// Replica is added, promoted or, with IsRemoval, removed.
	Replica   Replica
	IsRemoval bool
	// NextLeader is the replica that should lead instead.
	NextLeader uint64
}

// SelectSpares returns the replicas in spares that may join a group of voterCount voters.
// A node that is to stop is a last resort, and only for a vote that does not raise the majority.
func SelectSpares(current *Placement, voterCount int, spares []Replica) (selected []Replica, takesStoppingNode bool) {
	staying := slices.DeleteFunc(slices.Clone(spares), func(spare Replica) bool { return current.Members[spare.Node].IsStopping() })
	if len(staying) == 0 && voterCount%2 == 0 {
		return spares, true
	}
	return staying, false
}

// DecideMembership returns the next change to the Raft group. spares lists the
// nodes that could take a replica. It is a pure function.
func DecideMembership(current *Placement, replicas []ReplicaObservation, spares []Replica) MembershipStep {
	group := groupView{Placement: current}
	voterCount := len(slices.DeleteFunc(slices.Clone(replicas), func(replica ReplicaObservation) bool { return replica.IsLearner }))
	spares, takesStoppingNode := SelectSpares(current, voterCount, spares)
	for _, replica := range replicas {
		switch flags := current.Members[replica.Node]; {
		case replica.IsLost, replica.IsLearner && (group.isRetiring(replica) || flags.IsDown || flags.IsStopping() && !takesStoppingNode):
			return MembershipStep{Replica: replica.Replica, IsRemoval: true}
		case replica.IsLearner && replica.IsLive && replica.IsCaughtUp:
			return MembershipStep{Replica: Replica{ID: replica.ID, Node: replica.Node}}
		case !replica.IsLearner:
			group.voters = append(group.voters, replica)
		}
		if !group.isRetiring(replica) {
			group.stayingNodes = append(group.stayingNodes, replica.Node)
		}
	}
	if NextLeader := group.findNextLeader(); NextLeader != 0 {
		return MembershipStep{NextLeader: NextLeader}
	}
	expectedSize := GetExpectedGroupSize(current)
	if len(group.stayingNodes) <= expectedSize && len(spares) > 0 {
		// Replica IDs are random, so ties spread the group around the ring.
		spare := slices.MinFunc(spares, func(a, b Replica) int {
			return cmp.Or(cmp.Compare(group.countInRack(a.Node), group.countInRack(b.Node)), cmp.Compare(a.ID, b.ID))
		})
		if len(group.stayingNodes) < expectedSize || len(replicas) == expectedSize && group.improvesRackSpread(spare.Node) {
			return MembershipStep{Replica: Replica{ID: spare.ID, Node: spare.Node, IsLearner: true}}
		}
	}
	return group.chooseRemoval(expectedSize, len(replicas) > len(group.voters))
}

type groupView struct {
	*Placement
	voters       []ReplicaObservation
	stayingNodes []ring.NodeID
}

func (g *groupView) isRetiring(replica ReplicaObservation) bool {
	return replica.IsExpired || !g.Members[replica.Node].isPlanned()
}

// countInRack returns how many staying replicas share the node's rack.
func (g *groupView) countInRack(id ring.NodeID) int {
	rack := g.Ring.FindNode(id).Rack
	return len(FilterIDs(g.stayingNodes, func(other ring.NodeID) bool { return rack != "" && g.Ring.FindNode(other).Rack == rack }))
}

// improvesRackSpread reports whether a replica on id could replace one in a rack with
// more replicas. A new cluster fills its group from the first nodes that report.
func (g *groupView) improvesRackSpread(id ring.NodeID) bool {
	return slices.ContainsFunc(g.stayingNodes, func(other ring.NodeID) bool { return g.countInRack(other) > g.countInRack(id)+1 })
}

// isUnfitToLead reports whether the node is about to stop, lags, or was replaced because it accepts no connections.
func (m Member) isUnfitToLead() bool {
	return m.IsLeaving || m.IsInMaintenance || m.IsLagging || m.IsReplaced && !m.IsDown
}

// CanLead reports whether the leadership may be transferred to replica.
func (p *Placement) CanLead(replica ReplicaObservation) bool {
	return !replica.IsLearner && replica.IsLive && replica.IsCaughtUp && !p.Members[replica.Node].isUnfitToLead()
}

// findNextLeader returns a successor if the leader's node is unfit to lead. For a leader that is to stop, a queued node will do.
func (g *groupView) findNextLeader() uint64 {
	if slices.ContainsFunc(g.voters, func(voter ReplicaObservation) bool { return voter.IsLeader && g.Members[voter.Node].isUnfitToLead() }) {
		for _, voter := range g.voters {
			if g.CanLead(voter) {
				return voter.ID
			}
		}
	}
	if slices.ContainsFunc(g.voters, func(voter ReplicaObservation) bool { return voter.IsLeader && g.Members[voter.Node].IsStopping() }) {
		for _, voter := range g.voters {
			if voter.IsLive && voter.IsCaughtUp && g.Members[voter.Node].IsQueued {
				return voter.ID
			}
		}
	}
	return 0
}

// chooseRemoval removes the least useful voter of a group that is too large, or a
// leaving one that has no successor, provided that a live majority remains outside maintenance.
func (g *groupView) chooseRemoval(expectedSize int, hasLearner bool) MembershipStep {
	isAvailable := func(voter ReplicaObservation) bool { return voter.IsLive && !g.Members[voter.Node].IsStopping() }
	var worst ReplicaObservation
	worstRank, liveCount := 0, 0
	for _, voter := range g.voters {
		rank := g.countInRack(voter.Node) + 1
		if isAvailable(voter) {
			liveCount++
		} else {
			rank += 10
		}
		if g.isRetiring(voter) {
			rank += 100
		}
		mustLeave := !hasLearner && len(g.voters) > smallGroupSize && g.Members[voter.Node].IsLeaving
		if !voter.IsLeader && rank > worstRank && (len(g.voters) > expectedSize || mustLeave) {
			worst, worstRank = voter, rank
		}
	}
	if isAvailable(worst) {
		liveCount--
	}
	if worstRank == 0 || liveCount <= (len(g.voters)-1)/2 {
		return MembershipStep{}
	}
	return MembershipStep{Replica: worst.Replica, IsRemoval: true}
}
