package view

import (
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A source may send its groups in several parts, and a slot whole instead of its changed keys. A whole slot
// depends on nothing that the stream sent before, so the view publishes it even while it reconciles the others.
// See journal/decisions/unbounded-groups.md.

// groupParts holds the records of the updates with wire.GroupExtent.HasMoreParts, which count as part of the last one.
type groupParts struct {
	records []stagedRecord
	size    stagedSize
}

// receivePart keeps the records of data until stageParts.
func (p *partition) receivePart(data []byte) error {
	for len(data) > 0 {
		var saved record.Record
		_, remainder, err := wire.ParseFeedRecord(data, &saved)
		if err != nil {
			return err
		}
		staged, err := p.newStagedRecord(&saved, nil, p.startedRequest)
		if err != nil {
			return err
		}
		p.recordLoadProgress(1)
		p.parts.size.countEntry(p.view, staged.decoded, 1)
		p.parts.records, data = append(p.parts.records, staged), remainder
	}
	return nil
}

func (p *partition) stageParts() {
	for _, staged := range p.parts.records {
		p.supersedePendingValues(&staged.Record)
		p.stage.addRecord(p.view, staged)
	}
	p.parts = groupParts{}
}

// applyGroupExtent applies the records of an update that has a wire.GroupExtent, and publishes what it can.
func (p *partition) applyGroupExtent(update *wire.StreamUpdate) error {
	if update.HasMoreParts {
		return p.receivePart(update.Records)
	}
	for _, slot := range update.WholeSlots {
		p.stageAbsentSlot(slot)
	}
	p.stageParts()
	if err := p.applyRecords(update.Records); err != nil {
		return err
	}
	if p.publishGroups(); p.hasSubscribedAll() {
		for _, slot := range update.WholeSlots {
			p.publishSlot(slot)
		}
	}
	return nil
}

// hasSubscribedAll reports whether the source, at the stream's startedRequest, had a subscription for every readable key.
func (p *partition) hasSubscribedAll() bool {
	return p.phase > phaseSubscribing && hasStarted(p.startedRequest, p.subscribedRequestID)
}

// stageAbsentSlot precedes the records of a whole slot, which replace these absences for the keys that exist.
func (p *partition) stageAbsentSlot(slot ring.Slot) {
	v := p.view
	stageAbsence := func(key string) {
		p.stage.addRecord(v, stagedRecord{Record: record.Record{Key: strings.Clone(key)}, startedRequest: p.startedRequest, slot: slot})
	}
	p.closeOutgoing()
	p.absenceTime = v.loop.Now()
	for _, pending := range p.pendingValues {
		pending.isSuperseded = pending.isSuperseded || ring.HasTag(pending.Key) && ring.HashKey(pending.Key) == slot
	}
	for staged := range p.stage.listSlot(slot) {
		if ring.HasTag(staged.Key) {
			stageAbsence(staged.Key)
		}
	}
	isConclusive := p.hasSubscribedAll() || !p.hasReadableKeys
	for found := range v.table.listEntries(ring.Span{First: slot, Last: slot}) {
		switch key := found.entry.getKey(); {
		case !found.entry.isVisible() || !ring.HasTag(key):
		case isConclusive:
			stageAbsence(key)
		default:
			// The source may omit the key because it has no subscription yet. The reconcile, which starts later, must verify it.
			found.getState().confirmedRequestID = 0
		}
	}
}

// publishSlot applies the staged records of slot, which the stream has just sent whole, unless one of them is inconclusive.
func (p *partition) publishSlot(slot ring.Slot) {
	records := slices.Collect(p.stage.listSlot(slot))
	if len(records) == 0 || slices.ContainsFunc(records, p.isInconclusive) {
		return
	}
	p.view.publishLock.runPublication(func() {
		for _, staged := range records {
			p.stage.size.countEntry(p.view, staged.decoded, -1)
			p.applyStaged(staged)
			staged.decoded = nil
		}
	})
}

// earlySlots chooses the slots that a stream loads whole ahead of a comparison, which a first load of a key with a tag would otherwise wait for.
type earlySlots struct {
	// keys have not been considered yet.
	keys []string
	// isConsidered has the slots that were. keyCount counts their entries.
	isConsidered map[ring.Slot]bool
	keyCount     int
}

// requestEarlySlot follows the first load of key.
func (p *partition) requestEarlySlot(key string) {
	if p.hasReadableKeys && p.phase != phaseFollowing && ring.HasTag(key) && len(p.earlySlots.keys) < p.getEarlyKeyLimit() {
		p.earlySlots.keys = append(p.earlySlots.keys, key)
	}
}

func (p *partition) getEarlyKeyLimit() int {
	return max(p.entryCount/minKeysPerEarlyLoad, record.MaxCommitKeys)
}

func (p *partition) hasEarlySlots() bool {
	return p.phase >= phaseListing && len(p.earlySlots.keys) > 0
}

// loadEarlySlots returns its cost in keys. All slots together add at most getEarlyKeyLimit keys to the comparison.
func (p *partition) loadEarlySlots() (cost int) {
	early := &p.earlySlots
	for ; len(early.keys) > 0 && cost < p.view.reader.config.StepKeys; early.keys = early.keys[1:] {
		key, slot := early.keys[0], ring.HashKey(early.keys[0])
		if early.isConsidered[slot] || early.keyCount >= p.getEarlyKeyLimit() || p.view.reader.session.GetRing().FormatVersion < wire.FormatVersion5 {
			continue
		}
		if early.isConsidered == nil {
			early.isConsidered = map[ring.Slot]bool{}
		}
		keyCount := p.view.table.countEntries(ring.Span{First: slot, Last: slot})
		early.isConsidered[slot], cost = true, cost+1+p.entryCount/shardCount/prefixOnlyKeysPerCost
		if early.keyCount+keyCount <= p.getEarlyKeyLimit() {
			early.keyCount += keyCount
			p.queueKey(wire.LoadSlots, key)
		}
	}
	return cost
}
