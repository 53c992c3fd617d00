package view

import (
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A scan buffers about scanBufferBytes of stored records, shared among the ranges, and decompresses about as much at once.
const (
	scanBufferBytes  = 8 << 20
	minScanPageBytes = 16 << 10
)

// Scanner merges the pages of every range into key order. It is not a snapshot.
type Scanner struct {
	// Timeout, unless zero, replaces Config.ReadTimeout.
	Timeout time.Duration

	reader  *Reader
	prefix  string
	cursors []*scanCursor
	// merged holds the unreturned records that precede every cursor's next page, in key order.
	merged      []scannedRecord
	bufferBytes int
	omitsValues bool
	barrier     wire.BarrierMode
}

// scannedRecord is a key with a value, which stays compressed until it is returned.
type scannedRecord struct {
	key string
	// saved is nil if the scan omits values.
	saved     *record.Record
	watermark time.Duration
}

// scanCursor is the progress of a scan in one span.
type scanCursor struct {
	span ring.Span
	// records holds the unmerged records before nextKey.
	records []scannedRecord
	nextKey string
	hasMore bool
}

// NewScanner returns a Scanner of the keys under prefix that have a value.
func (r *Reader) NewScanner(prefix string) *Scanner {
	whole := &scanCursor{span: ring.Span{Last: ring.SlotCount - 1}, hasMore: true}
	return &Scanner{reader: r, prefix: prefix, cursors: []*scanCursor{whole}, bufferBytes: scanBufferBytes}
}

// NewKeyScanner returns a Scanner whose items have only Key and Lag. It asks for pages of about bufferBytes in all.
func (r *Reader) NewKeyScanner(prefix string, bufferBytes int) *Scanner {
	scanner := r.NewScanner(prefix)
	scanner.bufferBytes, scanner.omitsValues = min(bufferBytes, scanBufferBytes), true
	return scanner
}

// NewSavedKeyScanner returns a key scanner that runs a barrier for each page, so it sees every write that was saved before the scan.
func (r *Reader) NewSavedKeyScanner(prefix string) *Scanner {
	scanner := r.NewKeyScanner(prefix, scanBufferBytes)
	scanner.barrier = wire.BarrierRequired
	return scanner
}

// Next calls done with the next items, which may be none, never before it returns.
// Only one call may be in progress. cancel fails it with cause, unless it has completed.
func (s *Scanner) Next(done func(items []Item, hasMore bool, err error)) (cancel func(cause error)) {
	read := s.reader.newOperation(func(err error) {
		if err != nil {
			done(nil, false, err)
			return
		}
		done(s.takeItems())
	})
	read.timeout = s.Timeout
	err := checkKeys(s.prefix)
	for _, cursor := range slices.Clone(s.cursors) {
		if err == nil && len(s.merged) == 0 && cursor.hasMore && len(cursor.records) == 0 {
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
		IsScan: true, Prefix: s.prefix, StartKey: cursor.nextKey, Barrier: s.barrier,
		MaxBytes: uint32(min(max(s.bufferBytes/len(s.reader.routes), minScanPageBytes), maxPageBytes)),
	}
	read.startCall(target, request, func(reply *wire.ReadReply, watermark time.Duration) error {
		for index := range reply.Records {
			saved := &reply.Records[index]
			// After a merge the range is wider than the cursor.
			if !cursor.span.Contains(ring.HashKey(saved.Key)) {
				continue
			}
			read.updateViews(saved)
			switch {
			case !saved.IsLive():
			case s.omitsValues:
				cursor.records = append(cursor.records, scannedRecord{key: strings.Clone(saved.Key), watermark: watermark})
			default:
				cursor.records = append(cursor.records, scannedRecord{saved.Key, saved, watermark})
			}
		}
		cursor.nextKey, cursor.hasMore = reply.NextKey, reply.HasMore
		return nil
	}, func() { s.readPage(read, cursor) })
}

// mergeRecords moves the records that precede every cursor's next page to merged, and reports whether there are such pages.
func (s *Scanner) mergeRecords() (hasMore bool) {
	var endKey string
	for _, cursor := range s.cursors {
		if cursor.hasMore && (!hasMore || cursor.nextKey < endKey) {
			endKey, hasMore = cursor.nextKey, true
		}
	}
	if len(s.merged) > 0 {
		return hasMore
	}
	for _, cursor := range s.cursors {
		count := len(cursor.records)
		if hasMore {
			count, _ = slices.BinarySearchFunc(cursor.records, endKey, func(scanned scannedRecord, key string) int { return strings.Compare(scanned.key, key) })
		}
		s.merged, cursor.records = append(s.merged, cursor.records[:count]...), cursor.records[count:]
	}
	slices.SortFunc(s.merged, func(left, right scannedRecord) int { return strings.Compare(left.key, right.key) })
	return hasMore
}

func (s *Scanner) takeItems() (items []Item, hasMore bool, err error) {
	hasMore = s.mergeRecords()
	for byteCount := 0; len(s.merged) > 0 && byteCount < s.bufferBytes; s.merged = s.merged[1:] {
		next := s.merged[0]
		item := Item{Key: next.key, Lag: next.watermark}
		if next.saved != nil {
			if item, err = decodeItem(next.saved, next.watermark); err != nil {
				return nil, false, err
			}
		}
		items, byteCount = append(items, item), byteCount+int(unsafe.Sizeof(item))+len(item.Key)+len(item.Value)
	}
	s.reader.setLags(items)
	return items, hasMore || len(s.merged) > 0, nil
}
