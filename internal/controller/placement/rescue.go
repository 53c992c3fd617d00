package placement

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// typicalCopyRate is the bytes that a spare copies in a second, beside clients.
	typicalCopyRate = 256 << 20
	// A range of under minEarlySpareBytes is copied soon enough after a second failure.
	minEarlySpareBytes = typicalCopyRate / 4
)

// addSpareLearners gives a learner outside Target to each range that has lost the second of two
// voters. Its writes would otherwise wait until a failed node returns or is replaced. So does a range whose two voters share a rack,
// and one whose third node stays full: that node keeps its arc, since it would take it back as soon as it had dropped the data.
// So does one with a voter in maintenance, if its third node stays down and is not replaced, one with a node that lags,
// and one whose third node has been down for as long as the copy takes.
// The learner joins as any other, and is swapped out when the target's nodes are back.
func (d *planner) addSpareLearners(budget *copyBudget) {
	for index := range d.Ring.Ranges {
		if current := &d.Ring.Ranges[index]; d.isDegraded(current) && d.hasCopySource(current) {
			d.decideRange(current, func(current *ring.Range) { d.startRescueCopy(current, budget) })
		}
	}
}

func (d *planner) startRescueCopy(current *ring.Range, budget *copyBudget) {
	isMissing := func(id ring.NodeID) bool { return d.Members[id].IsDown || d.getObservation(id).IsSuspected }
	needsSpare := func(id ring.NodeID) bool { return d.getObservation(id).NeedsSpare && !current.HasVoter(id) }
	canGetCopy := func(id ring.NodeID) bool { return d.canGetCopy(id, current) }
	lacksQuorum := slices.ContainsFunc(current.Voters, isMissing) ||
		len(current.Voters) < ring.QuorumSize && !slices.ContainsFunc(d.listAwaitedNodes(current, current.Voters), canGetCopy)
	hasRackQuorum := d.HasUnplannedRackQuorum(current)
	isExpired := func(id ring.NodeID) bool { return d.getObservation(id).IsExpired && !d.Members[id].IsInMaintenance }
	size, isKnown := d.estimateSize(current.Span)
	// A demotion has counted on a spare, so its copy starts in an overload too.
	isDemotion := !lacksQuorum && d.lacksDemotedVoter(current)
	isPreventive := !lacksQuorum && !isDemotion && d.needsSpareForLag(current)
	liveVoters := d.listLiveNodes(removeID(current.Voters, d.findDemotedVoter(current)))
	switch staying := FilterIDs(liveVoters, func(id ring.NodeID) bool { return !d.Members[id].IsStopping() }); {
	case lacksQuorum, hasRackQuorum, isDemotion, isPreventive:
	case len(staying) < len(liveVoters) && slices.ContainsFunc(current.Target, isExpired):
		liveVoters = staying
	case slices.ContainsFunc(current.Target, needsSpare):
	case slices.ContainsFunc(current.Target, func(id ring.NodeID) bool { return d.hasOutlastedCopy(id, size) }):
		isPreventive = true
	default:
		return
	}
	learners := FilterIDs(current.Learners, func(id ring.NodeID) bool {
		return (d.getHealth(id) == healthGood || lacksQuorum && d.getHealth(id) == healthMaintenance) && !slices.Contains(d.inputs.Lag.SlowLearners, id)
	})
	if len(d.listInOtherRacks(learners, liveVoters)) > 0 {
		return
	}
	if budget.planned == nil {
		budget.planned = d.sumSizesByNode(listHoldersAndTarget)
	}
	// The rack is chosen before MaxCopiesPerNode applies, since that limit only delays a copy.
	spares := d.listSpares(current, size, budget.held, budget.planned)
	if spread := d.listInOtherRacks(spares, liveVoters); len(spread) > 0 || len(learners) > 0 ||
		!lacksQuorum && (hasRackQuorum || d.awaitsOtherRack(current, current.Voters)) {
		spares = spread
	}
	spares = FilterIDs(spares, func(id ring.NodeID) bool {
		// If the whole cluster is overloaded, a copy only adds to that.
		isBusy := isPreventive && d.getObservation(id).Report.IsOverloaded
		isFilling := !lacksQuorum && !hasRackQuorum && d.lacksVoterForFullIndex(current) && !d.fitsIndex(id, budget.planned[id].add(size), spareStartPercent)
		return budget.receiving[id] < d.inputs.MaxCopiesPerNode && !isBusy && !isFilling
	})
	if fast := FilterIDs(spares, func(id ring.NodeID) bool { return !d.inputs.Lag.isSlow(id) }); len(fast) > 0 {
		spares = fast
	}
	if isKnown && len(spares) > 0 {
		spare := slices.MinFunc(spares, func(a, b ring.NodeID) int {
			return cmp.Or(cmp.Compare(budget.receiving[a], budget.receiving[b]), cmp.Compare(budget.held[a].valueBytes, budget.held[b].valueBytes))
		})
		current.Learners = addID(current.Learners, spare)
		budget.addCopy(spare, current)
		budget.held[spare] = budget.held[spare].add(size)
		if !slices.Contains(current.Target, spare) {
			budget.planned[spare] = budget.planned[spare].add(size)
		}
	}
}

// hasOutlastedCopy reports whether node id has been down, outside maintenance, for as long as a copy of size takes, which is also how long
// a second failure would stop the range. For example, 500 MB get a spare with the demotion, and 33 GB after 2 minutes, which a reboot does not reach.
func (d *planner) hasOutlastedCopy(id ring.NodeID, size dataSize) bool {
	flags := d.Members[id]
	return flags.IsDown && !flags.IsInMaintenance && size.valueBytes >= minEarlySpareBytes &&
		d.getObservation(id).Downtime.Seconds()*typicalCopyRate > float64(size.valueBytes)
}

func listHoldersAndTarget(current *ring.Range) []ring.NodeID {
	holders := ListHolders(current)
	return slices.Concat(holders, FilterIDs(current.Target, func(id ring.NodeID) bool { return !slices.Contains(holders, id) }))
}

// listSpares returns the nodes that have the capacity for a copy of current with data of size. held has what each node holds, and
// planned what it holds or is to hold. With the copy, planned must stay within the index limit for clients' keys.
func (d *planner) listSpares(current *ring.Range, size dataSize, held, planned map[ring.NodeID]dataSize) (spares []ring.NodeID) {
	holders := ListHolders(current)
	for _, node := range d.Ring.Nodes {
		if d.getHealth(node.ID) == healthGood && d.Members[node.ID].isPlanned() && !slices.Contains(holders, node.ID) &&
			d.hasCapacity(node.ID, held[node.ID].add(size)) &&
			(slices.Contains(current.Target, node.ID) || d.fitsIndex(node.ID, planned[node.ID].add(size), 100)) {
			spares = append(spares, node.ID)
		}
	}
	return spares
}

// hasSpareInOtherRack reports whether a node that shares no rack with voters has the capacity for a new copy of current.
func (d *planner) hasSpareInOtherRack(current *ring.Range, voters []ring.NodeID) bool {
	size, _ := d.estimateSize(current.Span)
	return len(d.listInOtherRacks(d.listSpares(current, size, d.sumSizesByNode(ListHolders), d.sumSizesByNode(listHoldersAndTarget)), voters)) > 0
}
