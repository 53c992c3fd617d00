package view

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/client/view/commit"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A source may send its groups in several parts, and a slot whole instead of its changed keys. A whole slot depends on nothing
// that the stream sent before, so the publisher shows it even while the stream reconciles the other slots. For example, a whole
// slot with only "{a}1" also says that "{a}2" is absent. See journal/decisions/unbounded-groups.md.

// receivePart keeps the records of data until stageParts.
func (b *publisher) receivePart(data []byte) error {
	p := b.partition
	for len(data) > 0 {
		var saved record.Record
		_, remainder, err := wire.ParseFeedRecord(data, &saved)
		if err != nil {
			return err
		}
		staged, err := b.newStagedRecord(&saved, nil, p.startedRequest)
		if err != nil {
			return err
		}
		p.recordLoadProgress(1)
		b.stage.AddPart(staged)
		data = remainder
	}
	return nil
}

func (b *publisher) stageParts() {
	p := b.partition
	for _, staged := range b.stage.TakeParts() {
		p.values.supersedeValues(&staged.Record)
		b.stage.AddRecord(staged)
	}
}

// applyGroupExtent applies the records of an update that has a wire.GroupExtent, and publishes what it can.
func (b *publisher) applyGroupExtent(update *wire.StreamUpdate) error {
	p := b.partition
	if update.HasMoreParts {
		return b.receivePart(update.Records)
	}
	for _, slot := range update.WholeSlots {
		b.stageAbsentSlot(slot)
	}
	b.stageParts()
	if err := p.applier.applyRecords(update.Records); err != nil {
		return err
	}
	if b.publishGroups(); p.reconciler.hasSubscribedAll() {
		for _, slot := range update.WholeSlots {
			b.publishSlot(slot)
		}
	}
	return nil
}

// stageAbsentSlot precedes the records of a whole slot, which replace these absences for the keys that exist.
func (b *publisher) stageAbsentSlot(slot ring.Slot) {
	p := b.partition
	v := p.view
	stageAbsence := func(key string) {
		b.stage.AddRecord(commit.NewRecord(&record.Record{Key: key}, slot, nil, p.startedRequest))
	}
	p.closeOutgoing()
	p.applier.recordAbsence(v.loop.Now())
	p.values.supersedeSlot(slot)
	for staged := range b.stage.ListSlot(slot) {
		if ring.HasTag(staged.Key) {
			stageAbsence(staged.Key)
		}
	}
	isConclusive := p.reconciler.hasSubscribedAll() || !p.reconciler.hasReadableKeys
	for found := range v.table.ListEntries(ring.Span{First: slot, Last: slot}) {
		switch key := found.Entry.GetKey(); {
		case !found.Entry.IsVisible() || !ring.HasTag(key):
		case isConclusive:
			stageAbsence(key)
		default:
			// The source may omit the key because it has no subscription yet. The reconcile, which starts later, must verify it.
			found.GetState().ConfirmedRequestID = 0
		}
	}
}

// publishSlot applies the staged records of slot, which the stream has just sent whole, unless one of them is inconclusive.
func (b *publisher) publishSlot(slot ring.Slot) {
	p := b.partition
	records := slices.Collect(b.stage.ListSlot(slot))
	if len(records) == 0 || slices.ContainsFunc(records, b.isInconclusive) {
		return
	}
	p.view.publishLock.RunPublication(func() {
		for _, staged := range records {
			b.applyStaged(new(b.stage.TakeRecord(staged)))
		}
	})
}
