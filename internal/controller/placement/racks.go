package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A rack with two voters of a range saves writes alone, and loses them when it fails. So if Target spans
// three racks, a rack has two voters only while the range has no quorum otherwise.

// listInOtherRacks returns the nodes in ids that share a rack with none of voters.
func (p *Placement) listInOtherRacks(ids, voters []ring.NodeID) []ring.NodeID {
	return FilterIDs(ids, func(id ring.NodeID) bool {
		rack := p.Ring.FindNode(id).Rack
		return rack == "" || !slices.ContainsFunc(voters, func(voter ring.NodeID) bool { return p.Ring.FindNode(voter).Rack == rack })
	})
}

// countRacks returns the number of failure domains among ids.
func (p *Placement) countRacks(ids []ring.NodeID) (rackCount int) {
	isCounted := map[string]bool{}
	for _, id := range ids {
		if rack := p.Ring.FindNode(id).Rack; rack == "" || !isCounted[rack] {
			isCounted[rack] = true
			rackCount++
		}
	}
	return rackCount
}

// HasUnplannedRackQuorum reports whether two voters of current share a rack, although its Target spans three.
func (p *Placement) HasUnplannedRackQuorum(current *ring.Range) bool {
	return p.countRacks(current.Voters) < len(current.Voters) && p.countRacks(current.Target) == ring.ReplicaCount
}

// mustYieldToOtherRack reports whether the learner id must not join the one or two voters of current because of its rack.
// The range then waits for a node of another rack, even if it has no quorum meanwhile.
func (d *planner) mustYieldToOtherRack(id ring.NodeID, current *ring.Range) bool {
	running := FilterIDs(current.Voters, func(voter ring.NodeID) bool { return !d.Members[voter].IsDown })
	switch {
	case len(d.listInOtherRacks([]ring.NodeID{id}, running)) > 0:
		return false
	case d.hasQuorum(current) && d.awaitsOtherRack(current, running):
		return true
	case d.countRacks(current.Target) < ring.ReplicaCount:
		return false
	}
	// A node of unknown health soon reports or counts as down.
	alternatives := FilterIDs(current.Learners, func(learner ring.NodeID) bool { return d.canJoin(learner, current) })
	for _, node := range d.Ring.Nodes {
		if d.getHealth(node.ID) == healthUnknown && !current.HasVoter(node.ID) {
			alternatives = append(alternatives, node.ID)
		}
	}
	return len(d.listInOtherRacks(alternatives, running)) > 0 || d.hasSpareInOtherRack(current, running)
}

// findVoterInRack returns the voter that shares the rack of id, if current has two voters in two racks, or zero.
func (d *planner) findVoterInRack(id ring.NodeID, current *ring.Range) ring.NodeID {
	others := d.listInOtherRacks(current.Voters, []ring.NodeID{id})
	if len(current.Voters) != ring.QuorumSize || len(others) != 1 {
		return 0
	}
	return removeID(current.Voters, others[0])[0]
}

// findExchangedVoter returns the one of two voters that is to give its vote to the learner id of its rack, or zero.
// A range that can get a third voter waits for it, and then swaps.
func (d *planner) findExchangedVoter(id ring.NodeID, current *ring.Range) ring.NodeID {
	voter := d.findVoterInRack(id, current)
	isSuccessor := slices.Contains(current.Target, id) && !slices.Contains(current.Target, voter)
	if voter == 0 || !isSuccessor && !d.Members[voter].IsStopping() ||
		slices.ContainsFunc(d.listAwaitedNodes(current, current.Voters), func(awaited ring.NodeID) bool { return d.canGetCopy(awaited, current) }) {
		return 0
	}
	return voter
}

// canExchange reports whether the learner id can take the vote of findExchangedVoter now. All three nodes must run
// steadily, and the voter that stays must have space: advanceRemoval would leave the other two as the voters otherwise.
func (d *planner) canExchange(id ring.NodeID, current *ring.Range) bool {
	outgoing := d.findExchangedVoter(id, current)
	return outgoing != 0 && !slices.ContainsFunc(addID(current.Voters, id), func(member ring.NodeID) bool {
		return !d.getObservation(member).IsSteady || member != outgoing && d.getHealth(member) > healthMaintenance
	})
}

// listAwaitedNodes returns the Target nodes of current that do not vote, and share no rack with voters.
func (d *planner) listAwaitedNodes(current *ring.Range, voters []ring.NodeID) []ring.NodeID {
	return FilterIDs(d.listInOtherRacks(current.Target, voters), func(id ring.NodeID) bool { return !current.HasVoter(id) })
}

// canGetCopy reports whether node id is healthy, and has a copy of current or the capacity for one.
func (d *planner) canGetCopy(id ring.NodeID, current *ring.Range) bool {
	size, _ := d.estimateSize(current.Span)
	return d.getHealth(id) == healthGood &&
		(slices.Contains(current.Learners, id) || d.hasCapacity(id, d.sumSizesByNode(ListHolders)[id].add(size)))
}

// awaitsOtherRack reports whether the node that joins voters must share no rack with them. Voters that
// already share a rack wait only for a node that can get a copy.
func (d *planner) awaitsOtherRack(current *ring.Range, voters []ring.NodeID) bool {
	return slices.ContainsFunc(d.listAwaitedNodes(current, voters), func(id ring.NodeID) bool {
		return d.countRacks(voters) == len(voters) || d.canGetCopy(id, current)
	})
}

// findSurplusVoter returns the one of three voters that is outside Target and gives its rack a quorum, or zero.
// It returns zero too if the other two are not current, or if a swap may replace it. Three voters
// of one rack lose one only for a spare from another.
func (d *planner) findSurplusVoter(current *ring.Range) ring.NodeID {
	if slices.Equal(current.Voters, current.Target) || d.countRacks(current.Voters) == ring.ReplicaCount {
		return 0
	}
	maySwapIn := func(id ring.NodeID) bool { return d.getHealth(id) == healthUnknown || d.canGetCopy(id, current) }
	for _, id := range current.Voters {
		staying := removeID(current.Voters, id)
		if slices.Contains(current.Target, id) || d.countRacks(staying) != d.countRacks(current.Voters) || !d.areCurrent(staying, current) {
			continue
		}
		if awaited := d.listAwaitedNodes(current, staying); len(awaited) > 0 && !slices.ContainsFunc(awaited, maySwapIn) &&
			(d.countRacks(staying) == ring.QuorumSize || d.HasUnplannedRackQuorum(current) && d.hasSpareInOtherRack(current, staying)) {
			return id
		}
	}
	return 0
}

// ListReplaceableNodes returns expired, without the nodes of racks that would vanish from the plan
// if that left it fewer than three. abandoned are replaced in any case.
func (p *Placement) ListReplaceableNodes(expired, abandoned []ring.NodeID) []ring.NodeID {
	var remaining []ring.NodeID
	for _, node := range p.Ring.Nodes {
		if p.Members[node.ID].isPlanned() && !slices.Contains(expired, node.ID) && !slices.Contains(abandoned, node.ID) {
			remaining = append(remaining, node.ID)
		}
	}
	if p.countRacks(remaining) >= ring.ReplicaCount || p.countRacks(slices.Concat(remaining, expired)) < ring.ReplicaCount {
		return expired
	}
	needed := p.listInOtherRacks(expired, remaining)
	return FilterIDs(expired, func(id ring.NodeID) bool { return !slices.Contains(needed, id) })
}
