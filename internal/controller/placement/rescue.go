package placement

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/ring"
)

// startRescueCopies gives a learner outside Target to each range that has lost the second of two
// voters. Its writes would otherwise wait until a failed node returns or is replaced. So does a range whose third node stays full:
// that node keeps its arc, since it would take it back as soon as it had dropped the data. The learner
// joins as any other, and is swapped out when the target's nodes are back.
func (d *draft) startRescueCopies(budget *copyBudget) {
	isMissing := func(id ring.NodeID) bool { return d.Members[id].IsDown || d.getObservation(id).IsSuspected }
	var planned map[ring.NodeID]dataSize
	for index := range d.Ring.Ranges {
		current := &d.Ring.Ranges[index]
		needsSpare := func(id ring.NodeID) bool { return d.getObservation(id).NeedsSpare && !current.HasVoter(id) }
		if len(current.Voters) != ring.QuorumSize || !d.hasCopySource(current) ||
			!slices.ContainsFunc(current.Voters, isMissing) && !slices.ContainsFunc(current.Target, needsSpare) {
			continue
		}
		listEligible := func(ids []ring.NodeID) []ring.NodeID {
			if !slices.ContainsFunc(current.Voters, isMissing) && d.awaitsOtherRack(current, current.Voters) {
				return d.listInOtherRacks(ids, current.Voters)
			}
			return ids
		}
		if slices.ContainsFunc(listEligible(current.Learners), func(id ring.NodeID) bool { return d.getHealth(id) <= healthMaintenance }) {
			continue
		}
		if planned == nil {
			planned = d.sumSizesByNode(listHoldersAndTarget)
		}
		size, isKnown := d.estimateSize(current.Span)
		if spares := listEligible(d.listSpares(current, size, budget, planned)); isKnown && len(spares) > 0 {
			spare := slices.MinFunc(spares, func(a, b ring.NodeID) int {
				return cmp.Or(cmp.Compare(budget.receiving[a], budget.receiving[b]), cmp.Compare(budget.held[a].valueBytes, budget.held[b].valueBytes))
			})
			current.Learners = addID(current.Learners, spare)
			budget.addCopy(spare, current)
			budget.held[spare] = budget.held[spare].add(size)
			if !slices.Contains(current.Target, spare) {
				planned[spare] = planned[spare].add(size)
			}
		}
	}
}

func listHoldersAndTarget(current *ring.Range) []ring.NodeID {
	holders := ListHolders(current)
	return slices.Concat(holders, FilterIDs(current.Target, func(id ring.NodeID) bool { return !slices.Contains(holders, id) }))
}

// listSpares returns the nodes that can take a copy of current with data of size: if possible, those in another rack than its live voter.
// planned has what each node holds or is to hold. With the copy, that must stay within the index limit for clients' keys.
func (d *draft) listSpares(current *ring.Range, size dataSize, budget *copyBudget, planned map[ring.NodeID]dataSize) (spares []ring.NodeID) {
	holders := ListHolders(current)
	for _, node := range d.Ring.Nodes {
		if d.getHealth(node.ID) == healthGood && d.Members[node.ID].isPlanned() && !slices.Contains(holders, node.ID) &&
			budget.receiving[node.ID] < d.inputs.MaxCopiesPerNode && d.hasCapacity(node.ID, budget.held[node.ID].add(size)) &&
			(slices.Contains(current.Target, node.ID) || d.fitsIndex(node.ID, planned[node.ID].add(size), 100)) {
			spares = append(spares, node.ID)
		}
	}
	if spread := d.listInOtherRacks(spares, d.listLiveNodes(current.Voters)); len(spread) > 0 {
		return spread
	}
	return spares
}
