package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A full index usually means that the other nodes are nearly full too, and they need their memory for their own ranges more than this
// range needs a third copy. So the spare for such a node votes only while it has room. For example, a node at 55% of its
// index limit takes a copy of 20%, and deletes it when new keys have taken it past 95%.
const spareStartPercent, spareEndPercent = 80, 95

// lacksVoterForFullIndex reports whether a planned voter of current does not vote, and has a full index.
func (d *planner) lacksVoterForFullIndex(current *ring.Range) bool {
	return slices.ContainsFunc(current.Target, func(id ring.NodeID) bool {
		return !current.HasVoter(id) && d.getObservation(id).Report.IsIndexFull
	})
}

// mustFreeIndex reports whether id is the spare for a node with a full index, is about to fill its own, and current can do without it.
func (d *planner) mustFreeIndex(id ring.NodeID, current *ring.Range) bool {
	others := removeID(current.Voters, id)
	return !slices.Contains(current.Target, id) && d.lacksVoterForFullIndex(current) &&
		!d.fitsIndex(id, dataSize{indexBytes: d.getObservation(id).Report.Usage.IndexBytes}, spareEndPercent) &&
		len(others) == ring.QuorumSize && d.areCurrent(others, current) &&
		!d.HasUnplannedRackQuorum(&ring.Range{Voters: others, Target: current.Target})
}

// findFillingSpare returns the voter of current that mustFreeIndex, or zero.
func (d *planner) findFillingSpare(current *ring.Range) ring.NodeID {
	if index := slices.IndexFunc(current.Voters, func(id ring.NodeID) bool { return d.mustFreeIndex(id, current) }); index >= 0 {
		return current.Voters[index]
	}
	return 0
}
