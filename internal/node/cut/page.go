package cut

import (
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
	switch isCopy := request.Selection == wire.SelectAll && !request.OmitsValues; {
	case p.openReadCount >= maxOpenReads:
		p.serveRead(connection, request, func() {})
	case !isCopy:
		p.openReadCount++
		if p.queuedReads.PushBack(func() { p.serveRead(connection, request, func() {}) }); p.queuedReads.Len() == 1 {
			p.loop.After(0, p.serveQueuedRead)
		}
	// An export and the first cut of an archive copy all values. The second voter of a page, which gets Known, sends few.
	case len(request.Known) == 0:
		p.paceRead(connection, request)
	default:
		p.serveRead(connection, request, func() {})
	}
}

func (p *Participant) paceRead(connection eventloop.Connection, request *wire.ReadSnapshot) {
	p.openReadCount++
	p.host.PaceExportRead(func(done func()) (keyCount, valueBytes int) {
		if p.openReadCount--; p.isClosed {
			done()
			return 0, 0
		}
		records := p.serveRead(connection, request, done)
		for index := range records {
			valueBytes += int(records[index].ValueLength)
		}
		return len(records), valueBytes
	})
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

// serveRead returns the records of its reply, whose values may follow later. It calls done after the reply.
func (p *Participant) serveRead(connection eventloop.Connection, request *wire.ReadSnapshot, done func()) []record.Record {
	reply := &wire.SnapshotReply{RequestID: request.RequestID}
	span, isValid := getSpan(request.Interval)
	var source *capture
	used := p.useSeries(request.Target)
	if used != nil {
		source = used.capture
	}
	switch {
	case !isValid || request.MaxKeyCount < 1 || request.Selection > wire.SelectKnown:
		reply.Status = wire.StatusInvalid
	case source == nil || !source.isDurable || !source.hasSpan(span):
		reply.Status, reply.Reason = wire.StatusWrongNode, missingSnapshotReason
	case request.Selection == wire.SelectChanged && !used.changes.hasChanges(span, request.Since):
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
		done()
		return nil
	}
	switch request.Selection {
	case wire.SelectAll:
		reply.Records, reply.Next = listPage(source.snapshot, request)
	case wire.SelectChanged:
		reply.Records, reply.Next = p.lookup.lookUpPage(source.snapshot, request, used.listChangeTrees(), used.changes.published)
	case wire.SelectKnown:
		reply.Records, reply.Next = p.lookup.lookUpPage(source.snapshot, request, nil, wire.CutNumber{})
	}
	reply.NeedsNewCut = used.id != 0 && p.needsNewCut(used)
	source.describeTTLs(reply)
	for index := range reply.Records {
		if listed := &reply.Records[index]; listed.GetOwnedSince() != 0 {
			// The generation has no meaning in a copy, which may also drop the owner and so turn it into an Author.
			listed.Lineage.SetOwnedSince(0)
		}
	}
	if request.OmitsValues {
		connection.SendBulk(reply)
		done()
		return reply.Records
	}
	p.openReadCount++
	source.snapshot.BorrowValues(reply.Records, func(errors []error) {
		p.openReadCount--
		if errors != nil {
			reply = &wire.SnapshotReply{RequestID: request.RequestID, Status: wire.StatusUnavailable}
		}
		connection.SendBulk(reply)
		done()
	})
	return reply.Records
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
