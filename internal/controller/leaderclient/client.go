// Package leaderclient is a node's side of its session with the controller leader: heartbeats, rings and forwarded commands.
package leaderclient

import (
	"cmp"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/recovery"

	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/rpc"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxBackoffShift is the number of failed attempts after which the search for a
	// leader has slowed to one attempt for each heartbeat interval.
	maxBackoffShift = 7
	// maxSearchAttempts is about how many attempts all nodes together make in a heartbeat interval.
	// They lose their leader together, and a new one announces itself as fast as it can accept them.
	maxSearchAttempts = 128
	// assumedNodeCount is the size of the cluster that a node without a ring allows for.
	assumedNodeCount = 1024
	// maxSkippedAddresses is the most join addresses without a member that such a node passes, in one heartbeat interval, before it backs off.
	maxSkippedAddresses = 16
)

// Config holds the dependencies of a Client.
type Config struct {
	*env.Config
	Caller    *rpc.Caller
	Identity  *identity.Identity
	Addresses *identity.AddressBook
	Member    *raft.Member
	Recovery  *recovery.Participant
	// GetReport returns the report for a heartbeat.
	GetReport func() wire.NodeReport
	// InvalidateDisk takes the leader's evidence of a rollback.
	InvalidateDisk func(cause error)
	// Fail stops the node.
	Fail func(cause error)
}

// Client finds the leader, sends it heartbeats and adopts its rings.
type Client struct {
	config   *Config
	commands *commandQueue
	renewals *renewalQueue
	// link is nil between attempts.
	link        *leaderLink
	timer       eventloop.Timer
	heartbeatAt time.Duration

	attemptCount, failureCount int
	// skippedCount counts the attempts without a backoff since a member last answered.
	skippedCount int
	// leaderHeardAt is the time of the last reply from a leader, or of the start.
	leaderHeardAt     time.Duration
	confirmedDiskID   uint64
	isReportScheduled bool
	hasBeenReached    bool
}

// leaderLink is a connection to a node that may be the leader.
type leaderLink struct {
	leaderCandidate
	connection eventloop.Connection
	heardAt    time.Duration
	// session is zero until a leader has answered.
	session, probe  uint64
	checkedPosition record.Position
	lastSent        *wire.Heartbeat
	lastUsage       wire.NodeUsage
	// reachability describes the leader's advertised address, which counts as reachable until probes fail.
	reachability health.Reachability
}

type leaderCandidate struct {
	address string
	// isAuthoritative means that a join address or an announcement led here. Other
	// addresses come from the stored ring, and another cluster may have taken them.
	isAuthoritative bool
	// duplicateSince is when this leader first said that the node also runs at another address, or zero.
	duplicateSince time.Duration
}

// New returns a Client that has not started.
func New(config Config) *Client {
	c := &Client{config: &config}
	c.commands = &commandQueue{config: c.config, client: c, pending: map[uint64]*pendingCommand{}}
	c.renewals = &renewalQueue{config: c.config, client: c, sent: map[uint64]renewalBatch{}}
	c.renewals.task = eventloop.NewTask(config.Loop, c.renewals.sendBatch)
	return c
}

// ForwardCommand passes done the leader's reply to command, or a failure if no leader answers in time.
func (c *Client) ForwardCommand(command wire.Command, done rpc.ReplyFunc) {
	c.commands.forwardCommand(command, done)
}

// HasBeenReached reports whether a leader has connected to this node's advertised address since the node started.
func (c *Client) HasBeenReached() bool { return c.hasBeenReached }

// IsLeaderless reports whether the node has no session, and has heard no leader for a heartbeat interval.
func (c *Client) IsLeaderless() bool {
	return c.GetLeaderAddress() == "" && c.config.Loop.Now()-c.leaderHeardAt > c.config.GetHeartbeatInterval()
}

// EndSession drops the link, and after a backoff tries another candidate.
func (c *Client) EndSession() { c.retryLater(leaderCandidate{}, nil) }

// Start looks for the leader.
func (c *Client) Start() {
	c.leaderHeardAt = c.config.Loop.Now()
	// Nodes that start together divide themselves among the join addresses.
	c.attemptCount = c.config.Loop.Random().IntN(max(1, len(c.config.JoinAddresses)))
	c.connect(c.chooseCandidate())
}

// Stop closes the link, and starts no further attempt.
func (c *Client) Stop() {
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.link != nil {
		c.link.connection.Close()
		c.link = nil
		c.renewals.failBatches()
	}
}

// GetLeaderAddress returns the address of the leader with which the node has a session, or "".
func (c *Client) GetLeaderAddress() string {
	if c.link == nil || c.link.session == 0 {
		return ""
	}
	return c.link.address
}

// chooseCandidate goes through the join addresses, the controller replicas and one random node, in turn.
func (c *Client) chooseCandidate() leaderCandidate {
	var candidates []leaderCandidate
	for _, address := range c.config.JoinAddresses {
		candidates = append(candidates, leaderCandidate{address: address, isAuthoritative: true})
	}
	if current := c.config.Host.GetRing(); current != nil {
		for _, id := range current.Controllers {
			candidates = append(candidates, leaderCandidate{address: c.config.Addresses.Resolve(id)})
		}
		candidates = append(candidates, leaderCandidate{address: c.config.Addresses.Resolve(current.Nodes[c.config.Loop.Random().IntN(len(current.Nodes))].ID)})
	}
	if len(candidates) == 0 {
		return leaderCandidate{address: c.config.Address}
	}
	c.attemptCount++
	return candidates[(c.attemptCount-1)%len(candidates)]
}

func (c *Client) connect(candidate leaderCandidate) {
	c.Stop()
	link := &leaderLink{leaderCandidate: candidate, heardAt: c.config.Loop.Now()}
	link.reachability.RecordProbe(nil)
	link.connection = c.config.Caller.Dial(candidate.address, &eventloop.HandlerFuncs{
		OnMessage: c.handleMessage,
		OnClose: func(cause error) {
			if link.session != 0 {
				c.retryLater(leaderCandidate{address: link.address}, cause)
			} else {
				c.skipCandidate(cause)
			}
		},
	})
	c.link = link
	c.scheduleHeartbeat(link.heardAt + c.config.GetHeartbeatInterval())
	c.sendHeartbeat(false)
}

// retryLater drops the link, and after a backoff tries next, or else another candidate.
func (c *Client) retryLater(next leaderCandidate, cause error) {
	if c.link != nil && cause != nil && (c.link.session != 0 || c.failureCount == maxBackoffShift) {
		c.config.Logger.Info("looking for the controller leader", "last_address", c.link.address, "cause", cause)
	}
	c.Stop()
	delay := c.drawRetryDelay(next)
	c.failureCount++
	c.timer = c.config.Loop.After(delay, func() {
		if next.address == "" {
			next = c.chooseCandidate()
		}
		c.connect(next)
	})
}

// skipCandidate leaves an address at which no member runs. The backoff protects the members,
// so a node without a ring omits it for one pass through its join addresses.
func (c *Client) skipCandidate(cause error) {
	if c.config.Host.GetRing() != nil || c.skippedCount >= min(len(c.config.JoinAddresses)-1, maxSkippedAddresses) {
		c.retryLater(leaderCandidate{}, cause)
		return
	}
	c.Stop()
	c.skippedCount++
	c.timer = c.config.Loop.After(c.config.GetHeartbeatInterval()/maxSkippedAddresses, func() { c.connect(c.chooseCandidate()) })
}

func (c *Client) drawRetryDelay(next leaderCandidate) time.Duration {
	interval := c.config.GetHeartbeatInterval()
	initial, maximum := interval>>maxBackoffShift, interval
	switch current := c.config.Host.GetRing(); {
	case next.address != "":
	case current == nil:
		initial, maximum = interval, interval*assumedNodeCount/maxSearchAttempts
	default:
		initial = interval * time.Duration(len(current.Nodes)) / maxSearchAttempts
		maximum = max(interval, initial)
	}
	return eventloop.DrawBackoff(c.config.Loop, initial, maximum, c.failureCount)
}

func (c *Client) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.HeartbeatReply:
		c.handleReply(message)
	case *wire.Redirect:
		c.handleRedirect(message)
	case *wire.FenceBatch:
		connection := c.link.connection
		c.config.Host.FenceWriters(message.Fences)
		c.config.Store.Sync(func() { connection.Send(&wire.FenceBatchReply{Sequence: message.Sequence}) })
	case *wire.OpenFences:
		c.config.Host.HandleOpenFences(c.link.connection, message)
	case *wire.RenewLeasesReply:
		c.renewals.handleReply(message)
	case *wire.RenewalPoll:
		c.renewals.sendBatch()
		c.link.connection.Send(message)
	case *wire.ForwardedWriterReply:
		c.commands.finishCommand(message.Reply.RequestID, message.Reply)
	case *wire.ForwardedReply:
		c.commands.finishCommand(message.Reply.RequestID, message.Reply)
	}
}

// HandleAnnouncement connects to a leader that does not hear from this node.
func (c *Client) HandleAnnouncement(announcement *wire.Inspect) {
	// Another cluster may look for a node whose address this one has taken. Only a node that cannot
	// check its cluster in any other way takes that as a sign of a wrong data directory.
	clusterID := c.config.Member.GetClusterID()
	knowsCluster := c.confirmedDiskID != 0 || clusterID != 0 && len(c.config.ListOtherJoinAddresses()) > 0
	if clusterID != announcement.ClusterID && knowsCluster ||
		clusterID == announcement.ClusterID && announcement.RingVersion < max(c.config.GetRingVersion(), c.config.Recovery.GetSealVersion()) ||
		c.link != nil && c.link.address == announcement.LeaderAddress && c.config.Loop.Now()-c.link.heardAt < c.config.GetHeartbeatInterval() {
		return
	}
	c.failureCount = 0
	c.connect(leaderCandidate{address: announcement.LeaderAddress, isAuthoritative: true})
}

func (c *Client) handleRedirect(redirect *wire.Redirect) {
	if redirect.HasNoCluster {
		c.skipCandidate(nil)
		return
	}
	c.skippedCount = 0
	switch {
	case redirect.Conflict != "" && redirect.RingVersion >= c.config.GetRingVersion():
		c.EndSession()
		c.config.Recovery.StopAsRetired(redirect.RingVersion)
	case c.config.Recovery.IsSealed() && redirect.RingVersion != 0:
		// A stopped node stays available to the operator, although it has left the cluster.
		c.EndSession()
	case redirect.IsRemoved && redirect.RingVersion >= c.config.GetRingVersion():
		c.config.Fail(fmt.Errorf("%w: %s left in ring version %d or before; it can join again with an empty data directory",
			env.ErrRemoved, c.config.Address, redirect.RingVersion))
	case redirect.Refusal != "" && c.link.isAuthoritative && c.confirmedDiskID == 0:
		c.config.Fail(fmt.Errorf("%w: %s", env.ErrRefused, redirect.Refusal))
	case redirect.OriginalAddress != "":
		c.handleDuplicate(redirect.OriginalAddress)
	case redirect.LeaderAddress == c.link.address:
		c.EndSession()
	default:
		c.retryLater(leaderCandidate{address: redirect.LeaderAddress, isAuthoritative: c.link.isAuthoritative}, nil)
	}
}

// handleDuplicate waits for the session of an ended process to time out. A session that lasts belongs to a running node.
func (c *Client) handleDuplicate(originalAddress string) {
	candidate, now := c.link.leaderCandidate, c.config.Loop.Now()
	if candidate.duplicateSince = cmp.Or(candidate.duplicateSince, now); now-candidate.duplicateSince < 2*c.config.DemoteAfter {
		c.retryLater(candidate, nil)
		return
	}
	c.config.Fail(fmt.Errorf("%w: the data directory is a copy of the directory of node %d, which is running at %s; "+
		"stop that node to move it, or use an empty directory to add one", env.ErrRefused, c.config.Identity.GetNodeID(), originalAddress))
}
