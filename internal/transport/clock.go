package transport

import (
	"sync/atomic"
	"time"
)

// suspendCheckInterval is the running time between two readings of the clock
// that counts suspend, which needs a system call. Freezing and thawing processes
// takes longer than this, so the first call after a resume reads it.
const suspendCheckInterval = time.Millisecond

// MaxClockOvershoot is the most by which [Loop.GetTimeUpperBound] exceeds [Loop.Now].
const MaxClockOvershoot = 100 * time.Microsecond

// clock is Go's monotonic time plus the time spent in suspend.
type clock struct {
	origin           time.Time
	readSuspendClock func() time.Duration
	// offset is an upper bound on the difference of the two clocks at start.
	offset                       time.Duration
	suspendedTime, nextCheckTime atomic.Int64
}

var processClock clock

func init() { processClock.start(readSuspendClock) }

func readClock() time.Duration { return processClock.read() }

func (c *clock) start(readSuspendClock func() time.Duration) {
	c.origin, c.readSuspendClock = time.Now().Add(-time.Second), readSuspendClock
	running := time.Since(c.origin)
	c.offset = readSuspendClock() - running
}

func (c *clock) read() time.Duration {
	running := time.Since(c.origin)
	if int64(running) >= c.nextCheckTime.Load() {
		c.measureSuspendedTime()
		c.nextCheckTime.Store(int64(running + suspendCheckInterval))
	}
	return running + time.Duration(c.suspendedTime.Load())
}

// measureSuspendedTime raises suspendedTime to a new lower bound. It never lowers
// it, so read is monotonic.
func (c *clock) measureSuspendedTime() {
	total := c.readSuspendClock()
	raiseTo(&c.suspendedTime, total-c.offset-time.Since(c.origin))
}

func raiseTo(variable *atomic.Int64, value time.Duration) {
	for current := variable.Load(); int64(value) > current; current = variable.Load() {
		variable.CompareAndSwap(current, int64(value))
	}
}
