package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// An impaired node reports to the controller and cannot vote. It counts as down, so the rules for a
// dead node apply: it is demoted only where two live voters remain, and is later replaced.

// findImpairedNodes returns the nodes with a stalled disk, and one end of each cut link. cutNodes is the result of listCutLinks.
func (d *planner) findImpairedNodes() (impaired map[ring.NodeID]bool, cutNodes map[ring.NodeID][]ring.NodeID) {
	impaired = map[ring.NodeID]bool{}
	for _, node := range d.Ring.Nodes {
		if d.getObservation(node.ID).Report.IsDiskStalled {
			impaired[node.ID] = true
		}
	}
	cutNodes = d.listCutLinks(impaired)
	// Each node in turn is kept unless it is cut from one that was kept, so no node is demoted needlessly. Nodes
	// with few cuts go first. Among equals, one that is impaired or replaced already goes last, which keeps the choice stable.
	// Starved nodes follow all others: a fast node between two of them has the most cuts, since both answer it late.
	getRank := func(id ring.NodeID) int {
		rank := 2 * len(cutNodes[id])
		if d.Members[id].IsImpaired || d.Members[id].IsReplaced {
			rank++
		}
		if slices.Contains(d.inputs.Lag.StarvedNodes, id) {
			rank += 2 * ring.MaxNodeCount
		}
		return rank
	}
	kept := map[ring.NodeID]bool{}
	for _, id := range slices.SortedFunc(maps.Keys(cutNodes), func(a, b ring.NodeID) int { return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a, b)) }) {
		kept[id] = !slices.ContainsFunc(cutNodes[id], func(other ring.NodeID) bool { return kept[other] })
		impaired[id] = !kept[id]
	}
	return impaired, cutNodes
}

// findRequiredCutVoter returns the voter that is impaired by a cut link, and without which current cannot be copied, or zero.
// Two such voters may still save writes together, so neither is returned.
func (d *planner) findRequiredCutVoter(current *ring.Range) ring.NodeID {
	voters, requiredCount := current.Voters, ring.QuorumSize
	if current.IsRemoving() {
		voters = current.Previous
	} else if len(current.Previous) == 0 && len(voters) < ring.ReplicaCount {
		requiredCount = 1
	}
	cutVoters := FilterIDs(voters, func(id ring.NodeID) bool { return d.impaired[id] && len(d.cutNodes[id]) > 0 })
	if len(cutVoters) != 1 || len(d.listLiveNodes(voters)) != requiredCount-1 {
		return 0
	}
	return cutVoters[0]
}

// decideRange calls decide for current. If current requires an impaired voter, the other ends of
// that voter's cut links count as down in its place during the call, so that the rules choose nodes that reach it.
func (d *planner) decideRange(current *ring.Range, decide func(*ring.Range)) {
	if required := d.findRequiredCutVoter(current); required != 0 {
		for _, id := range addID(d.cutNodes[required], required) {
			original := d.Members[id]
			defer func() { d.Members[id] = original }()
			d.updateMember(id, func(flags *Member) { flags.IsDown = id != required })
		}
	}
	decide(current)
}

// listCutLinks returns, for each end of a link between two otherwise usable nodes that one of them reports as cut, the other ends.
func (d *planner) listCutLinks(stalled map[ring.NodeID]bool) map[ring.NodeID][]ring.NodeID {
	isUsable := func(id ring.NodeID) bool {
		node := d.Ring.FindNode(id)
		return node != nil && d.getObservation(id).IsReporting && !stalled[id] && !d.hasOtherDisk(node)
	}
	cutNodes := map[ring.NodeID][]ring.NodeID{}
	for _, node := range d.Ring.Nodes {
		observed := d.getObservation(node.ID)
		for _, other := range observed.Report.UnreachableNodes {
			// A report may date from before one of the two returned. A new leader keeps its predecessor's decision meanwhile.
			isCurrent := observed.IsSteady && d.getObservation(other).IsSteady || d.Members[node.ID].IsImpaired || d.Members[other].IsImpaired
			if isCurrent && other != node.ID && isUsable(node.ID) && isUsable(other) && !d.canMoveWithoutLink(node.ID, other) {
				cutNodes[node.ID], cutNodes[other] = addID(cutNodes[node.ID], other), addID(cutNodes[other], node.ID)
			}
		}
	}
	return cutNodes
}

// canMoveWithoutLink reports whether a planned move takes the votes of unreachable, which accepts no connections, and needs no link
// from reporter to it. A learner copies from another voter, whereas a demotion would leave two voters until that copy ends.
func (d *planner) canMoveWithoutLink(reporter, unreachable ring.NodeID) bool {
	if member := d.Members[unreachable]; !member.IsReplaced || member.IsDown || !d.getObservation(unreachable).IsUnreachable {
		return false
	}
	isOtherSource := func(id ring.NodeID) bool { return id != unreachable && !d.Members[id].IsDown }
	return !slices.ContainsFunc(d.Ring.Ranges, func(current ring.Range) bool {
		return current.HasVoter(unreachable) && (current.HasVoter(reporter) || !slices.ContainsFunc(current.Voters, isOtherSource))
	})
}
