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

// ListWatermarks yields the span and the watermark of each partition whose keys are readable.
func (v *View) ListWatermarks() iter.Seq2[ring.Span, time.Duration] {
	return func(yield func(ring.Span, time.Duration) bool) {
		for _, p := range v.partitions {
			if watermark := p.getWatermark(); watermark != noWatermark && !yield(p.route.span, time.Duration(watermark)) {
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
