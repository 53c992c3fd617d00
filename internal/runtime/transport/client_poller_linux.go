package transport

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollerRole says which goroutine of a clientPoller may collect events.
type pollerRole = int32

const (
	roleNobody pollerRole = iota
	roleStandby
	roleCallbacks
)

// idleWaitCount is the number of batches in an activityWindow below which a busy client loop is idle again.
const idleWaitCount = busyWaitCount / 3

// clientPoller is an epollPoller that two goroutines share. While the loop is busy, the callback
// goroutine waits for events whenever it has no callback to run, so a message and its callback
// need one thread wake-up. At all other times a standby goroutine waits in Go's network poller.
type clientPoller struct {
	*epollPoller
	// epollFile is set if isNested. The callback goroutine then waits for it in Go's network poller, by waitNested.
	epollFile  *os.File
	waitNested func()
	role       atomic.Int32
	// isWaiting is set while the callback goroutine may be waiting for events.
	isWaiting atomic.Bool
	isBusy    atomic.Bool
	// userCount is the number of goroutines that may still use the descriptors.
	userCount atomic.Int32

	// The goroutine that has the role owns the fields below, and epollPoller.events.
	waitCount                int
	windowEnd, nextYieldTime time.Duration
	onEvents                 func()
}

func newClientPoller(loop *Loop) poller {
	created := newPlatformPoller(loop)
	plain, isEpoll := created.(*epollPoller)
	// A deadline is refused if Go's network poller has not taken the descriptor.
	if !isEpoll || plain.file.SetReadDeadline(time.Time{}) != nil {
		return created
	}
	p := &clientPoller{epollPoller: plain, onEvents: plain.handleEvents}
	if plain.isNested && !p.registerEpoll() {
		return created
	}
	p.userCount.Store(2)
	p.setStandbyWatching(true)
	return p
}

// registerEpoll sets epollFile, and reports false if the kernel refuses.
func (p *clientPoller) registerEpoll() bool {
	descriptor, err := unix.FcntlInt(uintptr(p.epollDescriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	_ = unix.SetNonblock(descriptor, true) // SetReadDeadline reports a failure
	p.epollFile = os.NewFile(uintptr(descriptor), "epoll")
	if p.epollFile.SetReadDeadline(time.Time{}) != nil {
		_ = p.epollFile.Close()
		return false
	}
	raw, _ := p.epollFile.SyscallConn() // fails only for a nil file
	pollEvents := func(uintptr) bool { return p.pollEvents() }
	p.waitNested = func() { _ = raw.Read(pollEvents) } // fails only for a closed file
	return true
}

// setStandbyWatching decides whether events wake the standby goroutine. The watch is edge-triggered,
// and starts with an edge if an event is ready.
func (p *clientPoller) setStandbyWatching(isWatching bool) {
	event := unix.EpollEvent{Events: unix.EPOLLET}
	if isWatching {
		event.Events |= unix.EPOLLIN
	}
	// A modification allocates nothing, so it cannot fail.
	_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.outerDescriptor), unix.EPOLL_CTL_MOD, uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
}

// run is the standby goroutine.
func (p *clientPoller) run() {
	defer p.release()
	raw, _ := p.file.SyscallConn()               // fails only for a nil file
	_ = raw.Read(func(uintptr) (isClosed bool) { // fails only with the deadline of a closed loop
		// The kernel reports no new edge until this one has been taken.
		var edge [1]unix.EpollEvent
		pollEpoll(p.outerDescriptor, edge[:])
		if !p.role.CompareAndSwap(roleNobody, roleStandby) {
			return false
		}
		for !isClosed && p.pollEvents() {
			isClosed = !p.runBatch()
		}
		p.role.Store(roleNobody)
		if p.isBusy.Load() {
			p.loop.callbacks.wake()
		}
		return isClosed
	})
}

// runBatch handles the collected events, and reports false if the loop is closed.
func (p *clientPoller) runBatch() bool {
	p.waitCount++
	if now := readClockUpperBound(); now > p.windowEnd {
		isBusy := p.waitCount >= busyWaitCount || p.waitCount >= idleWaitCount && p.isBusy.Load()
		p.isBusy.Store(isBusy && now < p.windowEnd+activityWindow)
		p.waitCount, p.windowEnd = 0, now+activityWindow
	}
	return p.loop.callForEvents(p.onEvents)
}

func (p *clientPoller) serveUntilRequested() bool {
	if !p.isBusy.Load() || p.loop.isClosed.Load() || !p.role.CompareAndSwap(roleNobody, roleCallbacks) {
		return false
	}
	p.setStandbyWatching(false)
	for isOpen := true; isOpen && p.isBusy.Load(); {
		p.isWaiting.Store(true)
		if p.loop.callbacks.isRequested.Load() || p.loop.isClosed.Load() {
			break
		}
		p.waitForEvents()
		p.isWaiting.Store(false)
		if isOpen = p.runBatch(); !isOpen {
			// This wait may have taken the event with which Close wakes the standby goroutine.
			_ = p.file.SetReadDeadline(time.Unix(1, 0))
		}
	}
	p.isWaiting.Store(false)
	p.role.Store(roleNobody)
	p.setStandbyWatching(true)
	return true
}

func (p *clientPoller) waitForEvents() {
	if p.isNested {
		p.waitNested()
		return
	}
	if now := readClockUpperBound(); now > p.nextYieldTime {
		p.nextYieldTime = now + yieldInterval
		runtime.Gosched()
	}
	count, _ := unix.EpollWait(p.epollDescriptor, p.events[:], -1) // fails only with EINTR
	p.eventCount = max(count, 0)
}

func (p *clientPoller) interruptWait() bool {
	if p.role.Load() != roleCallbacks {
		return false
	}
	if p.isWaiting.Load() {
		p.wake()
	}
	return true
}

func (p *clientPoller) release() {
	if p.userCount.Add(-1) == 0 {
		p.closeFiles()
		_ = p.epollFile.Close() // A nil file returns an error.
	}
}
