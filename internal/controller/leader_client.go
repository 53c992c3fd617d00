package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/sessions"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/node/storage"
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

// leaderClient finds the leader, sends it heartbeats and adopts its rings.
type leaderClient struct {
	controller *Controller
	config     *env.Config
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
	// hasBeenReached is the result of Controller.HasBeenReached.
	hasBeenReached bool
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
	// reachability is that of the leader's advertised address, which counts as reachable until probes fail.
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

func (l *leaderClient) start() {
	l.leaderHeardAt = l.config.Loop.Now()
	// Nodes that start together divide themselves among the join addresses.
	l.attemptCount = l.config.Loop.Random().IntN(max(1, len(l.config.JoinAddresses)))
	l.connect(l.chooseCandidate())
}

func (l *leaderClient) stop() {
	if l.timer != nil {
		l.timer.Stop()
	}
	if l.link != nil {
		l.link.connection.Close()
		l.link = nil
	}
}

func (l *leaderClient) getLeaderAddress() string {
	if l.link == nil || l.link.session == 0 {
		return ""
	}
	return l.link.address
}

// chooseCandidate goes through the join addresses, the controller replicas and one random node, in turn.
func (l *leaderClient) chooseCandidate() leaderCandidate {
	var candidates []leaderCandidate
	for _, address := range l.config.JoinAddresses {
		candidates = append(candidates, leaderCandidate{address: address, isAuthoritative: true})
	}
	if current := l.config.Host.GetRing(); current != nil {
		for _, id := range current.Controllers {
			candidates = append(candidates, leaderCandidate{address: l.controller.ResolveAddress(id)})
		}
		candidates = append(candidates, leaderCandidate{address: l.controller.ResolveAddress(current.Nodes[l.config.Loop.Random().IntN(len(current.Nodes))].ID)})
	}
	if len(candidates) == 0 {
		return leaderCandidate{address: l.config.Address}
	}
	l.attemptCount++
	return candidates[(l.attemptCount-1)%len(candidates)]
}

func (l *leaderClient) connect(candidate leaderCandidate) {
	l.stop()
	link := &leaderLink{leaderCandidate: candidate, heardAt: l.config.Loop.Now()}
	link.reachability.RecordProbe(nil)
	link.connection = l.controller.caller.Dial(candidate.address, &eventloop.HandlerFuncs{
		OnMessage: l.handleMessage,
		OnClose: func(cause error) {
			if link.session != 0 {
				l.retryLater(leaderCandidate{address: link.address}, cause)
			} else {
				l.skipCandidate(cause)
			}
		},
	})
	l.link = link
	l.scheduleHeartbeat(link.heardAt + l.config.GetHeartbeatInterval())
	l.sendHeartbeat(false)
}

// retryLater drops the link, and after a backoff tries next, or else another candidate.
func (l *leaderClient) retryLater(next leaderCandidate, cause error) {
	if l.link != nil && cause != nil && (l.link.session != 0 || l.failureCount == maxBackoffShift) {
		l.config.Logger.Info("looking for the controller leader", "last_address", l.link.address, "cause", cause)
	}
	l.stop()
	delay := l.drawRetryDelay(next)
	l.failureCount++
	l.timer = l.config.Loop.After(delay, func() {
		if next.address == "" {
			next = l.chooseCandidate()
		}
		l.connect(next)
	})
}

// skipCandidate leaves an address at which no member runs. The backoff protects the members,
// so a node without a ring omits it for one pass through its join addresses.
func (l *leaderClient) skipCandidate(cause error) {
	if l.config.Host.GetRing() != nil || l.skippedCount >= min(len(l.config.JoinAddresses)-1, maxSkippedAddresses) {
		l.retryLater(leaderCandidate{}, cause)
		return
	}
	l.stop()
	l.skippedCount++
	l.timer = l.config.Loop.After(l.config.GetHeartbeatInterval()/maxSkippedAddresses, func() { l.connect(l.chooseCandidate()) })
}

func (l *leaderClient) drawRetryDelay(next leaderCandidate) time.Duration {
	interval := l.config.GetHeartbeatInterval()
	initial, maximum := interval>>maxBackoffShift, interval
	switch current := l.config.Host.GetRing(); {
	case next.address != "":
	case current == nil:
		initial, maximum = interval, interval*assumedNodeCount/maxSearchAttempts
	default:
		initial = interval * time.Duration(len(current.Nodes)) / maxSearchAttempts
		maximum = max(interval, initial)
	}
	return eventloop.DrawBackoff(l.config.Loop, initial, maximum, l.failureCount)
}

func (l *leaderClient) scheduleHeartbeat(at time.Duration) {
	l.heartbeatAt = at
	l.timer = l.config.Loop.After(at-l.config.Loop.Now(), l.handleTimer)
}

// getLinkTimeout returns the silence after which the node gives up its link.
func (l *leaderClient) getLinkTimeout() time.Duration {
	interval := l.config.GetHeartbeatInterval()
	if l.link.session != 0 {
		return interval*3/2 + sessions.HeartbeatsPerReply*interval
	}
	return interval * 3 / 2
}

func (l *leaderClient) handleTimer() {
	interval := l.config.GetHeartbeatInterval()
	if silence := l.config.Loop.Now() - l.link.heardAt; silence > l.getLinkTimeout() {
		l.retryLater(leaderCandidate{}, fmt.Errorf("no reply for %v", silence))
		return
	}
	// The phase is kept, however late the timer was.
	l.scheduleHeartbeat(l.heartbeatAt + ((l.config.Loop.Now()-l.heartbeatAt)/interval+1)*interval)
	if l.link.session != 0 {
		l.sendHeartbeat(false)
	}
}

func (l *leaderClient) scheduleReport() {
	if l.isReportScheduled {
		return
	}
	l.isReportScheduled = true
	l.config.Loop.Defer(func() {
		l.isReportScheduled = false
		if l.link != nil && l.link.session != 0 {
			l.sendHeartbeat(true)
		}
	})
}

// isSimilarUsage reports whether two usages have the same LeaderProbeError and ranges, whose index bytes differ by at most 1/1024 of the limit.
func isSimilarUsage(a, b *wire.NodeUsage) bool {
	return a.IndexLimitBytes == b.IndexLimitBytes && a.LeaderProbeError == b.LeaderProbeError &&
		maps.EqualFunc(a.RangeIndexBytes, b.RangeIndexBytes, func(x, y int64) bool {
			return max(x-y, y-x) <= b.IndexLimitBytes/1024
		})
}

func (l *leaderClient) sendHeartbeat(onlyIfChanged bool) {
	c, link := l.controller, l.link
	report := c.getReport()
	if !c.identity.HasValidDisk() || link.lastSent != nil && link.lastSent.Report.DiskID != report.DiskID {
		l.retryLater(link.leaderCandidate, nil)
		return
	}
	report.Ranges = slices.Clone(report.Ranges)
	if !link.reachability.IsReachable() {
		report.Usage.LeaderProbeError = link.reachability.GetLastError().Error()
	}
	heartbeat := &wire.Heartbeat{
		ClusterID: cmp.Or(c.member.GetClusterID(), l.config.ClusterID), Node: c.identity.GetNodeID(), AdmittedDiskID: c.identity.GetAdmission().DiskID, Address: l.config.Address, Rack: l.config.Rack,
		RingVersion: c.config.GetRingVersion(), ReplicaID: c.member.GetReplicaID(),
		Session: link.session, CheckedPosition: link.checkedPosition, Probe: link.probe,
		IsConfirmed: l.confirmedDiskID == report.DiskID, Report: report,
	}
	if !onlyIfChanged || !sessions.IsSameProgress(link.lastSent, heartbeat) {
		if link.lastSent != nil && link.lastSent.Probe != link.probe || link.session != 0 && !isSimilarUsage(&link.lastUsage, &report.Usage) {
			link.lastUsage = report.Usage
			link.connection.Send(&report.Usage)
		}
		if len(report.DiskWaits) > 0 && link.session != 0 {
			link.connection.Send(&wire.DiskWaits{Ranges: report.DiskWaits})
		}
		link.lastSent = heartbeat
		link.connection.Send(heartbeat)
	}
}

func (l *leaderClient) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.HeartbeatReply:
		l.handleReply(message)
	case *wire.Redirect:
		l.handleRedirect(message)
	case *wire.FenceBatch:
		connection := l.link.connection
		l.config.Host.FenceWriters(message.Fences)
		l.config.Store.Sync(func() { connection.Send(&wire.FenceBatchReply{Sequence: message.Sequence}) })
	case *wire.ForwardedReply:
		l.controller.commands.finishCommand(message.Reply.RequestID, message.Reply)
	}
}

// handleAnnouncement connects to a leader that does not hear from this node.
func (l *leaderClient) handleAnnouncement(announcement *wire.Inspect) {
	// Another cluster may look for a node whose address this one has taken. Only a node that cannot
	// check its cluster in any other way takes that as a sign of a wrong data directory.
	clusterID := l.controller.member.GetClusterID()
	knowsCluster := l.confirmedDiskID != 0 || clusterID != 0 && len(l.config.ListOtherJoinAddresses()) > 0
	if clusterID != announcement.ClusterID && knowsCluster ||
		clusterID == announcement.ClusterID && announcement.RingVersion < max(l.config.GetRingVersion(), l.controller.seal.Version) ||
		l.link != nil && l.link.address == announcement.LeaderAddress && l.config.Loop.Now()-l.link.heardAt < l.config.GetHeartbeatInterval() {
		return
	}
	l.failureCount = 0
	l.connect(leaderCandidate{address: announcement.LeaderAddress, isAuthoritative: true})
}

func (l *leaderClient) handleRedirect(redirect *wire.Redirect) {
	if redirect.HasNoCluster {
		l.skipCandidate(nil)
		return
	}
	l.skippedCount = 0
	switch {
	case redirect.Conflict != "" && redirect.RingVersion >= l.config.GetRingVersion():
		l.retryLater(leaderCandidate{}, nil)
		l.controller.stopAsRetired(redirect.RingVersion)
	case l.controller.isSealed() && redirect.RingVersion != 0:
		// A stopped node stays available to the operator, although it has left the cluster.
		l.retryLater(leaderCandidate{}, nil)
	case redirect.IsRemoved && redirect.RingVersion >= l.config.GetRingVersion():
		l.controller.fail(fmt.Errorf("%w: %s left in ring version %d or before; it can join again with an empty data directory",
			env.ErrRemoved, l.config.Address, redirect.RingVersion))
	case redirect.Refusal != "" && l.link.isAuthoritative && l.confirmedDiskID == 0:
		l.controller.fail(fmt.Errorf("%w: %s", env.ErrRefused, redirect.Refusal))
	case redirect.OriginalAddress != "":
		l.handleDuplicate(redirect.OriginalAddress)
	case redirect.LeaderAddress == l.link.address:
		l.retryLater(leaderCandidate{}, nil)
	default:
		l.retryLater(leaderCandidate{address: redirect.LeaderAddress, isAuthoritative: l.link.isAuthoritative}, nil)
	}
}

// handleDuplicate waits for the session of an ended process to time out. One that lasts is that of a running node.
func (l *leaderClient) handleDuplicate(originalAddress string) {
	candidate, now := l.link.leaderCandidate, l.config.Loop.Now()
	if candidate.duplicateSince = cmp.Or(candidate.duplicateSince, now); now-candidate.duplicateSince < 2*l.config.DemoteAfter {
		l.retryLater(candidate, nil)
		return
	}
	l.controller.fail(fmt.Errorf("%w: the data directory is a copy of that of node %d, which is running at %s; "+
		"stop that node to move it, or use an empty directory to add one", env.ErrRefused, l.controller.identity.GetNodeID(), originalAddress))
}

func (l *leaderClient) handleReply(reply *wire.HeartbeatReply) {
	c, link := l.controller, l.link
	isNewSession := link.session == 0
	link.duplicateSince = 0
	if c.identity.GetDiskID() != link.lastSent.Report.DiskID || !c.identity.HasValidDisk() {
		l.retryLater(link.leaderCandidate, nil)
		return
	}
	// A paused node gets the result of a recovery on its old session. No disk has succeeded its own, so it asks again.
	if reply.RingVersion < c.seal.Version || reply.DiskID == placement.RetiredDiskID && c.identity.IsAdmitted() {
		l.retryLater(leaderCandidate{}, nil)
		return
	}
	if err := l.findRollback(reply); err != nil {
		l.retryLater(link.leaderCandidate, nil)
		c.invalidateDisk(err)
		return
	}
	link.session, link.probe, link.checkedPosition = reply.Session, reply.Probe, reply.Position
	l.hasBeenReached = l.hasBeenReached || !reply.IsUnreachable
	link.heardAt, l.leaderHeardAt = l.config.Loop.Now(), l.config.Loop.Now()
	if reply.HeartbeatDelay > 0 {
		l.timer.Stop()
		l.scheduleHeartbeat(l.config.Loop.Now() + min(reply.HeartbeatDelay, l.config.GetHeartbeatInterval()))
	}
	if !isNewSession {
		l.failureCount = 0
	}
	if err := l.adoptRing(reply); err != nil {
		l.retryLater(leaderCandidate{}, err)
		return
	}
	if reply.IsConfirmed && l.confirmedDiskID != c.identity.GetDiskID() && l.link == link {
		l.confirmedDiskID = c.identity.GetDiskID()
		l.config.Host.ConfirmDisk()
		l.scheduleReport()
	}
	// The host may have closed the controller in one of the calls above.
	if l.link != link {
		return
	}
	if c.member.IsRemovedBy(reply) {
		c.member.DiscardReplica()
		l.scheduleReport()
	}
	if reply.NeedsReport {
		l.sendHeartbeat(false)
	}
	if isNewSession {
		l.probeLeader(link)
		c.commands.resendCommands()
	}
}

// findRollback returns the evidence in reply, if any, that the disk has lost writes.
func (l *leaderClient) findRollback(reply *wire.HeartbeatReply) error {
	c := l.controller
	if reply.DiskID != c.identity.GetDiskID() {
		if reply.DiskID != 0 && c.identity.GetAdmission().DiskID == c.identity.GetDiskID() && reply.RingVersion >= c.config.GetRingVersion() {
			return fmt.Errorf("disk %x was succeeded by disk %x in ring version %d or before", c.identity.GetDiskID(), reply.DiskID, reply.RingVersion)
		}
		return nil
	}
	if reply.Position == (record.Position{}) || reply.Position == l.link.checkedPosition {
		return nil
	}
	if err := l.config.Store.CheckPosition(reply.Position); errors.Is(err, storage.ErrUnknownPosition) {
		return fmt.Errorf("controller saw entry %d of log epoch %x on this disk: %w", reply.Position.Entry, reply.Position.LogEpoch, err)
	}
	return nil
}

func (l *leaderClient) adoptRing(reply *wire.HeartbeatReply) error {
	current, next := l.config.Host.GetRing(), reply.Ring
	var err error
	switch {
	case current != nil && current.Version >= reply.RingVersion:
		return nil
	case next != nil:
		err = next.Validate()
	case len(reply.Deltas) > 0 && current != nil:
		next, err = current.ApplyDeltas(reply.Deltas...)
	case reply.IsConfirmed || len(reply.Deltas) > 0:
		return fmt.Errorf("leader did not send ring version %d", reply.RingVersion)
	default:
		return nil
	}
	if err == nil {
		l.config.Host.AdoptRing(next)
	}
	return err
}

// probeLeader probes the leader's address periodically, while link lasts and this node has a controller replica.
func (l *leaderClient) probeLeader(link *leaderLink) {
	l.config.Loop.After(l.config.DemoteAfter, func() {
		switch address := l.controller.member.GetLeaderAddress(); {
		case l.link != link:
		case address == "":
			link.reachability.RecordProbe(nil)
			l.probeLeader(link)
		default:
			rpc.Call(l.controller.caller, address, &wire.Inspect{}, l.config.DemoteAfter, func(_ *wire.InspectReply, err error) {
				link.reachability.RecordProbe(err)
				l.probeLeader(link)
			})
		}
	})
}
