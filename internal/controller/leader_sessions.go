package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxNameBytes limits the address and the rack of a node.
	maxNameBytes = 255
	// heartbeatsPerReply is how rarely the leader answers when it has no news. Writes
	// are most of an idle leader's work, and a new leader announces itself anyway.
	heartbeatsPerReply = 4
	// heartbeatBatchSize is how many nodes send their heartbeats at the same time, so
	// that the leader wakes once for all. Larger batches would delay its data path.
	heartbeatBatchSize = 64
	// maxSmallUpdateEntries is the number of nodes and ranges above which a ring update waits for leader.ringTransfers.
	maxSmallUpdateEntries = 64
)

// nodeKey is the ID of a member, or else the address of a node that asks to join.
type nodeKey struct {
	id             ring.NodeID
	joiningAddress string
}

// nodeRecord is what a leader knows of one node.
type nodeRecord struct {
	nodeKey
	// session is the established one, if its connection is open.
	session *session
	// lastSession is the number of the newest session that was established, or zero.
	lastSession uint64
	heardAt     time.Duration
	// reportingSince is the time of the first heartbeat after a silence or a new session.
	reportingSince time.Duration
	// upAt and usableAt are the starts of the two durations of an outage.
	upAt, usableAt     time.Duration
	liveness           liveness
	position           replicated.DiskPosition
	nextAnnouncementAt time.Duration
	isAnnouncing       bool
	// hasMissedAnnouncement means that the last one got no reply.
	hasMissedAnnouncement bool
}

// session is one connection from a node.
//
// The first heartbeat may be arbitrarily old, so it only gets the session a number.
// The session is established by a heartbeat that repeats the number and has checked
// the last known position. A process that has ended cannot answer, and all its
// numbers are lower than those of its successor, so its reports never count again.
type session struct {
	connection eventloop.Connection
	number     uint64
	// heartbeat is the last one received. It is immutable.
	heartbeat *wire.Heartbeat
	usage     wire.NodeUsage
	// nextDiskWaits belongs to the next heartbeat.
	nextDiskWaits []wire.DiskWait
	// record is nil until the session is established.
	record *nodeRecord
	// ringVersion is what the node has once all sent replies arrive.
	ringVersion uint64
	// isTransferQueued is set while a large ring update waits. finishTransfer is set from its start until the node reports it.
	isTransferQueued bool
	finishTransfer   func()
	isConfirmed      bool
	repliedAt        time.Duration
	fences           writers.FenceProgress
	reachability
	// awaitsReachability means that the last reply lacked only a successful probe for the node to be ready.
	awaitsReachability bool
	// unreachableSince is the first of the consecutive decisions at which others could not connect to the node, or zero.
	unreachableSince time.Duration
}

func compareSessions(a, b *session) int { return cmp.Compare(a.number, b.number) }

func (l *leader) ensureRecord(key nodeKey) *nodeRecord {
	if l.nodes[key] == nil {
		now := l.config.Loop.Now()
		l.nodes[key] = &nodeRecord{nodeKey: key, heardAt: now, upAt: now, usableAt: now}
	}
	return l.nodes[key]
}

// identifySender returns the node that heartbeat speaks for. A node ID follows its disk to any address.
// A new disk takes the ID of the member at its address, and otherwise joins as a new node.
func (l *leader) identifySender(heartbeat *wire.Heartbeat) nodeKey {
	if heartbeat.Node != 0 && heartbeat.AdmittedDiskID == heartbeat.Report.DiskID {
		return nodeKey{id: heartbeat.Node}
	}
	if member := cmp.Or(l.term.GetRing().FindNodeByDisk(heartbeat.Report.DiskID), l.term.GetRing().FindNodeByAddress(heartbeat.Address)); member != nil {
		return nodeKey{id: member.ID}
	}
	return nodeKey{joiningAddress: heartbeat.Address}
}

// findOriginalAddress returns the address of a running node of whose data directory the sender of heartbeat has a copy, or "".
func (l *leader) findOriginalAddress(heartbeat *wire.Heartbeat) string {
	if node := l.getRecord(heartbeat.Node); node != nil && l.detector.isReporting(node) {
		if original := node.session.heartbeat; original.Address != heartbeat.Address && original.Report.DiskID == heartbeat.AdmittedDiskID {
			return original.Address
		}
	}
	return ""
}

func (l *leader) newAnnouncement() *wire.Inspect {
	return &wire.Inspect{LeaderAddress: l.config.Address, ClusterID: l.term.GetRing().ClusterID, RingVersion: l.term.GetRing().Version}
}

// announceTo tells a node who leads. It is how the nodes find a new leader, also
// one without a useful join address, or one that waits for a paused leader.
func (l *leader) announceTo(node *nodeRecord) {
	node.isAnnouncing = true
	l.announcements.AddRequest(func(finish func()) {
		if l.term.HasEnded() || l.getRecord(node.id) != node || l.detector.isReporting(node) {
			node.isAnnouncing = false
			finish()
			return
		}
		c := l.controller
		rpc.Call(c.caller, c.addresses.ResolveInRing(l.term.GetRing(), node.id), l.newAnnouncement(), l.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
			if err == nil && reply.Ring != nil && reply.ClusterID == l.term.GetRing().ClusterID {
				// The ring is of a later incarnation, which may have no leader, or none that knows this node's address.
				l.config.Host.AdoptRing(reply.Ring)
			}
			delay := l.config.GetHeartbeatInterval()
			if err == nil || node.liveness.isExpired {
				delay = l.config.DemoteAfter
			}
			node.isAnnouncing, node.hasMissedAnnouncement, node.nextAnnouncementAt = false, err != nil, l.config.Loop.Now()+delay
			finish()
		})
	})
}

// checkSender returns the answer to a heartbeat that this leader does not accept, or nil.
func (l *leader) checkSender(heartbeat *wire.Heartbeat) *wire.Redirect {
	current := l.term.GetRing()
	switch {
	case heartbeat.ClusterID != 0 && heartbeat.ClusterID != current.ClusterID:
		return &wire.Redirect{Refusal: describeOtherCluster(heartbeat.ClusterID, l.config.Address, current.ClusterID)}
	case heartbeat.RingVersion > current.Version, l.isRetiredSender(heartbeat) && current.Recovery.IsHeld:
		return &wire.Redirect{}
	case l.isRetiredSender(heartbeat):
		return newRetiredRedirect(current)
	case heartbeat.Node != 0 && current.FindNode(heartbeat.Node) == nil:
		return &wire.Redirect{IsRemoved: true, RingVersion: current.Version}
	case heartbeat.Address == "" || max(len(heartbeat.Address), len(heartbeat.Rack)) > maxNameBytes || heartbeat.Report.DiskID == 0:
		return &wire.Redirect{Refusal: fmt.Sprintf("a node needs a disk ID and an address, and its address and rack may have %d bytes each", maxNameBytes)}
	case l.findOriginalAddress(heartbeat) != "":
		return &wire.Redirect{OriginalAddress: l.findOriginalAddress(heartbeat)}
	case len(l.nodes) >= ring.MaxNodeCount && l.nodes[l.identifySender(heartbeat)] == nil:
		return &wire.Redirect{Refusal: fmt.Sprintf("the cluster has the maximum of %d nodes", ring.MaxNodeCount)}
	default:
		return nil
	}
}

func (l *leader) handleHeartbeat(connection eventloop.Connection, heartbeat *wire.Heartbeat) {
	open := l.sessions[connection]
	if open == nil {
		if heartbeat.Session != 0 {
			connection.Send(&wire.Redirect{})
			return
		}
		l.lastSession++
		open = &session{connection: connection, number: l.lastSession, heartbeat: heartbeat}
		l.sessions[connection] = open
	}
	heartbeat.Report.DiskWaits, open.nextDiskWaits = open.nextDiskWaits, nil
	previous := open.heartbeat
	open.heartbeat, open.ringVersion = heartbeat, max(open.ringVersion, heartbeat.RingVersion)
	if finish := open.finishTransfer; finish != nil && heartbeat.RingVersion == open.ringVersion {
		open.finishTransfer = nil
		l.config.Loop.Defer(finish)
	}
	if rejection := l.checkSender(heartbeat); rejection != nil {
		l.rejectSession(open, rejection)
		return
	}
	key := l.identifySender(heartbeat)
	if heartbeat.Address != previous.Address || heartbeat.Report.DiskID != previous.Report.DiskID || open.record != nil && open.record.nodeKey != key {
		l.rejectSession(open, &wire.Redirect{})
		return
	}
	isNew := open.record == nil
	if isNew {
		if _, position := l.getKnownDisk(key); heartbeat.Session != open.number || heartbeat.CheckedPosition != position {
			l.sendReply(open, true)
			return
		}
		if l.isSuperseded(open, key) {
			l.rejectSession(open, &wire.Redirect{})
			return
		}
		l.establishSession(open, key)
	} else if !l.detector.isReporting(open.record) || !isSameProgress(previous, heartbeat) {
		l.scheduleDecision()
	}
	if isNew || !l.detector.isReporting(open.record) {
		open.record.reportingSince = l.config.Loop.Now()
	}
	open.record.heardAt = l.config.Loop.Now()
	l.recordPosition(open)
	if interval := l.config.GetHeartbeatInterval(); isNew || open.ringVersion < l.term.GetRing().Version && !open.isTransferQueued ||
		open.record.heardAt-open.repliedAt > heartbeatsPerReply*interval-interval/2 {
		l.sendReply(open, false)
	}
	l.handleProbeAnswer(open)
}

// isSuperseded reports whether another session has the better claim to the node or to its address: a newer
// one, or a live one with another disk, unless the ring admits that of open. So a misconfigured process
// that advertises a member's address evicts nobody.
func (l *leader) isSuperseded(open *session, key nodeKey) bool {
	node, diskID := l.nodes[key], open.heartbeat.Report.DiskID
	if node != nil && (open.number < node.lastSession ||
		l.detector.isReporting(node) && node.session.heartbeat.Report.DiskID != diskID && !l.term.GetRing().IsAdmitted(key.id, diskID)) {
		return true
	}
	return slices.ContainsFunc(l.listOthersAt(open.heartbeat.Address, key), l.detector.isReporting)
}

// listOthersAt returns the node other than key that has a session from address, if there is one.
func (l *leader) listOthersAt(address string, key nodeKey) (others []*nodeRecord) {
	for _, node := range l.nodes {
		if node.nodeKey != key && node.session != nil && ring.IsSameAddress(node.session.heartbeat.Address, address) {
			others = append(others, node)
		}
	}
	return others
}

func (l *leader) establishSession(open *session, key nodeKey) {
	for _, other := range l.listOthersAt(open.heartbeat.Address, key) {
		l.endSession(other.session)
	}
	node := l.ensureRecord(key)
	if node.lastSession == 0 {
		l.detector.handleFirstContact()
	}
	if node.session != nil {
		delete(l.sessions, node.session.connection)
	}
	open.record, node.session, node.lastSession, node.nextAnnouncementAt = node, open, open.number, 0
	l.probeAddress(open, 0)
	l.scheduleDecision()
}

func (l *leader) rejectSession(open *session, rejection *wire.Redirect) {
	open.connection.Send(rejection)
	l.endSession(open)
}

// endSession removes open, which may be nil.
func (l *leader) endSession(open *session) {
	if open == nil {
		return
	}
	delete(l.sessions, open.connection)
	if node := open.record; node != nil && node.session == open {
		node.session = nil
		delete(l.status.awaitedNodes, node.id)
		l.checkStatusRound()
	}
}

// getKnownDisk returns the ring's disk ID for key, and the last position of that disk.
func (l *leader) getKnownDisk(key nodeKey) (diskID uint64, position record.Position) {
	if node := l.nodes[key]; node != nil && node.id != 0 {
		if diskID = l.term.GetRing().FindNode(node.id).DiskID; node.position.DiskID == diskID {
			position = node.position.Position
		}
	}
	return diskID, position
}

// isAdmitted reports whether open is established, with the disk that the ring names.
func (l *leader) isAdmitted(open *session) bool {
	return open.record != nil && open.record.session == open && l.term.GetRing().IsAdmitted(open.record.id, open.heartbeat.Report.DiskID)
}

// isIntact reports whether node reports, with a disk that is admitted and confirmed.
func (l *leader) isIntact(node *nodeRecord) bool {
	return l.detector.isReporting(node) && l.isAdmitted(node.session) && node.session.heartbeat.IsConfirmed
}

func (l *leader) needsConfirmation(open *session) bool {
	return open != nil && !open.isConfirmed && !open.heartbeat.IsConfirmed && l.isAdmitted(open)
}

func (l *leader) recordPosition(open *session) {
	if l.isAdmitted(open) {
		open.record.position = replicated.DiskPosition{DiskID: open.heartbeat.Report.DiskID, Position: open.heartbeat.Report.Position}
	}
	if l.needsConfirmation(open) {
		l.savePositions()
	}
}

// collectLearnerPositions returns the positions of the nodes that change, which may be nil, makes voters.
// They commit with it, since no voter has pulled such a node, and only they expose a rollback to before its copy.
func (l *leader) collectLearnerPositions(change *placement.Change) map[ring.NodeID]replicated.DiskPosition {
	if change == nil {
		return nil
	}
	positions := map[ring.NodeID]replicated.DiskPosition{}
	for _, changed := range change.Delta.Ranges {
		for _, id := range l.term.GetRing().FindRange(changed.First).Learners {
			if changed.HasVoter(id) {
				positions[id] = l.getRecord(id).position
			}
		}
	}
	return positions
}

// savePositions replicates the positions that changed. The commit also proves that
// this leader's knowledge was current, so it confirms the disks that wait.
func (l *leader) savePositions() {
	if l.isSavingPositions {
		return
	}
	changed := map[ring.NodeID]replicated.DiskPosition{}
	var unconfirmed []*session
	for _, member := range l.term.GetRing().Nodes {
		node := l.getRecord(member.ID)
		if node.position != l.term.GetState().Positions[member.ID] {
			changed[member.ID] = node.position
		}
		if l.needsConfirmation(node.session) {
			unconfirmed = append(unconfirmed, node.session)
		}
	}
	if len(changed) == 0 && len(unconfirmed) == 0 {
		return
	}
	l.isSavingPositions = true
	l.term.Propose(replicated.Entry{Positions: changed}, func(result wire.CommandReply) {
		if l.isSavingPositions = false; result.Status != wire.StatusOK {
			return
		}
		for _, open := range unconfirmed {
			if l.isAdmitted(open) {
				open.isConfirmed = true
				l.sendReply(open, false)
			}
		}
		if slices.ContainsFunc(l.term.GetRing().Nodes, func(node ring.Node) bool { return l.needsConfirmation(l.getRecord(node.ID).session) }) {
			l.savePositions()
		}
	})
}

// getHeartbeatDelay returns the time until the turn of the batch that open belongs to.
// It returns zero if waiting for that turn would skip a heartbeat.
func (l *leader) getHeartbeatDelay(open *session) time.Duration {
	now, interval := l.config.Loop.Now(), l.config.GetHeartbeatInterval()
	if open.record == nil || now-open.record.heardAt > interval/16 {
		return 0
	}
	batchCount := uint64((len(l.term.GetRing().Nodes) + heartbeatBatchSize - 1) / heartbeatBatchSize)
	offset := interval * time.Duration(open.number%batchCount) / time.Duration(batchCount)
	return interval - (now+offset)%interval
}

// sendReply includes the ring that the node lacks, or queues a transfer of it.
func (l *leader) sendReply(open *session, needsReport bool) {
	update := &wire.RingUpdate{}
	if l.isAdmitted(open) && !open.isTransferQueued {
		if update = wire.NewRingUpdate(l.term.GetRing(), open.ringVersion); update.CountEntries() > maxSmallUpdateEntries {
			update = &wire.RingUpdate{}
			defer l.queueRingTransfer(open)
		}
	}
	l.sendReplyWithUpdate(open, needsReport, update)
}

func (l *leader) queueRingTransfer(open *session) {
	open.isTransferQueued = true
	l.ringTransfers.AddRequest(func(finish func()) {
		open.isTransferQueued = false
		if l.term.HasEnded() || !l.isAdmitted(open) || !l.detector.isReporting(open.record) || open.ringVersion == l.term.GetRing().Version {
			finish()
			return
		}
		open.finishTransfer = finish
		l.sendReplyWithUpdate(open, true, wire.NewRingUpdate(l.term.GetRing(), open.ringVersion))
	})
}

// sendReplyWithUpdate takes an empty update for none.
func (l *leader) sendReplyWithUpdate(open *session, needsReport bool, update *wire.RingUpdate) {
	current := l.term.GetRing()
	open.ringVersion, open.repliedAt = max(open.ringVersion, update.Version), l.config.Loop.Now()
	reply := &wire.HeartbeatReply{
		Session: open.number, Probe: l.status.lastProbe, NeedsReport: needsReport,
		IsReplica:    !l.term.IsMembershipSettled() || l.term.GetState().FindReplica(open.heartbeat.ReplicaID) != nil,
		AppliedIndex: l.term.GetAppliedIndex(), RingVersion: current.Version, HeartbeatDelay: l.getHeartbeatDelay(open),
		Ring: update.Ring, Deltas: update.Deltas,
		// A confirmation follows the adoption of the ring.
		IsConfirmed:   open.isConfirmed && l.isAdmitted(open) && open.ringVersion == current.Version,
		IsUnreachable: !open.isReachable,
	}
	reply.DiskID, reply.Position = l.getKnownDisk(l.identifySender(open.heartbeat))
	open.awaitsReachability = reply.IsConfirmed && reply.IsUnreachable
	open.connection.Send(reply)
}
