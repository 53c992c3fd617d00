package transport

import (
	"os"
	"sync/atomic"
	"time"
)

// tscWindowCycles take at most [MaxClockOvershoot] on a counter of 0.5 GHz or more.
const tscWindowCycles = uint64(MaxClockOvershoot / 2)

// isTSCReliable is set if the kernel found the time stamp counter constant and
// synchronized between processors.
var isTSCReliable = func() bool {
	source, _ := os.ReadFile("/sys/devices/system/clocksource/clocksource0/current_clocksource")
	return string(source) == "tsc\n"
}()

// tscWindow says that the clock is at most end for tscWindowCycles from startTSC.
// end is written first and never decreases, so any startTSC goes with a later end.
var tscWindow struct {
	_        [64]byte // keeps other variables out of the cache line
	startTSC atomic.Uint64
	end      atomic.Int64
	_        [64]byte
}

// readTSC, unlike the kernel's clock, does not wait for earlier instructions.
func readTSC() uint64

func readClockUpperBound() time.Duration {
	if !isTSCReliable {
		return readClock()
	}
	tsc := readTSC()
	if tsc-tscWindow.startTSC.Load() >= tscWindowCycles {
		raiseTo(&tscWindow.end, readClock()+MaxClockOvershoot)
		tscWindow.startTSC.Store(tsc)
	}
	return time.Duration(tscWindow.end.Load())
}
