package transport

import (
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// A server's loop never waits to collect a batch. Its cost is mostly system calls, which do not depend on the size of a batch,
// so it fills its core long before its capacity, and further load only lengthens the batches. See journal/decisions/tail-latency.md.
const (
	meterWindow = 50 * time.Millisecond
	// maxBatchInterval keeps one long batch, such as a pause of the process, from dominating what is derived from the interval.
	maxBatchInterval = 3 * time.Millisecond
)

// batchMeter measures a loop's batches. The zero batchMeter is that of a client, and measures nothing.
type batchMeter struct {
	isEnabled bool
	// interval is a time.Duration, which the poller reads between batches.
	interval                atomic.Int64
	windowStart, batchStart time.Duration
	// squaredTime is the sum of the squared durations of the batches since windowStart, in square nanoseconds.
	squaredTime float64
	batchTime   latency.Histogram
}

// EnableServerMode makes the loop measure its batches, and read its neighbors faster than its clients. It may be called only on the loop.
func (l *Loop) EnableServerMode() {
	now := readClock()
	l.meter.isEnabled, l.meter.windowStart, l.meter.batchStart = true, now, now
}

// GetBatchInterval returns the mean duration of the batch during which a request has recently arrived, which is zero for one that
// met none. For example, it is 0.5 ms if batches of 1 ms fill half of the time. It is safe on any goroutine.
func (l *Loop) GetBatchInterval() time.Duration { return time.Duration(l.meter.interval.Load()) }

// GetBatchTime returns the durations of the batches since EnableServerMode. It may be called only on the loop.
func (l *Loop) GetBatchTime() latency.Histogram { return l.meter.batchTime }

// recordBatch counts the batch that ends at end.
func (m *batchMeter) recordBatch(end time.Duration) {
	duration := end - m.batchStart
	m.batchTime.Add(duration)
	m.squaredTime += float64(duration) * float64(duration)
	if elapsed := end - m.windowStart; elapsed >= meterWindow {
		m.interval.Store(int64(min(m.squaredTime/float64(elapsed), float64(maxBatchInterval))))
		m.squaredTime, m.windowStart = 0, end
	}
}
