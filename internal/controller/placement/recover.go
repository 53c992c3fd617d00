package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Recovery is a recover command that took effect. A duplicate gets the same reply.
type Recovery struct {
	TokenVersion uint64 `json:"TokenVersion"`
	// TokenNonce is that of the leaderless token with which the Raft group was restarted from the node at RestartAddress, or zero.
	TokenNonce         uint64                `json:"TokenNonce,omitempty"`
	RestartAddress     string                `json:"RestartAddress,omitempty"`
	Ranges             []wire.RecoveredRange `json:"Ranges"`
	AbandonedAddresses []string              `json:"AbandonedAddresses,omitempty"`
	LosesWriters       bool                  `json:"LosesWriters,omitempty"`
	// ReplacedDiskAddresses is as in wire.CommandReply.
	ReplacedDiskAddresses []string `json:"ReplacedDiskAddresses,omitempty"`
}

// HasUsedToken reports whether r is the result of the command with token.
func (r *Recovery) HasUsedToken(token wire.CommandToken) bool {
	if token.IsLeaderless {
		return token.Nonce != 0 && token.Nonce == r.TokenNonce
	}
	return token.RingVersion != 0 && token.RingVersion == r.TokenVersion
}

// BuildReply returns the reply that reports r.
func (r *Recovery) BuildReply() wire.CommandReply {
	return wire.CommandReply{
		IsDone: true, IsApplied: r.TokenVersion != 0, Recovered: r.Ranges, RestartAddress: r.RestartAddress, AbandonedAddresses: r.AbandonedAddresses,
		LosesWriters: r.LosesWriters, ReplacedDiskAddresses: r.ReplacedDiskAddresses,
	}
}

// AbandonedDiskID is what the ring has for a node whose disk a recovery has abandoned. The ID of a disk is odd.
const AbandonedDiskID uint64 = 2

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

// DecideRestart returns the first placement of a new Raft group on node first, and the reply to command. The placement
// is nil after a failure. newest is the newest ring that any node has, and observations holds the members that answer.
// It abandons the disks of all others, since they may have gone on under a leader of their own.
func DecideRestart(current *Placement, newest *ring.Ring, first ring.NodeID, observations map[ring.NodeID]Observation, command *wire.Command) (*Placement, wire.CommandReply) {
	restarted := current.restartGroup(newest, first)
	inputs := &Inputs{Nodes: map[ring.NodeID]Observation{}}
	var silentNodes []ring.NodeID
	for _, node := range restarted.Ring.Nodes {
		if inputs.Nodes[node.ID] = observations[node.ID]; !observations[node.ID].IsReporting {
			inputs.Nodes[node.ID], silentNodes = Observation{IsSilent: true}, append(silentNodes, node.ID)
		}
	}
	if !inputs.Nodes[first].IsReporting {
		return nil, wire.NewFailure(wire.StatusUnavailable, "node %d, which has the newest controller replica, is not in the newest ring: stop it, and run the command again", first)
	}
	d := newDraft(restarted, inputs)
	for index := range d.Ring.Nodes {
		d.updateNode(&d.Ring.Nodes[index])
	}
	recovery, failure := d.recoverRanges(silentNodes, command.RunningNodes)
	if failure != nil {
		return nil, *failure
	}
	recovery.ReplacedDiskAddresses = d.listReplacedDisks(restarted.Ring)
	if recovery.RestartAddress = d.Ring.FindNode(first).Address; command.IsDryRun {
		return nil, recovery.BuildReply()
	}
	recovery.TokenVersion, recovery.TokenNonce = restarted.Ring.Version, command.Token.Nonce
	d.LastRecovery = recovery
	next, err := restarted.ApplyChange(d.computeChange())
	if err != nil {
		return nil, wire.NewFailure(wire.StatusUnavailable, "invalid ring change: %v", err)
	}
	return next, recovery.BuildReply()
}

// applyRecovery tries the recovery on a copy of d first, so that a refusal changes nothing.
func (d *draft) applyRecovery(command *wire.Command) wire.CommandReply {
	if !command.IsDryRun && command.Token.RingVersion < d.LastRecovery.TokenVersion {
		return wire.NewFailure(wire.StatusInvalid, "a later recover command has superseded this one; see ringkv status")
	}
	recovery, failure := newDraft(&d.Placement, d.inputs).recoverRanges(nil, command.RunningNodes)
	if failure != nil {
		return *failure
	}
	if !command.IsDryRun {
		recovery, _ = d.recoverRanges(nil, command.RunningNodes)
		recovery.TokenVersion = command.Token.RingVersion
		d.LastRecovery = recovery
	}
	return recovery.BuildReply()
}

// recoverRanges restarts each range without a quorum from its live nodes, and replaces the down nodes of every range that has no quorum with space.
// It abandons the disks of abandoned, and of the down nodes that hold a restarted range. It fails, with d undefined, if one is in runningNodes.
func (d *draft) recoverRanges(abandoned, runningNodes []ring.NodeID) (recovery Recovery, failure *wire.CommandReply) {
	for _, node := range d.Ring.Nodes {
		if d.getHealth(node.ID) == healthUnknown {
			return recovery, new(wire.NewFailure(wire.StatusUnavailable, "waiting to see whether node %s is down", node.Address))
		}
	}
	before := &ring.Ring{Nodes: slices.Clone(d.Ring.Nodes), Ranges: slices.Clone(d.Ring.Ranges)}
	d.admitDisks(true)
	var liveNodes []ring.NodeID
	for _, node := range d.Ring.Nodes {
		if d.getHealth(node.ID).isLive() {
			liveNodes = append(liveNodes, node.ID)
		}
	}
	if len(liveNodes) == 0 {
		return recovery, new(wire.NewFailure(wire.StatusUnavailable, "no node reports to the controller"))
	}
	var lostNodes []ring.NodeID
	for index := range d.Ring.Ranges {
		current := &d.Ring.Ranges[index]
		old := &before.Ranges[index]
		isRestarted := d.needsRestart(current, old, before, abandoned)
		if isRestarted {
			recovered, hasIntactSource := d.restartRange(current, old, before, liveNodes)
			recovery.Ranges = append(recovery.Ranges, recovered)
			for _, node := range d.Ring.Nodes {
				// Without an intact source, a node that gave up the range long ago may have its best copy.
				if !d.mayBeRunning(node.ID) && (!hasIntactSource || slices.Contains(ListInvolvedNodes(old), node.ID)) {
					abandoned = addID(abandoned, node.ID)
				}
			}
		}
		liveVoters := d.listLiveNodes(slices.Concat(current.Voters, current.Previous))
		hasFullSource := isRestarted && slices.ContainsFunc(liveVoters, func(id ring.NodeID) bool { return d.getHealth(id) == healthFull })
		for _, id := range current.Target {
			if (len(liveVoters) < ring.QuorumSize || hasFullSource) && d.getHealth(id) == healthDown && d.Members[id].isPlanned() {
				lostNodes = addID(lostNodes, id)
			}
		}
	}
	for _, id := range abandoned {
		node := d.Ring.FindNode(id)
		if slices.Contains(runningNodes, id) {
			return recovery, new(wire.NewFailure(wire.StatusInvalid, "node %s is not lost: it runs with its data directory and answers this command, "+
				"but not the node that would recover without it; repair the network between the nodes", node.Address))
		}
		node.DiskID, recovery.AbandonedAddresses = AbandonedDiskID, append(recovery.AbandonedAddresses, node.Address)
	}
	d.replaceNodes(lostNodes)
	if len(recovery.Ranges) > 0 {
		d.Ring.Incarnation++
		recovery.ReplacedDiskAddresses = d.listReplacedDisks(before)
	}
	return recovery, nil
}

// needsRestart reports whether a recovery must restart current, which was old in the ring before until the recovery admitted new disks.
func (d *draft) needsRestart(current, old *ring.Range, before *ring.Ring, abandoned []ring.NodeID) bool {
	isIntact := func(id ring.NodeID) bool { return d.mayBeRunning(id) && !d.isRolledBack(id, old, before) }
	if HasLostQuorum(current, isIntact) || d.isBlockedByUnreadableKey(current) {
		return true
	}
	// One of two voters has every write unless it was restored from a copy, which only the disk of the other could rule out.
	intact := FilterIDs(current.Voters, isIntact)
	return len(old.Previous) == 0 && len(intact) == 1 && d.isDiskUnverified(intact[0], old) && slices.ContainsFunc(old.Voters, func(id ring.NodeID) bool {
		return slices.Contains(abandoned, id) || !current.HasVoter(id)
	})
}

// listReplacedDisks returns the addresses of the nodes that run without their disk of before. It cannot return to a new incarnation.
func (d *draft) listReplacedDisks(before *ring.Ring) (addresses []string) {
	for _, node := range before.Nodes {
		if d.hasOtherDisk(&node) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (d *draft) mayBeRunning(id ring.NodeID) bool { return d.Members[id].MayBeRunning() }

// isBlockedByUnreadableKey reports whether one of the two voters of current is down, and the other reports
// a value that it cannot give to a learner. Only a sole voter may delete that key.
func (d *draft) isBlockedByUnreadableKey(current *ring.Range) bool {
	running := FilterIDs(current.Voters, d.mayBeRunning)
	return len(current.Voters) == ring.QuorumSize && !current.IsChanging() && len(running) == 1 &&
		d.getObservation(running[0]).Report.Usage.UnreadableKeyCount > 0
}

// restartRange gives current to the running nodes with the best copies. It was old, in the ring before, until the recovery admitted new disks.
func (d *draft) restartRange(current, old *ring.Range, before *ring.Ring, liveNodes []ring.NodeID) (recovered wire.RecoveredRange, hasIntactSource bool) {
	incoming, _ := old.FindSwap()
	var voters []ring.NodeID
	for _, id := range slices.Concat(removeID(old.Voters, incoming), old.Previous, old.Voters) {
		if d.mayBeRunning(id) && before.IsAdmitted(id, d.Ring.FindNode(id).DiskID) && !d.isRolledBack(id, old, before) && len(voters) < ring.QuorumSize {
			voters = addID(voters, id)
		}
	}
	loss := "the last writes, if only the lost voters had saved them"
	if hasIntactSource = len(voters) > 0; !hasIntactSource {
		var omitted []ring.NodeID
		voters, omitted = d.chooseIncompleteCopies(old, before)
		loss = "every write that this incomplete or outdated copy lacks; deleted keys may reappear"
		for _, id := range omitted {
			loss += "; the copy on " + d.Ring.FindNode(id).Address + " is discarded, although it may have some of those writes"
		}
	} else if !slices.ContainsFunc(voters, func(id ring.NodeID) bool { return !d.isDiskUnverified(id, old) }) {
		loss += "; this data directory is unverified, so if it was restored from a copy, also every write and delete since that copy"
	}
	if len(voters) == 0 {
		voters, loss = slices.Concat(d.listLiveNodes(slices.Concat(old.Learners, old.Voters, old.Previous, old.Target)), liveNodes)[:1:1], "every key: no live node holds the range"
	}
	current.Voters, current.Previous, current.Joining = voters, nil, 0
	current.Learners = FilterIDs(current.Learners, func(id ring.NodeID) bool { return !current.HasVoter(id) })
	recovered = wire.RecoveredRange{FirstSlot: current.First, LastSlot: current.Last, Source: d.Ring.FindNode(voters[0]).Address, Loss: loss}
	if len(voters) == ring.QuorumSize {
		// Each may hold a write that the other lacks, so they pull each other as after a removal.
		current.Previous = voters
		recovered.Source += " and " + d.Ring.FindNode(voters[1]).Address
	}
	d.renewEpoch(current)
	return recovered, hasIntactSource
}

// estimateCopyBytes returns the size of node id's copy of old, which is a range of before that involves it.
func (d *draft) estimateCopyBytes(id ring.NodeID, old *ring.Range, before *ring.Ring) float64 {
	report := d.getObservation(id).Report
	if exact, exists := FindRangeReport(&report, old.Epoch); exists {
		return float64(exact.StoredBytes)
	}
	// A node with another disk or ring reports only its whole store.
	slotCount := 0
	for index := range before.Ranges {
		if slices.Contains(ListInvolvedNodes(&before.Ranges[index]), id) {
			slotCount += before.Ranges[index].CountSlots()
		}
	}
	return float64(report.StoredBytes) * float64(old.CountSlots()) / float64(slotCount)
}
