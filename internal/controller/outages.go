package controller

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// resumeOutage continues the timers of an earlier leader. The time without a leader does not count.
func (n *nodeRecord) resumeOutage(earlier replicated.Outage, now time.Duration) {
	n.upAt, n.usableAt = now-earlier.Down, now-earlier.Unusable
}

// updateOutages restarts the timers of the members that can vote.
func (l *leader) updateOutages() {
	// A full node may free a little space now and then, and never catch up.
	isAwaited := map[ring.NodeID]bool{}
	for index := range l.term.GetRing().Ranges {
		if current := &l.term.GetRing().Ranges[index]; len(current.Voters) < ring.ReplicaCount {
			for _, id := range current.Target {
				isAwaited[id] = isAwaited[id] || !current.HasVoter(id)
			}
		}
	}
	for _, member := range l.term.GetRing().Nodes {
		node := l.getRecord(member.ID)
		if l.detector.isReporting(node) && l.isAdmitted(node.session) && !l.term.GetPlacement().Members[member.ID].IsImpaired {
			if node.upAt = node.heardAt; !node.session.heartbeat.Report.IsDiskFull && !isAwaited[member.ID] {
				node.usableAt = node.heardAt
			}
		}
	}
}

// saveOutages replicates the timers that have changed. One counts from DemoteAfter until it has passed ReplaceAfter.
func (l *leader) saveOutages() {
	if l.isSavingOutages {
		return
	}
	getElapsed := func(since time.Duration) time.Duration {
		if elapsed := l.config.Loop.Now() - since; elapsed > l.config.DemoteAfter {
			return min(elapsed.Truncate(l.config.GetHeartbeatInterval()), l.config.ReplaceAfter)
		}
		return 0
	}
	changed := map[ring.NodeID]replicated.Outage{}
	for _, member := range l.term.GetRing().Nodes {
		node := l.getRecord(member.ID)
		current := replicated.Outage{Down: getElapsed(node.upAt), Unusable: getElapsed(node.usableAt)}
		current.Demoted = l.lag.getDemotedTime(member.ID).Truncate(l.config.GetHeartbeatInterval())
		if current != l.term.GetState().Outages[member.ID] {
			changed[member.ID] = current
		}
	}
	if len(changed) > 0 {
		l.isSavingOutages = true
		l.term.Propose(replicated.Entry{Outages: changed}, func(wire.CommandReply) { l.isSavingOutages = false })
	}
}
