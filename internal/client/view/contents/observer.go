package contents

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
func (c *Contents) AddObserver(observer Observer) { c.observers = append(c.observers, observer) }

// RemoveObserver undoes AddObserver.
func (c *Contents) RemoveObserver(observer Observer) {
	c.observers = slices.DeleteFunc(c.observers, func(other Observer) bool { return other == observer })
}

// SetOnUnwatch has callback called on the loop once a key, or the absent keys under a prefix, may have left the view, and
// before any later change is readable. It must not retain name. Unlike the loop's other methods, this one is safe on any goroutine.
func (c *Contents) SetOnUnwatch(callback func(name string, isPrefix bool)) {
	c.onUnwatch.Store(&callback)
}

// HasEntry reports whether key has a loaded entry. A key that is absent under a prefix may have none.
func (c *Contents) HasEntry(key string) bool { return c.table.LookUp(key).Entry.IsVisible() }

// ShareValue frees the view's copy of the value of key, for which HasEntry holds, and has it use the observer's copy at address instead.
// That memory must stay unchanged until the entry is replaced or removed, or until the next ShareValue or UnshareValue of key.
// The garbage collector does not see the reference. Only the loop may read the values of such a view, and it must not retain them.
func (c *Contents) ShareValue(key string, address *byte) {
	found := c.table.LookUp(key)
	found.ShareValue(address)
}

// UnshareValue undoes ShareValue.
func (c *Contents) UnshareValue(key string) {
	found := c.table.LookUp(key)
	found.UnshareValue()
}

// ListWatermarks yields the span of each partition whose keys are readable, and the time from which their lag counts.
func (c *Contents) ListWatermarks() iter.Seq2[ring.Span, time.Duration] {
	return c.watermarks.ListReadable
}
