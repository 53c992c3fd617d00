package transport

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// runCycles runs batches for as long as the loop has a cycle, and reports false if it is closed. See pacer.go.
func (p *epollPoller) runCycles() (isOpen bool) {
	var hasBacklog bool
	runCycle := func() {
		p.isCycling, p.hasBacklog, p.loop.timers.hasYielded = true, false, false
		p.handleEvents()
		p.loop.finishBatch()
		hasBacklog = p.hasBacklog || p.loop.timers.hasYielded || p.eventCount == len(p.events)
	}
	var cycleStart, nextYieldTime time.Duration
	for cycle := p.loop.getCycle(); cycle > 0; cycle = p.loop.getCycle() {
		now := readClock()
		if now > nextYieldTime {
			nextYieldTime = now + yieldInterval
			runtime.Gosched()
		}
		if remaining := cycleStart + cycle - now; remaining <= 0 {
			cycleStart = now
		} else if !hasBacklog {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil) // a signal only shortens the cycle
			cycleStart += cycle
		}
		if p.pollEvents(); !p.loop.Call(runCycle) {
			return false
		}
	}
	return p.loop.Call(func() {
		p.isCycling = false
		p.loop.runExpiredTimers()
	})
}
