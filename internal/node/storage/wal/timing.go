package wal

import "time"

const (
	// maxSmallBacklogBytes is the data in flight up to which a sync measures the latency of the disk, not its bandwidth.
	maxSmallBacklogBytes = 256 << 10
	// No lack of bandwidth explains flushBoundLatency for a small sync. Under load such a disk gets only large ones, which therefore count.
	flushBoundLatency = 250 * time.Millisecond
	slowSyncTime      = 20 * time.Millisecond
)

// GetDiskLatency returns the time that the disk needs for a sync that meets no backlog, or zero before the first.
func (w *Writer) GetDiskLatency() time.Duration { return w.diskLatency }

// GetOldestWait returns for how long the oldest sync that is not durable has been due, or zero.
func (w *Writer) GetOldestWait() time.Duration {
	if len(w.queue) == 0 {
		return 0
	}
	return w.executor.Loop.Now() - w.queue[0].dueTime
}

// GetLastSyncTime returns when the last sync became durable.
func (w *Writer) GetLastSyncTime() time.Duration { return w.lastSyncTime }

// isDiskSlow reports whether small frames would limit what the log stores.
func (w *Writer) isDiskSlow() bool { return max(w.diskLatency, w.GetOldestWait()) > slowSyncTime }

// markDue notes that the open frame should be written.
func (w *Writer) markDue() {
	if w.open.dueTime == 0 {
		w.open.dueTime = w.executor.Loop.Now()
	}
}

func (w *Writer) recordLatency(logFrame *frame) {
	latency := w.executor.Loop.Now() - logFrame.startTime
	w.counters.SyncLatency.Add(latency)
	// Any other sync gives only an upper bound.
	if logFrame.backlogBytes <= maxSmallBacklogBytes || w.diskLatency > flushBoundLatency || latency < w.diskLatency {
		w.diskLatency = latency
	}
}
