package cut

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// MaxHoldDuration bounds a hold, whatever a coordinator asks for.
	MaxHoldDuration = time.Second
	// maxSnapshots bounds the snapshots of a node. One more replaces the least recently used, or is refused if that is in use.
	maxSnapshots = 4
	// maxRenewalInterval is the time for which a snapshot counts as in use. A coordinator renews it every Config.RequestTimeout.
	maxRenewalInterval = 10 * time.Second
	// expiryCheckInterval is the longest time for which a failed or expired snapshot stays open.
	expiryCheckInterval = time.Second
)

// Snapshot is the newest record of each key of a store, at one time.
type Snapshot interface {
	// Check returns an error if the snapshot no longer has all of span.
	Check(span ring.Span) error
	// ScanSlot visits the keys of slot from startKey, in order, until visit returns false.
	ScanSlot(slot ring.Slot, startKey string, visit func(key string, header record.Header) bool)
	// GetRemainingTTL returns an upper bound on what remained of expiry, which the record of key has, when the snapshot was taken.
	GetRemainingTTL(key string, expiry record.Expiry) time.Duration
	// BorrowValues fills in the values of records, which are valid until done returns.
	BorrowValues(records []record.Record, done func(errors []error))
	// EnforceLimits makes the snapshot fail, and frees it, if the store needs its space.
	EnforceLimits()
	// Close frees the snapshot.
	Close()
}

// Host is the rest of the node.
type Host interface {
	// GetRing returns the adopted ring, or nil.
	GetRing() *ring.Ring
	// GetID returns the node's ID in that ring, or zero.
	GetID() ring.NodeID
	// IsVoting reports whether the node's records of slot, with their remaining TTLs, count toward a quorum.
	IsVoting(slot ring.Slot) bool
	// SetCommitsPaused makes the commits that writers send to the node wait, or lets them go on.
	SetCommitsPaused(isPaused bool)
	// ListIntents returns the keys whose newest record is an intent, with its version.
	ListIntents() []wire.KeyVersion
	// OpenSnapshot takes a snapshot now, and calls onReadable later.
	OpenSnapshot(onReadable func()) Snapshot
}

// capture is a node's part of one cut.
type capture struct {
	target   wire.SnapshotTarget
	snapshot Snapshot
	// ranges is empty until the snapshot is readable.
	ranges             []wire.SnapshotRange
	retention, lastUse time.Duration
}

// Participant is a node's side of the protocol.
type Participant struct {
	loop eventloop.Loop
	host Host
	// hold is nil unless the node is queueing its input.
	hold     *hold
	captures []*capture
	// pause is nil unless commits are waiting.
	pause *pause
	// intentTimes holds the intents of the last poll, with the time of the first poll that saw each.
	intentTimes map[wire.KeyVersion]time.Duration
	// expiryTimer is set while there are captures.
	expiryTimer   eventloop.Timer
	openReadCount int
	isClosed      bool
}

// NewParticipant returns a participant with no snapshot.
func NewParticipant(loop eventloop.Loop, host Host) *Participant {
	return &Participant{loop: loop, host: host}
}

// Close ends all activity, and drops the held input.
func (p *Participant) Close() {
	p.isClosed = true
	if p.pause != nil {
		p.pause.timer.Stop()
		p.pause = nil
	}
	p.discardCaptures(func(*capture) bool { return true })
}

// GetSnapshotCount returns the number of open snapshots.
func (p *Participant) GetSnapshotCount() int { return len(p.captures) }

// AddRoutes makes router pass an export's requests to the participant.
func (p *Participant) AddRoutes(router *eventloop.Router) {
	eventloop.AddRoute(router, p.handleCommand)
	eventloop.AddRoute(router, p.handleRead)
}

func (p *Participant) isTarget(target wire.SnapshotTarget) bool {
	current := p.host.GetRing()
	return current != nil && current.ClusterID == target.ClusterID && current.Incarnation == target.Incarnation &&
		p.host.GetID() == target.Node
}

func (p *Participant) handleCommand(connection eventloop.Connection, command *wire.SnapshotCommand) {
	reply := &wire.SnapshotReply{RequestID: command.RequestID}
	isHeld := p.hold != nil && p.hold.cutID == command.Target.CutID
	p.endPauseOf(command)
	switch action := command.Action; {
	case !p.isTarget(command.Target):
		reply.Status = wire.StatusInvalid
	case (action == wire.SnapshotProbe || action == wire.SnapshotHold) && p.areAllSnapshotsInUse():
		reply.Status, reply.Reason = wire.StatusOverloaded, fmt.Sprintf("busy with %d other exports, which is its limit", maxSnapshots)
	case action == wire.SnapshotProbe && 0 < command.Duration && command.Duration <= maxPauseDuration:
		arrivalTime := p.loop.Now()
		p.awaitIntents(connection, command, arrivalTime, func(seenAt time.Duration) bool { return seenAt <= arrivalTime })
		return
	case action == wire.SnapshotProbe:
		reply.Ranges = p.listVotedRanges()
	case action == wire.SnapshotPause:
		p.handlePause(connection, command)
		return
	case action == wire.SnapshotHold && p.hold != nil:
		reply.Status = wire.StatusOverloaded
	case action == wire.SnapshotHold:
		timer := p.loop.After(min(command.Duration, MaxHoldDuration), p.endHold)
		p.hold = &hold{cutID: command.Target.CutID, connection: connection, timer: timer}
		reply.Ranges = p.listVotedRanges()
	case action == wire.SnapshotCapture && !isHeld:
		reply.Status, reply.Reason = wire.StatusWrongNode, "its hold timed out"
	case action == wire.SnapshotCapture:
		p.captureSnapshot(connection, command)
		p.endHold()
		return
	case action == wire.SnapshotRenew:
		if renewed := p.useCapture(command.Target); renewed != nil {
			reply.Ranges = renewed.listIntactRanges()
		} else {
			reply.Status, reply.Reason = wire.StatusWrongNode, missingSnapshotReason
		}
	case action == wire.SnapshotDiscard:
		p.discardCaptures(func(candidate *capture) bool { return candidate.target == command.Target })
		if isHeld {
			p.endHold()
		}
	default:
		reply.Status = wire.StatusInvalid
	}
	connection.Send(reply)
}

const missingSnapshotReason = "it has restarted, or its snapshot has expired"

func (p *Participant) areAllSnapshotsInUse() bool {
	return len(p.captures) == maxSnapshots &&
		!slices.ContainsFunc(p.captures, func(candidate *capture) bool { return p.loop.Now()-candidate.lastUse > maxRenewalInterval })
}

func (p *Participant) listVotedRanges() (voted []wire.SnapshotRange) {
	self := p.host.GetID()
	for _, candidate := range p.host.GetRing().Ranges {
		if candidate.HasVoter(self) && p.host.IsVoting(candidate.First) {
			voted = append(voted, wire.SnapshotRange{Span: candidate.Span, Epoch: candidate.Epoch})
		}
	}
	return voted
}

func (p *Participant) captureSnapshot(connection eventloop.Connection, command *wire.SnapshotCommand) {
	if len(p.captures) == maxSnapshots {
		oldest := slices.MinFunc(p.captures, func(a, b *capture) int { return cmp.Compare(a.lastUse, b.lastUse) })
		p.discardCaptures(func(candidate *capture) bool { return candidate == oldest })
	}
	added := &capture{target: command.Target, retention: command.Duration, lastUse: p.loop.Now()}
	ranges := omitRanges(p.listVotedRanges(), p.host.ListIntents())
	added.snapshot = p.host.OpenSnapshot(func() {
		added.ranges = ranges
		connection.Send(&wire.SnapshotReply{RequestID: command.RequestID, Ranges: ranges})
	})
	p.captures = append(p.captures, added)
	if p.expiryTimer == nil {
		p.expiryTimer = p.loop.After(expiryCheckInterval, p.expireCaptures)
	}
}

func (c *capture) listIntactRanges() []wire.SnapshotRange {
	return slices.DeleteFunc(slices.Clone(c.ranges), func(captured wire.SnapshotRange) bool { return c.snapshot.Check(captured.Span) != nil })
}

// useCapture returns the capture of target and postpones its expiry, or returns nil.
func (p *Participant) useCapture(target wire.SnapshotTarget) *capture {
	for _, candidate := range p.captures {
		if candidate.target == target {
			candidate.lastUse = p.loop.Now()
			return candidate
		}
	}
	return nil
}

func (p *Participant) expireCaptures() {
	p.expiryTimer = p.loop.After(expiryCheckInterval, p.expireCaptures)
	p.discardCaptures(func(candidate *capture) bool {
		// The capture of a failed snapshot stays, so that a read is told the reason.
		candidate.snapshot.EnforceLimits()
		return p.loop.Now()-candidate.lastUse > candidate.retention
	})
}

func (p *Participant) discardCaptures(isDiscarded func(*capture) bool) {
	p.captures = slices.DeleteFunc(p.captures, func(candidate *capture) bool {
		if !isDiscarded(candidate) {
			return false
		}
		candidate.snapshot.Close()
		return true
	})
	if len(p.captures) == 0 && p.expiryTimer != nil {
		p.expiryTimer.Stop()
		p.expiryTimer = nil
	}
}
