package transport

import (
	"sync/atomic"
	"time"
)

// suspendCheckInterval is the running time between two readings of the clock
// that counts suspend, which needs a system call. Freezing and thawing processes
// takes longer than this, so the first call after a resume reads it.
const suspendCheckInterval = time.Millisecond

var (
	clockOrigin = time.Now().Add(-time.Second)
	// suspendClockOffset is an upper bound on the difference of the two clocks at start.
	suspendClockOffset = func() time.Duration {
		running := time.Since(clockOrigin)
		return readSuspendClock() - running
	}()
	suspendedTime, nextSuspendCheck atomic.Int64
)

// readClock returns Go's monotonic time plus the time spent in suspend.
func readClock() time.Duration {
	running := time.Since(clockOrigin)
	if int64(running) >= nextSuspendCheck.Load() {
		measureSuspendedTime()
		nextSuspendCheck.Store(int64(running + suspendCheckInterval))
	}
	return running + time.Duration(suspendedTime.Load())
}

// measureSuspendedTime raises suspendedTime to a new lower bound. It never lowers
// it, so readClock is monotonic.
func measureSuspendedTime() {
	total := readSuspendClock()
	measured := int64(total - suspendClockOffset - time.Since(clockOrigin))
	for known := suspendedTime.Load(); measured > known; known = suspendedTime.Load() {
		suspendedTime.CompareAndSwap(known, measured)
	}
}
