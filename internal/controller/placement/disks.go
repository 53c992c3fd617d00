package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A node that reports another disk ID may have lost its disk, or may only have started before its volume was mounted.
// The ring therefore keeps the old disk ID, and treats the node as down, until no range needs the old disk.

// hasOtherDisk reports whether node runs with a disk that the ring does not name.
func (d *planner) hasOtherDisk(node *ring.Node) bool {
	observed := d.getObservation(node.ID)
	return observed.IsReporting && observed.Report.DiskID != node.DiskID
}

// needsDisk reports whether the disk of id may hold a saved write of current that no live voter is known to hold.
func (d *planner) needsDisk(current *ring.Range, id ring.NodeID) bool {
	if len(current.Previous) > 0 {
		return slices.Contains(current.Previous, id) || current.HasVoter(id)
	}
	// In a committed set of two, each voter that trusts its disk holds every saved write.
	return current.HasVoter(id) && (len(current.Voters) == ring.ReplicaCount ||
		!slices.ContainsFunc(d.listLiveNodes(removeID(current.Voters, id)), func(other ring.NodeID) bool { return d.trustsDisk(other, current) }))
}

// trustsDisk reports whether the voter id has fetched, since its start, every write of current that its disk may have lost.
func (d *planner) trustsDisk(id ring.NodeID, current *ring.Range) bool {
	_, hasEpoch := d.findRangeReport(id, current.Epoch)
	return hasEpoch && !slices.ContainsFunc(d.getObservation(id).Report.DiskWaits, func(wait wire.DiskWait) bool { return wait.Epoch == current.Epoch })
}

// FindExchangeCandidate returns a member whose machine may have the address of node id, with an empty directory, or nil.
// The disk of id would then start at another address.
func (p *Placement) FindExchangeCandidate(id ring.NodeID, isReporting func(ring.NodeID) bool) *ring.Node {
	for index := range p.Ring.Nodes {
		if other := &p.Ring.Nodes[index]; other.ID != id && p.Members[other.ID].isPlanned() && !isReporting(other.ID) {
			return other
		}
	}
	return nil
}

// mayReturnElsewhere reports whether the disk of node is worth waiting for, although another reports from its address.
// A range that lacks a quorum needs the new disk at once.
func (d *planner) mayReturnElsewhere(node *ring.Node) bool {
	observed := d.getObservation(node.ID)
	return observed.IsIdentifiedByAddress && !observed.IsExpired && node.DiskID != ring.RetiredDiskID &&
		d.FindExchangeCandidate(node.ID, func(id ring.NodeID) bool { return d.getObservation(id).IsReporting }) != nil &&
		!slices.ContainsFunc(d.Ring.Ranges, func(current ring.Range) bool {
			isRunning := func(id ring.NodeID) bool { return !d.Members[id].IsDown && !d.getObservation(id).IsSuspected }
			return slices.Contains(current.Target, node.ID) && len(FilterIDs(current.Voters, isRunning)) < ring.QuorumSize
		})
}

// hasRetiredDirectory reports whether node runs, under a new disk ID, on a directory that a recovery has given up, perhaps in this decision.
// Its session may precede the recovery. Later heartbeats are refused by recovery.IsRetiredSender.
func (d *planner) hasRetiredDirectory(node *ring.Node) bool {
	observed := d.getObservation(node.ID)
	if observed.AdmittedDiskID == 0 {
		return node.DiskID == ring.RetiredDiskID && observed.Report.StoredBytes > 0
	}
	return node.DiskID == ring.RetiredDiskID && !observed.IsIdentifiedByAddress || d.IsRetired(observed.AdmittedDiskID) ||
		slices.ContainsFunc(d.retiredDisks, func(retired RetiredDisk) bool { return retired.DiskID == observed.AdmittedDiskID })
}

// admitDisks gives the ring the new disk IDs whose predecessors no range needs.
func (d *planner) admitDisks() {
	for index := range d.Ring.Nodes {
		node := &d.Ring.Nodes[index]
		if !d.hasOtherDisk(node) || d.hasRetiredDirectory(node) || d.mayReturnElsewhere(node) ||
			slices.ContainsFunc(d.Ring.Ranges, func(current ring.Range) bool { return d.needsDisk(&current, node.ID) }) {
			continue
		}
		node.DiskID = d.getObservation(node.ID).Report.DiskID
		for index := range d.Ring.Ranges {
			d.removeLostDisk(&d.Ring.Ranges[index], node.ID)
		}
		d.updateNode(node)
	}
}
