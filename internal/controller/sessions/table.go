// Package sessions holds what a controller leader knows of each node: its session, its last heartbeat and whether it accepts connections.
// It decides whose heartbeats count, and answers them with the ring.
package sessions

import (
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// nodeKey is the ID of a member, or else the address of a node that asks to join.
type nodeKey struct {
	id             ring.NodeID
	joiningAddress string
}

// Config holds the dependencies of a Table.
type Config struct {
	*env.Config
	Term      *raft.Term
	Caller    *rpc.Caller
	Identity  *identity.Identity
	Addresses *identity.AddressBook
	// ScheduleDecision follows every report that may change the placement.
	ScheduleDecision func()
	// HandleAnswer follows each answer to RequestReports, and the end of each session.
	HandleAnswer func()
}

// Table holds the members, the nodes that ask to join, and their sessions, for one term.
type Table struct {
	config      *Config
	term        *raft.Term
	detector    *health.FailureDetector
	nodes       map[nodeKey]*Node
	sessions    map[eventloop.Connection]*session
	lastSession uint64
	// lastProbe numbers the calls of RequestReports. A heartbeat that repeats it was sent after the last call.
	lastProbe    uint64
	awaitedNodes map[ring.NodeID]bool
	// retiredSenders has the disk ID of each address from which a directory that a recovery has given up has sent a heartbeat during the hold.
	retiredSenders map[string]uint64
	// ringTransfers is not the announcer's window, so that the transfers of a mass join do not keep a node from finding the leader.
	ringTransfers *rpc.Window
	announcer     *announcer
	prober        *addressProber
	positions     *positionRecorder
}

// NewTable returns an empty table. Start must follow.
func NewTable(config Config) *Table {
	t := &Table{
		config: &config, term: config.Term, detector: health.NewFailureDetector(config.Config, config.Term.IsAfterFullRestart()),
		nodes: map[nodeKey]*Node{}, sessions: map[eventloop.Connection]*session{}, ringTransfers: rpc.NewWindow(config.Config),
		retiredSenders: map[string]uint64{},
	}
	t.announcer = &announcer{config: t.config, term: t.term, table: t, window: rpc.NewWindow(config.Config), retiredWindow: rpc.NewWindow(config.Config)}
	t.prober = &addressProber{config: t.config, term: t.term, table: t, window: rpc.NewWindow(config.Config)}
	t.positions = &positionRecorder{term: t.term, table: t}
	return t
}

// Start adds the members with their replicated positions and outages, and announces the leader to each.
func (t *Table) Start() {
	for _, member := range t.term.GetRing().Nodes {
		node := t.ensureNode(nodeKey{id: member.ID})
		node.position, node.health = t.term.GetState().Positions[member.ID], t.detector.NewNode(t.term.GetState().Outages[member.ID])
		t.announcer.announceTo(node)
	}
	t.announcer.finishFirstRound()
}

// Stop ends the sessions. The nodes then send their commands to the next leader.
func (t *Table) Stop() {
	for _, open := range slices.SortedFunc(maps.Values(t.sessions), compareSessions) {
		open.connection.Send(&wire.Redirect{})
	}
}

// FindNode returns the member id, or nil. Every member of the applied ring has a Node.
func (t *Table) FindNode(id ring.NodeID) *Node { return t.nodes[nodeKey{id: id}] }

// ListJoiningNodes returns the nodes that ask to join and are reporting, in no particular order.
func (t *Table) ListJoiningNodes() (joining []*Node) {
	for _, node := range t.nodes {
		if node.id == 0 && node.IsReporting() {
			joining = append(joining, node)
		}
	}
	return joining
}

// FindAdmittedReport returns the recent report of the member id, if it is from its admitted disk, or nil.
func (t *Table) FindAdmittedReport(id ring.NodeID) *wire.NodeReport {
	if node := t.FindNode(id); node != nil && node.IsReporting() && node.IsAdmitted() {
		return &node.session.heartbeat.Report
	}
	return nil
}

func (t *Table) ensureNode(key nodeKey) *Node {
	if t.nodes[key] == nil {
		t.nodes[key] = &Node{nodeKey: key, table: t, health: t.detector.NewNode(replicated.Outage{})}
	}
	return t.nodes[key]
}

// UpdateLiveness runs at each tick, and reports whether the liveness of a node has changed. It removes the nodes that asked to join and then timed out.
func (t *Table) UpdateLiveness() (hasChanged bool) {
	if !t.HasAnnouncedToAll() {
		t.detector.ExtendGrace(2 * t.config.DemoteAfter)
	}
	t.endOutages()
	maps.DeleteFunc(t.nodes, func(_ nodeKey, node *Node) bool {
		return node.id == 0 && node.session == nil && t.detector.HasTimedOut(node.health)
	})
	if invariant.IsEnabled {
		t.checkInvariants()
	}
	return t.detector.UpdateLiveness(t.term.GetPlacement(), func(yield func(ring.NodeID, *health.Node) bool) {
		for _, node := range t.nodes {
			if !yield(node.id, node.health) {
				return
			}
		}
	})
}

func (t *Table) checkInvariants() {
	for _, member := range t.term.GetRing().Nodes {
		invariant.Check(t.FindNode(member.ID) != nil, "member %d has no entry in the table", member.ID)
	}
	for key, node := range t.nodes {
		invariant.Check(node.nodeKey == key && (key.id == 0 || t.term.GetRing().FindNode(key.id) != nil), "node %+v is stored as %+v, or is no member", node.nodeKey, key)
		open := node.session
		invariant.Check(open == nil || open.node == node && t.sessions[open.connection] == open && open.number == node.lastSession, "node %+v has a session that is not its last open one", key)
	}
}

// endOutages restarts the timers of the members that can vote.
func (t *Table) endOutages() {
	// A full node may free a little space now and then, and never catch up.
	isAwaited := map[ring.NodeID]bool{}
	for index := range t.term.GetRing().Ranges {
		if current := &t.term.GetRing().Ranges[index]; len(current.Voters) < ring.ReplicaCount {
			for _, id := range current.Target {
				isAwaited[id] = isAwaited[id] || !current.HasVoter(id)
			}
		}
	}
	for _, member := range t.term.GetRing().Nodes {
		node := t.FindNode(member.ID)
		if node.IsReporting() && node.IsAdmitted() && !t.term.GetPlacement().Members[member.ID].IsImpaired {
			t.detector.EndOutage(node.health, !node.session.heartbeat.Report.IsDiskFull && !isAwaited[member.ID])
		}
	}
}

// HandleRingChange sends a new ring at once to the nodes that it concerns. The others
// get it with their next heartbeat, so a change costs a node the same in any cluster.
func (t *Table) HandleRingChange(previous *ring.Ring, delta *ring.Delta) {
	var concerned []ring.NodeID
	for _, node := range delta.Nodes {
		if joining := t.nodes[nodeKey{joiningAddress: node.Address}]; joining != nil && previous.FindNode(node.ID) == nil {
			delete(t.nodes, joining.nodeKey)
			joining.nodeKey = nodeKey{id: node.ID}
			t.nodes[joining.nodeKey] = joining
		}
		t.ensureNode(nodeKey{id: node.ID})
		concerned = append(concerned, node.ID)
		if old := previous.FindNode(node.ID); old == nil || *old != node {
			t.config.Logger.Info("node changed", "id", node.ID, "address", node.Address, "state", node.State,
				"is_impaired", t.term.GetPlacement().Members[node.ID].IsImpaired, "has_new_disk", old == nil || old.DiskID != node.DiskID)
		}
	}
	for _, id := range delta.RemovedNodes {
		t.config.Logger.Info("node left", "id", id, "address", previous.FindNode(id).Address)
		if open := t.FindNode(id).session; open != nil {
			t.rejectSession(open, &wire.Redirect{IsRemoved: true, RingVersion: delta.Version})
		}
		delete(t.nodes, nodeKey{id: id})
	}
	for index := range delta.Ranges {
		changed := &delta.Ranges[index]
		concerned = append(append(concerned, placement.ListInvolvedNodes(changed)...), placement.ListInvolvedNodes(previous.FindRange(changed.First))...)
	}
	slices.Sort(concerned)
	for _, node := range t.term.GetRing().Nodes {
		_, isConcerned := slices.BinarySearch(concerned, node.ID)
		if open := t.FindNode(node.ID).session; open != nil && (isConcerned || delta.Recovery != previous.Recovery || delta.Standby != previous.Standby) {
			t.positions.recordPosition(open)
			open.sendReply(false)
		}
	}
}

// RequestReports asks every reporting member for a heartbeat. Node.FindAnswer then returns only such heartbeats.
func (t *Table) RequestReports() {
	t.lastProbe++
	t.awaitedNodes = map[ring.NodeID]bool{}
	for _, member := range t.term.GetRing().Nodes {
		if node := t.FindNode(member.ID); node.IsReporting() {
			t.awaitedNodes[node.id] = true
			node.session.sendReply(true)
		}
	}
}

// IsAwaitingReports reports whether a node that RequestReports has asked may still answer.
func (t *Table) IsAwaitingReports() bool { return len(t.awaitedNodes) > 0 }

// HasAnnouncedToAll reports whether the first announcement to each member has started.
func (t *Table) HasAnnouncedToAll() bool { return t.announcer.hasAnnouncedToAll }

// Announce runs at each tick. It tells the silent members and the retired disks who leads.
func (t *Table) Announce() {
	t.announcer.announceToSilentMembers()
	t.announcer.probeRetiredDisks()
}

// SavePositions replicates the log positions that have changed, and then confirms the disks that wait.
func (t *Table) SavePositions() { t.positions.savePositions() }

// CollectLearnerPositions returns the positions of the nodes that change, which may be nil, makes voters.
// They commit with it, since no voter has pulled such a node, and only they expose a rollback to before its copy.
func (t *Table) CollectLearnerPositions(change *placement.Change) map[ring.NodeID]replicated.DiskPosition {
	if change == nil {
		return nil
	}
	positions := map[ring.NodeID]replicated.DiskPosition{}
	for _, changed := range change.Delta.Ranges {
		for _, id := range t.term.GetRing().FindRange(changed.First).Learners {
			if changed.HasVoter(id) {
				positions[id] = t.FindNode(id).position
			}
		}
	}
	return positions
}

// ObserveNodes sets Nodes and Joining of inputs. It runs once for each placement decision.
func (t *Table) ObserveNodes(inputs *placement.Inputs) {
	inputs.Nodes = make(map[ring.NodeID]placement.Observation, len(t.nodes))
	for key, node := range t.nodes {
		if observed := node.Observe(); key.id != 0 {
			if observed.IsReporting {
				observed.IsUnreachable, observed.IsReachabilityExpired = node.observeReachability()
			}
			inputs.Nodes[key.id] = observed
		} else if observed.IsReporting && node.IsReachable() {
			inputs.Joining = append(inputs.Joining, observed)
		}
	}
}

// FindSession implements writers.Leader.
func (t *Table) FindSession(id ring.NodeID) (connection eventloop.Connection, progress *writers.FenceProgress, isAdmitted bool) {
	if node := t.FindNode(id); node != nil && node.session != nil {
		return node.session.connection, &node.session.fences, node.IsAdmitted()
	}
	return nil, nil, false
}

// FindFenceProgress returns the progress of the session on connection, or nil.
func (t *Table) FindFenceProgress(connection eventloop.Connection) *writers.FenceProgress {
	if open := t.sessions[connection]; open != nil {
		return &open.fences
	}
	return nil
}
