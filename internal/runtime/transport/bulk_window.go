package transport

import (
	"time"

	"github.com/gammazero/deque"
)

// The window shrinks when the round trip grows and the window's own bytes can be the cause. So a small message waits
// behind about bulkDelayTarget of a connection's bulk data, wherever on the path the queue is. See journal/decisions/lag.md.
const (
	maxFragmentBytes   = 128 << 10
	minBulkWindowBytes = 32 << 10
	// baseBulkWindowBytes is the limit on the window. It rises by as much for each bulkWindowStep of the shortest round trip.
	baseBulkWindowBytes = 512 << 10
	bulkWindowStep      = 250 * time.Microsecond
	maxBulkWindowBytes  = 8 << 20
	bulkDelayTarget     = 5 * time.Millisecond
	// A window is not the cause while the path takes less than 1/negligibleShareDivisor of the growth for it, within
	// these bounds: jitter also spreads a burst, and several connections may share the path.
	negligibleShareDivisor               = 4
	minNegligibleTime, maxNegligibleTime = 2 * time.Millisecond, 20 * time.Millisecond
	// rateSampleCount is the length of the moving average of the path's rate.
	rateSampleCount = 4
)

// bulkWindow limits the unacknowledged bytes of a bulk stream.
type bulkWindow struct {
	// These count the bytes ever sent and acknowledged.
	sentBytes, deliveredBytes uint64
	inFlight                  deque.Deque[burst]
	windowBytes               int
	shortestRoundTrip         time.Duration
	// batchInterval is the loop's, whose saturation adds to every round trip.
	batchInterval time.Duration
	// The path has recently taken burstTime for burstBytes, in the mean over bursts.
	burstTime  time.Duration
	burstBytes int64
}

// burst is the fragments that were sent at one time. The first has one byte, so the time from its acknowledgement
// to the last one is that in which the path passes the burst. Any other delay applies to both.
type burst struct {
	startOffset, endOffset             uint64
	sendTime, firstAcknowledgementTime time.Duration
}

func newBulkWindow() bulkWindow { return bulkWindow{windowBytes: baseBulkWindowBytes / 2} }

func (w *bulkWindow) isOpen() bool { return int(w.sentBytes-w.deliveredBytes) < w.windowBytes }

// addFragment counts a fragment of up to maxBytes as sent at now, and returns its size.
func (w *bulkWindow) addFragment(maxBytes int, now time.Duration) int {
	if w.inFlight.Len() == 0 || w.inFlight.Back().sendTime != now {
		w.sentBytes++
		w.inFlight.PushBack(burst{startOffset: w.sentBytes - 1, endOffset: w.sentBytes, sendTime: now})
		// The byte must not close the window before the rest of its burst.
		w.windowBytes = max(w.windowBytes, int(w.sentBytes-w.deliveredBytes)+1)
		return 1
	}
	last, byteCount := w.inFlight.PopBack(), min(maxBytes, maxFragmentBytes, w.windowBytes/2)
	w.sentBytes += uint64(byteCount)
	last.endOffset = w.sentBytes
	w.inFlight.PushBack(last)
	return byteCount
}

// handleAcknowledgement doubles or halves the window in each round trip. It grows only if hasBacklog.
func (w *bulkWindow) handleAcknowledgement(byteCount int, now time.Duration, hasBacklog bool) {
	roundTrip := now - w.inFlight.Front().sendTime
	if w.shortestRoundTrip == 0 || roundTrip < w.shortestRoundTrip {
		w.shortestRoundTrip = roundTrip
	}
	w.deliveredBytes += uint64(byteCount)
	w.measureBursts(now)
	negligibleTime := min(max((roundTrip-w.shortestRoundTrip)/negligibleShareDivisor, minNegligibleTime), maxNegligibleTime)
	isWindowQueued := w.burstTime*time.Duration(w.windowBytes) > negligibleTime*time.Duration(w.burstBytes)
	if isWindowQueued && roundTrip > w.shortestRoundTrip+bulkDelayTarget {
		w.windowBytes = max(w.windowBytes-byteCount/2, minBulkWindowBytes)
	} else if hasBacklog && w.burstBytes > 0 {
		limit := min(baseBulkWindowBytes*(1+int64((w.shortestRoundTrip+w.batchInterval)/bulkWindowStep)), maxBulkWindowBytes)
		w.windowBytes = min(w.windowBytes+byteCount, int(limit))
	}
}

// measureBursts follows a change of deliveredBytes.
func (w *bulkWindow) measureBursts(now time.Duration) {
	for w.inFlight.Len() > 0 && w.inFlight.Front().startOffset < w.deliveredBytes {
		first := w.inFlight.PopFront()
		if first.firstAcknowledgementTime == 0 {
			first.firstAcknowledgementTime = now
		}
		if first.endOffset > w.deliveredBytes {
			w.inFlight.PushFront(first)
			return
		}
		w.burstTime += (now - first.firstAcknowledgementTime - w.burstTime) / rateSampleCount
		w.burstBytes += (int64(first.endOffset-first.startOffset) - w.burstBytes) / rateSampleCount
	}
}
