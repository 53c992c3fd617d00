package view

import (
	"iter"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
)

// Observer learns of every change to a view's table, so that it can keep a copy. Its methods run
// on the loop, in the middle of a change, so they may only note it and defer their work.
type Observer interface {
	// HandleEntry reports that the entry of key is inserted, replaced or removed.
	HandleEntry(key string)
	// HandleWatermark reports that a watermark or the partitioning has changed.
	HandleWatermark()
}

// SetObserver must precede the first watch.
func (v *View) SetObserver(observer Observer) { v.observer = observer }

// HasEntry reports whether key has a loaded entry. A key that is absent under a prefix may have none.
func (v *View) HasEntry(key string) bool {
	found, _, _ := v.table.Load().find(key)
	return found.isVisible()
}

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

func (v *View) reportEntry(changed *entry) {
	if v.observer != nil {
		v.observer.HandleEntry(changed.getKey())
	}
}

func (v *View) reportWatermark() {
	if v.observer != nil {
		v.observer.HandleWatermark()
	}
}
