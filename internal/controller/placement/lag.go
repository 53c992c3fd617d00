package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A member that IsLagging gives up its votes wherever two others remain, and follows its ranges as a learner. Spares vote instead.
// It does not count as down, so it keeps its arc. For example, if C lags in a range of A, B and C, the voters become A and B, and
// then A, B and the spare D. If A fails before D has its copy, the first of C and D to catch up restores the quorum.

// LagFindings is what the leader has concluded from the nodes' lag.
type LagFindings struct {
	// Node, unless zero, is to be demoted, or to stay so.
	Node ring.NodeID
	// DegradedEpochs has the ranges of two voters in which one keeps lagging, or stays overloaded. They get a spare that is not overloaded.
	DegradedEpochs []uint64
	// SlowLearners has the planned voters that copy too slowly to take the place of a spare. StalledLearner, unless
	// zero, is the only one, and has been for a while. Its ranges get a spare as if it were demoted.
	SlowLearners   []ring.NodeID
	StalledLearner ring.NodeID
}

// FindLaggingNode returns the member that IsLagging, or zero.
func (p *Placement) FindLaggingNode() ring.NodeID {
	for id, flags := range p.Members {
		if flags.IsLagging {
			return id
		}
	}
	return 0
}

// updateLaggingNode sets IsLagging for Inputs.Lag.Node alone. Maintenance or a replacement ends a demotion.
func (d *planner) updateLaggingNode() {
	previous, next := d.FindLaggingNode(), d.inputs.Lag.Node
	if flags := d.Members[next]; d.Ring.FindNode(next) == nil || flags.IsInMaintenance || flags.IsReplaced || next != previous && !d.hasSparesFor(next) {
		next = 0
	}
	for _, id := range []ring.NodeID{previous, next} {
		if id != 0 {
			d.updateMember(id, func(flags *Member) { flags.IsLagging = id == next })
		}
	}
}

// NeedsVote reports whether node id votes in current, or is the planned voter that it lacks.
func NeedsVote(current *ring.Range, id ring.NodeID) bool {
	return current.HasVoter(id) || len(current.Voters) < ring.ReplicaCount && slices.Contains(current.Target, id)
}

// hasSparesFor reports whether some node has room for each range that needs the vote of id. Otherwise a slow third voter is better than none.
func (d *planner) hasSparesFor(id ring.NodeID) bool {
	held, planned := d.sumSizesByNode(ListHolders), d.sumSizesByNode(listHoldersAndTarget)
	return !slices.ContainsFunc(d.Ring.Ranges, func(current ring.Range) bool {
		if !NeedsVote(&current, id) || slices.ContainsFunc(current.Learners, func(learner ring.NodeID) bool { return d.getHealth(learner) == healthGood }) {
			return false
		}
		size, _ := d.estimateSize(current.Span)
		return len(d.listSpares(&current, size, held, planned)) == 0
	})
}

// needsSpareForLag reports whether current, which has fewer than three voters, lacks a vote because of lag, or relies on one that lags.
func (d *planner) needsSpareForLag(current *ring.Range) bool {
	return slices.Contains(d.inputs.Lag.DegradedEpochs, current.Epoch) ||
		slices.ContainsFunc(ListInvolvedNodes(current), func(id ring.NodeID) bool { return d.Members[id].IsLagging || id == d.inputs.Lag.StalledLearner })
}
