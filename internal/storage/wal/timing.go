package wal

import "time"

const (
	// maxSmallBacklogBytes is the data in flight up to which a commit measures the latency of the disk, not its bandwidth.
	maxSmallBacklogBytes = 256 << 10
	// No lack of bandwidth explains flushBoundLatency for a small commit. Under load such a disk gets only large ones, which therefore count.
	flushBoundLatency = 250 * time.Millisecond
	slowCommitTime    = 20 * time.Millisecond
)

// GetDiskLatency returns the time that the disk needs for a commit that meets no backlog, or zero before the first.
func (w *Writer) GetDiskLatency() time.Duration { return w.diskLatency }

// GetCommitTime returns GetDiskLatency, or the age of the oldest commit in flight if that is higher.
func (w *Writer) GetCommitTime() time.Duration {
	if w.startedCount == 0 {
		return w.diskLatency
	}
	return max(w.diskLatency, w.executor.Loop.Now()-w.queue[0].startTime)
}

// isDiskSlow reports whether flushes, not bandwidth, limit what the log stores.
func (w *Writer) isDiskSlow() bool { return w.GetCommitTime() > slowCommitTime }

func (w *Writer) recordLatency(commit *frame) {
	latency := w.executor.Loop.Now() - commit.startTime
	w.counters.CommitLatency.Add(latency)
	// Any other commit gives only an upper bound.
	if commit.backlogBytes <= maxSmallBacklogBytes || w.diskLatency > flushBoundLatency || latency < w.diskLatency {
		w.diskLatency = latency
	}
}
