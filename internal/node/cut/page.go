package cut

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	maxOpenReads = 64
	// A page ends at the first of these limits, which keep one step of the loop near 1 ms.
	maxPageKeys  = 4096
	maxPageSlots = 4096
	maxPageBytes = 1 << 20
	// The archive reads twice a second at any load, so its pages are smaller, and a request of a client waits for one at most.
	maxArchivePageBytes = 256 << 10
	// prefetchCount keys fit the CPU's cache until their lookup.
	prefetchCount = 64
)

// getSpan returns the slots that interval touches, and whether it is a valid interval with any.
func getSpan(interval wire.ScanInterval) (span ring.Span, isValid bool) {
	lastSlot := interval.End.Slot
	if interval.End.Key == "" {
		lastSlot--
	}
	return ring.Span{First: ring.Slot(interval.Start.Slot), Last: ring.Slot(lastSlot)},
		interval.Start.Compare(interval.End) < 0 && lastSlot < ring.SlotCount
}

func (p *Participant) handleRead(connection eventloop.Connection, request *wire.ReadSnapshot) {
	if request.Selection == wire.SelectAll && !request.OmitsValues || p.openReadCount >= maxOpenReads {
		p.serveRead(connection, request)
		return
	}
	p.openReadCount++
	if p.queuedReads.PushBack(func() { p.serveRead(connection, request) }); p.queuedReads.Len() == 1 {
		p.loop.After(0, p.serveQueuedRead)
	}
}

func (p *Participant) serveQueuedRead() {
	if p.isClosed {
		return
	}
	p.openReadCount--
	if p.queuedReads.PopFront()(); p.queuedReads.Len() > 0 {
		p.loop.After(0, p.serveQueuedRead)
	}
}

func (p *Participant) serveRead(connection eventloop.Connection, request *wire.ReadSnapshot) {
	reply := &wire.SnapshotReply{RequestID: request.RequestID}
	span, isValid := getSpan(request.Interval)
	source := p.useCapture(request.Target)
	switch {
	case !isValid || request.MaxKeyCount < 1 || request.Selection > wire.SelectKnown:
		reply.Status = wire.StatusInvalid
	case source == nil || !source.isDurable || !source.hasSpan(span):
		reply.Status, reply.Reason = wire.StatusWrongNode, missingSnapshotReason
	case request.Selection == wire.SelectChanged && (source != p.archive.capture || !p.archive.changes.hasChanges(span, request.Since)):
		reply.Status, reply.Reason = wire.StatusWrongNode, "it has dropped its set of changed keys"
	case p.openReadCount >= maxOpenReads:
		reply.Status = wire.StatusOverloaded
	default:
		if err := source.snapshot.Check(span); err != nil {
			reply.Status, reply.Reason = wire.StatusWrongNode, err.Error()
		}
	}
	if reply.Status != wire.StatusOK {
		connection.Send(reply)
		return
	}
	switch request.Selection {
	case wire.SelectAll:
		reply.Records, reply.Next = listPage(source.snapshot, request)
	case wire.SelectChanged:
		reply.Records, reply.Next = lookUpPage(source.snapshot, request, p.archive.listChangeTrees())
	case wire.SelectKnown:
		reply.Records, reply.Next = lookUpPage(source.snapshot, request, nil)
	}
	if request.OmitsValues {
		connection.SendBulk(reply)
		return
	}
	for index := range reply.Records {
		if listed := &reply.Records[index]; listed.Expiry.TTL > 0 {
			listed.Expiry.TTL = source.snapshot.GetRemainingTTL(listed.Key, listed.Expiry)
		}
	}
	p.openReadCount++
	source.snapshot.BorrowValues(reply.Records, func(errors []error) {
		p.openReadCount--
		if errors != nil {
			reply = &wire.SnapshotReply{RequestID: request.RequestID, Status: wire.StatusUnavailable}
		}
		connection.SendBulk(reply)
	})
}

// listPage returns the records for request, without values, and the end of the page.
func listPage(snapshot Snapshot, request *wire.ReadSnapshot) (records []record.Record, next wire.ScanPosition) {
	knownVersions := make(map[string]record.Version, len(request.Known))
	for _, known := range request.Known {
		knownVersions[known.Key] = known.Version
	}
	next, end := request.Interval.Start, request.Interval.End
	if limit := (wire.ScanPosition{Slot: next.Slot + maxPageSlots}); limit.Compare(end) < 0 {
		end = limit
	}
	remainingKeys, remainingBytes := min(request.MaxKeyCount, maxPageKeys), maxPageBytes
	for ; next.Compare(end) < 0; next = (wire.ScanPosition{Slot: next.Slot + 1}) {
		snapshot.ScanSlot(ring.Slot(next.Slot), next.Key, func(key string, header record.Header) bool {
			position := wire.ScanPosition{Slot: next.Slot, Key: key}
			if position.Compare(end) >= 0 {
				return false
			}
			if remainingKeys == 0 || remainingBytes <= 0 {
				end = position
				return false
			}
			remainingKeys--
			if header.Version.Compare(knownVersions[key]) > 0 {
				records = append(records, record.Record{Key: key, Header: header})
				remainingBytes -= getRecordBytes(request, key, &header)
			}
			return true
		})
	}
	return records, end
}

func getRecordBytes(request *wire.ReadSnapshot, key string, header *record.Header) int {
	if request.OmitsValues {
		return len(key) + len(header.Owner.Name)
	}
	return len(key) + len(header.Owner.Name) + int(header.ValueLength)
}

// candidate is a key that a page may list. If isKnown, the reader has knownVersion of it.
type candidate struct {
	wire.ScanPosition
	knownVersion record.Version
	isKnown      bool
}

func compareCandidates(a, b candidate) int { return a.Compare(b.ScanPosition) }

// lookUpPage is listPage for the keys of trees and of request.Known. It also lists an absent key, unless that is known.
func lookUpPage(snapshot Snapshot, request *wire.ReadSnapshot, trees []*changeTree) (records []record.Record, next wire.ScanPosition) {
	interval, maxCount := request.Interval, min(request.MaxKeyCount, maxPageKeys)
	candidates := make([]candidate, 0, len(request.Known))
	for _, known := range request.Known {
		if position := wire.GetScanPosition(known.Key); position.Compare(interval.Start) >= 0 {
			candidates = append(candidates, candidate{position, known.Version, true})
		}
	}
	slices.SortFunc(candidates, compareCandidates)
	for _, tree := range trees {
		var changed []candidate
		changed, interval.End = tree.listKeys(interval, request.Since, maxCount)
		candidates = mergeSorted(candidates, changed, compareCandidates)
	}
	remainingBytes := maxArchivePageBytes
	for index, next := range candidates {
		if next.Compare(interval.End) >= 0 {
			break
		}
		if index == maxCount || remainingBytes <= 0 {
			return records, next.ScanPosition
		}
		if index%prefetchCount == 0 {
			snapshot.PrefetchKeys(min(prefetchCount, len(candidates)-index), func(offset int) string { return candidates[index+offset].Key })
		}
		if header := snapshot.FindRecord(ring.Slot(next.Slot), next.Key); !next.isKnown || header.Version.Compare(next.knownVersion) > 0 {
			records = append(records, record.Record{Key: next.Key, Header: header})
			remainingBytes -= getRecordBytes(request, next.Key, &header)
		}
	}
	return records, interval.End
}

// mergeSorted returns the union of two sorted lists. Of two equal elements it keeps the one of preferred.
func mergeSorted[T any](preferred, other []T, compare func(a, b T) int) []T {
	if len(other) == 0 {
		return preferred
	}
	if len(preferred) == 0 {
		return other
	}
	merged := make([]T, 0, max(len(preferred), len(other)))
	for len(preferred) > 0 && len(other) > 0 {
		order := compare(preferred[0], other[0])
		if order > 0 {
			merged = append(merged, other[0])
		} else {
			merged, preferred = append(merged, preferred[0]), preferred[1:]
		}
		if order >= 0 {
			other = other[1:]
		}
	}
	return append(append(merged, preferred...), other...)
}
