package controller

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A voter that is cut off from the leader looks dead. If a range cannot be repaired
// without it, the leader passes its role to a replica that reaches that voter.

// listRequiredSilentNodes returns the voters that this leader cannot connect to, of ranges without a quorum or with a blocked restoration.
func (l *leader) listRequiredSilentNodes() (required []ring.NodeID) {
	mayBeRunning := func(id ring.NodeID) bool { return l.term.GetPlacement().Members[id].MayBeRunning() }
	for index := range l.term.GetRing().Ranges {
		current := &l.term.GetRing().Ranges[index]
		hasLostQuorum := placement.HasLostQuorum(current, mayBeRunning)
		for _, id := range slices.Concat(current.Voters, current.Previous) {
			if node := l.getRecord(id); node.hasMissedAnnouncement && !l.detector.isReporting(node) && (hasLostQuorum || l.mayBlockRestoration(id, current)) {
				required = append(required, id)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(required)))
}

// mayBlockRestoration reports whether a voter of current has yet to pull its holders, and a voter hears the silent node id.
// For example, A and B have restarted, and A awaits a pull of B, which serves none until a leader has confirmed its disk.
func (l *leader) mayBlockRestoration(id ring.NodeID, current *ring.Range) bool {
	return l.lag.isHeardByVoter(id, current) && slices.ContainsFunc(current.Voters, func(voter ring.NodeID) bool {
		report := l.lag.findReport(voter)
		return report != nil && slices.ContainsFunc(report.DiskWaits, func(wait wire.DiskWait) bool { return wait.Epoch == current.Epoch })
	})
}

// probeRequiredNode asks the other replicas to probe the next of listRequiredSilentNodes, and transfers the leadership to the first that reaches it.
// A new leader first has a grace period for its repairs, since two replicas may each be cut off from another voter.
func (l *leader) probeRequiredNode() {
	now := l.config.Loop.Now()
	if now < max(l.startedAt+graceMultiple*l.config.DemoteAfter, l.requiredNodeProbedAt+l.config.GetHeartbeatInterval()) {
		return
	}
	required := l.listRequiredSilentNodes()
	if len(required) == 0 {
		return
	}
	l.requiredNodeProbedAt = now
	l.requiredNodeProbeCount++
	probed, isTransferring := *l.term.GetRing().FindNode(required[l.requiredNodeProbeCount%len(required)]), false
	for _, replica := range l.observeReplicas() {
		node := l.term.GetRing().FindNode(replica.Node)
		if replica.IsLeader || !l.term.GetPlacement().CanLead(replica) {
			continue
		}
		rpc.Call(l.controller.caller, node.Address, &wire.Inspect{ProbedNode: probed.ID}, l.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
			if err == nil && reply.ProbedDiskID == probed.DiskID && !isTransferring && !l.term.HasEnded() {
				isTransferring = true
				l.config.Logger.Warn("transferring the leadership to a replica that reaches a required voter", "replica", node.Address, "voter", probed.Address)
				l.term.TransferLeadership(replica.ID)
			}
		})
	}
}

// handleProbeRequest answers a wire.Inspect whose ProbedNode is id.
func (c *Controller) handleProbeRequest(connection eventloop.Connection, id ring.NodeID) {
	rpc.Call(c.caller, c.ResolveAddress(id), &wire.Inspect{Padding: rpc.ProbePadding}, c.config.DemoteAfter, func(probed *wire.InspectReply, err error) {
		reply := &wire.InspectReply{}
		if err == nil {
			reply.ProbedDiskID = probed.DiskID
		}
		connection.Send(reply)
	})
}
