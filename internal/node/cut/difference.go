package cut

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxBufferedPages limits the pages that one cursor reads ahead.
	maxBufferedPages = 2
	// keyCostBytes is what a key counts toward the budget of a read, beside its bytes.
	keyCostBytes = 128
)

// Consumer takes the difference between the archive and a cut. It gets one call at a time, in the order by slot and then by key.
type Consumer interface {
	// ListArchived passes done the first page, which may be all, of the keys of interval that have a value or an owner in the archive.
	// The records need only a key, a version, an owner, a checksum, Deleted, and the TTL at the archive's last cut, with its delay.
	ListArchived(interval wire.ScanInterval, done func(Page))
	// WriteChanges takes records that replace the archive's. One for which [IsAbsent] holds deletes its key.
	WriteChanges(page Page, done func())
}

// readMode says how the difference of a slot is found.
type readMode uint8

const (
	modeChanges readMode = iota
	// modeResync compares the headers of all keys with the archive.
	modeResync
	// modeCopy reads all records of a slot that the archive lacks.
	modeCopy
)

// bufferedCursor is a cursor with the pages that wait for the consumer.
type bufferedCursor struct {
	*cursor
	mode      readMode
	pages     []Page
	isReading bool
}

// differenceReader is one call of Coordinator.ReadDifference.
type differenceReader struct {
	pairReader
	plan     Plan
	consumer Consumer
	// cursors is in order, and the first feeds the consumer.
	cursors     []*bufferedCursor
	isConsuming bool
	// budgetBytes is what remains for stale slots. reservedBytes counts their pages that are yet to be consumed, as full ones.
	budgetBytes, reservedBytes int64
	// skipped has the stale slots that stay so.
	skipped Spans
}

// ReadDifference passes consumer every key of interval, which has whole slots, in which the cut of plan differs from the archive. It may pass
// an unchanged key too. It begins no stale slot once those have taken about budgetBytes, which is positive, and passes done the skipped ones.
// Calls for several intervals of one plan may overlap. After cancel there is no further call.
func (c *Coordinator) ReadDifference(plan Plan, interval wire.ScanInterval, budgetBytes int64, consumer Consumer, done func(skipped Spans, err error)) (cancel func()) {
	c.id, c.parts, c.snapshotDelays = plan.Number.Nonce, plan.Parts, plan.SnapshotDelays
	r := &differenceReader{plan: plan, consumer: consumer, budgetBytes: budgetBytes}
	r.pairReader = pairReader{Coordinator: c, done: func(err error) { done(r.skipped, err) }}
	stale := plan.GetStaleSlots()
	missing := plan.ListMissing(stale)
	slotsByMode := [...]Spans{modeChanges: stale.Invert(), modeResync: stale.Intersect(missing.Invert()), modeCopy: missing}
	for _, share := range c.splitParts(interval) {
		for mode, slots := range slotsByMode {
			for _, selected := range slots.selectIntervals(share.ScanInterval) {
				unread := *share
				unread.ScanInterval = selected
				r.cursors = append(r.cursors, &bufferedCursor{cursor: &unread, mode: readMode(mode)})
			}
		}
	}
	slices.SortFunc(r.cursors, func(a, b *bufferedCursor) int { return a.Start.Compare(b.Start) })
	c.runAfter(0, r.advance)
	return func() { r.isEnded = true }
}

func (r *differenceReader) advance() {
	for len(r.cursors) > 0 && !r.isConsuming && len(r.cursors[0].pages) == 0 && r.isFinished(r.cursors[0]) {
		r.skipped, r.cursors = r.skipped.Union(GetSpans(r.cursors[0].ScanInterval)...), r.cursors[1:]
	}
	if len(r.cursors) == 0 {
		r.endRead(nil)
	}
	if !r.isActive() {
		return
	}
	for index, source := range r.cursors[:min(len(r.cursors), max(1, r.config.MaxOpenPages/maxBufferedPages))] {
		// The reserved pages may all be behind the first cursor, which therefore must not wait for them.
		isAffordable := source.mode == modeChanges || r.reservedBytes < r.budgetBytes || index == 0 && len(source.pages) == 0
		if !source.isReading && len(source.pages) < maxBufferedPages && !r.isFinished(source) && isAffordable {
			r.readAhead(source)
		}
	}
	if first := r.cursors[0]; !r.isConsuming && len(first.pages) > 0 {
		r.isConsuming = true
		onConsumed := func() {
			if first.mode != modeChanges {
				r.reservedBytes -= maxPageBytes
			}
			first.pages[0] = Page{}
			first.pages, r.isConsuming = first.pages[1:], false
			r.runAfter(0, r.advance)
		}
		if first.mode == modeResync {
			r.resyncPage(first.cursor, first.pages[0], onConsumed)
		} else {
			r.writeChanges(first.pages[0], onConsumed)
		}
	}
}

// isFinished reports whether source needs no further read: it is at its end, or at the start of a stale slot with no budget left.
func (r *differenceReader) isFinished(source *bufferedCursor) bool {
	return !source.isReading && (source.Start == source.End || source.mode != modeChanges && r.budgetBytes <= 0 && source.Start.Key == "")
}

func (r *differenceReader) readAhead(source *bufferedCursor) {
	request := wire.ReadSnapshot{Interval: source.ScanInterval, Selection: wire.SelectChanged, Since: r.plan.Since}
	if source.mode != modeChanges {
		request = wire.ReadSnapshot{Interval: source.ScanInterval, OmitsValues: source.mode == modeResync}
		if r.reservedBytes += maxPageBytes; r.budgetBytes <= 0 {
			request.Interval.End = getSlotEnd(request.Interval)
		}
	}
	source.isReading = true
	r.readPage(source.cursor, request, func(page Page) {
		source.Start, source.isReading = page.Interval.End, false
		if source.mode != modeChanges {
			r.chargePage(page)
			// A standby needs the former owners in a retained tombstone.
			page.removeRecords((*record.Header).IsPurgeable)
		}
		if len(page.Records) > 0 || source.mode != modeChanges {
			source.pages = append(source.pages, page)
		}
		r.advance()
	})
}

func (r *differenceReader) chargePage(page Page) {
	for index := range page.Records {
		r.budgetBytes -= int64(keyCostBytes + len(page.Records[index].Key) + len(page.Records[index].Value))
	}
}

func (r *differenceReader) writeChanges(page Page, done func()) {
	if r.isActive() {
		r.consumer.WriteChanges(page, done)
	}
}

// resyncPage compares headers with the archive, and reads the values of the keys that differ.
func (r *differenceReader) resyncPage(source *cursor, headers Page, done func()) {
	if headers.Interval.Start == headers.Interval.End || !r.isActive() {
		done()
		return
	}
	r.consumer.ListArchived(headers.Interval, func(archived Page) {
		rest := headers.truncateAt(archived.Interval.End)
		differing := Page{Interval: archived.Interval, Records: r.plan.listDifferingKeys(&headers, &archived)}
		r.copyKeys(source, differing, func() { r.resyncPage(source, rest, done) })
	})
}

// copyKeys passes the consumer the records of the keys of unread.
func (r *differenceReader) copyKeys(source *cursor, unread Page, done func()) {
	if len(unread.Records) == 0 {
		done()
		return
	}
	request := wire.ReadSnapshot{Interval: unread.Interval, Selection: wire.SelectKnown, Known: listVersions(unread.Records)}
	r.readPage(source, request, func(page Page) {
		r.chargePage(page)
		r.writeChanges(page, func() { r.copyKeys(source, unread.truncateAt(page.Interval.End), done) })
	})
}

// listDifferingKeys returns a record with only the key for each that is in just one of two pages, or not the same in both.
// A recovery with a loss of data may give a version to a second value, which the checksum shows.
func (p *Plan) listDifferingKeys(currentPage, archivedPage *Page) (differing []record.Record) {
	current, archived := currentPage.Records, archivedPage.Records
	for len(current) > 0 || len(archived) > 0 {
		switch {
		case len(current) > 0 && len(archived) > 0 && current[0].Key == archived[0].Key:
			if a, b := &current[0], &archived[0]; a.Version != b.Version || a.Checksum != b.Checksum || a.Owner != b.Owner || a.Deleted != b.Deleted ||
				!p.isTTLCurrent(a, b, currentPage.TTLDelays[a.Key]-archivedPage.TTLDelays[a.Key]) {
				differing = append(differing, record.Record{Key: a.Key})
			}
			current, archived = current[1:], archived[1:]
		case len(archived) == 0 || len(current) > 0 && compareRecords(current[0], archived[0]) < 0:
			differing, current = append(differing, record.Record{Key: current[0].Key}), current[1:]
		default:
			differing, archived = append(differing, record.Record{Key: archived[0].Key}), archived[1:]
		}
	}
	return differing
}

// isTTLCurrent reports whether the archive's TTL of a record still covers what the nodes have left, with little excess.
// It does not if the range was down while the age rose, or was running while the age stood still.
// If both stood still, only HasAgeGap shows that a standby needs the TTL again. extraDelay is the TTL delay of current less that of archived.
func (p *Plan) isTTLCurrent(current, archived *record.Record, extraDelay time.Duration) bool {
	if current.IsLive() && current.Expiry.TTL > 0 {
		excess := archived.Expiry.TTL - p.Elapsed - min(current.Expiry.TTL+extraDelay+p.TTLMargin, record.MaxTTL)
		return !p.HasAgeGap && archived.Expiry.TTL >= current.Expiry.TTL && excess >= -maxTTLShortfall && excess <= maxTTLExcess
	}
	return true
}
