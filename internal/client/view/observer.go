package view

import (
	"iter"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Observer learns of every change to a view's table, so that it can keep a copy. Its methods run
// on the loop, in the middle of a change, so they may only read the view, or defer their work.
type Observer interface {
	// HandleEntry reports that the entry of key has been inserted, replaced or removed.
	// Retaining key keeps its value in memory.
	HandleEntry(key string)
	// HandleWatermark reports that a watermark or the partitioning has changed.
	HandleWatermark()
	// HandleViewClose reports that Close has removed every entry and watermark.
	HandleViewClose()
}

// AddObserver makes observer see all later changes.
func (v *View) AddObserver(observer Observer) { v.observers = append(v.observers, observer) }

// RemoveObserver undoes AddObserver.
func (v *View) RemoveObserver(observer Observer) {
	v.observers = slices.DeleteFunc(v.observers, func(other Observer) bool { return other == observer })
}

// HasEntry reports whether key has a loaded entry. A key that is absent under a prefix may have none.
func (v *View) HasEntry(key string) bool { return v.table.lookUp(key).entry.isVisible() }

// minExternalValueBytes is the size from which a value's memory is worth the allocation that frees it.
const minExternalValueBytes = 128

// ShareValue frees the view's copy of the value of key, for which HasEntry holds, and has it use the observer's copy at address instead.
// That memory must stay unchanged until the entry is replaced or removed, or until the next ShareValue or UnshareValue of key.
// The garbage collector does not see the reference. Only the loop may read the values of such a view, and it must not retain them.
func (v *View) ShareValue(key string, address *byte) {
	found := v.table.lookUp(key)
	if held := found.entry; held.valueLength >= minExternalValueBytes {
		shared, _ := allocateEntry(key, held.version, held.getOwner(), int(held.valueLength), held.getTrailer(), held.flags|entryExternal)
		*shared.getValueAddress() = address
		found.shard.cells[found.index].entry.Store(shared)
	}
}

// UnshareValue undoes ShareValue.
func (v *View) UnshareValue(key string) {
	found := v.table.lookUp(key)
	if held := found.entry; held.flags&entryExternal != 0 {
		found.shard.cells[found.index].entry.Store(newEntry(key, held.version, held.getOwner(), held.getValue(), held.getTrailer(), held.flags&^entryExternal))
	}
}

// ListWatermarks yields the span of each partition whose keys are readable, and the time from which their lag counts.
func (v *View) ListWatermarks() iter.Seq2[ring.Span, time.Duration] {
	return func(yield func(ring.Span, time.Duration) bool) {
		for _, p := range v.partitions {
			if watermark := p.getWatermark(); watermark != noWatermark && !yield(p.route.span, convertWatermark(v.reader.standbyLag, time.Duration(watermark))) {
				return
			}
		}
	}
}

func (v *View) reportEntry(key string) {
	v.waiters.unblockWaiters(watchTarget{name: key})
	if v.ordered.isUsed {
		v.updateOrderedKey(key)
	}
	for _, observer := range v.observers {
		observer.HandleEntry(key)
	}
}

func (v *View) reportWatermarks() {
	for _, observer := range v.observers {
		observer.HandleWatermark()
	}
}
