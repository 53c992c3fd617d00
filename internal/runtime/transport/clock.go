package transport

import (
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// MaxClockOvershoot is the most by which [Loop.GetTimeUpperBound] exceeds [Loop.Now].
const MaxClockOvershoot = 100 * time.Microsecond

var processClock = clock.New(clock.Sources{
	ReadMonotonic: readMonotonicClock, ReadUnslewed: readUnslewedClock, ReadWithSuspend: readSuspendClock,
})

func readClock() time.Duration { return processClock.Read() }

func raiseTo(variable *atomic.Int64, value time.Duration) {
	for current := variable.Load(); int64(value) > current; current = variable.Load() {
		variable.CompareAndSwap(current, int64(value))
	}
}
