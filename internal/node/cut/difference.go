package cut

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxBufferedPages limits the pages that one cursor reads ahead.
const maxBufferedPages = 2

// Consumer takes the difference between the archive and a cut. It gets one call at a time, in the order by slot and then by key.
type Consumer interface {
	// ListArchived passes done the first page, which may be all, of the keys of interval that have a value or an owner in the archive.
	// The records need only a key, a version, an owner, a checksum and Deleted.
	ListArchived(interval wire.ScanInterval, done func(Page))
	// WriteChanges takes records that replace the archive's. One for which [IsAbsent] holds deletes its key.
	WriteChanges(records []record.Record, done func())
}

// bufferedCursor is a cursor with the pages that wait for the consumer: changes or, in a resync, the headers of all keys.
type bufferedCursor struct {
	*cursor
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
}

// ReadDifference passes consumer every key of interval in which the cut of plan differs from the archive, and then calls done.
// It may pass an unchanged key too. Calls for several intervals of one plan may overlap. After cancel there is no further call.
func (c *Coordinator) ReadDifference(plan Plan, interval wire.ScanInterval, consumer Consumer, done func(error)) (cancel func()) {
	c.id, c.parts = plan.Number.Nonce, plan.Parts
	r := &differenceReader{pairReader: pairReader{Coordinator: c, done: done}, plan: plan, consumer: consumer}
	for _, unread := range c.splitParts(interval) {
		r.cursors = append(r.cursors, &bufferedCursor{cursor: unread})
	}
	c.runAfter(0, r.advance)
	return func() { r.isEnded = true }
}

func (r *differenceReader) advance() {
	for len(r.cursors) > 0 && !r.isConsuming && len(r.cursors[0].pages) == 0 && r.cursors[0].Start == r.cursors[0].End {
		r.cursors = r.cursors[1:]
	}
	if len(r.cursors) == 0 {
		r.endRead(nil)
	}
	if !r.isActive() {
		return
	}
	for _, source := range r.cursors[:min(len(r.cursors), max(1, r.config.MaxOpenPages/maxBufferedPages))] {
		if !source.isReading && len(source.pages) < maxBufferedPages && source.Start != source.End {
			r.readAhead(source)
		}
	}
	if first := r.cursors[0]; !r.isConsuming && len(first.pages) > 0 {
		r.isConsuming = true
		onConsumed := func() {
			first.pages[0] = Page{}
			first.pages, r.isConsuming = first.pages[1:], false
			r.runAfter(0, r.advance)
		}
		if first.hasChanges || r.plan.IsFirst {
			r.writeChanges(first.pages[0], onConsumed)
		} else {
			r.resyncPage(first.cursor, first.pages[0], onConsumed)
		}
	}
}

func (r *differenceReader) readAhead(source *bufferedCursor) {
	request := wire.ReadSnapshot{Interval: source.ScanInterval, OmitsValues: !r.plan.IsFirst}
	if source.hasChanges {
		request = wire.ReadSnapshot{Interval: source.ScanInterval, Selection: wire.SelectChanged, Since: r.plan.Since}
	}
	source.isReading = true
	r.readPage(source.cursor, request, func(page Page) {
		source.Start, source.isReading = page.Interval.End, false
		if !source.hasChanges {
			page.removeAbsentKeys()
		}
		if len(page.Records) > 0 || !source.hasChanges {
			source.pages = append(source.pages, page)
		}
		r.advance()
	})
}

func (r *differenceReader) writeChanges(page Page, done func()) {
	if r.isActive() {
		r.consumer.WriteChanges(page.Records, done)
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
		differing := Page{archived.Interval, listDifferingKeys(headers.Records, archived.Records)}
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
		r.writeChanges(page, func() { r.copyKeys(source, unread.truncateAt(page.Interval.End), done) })
	})
}

// listDifferingKeys returns a record with only the key for each that is in just one of two sorted lists, or not the same in both.
// A recovery with a loss of data may give a version to a second value, which the checksum shows.
func listDifferingKeys(current, archived []record.Record) (differing []record.Record) {
	for len(current) > 0 || len(archived) > 0 {
		switch {
		case len(current) > 0 && len(archived) > 0 && current[0].Key == archived[0].Key:
			if a, b := &current[0], &archived[0]; a.Version != b.Version || a.Checksum != b.Checksum || a.Owner != b.Owner || a.Deleted != b.Deleted {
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
