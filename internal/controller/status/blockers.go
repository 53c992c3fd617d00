package status

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/sessions"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Blockers finds what an accepted command still waits for.
type Blockers struct {
	config *Config
	term   *raft.Term
	nodes  *sessions.Table
}

// NewBlockers returns the Blockers of config.Term.
func NewBlockers(config *Config) *Blockers {
	return &Blockers{config: config, term: config.Term, nodes: config.Nodes}
}

// AddProgress completes the reply to an accepted command from the applied state.
func (b *Blockers) AddProgress(command *wire.Command, reply *wire.CommandReply) {
	switch node := b.term.GetRing().FindNodeByAddress(command.Address); {
	case command.Action == wire.ActionInit:
		reply.Message = b.findInitBlocker()
	case command.Action == wire.ActionStartMaintenance && node != nil:
		if reply.Message = b.FindStopBlocker(node.ID); reply.Message == "" && b.term.GetPlacement().Members[node.ID].MayBeRequeued {
			reply.Message = "waiting for the controller's next decision"
		}
	case command.Action == wire.ActionLeave && node != nil:
		reply.Message = "moving the controller replica"
		if reply.RemainingSlots = placement.CountInvolvedSlots(b.term.GetRing(), node.ID); reply.RemainingSlots > 0 {
			reply.Message = fmt.Sprintf("%d slots remain to be handed off", reply.RemainingSlots) + b.describeLeaveBlocker(node.ID)
		}
	}
	reply.IsDone = reply.Message == ""
}

// describeLeaveBlocker returns a clause that names a node which a range of the leaving voter id waits for, or "".
func (b *Blockers) describeLeaveBlocker(id ring.NodeID) string {
	for _, current := range b.term.GetRing().Ranges {
		for _, other := range current.Target {
			if cause := b.describeBlockedTarget(other); current.HasVoter(id) && cause != "" {
				return fmt.Sprintf("; slots %d-%d wait for node %s, which %s: see ringkv status", current.First, current.Last, b.term.GetRing().FindNode(other).Address, cause)
			}
		}
	}
	return ""
}

// describeBlockedTarget returns why the node id cannot become a voter of a range, or "".
func (b *Blockers) describeBlockedTarget(id ring.NodeID) string {
	switch member, node := b.term.GetPlacement().Members[id], b.nodes.FindNode(id); {
	case member.IsDown:
		return "is down"
	case member.IsInMaintenance:
		return "is in maintenance"
	case node.Observe().Report.IsFull() || slices.Contains(b.config.ListNodesWithoutRoom(), id):
		return "is full"
	default:
		return ""
	}
}

// findInitBlocker returns what a new cluster still lacks, or "".
func (b *Blockers) findInitBlocker() string {
	for _, node := range b.term.GetRing().Nodes {
		if !b.nodes.FindNode(node.ID).IsIntact() {
			return "waiting for node " + node.Address + " to join"
		}
	}
	return FindGroupProblem(b.term)
}

// describeQueueBlocker returns what the queued node id waits for.
func (b *Blockers) describeQueueBlocker(id ring.NodeID) string {
	if node := b.term.GetPlacement().FindStoppingNeighbor(id); node != nil {
		return fmt.Sprintf("a range would have fewer than %d running voters until the maintenance of node %s ends", ring.QuorumSize, node.Address)
	}
	if node := b.term.GetPlacement().FindStoppingController(id); node != nil {
		return fmt.Sprintf("the controller would have no majority until the maintenance of node %s ends", node.Address)
	}
	if node := b.term.GetPlacement().FindBlockedPredecessor(id); node != nil {
		return fmt.Sprintf("a range would have fewer than %d running voters, since a node is down, and node %s stops first: see ringkv status", ring.QuorumSize, node.Address)
	}
	return "waiting for the controller's next decision"
}

// FindStopBlocker returns why stopping a node would cost a quorum or a pause, or "".
func (b *Blockers) FindStopBlocker(id ring.NodeID) string {
	if b.term.GetPlacement().Members[id].IsQueued {
		return b.describeQueueBlocker(id)
	}
	isStaying := func(other ring.NodeID) bool {
		return other != id && !b.term.GetPlacement().Members[other].IsStopping() && b.nodes.FindNode(other).IsIntact()
	}
	isServing := func(other ring.NodeID) bool {
		return isStaying(other) && b.nodes.FindNode(other).FindUnreachableProblem() == ""
	}
	for index := range b.term.GetRing().Ranges {
		current := &b.term.GetRing().Ranges[index]
		if !slices.Contains(placement.ListHolders(current), id) {
			continue
		}
		if len(placement.FilterIDs(current.Voters, isStaying)) < ring.QuorumSize {
			return fmt.Sprintf("slots %d-%d would have fewer than %d running voters", current.First, current.Last, ring.QuorumSize)
		}
		if len(placement.FilterIDs(current.Voters, isServing)) < ring.QuorumSize {
			return fmt.Sprintf("slots %d-%d would have fewer than %d voters that accept connections: see ringkv status", current.First, current.Last, ring.QuorumSize)
		}
		if current.HasVoter(id) || current.Joining == id || slices.Contains(current.Previous, id) {
			return fmt.Sprintf("waiting for the other voters to take over slots %d-%d", current.First, current.Last)
		}
	}
	// Its promotion may have been proposed already.
	if slices.ContainsFunc(b.term.GetState().Replicas, func(replica placement.Replica) bool { return replica.Node == id && replica.IsLearner }) {
		return "waiting for the controller to promote or remove the node's learner replica"
	}
	voters := placement.ListVotingNodes(b.term.GetState().Replicas)
	if slices.Contains(voters, id) && len(placement.FilterIDs(voters, isStaying)) <= len(voters)/2 {
		return "the controller would have no majority"
	}
	if id == b.config.Identity.GetNodeID() {
		return "waiting for another controller replica to lead"
	}
	return ""
}

// FindGroupProblem returns how the Raft group differs from the expected one, or "".
func FindGroupProblem(term *raft.Term) string {
	replicas, expectedSize := term.GetState().Replicas, placement.GetExpectedGroupSize(term.GetPlacement())
	voters := placement.ListVotingNodes(replicas)
	if len(voters) == expectedSize && len(replicas) == expectedSize && slices.Equal(voters, term.GetRing().Controllers) {
		return ""
	}
	return fmt.Sprintf("the controller replicas are changing: %d vote, expected %d", len(voters), expectedSize)
}
