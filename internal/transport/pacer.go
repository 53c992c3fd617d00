package transport

import "time"

// A node's cost is mostly system calls and wake-ups, which do not depend on the size of a batch. So a
// busy loop reads its clients' sockets only once in each batch interval. Their writes then commit, replicate
// and reach views together. Neighbors, disks and timers are never delayed, so a write waits only once.
// See journal/batching.md.
const (
	// maxAutomaticInterval is the longest interval that a loop chooses by itself.
	maxAutomaticInterval = 4 * time.Millisecond
	// minBatchInterval is the interval below which a timer costs more than it saves.
	minBatchInterval = 150 * time.Microsecond
	// After each loadWindow, the interval changes by intervalGain times the share of that window by
	// which the loop was busier than targetBusyShare. The rest is kept for a failed neighbor's load.
	loadWindow         = 20 * time.Millisecond
	intervalGain       = time.Millisecond
	saturatedBusyShare = 0.75
)

// pacer chooses a loop's batch interval. The zero pacer never delays.
type pacer struct {
	isAutomatic bool
	interval    time.Duration

	windowStart, busyTime time.Duration
	// isBulkBatch says that the current batch has moved bulk data, whose cost no interval would lower.
	isBulkBatch bool
	// isSaturated says that the loop was busy for over saturatedBusyShare of the last window.
	isSaturated bool
}

// PaceClients makes the loop read from accepted client connections only once in each interval. A nil
// interval is chosen from the load, and is zero while the loop is mostly idle. It may be called only on the loop.
func (l *Loop) PaceClients(interval *time.Duration) {
	l.pacer = pacer{isAutomatic: interval == nil, windowStart: readClock()}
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

// needsMoreCores reports whether helper threads are worth their CPU time: while latency comes
// first, and when the longest interval has not relieved the loop.
func (p *pacer) needsMoreCores() bool {
	return p.interval < minBatchInterval || p.isAutomatic && p.interval == maxAutomaticInterval && p.isSaturated
}

// recordBatch counts a batch that ran from start to end.
func (p *pacer) recordBatch(start, end time.Duration) {
	if !p.isBulkBatch {
		p.busyTime += end - start
	}
	p.isBulkBatch = false
	if elapsed := end - p.windowStart; elapsed >= loadWindow {
		excessTime := float64(p.busyTime) - targetBusyShare*float64(elapsed)
		// One stall of the process must not look like several busy windows.
		change := time.Duration(min(excessTime/float64(loadWindow), 1-targetBusyShare) * float64(intervalGain))
		p.interval = min(max(p.interval+change, 0), maxAutomaticInterval)
		p.isSaturated = float64(p.busyTime) > saturatedBusyShare*float64(elapsed)
		p.windowStart, p.busyTime = end, 0
	}
}
