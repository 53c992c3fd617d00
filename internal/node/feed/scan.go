package feed

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// scanSliceCount times Config.SliceKeys limits the keys that one page of a plain scan examines. Two thirds of them belong to
// other ranges, and each page costs a round trip. See journal/decisions/range-scans.md.
const scanSliceCount = 4

// keyRange selects the keys of a page. startKey is as in wire.Read.
type keyRange struct {
	span             ring.Span
	prefix, startKey string
	isReverse        bool
}

// scanResult says where a scan continues, if hasMore.
type scanResult struct {
	nextKey       string
	hasMore       bool
	examinedCount int
}

// addScannedRecords fills reply with the page that request asks for, up to about maxBytes.
func (f *Feed) addScannedRecords(reply *wire.ReadReply, request *wire.Read, maxBytes int) {
	selected, liveCount := keyRange{request.Span, request.Prefix, request.StartKey, request.IsReverse}, uint32(0)
	page := f.scanPage(selected, scanSliceCount*f.config.SliceKeys, func(saved record.Record) bool {
		reply.Records = append(reply.Records, saved)
		if request.OmitsValues {
			maxBytes -= computeRecordBytes(saved.Key, 0)
		} else {
			maxBytes -= computeRecordBytes(saved.Key, saved.ValueLength)
		}
		if saved.IsLive() {
			liveCount++
		}
		return maxBytes > 0 && (request.MaxKeyCount == 0 || liveCount < request.MaxKeyCount)
	})
	reply.NextKey, reply.HasMore = page.nextKey, page.hasMore
}

// scanPage visits the saved records of selected, without their values, until visit returns false or maxKeyCount keys have been examined.
func (f *Feed) scanPage(selected keyRange, maxKeyCount int, visit func(record.Record) bool) (page scanResult) {
	examineKey := func(key string, slot ring.Slot, state record.State) bool {
		if !strings.HasPrefix(key, selected.prefix) {
			return false
		}
		if page.hasMore = page.examinedCount >= maxKeyCount; !page.hasMore || !selected.isReverse {
			page.nextKey = key
		}
		if page.hasMore {
			return false
		}
		page.examinedCount++
		if !selected.span.Contains(slot) {
			return true
		}
		saved := record.Record{Key: key, Header: state.Saved}
		if saved.Deleted {
			// The store hides an old retained tombstone.
			saved, _ = f.store.PeekSaved(0, key)
		}
		if !saved.Version.IsZero() && !visit(saved) {
			maxKeyCount = 0
		}
		return true
	}
	switch startKey := max(selected.prefix, selected.startKey); {
	case selected.isReverse:
		f.store.ScanKeysBefore(prefixes.ClampEnd(selected.prefix, selected.startKey), examineKey)
	case f.config.ScanSpan != nil:
		f.config.ScanSpan(selected.span, startKey, examineKey)
	default:
		f.store.ScanKeys(startKey, examineKey)
	}
	if !page.hasMore {
		page.nextKey = ""
	}
	return page
}
