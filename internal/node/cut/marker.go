package cut

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// unclaimedRetention is the time for which a marker's snapshot waits for its coordinator.
	unclaimedRetention = 5 * time.Second
	// changeRetention is the time without a coordinator after which the archive counts as stopped, and writes no longer pay for it.
	changeRetention = 2 * time.Hour
)

// archiveState is a node's part in the archive. The zero archiveState does nothing.
type archiveState struct {
	number wire.CutNumber
	// capture is the snapshot of number, or nil, and pendingKeys holds the keys of its pending records.
	capture     *capture
	pendingKeys *changeTree
	changes     changeSet
	// changesEnd is the time at which changes is dropped.
	changesEnd time.Duration
}

// HandleMarker follows a rise of the node's cut number, which the caller has just put in the store, and precedes the next message.
func (p *Participant) HandleMarker(marker *wire.Marker) {
	p.discardArchiveCapture()
	current, a := p.host.GetRing(), &p.archive
	if current == nil || current.ClusterID != marker.ClusterID || findArchiveRefusal(current) != "" {
		a.changes = changeSet{}
		return
	}
	a.number, a.pendingKeys = marker.Number, newChangeTree(marker.Number)
	a.capture = p.openCapture(wire.SnapshotTarget{
		ClusterID: current.ClusterID, Incarnation: current.Incarnation, Node: p.host.GetID(), CutID: marker.Number.Nonce,
	}, unclaimedRetention)
	for key := range a.capture.unsettled {
		a.pendingKeys.addKey(ring.HashKey(key), key)
	}
	a.changes.startInterval(marker.Number, a.capture.ranges)
	a.changesEnd = max(a.changesEnd, p.loop.Now()+unclaimedRetention)
	p.scheduleExpiry()
}

// findArchiveRefusal returns why no cut of the cluster of current may be archived, or "".
func findArchiveRefusal(current *ring.Ring) string {
	switch {
	case current.FormatVersion < wire.FormatVersion5:
		return "the archive needs release 0.5 or later on every node"
	case current.Recovery.IsHeld:
		// The archive may hold the best copy of what a recovered range lacks, which the operator must be able to restore first.
		return "the cluster has been recovered, and is archived again after ringkv resume"
	default:
		return ""
	}
}

// HandleRing follows each ring that the node applies. isAdmitted says that the ring has the node's disk.
func (p *Participant) HandleRing(isAdmitted bool) {
	var voterSpans []ring.Span
	for _, candidate := range p.host.GetRing().Ranges {
		if isAdmitted && candidate.HasVoter(p.host.GetID()) {
			voterSpans = append(voterSpans, candidate.Span)
		}
	}
	p.archive.changes.restrictSpans(voterSpans)
}

// HandleSaved takes each record that the store saves. It runs inside the mutation.
func (p *Participant) HandleSaved(slot ring.Slot, key string, saved record.Version, isRepeatedDelete bool) {
	for _, open := range p.captures {
		open.handleSaved(slot, key, saved)
	}
	a := &p.archive
	if a.capture != nil {
		a.capture.handleSaved(slot, key, saved)
	}
	if isRepeatedDelete {
		// The first delete is in the last cut, or in the change set.
		return
	}
	if a.changes.addKey(slot, key); a.changes.getMemoryBytes() > p.maxChangeSetBytes {
		a.changes = changeSet{}
		p.overflowCount++
	}
}

// GetChangeSetBytes returns the memory of the keys that have changed since the archive's last cut.
func (p *Participant) GetChangeSetBytes() int64 { return p.archive.changes.getMemoryBytes() }

// GetOverflowCount returns how often those keys have passed their limit, and were dropped.
func (p *Participant) GetOverflowCount() uint64 { return p.overflowCount }

// handleClaim answers wire.SnapshotClaim.
func (p *Participant) handleClaim(connection eventloop.Connection, command *wire.SnapshotCommand) {
	reply, claimed, a := &wire.SnapshotReply{RequestID: command.RequestID}, p.useCapture(command.Target), &p.archive
	if claimed == nil || claimed != a.capture {
		reply.Status, reply.Reason = wire.StatusWrongNode, "it has a later cut number, or has restarted"
		if refusal := findArchiveRefusal(p.host.GetRing()); refusal != "" {
			reply.Reason = refusal
		}
		connection.Send(reply)
		return
	}
	claimed.retention, a.changesEnd = command.Duration, p.loop.Now()+changeRetention
	a.changes.dropPublished(command.Since)
	claimed.awaitSettlement(command.SettleTimeout, func() {
		claimed.describeValidity(reply)
		for _, voted := range reply.Ranges {
			if a.changes.hasChanges(voted.Span, command.Since) {
				reply.TrackedEpochs = append(reply.TrackedEpochs, voted.Epoch)
			}
		}
		connection.Send(reply)
	})
}

// listChangeTrees returns the trees of the keys that the archive's snapshot lists.
func (a *archiveState) listChangeTrees() []*changeTree {
	return slices.Concat(a.changes.listTreesBefore(a.number), []*changeTree{a.pendingKeys})
}

func (p *Participant) discardArchiveCapture() {
	if a := &p.archive; a.capture != nil {
		a.capture.close()
		a.capture, a.pendingKeys = nil, nil
	}
}

// expireChanges reports whether a snapshot or a change set of the archive remains.
func (p *Participant) expireChanges() (isActive bool) {
	a := &p.archive
	if a.capture == nil && p.loop.Now() > a.changesEnd {
		a.changes = changeSet{}
	}
	return a.capture != nil || len(a.changes.trees) > 0
}
