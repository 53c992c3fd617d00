package sessions

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/health"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxNameBytes limits the address and the rack of a node.
	maxNameBytes = 255
	// HeartbeatsPerReply is how rarely the leader answers when its reply is unchanged. Writes
	// are most of an idle leader's work, and a new leader announces itself anyway.
	HeartbeatsPerReply = 4
	// heartbeatBatchSize is how many nodes send their heartbeats at the same time, so
	// that the leader wakes once for all. Larger batches would delay its data path.
	heartbeatBatchSize = 64
	// maxSmallUpdateEntries is the number of nodes and ranges above which a ring update waits for Table.ringTransfers.
	maxSmallUpdateEntries = 64
)

// session is one connection from a node.
//
// The first heartbeat may be arbitrarily old, so it only gets the session a number.
// The session is established by a heartbeat that repeats the number and has checked
// the last known position. A process that has ended cannot answer, and all its
// numbers are lower than its successor's numbers, so its reports never count again.
// For example, a delayed heartbeat of an ended process gets session 8 while its successor has session 7. Nobody repeats 8, so 7 stays established.
type session struct {
	table      *Table
	connection eventloop.Connection
	number     uint64
	// heartbeat is the last one received. It is immutable.
	heartbeat *wire.Heartbeat
	usage     wire.NodeUsage
	// nextDiskWaits belongs to the next heartbeat.
	nextDiskWaits []wire.DiskWait
	// node is nil until the session is established.
	node *Node
	// ringVersion is what the node has once all sent replies arrive.
	ringVersion uint64
	// isTransferQueued is set while a large ring update waits. finishTransfer is set from its start until the node reports it.
	isTransferQueued bool
	finishTransfer   func()
	isConfirmed      bool
	repliedAt        time.Duration
	fences           writers.FenceProgress
	reachability     health.Reachability
	// awaitsReachability means that the last reply lacked only a successful probe for the node to be ready.
	awaitsReachability bool
	// unreachableSince is the first of the consecutive decisions at which others could not connect to the node, or zero.
	unreachableSince time.Duration
}

func compareSessions(a, b *session) int { return cmp.Compare(a.number, b.number) }

// isAdmitted reports whether the session is established, with the disk that the ring names.
func (s *session) isAdmitted() bool {
	return s.node != nil && s.node.session == s && s.table.term.GetRing().IsAdmitted(s.node.id, s.heartbeat.Report.DiskID)
}

// isOpen reports whether the session has neither ended nor been superseded.
func (s *session) isOpen() bool { return s.table.sessions[s.connection] == s }

func (s *session) needsConfirmation() bool {
	return s != nil && !s.isConfirmed && !s.heartbeat.IsConfirmed && s.isAdmitted()
}

// getHeartbeatDelay returns the time until the turn of the batch that the session belongs to.
// It returns zero if waiting for that turn would skip a heartbeat.
func (s *session) getHeartbeatDelay() time.Duration {
	now, interval := s.table.config.Loop.Now(), s.table.config.GetHeartbeatInterval()
	if s.node == nil || s.table.detector.GetSilence(s.node.health) > interval/16 {
		return 0
	}
	batchCount := uint64((len(s.table.term.GetRing().Nodes) + heartbeatBatchSize - 1) / heartbeatBatchSize)
	offset := interval * time.Duration(s.number%batchCount) / time.Duration(batchCount)
	return interval - (now+offset)%interval
}

// sendReply includes the ring that the node lacks, or queues a transfer of it.
func (s *session) sendReply(needsReport bool) {
	update := &wire.RingUpdate{}
	if s.isAdmitted() && !s.isTransferQueued {
		if update = wire.NewRingUpdate(s.table.term.GetRing(), s.ringVersion); update.CountEntries() > maxSmallUpdateEntries {
			update = &wire.RingUpdate{}
			defer s.queueRingTransfer()
		}
	}
	s.sendReplyWithUpdate(needsReport, update)
}

func (s *session) queueRingTransfer() {
	s.isTransferQueued = true
	s.table.ringTransfers.AddRequest(func(finish func()) {
		s.isTransferQueued = false
		if s.table.term.HasEnded() || !s.isAdmitted() || !s.node.IsReporting() || s.ringVersion == s.table.term.GetRing().Version {
			finish()
			return
		}
		s.finishTransfer = finish
		s.sendReplyWithUpdate(true, wire.NewRingUpdate(s.table.term.GetRing(), s.ringVersion))
	})
}

// sendReplyWithUpdate takes an empty update for none.
func (s *session) sendReplyWithUpdate(needsReport bool, update *wire.RingUpdate) {
	current := s.table.term.GetRing()
	s.ringVersion, s.repliedAt = max(s.ringVersion, update.Version), s.table.config.Loop.Now()
	reply := &wire.HeartbeatReply{
		Session: s.number, Probe: s.table.lastProbe, NeedsReport: needsReport,
		IsReplica:    !s.table.term.IsMembershipSettled() || s.table.term.GetState().FindReplica(s.heartbeat.ReplicaID) != nil,
		AppliedIndex: s.table.term.GetAppliedIndex(), RingVersion: current.Version, HeartbeatDelay: s.getHeartbeatDelay(),
		Ring: update.Ring, Deltas: update.Deltas,
		// A confirmation follows the adoption of the ring.
		IsConfirmed:   s.isConfirmed && s.isAdmitted() && s.ringVersion == current.Version,
		IsUnreachable: !s.reachability.IsReachable(),
	}
	reply.DiskID, reply.Position = s.table.getKnownDisk(s.table.identifySender(s.heartbeat))
	s.awaitsReachability = reply.IsConfirmed && reply.IsUnreachable
	s.connection.Send(reply)
}
