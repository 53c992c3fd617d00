package feed

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// A load starts with initialLoadWindowBytes, which hold the keys of a typical player.
	initialLoadWindowBytes, minLoadWindowBytes, maxLoadWindowBytes = 16 << 10, 2 << 10, 1 << 20
	// targetLoadDelay is how long the loads of a client may wait for the two processes, which may be short of CPU.
	targetLoadDelay = 250 * time.Millisecond
	// targetNetworkDelay is the part of that which they may spend in the network's queues. The node's pulls and votes wait there
	// too: a barrier does so four times, and fails after 1 s. It exceeds the 40 ms for which Linux may delay an acknowledgement.
	targetNetworkDelay = 50 * time.Millisecond
	// lossyLoadDelay replaces both for lossRetention after repeated losses, to keep the queue within a switch's buffer.
	// It would otherwise throttle the loads of a node or a client that is only short of CPU.
	lossyLoadDelay, lossRetention = 25 * time.Millisecond, 10 * time.Second
)

// loadWindow limits the load bytes in flight to what a client takes in targetLoadDelay. It doubles with each prompt round trip.
// For example, 400 clients on one link of 1 Gbit/s get a few KB each. With the whole credit, most of their packets
// would be dropped, and a view that left its source would get 512 KiB twice. See journal/decisions/load-progress.md.
type loadWindow struct {
	// sizeBytes is as of updatedAt. It is zero while no load has lately run.
	sizeBytes, unconfirmedBytes int
	updatedAt                   time.Duration
	// retransmissionCount is the connection's last, which it has had since retransmittedAt.
	retransmissionCount         uint32
	retransmittedAt, lossyUntil time.Duration
	// networkShare is the part of the last batch's transit time that the network's queues explain, from 0 to 1.
	networkShare float64
}

// observePath follows a batch that took transitTime. It ignores a single retransmission, which a late acknowledgement can cause.
func (w *loadWindow) observePath(path eventloop.Path, transitTime, now time.Duration) {
	w.networkShare = float64(max(path.SmoothedRoundTrip-path.ShortestRoundTrip, 0)) / float64(max(transitTime, path.SmoothedRoundTrip, 1))
	count := path.RetransmissionCount
	if count == w.retransmissionCount {
		return
	}
	if count-w.retransmissionCount > 1 || w.retransmissionCount > 0 && now-w.retransmittedAt < lossRetention {
		w.sizeBytes, w.lossyUntil = max(w.getSize()/4, minLoadWindowBytes), now+lossRetention
	}
	w.retransmissionCount, w.retransmittedAt = count, now
}

func (w *loadWindow) getSize() int { return cmp.Or(w.sizeBytes, initialLoadWindowBytes) }

// getRemaining returns the bytes that loads may send.
func (w *loadWindow) getRemaining() int { return w.getSize() - w.unconfirmedBytes }

// needsConfirmation reports whether the next batch should ask for a pull, if unrequestedBytes were sent since the last that did.
func (w *loadWindow) needsConfirmation(unrequestedBytes int) bool {
	return min(w.unconfirmedBytes, unrequestedBytes) > w.getSize()/4 || unrequestedBytes > 0 && w.getRemaining() <= 0
}

func (w *loadWindow) addSentBytes(byteCount int, now time.Duration) {
	if w.unconfirmedBytes == 0 {
		w.updatedAt = now
	}
	w.unconfirmedBytes += byteCount
}

// confirmBytes follows a pull that returns byteCount of the client's credit, of loads or of changes.
func (w *loadWindow) confirmBytes(byteCount int, roundTrip, now time.Duration) {
	if w.unconfirmedBytes == 0 {
		if now-w.updatedAt > targetLoadDelay && now >= w.lossyUntil {
			w.sizeBytes = 0
		}
		return
	}
	target := w.getTargetDelay(now) + 2*roundTrip
	size := float64(min(w.getSize()+byteCount, maxLoadWindowBytes)) * float64(target) / float64(target+now-w.updatedAt)
	w.sizeBytes, w.unconfirmedBytes, w.updatedAt = max(int(size), minLoadWindowBytes), max(w.unconfirmedBytes-byteCount, 0), now
}

// getTargetDelay is 100 ms, for example, if half of the delay is the network's.
func (w *loadWindow) getTargetDelay(now time.Duration) time.Duration {
	if now < w.lossyUntil {
		return lossyLoadDelay
	}
	return time.Duration(min(float64(targetLoadDelay), float64(targetNetworkDelay)/w.networkShare))
}
