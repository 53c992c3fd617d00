package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxRetiredDisks limits Placement.RetiredDisks.
const maxRetiredDisks = ring.MaxNodeCount

// RetiredDisk is a disk that the operator has declared lost, and the last address of its node.
type RetiredDisk struct {
	DiskID  uint64 `json:"DiskID"`
	Address string `json:"Address"`
	// RecoveryID identifies the request that named the disk.
	RecoveryID uint64 `json:"RecoveryID"`
}

// IsRetired reports whether a recovery has given up the disk with diskID.
func (p *Placement) IsRetired(diskID uint64) bool {
	return slices.ContainsFunc(p.RetiredDisks, func(retired RetiredDisk) bool { return retired.DiskID == diskID })
}

// ListLostAddresses returns the addresses of the disks that the recovery of the present incarnation has retired.
func (p *Placement) ListLostAddresses() (addresses []string) {
	for _, retired := range p.RetiredDisks {
		if retired.RecoveryID == p.Ring.Recovery.ID {
			addresses = append(addresses, retired.Address)
		}
	}
	return addresses
}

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

// IsLost reports whether the disk that current admits for node id is retired, or is one of lost.
func IsLost(current *ring.Ring, lost []wire.LostDisk, id ring.NodeID) bool {
	diskID := current.FindNode(id).DiskID
	return diskID == ring.RetiredDiskID || slices.Contains(lost, wire.LostDisk{Node: id, DiskID: diskID})
}

// CheckQuorums returns the refusal of request if it leaves a range of current with neither a quorum nor a source, or nil.
func CheckQuorums(current *ring.Ring, request *wire.RecoveryRequest) *wire.CommandReply {
	for index := range current.Ranges {
		checked := &current.Ranges[index]
		switch {
		case !HasLostQuorum(checked, func(id ring.NodeID) bool { return !IsLost(current, request.Lost, id) }):
		case !request.AcceptsDataLoss:
			return wire.NewRecoveryRefusal(wire.RecoveryNeedsDataLoss, "slots %d-%d may have saved writes that only the lost disks had", checked.First, checked.Last)
		case findSource(request, checked) == nil:
			return wire.NewRecoveryRefusal(wire.RecoveryPlanOutdated, "the plan has no source for slots %d-%d in epoch %d", checked.First, checked.Last, checked.Epoch)
		}
	}
	return nil
}

func findSource(request *wire.RecoveryRequest, current *ring.Range) *wire.RangeSource {
	if index := slices.IndexFunc(request.Sources, func(source wire.RangeSource) bool { return source.Epoch == current.Epoch }); index >= 0 {
		return &request.Sources[index]
	}
	return nil
}

// applyRetirement runs a request without AcceptsDataLoss. The ordinary decisions then remove the lost nodes from their ranges.
func (d *planner) applyRetirement(request *wire.RecoveryRequest) wire.CommandReply {
	if request.Incarnation != d.Ring.Incarnation {
		return *wire.NewRecoveryRefusal(wire.RecoveryPlanOutdated, "the plan is for incarnation %d, but the cluster is in %d", request.Incarnation, d.Ring.Incarnation)
	}
	for _, lost := range request.Lost {
		if observed := d.getObservation(lost.Node); observed.IsReporting && observed.Report.DiskID == lost.DiskID {
			return wire.NewFailure(wire.StatusUnavailable, "node %s still reports to the controller with its data directory", observed.Address)
		}
	}
	if refusal := CheckQuorums(d.Ring, request); refusal != nil {
		return *refusal
	}
	d.retireDisks(request)
	return wire.CommandReply{IsDone: true}
}

// retireDisks also records a disk that an ordinary decision has replaced meanwhile, which would otherwise be erased on its return.
func (d *planner) retireDisks(request *wire.RecoveryRequest) {
	for _, lost := range request.Lost {
		node := d.Ring.FindNode(lost.Node)
		if node == nil || lost.DiskID == ring.RetiredDiskID || d.IsRetired(lost.DiskID) {
			continue
		}
		d.retiredDisks = append(d.retiredDisks, RetiredDisk{DiskID: lost.DiskID, Address: node.Address, RecoveryID: request.ID})
		if node.DiskID == lost.DiskID {
			node.DiskID = ring.RetiredDiskID
			d.updateMember(node.ID, func(flags *Member) { flags.IsDown, flags.IsImpaired = true, false })
		}
	}
}

// applyHoldCommand runs wire.ActionConfirmWithheldDeletes or wire.ActionResume.
func (d *planner) applyHoldCommand(command *wire.Command) wire.CommandReply {
	switch recovery := &d.Ring.Recovery; {
	case recovery.ID == 0 || command.Recovery.ID != recovery.ID:
		return wire.NewFailure(wire.StatusInvalid, "recovery %d is not the cluster's last one: see ringkv status", command.Recovery.ID)
	case command.Action == wire.ActionConfirmWithheldDeletes:
		recovery.HasWithheldKeys = false
	case recovery.HasWithheldKeys:
		return wire.NewFailure(wire.StatusInvalid, "ringkv recover has not deleted the withheld keys yet: repeat that command with the same --save-to")
	default:
		recovery.IsHeld, recovery.AcceptsAnyEpoch = false, recovery.AcceptsAnyEpoch || command.AcceptsAnyEpoch
	}
	return wire.CommandReply{IsDone: true}
}

// Incarnation holds what a new incarnation starts from.
type Incarnation struct {
	// Ring is the newest that a survivor has adopted. CheckQuorums has accepted Request for it.
	Ring    *ring.Ring
	Request *wire.RecoveryRequest
	// Survivors has the members that answer with their admitted disk, a new disk, or a source's disk.
	Survivors map[ring.NodeID]Observation
	// FirstVersion is a result of ring.GetNextGroupVersion. It becomes the number of the incarnation, and the base of every counter.
	FirstVersion       uint64
	IsWriterTableExact bool
	// FormatVersion is the newest that all Survivors support.
	FormatVersion uint8
}

// StartIncarnation returns the first placement of next. p is the placement of the longest surviving log.
func (p *Placement) StartIncarnation(next Incarnation) (*Placement, error) {
	base, first := *p, *next.Ring
	first.Version, first.Incarnation, first.FormatVersion = next.FirstVersion, next.FirstVersion, max(first.FormatVersion, next.FormatVersion)
	if !first.Standby.IsFollowing {
		// Otherwise later writes would repeat the versions of the undone ones.
		generation, err := first.Standby.DrawRecoveredGeneration(next.Request.ID)
		if err != nil {
			return nil, err
		}
		first.Standby.FirstGeneration = generation
	}
	base.Ring, base.Members, base.IncarnationVersion = &first, deriveMembers(next.Ring, p.Members, next.IsWriterTableExact), next.FirstVersion
	base.LastRangeEpoch, base.LastNodeID = next.FirstVersion, max(p.LastNodeID, first.Nodes[len(first.Nodes)-1].ID)
	// A source may be a disk that an earlier recovery has retired.
	base.RetiredDisks = slices.DeleteFunc(slices.Clone(p.RetiredDisks), func(retired RetiredDisk) bool {
		return slices.ContainsFunc(next.Request.Sources, func(source wire.RangeSource) bool { return source.DiskID == retired.DiskID })
	})
	d := newPlanner(&base, &Inputs{Nodes: next.Survivors})
	recovery := &d.Ring.Recovery
	recovery.ID, recovery.FirstWriterEpoch, recovery.IsHeld = next.Request.ID, d.Ring.Standby.EpochOffset+next.FirstVersion+1, true
	// Keys that an unfinished recovery has withheld are still in the sources.
	recovery.HasWithheldKeys = recovery.HasWithheldKeys || next.Request.HasWithheldKeys
	if !next.IsWriterTableExact {
		recovery.FirstCertainEpoch, recovery.AcceptsAnyEpoch = recovery.FirstWriterEpoch, false
	}
	d.retireDisks(next.Request)
	var liveNodes []ring.NodeID
	for index := range d.Ring.Nodes {
		if node := &d.Ring.Nodes[index]; d.getObservation(node.ID).IsReporting {
			node.DiskID, liveNodes = d.getObservation(node.ID).Report.DiskID, append(liveNodes, node.ID)
			d.updateNode(node)
		}
	}
	var replaced []ring.NodeID
	for index := range d.Ring.Ranges {
		current := &d.Ring.Ranges[index]
		d.restartRange(current, next, liveNodes)
		// Such a range cannot wait until a replacement fits the capacity of every node.
		if len(FilterIDs(current.Voters, func(id ring.NodeID) bool { return d.getHealth(id) != healthFull })) < ring.QuorumSize {
			for _, id := range FilterIDs(current.Target, func(id ring.NodeID) bool { return d.Members[id].IsDown && d.Members[id].isPlanned() }) {
				replaced = addID(replaced, id)
			}
		}
	}
	d.replaceNodes(replaced)
	return base.ApplyChange(d.computeChange())
}

// restartRange gives current to its source, or else to its holders that have survived. Each of these is
// stopped, and so pulls the others before it votes again. For example, a swap from A, B and C to A, B and D becomes A, C and D without B.
func (d *planner) restartRange(current *ring.Range, next Incarnation, liveNodes []ring.NodeID) {
	isIntact := func(id ring.NodeID) bool { return !IsLost(next.Ring, next.Request.Lost, id) }
	holders := slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Voters, current.Previous))))
	switch source, intact := findSource(next.Request, current), FilterIDs(holders, isIntact); {
	case source != nil && source.Node != 0:
		current.Voters, current.Previous = []ring.NodeID{source.Node}, nil
	case source != nil:
		current.Voters, current.Previous = slices.Concat(d.listLiveNodes(current.Target), liveNodes)[:1:1], nil
	case len(intact) == len(holders):
	case len(intact) == ring.QuorumSize:
		// Each may hold a write that the other lacks, as after a removal.
		current.Voters, current.Previous = intact, intact
	default:
		current.Voters, current.Previous = intact, nil
	}
	current.Joining, current.Learners = 0, FilterIDs(current.Learners, func(id ring.NodeID) bool { return isIntact(id) && !current.HasVoter(id) })
	d.renewEpoch(current)
}

// deriveMembers returns the flags that the node states of current imply. Unless isOlderExact says that older has every
// committed entry, no node may be queued again, since the lost group may have called it safe to stop.
func deriveMembers(current *ring.Ring, older map[ring.NodeID]Member, isOlderExact bool) map[ring.NodeID]Member {
	members := map[ring.NodeID]Member{}
	for _, node := range current.Nodes {
		members[node.ID] = Member{
			IsDown:    !node.State.IsRunning(),
			IsLeaving: node.State == ring.NodeLeaving, IsReplaced: node.State == ring.NodeReplaced,
			IsInMaintenance: node.State == ring.NodeMaintenance, PreviousArc: older[node.ID].PreviousArc,
			MayBeRequeued: node.State == ring.NodeMaintenance && isOlderExact && older[node.ID].MayBeRequeued,
		}
	}
	return members
}
