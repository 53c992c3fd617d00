package view

import (
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A scan buffers about scanBufferBytes, shared among the ranges.
const (
	scanBufferBytes  = 8 << 20
	minScanPageBytes = 16 << 10
)

// Scanner merges the pages of every range into key order. It is not a snapshot.
type Scanner struct {
	reader  *Reader
	prefix  string
	cursors []*scanCursor
}

// scanCursor is the progress of a scan in one span.
type scanCursor struct {
	span ring.Span
	// items holds the unreturned values before nextKey, with watermarks in place of lags.
	items   []Item
	nextKey string
	hasMore bool
}

// NewScanner returns a Scanner of the keys under prefix that have a value.
func (r *Reader) NewScanner(prefix string) *Scanner {
	whole := &scanCursor{span: ring.Span{Last: ring.SlotCount - 1}, hasMore: true}
	return &Scanner{reader: r, prefix: prefix, cursors: []*scanCursor{whole}}
}

// Next calls done with the next items, which may be none, never before it returns.
// Only one call may be in progress. cancel fails it with cause, unless it has completed.
func (s *Scanner) Next(done func(items []Item, hasMore bool, err error)) (cancel func(cause error)) {
	read := s.reader.newOperation(func(err error) {
		if err != nil {
			done(nil, false, err)
			return
		}
		items, hasMore := s.takeItems()
		done(items, hasMore, nil)
	})
	err := checkKeys(s.prefix)
	for _, cursor := range slices.Clone(s.cursors) {
		if err == nil && cursor.hasMore && len(cursor.items) == 0 {
			s.readPage(read, cursor)
		}
	}
	if len(read.calls) == 0 {
		read.end(err)
	}
	return read.end
}

// readPage refills an empty cursor. One that spans several ranges is divided first.
func (s *Scanner) readPage(read *operation, cursor *scanCursor) {
	target := s.reader.findRoute(cursor.span.First)
	if target.span.Last < cursor.span.Last {
		remainder := &scanCursor{span: ring.Span{First: target.span.Last + 1, Last: cursor.span.Last}, nextKey: cursor.nextKey, hasMore: true}
		cursor.span.Last = target.span.Last
		s.cursors = append(s.cursors, remainder)
		s.readPage(read, remainder)
	}
	request := wire.Read{
		IsScan: true, Prefix: s.prefix, StartKey: cursor.nextKey,
		MaxBytes: uint32(min(max(scanBufferBytes/len(s.reader.routes), minScanPageBytes), maxPageBytes)),
	}
	read.startCall(target, request, func(reply *wire.ReadReply, watermark time.Duration) error {
		for index := range reply.Records {
			// After a merge the range is wider than the cursor.
			if !cursor.span.Contains(ring.HashKey(reply.Records[index].Key)) {
				continue
			}
			item, err := read.acceptRecord(&reply.Records[index], watermark)
			if err != nil {
				return err
			}
			if item.Found {
				cursor.items = append(cursor.items, item)
			}
		}
		cursor.nextKey, cursor.hasMore = reply.NextKey, reply.HasMore
		return nil
	}, func() { s.readPage(read, cursor) })
}

// takeItems returns the buffered items that precede every cursor's next page.
func (s *Scanner) takeItems() (items []Item, hasMore bool) {
	var endKey string
	for _, cursor := range s.cursors {
		if cursor.hasMore && (!hasMore || cursor.nextKey < endKey) {
			endKey, hasMore = cursor.nextKey, true
		}
	}
	for _, cursor := range s.cursors {
		count := len(cursor.items)
		if hasMore {
			count, _ = slices.BinarySearchFunc(cursor.items, endKey, func(item Item, key string) int { return strings.Compare(item.Key, key) })
		}
		items, cursor.items = append(items, cursor.items[:count]...), cursor.items[count:]
	}
	slices.SortFunc(items, func(left, right Item) int { return strings.Compare(left.Key, right.Key) })
	s.reader.setLags(items)
	return items, hasMore
}
