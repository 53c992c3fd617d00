package view

import (
	"bytes"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxBackgroundValueCount limits the highly compressed values that wait to be decoded. The
// source's credit limits the others.
const maxBackgroundValueCount = 16

// pendingValue is a large record that later records of its stream overtake, while its value
// arrives or is decoded off the loop. The stream's progress waits for it.
type pendingValue struct {
	record.Record
	startedRequest uint64
	phase          pendingPhase
	// isSuperseded is set by a later tombstone or absence of the key, which the view may forget.
	isSuperseded bool
	// progress, if hasProgress, is the stream's last before the next pendingValue.
	progress    wire.StreamProgress
	hasProgress bool
}

type pendingPhase uint8

const (
	pendingInTransit pendingPhase = iota
	pendingDecoding
	pendingApplied
)

func (v *pendingValue) holdProgress(progress *wire.StreamProgress) {
	cursors := v.progress.Cursors
	if v.progress, v.hasProgress = *progress, true; len(progress.Cursors) == 0 {
		v.progress.Cursors = cursors
	}
}

// hasUnappliedRecord reports whether a pending or staged record may make key readable before the answer to a new request.
func (p *partition) hasUnappliedRecord(key string) bool {
	return p.stage.findRecord(key) != nil || slices.ContainsFunc(p.pendingValues, func(pending *pendingValue) bool { return pending.Key == key })
}

// supersedePendingValues keeps the earlier values of a deleted key from being applied.
func (p *partition) supersedePendingValues(saved *record.Record) {
	if !saved.IsLive() {
		for _, earlier := range p.pendingValues {
			earlier.isSuperseded = earlier.isSuperseded || earlier.Key == saved.Key
		}
	}
}

// deferRecord reports whether saved, which is borrowed memory, will be applied later.
func (p *partition) deferRecord(saved *record.Record, presence wire.ValuePresence) bool {
	reader := p.view.reader
	if presence == wire.ValueIncluded && (!reader.isSlowToDecode(saved) || reader.backgroundValueCount >= maxBackgroundValueCount ||
		p.view.findExcessBytes(p.view.expansion.decodingBytes) > 0) {
		return false
	}
	added := &pendingValue{Record: *saved, startedRequest: p.startedRequest}
	added.Key, added.Owner.Name, added.Value = strings.Clone(saved.Key), strings.Clone(saved.Owner.Name), bytes.Clone(saved.Value)
	p.pendingValues = append(p.pendingValues, added)
	if presence == wire.ValueIncluded {
		p.decodeInBackground(added, func() {})
	}
	return true
}

func (r *Reader) isSlowToDecode(saved *record.Record) bool {
	// A malformed value is reported when it is decoded.
	length, _ := record.GetValueLength(saved.Header, saved.Value)
	return length >= r.config.BackgroundValueBytes
}

// handleValue returns the value's credit once the view has it, so a slow client gets fewer versions.
func (r *Reader) handleValue(id ring.NodeID, message *wire.FeedValue) {
	returnCredit := func() {
		r.session.Send(id, &wire.FeedPull{ReceivedLargeBytes: message.SentLargeBytes, ClientTime: r.loop.Now()})
	}
	p := r.partitionsByStream[message.StreamID]
	if p == nil || p.streamID != message.StreamID || p.source.id != id {
		returnCredit()
		return
	}
	index := slices.IndexFunc(p.pendingValues, func(pending *pendingValue) bool { return pending.phase == pendingInTransit })
	if index < 0 || int(p.pendingValues[index].ValueLength) != len(message.Value) {
		returnCredit()
		r.failStream(p)
		return
	}
	pending := p.pendingValues[index]
	if pending.Value = message.Value; r.isSlowToDecode(&pending.Record) {
		p.decodeInBackground(pending, returnCredit)
		return
	}
	returnCredit()
	p.applyPendingValue(pending, nil)
}

func (p *partition) decodeInBackground(pending *pendingValue, done func()) {
	reader, streamID, saved := p.view.reader, p.streamID, pending.Record
	pending.phase = pendingDecoding
	reader.backgroundValueCount++
	length, _ := record.GetValueLength(saved.Header, saved.Value)
	p.view.expansion.decodingBytes += int64(length)
	var decoded *entry
	// After an error, applyRecord repeats the attempt and reports it.
	reader.loop.RunBlocking(func() { decoded, _ = newRecordEntry(&saved, p.view.recordFlags) }, func() {
		reader.backgroundValueCount--
		p.view.expansion.decodingBytes -= int64(length)
		done()
		if p.streamID == streamID {
			p.applyPendingValue(pending, decoded)
		}
	})
}

func (p *partition) applyPendingValue(pending *pendingValue, decoded *entry) {
	p.reportProgress()
	var err error
	switch {
	case pending.isSuperseded:
	case p.mustStage(&pending.Record):
		err = p.stageRecord(&pending.Record, decoded, pending.startedRequest)
	default:
		err = p.applyRecord(&pending.Record, computeTag(pending.Key), decoded, pending.startedRequest)
	}
	if err != nil {
		p.view.reader.failStream(p)
		return
	}
	pending.phase, pending.Value = pendingApplied, nil
	for len(p.pendingValues) > 0 && p.pendingValues[0].phase == pendingApplied {
		first := p.pendingValues[0]
		if p.pendingValues = p.pendingValues[1:]; first.hasProgress {
			p.applyProgress(&first.progress)
		}
	}
}
