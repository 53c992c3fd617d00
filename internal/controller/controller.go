// Package controller decides the ring, the voter sets and the writer epochs.
//
// A Controller runs in every node, where it joins the cluster, sends heartbeats
// and forwards commands. On five nodes, or three, it also runs a Raft replica,
// and on the Raft leader it detects failures and changes the ring. It is a
// deterministic state machine: all methods run on the loop.
package controller

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/formation"
	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/leader"
	"github.com/helmsgate/ringkv/internal/controller/leaderclient"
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
)

// legacyHistoryPrefix has the changes of writer names that release 0.4 stored on every node.
const legacyHistoryPrefix = "controller/writer-history/"

// Controller is one node's part of the control plane. It joins the modules, and passes each event to its owner.
type Controller struct {
	config       env.Config
	caller       *rpc.Caller
	identity     *identity.Identity
	addresses    *identity.AddressBook
	impairments  *health.ImpairmentDetector
	member       *raft.Member
	client       *leaderclient.Client
	fenceQueries *leaderclient.FenceQueries
	founder      *formation.Founder
	participant  *recovery.Participant
	coordinator  *recovery.Coordinator
	// writerMirror is nil before the first watch of writers.
	writerMirror  *writers.Mirror
	reconnections reconnections
	// standbyLag is what the followers of a standby have reported to this process.
	standbyLag standbylag.History

	// loadError is the failure to decode the identity or the seal, which the start reports.
	loadError error
	// referralCount counts the redirects since the last call of handleTimer.
	referralCount int
	startedAt     time.Duration
	isStarted     bool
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
	shared := &c.config
	forwardCommand := func(command wire.Command, done rpc.ReplyFunc) { c.client.ForwardCommand(command, done) }
	c.caller, c.identity = rpc.NewCaller(shared, localHandler{c}), identity.New(shared)
	c.addresses = identity.NewAddressBook(shared, c.caller, c.identity)
	c.impairments = health.NewImpairmentDetector(shared, c.caller, c.addresses, c.ReportNow)
	leaderConfig := &leader.Config{Config: shared, Caller: c.caller, Identity: c.identity, Addresses: c.addresses, GetStandbyLag: c.GetStandbyLag}
	c.member = raft.NewMember(raft.Config{
		Config: shared, Caller: c.caller, Identity: c.identity, Addresses: c.addresses, ReportNow: c.ReportNow, Fail: c.fail,
		StartLeader: func(term *raft.Term) raft.Leader { return leader.Start(leaderConfig, term) },
	})
	c.founder = formation.NewFounder(formation.Config{Config: shared, Caller: c.caller, Member: c.member, ForwardCommand: forwardCommand, Fail: c.fail})
	recoveryConfig := &recovery.Config{
		Config: shared, Caller: c.caller, Identity: c.identity, Addresses: c.addresses, Member: c.member,
		ForwardCommand: forwardCommand, EndSession: func() { c.client.EndSession() },
	}
	c.participant = recovery.NewParticipant(recoveryConfig)
	c.coordinator = recovery.NewCoordinator(recoveryConfig, c.participant)
	c.client = leaderclient.New(leaderclient.Config{
		Config: shared, Caller: c.caller, Identity: c.identity, Addresses: c.addresses, Member: c.member, Recovery: c.participant,
		GetReport: c.getReport, InvalidateDisk: c.invalidateDisk, Fail: c.fail,
	})
	c.fenceQueries = leaderclient.NewFenceQueries(c.client)
	c.reconnections = newReconnections(config.Host.GetRing(), c.startedAt)
	c.loadError = errors.Join(c.identity.Load(), c.participant.LoadSeal())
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
			c.client.Start()
			c.founder.CheckJoinAddresses()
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
		var replicas []placement.Replica
		if applied := c.member.GetState(); applied != nil {
			replicas = applied.Replicas
		}
		c.addresses.RefreshHints(c.client.IsLeaderless(), c.member.HasReplica(), placement.ListVotingNodes(replicas))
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
	c.participant.EnforceSeal()
	return nil
}

// Close stops all activity.
func (c *Controller) Close() {
	if c.caller.IsClosed() {
		return
	}
	c.caller.Close()
	c.client.Stop()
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
	if current.Standby.IsPromoted() {
		c.standbyLag = c.standbyLag.AddPromotion(c.config.Loop.Now())
	}
	if c.member.IsOlderThan(current.Version) {
		c.member.DiscardReplica()
	}
}

// ReportNow sends a heartbeat soon, if the state of the disk or of a link, or a range's epoch or
// IsCaughtUp has changed since the last one.
func (c *Controller) ReportNow() {
	if c.isStarted && !c.caller.IsClosed() {
		c.client.ScheduleReport()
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

// FindSelf returns this node's ID in current if its disk has diskID, or zero.
func (c *Controller) FindSelf(current *ring.Ring, diskID uint64) ring.NodeID {
	return c.identity.FindSelf(current, diskID)
}

// ResolveAddress returns the address at which node id runs, as far as this node knows, or "".
func (c *Controller) ResolveAddress(id ring.NodeID) string { return c.addresses.Resolve(id) }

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
func (c *Controller) HasBeenReached() bool { return c.client.HasBeenReached() }

// DescribeStop returns why a recovery has stopped the node, or "".
func (c *Controller) DescribeStop() string { return c.participant.DescribeStop() }

// GetAdmittedDiskID returns the ID under which a ring last admitted the node's data directory, or zero.
func (c *Controller) GetAdmittedDiskID() uint64 { return c.identity.GetAdmission().DiskID }

// CheckRing reports whether the host may adopt next, which is newer than its ring.
func (c *Controller) CheckRing(next *ring.Ring) bool { return c.participant.CheckRing(next) }

// IsFullyFenced reports whether the node has learned that no range can save a write of owner, which isFenced at this node or not.
func (c *Controller) IsFullyFenced(owner record.Writer, isFenced bool) bool {
	return c.fenceQueries.IsFullyFenced(owner, isFenced)
}
