package transport

import (
	"time"

	"github.com/helmsgate/ringkv/internal/latency"
)

// A node's cost is mostly system calls and wake-ups, which do not depend on the size of a batch. So a
// busy loop reads its clients' sockets only once in each batch interval. Their writes then commit, replicate
// and reach views together. Neighbors, disks and timers are never delayed, so the wait does not recur at each hop.
// See journal/batching.md.
const (
	// maxAutomaticInterval is the longest interval that a loop chooses by itself.
	maxAutomaticInterval = 4 * time.Millisecond
	// minBatchInterval is the interval below which a timer costs more than it saves.
	minBatchInterval = 150 * time.Microsecond
	// minSlowRoundTrip is the round trip from which a network counts as slow.
	minSlowRoundTrip = 1500 * time.Microsecond
	// loadWindow separates the choices of an interval.
	loadWindow = 20 * time.Millisecond
	// Up to unbatchedWriteRate writes a second, one loop keeps up with a batch for each write. Above it,
	// the interval grows by a millisecond for each writeRatePerMillisecond.
	unbatchedWriteRate      = 4000
	writeRatePerMillisecond = 2000
	// On slower hardware, or with more subscribers, a loop is saturated at a lower rate. The interval then changes
	// in each window by saturationGain times the share by which the loop was busier than saturatedBusyShare.
	saturatedBusyShare = 0.85
	saturationGain     = 2 * time.Millisecond
)

// pacer chooses a loop's batch interval. The zero pacer never delays.
type pacer struct {
	isEnabled, isAutomatic bool
	// interval is, if isAutomatic, the longest of those for the write rate, for saturation and for the network.
	interval, saturationInterval, networkInterval time.Duration
	// writeRate is a moving average, in writes a second.
	writeRate float64

	windowStart, busyTime time.Duration
	writeCount            int
	batchTime             latency.Histogram
	// isBulkBatch says that the current batch has moved bulk data, whose cost no interval would lower.
	isBulkBatch bool
	// isHoldingOutput is set for half an interval after each write to the clients.
	isHoldingOutput bool
}

// PaceClients makes the loop read from accepted client connections only once in each interval. A nil
// interval is chosen from the load, and is zero while the loop is mostly idle. It may be called only on the loop.
func (l *Loop) PaceClients(interval *time.Duration) {
	l.pacer = pacer{isEnabled: true, isAutomatic: interval == nil, windowStart: readClock()}
	if interval != nil {
		l.pacer.interval = *interval
	}
}

// GetBatchInterval returns the present batch interval. It may be called only on the loop.
func (l *Loop) GetBatchInterval() time.Duration {
	if l.pacer.interval < minBatchInterval {
		return 0
	}
	return l.pacer.interval
}

// GetBatchTime returns the durations of the batches since PaceClients. It may be called only on the loop.
func (l *Loop) GetBatchTime() latency.Histogram { return l.pacer.batchTime }

// SetNetworkRoundTrip gives an automatic interval the round trip between nodes as its minimum. A write takes
// two such trips anyway, and a slow network gains most from fewer packets. It may be called only on the loop.
func (l *Loop) SetNetworkRoundTrip(roundTrip time.Duration) {
	l.pacer.networkInterval = 0
	if roundTrip >= minSlowRoundTrip {
		l.pacer.networkInterval = roundTrip
	}
}

// recordBatch counts a batch that ran from start to end.
func (p *pacer) recordBatch(start, end time.Duration) {
	if !p.isBulkBatch {
		p.busyTime += end - start
	}
	p.isBulkBatch = false
	p.batchTime.Add(end - start)
	elapsed := end - p.windowStart
	if !p.isAutomatic || elapsed < loadWindow {
		return
	}
	weight := min(float64(elapsed)/float64(5*loadWindow), 1)
	p.writeRate += weight * (float64(p.writeCount)/elapsed.Seconds() - p.writeRate)
	rateInterval := time.Duration((p.writeRate - unbatchedWriteRate) / writeRatePerMillisecond * float64(time.Millisecond))
	// One stall of the process must not look like several busy windows.
	excessShare := min((float64(p.busyTime)-saturatedBusyShare*float64(elapsed))/float64(loadWindow), 1-saturatedBusyShare)
	p.saturationInterval = min(max(p.saturationInterval+time.Duration(excessShare*float64(saturationGain)), 0), maxAutomaticInterval)
	p.interval = min(max(rateInterval, p.saturationInterval, p.networkInterval), maxAutomaticInterval)
	p.windowStart, p.busyTime, p.writeCount = end, 0, 0
}
