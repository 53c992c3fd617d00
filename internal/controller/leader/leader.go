// Package leader is what a controller replica does in one term as the Raft leader: it turns reports and commands into entries.
package leader

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/sessions"
	"github.com/helmsgate/ringkv/internal/controller/status"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Config holds the dependencies of a Leader.
type Config struct {
	*env.Config
	Caller    *rpc.Caller
	Identity  *identity.Identity
	Addresses *identity.AddressBook
	// GetStandbyLag returns what the followers of a standby have reported to this node.
	GetStandbyLag func() time.Duration
}

// Leader joins the modules that run in one term, and passes each event to those that it concerns. It implements raft.Leader.
type Leader struct {
	config   *Config
	term     *raft.Term
	nodes    *sessions.Table
	lag      *health.LagDetector
	writers  *writers.Registry
	status   *status.Rounds
	blockers *status.Blockers
	planner  *planner
	group    *group
	recorder *recorder
	transfer *transferProber
}

// Start returns the leader of term, which has begun to announce itself.
func Start(config *Config, term *raft.Term) *Leader {
	config.Logger.Info("became the controller leader", "term", term.GetNumber(), "ring_version", term.GetRing().Version)
	l := &Leader{config: config, term: term}
	scheduleDecision := func() { l.planner.scheduleDecision() }
	l.nodes = sessions.NewTable(sessions.Config{
		Config: config.Config, Term: term, Caller: config.Caller, Identity: config.Identity, Addresses: config.Addresses,
		ScheduleDecision: scheduleDecision, HandleAnswer: func() { l.status.CheckProgress() },
	})
	l.lag = health.NewLagDetector(config.Config, l.nodes.FindAdmittedReport)
	for _, id := range term.GetPlacement().ListLaggingNodes() {
		l.lag.ResumeDemotion(term.GetRing(), id, term.GetState().Outages[id].Demoted)
	}
	statusConfig := &status.Config{
		Config: config.Config, Term: term, Identity: config.Identity, Nodes: l.nodes, Lag: l.lag, GetStandbyLag: config.GetStandbyLag,
		ListNodesWithoutRoom: func() []ring.NodeID { return l.planner.nodesWithoutRoom },
	}
	l.status, l.blockers = status.NewRounds(statusConfig), status.NewBlockers(statusConfig)
	l.group = &group{config: config, term: term, nodes: l.nodes, scheduleDecision: scheduleDecision}
	l.transfer = &transferProber{config: config, term: term, nodes: l.nodes, lag: l.lag, group: l.group, startedAt: config.Loop.Now()}
	l.recorder = &recorder{
		config: config, term: term, nodes: l.nodes, lag: l.lag, scheduleDecision: scheduleDecision,
		hasPendingFences: func() bool { return l.writers.HasPendingFences() },
	}
	l.planner = &planner{config: config, term: term, nodes: l.nodes, lag: l.lag, blockers: l.blockers, group: l.group, recorder: l.recorder}
	l.writers = writers.NewRegistry(writers.Config{
		Loop: config.Loop, Logger: config.Logger, HeartbeatInterval: config.GetHeartbeatInterval(), Table: &term.GetState().Table, Host: config.Host,
		Leader: writerLeader{config: config, term: term, nodes: l.nodes, planner: l.planner, queries: rpc.NewWindow(config.Config)},
	})
	l.nodes.Start()
	return l
}

// Stop implements raft.Leader.
func (l *Leader) Stop() {
	l.writers.Stop()
	l.nodes.Stop()
}

// GetSessions returns the receiver of the nodes' heartbeats.
func (l *Leader) GetSessions() *sessions.Table { return l.nodes }

// HandleFenceReply passes reply to the writer registry, if connection has a session.
func (l *Leader) HandleFenceReply(connection eventloop.Connection, reply *wire.FenceBatchReply) {
	if progress := l.nodes.FindFenceProgress(connection); progress != nil {
		l.writers.HandleFenceReply(progress, reply)
	}
}

// HandleApplied implements raft.Leader.
func (l *Leader) HandleApplied(change *replicated.Entry, previous *placement.Placement, reply wire.CommandReply, answerProposer func()) {
	if change.Placement != nil {
		l.nodes.HandleRingChange(previous.Ring, &change.Placement.Delta)
		if previous.Ring.Recovery.IsHeld && !change.Placement.Delta.Recovery.IsHeld {
			// The leases of the recovered names start now.
			l.writers.LoadNames()
		}
		l.planner.scheduleDecision()
	}
	if reply.Status == wire.StatusOK {
		l.writers.HandleChange(&change.Change)
	}
	if standby := l.term.GetRing().Standby; standby.Merge(l.term.GetState().Standby.Decided) != standby {
		l.planner.scheduleDecision()
	}
	answerProposer()
	l.recorder.raiseFormatVersion()
}

// HandleMembershipApplied implements raft.Leader.
func (l *Leader) HandleMembershipApplied() { l.planner.scheduleDecision() }

// HandleReplicaProgress implements raft.Leader.
func (l *Leader) HandleReplicaProgress() {
	if slices.ContainsFunc(l.term.GetState().Replicas, func(replica placement.Replica) bool { return replica.IsLearner }) {
		l.planner.scheduleDecision()
	}
	l.status.CheckProgress()
}

// HandleTick implements raft.Leader.
func (l *Leader) HandleTick() {
	hasChanged := l.nodes.UpdateLiveness()
	hasChanged = l.lag.UpdateFindings(l.term.GetPlacement()) || hasChanged
	l.nodes.Announce()
	l.transfer.probeRequiredNode()
	l.nodes.SavePositions()
	l.recorder.saveOutages()
	l.recorder.saveCapacities()
	l.writers.HandleTick()
	l.planner.handleTick(hasChanged)
}

// GetLaggingAddress returns the address of the first node that is demoted as slow, or else of a learner that does not catch up, or "".
func (l *Leader) GetLaggingAddress() string {
	for _, id := range slices.Concat(l.term.GetPlacement().ListLaggingNodes(), l.lag.GetFindings().StalledLearners) {
		if node := l.term.GetRing().FindNode(id); node != nil {
			return node.Address
		}
	}
	return ""
}

// ListSpares returns the nodes that could take a controller replica.
func (l *Leader) ListSpares() []placement.Replica { return l.group.listSpares() }

// FindStopBlocker returns why stopping the node id would cost a quorum or a pause, or "".
func (l *Leader) FindStopBlocker(id ring.NodeID) string { return l.blockers.FindStopBlocker(id) }
