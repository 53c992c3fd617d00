package leaderclient

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/sessions"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

func (c *Client) scheduleHeartbeat(at time.Duration) {
	c.heartbeatAt = at
	c.timer = c.config.Loop.After(at-c.config.Loop.Now(), c.handleTimer)
}

// getLinkTimeout returns the silence after which the node gives up its link.
func (c *Client) getLinkTimeout() time.Duration {
	interval := c.config.GetHeartbeatInterval()
	if c.link.session != 0 {
		return interval*3/2 + sessions.HeartbeatsPerReply*interval
	}
	return interval * 3 / 2
}

func (c *Client) handleTimer() {
	interval := c.config.GetHeartbeatInterval()
	if silence := c.config.Loop.Now() - c.link.heardAt; silence > c.getLinkTimeout() {
		c.retryLater(leaderCandidate{}, fmt.Errorf("no reply for %v", silence))
		return
	}
	// The phase is kept, however late the timer was.
	c.scheduleHeartbeat(c.heartbeatAt + ((c.config.Loop.Now()-c.heartbeatAt)/interval+1)*interval)
	if c.link.session != 0 {
		c.sendHeartbeat(false)
	}
}

// ScheduleReport sends a heartbeat after the present callback, if that heartbeat would change a decision.
func (c *Client) ScheduleReport() {
	if c.isReportScheduled {
		return
	}
	c.isReportScheduled = true
	c.config.Loop.Defer(func() {
		c.isReportScheduled = false
		if c.link != nil && c.link.session != 0 {
			c.sendHeartbeat(true)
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

func (c *Client) sendHeartbeat(onlyIfChanged bool) {
	link := c.link
	report := c.config.GetReport()
	if !c.config.Identity.HasValidDisk() || link.lastSent != nil && link.lastSent.Report.DiskID != report.DiskID {
		c.retryLater(link.leaderCandidate, nil)
		return
	}
	report.Ranges = slices.Clone(report.Ranges)
	if !link.reachability.IsReachable() {
		report.Usage.LeaderProbeError = link.reachability.GetLastError().Error()
	}
	heartbeat := &wire.Heartbeat{
		ClusterID: cmp.Or(c.config.Member.GetClusterID(), c.config.ClusterID), Node: c.config.Identity.GetNodeID(), AdmittedDiskID: c.config.Identity.GetAdmission().DiskID, Address: c.config.Address, Rack: c.config.Rack,
		RingVersion: c.config.GetRingVersion(), ReplicaID: c.config.Member.GetReplicaID(),
		Session: link.session, CheckedPosition: link.checkedPosition, Probe: link.probe,
		IsConfirmed: c.confirmedDiskID == report.DiskID, Report: report,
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

func (c *Client) handleReply(reply *wire.HeartbeatReply) {
	link := c.link
	isNewSession := link.session == 0
	link.duplicateSince = 0
	if c.config.Identity.GetDiskID() != link.lastSent.Report.DiskID || !c.config.Identity.HasValidDisk() {
		c.retryLater(link.leaderCandidate, nil)
		return
	}
	// A paused node gets the result of a recovery on its old session. No disk has succeeded its own, so it asks again.
	if reply.RingVersion < c.config.Recovery.GetSealVersion() || reply.DiskID == ring.RetiredDiskID && c.config.Identity.IsAdmitted() {
		c.EndSession()
		return
	}
	if err := c.findRollback(reply); err != nil {
		c.retryLater(link.leaderCandidate, nil)
		c.config.InvalidateDisk(err)
		return
	}
	invariant.Check(reply.Session != 0, "the leader at %s has answered without a session", link.address)
	link.session, link.probe, link.checkedPosition = reply.Session, reply.Probe, reply.Position
	c.hasBeenReached = c.hasBeenReached || !reply.IsUnreachable
	link.heardAt, c.leaderHeardAt = c.config.Loop.Now(), c.config.Loop.Now()
	if reply.HeartbeatDelay > 0 {
		c.timer.Stop()
		c.scheduleHeartbeat(c.config.Loop.Now() + min(reply.HeartbeatDelay, c.config.GetHeartbeatInterval()))
	}
	if !isNewSession {
		c.failureCount = 0
	}
	if err := c.adoptRing(reply); err != nil {
		c.retryLater(leaderCandidate{}, err)
		return
	}
	if reply.IsConfirmed && c.confirmedDiskID != c.config.Identity.GetDiskID() && c.link == link {
		c.confirmedDiskID = c.config.Identity.GetDiskID()
		c.config.Host.ConfirmDisk()
		c.ScheduleReport()
	}
	// The host may have closed the controller in one of the calls above.
	if c.link != link {
		return
	}
	if c.config.Member.IsRemovedBy(reply) {
		c.config.Member.DiscardReplica()
		c.ScheduleReport()
	}
	if reply.NeedsReport {
		c.sendHeartbeat(false)
	}
	if isNewSession {
		c.probeLeader(link)
		c.commands.resendCommands()
	}
}

// findRollback returns the evidence in reply, if any, that the disk has lost writes.
// For example, the leader knows entry 900 of a log epoch that ends at entry 700 on this disk.
func (c *Client) findRollback(reply *wire.HeartbeatReply) error {
	if reply.DiskID != c.config.Identity.GetDiskID() {
		if reply.DiskID != 0 && c.config.Identity.GetAdmission().DiskID == c.config.Identity.GetDiskID() && reply.RingVersion >= c.config.GetRingVersion() {
			return fmt.Errorf("disk %x was succeeded by disk %x in ring version %d or before", c.config.Identity.GetDiskID(), reply.DiskID, reply.RingVersion)
		}
		return nil
	}
	if reply.Position == (record.Position{}) || reply.Position == c.link.checkedPosition {
		return nil
	}
	if err := c.config.Store.CheckPosition(reply.Position); errors.Is(err, record.ErrUnknownPosition) {
		return fmt.Errorf("controller saw entry %d of log epoch %x on this disk: %w", reply.Position.Entry, reply.Position.LogEpoch, err)
	}
	return nil
}

func (c *Client) adoptRing(reply *wire.HeartbeatReply) error {
	current, next := c.config.Host.GetRing(), reply.Ring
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
		c.config.Host.AdoptRing(next)
	}
	return err
}

// probeLeader probes the leader's address periodically, while link lasts and this node has a controller replica.
func (c *Client) probeLeader(link *leaderLink) {
	c.config.Loop.After(c.config.DemoteAfter, func() {
		switch address := c.config.Member.GetLeaderAddress(); {
		case c.link != link:
		case address == "":
			link.reachability.RecordProbe(nil)
			c.probeLeader(link)
		default:
			rpc.Call(c.config.Caller, address, &wire.Inspect{}, c.config.DemoteAfter, func(_ *wire.InspectReply, err error) {
				link.reachability.RecordProbe(err)
				c.probeLeader(link)
			})
		}
	})
}
