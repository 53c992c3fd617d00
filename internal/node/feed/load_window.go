package feed

import "time"

const (
	// minLoadWindowBytes is where each load starts. It holds the keys of a typical player.
	minLoadWindowBytes = 32 << 10
	// targetLoadDelay is how long the loads of a client may queue in the socket and the network.
	targetLoadDelay = 250 * time.Millisecond
)

// loadWindow limits the load bytes in flight to what a client takes in targetLoadDelay. It doubles with each prompt round trip.
// For example, 400 clients on one link of 1 Gbit/s get about 40 KB each. With the whole credit, most of their packets
// would be dropped, and a view that left its source would get 512 KiB twice. See journal/decisions/load-progress.md.
type loadWindow struct {
	// sizeBytes, as of updatedAt, counts if it exceeds minLoadWindowBytes.
	sizeBytes, unconfirmedBytes int
	updatedAt                   time.Duration
}

func (w *loadWindow) getSize() int { return max(w.sizeBytes, minLoadWindowBytes) }

// getRemaining returns the bytes that loads may send.
func (w *loadWindow) getRemaining() int { return w.getSize() - w.unconfirmedBytes }

// needsConfirmation reports whether the next batch should ask for a pull, if unrequestedBytes were sent since the last that did.
func (w *loadWindow) needsConfirmation(unrequestedBytes int) bool {
	return min(w.unconfirmedBytes, unrequestedBytes) > w.getSize()/4 || unrequestedBytes > 0 && w.getRemaining() <= 0
}

func (w *loadWindow) addSentBytes(byteCount int, now time.Duration) {
	if w.unconfirmedBytes == 0 {
		w.confirmBytes(0, 0, now)
	}
	w.unconfirmedBytes += byteCount
}

// confirmBytes follows a pull that returns byteCount of the client's credit, of loads or of changes.
func (w *loadWindow) confirmBytes(byteCount int, roundTrip, now time.Duration) {
	target := targetLoadDelay + 2*roundTrip
	w.sizeBytes = int(float64(w.getSize()+byteCount) * float64(target) / float64(target+now-w.updatedAt))
	w.unconfirmedBytes, w.updatedAt = max(w.unconfirmedBytes-byteCount, 0), now
}
