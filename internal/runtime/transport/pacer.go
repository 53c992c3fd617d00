package transport

import (
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// A node's cost is mostly system calls and wake-ups, which do not depend on the size of a batch. A loop that served each
// event at once would spend any speed that it gained on smaller batches. So a busy loop runs in cycles: it sleeps between
// them, and no event wakes it. Only a sync that ends is handled at once. See journal/decisions/cycles.md.
const (
	// maxAutomaticInterval is the longest interval that a loop chooses by itself. Its cycle is far below the silence that makes a neighbor suspect.
	maxAutomaticInterval = 3 * time.Millisecond
	// minBatchInterval is the interval below which a timer costs more than it saves.
	minBatchInterval = 150 * time.Microsecond
	// minCycle is the cycle below which a sleep saves no batch.
	minCycle = 250 * time.Microsecond
	// loadWindow separates the choices of an interval.
	loadWindow = 20 * time.Millisecond
	// Up to unbatchedWriteRate writes a second, one loop keeps up with a batch for each write. Above it,
	// the interval grows by a millisecond for each writeRatePerMillisecond.
	unbatchedWriteRate      = 4000
	writeRatePerMillisecond = 4400
	// networkIntervalLifetime ends an interval for the network once no client measures that any more.
	networkIntervalLifetime = 5 * time.Second
)

// pacer chooses a loop's batch interval. The zero pacer never delays.
type pacer struct {
	isEnabled, isAutomatic bool
	interval               time.Duration
	// networkInterval is the least automatic interval, until networkIntervalEnd.
	networkInterval, networkIntervalEnd time.Duration
	// cycle is a time.Duration, which the poller reads between batches. A fixed interval bounds it, and the rate of writes sets it.
	cycle atomic.Int64
	// writeRate is a moving average, in writes a second. Each node counts a share of every record that it receives.
	writeRate float64

	windowStart, batchStart time.Duration
	recordCount             int
	batchTime               latency.Histogram
	// isHoldingOutput is set for part of an interval after each write to the clients.
	isHoldingOutput bool
}

// SetBatchInterval makes the loop read from accepted client connections only once in each interval, and run in cycles while
// it is busy. A nil interval is chosen from the rate of writes and the network, and is zero while both allow that. It may be called only on the loop.
func (l *Loop) SetBatchInterval(interval *time.Duration) {
	p := &l.pacer
	p.isEnabled, p.isAutomatic, p.windowStart = true, interval == nil, readClock()
	if p.batchStart = p.windowStart; interval != nil {
		p.interval = *interval
	}
}

// SetNetworkInterval implements feed.Batcher. A slow network gains from fewer packets at any rate of writes. It may be called only on the loop.
func (l *Loop) SetNetworkInterval(interval time.Duration) {
	l.pacer.networkInterval, l.pacer.networkIntervalEnd = min(interval, maxAutomaticInterval), l.pacer.windowStart+networkIntervalLifetime
}

// GetBatchInterval returns the present batch interval. It may be called only on the loop.
func (l *Loop) GetBatchInterval() time.Duration {
	if l.pacer.interval < minBatchInterval {
		return 0
	}
	return l.pacer.interval
}

// GetBatchTime returns the durations of the batches since SetBatchInterval. It may be called only on the loop.
func (l *Loop) GetBatchTime() latency.Histogram { return l.pacer.batchTime }

// getCycle returns the time between the starts of two cycles, or zero if events start the batches.
func (l *Loop) getCycle() time.Duration { return time.Duration(l.pacer.cycle.Load()) }

// runAfterBatchStart runs callback once delay has passed since the start of the running batch.
func (l *Loop) runAfterBatchStart(delay time.Duration, callback func()) {
	l.After(l.pacer.batchStart+delay-readClock(), callback)
}

// recordBatch counts the batch that ends at end.
func (p *pacer) recordBatch(end time.Duration) {
	p.batchTime.Add(end - p.batchStart)
	elapsed := end - p.windowStart
	if elapsed < loadWindow {
		return
	}
	weight := min(float64(elapsed)/float64(5*loadWindow), 1)
	p.writeRate += weight * (float64(p.recordCount)/ring.ReplicaCount/elapsed.Seconds() - p.writeRate)
	p.windowStart, p.recordCount = end, 0
	automatic := min(time.Duration((p.writeRate-unbatchedWriteRate)/writeRatePerMillisecond*float64(time.Millisecond)), maxAutomaticInterval)
	if end >= p.networkIntervalEnd {
		p.networkInterval = 0
	}
	if p.isAutomatic {
		p.interval = max(automatic, p.networkInterval)
	}
	cycle := min(p.interval, automatic)
	if cycle < minCycle {
		cycle = 0
	}
	p.cycle.Store(int64(cycle))
}
