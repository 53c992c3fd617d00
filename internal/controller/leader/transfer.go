package leader

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/sessions"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// transferProber passes the leader's role to a replica that reaches a required voter. A voter that is cut off from the leader looks dead.
// For example, of the voters A, B and C, A is down and only the follower F reaches B. The range has no quorum until F leads.
type transferProber struct {
	config              *Config
	term                *raft.Term
	nodes               *sessions.Table
	lag                 *health.LagDetector
	group               *group
	startedAt, probedAt time.Duration
	probeCount          int
}

// listRequiredSilentNodes returns the voters that this leader cannot connect to, of ranges without a quorum or with a blocked restoration.
func (t *transferProber) listRequiredSilentNodes() (required []ring.NodeID) {
	mayBeRunning := func(id ring.NodeID) bool { return t.term.GetPlacement().Members[id].MayBeRunning() }
	for index := range t.term.GetRing().Ranges {
		current := &t.term.GetRing().Ranges[index]
		hasLostQuorum := placement.HasLostQuorum(current, mayBeRunning)
		for _, id := range slices.Concat(current.Voters, current.Previous) {
			if node := t.nodes.FindNode(id); node.HasMissedAnnouncement() && !node.IsReporting() && (hasLostQuorum || t.mayBlockRestoration(id, current)) {
				required = append(required, id)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(required)))
}

// mayBlockRestoration reports whether a voter of current has yet to pull its holders, and a voter hears the silent node id.
// For example, A and B have restarted, and A awaits a pull of B, which serves none until a leader has confirmed its disk.
func (t *transferProber) mayBlockRestoration(id ring.NodeID, current *ring.Range) bool {
	return t.lag.IsHeardByVoter(id, current) && slices.ContainsFunc(current.Voters, func(voter ring.NodeID) bool {
		report := t.nodes.FindAdmittedReport(voter)
		return report != nil && slices.ContainsFunc(report.DiskWaits, func(wait wire.DiskWait) bool { return wait.Epoch == current.Epoch })
	})
}

// probeRequiredNode asks the other replicas to probe the next of listRequiredSilentNodes, and transfers the leadership to the first that reaches it.
// A new leader first has a grace period for its repairs, since two replicas may each be cut off from another voter.
func (t *transferProber) probeRequiredNode() {
	now := t.config.Loop.Now()
	if now < max(t.startedAt+health.GraceMultiple*t.config.DemoteAfter, t.probedAt+t.config.GetHeartbeatInterval()) {
		return
	}
	required := t.listRequiredSilentNodes()
	if len(required) == 0 {
		return
	}
	t.probedAt = now
	t.probeCount++
	probed, isTransferring := *t.term.GetRing().FindNode(required[t.probeCount%len(required)]), false
	for _, replica := range t.group.observeReplicas() {
		node := t.term.GetRing().FindNode(replica.Node)
		if replica.IsLeader || !t.term.GetPlacement().CanLead(replica) {
			continue
		}
		rpc.Call(t.config.Caller, node.Address, &wire.Inspect{ProbedNode: probed.ID}, t.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
			if err == nil && reply.ProbedDiskID == probed.DiskID && !isTransferring && !t.term.HasEnded() {
				isTransferring = true
				t.config.Logger.Warn("transferring the leadership to a replica that reaches a required voter", "replica", node.Address, "voter", probed.Address)
				t.term.TransferLeadership(replica.ID)
			}
		})
	}
}
