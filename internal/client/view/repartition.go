package view

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// repartition follows a change of the reader's routes. A partition whose span has
// changed takes the most cautious state of those that it overlaps, and reconciles.
func (v *View) repartition() {
	previous, changed := v.partitions, newLayout(v.reader.routes)
	partitions := make([]*partition, len(v.reader.routes))
	for index, current := range v.reader.routes {
		overlapping := v.listPartitions(current.span)
		watermark := int64(noWatermark)
		for _, other := range overlapping {
			watermark = min(watermark, other.getWatermark())
		}
		changed.watermarks[index].Store(watermark)
		if partitions[index] = overlapping[0]; overlapping[0].route != current {
			partitions[index] = newPartition(v, current, index)
			partitions[index].inheritState(overlapping)
		}
	}
	for index, p := range partitions {
		p.index = index
	}
	v.partitions = partitions
	v.layout.Store(changed)
	v.reportWatermarks()
	for _, p := range previous {
		if p.route.IsReplaced() {
			p.closeStreams()
			p.unblockSubscribers()
			for watch := range p.listings {
				watch.listingCount--
			}
		}
	}
	v.sendTask.Defer()
}

func (p *partition) inheritState(overlapping []*partition) {
	p.entryCount = p.view.table.countEntries(p.route.span)
	for _, watch := range p.view.prefixes.watchesByID {
		if watch != nil && watch.span.Overlaps(p.route.span) {
			p.prefixCount++
		}
	}
	isFirst := true
	for _, other := range overlapping {
		p.absenceTime = max(p.absenceTime, other.absenceTime)
		for watch, inherited := range other.listings {
			current, isOpen := p.listings[watch]
			switch {
			case isOpen:
				p.listings[watch] = listing{phase: min(current.phase, inherited.phase)}
			case watch.span.Overlaps(p.route.span):
				p.listings[watch] = listing{phase: inherited.phase}
				watch.listingCount++
			}
		}
		switch {
		case other.getWatermark() == noWatermark:
		case isFirst:
			p.cursors, isFirst = other.cursors, false
		default:
			p.cursors = mergeCursors(p.cursors, other.cursors)
		}
	}
}

// mergeCursors returns the earlier position in each log that both have a cursor in.
func mergeCursors(left, right []wire.LogPosition) (merged []wire.LogPosition) {
	for _, cursor := range left {
		index := slices.IndexFunc(right, func(other wire.LogPosition) bool {
			return other.Node == cursor.Node && other.Position.LogEpoch == cursor.Position.LogEpoch
		})
		if index >= 0 {
			cursor.Position.Entry = min(cursor.Position.Entry, right[index].Position.Entry)
			merged = append(merged, cursor)
		}
	}
	return merged
}

// discardVersions follows a new incarnation. Entries stay readable until reloaded.
func (v *View) discardVersions() {
	v.expired = expiredTombstones{}
	for found := range v.table.listEntries(allSlots) {
		found.getState().isObsolete = true
	}
	for _, p := range v.partitions {
		p.cursors = nil
		p.closeStreams()
	}
	v.sendTask.Defer()
}
