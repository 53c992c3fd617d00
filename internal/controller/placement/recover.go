package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// HasLostQuorum reports whether current cannot regain a quorum with the nodes that isUsable accepts.
func HasLostQuorum(current *ring.Range, isUsable func(ring.NodeID) bool) bool {
	switch {
	case current.IsSwapping():
		return min(len(FilterIDs(current.Voters, isUsable)), len(FilterIDs(current.Previous, isUsable))) < ring.QuorumSize
	case len(current.Previous) > 0:
		return len(FilterIDs(current.Previous, isUsable)) < ring.QuorumSize
	case len(current.Voters) == ring.ReplicaCount:
		return len(FilterIDs(current.Voters, isUsable)) < ring.QuorumSize
	default:
		return !slices.ContainsFunc(current.Voters, isUsable)
	}
}

// recoverRanges restarts each range without a quorum from one live node, and replaces the down
// nodes of every range that has no quorum. A dry run works on a copy of d.
func (d *draft) recoverRanges(isDryRun bool) wire.CommandReply {
	for _, node := range d.Ring.Nodes {
		if d.getHealth(node.ID) == healthUnknown {
			return wire.NewFailure(wire.StatusUnavailable, "waiting to see whether node %s is down", node.Address)
		}
	}
	if isDryRun {
		d = newDraft(&d.Placement, d.inputs)
	}
	d.admitDisks(true)
	var liveNodes []ring.NodeID
	for _, node := range d.Ring.Nodes {
		if d.getHealth(node.ID).isLive() {
			liveNodes = append(liveNodes, node.ID)
		}
	}
	if len(liveNodes) == 0 {
		return wire.NewFailure(wire.StatusUnavailable, "no node reports to the controller")
	}
	reply := wire.CommandReply{IsDone: true}
	var lostNodes []ring.NodeID
	for index := range d.Ring.Ranges {
		current := d.Ring.Ranges[index]
		if HasLostQuorum(&current, func(id ring.NodeID) bool { return d.Members[id].MayBeRunning() }) {
			source, loss := d.chooseRecoverySource(&current, liveNodes)
			reply.Recovered = append(reply.Recovered, wire.RecoveredRange{
				FirstSlot: current.First, LastSlot: current.Last, Source: d.Ring.FindNode(source).Address, Loss: loss,
			})
			current.Voters, current.Previous, current.Learners, current.Joining = []ring.NodeID{source}, nil, removeID(current.Learners, source), 0
			d.renewEpoch(&current)
			d.Ring.Ranges[index] = current
		}
		for _, id := range current.Target {
			if len(d.listLiveNodes(slices.Concat(current.Voters, current.Previous))) < ring.QuorumSize &&
				d.getHealth(id) == healthDown && d.Members[id].isPlanned() {
				lostNodes = addID(lostNodes, id)
			}
		}
	}
	d.replaceNodes(lostNodes)
	if len(reply.Recovered) > 0 {
		d.Ring.Incarnation++
	}
	return reply
}

// chooseRecoverySource returns the live node with the best copy of current, and what it may lack.
func (d *draft) chooseRecoverySource(current *ring.Range, liveNodes []ring.NodeID) (source ring.NodeID, loss string) {
	incoming, _ := current.FindSwap()
	if voters := d.listLiveNodes(slices.Concat(removeID(current.Voters, incoming), current.Previous, current.Voters)); len(voters) > 0 {
		return voters[0], "the last writes, if only the lost voters had saved them"
	}
	sourceBytes := int64(-1)
	for _, id := range d.listLiveNodes(current.Learners) {
		if report, _ := d.findRangeReport(id, current.Epoch); report.StoredBytes > sourceBytes {
			source, sourceBytes = id, report.StoredBytes
		}
	}
	if source != 0 {
		return source, "every write that this learner had not copied; deleted keys may reappear"
	}
	return slices.Concat(d.listLiveNodes(current.Target), liveNodes)[0], "every key: no live node holds the range"
}
