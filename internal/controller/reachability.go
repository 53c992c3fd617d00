package controller

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A node dials its leader and its neighbors, so it can report and vote although clients cannot connect to it.
// The leader therefore dials the advertised address of each session, and the other replicas that of the leader. A failure demotes
// no member, because the cause may be the prober's own resolver or descriptors, and the member's votes still save writes.
// After Config.ReplaceAfter they go to other nodes in a planned move.

// maxAddressProbeRate is the number of repeated probes, of all members together, in a heartbeat interval.
const maxAddressProbeRate = 16

var errOtherNode = errors.New("another node answers there")

// reachability is the result of the probes of one session.
type reachability struct {
	// isReachable means that one of the last two probes has succeeded.
	isReachable bool
	// probeErr is the result of the last probe.
	probeErr error
}

// probeAddress probes the address of open, after delay and then periodically, until the session ends.
func (l *leader) probeAddress(open *session, delay time.Duration) {
	l.config.Loop.After(delay, func() {
		if !l.hasAnnouncedToAll {
			// Probes would compete with the announcements by which the nodes find a new leader.
			l.probeAddress(open, l.config.GetHeartbeatInterval()/maxAddressProbeRate)
			return
		}
		l.addressProbes.AddRequest(func(finish func()) {
			if l.term.HasEnded() || l.sessions[open.connection] != open {
				finish()
				return
			}
			rpc.Call(l.controller.caller, open.heartbeat.Address, &wire.Inspect{}, l.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
				if err == nil && reply.DiskID != open.heartbeat.Report.DiskID {
					err = errOtherNode
				}
				l.recordProbeResult(open, err)
				l.probeAddress(open, l.getProbeDelay(open))
				finish()
			})
		})
	})
}

func (l *leader) recordProbeResult(open *session, err error) {
	if err == nil && !open.isReachable {
		l.scheduleDecision()
	} else if err != nil && open.probeErr == nil && l.detector.isReporting(open.record) {
		l.config.Logger.Warn("cannot connect to the advertised address of a running node", "address", open.heartbeat.Address, "error", err)
	}
	if open.updateReachability(err); open.isReachable && open.awaitsReachability && l.sessions[open.connection] == open {
		l.sendReply(open, false)
	}
}

// HasBeenReached reports whether a leader has connected to this node's advertised address since the node started.
// For example, it is false while the leader's name server still has the IP address of the node's previous pod.
func (c *Controller) HasBeenReached() bool { return c.client.hasBeenReached }

func (r *reachability) updateReachability(err error) {
	r.isReachable, r.probeErr = err == nil || r.isReachable && r.probeErr == nil, err
}

// probeLeader probes the leader's address periodically, while link lasts and this node has a controller replica.
func (l *leaderClient) probeLeader(link *leaderLink) {
	l.config.Loop.After(l.config.DemoteAfter, func() {
		switch address := l.controller.member.GetLeaderAddress(); {
		case l.link != link:
		case address == "":
			link.updateReachability(nil)
			l.probeLeader(link)
		default:
			rpc.Call(l.controller.caller, address, &wire.Inspect{}, l.config.DemoteAfter, func(_ *wire.InspectReply, err error) {
				link.updateReachability(err)
				l.probeLeader(link)
			})
		}
	})
}

// findUnreachableProblem returns why others cannot connect to node, which is reporting, or "".
func (l *leader) findUnreachableProblem(node *nodeRecord) string {
	const format = "accepts no connection from %s (%v): check its --advertise and its firewall"
	switch open := node.session; {
	case !open.isReachable && open.probeErr == nil:
		return "has not yet accepted a connection from the controller leader"
	case !open.isReachable:
		return fmt.Sprintf(format, l.config.Address, open.probeErr)
	case node.id == l.controller.identity.GetNodeID():
		for _, replica := range l.term.GetState().Replicas {
			if other := l.getRecord(replica.Node); l.detector.isReporting(other) && other.session.usage.LeaderProbeError != "" {
				return fmt.Sprintf(format, other.session.heartbeat.Address, other.session.usage.LeaderProbeError)
			}
		}
	}
	return ""
}

// observeReachability reports whether others cannot connect to node, which is reporting, and whether that has lasted for Config.ReplaceAfter.
func (l *leader) observeReachability(node *nodeRecord) (isUnreachable, isExpired bool) {
	open, now := node.session, l.config.Loop.Now()
	if l.findUnreachableProblem(node) == "" {
		open.unreachableSince = 0
		return false, false
	}
	open.unreachableSince = cmp.Or(open.unreachableSince, now)
	return true, now-open.unreachableSince > l.config.ReplaceAfter
}

// getProbeDelay returns the time until the next turn of open. The turns of the sessions are spread over one period.
func (l *leader) getProbeDelay(open *session) time.Duration {
	if open.probeErr != nil {
		return l.config.GetHeartbeatInterval()
	}
	spacing := l.config.GetHeartbeatInterval() / maxAddressProbeRate
	period := max(l.config.DemoteAfter, spacing*time.Duration(len(l.term.GetRing().Nodes)))
	return period - (l.config.Loop.Now()+spacing*time.Duration(open.number))%period
}
