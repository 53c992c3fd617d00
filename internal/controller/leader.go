package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// leader is what a replica does, and knows beyond the replicated state, in one term
// as the Raft leader.
type leader struct {
	controller *Controller
	term       *raft.Term
	config     *env.Config
	// nodes holds the members, and the nodes that ask to join.
	nodes       map[nodeKey]*nodeRecord
	sessions    map[eventloop.Connection]*session
	lastSession uint64
	// Two windows, so that the transfers of a mass join do not keep a node from finding the leader.
	announcements, ringTransfers *rpc.Window
	retiredDiskProbes            retiredDiskProbes
	addressProbes                *rpc.Window
	detector                     failureDetector
	lag                          *lagDetector
	writers                      *writers.Registry
	startedAt                    time.Duration
	requiredNodeProbedAt         time.Duration
	requiredNodeProbeCount       int
	// hasAnnouncedToAll means that the first announcement to each node has started.
	hasAnnouncedToAll bool

	// A decision is scheduled, then computed off the loop, then proposed. One runs at a time.
	needsDecision, isDeciding bool
	decidedAt                 time.Duration
	// nodesWithoutRoom is the result of the last placement.Decide.
	nodesWithoutRoom []ring.NodeID
	// commands wait for the next decision.
	commands []queuedCommand
	// removalStartedAt is keyed by range epoch.
	removalStartedAt map[uint64]time.Duration

	isSavingPositions, isSavingOutages, isSavingCapacities, isRaisingFormatVersion bool
	status                                                                         statusRounds
}

type queuedCommand struct {
	command wire.Command
	done    rpc.ReplyFunc
}

func newLeader(c *Controller, term *raft.Term) *leader {
	l := &leader{
		controller: c, term: term, config: &c.config, startedAt: c.config.Loop.Now(),
		nodes: map[nodeKey]*nodeRecord{}, sessions: map[eventloop.Connection]*session{},
	}
	l.config.Logger.Info("became the controller leader", "term", term.GetNumber(), "ring_version", l.term.GetRing().Version)
	l.announcements, l.ringTransfers = rpc.NewWindow(l.config), rpc.NewWindow(l.config)
	l.retiredDiskProbes.window = rpc.NewWindow(l.config)
	l.addressProbes = rpc.NewWindow(l.config)
	l.detector = newFailureDetector(l.config, term.IsAfterFullRestart())
	l.lag = newLagDetector(l.config, l.findAdmittedReport)
	if id := l.term.GetPlacement().FindLaggingNode(); id != 0 {
		l.lag.resumeDemotion(id, term.GetState().Outages[id].Demoted)
	}
	l.writers = newWriterRegistry(l)
	for _, node := range l.term.GetRing().Nodes {
		record := l.ensureRecord(nodeKey{id: node.ID})
		record.position = term.GetState().Positions[node.ID]
		record.resumeOutage(term.GetState().Outages[node.ID], l.startedAt)
		l.announceTo(record)
	}
	l.announcements.AddRequest(func(finish func()) {
		l.hasAnnouncedToAll = true
		finish()
	})
	return l
}

// stop ends the sessions. The nodes then send their commands to the next leader.
func (l *leader) Stop() {
	l.writers.Stop()
	for _, open := range slices.SortedFunc(maps.Values(l.sessions), compareSessions) {
		open.connection.Send(&wire.Redirect{})
	}
}

func (l *leader) getRecord(id ring.NodeID) *nodeRecord { return l.nodes[nodeKey{id: id}] }

func (l *leader) HandleApplied(change *replicated.Entry, previous *placement.Placement, reply wire.CommandReply, answerProposer func()) {
	if change.Placement != nil {
		l.handleRingChange(previous.Ring, &change.Placement.Delta)
	}
	if reply.Status == wire.StatusOK {
		l.writers.HandleChange(&change.Change)
	}
	if standby := l.term.GetRing().Standby; standby.Merge(l.term.GetState().Standby.Decided) != standby {
		l.scheduleDecision()
	}
	answerProposer()
	l.raiseFormatVersion()
}

// handleRingChange sends a new ring at once to the nodes that it concerns. The others
// get it with their next heartbeat, so a change costs a node the same in any cluster.
func (l *leader) handleRingChange(previous *ring.Ring, delta *ring.Delta) {
	var concerned []ring.NodeID
	for _, node := range delta.Nodes {
		if joining := l.nodes[nodeKey{joiningAddress: node.Address}]; joining != nil && previous.FindNode(node.ID) == nil {
			delete(l.nodes, joining.nodeKey)
			joining.nodeKey = nodeKey{id: node.ID}
			l.nodes[joining.nodeKey] = joining
		}
		l.ensureRecord(nodeKey{id: node.ID})
		concerned = append(concerned, node.ID)
		if old := previous.FindNode(node.ID); old == nil || *old != node {
			l.config.Logger.Info("node changed", "id", node.ID, "address", node.Address, "state", node.State,
				"is_impaired", l.term.GetPlacement().Members[node.ID].IsImpaired, "has_new_disk", old == nil || old.DiskID != node.DiskID)
		}
	}
	for _, id := range delta.RemovedNodes {
		l.config.Logger.Info("node left", "id", id, "address", previous.FindNode(id).Address)
		if open := l.getRecord(id).session; open != nil {
			l.rejectSession(open, &wire.Redirect{IsRemoved: true, RingVersion: delta.Version})
		}
		delete(l.nodes, nodeKey{id: id})
	}
	for index := range delta.Ranges {
		changed := &delta.Ranges[index]
		concerned = append(append(concerned, placement.ListInvolvedNodes(changed)...), placement.ListInvolvedNodes(previous.FindRange(changed.First))...)
	}
	slices.Sort(concerned)
	for _, node := range l.term.GetRing().Nodes {
		_, isConcerned := slices.BinarySearch(concerned, node.ID)
		if open := l.getRecord(node.ID).session; open != nil && (isConcerned || delta.Recovery != previous.Recovery || delta.Standby != previous.Standby) {
			l.recordPosition(open)
			l.sendReply(open, false)
		}
	}
	if previous.Recovery.IsHeld && !delta.Recovery.IsHeld {
		// The leases of the recovered names start now.
		l.writers.LoadNames()
	}
	l.scheduleDecision()
}

func (l *leader) HandleMembershipApplied() {
	l.scheduleDecision()
}

func (l *leader) HandleReplicaProgress() {
	if slices.ContainsFunc(l.term.GetState().Replicas, func(replica placement.Replica) bool { return replica.IsLearner }) {
		l.scheduleDecision()
	}
	l.checkStatusRound()
}

func (l *leader) HandleTick() {
	now := l.config.Loop.Now()
	if !l.hasAnnouncedToAll {
		l.detector.extendGrace(2 * l.config.DemoteAfter)
	}
	l.updateOutages()
	hasChanged := l.detector.updateLiveness(l.term.GetPlacement(), l.nodes)
	hasChanged = l.lag.updateFindings(l.term.GetPlacement()) || hasChanged
	for _, node := range l.term.GetRing().Nodes {
		if record := l.getRecord(node.ID); !l.detector.isReporting(record) && !record.isAnnouncing && now >= record.nextAnnouncementAt {
			l.announceTo(record)
		}
	}
	l.probeRetiredDisks()
	l.probeRequiredNode()
	l.savePositions()
	l.saveOutages()
	l.saveCapacities()
	l.writers.HandleTick()
	// The periodic decision covers what no event announces, such as freed disk space.
	if hasChanged || now-l.decidedAt >= l.config.DemoteAfter {
		l.scheduleDecision()
	}
}

// maxNodeVersionsPerHeartbeat limits the node count times the ring versions in one heartbeat
// interval. A version costs each client time in proportion to the node count, and a longer
// pause between decisions puts more steps into one version. journal/decisions/scale.md has the measurements.
const maxNodeVersionsPerHeartbeat = 10_000

// getVersionInterval returns the least time between two ring versions.
func (l *leader) getVersionInterval() time.Duration {
	return l.config.GetHeartbeatInterval() * time.Duration(len(l.term.GetRing().Nodes)) / maxNodeVersionsPerHeartbeat
}

// scheduleDecision starts a decision after a delay that lets related reports arrive.
func (l *leader) scheduleDecision() {
	l.needsDecision = true
	if !l.isDeciding {
		l.isDeciding = true
		l.config.Loop.After(max(l.config.GetHeartbeatInterval()/500, l.decidedAt+l.getVersionInterval()-l.config.Loop.Now()), l.startDecision)
	}
}

func (l *leader) startDecision() {
	if l.term.HasEnded() {
		return
	}
	l.needsDecision, l.decidedAt = false, l.config.Loop.Now()
	l.raiseFormatVersion()
	l.changeMembership()
	current, commands := l.term.GetPlacement(), l.commands
	inputs := l.collectInputs()
	l.commands = nil
	var change *placement.Change
	var replies []wire.CommandReply
	var nodesWithoutRoom []ring.NodeID
	var err error
	// A plan for 1,000 nodes takes tens of milliseconds, and this loop also serves data.
	l.config.Loop.RunBlocking(func() {
		if change, replies, nodesWithoutRoom = placement.Decide(current, inputs); change != nil {
			err = current.CheckChange(change)
		}
	}, func() {
		l.nodesWithoutRoom = nodesWithoutRoom
		switch {
		case l.term.HasEnded():
		case err != nil:
			// Committed, the change would stop every replica.
			l.config.Logger.Error("dropped an invalid ring change", "error", err)
			l.finishDecision(commands, replies, wire.NewFailure(wire.StatusUnavailable, "invalid ring change: %v", err))
		case change == nil && len(commands) == 0:
			l.finishDecision(nil, nil, wire.CommandReply{})
		default:
			l.term.Propose(replicated.Entry{Placement: change, Positions: l.collectLearnerPositions(change)}, func(result wire.CommandReply) {
				l.finishDecision(commands, replies, result)
			})
		}
	})
}

func (l *leader) finishDecision(commands []queuedCommand, replies []wire.CommandReply, result wire.CommandReply) {
	for index, queued := range commands {
		if result.Status != wire.StatusOK {
			replies[index] = result
		} else if replies[index].IsDone {
			l.addProgress(&queued.command, &replies[index])
		}
		queued.done(replies[index])
	}
	if l.isDeciding = false; l.needsDecision {
		l.scheduleDecision()
	}
}

func (l *leader) collectInputs() *placement.Inputs {
	inputs := &placement.Inputs{
		Nodes: make(map[ring.NodeID]placement.Observation, len(l.nodes)), Replicas: l.term.GetState().Replicas,
		StalledEpochs: map[uint64]bool{}, MaxCopiesPerNode: l.config.MaxCopiesPerNode,
		FormatVersion:        l.term.GetState().GetRingFormatVersion(),
		Standby:              l.term.GetState().Standby.Decided,
		IsChangingMembership: !l.term.IsMembershipSettled(), Capacities: maps.Clone(l.term.GetState().Capacities),
	}
	for _, queued := range l.commands {
		inputs.Commands = append(inputs.Commands, queued.command)
		if node := l.term.GetRing().FindNodeByAddress(queued.command.Address); queued.command.Action == wire.ActionStartMaintenance && node != nil &&
			l.term.GetPlacement().Members[node.ID].MayBeRequeued && l.findStopBlocker(node.ID) == "" {
			inputs.SafeNodes = append(inputs.SafeNodes, node.ID)
		}
	}
	for key, record := range l.nodes {
		if observed := l.detector.observeNode(record); key.id != 0 {
			if observed.IsReporting {
				observed.IsUnreachable, observed.IsReachabilityExpired = l.observeReachability(record)
			}
			inputs.Nodes[key.id] = observed
		} else if observed.IsReporting && record.session.isReachable {
			inputs.Joining = append(inputs.Joining, observed)
		}
	}
	// A controller replica of format version 4 would drop Member.IsLagging.
	if l.lag.updateFindings(l.term.GetPlacement()); l.term.GetState().FormatVersion >= wire.FormatVersion5 {
		inputs.Lag = l.lag.findings
	}
	now, startedAt := l.config.Loop.Now(), map[uint64]time.Duration{}
	for index := range l.term.GetRing().Ranges {
		if current := &l.term.GetRing().Ranges[index]; len(current.Previous) > 0 {
			startedAt[current.Epoch] = now
			if earlier, exists := l.removalStartedAt[current.Epoch]; exists {
				startedAt[current.Epoch], inputs.StalledEpochs[current.Epoch] = earlier, now-earlier > l.config.DemoteAfter
			}
		}
	}
	l.removalStartedAt = startedAt
	return inputs
}

func (l *leader) changeMembership() {
	l.term.SettleMembership(l.scheduleDecision)
	if !l.term.IsMembershipSettled() {
		return
	}
	switch step := placement.DecideMembership(l.term.GetPlacement(), l.observeReplicas(), l.listSpares()); {
	case step.NextLeader != 0:
		l.term.TransferLeadership(step.NextLeader)
	case step.Replica.ID != 0:
		if l.term.ProposeMembershipChange(step.Replica, step.IsRemoval) == nil {
			l.config.Logger.Info("changing the controller replicas", "address", l.term.GetRing().FindNode(step.Replica.Node).Address,
				"is_removal", step.IsRemoval, "is_learner", step.Replica.IsLearner)
		}
	}
}

// maxReplicaBacklog is how many entries a replica may lack and still be promoted or lead.
const maxReplicaBacklog = 64

func (l *leader) observeReplicas() (replicas []placement.ReplicaObservation) {
	for _, replica := range l.term.GetState().Replicas {
		record, matchIndex := l.getRecord(replica.Node), l.term.GetMatchIndex(replica.ID)
		isLeader, isReporting := replica.ID == l.term.GetReplicaID(), l.detector.isReporting(record)
		hasReplica := isReporting && record.session.heartbeat.ReplicaID == replica.ID
		// Until the ring admits the reported disk, the one with the replica may return.
		isLost := !isLeader && (isReporting && !hasReplica && l.isAdmitted(record.session) || l.term.GetRing().IsAdmitted(replica.Node, placement.RetiredDiskID))
		replicas = append(replicas, placement.ReplicaObservation{
			Replica: replica, IsLeader: isLeader, IsLive: isLeader || hasReplica && !record.session.heartbeat.Report.IsDiskStalled, IsLost: isLost,
			IsCaughtUp: matchIndex > 0 && matchIndex+maxReplicaBacklog >= l.term.GetAppliedIndex(),
			IsExpired:  record.liveness.isReplicaExpired,
		})
	}
	return replicas
}

func (l *leader) listSpares() (spares []placement.Replica) {
	for _, node := range l.term.GetRing().Nodes {
		record := l.getRecord(node.ID)
		if flags := l.term.GetPlacement().Members[node.ID]; node.State != ring.NodeUp && (!flags.IsInMaintenance || flags.IsDown) || flags.IsReplaced || !l.isIntact(record) || record.session.heartbeat.Report.IsFull() {
			continue
		}
		spare := placement.Replica{ID: record.session.heartbeat.ReplicaID, Node: node.ID}
		if spare.ID != 0 && !slices.ContainsFunc(l.term.GetState().Replicas, func(replica placement.Replica) bool { return replica.Node == spare.Node || replica.ID == spare.ID }) {
			spares = append(spares, spare)
		}
	}
	return spares
}
