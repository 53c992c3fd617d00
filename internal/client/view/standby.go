package view

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// SetStandbyLag makes every reported lag count from the primary of a standby, or from this cluster if history is nil. Watermarks, by which
// the client chooses its sources and orders its reads, stay those of this cluster.
func (r *Reader) SetStandbyLag(history *standbylag.History) {
	r.standbyLag.Store(history)
	for _, v := range r.views {
		v.reportWatermarks()
	}
}

// convertWatermark returns the time from which the lag of a read at watermark counts. It is safe on any goroutine.
func (r *Reader) convertWatermark(watermark time.Duration) time.Duration {
	if history := r.standbyLag.Load(); history != nil {
		return history.ConvertWatermark(watermark)
	}
	return watermark
}

// computeLag returns the lag that a read at watermark reports at the time now. It is safe on any goroutine.
func (r *Reader) computeLag(watermark, now time.Duration) time.Duration {
	return clock.ComputeAge(r.convertWatermark(watermark), now)
}
