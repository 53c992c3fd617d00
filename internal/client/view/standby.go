package view

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// SetStandbyLag makes every reported lag count from the primary of a standby, or from this cluster if history is nil. Watermarks, by which
// the client chooses its sources and orders its reads, stay those of this cluster.
func (r *Reader) SetStandbyLag(history *standbylag.History) {
	r.standbyLag = history
	for _, v := range r.views {
		v.standbyLag.Store(history)
		v.reportWatermarks()
	}
}

// convertWatermark returns the time from which the lag of a read at watermark counts. history is that of SetStandbyLag.
func convertWatermark(history *standbylag.History, watermark time.Duration) time.Duration {
	if history == nil {
		return watermark
	}
	return history.ConvertWatermark(watermark)
}

// computeLag returns the lag that a read of v at watermark reports at the time now. It is safe on any goroutine.
func (v *View) computeLag(watermark, now time.Duration) time.Duration {
	return clock.ComputeAge(convertWatermark(v.standbyLag.Load(), watermark), now)
}
