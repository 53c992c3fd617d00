package view

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/ring"
)

// repartition follows a change of the reader's routes. A partition whose span has
// changed takes the most cautious state of those that it overlaps, and reconciles.
func (v *View) repartition() {
	previous, previousTable := v.partitions, v.table.Load()
	changed, entryCounts := previousTable.repartition(v.reader.listLastSlots())
	v.partitions = nil
	for index, current := range v.reader.routes {
		firstIndex, _ := slices.BinarySearch(previousTable.lastSlots, current.span.First)
		lastIndex, _ := slices.BinarySearch(previousTable.lastSlots, current.span.Last)
		p, watermark := previous[firstIndex], int64(noWatermark)
		if p.route != current {
			p = newPartition(v, current, index)
		}
		for overlapIndex := firstIndex; overlapIndex <= lastIndex; overlapIndex++ {
			watermark = min(watermark, previousTable.watermarks[overlapIndex].Load())
			p.absenceTime = max(p.absenceTime, previous[overlapIndex].absenceTime)
		}
		if p.route != previous[firstIndex].route {
			p.inheritListings(previous[firstIndex : lastIndex+1])
		}
		p.index, p.entryCount = index, entryCounts[index]
		changed.watermarks[index].Store(watermark)
		v.partitions = append(v.partitions, p)
	}
	v.table.Store(changed)
	v.reportWatermark()
	for _, p := range previous {
		if p.route.isReplaced {
			p.closeStream()
		}
	}
	v.sendTask.Defer()
}

// discardVersions follows a new incarnation. Entries stay readable until reloaded.
func (v *View) discardVersions() {
	current := v.table.Load()
	for index := range current.listEntries() {
		current.states[index].isObsolete = true
	}
	for _, p := range v.partitions {
		p.closeStream()
	}
	v.sendTask.Defer()
}

func (r *Reader) listLastSlots() []ring.Slot {
	lastSlots := make([]ring.Slot, len(r.routes))
	for index, current := range r.routes {
		lastSlots[index] = current.span.Last
	}
	return lastSlots
}
