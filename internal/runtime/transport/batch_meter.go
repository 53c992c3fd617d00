package transport

import (
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// A server's cost is mostly system calls, which do not depend on the size of a batch. So its loop fills a core long before its
// capacity, and further load only lengthens the batches. Long ones show that the capacity is near. See journal/decisions/tail-latency.md.
const (
	meterWindow = 50 * time.Millisecond
	// maxBatchInterval limits the time that one batch counts for.
	maxBatchInterval = 3 * time.Millisecond
	// maxClientReadTime limits the reads of clients in one batch, so that neighbors and timers wait no longer however many clients do.
	maxClientReadTime = maxBatchInterval
	// bulkChunkInterval is the batch time that allows one more chunk of bulk messages.
	bulkChunkInterval = 500 * time.Microsecond
)

// batchMeter measures a loop's batches. A client has the zero batchMeter, which measures nothing.
type batchMeter struct {
	isEnabled bool
	// interval is the result of GetBatchInterval, which the poller reads between batches.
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

// GetBatchInterval returns the typical time between two reads of the clients, up to 3 ms. It is safe on any goroutine.
func (l *Loop) GetBatchInterval() time.Duration { return time.Duration(l.meter.interval.Load()) }

// getBulkChunkCount returns how many chunks of bulk messages one connection may move in a batch, each in about 0.1 ms. That gives
// them a share of the loop's time, so a repair does not slow down as the batches grow. See journal/decisions/repair-floor.md.
func (l *Loop) getBulkChunkCount() int { return 1 + int(l.GetBatchInterval()/bulkChunkInterval) }

// GetBatchTime returns the durations of the batches since EnableServerMode. It may be called only on the loop.
func (l *Loop) GetBatchTime() latency.Histogram { return l.meter.batchTime }

// recordBatch counts the batch that ends at end.
func (m *batchMeter) recordBatch(end time.Duration) {
	duration := end - m.batchStart
	m.batchTime.Add(duration)
	// The limit keeps one stall from looking like a saturated window.
	m.squaredTime += float64(duration) * float64(min(duration, maxBatchInterval))
	if elapsed := end - m.windowStart; elapsed >= meterWindow {
		// The typical batch is the one that runs at a random moment. For example, it takes 0.5 ms if batches of 1 ms fill half of the time.
		typicalTime := time.Duration(m.squaredTime / float64(elapsed))
		m.interval.Store(int64(typicalTime))
		m.squaredTime, m.windowStart = 0, end
	}
}
