package plain

import (
	"fmt"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A scan buffers about scanBufferBytes of stored records, shared among the ranges, and decompresses about as much at once.
const (
	scanBufferBytes  = 8 << 20
	minScanPageBytes = 16 << 10
	// A range's page of a limited scan has its share of the limit, a quarter more and spareScanKeys, so that a second page is rare.
	spareScanKeys = 8
)

// Scanner merges the pages of every range into key order. It is not a snapshot.
type Scanner struct {
	// Timeout, unless zero, replaces Config.Timeout.
	Timeout time.Duration
	// OnStoredSize, unless nil, gets the stored length of each returned key's value.
	OnStoredSize func(key string, valueBytes uint32)

	reader  *Reader
	prefix  string
	cursors []*scanCursor
	// merged holds the unreturned records that precede every cursor's next page, in key order.
	merged  []scannedRecord
	options query.ScanOptions
	// itemCount is the number of items returned.
	itemCount int
	barrier   wire.BarrierMode
	// includesOwnedAbsentKeys adds the keys that have an owner and no value.
	includesOwnedAbsentKeys bool
}

// scannedRecord is a key with a value, which stays compressed until it is returned.
type scannedRecord struct {
	*record.Record
	watermark time.Duration
}

// scanCursor is the progress of a scan in one span.
type scanCursor struct {
	span ring.Span
	// records holds the unmerged records of the earlier pages.
	records []scannedRecord
	// nextKey is the wire.Read.StartKey of the next page.
	nextKey string
	hasMore bool
	// pageKeyCount is the number of records that the last page added.
	pageKeyCount int
}

// NewScanner returns a Scanner of the keys under prefix that have a value.
func (r *Reader) NewScanner(prefix string) *Scanner {
	return r.NewRangeScanner(prefix, query.ScanOptions{})
}

// NewRangeScanner is NewScanner with options.
func (r *Reader) NewRangeScanner(prefix string, options query.ScanOptions) *Scanner {
	whole := &scanCursor{span: query.FindPrefixSpan(prefix), nextKey: options.After, hasMore: true}
	return &Scanner{reader: r, prefix: prefix, options: options, cursors: []*scanCursor{whole}}
}

// NewSavedKeyScanner returns a Scanner without values that runs a barrier for each page, so it sees every write that was saved before the scan.
// It also returns the keys that have an owner and no value.
func (r *Reader) NewSavedKeyScanner(prefix string) *Scanner {
	scanner := r.NewRangeScanner(prefix, query.ScanOptions{OmitsValues: true})
	scanner.barrier, scanner.includesOwnedAbsentKeys = wire.BarrierRequired, true
	return scanner
}

// Next calls done with the next items, which may be none, never before it returns.
// Only one call may be in progress. cancel fails it with cause, unless it has completed.
func (s *Scanner) Next(done func(items []query.Item, hasMore bool, err error)) (cancel func(cause error)) {
	read := s.reader.newOperation(func(err error) {
		if err != nil {
			done(nil, false, err)
			return
		}
		done(s.takeItems())
	})
	read.timeout = s.Timeout
	err := query.CheckKeys(s.prefix, s.options.After)
	if s.options.IsReverse && s.reader.calls.session.GetRing().FormatVersion < wire.FormatVersion5 {
		err = fmt.Errorf("%w: a reverse scan needs every node to run 0.5 or later", session.ErrUnavailable)
	}
	for _, cursor := range slices.Clone(s.cursors) {
		// Pages end at different keys, so each merge empties only one cursor. Refilling only that one would read the ranges in turn.
		if err == nil && len(s.merged) == 0 && cursor.hasMore && 2*len(cursor.records) <= cursor.pageKeyCount {
			s.readPage(read, cursor)
		}
	}
	if len(read.calls) == 0 {
		read.end(err)
	}
	return read.end
}

// readPage refills a cursor. One that spans several ranges is divided first.
func (s *Scanner) readPage(read *operation, cursor *scanCursor) {
	target := s.reader.routes.FindRoute(cursor.span.First)
	if target.Span.Last < cursor.span.Last {
		remainder := &scanCursor{span: ring.Span{First: target.Span.Last + 1, Last: cursor.span.Last}, nextKey: cursor.nextKey, hasMore: true}
		cursor.span.Last = target.Span.Last
		s.cursors = append(s.cursors, remainder)
		s.readPage(read, remainder)
	}
	request := wire.Read{
		IsScan: true, Prefix: s.prefix, StartKey: cursor.nextKey, Barrier: s.barrier,
		IsReverse: s.options.IsReverse, OmitsValues: s.options.OmitsValues, MaxKeyCount: s.computePageKeyCount(),
		MaxBytes: uint32(min(max(scanBufferBytes/len(s.cursors), minScanPageBytes), maxPageBytes)),
	}
	read.startCall(target, request, func(reply *wire.ReadReply, watermark time.Duration) error {
		previousCount := len(cursor.records)
		for index := range reply.Records {
			saved := &reply.Records[index]
			// After a merge the range is wider than the cursor.
			if !cursor.span.Contains(ring.HashKey(saved.Key)) {
				continue
			}
			if !s.options.OmitsValues || !saved.IsLive() {
				s.reader.views.ApplyRecord(saved, read.startTime)
			}
			if (saved.IsLive() || s.includesOwnedAbsentKeys && !saved.IsVacant()) && s.options.IsAfterStart(saved.Key) {
				cursor.records = append(cursor.records, scannedRecord{saved, watermark})
			}
		}
		cursor.nextKey, cursor.hasMore, cursor.pageKeyCount = reply.NextKey, reply.HasMore, len(cursor.records)-previousCount
		return nil
	}, func() { s.readPage(read, cursor) })
}

// computePageKeyCount returns the wire.Read.MaxKeyCount of one cursor.
func (s *Scanner) computePageKeyCount() uint32 {
	if s.options.Limit == 0 {
		return 0
	}
	remainingCount := min(s.options.Limit-s.itemCount, maxPageBytes)
	// A page may start with ScanOptions.After.
	return uint32(min(remainingCount+1, remainingCount*5/4/len(s.cursors)+spareScanKeys))
}

// mergeRecords moves the records that precede every cursor's next page to merged, and reports whether there are such pages.
func (s *Scanner) mergeRecords() (hasMore bool) {
	var endKey string
	for _, cursor := range s.cursors {
		if cursor.hasMore && (!hasMore || s.options.CompareKeys(cursor.nextKey, endKey) < 0) {
			endKey, hasMore = cursor.nextKey, true
		}
	}
	if len(s.merged) > 0 {
		return hasMore
	}
	for _, cursor := range s.cursors {
		count := len(cursor.records)
		if hasMore {
			count = sort.Search(count, func(index int) bool { return cursor.records[index].Key >= endKey != s.options.IsReverse })
		}
		s.merged, cursor.records = append(s.merged, cursor.records[:count]...), cursor.records[count:]
	}
	slices.SortFunc(s.merged, func(left, right scannedRecord) int { return s.options.CompareKeys(left.Key, right.Key) })
	return hasMore
}

func (s *Scanner) takeItems() (items []query.Item, hasMore bool, err error) {
	hasMore = s.mergeRecords()
	for byteCount := 0; len(s.merged) > 0 && byteCount < scanBufferBytes; s.merged = s.merged[1:] {
		next := s.merged[0]
		item := query.Item{Key: next.Key, Found: next.IsLive(), Version: next.Version, Owner: next.Owner.Name, Lag: next.watermark}
		if !s.options.OmitsValues {
			if item, err = decodeItem(next.Record, next.watermark); err != nil {
				return nil, false, err
			}
		}
		if s.OnStoredSize != nil {
			s.OnStoredSize(next.Key, next.ValueLength)
		}
		items, byteCount = append(items, item), byteCount+int(unsafe.Sizeof(item))+len(item.Key)+len(item.Value)
		if s.itemCount++; s.itemCount == s.options.Limit {
			s.cursors, s.merged, hasMore = nil, nil, false
			break
		}
	}
	s.reader.setLags(items)
	return items, hasMore || len(s.merged) > 0, nil
}
