package controller

import (
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// isRetiredSender reports whether heartbeat comes from a disk that a recovery has retired, or that only an earlier incarnation has admitted.
func (l *leader) isRetiredSender(heartbeat *wire.Heartbeat) bool {
	current, diskID := l.term.GetPlacement(), heartbeat.Report.DiskID
	return heartbeat.AdmittedDiskID == diskID && !current.Ring.IsAdmitted(heartbeat.Node, diskID) &&
		(heartbeat.RingVersion < current.IncarnationVersion || current.IsRetired(diskID))
}

// hasReplaced reports whether current belongs to a later incarnation than ringVersion, and is no longer held.
func hasReplaced(current *ring.Ring, ringVersion uint64) bool {
	return placement.GetRecoveryNumber(ringVersion) < placement.GetRecoveryNumber(current.Version) && !current.Recovery.IsHeld
}

// isOmittedSender reports whether heartbeat comes from a disk of an incarnation that current has replaced without it.
// It needs only the ring, so a lost node stops at any node of the new incarnation, also while that has no leader.
func isOmittedSender(current *ring.Ring, heartbeat *wire.Heartbeat) bool {
	diskID := heartbeat.Report.DiskID
	return heartbeat.ClusterID == current.ClusterID && heartbeat.AdmittedDiskID == diskID &&
		hasReplaced(current, heartbeat.RingVersion) && current.FindNodeByDisk(diskID) == nil
}

func newRetiredRedirect(current *ring.Ring) *wire.Redirect {
	return &wire.Redirect{Conflict: retiredReason, IsFinal: true, RingVersion: current.Version}
}

// retiredDiskProbes looks for retired disks at the addresses that have left the ring. Their nodes may
// have a leader and quorums of their own, and then never ask this leader. Members get announcements anyway.
type retiredDiskProbes struct {
	window *rpc.Window
	// openCount counts the probes of the last round that have not ended.
	openCount   int
	nextRoundAt time.Duration
}

func (l *leader) probeRetiredDisks() {
	c, probes := l.controller, &l.retiredDiskProbes
	if probes.openCount > 0 || l.config.Loop.Now() < probes.nextRoundAt || l.term.GetRing().Recovery.IsHeld {
		return
	}
	probes.nextRoundAt = l.config.Loop.Now() + l.config.DemoteAfter
	for _, retired := range l.term.GetPlacement().RetiredDisks {
		if l.term.GetRing().FindNodeByAddress(retired.Address) != nil {
			continue
		}
		probes.openCount++
		probes.window.AddRequest(func(finish func()) {
			// An announcement would make any other node at that address join.
			rpc.Call(c.caller, retired.Address, &wire.Inspect{}, l.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
				if probes.openCount--; err == nil && reply.DiskID == retired.DiskID && !l.term.HasEnded() {
					rpc.Call(c.caller, retired.Address, l.newAnnouncement(), l.config.DemoteAfter, func(*wire.InspectReply, error) {})
				}
				finish()
			})
		})
	}
}

// resumeCluster runs wire.ActionResume, unless a lost node runs: it would stop, although its side may be the better one.
func (l *leader) resumeCluster(command wire.Command, done rpc.ReplyFunc) {
	var addresses []string
	if l.term.GetRing().Recovery.IsHeld {
		addresses = l.term.GetPlacement().ListLostAddresses()
	}
	l.controller.caller.InspectNodes(addresses, &wire.Inspect{Recovery: &wire.RecoveryStep{}}, func(results []rpc.Inspection) {
		var running []string
		for _, result := range results {
			if result.Err == nil && l.term.GetPlacement().IsRetired(result.Reply.DiskID) && (result.Reply.Recovery == nil || !result.Reply.Recovery.IsStopped) {
				running = append(running, result.Address)
			}
		}
		if len(running) > 0 {
			done(wire.NewFailure(wire.StatusInvalid, "ringkv recover gave up %s, which runs with its data directory and may have later writes: "+
				"stop it first", strings.Join(running, " and ")))
		} else if !l.term.HasEnded() {
			l.queueCommand(command, done)
		}
	})
}

// confirmIncarnation answers a wire.ActionRecover that has formed this leader's group, once the group has more than one disk to rely on.
func (l *leader) confirmIncarnation(request *wire.RecoveryRequest) wire.CommandReply {
	current := l.term.GetRing()
	if request.ID != current.Recovery.ID {
		return wire.NewFailure(wire.StatusUnavailable, "the controller leader at %s has not started recovery %d", l.config.Address, request.ID)
	}
	reply := wire.CommandReply{Recovery: wire.RecoveryResult{IsWriterTableExact: current.Recovery.IsWriterTableExact()}}
	for _, node := range current.Nodes {
		if node.State.IsRunning() && !l.term.GetPlacement().Members[node.ID].IsDown && !l.isIntact(l.getRecord(node.ID)) {
			reply.Message = "waiting for node " + node.Address + " to join the new incarnation"
			return reply
		}
	}
	voterCount := len(placement.ListVotingNodes(l.term.GetState().Replicas))
	spares, _ := placement.SelectSpares(l.term.GetPlacement(), voterCount, l.listSpares())
	if hasLearner := len(l.term.GetState().Replicas) > voterCount; hasLearner || len(spares) > 0 {
		reply.Message = l.findGroupProblem()
	}
	reply.IsDone = reply.Message == ""
	return reply
}
