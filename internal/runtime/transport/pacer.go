package transport

import (
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// A node's cost is mostly system calls and wake-ups, which do not depend on the size of a batch. So a loop that serves each
// event at once fills its core long before its capacity. It instead reads its clients once in each batch interval, which is the
// shortest that keeps the loop at targetUtilization. Neighbors, the disk and output never wait. See journal/decisions/utilization.md.
const (
	// targetUtilization is the share of its time that a loop spends in batches before it delays its clients.
	targetUtilization = 0.85
	// After each utilizationWindow, the interval changes by intervalGain times the excess over targetUtilization.
	// For example, a window at 95% adds 0.15 ms, and one at 65% takes 0.3 ms off.
	utilizationWindow = 10 * time.Millisecond
	intervalGain      = 1500 * time.Microsecond
	// minBatchInterval is the interval below which a timer costs more than it saves.
	minBatchInterval = 150 * time.Microsecond
	// maxBatchInterval is far below the silence after which a client leaves a node. A loop that needs more has longer batches by itself.
	maxBatchInterval = 3 * time.Millisecond
)

// pacer chooses a loop's batch interval. The zero pacer never delays.
type pacer struct {
	isEnabled bool
	// interval is a time.Duration, which the poller reads between batches.
	interval atomic.Int64
	// busyTime is the sum of the batches since windowStart.
	busyTime, windowStart, batchStart time.Duration
	batchTime                         latency.Histogram
}

// EnablePacing makes a saturated loop read its accepted client connections in batches. It may be called only on the loop.
func (l *Loop) EnablePacing() {
	now := readClock()
	l.pacer.isEnabled, l.pacer.windowStart, l.pacer.batchStart = true, now, now
}

// GetBatchInterval returns the present time between two reads of the clients, or zero if they do not wait. It is safe on any goroutine.
func (l *Loop) GetBatchInterval() time.Duration {
	if interval := time.Duration(l.pacer.interval.Load()); interval >= minBatchInterval {
		return interval
	}
	return 0
}

// GetBatchTime returns the durations of the batches since EnablePacing. It may be called only on the loop.
func (l *Loop) GetBatchTime() latency.Histogram { return l.pacer.batchTime }

// recordBatch counts the batch that ends at end.
func (p *pacer) recordBatch(end time.Duration) {
	p.batchTime.Add(end - p.batchStart)
	p.busyTime += end - p.batchStart
	elapsed := end - p.windowStart
	if elapsed < utilizationWindow {
		return
	}
	// One long batch, such as a pause of the process, counts as one window. An idle time counts in full.
	change := (float64(p.busyTime) - targetUtilization*float64(elapsed)) / float64(utilizationWindow)
	interval := time.Duration(p.interval.Load()) + time.Duration(min(change, 1-targetUtilization)*float64(intervalGain))
	p.interval.Store(int64(min(max(interval, 0), maxBatchInterval)))
	p.busyTime, p.windowStart = 0, end
}
