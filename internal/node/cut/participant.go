package cut

import (
	"fmt"
	"slices"
	"time"

	"github.com/gammazero/deque"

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
	// FindRecord returns the header of key, which is in slot. It is zero for an absent key.
	FindRecord(slot ring.Slot, key string) record.Header
	// PrefetchKeys loads into the CPU cache what FindRecord will read for count keys.
	PrefetchKeys(count int, getKey func(index int) string)
	// GetRemainingTTL returns an upper bound on what remained of expiry, which the record of key has, when the snapshot was taken.
	GetRemainingTTL(key string, expiry record.Expiry) time.Duration
	// BorrowValues fills in the values of records, which are valid until done returns.
	BorrowValues(records []record.Record, done func(errors []error))
	// EnforceLimits makes the snapshot fail, and frees it, if the store needs its space.
	EnforceLimits()
	// IsNearLimits reports whether the snapshot, which has not failed, has used much of what EnforceLimits allows.
	IsNearLimits() bool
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
	// ScanUnsettled visits the keys that have a pending record.
	ScanUnsettled(visit func(key string))
	// PaceExportRead calls start, which returns the size of what it reads, once the clients' writes allow. start must call done when that read has ended.
	PaceExportRead(start func(done func()) (keyCount, valueBytes int))
	// GetCopyLimitBytes returns the memory that the changed keys of all exports, and of an incomplete archive, may take.
	GetCopyLimitBytes() int64
	// OpenSnapshot takes a snapshot now, and calls onReadable later.
	OpenSnapshot(onReadable func()) Snapshot
}

// Participant is a node's side of the protocol.
type Participant struct {
	loop eventloop.Loop
	host Host
	// hold is nil unless the node is queueing its input.
	hold *hold
	// clockID names this process in the readings of its clock. It is the nonce of its first cut.
	clockID           uint64
	exports           []*series
	archive           archiveState
	lookup            pageLookup
	maxChangeSetBytes int64
	overflowCount     uint64
	// expiryTimer is set while there is a capture or a change set.
	expiryTimer eventloop.Timer
	// queuedReads holds the reads of the archive, which take turns with all other work. Each counts in openReadCount.
	queuedReads   deque.Deque[func()]
	openReadCount int
	isClosed      bool
}

// NewParticipant returns a participant with no snapshot, which drops its change set when that passes maxChangeSetBytes.
func NewParticipant(loop eventloop.Loop, host Host, maxChangeSetBytes int64) *Participant {
	return &Participant{loop: loop, host: host, maxChangeSetBytes: maxChangeSetBytes}
}

// Close ends all activity, and drops the held input.
func (p *Participant) Close() {
	p.isClosed = true
	p.discardExports(func(*series) bool { return true })
	p.archive.discardCapture()
	p.archive = archiveState{}
	if p.expiryTimer != nil {
		p.expiryTimer.Stop()
	}
}

// GetSnapshotCount returns the number of open snapshots.
func (p *Participant) GetSnapshotCount() (count int) {
	for _, open := range p.listSeries() {
		if open.capture != nil {
			count++
		}
	}
	return count
}

func (p *Participant) listSeries() []*series {
	return append(slices.Clip(p.exports), &p.archive.series)
}

// AddRoutes makes router pass the requests of coordinators to the participant.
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
	switch action := command.Action; {
	case !p.isTarget(command.Target):
		reply.Status = wire.StatusInvalid
	case (action == wire.SnapshotProbe || action == wire.SnapshotHold) && p.areAllSnapshotsInUse(command.Series):
		reply.Status, reply.Reason = wire.StatusOverloaded, fmt.Sprintf("busy with %d other exports, which is its limit", maxSnapshots)
	case action == wire.SnapshotProbe:
		reply.Ranges = p.listVotedRanges()
	case action == wire.SnapshotClaim:
		p.handleClaim(connection, command)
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
		if export := p.findExport(command.Series); export != nil {
			export.lastUse = p.loop.Now()
		}
		if renewed := p.useSeries(command.Target); renewed != nil {
			reply.ReplyTime = p.loop.Now()
			renewed.capture.describeValidity(reply)
		} else {
			reply.Status, reply.Reason = wire.StatusWrongNode, missingSnapshotReason
		}
	case action == wire.SnapshotDiscard:
		p.handleDiscard(command)
		if isHeld {
			p.endHold()
		}
	default:
		reply.Status = wire.StatusInvalid
	}
	connection.Send(reply)
}

const missingSnapshotReason = "it has restarted, or its snapshot has expired"

func (p *Participant) listVotedRanges() (voted []wire.SnapshotRange) {
	self := p.host.GetID()
	for _, candidate := range p.host.GetRing().Ranges {
		if candidate.HasVoter(self) && p.host.IsVoting(candidate.First) {
			voted = append(voted, wire.SnapshotRange{Span: candidate.Span, Epoch: candidate.Epoch})
		}
	}
	return voted
}

// useSeries returns the series whose snapshot is that of target and postpones its expiry, or returns nil.
func (p *Participant) useSeries(target wire.SnapshotTarget) *series {
	for _, candidate := range p.listSeries() {
		if candidate.capture != nil && candidate.capture.target == target {
			candidate.lastUse = p.loop.Now()
			return candidate
		}
	}
	return nil
}

func (p *Participant) handleDiscard(command *wire.SnapshotCommand) {
	discarded := p.useSeries(command.Target)
	if discarded != nil {
		discarded.discardCapture()
	}
	p.discardExports(func(export *series) bool {
		return export.id == 0 && export == discarded || export.id != 0 && export.id == command.Series && command.EndsSeries
	})
}

func (p *Participant) scheduleExpiry() {
	if p.expiryTimer != nil {
		return
	}
	p.expiryTimer = p.loop.After(expiryCheckInterval, func() {
		p.expiryTimer = nil
		p.discardExports(func(export *series) bool { return export.isExpired(p.loop.Now()) })
		if p.expireChanges() || len(p.exports) > 0 {
			p.scheduleExpiry()
		}
	})
}
