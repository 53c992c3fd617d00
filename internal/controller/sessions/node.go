package sessions

import (
	"cmp"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Node is what a leader knows of one member, or of one node that asks to join. Its exported methods only read it.
type Node struct {
	nodeKey
	table  *Table
	health *health.Node
	// session is the established session, if its connection is open.
	session *session
	// lastSession is the number of the newest session that was established, or zero.
	lastSession                         uint64
	position                            replicated.DiskPosition
	nextAnnouncementAt                  time.Duration
	isAnnouncing, hasMissedAnnouncement bool
}

// GetID returns zero for a node that asks to join.
func (n *Node) GetID() ring.NodeID { return n.id }

// IsReporting reports whether the node has a session with a recent heartbeat.
func (n *Node) IsReporting() bool { return n.table.detector.IsReporting(n.health) }

// IsAdmitted reports whether the node has a session, with the disk that the ring names.
func (n *Node) IsAdmitted() bool { return n.session != nil && n.session.isAdmitted() }

// IsIntact reports whether the node reports, with a disk that is admitted and confirmed.
func (n *Node) IsIntact() bool {
	return n.IsReporting() && n.IsAdmitted() && n.session.heartbeat.IsConfirmed
}

// IsReachable reports whether the leader can connect to the node, which is reporting.
func (n *Node) IsReachable() bool { return n.session.reachability.IsReachable() }

// HasMissedAnnouncement reports whether the last announcement to the node got no reply.
func (n *Node) HasMissedAnnouncement() bool { return n.hasMissedAnnouncement }

// GetHeartbeat returns the last heartbeat of the node, which is reporting. It is immutable.
func (n *Node) GetHeartbeat() *wire.Heartbeat { return n.session.heartbeat }

// GetUsage returns the last usage of the node, which is reporting.
func (n *Node) GetUsage() wire.NodeUsage { return n.session.usage }

// GetLiveness returns the state of the node at the last tick.
func (n *Node) GetLiveness() health.Liveness { return n.health.GetLiveness() }

// GetDowntime returns the time since the node was last up.
func (n *Node) GetDowntime() time.Duration { return n.table.detector.GetDowntime(n.health) }

// MeasureOutage returns the timers that the next leader is to continue.
func (n *Node) MeasureOutage() replicated.Outage { return n.table.detector.MeasureOutage(n.health) }

// GetFormatVersion returns the newest format version that the leader and the node share. It returns
// zero for a node that does not report, which may return on any release.
func (n *Node) GetFormatVersion() uint8 {
	if !n.IsReporting() {
		return 0
	}
	return n.session.connection.GetFormatVersion()
}

// FindAnswer returns the heartbeat that the node, if it is intact, has sent since the last Table.RequestReports, or nil.
func (n *Node) FindAnswer() *wire.Heartbeat {
	if n.IsIntact() && n.session.heartbeat.Probe == n.table.lastProbe {
		return n.session.heartbeat
	}
	return nil
}

// Observe returns the input for a placement decision, without the reachability that Table.ObserveNodes adds.
func (n *Node) Observe() placement.Observation {
	if !n.IsReporting() {
		return n.table.detector.ObserveAbsent(n.health)
	}
	heartbeat, report := n.session.heartbeat, n.session.heartbeat.Report
	report.Usage = n.session.usage
	observed := n.table.detector.ObserveReporting(n.health, report)
	observed.IsIdentifiedByAddress, observed.Address, observed.Rack = heartbeat.Node != n.id, heartbeat.Address, heartbeat.Rack
	observed.AdmittedDiskID = heartbeat.AdmittedDiskID
	return observed
}

// FindUnreachableProblem returns why others cannot connect to the node, which is reporting, or "".
func (n *Node) FindUnreachableProblem() string {
	const format = "accepts no connection from %s (%v): check its --advertise and its firewall"
	switch open := n.session; {
	case !open.reachability.IsReachable() && open.reachability.GetLastError() == nil:
		return "has not yet accepted a connection from the controller leader"
	case !open.reachability.IsReachable():
		return fmt.Sprintf(format, n.table.config.Address, open.reachability.GetLastError())
	case n.id == n.table.config.Identity.GetNodeID():
		for _, replica := range n.table.term.GetState().Replicas {
			if other := n.table.FindNode(replica.Node); other.IsReporting() && other.session.usage.LeaderProbeError != "" {
				return fmt.Sprintf(format, other.session.heartbeat.Address, other.session.usage.LeaderProbeError)
			}
		}
	}
	return ""
}

// observeReachability reports whether others cannot connect to the node, which is reporting, and whether that has lasted for Config.ReplaceAfter.
func (n *Node) observeReachability() (isUnreachable, isExpired bool) {
	open, now := n.session, n.table.config.Loop.Now()
	if n.FindUnreachableProblem() == "" {
		open.unreachableSince = 0
		return false, false
	}
	open.unreachableSince = cmp.Or(open.unreachableSince, now)
	return true, now-open.unreachableSince > n.table.config.ReplaceAfter
}
