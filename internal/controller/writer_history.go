package controller

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A fence is only an epoch: it tells neither why an epoch ended, nor who adopted it. So nodes without a replica also store
// the latest committed changes of writer names. Only a recovery reads them, and no command waits for them.

const (
	writerHistoryPrefix = "controller/writer-history/"
	// maxWriterHistoryBytes limits the sum of getWriterChangeBytes over a node's history.
	maxWriterHistoryBytes     = 1 << 20
	writerChangeOverheadBytes = 64
	// historyPageBytes limits the changes in one message, unless it has only one.
	historyPageBytes = 32 << 10
	// historyNodeCount is about how many nodes of a larger cluster get the history from the leader.
	historyNodeCount = 32
)

// writerOutcome is the Data of a wire.WriterChange.
type writerOutcome struct {
	// Writers has the entries that the Raft entry changed.
	Writers map[string]writerEntry `json:"Writers"`
	// Adopter is the name that adopted the one element of Writers, or empty.
	Adopter string `json:"Adopter,omitempty"`
}

// writerHistory is the copy in memory of the stored changes.
type writerHistory struct {
	store Store
	// changes is ordered by position. It lacks those that a replica got in a snapshot. Its elements are immutable.
	changes   []wire.WriterChange
	byteCount int
}

func compareRaftPositions(a, b wire.RaftPosition) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Index, b.Index))
}

func getWriterChangeBytes(change wire.WriterChange) int {
	return len(change.Data) + writerChangeOverheadBytes
}

func formatWriterChangeName(position wire.RaftPosition) string {
	return fmt.Sprintf("%s%016x-%016x", writerHistoryPrefix, position.Group, position.Index)
}

func loadWriterHistory(store Store) writerHistory {
	h := writerHistory{store: store}
	store.ScanMetadata(writerHistoryPrefix, func(name string, value []byte) bool {
		change := wire.WriterChange{Data: value}
		if _, err := fmt.Sscanf(name, writerHistoryPrefix+"%x-%x", &change.Position.Group, &change.Position.Index); err == nil {
			h.changes, h.byteCount = append(h.changes, change), h.byteCount+getWriterChangeBytes(change)
		}
		return true
	})
	return h
}

func (h *writerHistory) getLastPosition() wire.RaftPosition {
	if len(h.changes) == 0 {
		return wire.RaftPosition{}
	}
	return h.changes[len(h.changes)-1].Position
}

// appendChanges stores those of changes that follow the last position, and reports whether there was one.
func (h *writerHistory) appendChanges(changes ...wire.WriterChange) (hasAppended bool) {
	for _, change := range changes {
		if compareRaftPositions(change.Position, h.getLastPosition()) > 0 {
			h.store.PutMetadata(formatWriterChangeName(change.Position), change.Data)
			h.changes, h.byteCount, hasAppended = append(h.changes, change), h.byteCount+getWriterChangeBytes(change), true
		}
	}
	for h.byteCount > maxWriterHistoryBytes && len(h.changes) > 1 {
		h.store.DeleteMetadata(formatWriterChangeName(h.changes[0].Position))
		h.changes, h.byteCount = h.changes[1:], h.byteCount-getWriterChangeBytes(h.changes[0])
	}
	return hasAppended
}

// listChanges returns the first changes after position that fit in maxBytes, and at least one if there is any.
func (h *writerHistory) listChanges(position wire.RaftPosition, maxBytes int) []wire.WriterChange {
	later := h.changes[sort.Search(len(h.changes), func(index int) bool { return compareRaftPositions(h.changes[index].Position, position) > 0 }):]
	for index, change := range later {
		if maxBytes -= getWriterChangeBytes(change); maxBytes < 0 && index > 0 {
			return later[:index]
		}
	}
	return later
}

// collectWriterEntries returns the entries that change may alter, unless it only confirms fences, which a new leader does again.
func (s *state) collectWriterEntries(change *entry) map[string]writerEntry {
	names := change.listWriterNames()
	if s.FormatVersion < wire.FormatVersion4 || len(names) == len(change.ConfirmedFences) {
		return nil
	}
	entries := make(map[string]writerEntry, len(names))
	for _, name := range names {
		entries[name] = s.Writers[name]
	}
	return entries
}

func (r *raftReplica) getAppliedPosition() wire.RaftPosition {
	return wire.RaftPosition{Group: placement.GetGroup(r.state.Placement.Ring.Version), Index: r.appliedIndex}
}

// getRecoveryPosition returns the position of this node's replica. Without one it is zero, so a recovery uses the history of every group.
func (c *Controller) getRecoveryPosition() wire.RaftPosition {
	if c.replica == nil || c.replica.state == nil {
		return wire.RaftPosition{}
	}
	return c.replica.getAppliedPosition()
}

// recordWriterChange follows the application of change. previous is the result of collectWriterEntries before it.
func (r *raftReplica) recordWriterChange(change *entry, previous map[string]writerEntry) {
	outcome := writerOutcome{Writers: map[string]writerEntry{}}
	for name, earlier := range previous {
		if current, exists := r.state.Writers[name]; exists && current != earlier {
			outcome.Writers[name] = current
		}
	}
	// A restart of the group can be canceled until the node has adopted its ring.
	position := r.getAppliedPosition()
	if len(outcome.Writers) == 0 || position.Group > placement.GetGroup(r.controller.getRingVersion()) {
		return
	}
	if change.Adoption != nil {
		outcome.Adopter = change.Adoption.Adopter.Name
	}
	r.controller.history.appendChanges(wire.WriterChange{Position: position, Data: encodeJSON(outcome)})
	if r.leader != nil {
		r.leader.sendWriterHistory()
	}
}

// historyTransfer is the leader's progress in one session.
type historyTransfer struct {
	// position is the node's last, once isPositionKnown.
	position                       wire.RaftPosition
	isPositionKnown, isOutstanding bool
	pageBytes                      int
}

// sendWriterHistory keeps one page outstanding in each session.
func (l *leader) sendWriterHistory() {
	if !l.hasAnnouncedToAll {
		return
	}
	nodes := l.getRing().Nodes
	stride := ring.NodeID((len(nodes) + historyNodeCount - 1) / historyNodeCount)
	for _, node := range nodes {
		if record := l.getRecord(node.ID); node.ID%stride == 0 && record != nil && record.session != nil {
			l.sendHistoryPage(record.session)
		}
	}
}

// sendHistoryPage first asks for the node's position. A node of an earlier release never answers that.
func (l *leader) sendHistoryPage(open *session) {
	if open.history.isOutstanding || !l.isAdmitted(open) {
		return
	}
	transfer, request := &open.history, &wire.Inspect{}
	if transfer.isPositionKnown {
		if request.WriterChanges = l.replica.controller.history.listChanges(transfer.position, transfer.pageBytes); len(request.WriterChanges) == 0 {
			return
		}
	} else if !open.record.hasUnansweredHistory {
		// Otherwise the path may lose large packets, and another full page would stall this session too.
		transfer.pageBytes = historyPageBytes
	}
	transfer.isOutstanding = true
	open.record.hasUnansweredHistory = open.record.hasUnansweredHistory || transfer.isPositionKnown
	open.sendInspection(request, func(reply *wire.InspectReply) {
		open.record.hasUnansweredHistory = open.record.hasUnansweredHistory && !transfer.isPositionKnown
		transfer.position, transfer.isPositionKnown, transfer.isOutstanding = reply.LastWriterChange, true, false
		l.sendHistoryPage(open)
	})
}

// findHistorySource returns the address of the member with the latest history, or "" if that ends at or before position.
func findHistorySource(members []inspection, position wire.RaftPosition) string {
	latest := slices.MaxFunc(members, func(a, b inspection) int {
		return compareRaftPositions(a.reply.LastWriterChange, b.reply.LastWriterChange)
	}).reply
	if compareRaftPositions(latest.LastWriterChange, position) <= 0 {
		return ""
	}
	return latest.Address
}

// findIgnoredHistory returns the address of a member whose history passes the replica of restarter, if that runs an earlier release, or "".
func findIgnoredHistory(members []inspection, restarter *wire.InspectReply) string {
	if restarter.LastIndex >= restarter.AppliedIndex {
		return ""
	}
	return findHistorySource(members, wire.RaftPosition{Group: placement.GetGroup(restarter.RingVersion), Index: restarter.AppliedIndex})
}

// pullWriterHistory copies the changes after position from the node at address, until that has no more or a request fails.
func (c *Controller) pullWriterHistory(address string, position wire.RaftPosition) {
	if c.isPullingHistory {
		return
	}
	c.isPullingHistory = true
	callNode(c, address, &wire.Inspect{WriterChangesAfter: &position}, c.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
		if c.isPullingHistory = false; err == nil && reply.ClusterID == c.getClusterID() && c.history.appendChanges(reply.WriterChanges...) {
			c.pullWriterHistory(address, c.history.getLastPosition())
		}
	})
}
