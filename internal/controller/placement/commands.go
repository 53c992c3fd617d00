package placement

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// applyCommand records an operator's intent. The leader adds the progress to the reply.
// Any attempt may be a delayed duplicate, which [wire.CommandToken] detects.
func (d *planner) applyCommand(command *wire.Command) wire.CommandReply {
	switch token := command.Token; {
	case command.Action == wire.ActionRecover:
		return d.applyRetirement(command.Recovery)
	case command.Action.IsRecovery():
		return d.applyHoldCommand(command)
	// A restart of the Raft group may lose the record of the tokens that were used.
	case token.RingVersion == 0 || ring.GetRecoveryNumber(token.RingVersion) != ring.GetRecoveryNumber(d.Ring.Version):
		d.hasIssuedToken = true
		return wire.CommandReply{Token: wire.CommandToken{RingVersion: d.Ring.Version}}
	default:
		return d.applyNodeCommand(command)
	}
}

func (d *planner) applyNodeCommand(command *wire.Command) wire.CommandReply {
	node, isLeave := d.Ring.FindNodeByAddress(command.Address), command.Action == wire.ActionLeave
	if node == nil && isLeave && slices.ContainsFunc(d.RemovedAddresses, func(removed string) bool { return ring.IsSameAddress(removed, command.Address) }) {
		return wire.CommandReply{IsDone: true}
	} else if node == nil {
		return wire.NewFailure(wire.StatusInvalid, "no node of the cluster advertises the address %q", command.Address)
	}
	current, isStart := d.Members[node.ID], command.Action == wire.ActionStartMaintenance
	// A refusal uses up the token too, so that a duplicate cannot succeed later.
	d.updateMember(node.ID, func(flags *Member) { flags.MinTokenVersion = max(flags.MinTokenVersion, command.Token.RingVersion+1) })
	switch {
	case isLeave && current.IsLeaving, !isLeave && current.IsInMaintenance == isStart:
	case isLeave && current.isPlanned() && d.CountPlannedNodes() <= ring.ReplicaCount:
		return newTooFewNodesFailure(command.Address)
	case command.Token.RingVersion < current.MinTokenVersion:
		return wire.NewFailure(wire.StatusInvalid, "node %s joined, or got another command, after this one began; see ringkv status", command.Address)
	case isLeave && current.isPlanned() && d.awaitsNeighborSizes(node.ID):
		// The client repeats the command, with the same token.
		d.Members[node.ID] = current
		return wire.NewFailure(wire.StatusUnavailable, "node %s cannot leave until its neighbors have reported the sizes of their ranges", command.Address)
	case isLeave && current.isPlanned():
		return d.applyLeave(node)
	case isLeave:
		// A node that is replaced already has no data to pass on.
		d.startLeaves(node.ID)
	default:
		d.updateMember(node.ID, func(flags *Member) {
			flags.IsInMaintenance, flags.IsQueued, flags.MayBeRequeued, flags.LeavesWith = isStart, isStart, false, 0
		})
	}
	return wire.CommandReply{IsDone: true}
}

// startQueuedMaintenance lets the queued nodes stop, one at a time where they share a range. Two that
// gave up their votes together would each wait for the other to serve that range. A later failure can bring that
// about, so each decision assigns again the turns of all that were not called safe: first to down nodes, and then to those that had one.
func (d *planner) startQueuedMaintenance() {
	var down, stopping, queued []ring.NodeID
	for _, node := range d.Ring.Nodes {
		switch flags := d.Members[node.ID]; {
		case flags.IsStopping() && slices.Contains(d.inputs.SafeNodes, node.ID):
			d.updateMember(node.ID, func(flags *Member) { flags.MayBeRequeued = false })
		case !flags.IsQueued && !flags.MayBeRequeued:
		case flags.IsDown:
			down = append(down, node.ID)
		case flags.IsQueued:
			queued = append(queued, node.ID)
		default:
			stopping = append(stopping, node.ID)
		}
	}
	candidates := slices.Concat(down, stopping, queued)
	for _, id := range candidates {
		d.updateMember(id, func(flags *Member) {
			flags.IsQueued, flags.MayBeRequeued = true, d.Ring.FormatVersion >= wire.FormatVersion5
		})
	}
	for _, id := range candidates {
		if d.FindStoppingNeighbor(id) == nil && d.FindStoppingController(id) == nil && d.FindBlockedPredecessor(id) == nil {
			d.updateMember(id, func(flags *Member) { flags.IsQueued = false })
		}
	}
}

// FindStoppingNeighbor returns a node in maintenance that a range needs back before node id can stop, or nil.
func (p *Placement) FindStoppingNeighbor(id ring.NodeID) *ring.Node {
	isStopping := func(other ring.NodeID) bool { return other != id && p.Members[other].IsStopping() }
	isStaying := func(other ring.NodeID) bool { return other != id && !p.Members[other].IsStopping() }
	for _, current := range p.Ring.Ranges {
		involved := ListInvolvedNodes(&current)
		if index := slices.IndexFunc(involved, isStopping); index >= 0 && slices.Contains(involved, id) &&
			len(FilterIDs(current.Voters, isStaying)) < ring.QuorumSize {
			return p.Ring.FindNode(involved[index])
		}
	}
	return nil
}

// FindStoppingController returns a node in maintenance that the controller's majority needs back before node id can stop, or nil.
func (p *Placement) FindStoppingController(id ring.NodeID) *ring.Node {
	voters := p.Ring.Controllers
	stopping := FilterIDs(voters, func(other ring.NodeID) bool { return other != id && p.Members[other].IsStopping() })
	staying := FilterIDs(voters, func(other ring.NodeID) bool {
		return other != id && !p.Members[other].IsStopping() && !p.Members[other].IsDown
	})
	if len(stopping) == 0 || !slices.Contains(voters, id) || len(staying) > len(voters)/2 {
		return nil
	}
	return p.Ring.FindNode(stopping[0])
}

// FindBlockedPredecessor returns a stopping node that keeps a vote because a node is down, if node id would do so too, or nil.
// The replacement of the down nodes may make the two neighbors.
func (p *Placement) FindBlockedPredecessor(id ring.NodeID) *ring.Node {
	isDown := func(other ring.NodeID) bool { return p.Members[other].IsDown }
	var predecessor *ring.Node
	isBlocked := false
	for _, current := range p.Ring.Ranges {
		if !slices.ContainsFunc(current.Target, isDown) {
			continue
		}
		if running := FilterIDs(current.Voters, func(voter ring.NodeID) bool { return !isDown(voter) }); len(running) <= ring.QuorumSize {
			for _, voter := range running {
				if isBlocked = isBlocked || voter == id; voter != id && p.Members[voter].IsStopping() {
					predecessor = p.Ring.FindNode(voter)
				}
			}
		}
	}
	if !isBlocked {
		return nil
	}
	return predecessor
}

// applyLeave takes node out of the plan if the others have the capacity. Dead nodes may fit only if they
// leave together, since each passes keys to the others. So a down node's leave that would fill another down node is deferred until that node's.
func (d *planner) applyLeave(node *ring.Node) wire.CommandReply {
	isDown, group := d.Members[node.ID].IsDown, []ring.NodeID{node.ID}
	for index := 0; index < len(group); index++ {
		for _, other := range d.Ring.Nodes {
			if flags := d.Members[other.ID]; flags.LeavesWith == group[index] && flags.isPlanned() && other.ID != node.ID {
				group = append(group, other.ID)
			}
		}
	}
	var overfilled *ring.Node
	if d.CountPlannedNodes()-len(group) >= ring.ReplicaCount {
		if overfilled = d.planIfCapacityAllows(func() { d.startLeaves(group...) }); overfilled == nil {
			return wire.CommandReply{IsDone: true}
		}
	}
	switch {
	case len(group) > 1 && d.planIfCapacityAllows(func() { d.startLeaves(node.ID) }) == nil:
		return wire.CommandReply{IsDone: true}
	case overfilled == nil:
		return newTooFewNodesFailure(node.Address)
	case isDown && d.Members[overfilled.ID].IsDown:
		d.updateMember(node.ID, func(flags *Member) { flags.LeavesWith = overfilled.ID })
		return wire.NewFailure(wire.StatusInvalid, "node %s cannot leave alone: its keys would fill the disk or the index of node %s, which is down too; "+
			"run ringkv leave %[2]s to remove them together, or first add a node in their rack", node.Address, overfilled.Address)
	default:
		return wire.NewFailure(wire.StatusInvalid, "node %s cannot leave: its keys would fill the disk or the index of node %s; add a node first",
			node.Address, overfilled.Address)
	}
}

// cancelDeferredLeaves clears LeavesWith where either node has returned.
func (d *planner) cancelDeferredLeaves() {
	for id, flags := range d.Members {
		if !flags.IsDown || !d.Members[flags.LeavesWith].IsDown {
			flags.LeavesWith = 0
			d.Members[id] = flags
		}
	}
}

func (d *planner) startLeaves(ids ...ring.NodeID) {
	for _, id := range ids {
		d.updateMember(id, func(flags *Member) {
			flags.IsLeaving, flags.IsInMaintenance, flags.IsQueued, flags.MayBeRequeued, flags.LeavesWith = true, false, false, false, 0
		})
	}
}

func newTooFewNodesFailure(address string) wire.CommandReply {
	return wire.NewFailure(wire.StatusInvalid, "node %s cannot leave: fewer than %d nodes would remain; add a node first", address, ring.ReplicaCount)
}
