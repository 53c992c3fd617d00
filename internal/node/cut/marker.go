package cut

import (
	"cmp"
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
	series
	// changesEnd is the time at which changes is dropped.
	changesEnd time.Duration
	// isCopying gives changes the memory limit of a copy. See updateCopying.
	isCopying bool
}

// HandleMarker follows a rise of the node's cut number, which the caller has just put in the store, and precedes the next message.
func (p *Participant) HandleMarker(marker *wire.Marker) {
	current, a := p.host.GetRing(), &p.archive
	if current == nil || current.ClusterID != marker.ClusterID || findArchiveRefusal(current) != "" {
		a.discardCapture()
		a.changes = changeSet{}
		return
	}
	p.startCut(&a.series, marker.Number, unclaimedRetention)
	a.changesEnd = max(a.changesEnd, p.loop.Now()+unclaimedRetention)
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
	for _, export := range p.exports {
		export.changes.restrictSpans(voterSpans)
	}
}

// HandleSaved takes each record that the store saves. It runs inside the mutation.
func (p *Participant) HandleSaved(slot ring.Slot, key string, saved record.Version, isRepeatedDelete bool) {
	for _, export := range p.exports {
		export.handleSaved(slot, key, saved, isRepeatedDelete, p.getCopyLimitBytes())
	}
	limitBytes := p.maxChangeSetBytes
	if p.archive.isCopying {
		limitBytes = max(limitBytes, p.getCopyLimitBytes())
	}
	if p.archive.handleSaved(slot, key, saved, isRepeatedDelete, limitBytes) {
		p.overflowCount++
	}
}

// GetChangeSetBytes returns the memory of the keys that have changed since the last cuts of the archive and of the exports.
func (p *Participant) GetChangeSetBytes() int64 {
	memoryBytes := p.archive.changes.getMemoryBytes()
	for _, export := range p.exports {
		memoryBytes += export.changes.getMemoryBytes()
	}
	return memoryBytes
}

// GetOverflowCount returns how often those of the archive have passed their limit, and were dropped.
func (p *Participant) GetOverflowCount() uint64 { return p.overflowCount }

// handleClaim answers wire.SnapshotClaim.
func (p *Participant) handleClaim(connection eventloop.Connection, command *wire.SnapshotCommand) {
	a := &p.archive
	if p.useSeries(command.Target) != &a.series {
		connection.Send(&wire.SnapshotReply{
			RequestID: command.RequestID, Status: wire.StatusWrongNode,
			Reason: cmp.Or(findArchiveRefusal(p.host.GetRing()), "it has a later cut number, or has restarted"),
		})
		return
	}
	a.retention, a.changesEnd = command.Duration, p.loop.Now()+changeRetention
	a.changes.dropPublished(command.Since)
	p.updateCopying(command, a.capture.ranges)
	p.describeCut(&a.series, connection, command)
}

// updateCopying follows a claim of the ranges voted. A copy lasts from its first round, of which the coordinator cannot know beforehand,
// until the changes that were made during it fit the ordinary limit with room to spare. Otherwise their loss would start the next resync.
func (p *Participant) updateCopying(claim *wire.SnapshotCommand, voted []wire.SnapshotRange) {
	a := &p.archive
	a.isCopying = claim.IsCopying || a.isCopying && a.changes.getMemoryBytes() > p.maxChangeSetBytes/2 ||
		slices.ContainsFunc(voted, func(candidate wire.SnapshotRange) bool { return !a.changes.hasChanges(candidate.Span, claim.Since) })
}

// expireChanges reports whether a snapshot or a change set of the archive remains.
func (p *Participant) expireChanges() (isActive bool) {
	a := &p.archive
	if a.isExpired(p.loop.Now()) {
		a.discardCapture()
	}
	if a.capture == nil && p.loop.Now() > a.changesEnd {
		a.changes, a.isCopying = changeSet{}, false
	}
	return a.capture != nil || len(a.changes.trees) > 0
}
