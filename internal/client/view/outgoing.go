package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// outgoingStream is a stream that a partition has left, and that stays open until the new one has reconciled. Either may
// be behind the other, so the records of both are overlays. Its watermark holds, and the partition can return to it, for as
// long as the view takes each of its records, and watches, reloads and forgets no key. It ends at the first exception.
// For example, a range moves from a late node 1 to node 2, whose barrier takes 50 ms. The changes that node 1 sends meanwhile are readable at once.
type outgoingStream struct {
	stream
	// startTime is when the partition left it. Its records follow every absence that the view knew before.
	startTime time.Duration
	// split is set if the stream has the span of a range that has been split. The partition cannot return to it.
	split *splitStream
}

// moveStream prepares the partition for the source id.
func (p *partition) moveStream(id ring.NodeID) {
	switch {
	case p.outgoing.source != nil && p.outgoing.split == nil && p.outgoing.source.id == id:
		p.closeStream()
		p.stream, p.outgoing = p.outgoing.stream, outgoingStream{}
		p.view.reader.sources.addPartition(p.source, p)
		p.sendTick()
	default:
		p.leaveStream()
	}
}

// leaveStream makes the stream the outgoing one if it is up to date, and otherwise closes it.
func (p *partition) leaveStream() {
	if !p.isVerified() || p.requests.Len()+p.listings.Len() > 0 || !p.values.isEmpty() || p.publisher.stage.HasParts() || !p.publisher.stage.IsEmpty() {
		p.closeStream()
		return
	}
	invariant.Check(p.outgoing.source == nil, "stream %d has reconciled beside an outgoing one", p.streamID)
	p.view.reader.sources.removePartition(p)
	p.stream, p.outgoing = newStream(p), outgoingStream{stream: p.stream, startTime: p.view.loop.Now()}
}

func (p *partition) closeOutgoing() {
	if p.outgoing.source == nil {
		return
	}
	if !p.leaveSplitStream() {
		p.view.reader.sources.endStream(&p.outgoing.stream)
	}
	p.outgoing = outgoingStream{}
}

// handleOutgoingUpdate applies all of update, or ends its stream.
func (p *partition) handleOutgoingUpdate(update *wire.StreamUpdate) {
	v := p.view
	p.reportProgress()
	records, isUsable := p.parseOverlays(update.Records)
	if update.Status != wire.StatusOK || !isUsable || !update.IsOrdinary() {
		p.closeOutgoing()
		return
	}
	invariant.Check(p.listings.Len() == 0, "an outgoing stream is open beside the first listing of %d prefixes", p.listings.Len())
	p.route.RecordObservation(p.outgoing.source.id, v.reader.routes.AdvanceClock())
	applyAll := func() {
		for index := range records {
			isUsable = v.overlays.applyOverlay(&records[index], p.outgoing.startTime) && isUsable
		}
	}
	if slices.ContainsFunc(records, func(saved record.Record) bool { return saved.Transactional }) {
		v.publishLock.RunPublication(applyAll)
	} else {
		applyAll()
	}
	if !isUsable {
		p.closeOutgoing()
		return
	}
	p.advanceWatermark(update.Watermark)
	if p.outgoing.streamWatermark = update.Watermark; len(update.Cursors) > 0 {
		p.cursors = update.Cursors
	}
	if v.waiters.Len() > 0 {
		v.sendTask.Defer()
	}
}

// parseOverlays returns the records of data, which they borrow, and reports whether the view can take each at once.
func (p *partition) parseOverlays(data []byte) (records []record.Record, isUsable bool) {
	for len(data) > 0 {
		var saved record.Record
		presence, remainder, err := wire.ParseFeedRecord(data, &saved)
		if err != nil || saved.Version.IsZero() || p.values.isSlowToDecode(&saved) {
			return nil, false
		}
		found := p.view.table.LookUp(saved.Key)
		// applyOverlay needs no value for a version that the view has passed.
		hasValue := presence == wire.ValueIncluded || presence == wire.AnchorOmitted &&
			(saved.Version.Compare(found.GetHeldVersion()) <= 0 || found.AttachAnchor(&saved, new([]byte)))
		if !hasValue {
			return nil, false
		}
		if !p.route.Span.Contains(found.Tag.GetSlot()) || p.applier.findAbsenceTime(&found, saved.Key) >= p.outgoing.startTime {
			return nil, false
		}
		records, data = append(records, saved), remainder
	}
	return records, true
}
