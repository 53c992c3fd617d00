// Package controller decides the ring, the voter sets and the writer epochs.
//
// A Controller runs in every node, where it joins the cluster, sends heartbeats
// and forwards commands. On five nodes, or three, it also runs a Raft replica,
// and on the Raft leader it detects failures and changes the ring. It is a
// deterministic state machine: all methods run on the loop.
package controller

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/leader"
	"github.com/helmsgate/ringkv/internal/controller/recovery"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// legacyHistoryPrefix has the changes of writer names that release 0.4 stored on every node.
const legacyHistoryPrefix = "controller/writer-history/"

// Controller is one node's part of the control plane.
type Controller struct {
	config   env.Config
	caller   *rpc.Caller
	identity *identity.Identity
	// loadError is the failure to decode identity or seal, which the start reports.
	loadError    error
	member       *raft.Member
	client       leaderClient
	commands     commandQueue
	fenceQueries fenceQueries
	// writerMirror is nil before the first watch of writers.
	writerMirror  *writers.Mirror
	addresses     *identity.AddressBook
	impairments   *health.ImpairmentDetector
	reconnections reconnections
	seal          seal
	// standbyLag is what the followers of a standby have reported to this process.
	standbyLag standbylag.History
	// isSealingSurvivors is set while a recovery waits for the answers to its seals.
	isSealingSurvivors bool
	// initSurvey is the last one that is incomplete, or nil.
	initSurvey *initSurvey
	// hasWaitedForInit means that a survey has lacked answers. surveyedToken is then the result of the last complete one.
	hasWaitedForInit bool
	surveyedToken    wire.CommandToken
	sighting         clusterSighting
	// referralCount counts the redirects since the last call of handleTimer.
	referralCount int

	startedAt time.Duration
	isStarted bool
}

// Stats describes the node's role in the control plane.
type Stats struct {
	// IsReplica means that the node runs a voting Raft replica.
	IsReplica, IsLeader bool
}

// New returns a Controller that starts in a later callback of the loop.
func New(config env.Config) *Controller {
	config.SetDefaults()
	c := &Controller{config: config, startedAt: config.Loop.Now()}
	c.caller, c.identity = rpc.NewCaller(&c.config, localHandler{c}), identity.New(&c.config)
	c.client = leaderClient{controller: c, config: &c.config}
	c.commands = commandQueue{controller: c, pending: map[uint64]*pendingCommand{}}
	c.fenceQueries = fenceQueries{fencedEpochs: map[string]uint64{}, queued: map[record.Writer]struct{}{}}
	c.addresses = identity.NewAddressBook(&c.config, c.caller, c.identity)
	c.impairments = health.NewImpairmentDetector(&c.config, c.caller, c.addresses, c.ReportNow)
	leaderConfig := &leader.Config{Config: &c.config, Caller: c.caller, Identity: c.identity, Addresses: c.addresses, GetStandbyLag: c.GetStandbyLag}
	c.member = raft.NewMember(raft.Config{
		Config: &c.config, Caller: c.caller, Identity: c.identity, Addresses: c.addresses, ReportNow: c.ReportNow, Fail: c.fail,
		StartLeader: func(term *raft.Term) raft.Leader { return leader.Start(leaderConfig, term) },
	})
	c.reconnections = newReconnections(config.Host.GetRing(), c.startedAt)
	c.loadError = errors.Join(c.identity.Load(), c.loadSeal())
	config.Loop.Defer(func() { c.ensureStarted() })
	return c
}

// ensureStarted loads the stored state once, and reports whether the controller is running.
func (c *Controller) ensureStarted() bool {
	if !c.isStarted && !c.caller.IsClosed() {
		c.isStarted = true
		if err := c.loadState(); err != nil {
			c.fail(err)
		} else {
			c.client.start()
			c.checkJoinAddresses()
			c.handleTimer()
		}
	}
	return !c.caller.IsClosed()
}

// handleTimer runs at the start, and then twice in each heartbeat interval.
func (c *Controller) handleTimer() {
	if !c.caller.IsClosed() {
		c.config.Loop.After(c.config.GetHeartbeatInterval()/2, c.handleTimer)
		c.referralCount = 0
		c.refreshAddresses()
		c.impairments.CheckNeighbors()
	}
}

func (c *Controller) loadState() error {
	if c.loadError != nil {
		return c.loadError
	}
	if expected, actual := c.config.ClusterID, c.member.GetClusterID(); expected != 0 && actual != 0 && actual != expected {
		return fmt.Errorf("%w: the data directory belongs to cluster %d, but --cluster-id is %d", env.ErrRefused, actual, expected)
	}
	env.DeleteMetadata(c.config.Store, legacyHistoryPrefix, func(string) bool { return true })
	c.identity.SetDiskID(c.config.Host.GetReport().DiskID)
	c.member.Load()
	if current := c.config.Host.GetRing(); current != nil {
		c.followRing(current)
	}
	if c.isSealed() {
		c.config.Logger.Warn("not serving", "cause", c.DescribeStop())
		c.freezeReplica()
	}
	return nil
}

// Close stops all activity.
func (c *Controller) Close() {
	if c.caller.IsClosed() {
		return
	}
	c.caller.Close()
	c.client.stop()
	c.member.Stop()
}

func (c *Controller) fail(cause error) {
	c.Close()
	c.config.Host.Fail(cause)
}

// GetStats returns the node's current role.
func (c *Controller) GetStats() Stats {
	return Stats{
		IsReplica: c.member.IsVoter(), IsLeader: c.getLeader() != nil,
	}
}

// AddRoutes makes router pass the control plane's messages to the controller.
func (c *Controller) AddRoutes(router *eventloop.Router) {
	router.AddRouteForAll(c.handleMessage, new(wire.Heartbeat), new(wire.NodeUsage), new(wire.DiskWaits), new(wire.RaftEnvelope),
		new(wire.ExtendedRaftEnvelope), new(wire.Inspect), new(wire.Locate),
		new(wire.ForwardedCommand), new(wire.Command), new(wire.OpenWriter), new(wire.FenceBatchReply))
}

// handleMessage handles a message on an accepted connection.
func (c *Controller) handleMessage(connection eventloop.Connection, message wire.Message) {
	if !c.ensureStarted() {
		return
	}
	switch message := message.(type) {
	case *wire.Heartbeat:
		c.recordSighting(message.ClusterID)
		if current, known := c.getLeader(), c.config.Host.GetRing(); current == nil && known != nil && recovery.IsOmittedSender(known, message) {
			connection.Send(recovery.NewRetiredRedirect(known))
		} else if current == nil {
			c.sendRedirect(connection)
		} else {
			current.GetSessions().HandleHeartbeat(connection, message)
		}
	case *wire.FenceBatchReply:
		if current := c.getLeader(); current != nil {
			current.HandleFenceReply(connection, message)
		}
	case *wire.NodeUsage:
		if current := c.getLeader(); current != nil {
			current.GetSessions().HandleUsage(connection, message)
		}
	case *wire.DiskWaits:
		if current := c.getLeader(); current != nil {
			current.GetSessions().HandleDiskWaits(connection, message)
		}
	case *wire.RaftEnvelope:
		c.recordSighting(message.ClusterID)
		c.handleEnvelope(connection, message)
	case *wire.ExtendedRaftEnvelope:
		c.recordSighting(message.ClusterID)
		c.handleEnvelope(connection, &message.RaftEnvelope)
	case *wire.Locate:
		c.recordSighting(message.ClusterID)
		c.addresses.HandleLocate(connection, message)
	case *wire.Inspect:
		c.handleInspect(connection, message)
	case *wire.ForwardedCommand:
		c.handleForwardedCommand(connection, message)
	case *wire.Command:
		c.runCommand(*message, func(reply wire.CommandReply) {
			reply.RequestID = message.RequestID
			connection.Send(&reply)
		})
	case *wire.OpenWriter:
		c.handleOpenWriter(connection, message)
	}
}

func (c *Controller) handleOpenWriter(connection eventloop.Connection, request *wire.OpenWriter) {
	c.runCommand(request.GetCommand(), func(reply wire.CommandReply) {
		connection.Send(&wire.OpenWriterReply{
			RequestID: request.RequestID, Status: reply.Status, Epoch: reply.Epoch, Adoptions: reply.Adoptions, NeedsConfirmation: reply.NeedsConfirmation,
		})
	})
}

// HandleClose removes the state of an accepted connection.
func (c *Controller) HandleClose(connection eventloop.Connection) {
	if current := c.getLeader(); current != nil {
		current.GetSessions().HandleClose(connection)
	}
}

// HandleRing must be called after each adoption of a ring.
func (c *Controller) HandleRing(current *ring.Ring) {
	c.reconnections.handleRing(current, c.config.Loop.Now())
	if c.isStarted && !c.caller.IsClosed() {
		c.followRing(current)
		c.ReportNow()
	}
}

func (c *Controller) followRing(current *ring.Ring) {
	c.identity.FollowRing(current)
	if c.member.IsOlderThan(current.Version) {
		c.member.DiscardReplica()
	}
}

// ReportNow sends a heartbeat soon, if the state of the disk or of a link, or a range's epoch or
// IsCaughtUp has changed since the last one.
func (c *Controller) ReportNow() {
	if c.isStarted && !c.caller.IsClosed() {
		c.client.scheduleReport()
	}
}

// getReport returns the host's report, and starts afresh if it has a new disk ID.
func (c *Controller) getReport() wire.NodeReport {
	report := c.config.Host.GetReport()
	c.impairments.AddFindings(&report)
	if c.identity.SetDiskID(report.DiskID) {
		c.member.DiscardReplica()
	}
	return report
}

func (c *Controller) invalidateDisk(cause error) {
	c.member.DiscardReplica()
	if c.identity.InvalidateDisk() {
		c.config.Host.InvalidateDisk(cause)
		c.ReportNow()
	}
}

// maxReferrals is to how many nodes this one names the leader in a heartbeat interval. The others back off.
// Without it, the nodes that have queued at a busy leader all move on to its successor, and depose that too.
const maxReferrals = 16

func (c *Controller) sendRedirect(connection eventloop.Connection) {
	redirect := &wire.Redirect{HasNoCluster: c.member.GetClusterID() == 0 && c.client.getLeaderAddress() == ""}
	if c.referralCount++; c.referralCount > maxReferrals/2 {
		connection.Send(redirect)
		return
	}
	redirect.LeaderAddress = cmp.Or(c.member.GetLeaderAddress(), c.client.getLeaderAddress())
	connection.Send(redirect)
}

func (c *Controller) handleInspect(connection eventloop.Connection, request *wire.Inspect) {
	if request.ProbedNode != 0 && c.config.Host.GetRing() != nil {
		c.handleProbeRequest(connection, request.ProbedNode)
		return
	}
	report := c.getReport()
	reply := &wire.InspectReply{
		Address: c.config.Address, Rack: c.config.Rack, ClusterID: c.member.GetClusterID(), DiskID: report.DiskID, Node: c.identity.GetNodeID(),
		ReplicaID: c.member.GetReplicaID(), RingVersion: c.config.GetRingVersion(),
		FormatVersion: connection.GetFormatVersion(), IsNewDisk: c.identity.GetAdmission().DiskID != report.DiskID,
		HasLeader: c.client.getLeaderAddress() != "",
		Padding:   rpc.ProbePadding[:min(len(request.Padding), rpc.PaddingBytes)],
	}
	if reply.ClusterID == 0 {
		reply.ExpectedClusterID, reply.Uptime = c.getExpectedClusterID(), c.config.Loop.Now()-c.startedAt
	}
	if c.member.IsVoter() {
		reply.AppliedIndex = c.member.GetAppliedIndex()
	}
	if reply.Wait = c.DescribeStop(); reply.Wait == "" {
		reply.Wait = c.member.DescribeWait()
	}
	if current := c.config.Host.GetRing(); current != nil {
		if request.NeedsRing && current.Version > request.RingVersion || request.LeaderAddress != "" && recovery.HasReplaced(current, request.RingVersion) {
			reply.Ring = current
		}
	}
	if request.Recovery != nil {
		reply.IsDiskFull, reply.IsIndexFull = report.IsDiskFull, report.IsIndexFull
		c.runRecoveryStep(request, func(result *wire.RecoveryReport) {
			reply.Recovery = result
			connection.Send(reply)
		})
		return
	}
	connection.Send(reply)
	if request.LeaderAddress != "" {
		c.client.handleAnnouncement(request)
	}
}

// handleEnvelope closes a connection that was meant for another replica, so that the sender resolves the address again.
func (c *Controller) handleEnvelope(connection eventloop.Connection, envelope *wire.RaftEnvelope) {
	if envelope.ClusterID != c.member.GetClusterID() || !c.addresses.RecordAddress(envelope.Sender) || envelope.To != c.member.GetReplicaID() {
		connection.Send(&wire.Refusal{
			Cause:  wire.RefusalWrongNode,
			Reason: fmt.Sprintf("node %s does not connect controller replica %x of cluster %d to replica %x", c.config.Address, envelope.From, envelope.ClusterID, envelope.To),
		})
		connection.Close()
		return
	}
	if c.member.IsDowngraded(connection) || c.isSealed() && !c.member.HasNewGroup() {
		return
	}
	if err := c.member.HandleEnvelope(envelope); err != nil {
		c.invalidateDisk(err)
	}
}

// localHandler receives the connections of a controller to its own node.
type localHandler struct{ controller *Controller }

func (h localHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	h.controller.handleMessage(connection, message)
}

func (h localHandler) HandleClose(connection eventloop.Connection, _ error) {
	h.controller.HandleClose(connection)
}

// FindSelf returns this node's ID in current if its disk has diskID, or zero.
func (c *Controller) FindSelf(current *ring.Ring, diskID uint64) ring.NodeID {
	return c.identity.FindSelf(current, diskID)
}

// ResolveAddress returns the address at which node id runs, as far as this node knows, or "".
func (c *Controller) ResolveAddress(id ring.NodeID) string { return c.addresses.Resolve(id) }

func (c *Controller) refreshAddresses() {
	var replicas []placement.Replica
	if applied := c.member.GetState(); applied != nil {
		replicas = applied.Replicas
	}
	isLeaderless := c.client.getLeaderAddress() == "" && c.config.Loop.Now()-c.client.leaderHeardAt > c.config.GetHeartbeatInterval()
	c.addresses.RefreshHints(isLeaderless, c.member.HasReplica(), placement.ListVotingNodes(replicas))
}

func (c *Controller) getLeader() *leader.Leader {
	current, _ := c.member.GetLeader().(*leader.Leader)
	return current
}

// GetLaggingAddress returns, on the leader, the address of the node that is demoted for lag, or else of a learner that does not catch up. Otherwise it returns "".
func (c *Controller) GetLaggingAddress() string {
	if current := c.getLeader(); current != nil {
		return current.GetLaggingAddress()
	}
	return ""
}

// HasBeenReached reports whether a leader has connected to this node's advertised address since the node started.
// For example, it is false while the leader's name server still has the IP address of the node's previous pod.
func (c *Controller) HasBeenReached() bool { return c.client.hasBeenReached }

// handleProbeRequest answers a wire.Inspect whose ProbedNode is id.
func (c *Controller) handleProbeRequest(connection eventloop.Connection, id ring.NodeID) {
	rpc.Call(c.caller, c.ResolveAddress(id), &wire.Inspect{Padding: rpc.ProbePadding}, c.config.DemoteAfter, func(probed *wire.InspectReply, err error) {
		reply := &wire.InspectReply{}
		if err == nil {
			reply.ProbedDiskID = probed.DiskID
		}
		connection.Send(reply)
	})
}
