package controller

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxQueuedCommands limits the commands that wait for a decision or a status round.
const maxQueuedCommands = 1024

// runCommand answers only after a commit, so a deposed leader answers nothing.
func (l *leader) runCommand(command wire.Command, done rpc.ReplyFunc) {
	if len(l.commands)+len(l.status.waiting) >= maxQueuedCommands {
		done(wire.NewFailure(wire.StatusOverloaded, "the controller leader has %d queued commands", maxQueuedCommands))
		return
	}
	if command.Action.IsRecovery() && command.Recovery == nil {
		done(wire.NewFailure(wire.StatusInvalid, "a node of an earlier release has forwarded %s without its arguments: upgrade that node", command.Action))
		return
	}
	switch command.Action {
	case wire.ActionInit:
		l.term.Propose(replicated.Entry{}, func(reply wire.CommandReply) {
			if reply.Status == wire.StatusOK {
				l.addProgress(&command, &reply)
			}
			done(reply)
		})
	case wire.ActionStatus:
		l.status.waiting = append(l.status.waiting, done)
		l.startStatusRound()
	case wire.ActionLeave, wire.ActionStartMaintenance, wire.ActionStopMaintenance, wire.ActionConfirmWithheldDeletes:
		l.queueCommand(command, done)
	case wire.ActionRecover:
		if command.Recovery.AcceptsDataLoss {
			done(l.confirmIncarnation(command.Recovery))
		} else {
			l.queueCommand(command, done)
		}
	case wire.ActionResume:
		l.resumeCluster(command, done)
	default:
		l.writers.RunCommand(command, done)
	}
}

// queueCommand passes command to the next placement decision.
func (l *leader) queueCommand(command wire.Command, done rpc.ReplyFunc) {
	l.commands = append(l.commands, queuedCommand{command: command, done: done})
	l.scheduleDecision()
}

// addProgress completes the reply to an accepted command from the applied state.
func (l *leader) addProgress(command *wire.Command, reply *wire.CommandReply) {
	switch node := l.term.GetRing().FindNodeByAddress(command.Address); {
	case command.Action == wire.ActionInit:
		reply.Message = l.findInitBlocker()
	case command.Action == wire.ActionStartMaintenance && node != nil:
		if reply.Message = l.findStopBlocker(node.ID); reply.Message == "" && l.term.GetPlacement().Members[node.ID].MayBeRequeued {
			reply.Message = "waiting for the controller's next decision"
		}
	case command.Action == wire.ActionLeave && node != nil:
		reply.Message = "moving the controller replica"
		if reply.RemainingSlots = placement.CountInvolvedSlots(l.term.GetRing(), node.ID); reply.RemainingSlots > 0 {
			reply.Message = fmt.Sprintf("%d slots remain to be handed off", reply.RemainingSlots) + l.describeLeaveBlocker(node.ID)
		}
	}
	reply.IsDone = reply.Message == ""
}

// describeLeaveBlocker returns a clause that names a node which a range of the leaving voter id waits for, or "".
func (l *leader) describeLeaveBlocker(id ring.NodeID) string {
	for _, current := range l.term.GetRing().Ranges {
		for _, other := range current.Target {
			if cause := l.describeBlockedTarget(other); current.HasVoter(id) && cause != "" {
				return fmt.Sprintf("; slots %d-%d wait for node %s, which %s: see ringkv status", current.First, current.Last, l.term.GetRing().FindNode(other).Address, cause)
			}
		}
	}
	return ""
}

// describeBlockedTarget returns why the node id cannot become a voter of a range, or "".
func (l *leader) describeBlockedTarget(id ring.NodeID) string {
	switch member, node := l.term.GetPlacement().Members[id], l.getRecord(id); {
	case member.IsDown:
		return "is down"
	case member.IsInMaintenance:
		return "is in maintenance"
	case l.detector.observeNode(node).Report.IsFull() || slices.Contains(l.nodesWithoutRoom, id):
		return "is full"
	default:
		return ""
	}
}

// findInitBlocker returns what a new cluster still lacks, or "".
func (l *leader) findInitBlocker() string {
	for _, node := range l.term.GetRing().Nodes {
		if !l.isIntact(l.getRecord(node.ID)) {
			return "waiting for node " + node.Address + " to join"
		}
	}
	return l.findGroupProblem()
}

// findGroupProblem returns how the Raft group differs from the expected one, or "".
func (l *leader) findGroupProblem() string {
	replicas, expectedSize := l.term.GetState().Replicas, placement.GetExpectedGroupSize(l.term.GetPlacement())
	voters := placement.ListVotingNodes(replicas)
	if len(voters) == expectedSize && len(replicas) == expectedSize && slices.Equal(voters, l.term.GetRing().Controllers) {
		return ""
	}
	return fmt.Sprintf("the controller replicas are changing: %d vote, expected %d", len(voters), expectedSize)
}

// describeQueueBlocker returns what the queued node id waits for.
func (l *leader) describeQueueBlocker(id ring.NodeID) string {
	if node := l.term.GetPlacement().FindStoppingNeighbor(id); node != nil {
		return fmt.Sprintf("a range would have fewer than %d running voters until the maintenance of node %s ends", ring.QuorumSize, node.Address)
	}
	if node := l.term.GetPlacement().FindStoppingController(id); node != nil {
		return fmt.Sprintf("the controller would have no majority until the maintenance of node %s ends", node.Address)
	}
	if node := l.term.GetPlacement().FindBlockedPredecessor(id); node != nil {
		return fmt.Sprintf("a range would have fewer than %d running voters, since a node is down, and node %s stops first: see ringkv status", ring.QuorumSize, node.Address)
	}
	return "waiting for the controller's next decision"
}

// findStopBlocker returns why stopping a node would cost a quorum or a pause, or "".
func (l *leader) findStopBlocker(id ring.NodeID) string {
	if l.term.GetPlacement().Members[id].IsQueued {
		return l.describeQueueBlocker(id)
	}
	isStaying := func(other ring.NodeID) bool {
		return other != id && !l.term.GetPlacement().Members[other].IsStopping() && l.isIntact(l.getRecord(other))
	}
	isServing := func(other ring.NodeID) bool {
		return isStaying(other) && l.findUnreachableProblem(l.getRecord(other)) == ""
	}
	for index := range l.term.GetRing().Ranges {
		current := &l.term.GetRing().Ranges[index]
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
	if slices.ContainsFunc(l.term.GetState().Replicas, func(replica placement.Replica) bool { return replica.Node == id && replica.IsLearner }) {
		return "waiting for the controller to promote or remove the node's learner replica"
	}
	voters := placement.ListVotingNodes(l.term.GetState().Replicas)
	if slices.Contains(voters, id) && len(placement.FilterIDs(voters, isStaying)) <= len(voters)/2 {
		return "the controller would have no majority"
	}
	if id == l.controller.identity.GetNodeID() {
		return "waiting for another controller replica to lead"
	}
	return ""
}
