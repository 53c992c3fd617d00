package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// These bound the time from a split to the first part's stream, and between those of the others.
const minSplitInterval, maxSplitInterval = 100 * time.Millisecond, 600 * time.Millisecond

// splitStream is the stream of a range that has been split. It is the outgoing stream of each part until that has reconciled.
// The parts open their own streams one at a time, since a split reaches all clients at once, and their sources are the same few nodes.
// For example, three joins split a range into 5 parts within 200 ms. Each part reconciles once, and all show changes meanwhile.
type splitStream struct {
	// partitions are the parts whose outgoing stream it is, in the order of their slots.
	partitions   []*partition
	nextOpenTime time.Duration
}

// splitOutgoing makes the stream of the replaced partition p, or else its outgoing one, the outgoing stream of parts.
func (p *partition) splitOutgoing(parts []*partition) {
	if len(parts) == 0 {
		return
	}
	if p.leaveStream(); p.outgoing.source == nil {
		return
	}
	if p.outgoing.split == nil {
		p.outgoing.split = &splitStream{partitions: []*partition{p}}
		p.view.reader.sources.splitStreamsByID[p.outgoing.streamID] = p.outgoing.split
	}
	split := p.outgoing.split
	split.delayNextOpen(p.view.loop)
	index := slices.Index(split.partitions, p)
	split.partitions = slices.Replace(split.partitions, index, index+1, parts...)
	for _, part := range parts {
		part.outgoing = outgoingStream{stream: stream{source: p.outgoing.source, streamID: p.outgoing.streamID}, startTime: p.outgoing.startTime, split: split}
	}
	p.outgoing = outgoingStream{}
}

// leaveSplitStream reports whether other parts still use the outgoing stream.
func (p *partition) leaveSplitStream() (isInUse bool) {
	split := p.outgoing.split
	if split == nil {
		return false
	}
	p.view.sendTask.Defer()
	if split.partitions = slices.DeleteFunc(split.partitions, func(part *partition) bool { return part == p }); len(split.partitions) == 0 {
		delete(p.view.reader.sources.splitStreamsByID, p.outgoing.streamID)
	}
	return len(split.partitions) > 0
}

// takeTurnAfterSplit reports whether p may open its stream now. The router's monitor has each waiting part ask again.
// That monitor judges only open streams, so no part waits while its source is suspected or stale.
func (p *partition) takeTurnAfterSplit() bool {
	split, reader, now := p.outgoing.split, p.view.reader, p.view.loop.Now()
	if split == nil || reader.session.IsSuspected(p.outgoing.source.id) || now-p.getWatermark() > reader.router.GetConfig().StaleAfter {
		return true
	}
	if now < split.nextOpenTime {
		return false
	}
	split.delayNextOpen(p.view.loop)
	return true
}

func (s *splitStream) delayNextOpen(loop eventloop.Loop) {
	s.nextOpenTime = loop.Now() + eventloop.DrawDuration(loop, minSplitInterval, maxSplitInterval)
}

// handleUpdate passes each part the records of its span, and the progress of update.
func (s *splitStream) handleUpdate(update *wire.StreamUpdate) {
	parts := slices.Clone(s.partitions)
	recordsByPart, status := make([][]byte, len(parts)), update.Status
	for data := update.Records; len(data) > 0 && update.IsOrdinary(); {
		var saved record.Record
		_, remainder, err := wire.ParseFeedRecord(data, &saved)
		if err != nil {
			status = wire.StatusInvalid
			break
		}
		slot := ring.HashKey(saved.Key)
		if index := slices.IndexFunc(parts, func(part *partition) bool { return part.route.Span.Contains(slot) }); index >= 0 {
			recordsByPart[index] = append(recordsByPart[index], data[:len(data)-len(remainder)]...)
		}
		data = remainder
	}
	for index, part := range parts {
		// The application's callback for a change of an earlier part may have ended this one's use of the stream.
		if part.outgoing.split == s {
			partUpdate := *update
			partUpdate.Status, partUpdate.Records = status, recordsByPart[index]
			part.handleOutgoingUpdate(&partUpdate)
		}
	}
}
