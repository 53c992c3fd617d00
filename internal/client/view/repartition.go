package view

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// repartition follows a change of the reader's routes. A partition whose span has changed takes the most cautious state
// of the partitions that it overlaps, and reconciles. For example, two that merge at the watermarks 90 and 100 continue from 90.
// One that lies inside a single former partition gets its changes from that one's stream meanwhile. See splitStream.
func (v *View) repartition() {
	previous, routes := v.partitions, v.reader.routes.ListRoutes()
	partitions, watermarks := make([]*partition, len(routes)), make([]lag.Partition, len(routes))
	for index, current := range routes {
		overlapping := v.listPartitions(current.Span)
		watermark := lag.NoWatermark
		for _, other := range overlapping {
			watermark = min(watermark, other.getWatermark())
		}
		watermarks[index] = lag.Partition{LastSlot: current.Span.Last, Watermark: watermark}
		if partitions[index] = overlapping[0]; overlapping[0].route != current {
			partitions[index] = newPartition(v, current, index)
			partitions[index].inheritState(overlapping)
		}
	}
	for index, p := range partitions {
		p.index = index
	}
	v.partitions = partitions
	v.editor.SetPartitions(watermarks)
	for _, p := range previous {
		if p.route.IsReplaced() {
			p.splitOutgoing(slices.DeleteFunc(slices.Clone(v.listPartitions(p.route.Span)), func(part *partition) bool {
				return part.isEmpty() || !p.route.Span.Contains(part.route.Span.First) || !p.route.Span.Contains(part.route.Span.Last)
			}))
			p.closeStreams()
			p.unblockSubscribers()
			p.listings.Discard()
		}
	}
	v.sendTask.Defer()
}

func (p *partition) inheritState(overlapping []*partition) {
	p.applier.entryCount = p.view.table.CountEntries(p.route.Span)
	for _, watch := range p.view.prefixes.ListByID() {
		if watch != nil && watch.Span.Overlaps(p.route.Span) {
			p.prefixCount++
		}
	}
	isFirst := true
	for _, other := range overlapping {
		p.applier.recordAbsence(other.applier.absenceTime)
		p.load.hasCompleted = p.load.hasCompleted || other.load.hasCompleted
		p.listings.Inherit(&other.listings, p.route.Span)
		switch {
		case other.getWatermark() == lag.NoWatermark:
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

// discardVersions follows a new incarnation. Entries stay readable until reloaded. For example, a recovery may
// bring back version 3.1 of a key that the view has at 3.4, and that must replace it.
func (v *View) discardVersions() {
	v.tombstones.expired = expiredTombstones{}
	for found := range v.table.ListEntries(query.AllSlots) {
		found.GetState().IsObsolete = true
	}
	for _, p := range v.partitions {
		p.cursors = nil
		p.closeStreams()
	}
	v.sendTask.Defer()
}
