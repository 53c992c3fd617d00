package cut

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Round is one cut, as a step of a copy of the cluster: the archive, or an export. Backup files store it as JSON.
//
// A node cannot keep a snapshot for as long as a large copy takes. So each round takes a new cut, reads the changes of the slots that the
// copy has, and then as many stale slots as there is time for. The copy equals the cut of the first round that leaves none.
type Round struct {
	// Series is the same in all rounds of an export, and zero in the archive.
	Series uint64 `json:",omitempty"`
	Number wire.CutNumber
	// Since is the number of a cut whose changes the copy has, or zero if the nodes know no such cut.
	Since wire.CutNumber
	// Stale has the slots whose changes since that cut do not bring the copy to this one.
	Stale Spans
	// Age is the clock of the copy's TTLs, and Clocks its references. See measureAge.
	Age    time.Duration
	Clocks []wire.NodeClock
	// HasAgeGap says that Age may have stood still since the stale slots were copied. A standby's deadlines have not, so a resync stores every TTL again.
	HasAgeGap bool `json:",omitempty"`
	// TTLMargin exceeds the error of Age. With it, a TTL that runs down by Age does not end early.
	TTLMargin time.Duration
}

// Plan is what any coordinator needs to read a cut. It can be encoded as JSON.
type Plan struct {
	Round
	// IsFirst says that the archive is empty, so the difference is every key. Missing has the stale slots of which that holds.
	IsFirst bool
	Missing Spans
	// Elapsed is the Age since the previous round.
	Elapsed time.Duration
	// Parts covers every slot, in order.
	Parts []Part
	// SnapshotDelays has the time from the instant of the cut's TTLs to a node's snapshot, unless that is negligible. See clockOffset.
	SnapshotDelays map[ring.NodeID]time.Duration `json:",omitempty"`
	// instant is the time of the TTLs on the coordinator's clock. readings has the clock of each node of format version 6 at that time.
	instant  time.Duration
	readings []wire.NodeClock
}

// ListResyncParts returns the parts of p that need a resync.
func (p *Plan) ListResyncParts() []Part {
	return slices.DeleteFunc(slices.Clone(p.Parts), func(part Part) bool { return part.HasChanges })
}

func (p *Plan) getUntrackedSlots() (untracked Spans) {
	for _, part := range p.ListResyncParts() {
		untracked = untracked.Union(part.Span)
	}
	return untracked
}

// GetStaleSlots returns Stale, also for a plan of a coordinator of release 0.5, which does not set it.
func (p *Plan) GetStaleSlots() Spans { return p.Stale.Union(p.getUntrackedSlots()...) }

// ListMissing returns the slots of stale that the archive has never copied.
func (p *Plan) ListMissing(stale Spans) Spans {
	if p.IsFirst {
		return stale
	}
	return stale.Intersect(p.Missing)
}

// ContinueCopy sets the stale slots and the age of p, for a copy that has the Stale, Age, Clocks and HasAgeGap of base.
// The age is defaultAge if no clock has a reading, or if the clocks are far ahead of it and no slot's changes are known.
func (p *Plan) ContinueCopy(base Round, defaultAge time.Duration) {
	p.Stale = base.Stale.Union(p.getUntrackedSlots()...)
	age, isKnown := measureAge(base.Clocks, p.readings)
	if !isKnown && len(p.readings) > 0 {
		p.Stale = getAllSlots()
	}
	p.HasAgeGap = base.HasAgeGap && len(base.Stale) > 0
	if !isKnown || len(p.getUntrackedSlots().Invert()) == 0 && age > defaultAge+maxClockError {
		age, base.Clocks, p.HasAgeGap = defaultAge, nil, true
	}
	p.Age = max(age, base.Age)
	p.Elapsed, p.Clocks = p.Age-base.Age, updateReferences(base.Clocks, p.readings, p.Age)
}

// GetArchivedTTL returns what the archive stores for the record of page at index: its TTL, and the age that passes before that runs down.
// Their sum lasts until the nodes' deadline, by the age of any later cut. The TTL alone is close to what the voter has reported.
// For example, a put with a TTL of 60 s is saved 2 s after the cut. With a margin of 0.3 s it gets 60.6 s, and a delay of 1.7 s.
func (p *Plan) GetArchivedTTL(page *Page, index int) (ttl, delay time.Duration) {
	listed := &page.Records[index]
	if listed.Expiry.TTL == 0 {
		return 0, 0
	}
	total := min(listed.Expiry.TTL+page.TTLDelays[listed.Key]+p.TTLMargin, record.MaxTTL)
	ttl = min(total, listed.Expiry.TTL+maxTTLExtension)
	return ttl, total - ttl
}

// ListUnread returns what an export has yet to read of r, after the pages of the intervals read: first changes, and then whole slots.
func (r *Round) ListUnread(read []wire.ScanInterval) (changed, stale []wire.ScanInterval) {
	unread := ListMissingIntervals(read)
	return r.Stale.Invert().selectIntervals(unread...), r.Stale.selectIntervals(unread...)
}

// GetBase returns the argument of Coordinator.TakeCut for the round after r, of which an export has the pages of the intervals read.
// A slot that was begun stays stale, since its keys must come from one pair of voters.
func (r *Round) GetBase(read []wire.ScanInterval) Round {
	base := *r
	if changed, stale := r.ListUnread(read); len(changed) == 0 {
		base.Since, base.Stale = r.Number, GetSpans(stale...)
	}
	return base
}

// NewExport returns the argument of Coordinator.TakeCut for the first round of an export. series is random, and not zero.
func NewExport(series uint64) Round { return Round{Series: series, Stale: getAllSlots()} }
