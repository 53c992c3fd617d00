package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// MaxSilentPercent is the share of silent nodes above which the network is
	// a likelier cause than the nodes.
	MaxSilentPercent = 40
	// MaxHealthyLag is the highest lag of a voter that counts as caught up.
	MaxHealthyLag = time.Second
)

// Observation is what the leader knows of a node beyond the replicated state.
type Observation struct {
	// IsReporting means that the node has a session and a recent heartbeat. Only
	// then are the fields from Address on valid.
	IsReporting bool
	// IsSteady means that it has been reporting for as long as a node may be silent.
	IsSteady bool
	// IsSuspected means that its session has ended, or its heartbeats are overdue.
	IsSuspected bool
	// IsSilent means that the node is to be demoted, and IsExpired that it has been
	// down for too long: silent, impaired or without its disk. A node that is neither reporting nor silent keeps its roles.
	IsSilent, IsExpired bool
	// Downtime is the time since the node last reported without being down.
	Downtime time.Duration
	// IsUnreachable means that it is not known to accept connections, and IsReachabilityExpired that this has lasted as long as a node may be down.
	IsUnreachable, IsReachabilityExpired bool
	// NeedsSpare means that its disk or index is full, and that it has not voted for as long as a node may be down.
	NeedsSpare bool
	// IsIdentifiedByAddress means that its data directory has never been this member's.
	IsIdentifiedByAddress bool
	Address, Rack         string
	Report                wire.NodeReport
	// AdmittedDiskID is the ID under which a ring last admitted its data directory, or zero.
	AdmittedDiskID uint64
}

// Inputs is everything, beside the current placement, that decides the next.
type Inputs struct {
	Nodes map[ring.NodeID]Observation
	// Capacities has the last that each member reported to any leader.
	Capacities map[ring.NodeID]Capacity
	// Joining holds the reporting nodes that ask to join, in any order.
	Joining  []Observation
	Replicas []Replica
	// IsChangingMembership means that Replicas may lack one that is proposed and not yet applied.
	IsChangingMembership bool
	// StalledEpochs marks the removals whose full pull takes too long.
	StalledEpochs map[uint64]bool
	Lag           LagFindings
	Commands      []wire.Command
	// SafeNodes are in maintenance, and the leader is about to call them safe to stop.
	SafeNodes        []ring.NodeID
	MaxCopiesPerNode int
	// FormatVersion is the next ring.Ring.FormatVersion, unless that is higher already.
	FormatVersion uint8
	// Standby is merged into Ring.Standby.
	Standby ring.Standby
}

// health orders nodes from the best voter to the worst.
type health int

const (
	healthGood health = iota
	healthLagging
	healthMaintenance
	healthFull
	healthUnknown
	healthDown
)

func (h health) isLive() bool { return h < healthUnknown }

// planner is the next placement while it is being decided.
type planner struct {
	Placement
	base   *Placement
	inputs *Inputs
	// needsPlan forces new targets even if the set of planned nodes is the same.
	needsPlan bool
	// impaired holds the nodes that report and cannot vote.
	impaired map[ring.NodeID]bool
	// cutNodes has, for each end of a cut link, the other ends.
	cutNodes map[ring.NodeID][]ring.NodeID
	// hasIssuedToken forces a new ring version, so that a later token is higher.
	hasIssuedToken bool
	// retiredDisks has those that this step adds.
	retiredDisks []RetiredDisk
	// nodesWithoutRoom has the targets that canReceive refused.
	nodesWithoutRoom []ring.NodeID
}

// Decide returns the next step from current, or nil if there is none, and
// the reply to each of inputs.Commands. nodesWithoutRoom cannot copy a range that is planned for them. It is a pure function.
func Decide(current *Placement, inputs *Inputs) (change *Change, replies []wire.CommandReply, nodesWithoutRoom []ring.NodeID) {
	ownInputs := *inputs
	ownInputs.Nodes = maps.Clone(inputs.Nodes)
	d := newPlanner(current, &ownInputs)
	d.addJoiningNodes()
	for index := range d.Ring.Nodes {
		d.updateNode(&d.Ring.Nodes[index])
	}
	d.admitDisks()
	d.cancelDeferredLeaves()
	replies = make([]wire.CommandReply, len(inputs.Commands))
	for index := range inputs.Commands {
		replies[index] = d.applyCommand(&inputs.Commands[index])
	}
	d.startQueuedMaintenance()
	d.updateTargets()
	d.replaceExpiredNodes()
	d.replaceUnreachableNodes()
	d.updateLaggingNodes()
	for index := range d.Ring.Ranges {
		d.decideRange(&d.Ring.Ranges[index], d.advanceRange)
	}
	d.startCopies()
	d.mergeRanges()
	d.removeLeftNodes()
	return d.computeChange(), replies, d.nodesWithoutRoom
}

func newPlanner(current *Placement, inputs *Inputs) *planner {
	d := &planner{Placement: *current, base: current, inputs: inputs}
	next := *current.Ring
	next.Version++
	next.FormatVersion, next.Standby = max(next.FormatVersion, inputs.FormatVersion), next.Standby.Merge(inputs.Standby)
	next.Nodes, next.Ranges = slices.Clone(next.Nodes), slices.Clone(next.Ranges)
	next.Controllers = ListVotingNodes(inputs.Replicas)
	d.Ring, d.Members = &next, map[ring.NodeID]Member{}
	maps.Copy(d.Members, current.Members)
	d.impaired, d.cutNodes = d.findImpairedNodes()
	return d
}

func (d *planner) computeChange() *Change {
	change := &Change{Members: map[ring.NodeID]Member{}, LastNodeID: d.LastNodeID, LastRangeEpoch: d.LastRangeEpoch, RetiredDisks: d.retiredDisks}
	for index := range d.Ring.Nodes {
		node := &d.Ring.Nodes[index]
		node.State = d.Members[node.ID].getNodeState()
		if d.Members[node.ID] != d.base.Members[node.ID] {
			change.Members[node.ID] = d.Members[node.ID]
		}
	}
	change.Delta = ring.ComputeDelta(d.base.Ring, d.Ring)
	if len(change.Members)+len(change.RetiredDisks)+len(change.Delta.Nodes)+len(change.Delta.RemovedNodes)+len(change.Delta.Ranges) == 0 && d.Ring.FormatVersion == d.base.Ring.FormatVersion &&
		!d.hasIssuedToken && d.Ring.Recovery == d.base.Ring.Recovery && d.Ring.Standby == d.base.Ring.Standby && slices.Equal(d.Ring.Controllers, d.base.Ring.Controllers) {
		return nil
	}
	return change
}

func (d *planner) getObservation(id ring.NodeID) Observation { return d.inputs.Nodes[id] }

func (d *planner) getHealth(id ring.NodeID) health {
	switch observed := d.getObservation(id); {
	case d.Members[id].IsDown:
		return healthDown
	case !observed.IsReporting:
		return healthUnknown
	case observed.Report.IsFull():
		return healthFull
	case d.Members[id].IsStopping():
		return healthMaintenance
	case d.Members[id].IsLagging:
		return healthLagging
	default:
		return healthGood
	}
}

// findRangeReport returns the node's report for epoch. It counts only if the node
// made it with the disk that the committed ring names.
func (d *planner) findRangeReport(id ring.NodeID, epoch uint64) (wire.RangeReport, bool) {
	observed, committed := d.getObservation(id), d.base.Ring.FindNode(id)
	if !observed.IsReporting || committed == nil || committed.DiskID != observed.Report.DiskID {
		return wire.RangeReport{}, false
	}
	return FindRangeReport(&observed.Report, epoch)
}

// FindRangeReport returns the part of report for a range epoch.
func FindRangeReport(report *wire.NodeReport, epoch uint64) (wire.RangeReport, bool) {
	for _, candidate := range report.Ranges {
		if candidate.Epoch == epoch {
			return candidate, true
		}
	}
	return wire.RangeReport{}, false
}

func (d *planner) updateMember(id ring.NodeID, update func(*Member)) {
	flags := d.Members[id]
	update(&flags)
	d.Members[id] = flags
}

func (d *planner) renewEpoch(current *ring.Range) {
	d.LastRangeEpoch++
	current.Epoch = d.LastRangeEpoch
}

func (d *planner) addJoiningNodes() {
	for _, observed := range slices.SortedFunc(slices.Values(d.inputs.Joining), func(a, b Observation) int { return cmp.Compare(a.Address, b.Address) }) {
		isMember := d.Ring.FindNodeByAddress(observed.Address) != nil || d.Ring.FindNodeByDisk(observed.Report.DiskID) != nil
		if !isMember && len(d.Ring.Nodes) < ring.MaxNodeCount {
			d.LastNodeID++
			d.inputs.Nodes[d.LastNodeID] = observed
			d.Ring.Nodes = append(d.Ring.Nodes, ring.Node{
				ID: d.LastNodeID, Address: observed.Address, Rack: observed.Rack, DiskID: observed.Report.DiskID,
			})
			// An earlier command was meant for another node at this address.
			d.Members[d.LastNodeID] = Member{MinTokenVersion: d.Ring.Version}
		}
	}
}

func (d *planner) updateNode(node *ring.Node) {
	observed := d.getObservation(node.ID)
	if !observed.IsReporting || d.hasOtherDisk(node) {
		if observed.IsSilent || observed.IsReporting {
			d.updateMember(node.ID, func(flags *Member) { flags.IsDown, flags.IsImpaired = true, false })
		}
		return
	}
	d.updateMember(node.ID, func(flags *Member) {
		isImpaired := d.impaired[node.ID]
		flags.IsDown, flags.IsImpaired, flags.IsReplaced = isImpaired, isImpaired, (isImpaired || observed.IsUnreachable) && flags.IsReplaced
	})
	if node.Address != observed.Address {
		d.moveNode(node, observed.Address)
	}
	if node.Rack != observed.Rack {
		node.Rack, d.needsPlan = observed.Rack, true
	}
}

// moveNode gives node its new address. A member that had that address gets the old one of node, which keeps
// the addresses distinct, and is right after an exchange. Its next report corrects it otherwise.
func (d *planner) moveNode(node *ring.Node, address string) {
	// An earlier command was meant for the node that had the address then.
	rejectEarlierCommands := func(flags *Member) { flags.MinTokenVersion = d.Ring.Version }
	if displaced := d.Ring.FindNodeByAddress(address); displaced != nil {
		displaced.Address = node.Address
		d.updateMember(displaced.ID, rejectEarlierCommands)
	}
	node.Address = address
	d.updateMember(node.ID, rejectEarlierCommands)
}

// updateTargets plans again if the planned nodes are not those in the targets, and
// splits ranges where the plan has a boundary.
func (d *planner) updateTargets() {
	arcs := d.Ring.GetTargetArcs()
	var candidates []ring.Candidate
	for _, node := range d.Ring.Nodes {
		flags := d.Members[node.ID]
		arc, hasArc := arcs[node.ID]
		d.needsPlan = d.needsPlan || hasArc != flags.isPlanned()
		if flags.isPlanned() {
			candidate := ring.Candidate{ID: node.ID, Rack: node.Rack, Arc: arc, IsFull: d.getObservation(node.ID).Report.IsFull()}
			if !hasArc && flags.PreviousArc.Length > 0 {
				candidate.Arc, candidate.IsReturning = flags.PreviousArc, true
			}
			candidates, flags.PreviousArc = append(candidates, candidate), ring.Arc{}
		} else if hasArc {
			flags.PreviousArc = arc
		}
		d.Members[node.ID] = flags
	}
	if d.needsPlan {
		d.needsPlan = false
		d.applyAssignments(ring.PlanAssignments(candidates))
	}
}

func (d *planner) applyAssignments(assignments []ring.Assignment) {
	var ranges []ring.Range
	for _, whole := range d.Ring.Ranges {
		for first := int(whole.First); first <= int(whole.Last); {
			for int(assignments[0].Last) < first {
				assignments = assignments[1:]
			}
			part := whole
			part.Span = ring.Span{First: ring.Slot(first), Last: min(whole.Last, assignments[0].Last)}
			part.Target = assignments[0].Nodes
			if part.Span != whole.Span {
				d.renewEpoch(&part)
			}
			ranges, first = append(ranges, part), int(part.Last)+1
		}
	}
	d.Ring.Ranges = ranges
}

// replaceExpiredNodes gives away the arcs of nodes that stayed silent, unless too many are silent or their rack is needed,
// and of those that a recovery has abandoned. It changes nothing if a disk or an index would fill.
func (d *planner) replaceExpiredNodes() {
	var abandoned, expired []ring.NodeID
	var nodeCount, silentCount int
	for _, node := range d.Ring.Nodes {
		flags, observed := d.Members[node.ID], d.getObservation(node.ID)
		if flags.IsReplaced {
			continue
		}
		if node.DiskID == ring.RetiredDiskID {
			if flags.isPlanned() && !d.hasOtherDisk(&node) {
				abandoned = append(abandoned, node.ID)
			}
			continue
		}
		nodeCount++
		if !observed.IsReporting || flags.IsImpaired {
			silentCount++
		}
		if flags.isPlanned() && flags.IsDown && observed.IsExpired && !flags.IsInMaintenance && !d.hasOtherDisk(&node) {
			expired = append(expired, node.ID)
		}
	}
	if ExceedsSilentLimit(silentCount, nodeCount) {
		expired = nil
	}
	if len(expired) > 0 {
		expired = d.ListReplaceableNodes(expired, abandoned)
	}
	if expired = append(abandoned, expired...); len(expired) == 0 || d.awaitsSizes() {
		return
	}
	d.planIfCapacityAllows(func() { d.replaceNodes(expired) })
}

// replaceUnreachableNodes gives away the arcs of running nodes that accept no connections, under the conditions
// of replaceExpiredNodes. They vote until their successors do. If many are unreachable, the likelier cause is the leader.
func (d *planner) replaceUnreachableNodes() {
	var expired []ring.NodeID
	unreachableCount := 0
	for _, node := range d.Ring.Nodes {
		observed := d.getObservation(node.ID)
		if !d.Members[node.ID].isPlanned() || observed.IsReporting && !observed.IsUnreachable {
			continue
		}
		if unreachableCount++; observed.IsReachabilityExpired && !d.Members[node.ID].IsInMaintenance {
			expired = append(expired, node.ID)
		}
	}
	if len(expired) > 0 && !ExceedsSilentLimit(unreachableCount, d.CountPlannedNodes()) && !d.awaitsSizes() {
		d.planIfCapacityAllows(func() { d.replaceNodes(d.ListReplaceableNodes(expired, nil)) })
	}
}

// ExceedsSilentLimit reports whether silentCount is over MaxSilentPercent of nodeCount.
func ExceedsSilentLimit(silentCount, nodeCount int) bool {
	return silentCount*100 > nodeCount*MaxSilentPercent
}

// replaceNodes replaces as many of ids as leaves enough planned nodes.
func (d *planner) replaceNodes(ids []ring.NodeID) {
	for _, id := range ids[:min(len(ids), d.CountPlannedNodes()-ring.ReplicaCount)] {
		d.updateMember(id, func(flags *Member) { flags.IsReplaced = true })
	}
	d.updateTargets()
}

// removeLeftNodes removes the leaving nodes that no range and no replica needs.
func (d *planner) removeLeftNodes() {
	if d.inputs.IsChangingMembership {
		return
	}
	d.Ring.Nodes = slices.DeleteFunc(d.Ring.Nodes, func(node ring.Node) bool {
		return d.Members[node.ID].IsLeaving && CountInvolvedSlots(d.Ring, node.ID) == 0 &&
			!slices.ContainsFunc(d.inputs.Replicas, func(replica Replica) bool { return replica.Node == node.ID })
	})
}

// CountInvolvedSlots returns the number of slots in which node id has any role.
func CountInvolvedSlots(current *ring.Ring, id ring.NodeID) (slotCount int) {
	for index := range current.Ranges {
		if slices.Contains(ListInvolvedNodes(&current.Ranges[index]), id) {
			slotCount += current.Ranges[index].CountSlots()
		}
	}
	return slotCount
}
