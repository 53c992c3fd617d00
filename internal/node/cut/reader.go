package cut

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// ErrLost reports that fewer than two voters of a range can still serve their snapshots. Only a new cut helps.
var ErrLost = errors.New("the cut was lost")

// AllKeys is the interval of the whole ring.
var AllKeys = wire.ScanInterval{End: wire.ScanPosition{Slot: ring.SlotCount}}

// ListMissingIntervals returns the parts of the ring that are in none of intervals, which it sorts.
func ListMissingIntervals(intervals []wire.ScanInterval) (missing []wire.ScanInterval) {
	slices.SortFunc(intervals, func(a, b wire.ScanInterval) int { return a.Start.Compare(b.Start) })
	position := AllKeys.Start
	for _, present := range append(intervals, wire.ScanInterval{Start: AllKeys.End}) {
		if position != present.Start {
			missing = append(missing, wire.ScanInterval{Start: position, End: present.Start})
		}
		position = present.End
	}
	return missing
}

// Page is every key of the cut in Interval that has a value or an owner, by slot and then by key.
type Page struct {
	Interval wire.ScanInterval
	Records  []record.Record
}

// cursor is the unread part of an interval within one range. It has one page open at a time.
type cursor struct {
	wire.ScanInterval
	// voters have the snapshot, in order of preference. The first sends values, and the second what is newer.
	voters []*link
	// stallStart is the time of the first failure since the last page, or zero.
	stallStart time.Duration
}

// reader is one call of Coordinator.ReadCut.
type reader struct {
	*Coordinator
	onPage func(page Page, done func())
	done   func(error)
	// idleCursors take turns, so that all ranges advance together.
	idleCursors   deque.Deque[*cursor]
	openPageCount int
	// isProbing limits the rate of probeForNewCut.
	isProbing bool
	isEnded   bool
}

// ReadCut passes the pages that cover intervals to onPage, from all ranges in parallel and
// in no order, and then calls done. onPage must call its own done when it can take another page.
func (c *Coordinator) ReadCut(intervals []wire.ScanInterval, onPage func(page Page, done func()), done func(error)) {
	invariant.Check(c.ranges != nil, "cut %x is read before it was taken", c.id)
	r := &reader{Coordinator: c, onPage: onPage, done: done}
	// Each voter sends the values of an equal part of its range.
	for partIndex := range ring.ReplicaCount {
		for _, source := range c.ranges {
			getBoundary := func(index int) wire.ScanPosition {
				return wire.ScanPosition{Slot: uint32(int(source.First) + source.CountSlots()*index/ring.ReplicaCount)}
			}
			firstVoter := partIndex % len(source.voters)
			for _, interval := range intervals {
				start := slices.MaxFunc([]wire.ScanPosition{interval.Start, getBoundary(partIndex)}, wire.ScanPosition.Compare)
				end := slices.MinFunc([]wire.ScanPosition{interval.End, getBoundary(partIndex + 1)}, wire.ScanPosition.Compare)
				if start.Compare(end) < 0 {
					voters := slices.Concat(source.voters[firstVoter:], source.voters[:firstVoter])
					r.idleCursors.PushBack(&cursor{ScanInterval: wire.ScanInterval{Start: start, End: end}, voters: voters})
				}
			}
		}
	}
	c.runAfter(0, r.startPages)
}

func (r *reader) startPages() {
	for r.idleCursors.Len() > 0 && r.openPageCount < r.config.MaxOpenPages {
		r.openPageCount++
		r.readPage(r.idleCursors.PopFront())
	}
	if r.openPageCount == 0 {
		r.endRead(nil)
	}
}

func (r *reader) endRead(err error) {
	if !r.isEnded {
		r.isEnded = true
		r.done(err)
	}
}

// readPage reads one page from a voter, and then what a second voter has beyond that.
func (r *reader) readPage(source *cursor) {
	if r.isEnded || r.isClosed {
		return
	}
	voters := slices.Clone(source.voters)
	slices.SortStableFunc(voters, func(a, b *link) int { return cmp.Compare(a.failureTime, b.failureTime) })
	request := &wire.ReadSnapshot{Interval: source.ScanInterval, MaxKeyCount: r.config.PageKeyCount}
	voters[0].sendRead(request, func(first *wire.SnapshotReply, err error) {
		if err != nil {
			r.handleFailure(source, voters[0], err)
			return
		}
		request.Interval.End, request.MaxKeyCount = first.Next, 2*r.config.PageKeyCount
		request.Known = make([]wire.KeyVersion, len(first.Records))
		for index, known := range first.Records {
			request.Known[index] = wire.KeyVersion{Key: known.Key, Version: known.Version}
		}
		voters[1].sendRead(request, func(second *wire.SnapshotReply, err error) {
			if err != nil {
				r.handleFailure(source, voters[1], err)
				return
			}
			if second.Next != first.Next {
				// The first voter was far behind, so much of what it sent is wasted.
				source.voters = slices.Concat(voters[1:], voters[:1])
			}
			r.deliverPage(source, Page{wire.ScanInterval{Start: source.Start, End: second.Next}, mergeReplies(first, second)})
		})
	})
}

// mergeReplies returns the newest records before second.Next, in order, without the tombstones that have no owner.
func mergeReplies(first, second *wire.SnapshotReply) []record.Record {
	merged := slices.DeleteFunc(first.Records, func(older record.Record) bool { return wire.GetScanPosition(older.Key).Compare(second.Next) >= 0 })
	if len(second.Records) > 0 {
		// The sort is stable, so the newer record of a key comes first and is kept.
		merged = slices.Concat(second.Records, merged)
		slices.SortStableFunc(merged, func(a, b record.Record) int { return wire.GetScanPosition(a.Key).Compare(wire.GetScanPosition(b.Key)) })
		merged = slices.CompactFunc(merged, func(a, b record.Record) bool { return a.Key == b.Key })
	}
	return slices.DeleteFunc(merged, func(newest record.Record) bool { return newest.Deleted && newest.Owner.Name == "" })
}

func (r *reader) deliverPage(source *cursor, page Page) {
	if r.isEnded {
		return
	}
	source.Start, source.stallStart = page.Interval.End, 0
	r.onPage(page, func() {
		if r.isEnded || r.isClosed {
			return
		}
		if source.Start != source.End {
			r.idleCursors.PushBack(source)
		}
		r.openPageCount--
		r.startPages()
	})
}

func (r *reader) handleFailure(source *cursor, voter *link, cause error) {
	now := r.config.Loop.Now()
	source.stallStart = cmp.Or(source.stallStart, now)
	// A node repairs a corrupt value only while it is current, and only if a neighbor has it.
	isBeyondRepair := errors.Is(cause, errUnreadable) && now-source.stallStart >= r.config.RequestTimeout
	if errors.Is(cause, errNoSnapshot) || isBeyondRepair {
		source.voters = excludeLinks(source.voters, []*link{voter})
	}
	switch {
	case len(source.voters) < ring.QuorumSize:
		r.endRead(fmt.Errorf("%w in slot %d: %w", ErrLost, source.Start.Slot, cause))
	case r.config.StallTimeout > 0 && now-source.stallStart >= r.config.StallTimeout:
		r.endRead(fmt.Errorf("read slot %d: %w for %v: %w", source.Start.Slot, ErrNoQuorum, r.config.StallTimeout, cause))
	default:
		if now-source.stallStart >= min(r.config.RequestTimeout, cmp.Or(r.config.StallTimeout/2, r.config.RequestTimeout)) {
			r.probeForNewCut(source, cause)
		}
		r.runAfter(r.config.RequestTimeout/100, func() { r.readPage(source) })
	}
}

// probeForNewCut ends the read with ErrLost if the range of stalled has a quorum only with a voter that is not in the cut.
func (r *reader) probeForNewCut(stalled *cursor, cause error) {
	if r.isProbing {
		return
	}
	r.isProbing = true
	probe := r.newRound(wire.SnapshotProbe, func(probed *round, err error) {
		r.runAfter(r.config.RequestTimeout/5, func() { r.isProbing = false })
		if err == nil && len(stalled.voters)-len(excludeLinks(stalled.voters, probed.responders)) < ring.QuorumSize {
			r.endRead(fmt.Errorf("%w in slot %d: %w", ErrLost, stalled.Start.Slot, cause))
		}
	})
	probe.duration = 0
	r.startRound(r.links, probe)
}
