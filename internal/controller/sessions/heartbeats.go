package sessions

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/recovery"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// identifySender returns the node that heartbeat speaks for. A node ID follows its disk to any address.
// A new disk takes the ID of the member at its address, and otherwise joins as a new node.
func (t *Table) identifySender(heartbeat *wire.Heartbeat) nodeKey {
	if heartbeat.Node != 0 && heartbeat.AdmittedDiskID == heartbeat.Report.DiskID {
		return nodeKey{id: heartbeat.Node}
	}
	if member := cmp.Or(t.term.GetRing().FindNodeByDisk(heartbeat.Report.DiskID), t.term.GetRing().FindNodeByAddress(heartbeat.Address)); member != nil {
		return nodeKey{id: member.ID}
	}
	return nodeKey{joiningAddress: heartbeat.Address}
}

// findOriginalAddress returns the address of a running node of whose data directory the sender of heartbeat has a copy, or "".
func (t *Table) findOriginalAddress(heartbeat *wire.Heartbeat) string {
	if node := t.FindNode(heartbeat.Node); node != nil && node.IsReporting() {
		if original := node.session.heartbeat; original.Address != heartbeat.Address && original.Report.DiskID == heartbeat.AdmittedDiskID {
			return original.Address
		}
	}
	return ""
}

// checkSender returns the answer to a heartbeat that this leader does not accept, or nil.
func (t *Table) checkSender(heartbeat *wire.Heartbeat) *wire.Redirect {
	current := t.term.GetRing()
	switch {
	case heartbeat.ClusterID != 0 && heartbeat.ClusterID != current.ClusterID:
		return &wire.Redirect{Refusal: identity.DescribeOtherCluster(heartbeat.ClusterID, t.config.Address, current.ClusterID)}
	case heartbeat.RingVersion > current.Version:
		return &wire.Redirect{}
	case recovery.IsRetiredSender(t.term.GetPlacement(), heartbeat) && current.Recovery.IsHeld:
		if len(t.retiredSenders) < ring.MaxNodeCount && len(heartbeat.Address) <= maxNameBytes {
			t.retiredSenders[heartbeat.Address] = heartbeat.Report.DiskID
		}
		return &wire.Redirect{}
	case recovery.IsRetiredSender(t.term.GetPlacement(), heartbeat):
		return recovery.NewRetiredRedirect(current)
	case heartbeat.Node != 0 && current.FindNode(heartbeat.Node) == nil:
		return &wire.Redirect{IsRemoved: true, RingVersion: current.Version}
	case heartbeat.Address == "" || max(len(heartbeat.Address), len(heartbeat.Rack)) > maxNameBytes || heartbeat.Report.DiskID == 0:
		return &wire.Redirect{Refusal: fmt.Sprintf("a node needs a disk ID and an address, and its address and rack may have %d bytes each", maxNameBytes)}
	case t.findOriginalAddress(heartbeat) != "":
		return &wire.Redirect{OriginalAddress: t.findOriginalAddress(heartbeat)}
	case len(t.nodes) >= ring.MaxNodeCount && t.nodes[t.identifySender(heartbeat)] == nil:
		return &wire.Redirect{Refusal: fmt.Sprintf("the cluster has the maximum of %d nodes", ring.MaxNodeCount)}
	default:
		return nil
	}
}

// GetRetiredSenders returns the disk ID at each address from which a directory that a recovery has given up has asked to join. The caller must not change it.
func (t *Table) GetRetiredSenders() map[string]uint64 { return t.retiredSenders }

// HandleUsage keeps usage for the session on connection, if there is one.
func (t *Table) HandleUsage(connection eventloop.Connection, usage *wire.NodeUsage) {
	if open := t.sessions[connection]; open != nil {
		open.usage = *usage
	}
}

// HandleDiskWaits keeps waits for the next heartbeat of the session on connection, if there is one.
func (t *Table) HandleDiskWaits(connection eventloop.Connection, waits *wire.DiskWaits) {
	if open := t.sessions[connection]; open != nil {
		open.nextDiskWaits = waits.Ranges
	}
}

// HandleClose ends the session on connection, if there is one.
func (t *Table) HandleClose(connection eventloop.Connection) { t.endSession(t.sessions[connection]) }

// HandleHeartbeat opens, establishes, continues or rejects the session on connection.
func (t *Table) HandleHeartbeat(connection eventloop.Connection, heartbeat *wire.Heartbeat) {
	if connection.GetFormatVersion() < t.term.GetState().FormatVersion {
		t.refuseDowngradedNode(connection)
		return
	}
	open := t.sessions[connection]
	if open == nil {
		if heartbeat.Session != 0 {
			connection.Send(&wire.Redirect{})
			return
		}
		t.lastSession++
		open = &session{table: t, connection: connection, number: t.lastSession, heartbeat: heartbeat}
		t.sessions[connection] = open
	}
	heartbeat.Report.DiskWaits, open.nextDiskWaits = open.nextDiskWaits, nil
	previous := open.heartbeat
	open.heartbeat, open.ringVersion = heartbeat, max(open.ringVersion, heartbeat.RingVersion)
	if finish := open.finishTransfer; finish != nil && heartbeat.RingVersion == open.ringVersion {
		open.finishTransfer = nil
		t.config.Loop.Defer(finish)
	}
	if rejection := t.checkSender(heartbeat); rejection != nil {
		t.rejectSession(open, rejection)
		return
	}
	key := t.identifySender(heartbeat)
	if heartbeat.Address != previous.Address || heartbeat.Report.DiskID != previous.Report.DiskID || open.node != nil && open.node.nodeKey != key {
		t.rejectSession(open, &wire.Redirect{})
		return
	}
	isNew := open.node == nil
	if isNew {
		if _, position := t.getKnownDisk(key); heartbeat.Session != open.number || heartbeat.CheckedPosition != position {
			open.sendReply(true)
			return
		}
		if t.isSuperseded(open, key) {
			t.rejectSession(open, &wire.Redirect{})
			return
		}
		t.establishSession(open, key)
	} else if !open.node.IsReporting() || !IsSameProgress(previous, heartbeat) {
		t.config.ScheduleDecision()
	}
	t.detector.RecordHeartbeat(open.node.health, isNew)
	t.positions.recordPosition(open)
	if interval := t.config.GetHeartbeatInterval(); isNew || open.ringVersion < t.term.GetRing().Version && !open.isTransferQueued ||
		t.config.Loop.Now()-open.repliedAt > HeartbeatsPerReply*interval-interval/2 {
		open.sendReply(false)
	}
	if heartbeat.Probe == t.lastProbe {
		delete(t.awaitedNodes, open.node.id)
		t.config.HandleAnswer()
	}
}

// isSuperseded reports whether another session has the better claim to the node or to its address: a newer
// one, or a live one with another disk, unless the ring admits the disk of open. So a misconfigured process
// that advertises a member's address evicts nobody.
func (t *Table) isSuperseded(open *session, key nodeKey) bool {
	node, diskID := t.nodes[key], open.heartbeat.Report.DiskID
	if node != nil && (open.number < node.lastSession ||
		node.IsReporting() && node.session.heartbeat.Report.DiskID != diskID && !t.term.GetRing().IsAdmitted(key.id, diskID)) {
		return true
	}
	return slices.ContainsFunc(t.listOthersAt(open.heartbeat.Address, key), (*Node).IsReporting)
}

// listOthersAt returns the node other than key that has a session from address, if there is one.
func (t *Table) listOthersAt(address string, key nodeKey) (others []*Node) {
	for _, node := range t.nodes {
		if node.nodeKey != key && node.session != nil && ring.IsSameAddress(node.session.heartbeat.Address, address) {
			others = append(others, node)
		}
	}
	return others
}

func (t *Table) establishSession(open *session, key nodeKey) {
	for _, other := range t.listOthersAt(open.heartbeat.Address, key) {
		t.endSession(other.session)
	}
	node := t.ensureNode(key)
	t.detector.RecordSessionStart(node.health)
	if node.session != nil {
		delete(t.sessions, node.session.connection)
	}
	open.node, node.session, node.lastSession, node.nextAnnouncementAt = node, open, open.number, 0
	t.prober.probeAddress(open, 0)
	t.config.ScheduleDecision()
}

func (t *Table) rejectSession(open *session, rejection *wire.Redirect) {
	open.connection.Send(rejection)
	t.endSession(open)
}

// endSession removes open, which may be nil.
func (t *Table) endSession(open *session) {
	if open == nil {
		return
	}
	delete(t.sessions, open.connection)
	if node := open.node; node != nil && node.session == open {
		node.session = nil
		t.detector.RecordSessionEnd(node.health)
		delete(t.awaitedNodes, node.id)
		t.config.HandleAnswer()
	}
}

// getKnownDisk returns the ring's disk ID for key, and the last position of that disk.
func (t *Table) getKnownDisk(key nodeKey) (diskID uint64, position record.Position) {
	if node := t.nodes[key]; node != nil && node.id != 0 {
		if diskID = t.term.GetRing().FindNode(node.id).DiskID; node.position.DiskID == diskID {
			position = node.position.Position
		}
	}
	return diskID, position
}

// refuseDowngradedNode answers the heartbeat of a node whose release is older than the format version. As a voter it would drop the fields of records that it does not know.
func (t *Table) refuseDowngradedNode(connection eventloop.Connection) {
	refusal := &wire.Redirect{Refusal: fmt.Sprintf("the cluster uses wire format %d, and this node's release has format %d: upgrade it",
		t.term.GetState().FormatVersion, connection.GetFormatVersion())}
	if open := t.sessions[connection]; open != nil {
		t.rejectSession(open, refusal)
	} else {
		connection.Send(refusal)
	}
}

// IsSameProgress reports whether two heartbeats lead to the same decisions.
func IsSameProgress(a, b *wire.Heartbeat) bool {
	return a.IsConfirmed == b.IsConfirmed && a.ReplicaID == b.ReplicaID && a.Report.IsFull() == b.Report.IsFull() &&
		len(a.Report.DiskWaits) == len(b.Report.DiskWaits) && a.Report.IsOverloaded == b.Report.IsOverloaded && a.Report.HasHeadroom == b.Report.HasHeadroom &&
		a.Report.IsDiskStalled == b.Report.IsDiskStalled && slices.Equal(a.Report.UnreachableNodes, b.Report.UnreachableNodes) &&
		slices.EqualFunc(a.Report.Ranges, b.Report.Ranges, func(x, y wire.RangeReport) bool {
			return x.Epoch == y.Epoch && x.IsCaughtUp == y.IsCaughtUp && (x.Lag > placement.MaxHealthyLag) == (y.Lag > placement.MaxHealthyLag)
		})
}
