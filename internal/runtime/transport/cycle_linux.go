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
			cycleStart += cycle
			p.sleepUntil(cycleStart)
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

// sleepUntil handles only the file I/O that completes before deadline. The kernel wakes the thread for that
// anyway, and votes that waited for the next cycle would add as much to every write.
func (p *epollPoller) sleepUntil(deadline time.Duration) {
	for remaining := deadline - readClock(); remaining > 0; remaining = deadline - readClock() {
		// poll ignores a negative descriptor.
		watched := [1]unix.PollFd{{Fd: p.files.descriptor.Load() - 1, Events: unix.POLLIN}}
		count, _ := unix.Ppoll(watched[:], new(unix.NsecToTimespec(int64(remaining))), nil) // fails only with EINTR
		if count > 0 && !p.loop.Call(p.files.completeRequests) {
			return
		}
	}
}
