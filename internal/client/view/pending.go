package view

import (
	"bytes"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/client/view/table"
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

// valueQueue holds the large records of a stream that are not yet applied, and any after them, oldest first.
// For example, a 1 MiB value is in transit when a small change and the watermark 100 arrive. The change is readable at once, and the watermark waits.
type valueQueue struct {
	partition *partition
	pending   []*pendingValue
}

func (q *valueQueue) isEmpty() bool { return len(q.pending) == 0 }

func (q *valueQueue) hasKey(key string) bool {
	return slices.ContainsFunc(q.pending, func(pending *pendingValue) bool { return pending.Key == key })
}

// holdProgress keeps progress until every present value is applied. It requires one.
func (q *valueQueue) holdProgress(progress *wire.StreamProgress) {
	last := q.pending[len(q.pending)-1]
	cursors := last.progress.Cursors
	if last.progress, last.hasProgress = *progress, true; len(progress.Cursors) == 0 {
		last.progress.Cursors = cursors
	}
}

// supersedeValues keeps the earlier values of a deleted key from being applied.
func (q *valueQueue) supersedeValues(saved *record.Record) {
	if !saved.IsLive() {
		for _, earlier := range q.pending {
			earlier.isSuperseded = earlier.isSuperseded || earlier.Key == saved.Key
		}
	}
}

// supersedeSlot precedes the records of a whole slot, which replace the earlier values of its tagged keys.
func (q *valueQueue) supersedeSlot(slot ring.Slot) {
	for _, pending := range q.pending {
		pending.isSuperseded = pending.isSuperseded || ring.HasTag(pending.Key) && ring.HashKey(pending.Key) == slot
	}
}

// deferRecord reports whether saved, which is borrowed memory, will be applied later.
func (q *valueQueue) deferRecord(saved *record.Record, presence wire.ValuePresence) bool {
	p := q.partition
	reader := p.view.reader
	if presence == wire.ValueIncluded && (!q.isSlowToDecode(saved) || reader.sources.backgroundValueCount >= maxBackgroundValueCount ||
		!p.view.expansion.allowsDecoding()) {
		return false
	}
	added := &pendingValue{Record: *saved, startedRequest: p.startedRequest}
	added.Key, added.Owner.Name, added.Value = strings.Clone(saved.Key), strings.Clone(saved.Owner.Name), bytes.Clone(saved.Value)
	q.pending = append(q.pending, added)
	if presence == wire.ValueIncluded {
		q.decodeInBackground(added, func() {})
	}
	return true
}

func (q *valueQueue) isSlowToDecode(saved *record.Record) bool {
	// A malformed value is reported when it is decoded.
	length, _ := record.GetValueLength(saved.Header, saved.Value)
	return length >= q.partition.view.reader.config.BackgroundValueBytes
}

// receiveValue takes the value of the oldest record in transit, and calls returnCredit once the view has it.
func (q *valueQueue) receiveValue(value []byte, returnCredit func()) {
	index := slices.IndexFunc(q.pending, func(pending *pendingValue) bool { return pending.phase == pendingInTransit })
	if index < 0 || int(q.pending[index].ValueLength) != len(value) {
		returnCredit()
		q.partition.view.reader.sources.failStream(q.partition)
		return
	}
	pending := q.pending[index]
	if pending.Value = value; q.isSlowToDecode(&pending.Record) {
		q.decodeInBackground(pending, returnCredit)
		return
	}
	returnCredit()
	q.applyPendingValue(pending, nil)
}

func (q *valueQueue) decodeInBackground(pending *pendingValue, done func()) {
	p := q.partition
	reader, streamID, saved := p.view.reader, p.streamID, pending.Record
	pending.phase = pendingDecoding
	reader.sources.backgroundValueCount++
	length, _ := record.GetValueLength(saved.Header, saved.Value)
	p.view.expansion.addDecodingBytes(length)
	var decoded *table.Entry
	// After an error, applyRecord repeats the attempt and reports it.
	reader.loop.RunBlocking(func() { decoded, _ = table.NewRecordEntry(&saved, p.view.recordFlags) }, func() {
		reader.sources.backgroundValueCount--
		p.view.expansion.addDecodingBytes(-length)
		done()
		if p.streamID == streamID {
			q.applyPendingValue(pending, decoded)
		}
	})
}

func (q *valueQueue) applyPendingValue(pending *pendingValue, decoded *table.Entry) {
	p := q.partition
	p.reportProgress()
	var err error
	switch {
	case pending.isSuperseded:
	case p.publisher.mustStage(&pending.Record):
		err = p.publisher.stageRecord(&pending.Record, decoded, pending.startedRequest)
	default:
		err = p.applier.applyRecord(&pending.Record, table.ComputeTag(pending.Key), decoded, pending.startedRequest)
	}
	if err != nil {
		p.view.reader.sources.failStream(p)
		return
	}
	pending.phase, pending.Value = pendingApplied, nil
	for len(q.pending) > 0 && q.pending[0].phase == pendingApplied {
		first := q.pending[0]
		if q.pending = q.pending[1:]; first.hasProgress {
			p.applyProgress(&first.progress)
		}
	}
}
