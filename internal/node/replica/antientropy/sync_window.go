package antientropy

import "time"

// A sync of a paced chunk may take diskLatencyFactor times the sync time of an idle disk, for the one in flight and its own, plus
// maxQueueDelay. That is half of what admission tolerates, so a transfer yields before writers do.
const diskLatencyFactor, maxQueueDelay = 2, 10 * time.Millisecond

// syncWindow limits the chunks that a node's paced transfers have requested and not yet made durable, to those that its disk
// syncs within a short time. Votes share the log with them, and so wait for all of them. For example, a disk that has
// 50 MB/s to spare gets 3 chunks at a time, whatever rate the pacer allows.
// A learner's fetches wait for a sync once as many bytes are not durable. The zero syncWindow is ready to use.
type syncWindow struct {
	extraChunkCount int
}

func (w *syncWindow) getLimit() int { return 1 + w.extraChunkCount }

// addSync records that a chunk took duration to become durable, and arrived while busyCount were in the window.
// The limit at most doubles in a round trip.
func (w *syncWindow) addSync(busyCount int, duration, diskLatency time.Duration) {
	target := diskLatencyFactor*diskLatency + maxQueueDelay
	w.extraChunkCount = min(w.extraChunkCount+1, int(time.Duration(busyCount)*target/max(duration, 1)), maxTransferChunks)
}

// syncChunks calls done once the log is durable, and adjusts the window, in which busyCount chunks are now.
func (e *Engine) syncChunks(busyCount int, done func()) {
	startTime := e.loop.Now()
	e.store.Sync(func() {
		e.window.addSync(busyCount, e.loop.Now()-startTime, e.store.GetDiskLatency())
		done()
	})
}

// countBusyChunks returns the sum of transfer.busyCount.
func (e *Engine) countBusyChunks() (count int) {
	for _, state := range e.ranges {
		for _, s := range state.streams {
			if s.transfer != nil {
				count += s.transfer.busyCount
			}
		}
	}
	return count
}

// admitPacedRequest reports whether t may send a request now. The window always has room for one, so that no source holds up another.
func (e *Engine) admitPacedRequest(t *transfer) bool {
	return (t.busyCount == 0 || e.countBusyChunks() < e.window.getLimit()) && e.pacer.admitRequest()
}
