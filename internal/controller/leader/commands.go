package leader

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/controller/status"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxQueuedCommands limits the commands that wait for a decision or a status round.
const maxQueuedCommands = 1024

// RunCommand answers only after a commit, so a deposed leader answers nothing.
func (l *Leader) RunCommand(command wire.Command, done rpc.ReplyFunc) {
	if len(l.planner.commands)+l.status.CountWaitingRequests() >= maxQueuedCommands {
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
				l.blockers.AddProgress(&command, &reply)
			}
			done(reply)
		})
	case wire.ActionStatus:
		l.status.AddRequest(done)
	case wire.ActionLeave, wire.ActionStartMaintenance, wire.ActionStopMaintenance, wire.ActionConfirmWithheldDeletes:
		l.planner.queueCommand(command, done)
	case wire.ActionRecover:
		if command.Recovery.AcceptsDataLoss {
			done(l.confirmIncarnation(command.Recovery))
		} else {
			l.planner.queueCommand(command, done)
		}
	case wire.ActionResume:
		l.resumeCluster(command, done)
	default:
		l.writers.RunCommand(command, done)
	}
}

// resumeCluster runs wire.ActionResume, unless a lost node runs: it would stop, although its side may be the better one.
func (l *Leader) resumeCluster(command wire.Command, done rpc.ReplyFunc) {
	var addresses []string
	if l.term.GetRing().Recovery.IsHeld {
		addresses = slices.AppendSeq(l.term.GetPlacement().ListLostAddresses(), maps.Keys(l.nodes.GetRetiredSenders()))
		addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	}
	l.config.Caller.InspectNodes(addresses, &wire.Inspect{Recovery: &wire.RecoveryStep{}}, func(results []rpc.Inspection) {
		var running []string
		for _, result := range results {
			if result.Err == nil && l.hasRetiredDirectory(result) && (result.Reply.Recovery == nil || !result.Reply.Recovery.IsStopped) {
				running = append(running, result.Address)
			}
		}
		if len(running) > 0 {
			done(wire.NewFailure(wire.StatusInvalid, "ringkv recover gave up %s, which runs with its data directory and may have later writes: "+
				"stop it first", strings.Join(running, " and ")))
		} else if !l.term.HasEnded() {
			l.planner.queueCommand(command, done)
		}
	})
}

// hasRetiredDirectory reports whether the node that has answered with result runs on a directory that a recovery has given up.
func (l *Leader) hasRetiredDirectory(result rpc.Inspection) bool {
	reply := result.Reply
	return reply.DiskID != 0 && l.term.GetRing().FindNodeByDisk(reply.DiskID) == nil &&
		(l.term.GetPlacement().IsRetired(cmp.Or(reply.AdmittedDiskID, reply.DiskID)) || l.nodes.GetRetiredSenders()[result.Address] == reply.DiskID)
}

// confirmIncarnation answers a wire.ActionRecover that has formed this leader's group, once the group has grown as far as the running nodes allow.
// For example, beside one spare in maintenance the group stays at one replica, since a second would raise the majority.
func (l *Leader) confirmIncarnation(request *wire.RecoveryRequest) wire.CommandReply {
	current := l.term.GetRing()
	if request.ID != current.Recovery.ID {
		return wire.NewFailure(wire.StatusUnavailable, "the controller leader at %s has not started recovery %d", l.config.Address, request.ID)
	}
	reply := wire.CommandReply{Recovery: wire.RecoveryResult{IsWriterTableExact: current.Recovery.IsWriterTableExact()}}
	for _, node := range current.Nodes {
		if node.State.IsRunning() && !l.term.GetPlacement().Members[node.ID].IsDown && !l.nodes.FindNode(node.ID).IsIntact() {
			reply.Message = "waiting for node " + node.Address + " to join the new incarnation"
			return reply
		}
	}
	voterCount := len(placement.ListVotingNodes(l.term.GetState().Replicas))
	spares, _ := placement.SelectSpares(l.term.GetPlacement(), voterCount, l.group.listSpares())
	if hasLearner := len(l.term.GetState().Replicas) > voterCount; hasLearner || len(spares) > 0 {
		reply.Message = status.FindGroupProblem(l.term)
	}
	reply.IsDone = reply.Message == ""
	return reply
}
