package cut

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ErrLost reports that fewer than two voters of a range can still serve their snapshots. Only a new cut helps.
var ErrLost = errors.New("the cut was lost")

// Page is records of the cut in Interval, by slot and then by key.
type Page struct {
	Interval wire.ScanInterval
	Records  []record.Record
	// NeedsNewCut says that one of its voters should not keep the snapshot of an export much longer.
	NeedsNewCut bool
	// TTLDelays has, unless it is zero, the time from the instant of the cut until a key's TTL is that of its record.
	TTLDelays map[string]time.Duration
}

// cursor is the unread keys of an interval within one Part.
type cursor struct {
	wire.ScanInterval
	// voters have the snapshot, in order of preference. The first sends values, and the second what is newer.
	voters []*link
	pins   pinnedPairs
	// stallStart is the time of the first failure since the last page, or zero.
	stallStart time.Duration
}

// splitParts returns the cursors of interval, in order. Each voter sends the values of an equal share of its part.
func (c *Coordinator) splitParts(interval wire.ScanInterval) (cursors []*cursor) {
	for _, part := range c.parts {
		getBoundary := func(index int) wire.ScanPosition {
			return wire.ScanPosition{Slot: uint32(int(part.First) + part.CountSlots()*index/len(part.Voters))}
		}
		for index := range part.Voters {
			if share := intersectIntervals(interval, wire.ScanInterval{Start: getBoundary(index), End: getBoundary(index + 1)}); share.Start.Compare(share.End) < 0 {
				voters := c.findLinks(slices.Concat(part.Voters[index:], part.Voters[:index]))
				cursors = append(cursors, &cursor{ScanInterval: share, voters: voters, pins: pinnedPairs{intentSlots: part.IntentSlots}})
			}
		}
	}
	return cursors
}

// pairReader reads pages from two voters at a time, and replaces a voter that fails.
type pairReader struct {
	*Coordinator
	done func(error)
	// isProbing limits the rate of probeForNewCut.
	isProbing bool
	isEnded   bool
}

func (r *pairReader) endRead(err error) {
	if !r.isEnded {
		r.isEnded = true
		r.done(err)
	}
}

func (r *pairReader) isActive() bool { return !r.isEnded && !r.isClosed }

// readPage passes done the newest records of the first page of request, tombstones included. request.Interval is within source.
// For wire.SelectKnown, request.Known is in order and has no versions.
func (r *pairReader) readPage(source *cursor, request wire.ReadSnapshot, done func(Page)) {
	if !r.isActive() {
		return
	}
	if len(source.voters) < ring.QuorumSize {
		r.endRead(fmt.Errorf("%w in slot %d: fewer than %d of its voters are in the ring", ErrLost, request.Interval.Start.Slot, ring.QuorumSize))
		return
	}
	voters := slices.Clone(source.voters)
	slices.SortStableFunc(voters, func(a, b *link) int { return cmp.Compare(a.failureTime, b.failureTime) })
	page := Page{Interval: request.Interval}
	for _, known := range request.Known {
		page.Records = append(page.Records, record.Record{Key: known.Key})
	}
	pinned, end := source.pins.findPair(request.Interval)
	if page.truncateAt(end); pinned != nil {
		voters = pinned
	}
	// askVoter merges into page what voter has beyond known.
	askVoter := func(voter *link, selection wire.SnapshotSelection, known []record.Record, maxKeyCount int, next func(added []record.Record)) {
		step := request
		step.Interval, step.Selection, step.MaxKeyCount, step.Known = page.Interval, selection, maxKeyCount, listVersions(known)
		voter.sendRead(&step, func(reply *wire.SnapshotReply, err error) {
			if err != nil {
				r.handleFailure(source, voter, pinned != nil, err, func() { r.readPage(source, request, done) })
			} else if r.isActive() {
				page.setTTLDelays(reply, r.snapshotDelays[voter.node])
				next(page.mergeReply(reply))
			}
		})
	}
	endPage := func([]record.Record) {
		source.stallStart = 0
		source.pins.pinPair(page.Interval, voters[:ring.QuorumSize])
		done(page)
	}
	askVoter(voters[0], request.Selection, page.Records, r.config.PageKeyCount, func([]record.Record) {
		firstEnd := page.Interval.End
		askVoter(voters[1], request.Selection, page.Records, 2*r.config.PageKeyCount, func(added []record.Record) {
			if page.Interval.End != firstEnd && pinned == nil {
				// The first voter was far behind, so much of what it sent is wasted.
				source.voters = append(excludeLinks(source.voters, voters[:1]), voters[0])
			}
			if request.Selection == wire.SelectChanged && len(added) > 0 {
				// A voter that catches up lists a key with a record that the other has long replaced.
				askVoter(voters[0], wire.SelectKnown, added, len(added), endPage)
			} else {
				endPage(nil)
			}
		})
	})
}

func listVersions(records []record.Record) []wire.KeyVersion {
	versions := make([]wire.KeyVersion, len(records))
	for index := range records {
		versions[index] = wire.KeyVersion{Key: records[index].Key, Version: records[index].Version}
	}
	return versions
}

func compareRecords(a, b record.Record) int {
	return wire.GetScanPosition(a.Key).Compare(wire.GetScanPosition(b.Key))
}

// mergeReply ends p where reply ends, and lets the records of reply replace its own. It returns those whose keys p lacked.
func (p *Page) mergeReply(reply *wire.SnapshotReply) (added []record.Record) {
	p.truncateAt(reply.Next)
	p.NeedsNewCut = p.NeedsNewCut || reply.NeedsNewCut
	if len(p.Records) == 0 {
		p.Records = reply.Records
		return reply.Records
	}
	for _, newer := range reply.Records {
		if index, isKnown := slices.BinarySearchFunc(p.Records, newer, compareRecords); isKnown {
			p.Records[index] = newer
		} else {
			added = append(added, newer)
		}
	}
	if len(added) > 0 {
		p.Records = appendUnion(make([]record.Record, 0, len(p.Records)+len(added)), p.Records, added, compareRecords)
	}
	return added
}

// truncateAt ends p at end, and returns the rest of it.
func (p *Page) truncateAt(end wire.ScanPosition) (rest Page) {
	count, _ := slices.BinarySearchFunc(p.Records, end, func(listed record.Record, end wire.ScanPosition) int {
		return wire.GetScanPosition(listed.Key).Compare(end)
	})
	rest = Page{Interval: wire.ScanInterval{Start: end, End: p.Interval.End}, Records: p.Records[count:], TTLDelays: p.TTLDelays}
	p.Interval.End, p.Records = end, p.Records[:count:count]
	return rest
}

// IsAbsent reports whether the key of header has neither a value nor an owner.
func IsAbsent(header *record.Header) bool { return !header.IsLive() && header.Owner.Name == "" }

func (p *Page) removeRecords(isRemoved func(*record.Header) bool) {
	p.Records = slices.DeleteFunc(p.Records, func(listed record.Record) bool { return isRemoved(&listed.Header) })
}

func (r *pairReader) handleFailure(source *cursor, voter *link, isPinned bool, cause error, retry func()) {
	now := r.config.Loop.Now()
	source.stallStart = cmp.Or(source.stallStart, now)
	// A node repairs a corrupt value only while it is current, and only if a neighbor has it.
	isBeyondRepair := errors.Is(cause, errUnreadable) && now-source.stallStart >= r.config.RequestTimeout
	if errors.Is(cause, errNoSnapshot) || isBeyondRepair {
		source.voters = excludeLinks(source.voters, []*link{voter})
	}
	switch {
	case len(source.voters) < ring.QuorumSize, isPinned && (!slices.Contains(source.voters, voter) || now-source.stallStart >= r.config.RequestTimeout):
		r.endRead(fmt.Errorf("%w in slot %d: %w", ErrLost, source.Start.Slot, cause))
	case r.config.StallTimeout > 0 && now-source.stallStart >= r.config.StallTimeout:
		r.endRead(fmt.Errorf("read slot %d: %w for %v: %w", source.Start.Slot, ErrNoQuorum, r.config.StallTimeout, cause))
	default:
		if now-source.stallStart >= min(r.config.RequestTimeout, cmp.Or(r.config.StallTimeout/2, r.config.RequestTimeout)) {
			r.probeForNewCut(source, cause)
		}
		r.runAfter(r.config.RequestTimeout/100, retry)
	}
}

// probeForNewCut ends the read with ErrLost if the range of stalled has a quorum only with a voter that is not in the cut.
func (r *pairReader) probeForNewCut(stalled *cursor, cause error) {
	if r.isProbing {
		return
	}
	r.isProbing = true
	r.startRound(r.links, r.newRound(wire.SnapshotProbe, func(probed *round, err error) {
		r.runAfter(r.config.RequestTimeout/5, func() { r.isProbing = false })
		if err == nil && len(stalled.voters)-len(excludeLinks(stalled.voters, probed.responders)) < ring.QuorumSize {
			r.endRead(fmt.Errorf("%w in slot %d: %w", ErrLost, stalled.Start.Slot, cause))
		}
	}))
}
