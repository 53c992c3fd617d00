package transport

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A polled loop keeps its sockets in secondarySockets, so that one system call stops or starts watching them all.

// receiveInput implements parkingPoller.
func (p *epollPoller) receiveInput() {
	for _, attached := range p.sockets {
		if attached.epollDescriptor == p.epollDescriptor {
			attached.makeSecondary()
		}
	}
	if p.secondary != nil {
		p.hasBacklog = p.handleSecondaryEvents() == len(p.secondary.events) || p.hasBacklog
	}
}

// takeBacklog implements parkingPoller.
func (p *epollPoller) takeBacklog() bool {
	hasBacklog := p.hasBacklog
	for _, attached := range p.sockets {
		hasBacklog = hasBacklog || attached.isAwaitingOutput
	}
	p.hasBacklog = false
	return hasBacklog
}

// setParked implements parkingPoller.
func (p *epollPoller) setParked(isParked bool) {
	if p.secondary != nil {
		p.watchSecondarySockets(!isParked)
	}
}

// prepareInputWait implements parkingPoller.
func (p *epollPoller) prepareInputWait() bool {
	secondary := p.secondary
	if secondary == nil {
		return false
	}
	if secondary.interruptDescriptor < 0 {
		descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			return false
		}
		secondary.interruptDescriptor = descriptor
	}
	if secondary.isInterrupted {
		var count [8]byte
		_, _ = unix.Read(secondary.interruptDescriptor, count[:]) // fails only if the count is zero
		secondary.isInterrupted = false
	}
	return true
}

// waitForInput implements parkingPoller. If Close overtakes it, it may watch reused descriptors until its timeout, which consumes nothing.
func (p *epollPoller) waitForInput(timeout time.Duration) {
	watched := []unix.PollFd{{Fd: int32(p.secondary.descriptor), Events: unix.POLLIN}, {Fd: int32(p.secondary.interruptDescriptor), Events: unix.POLLIN}}
	limit := unix.NsecToTimespec(int64(timeout))
	_, _ = unix.Ppoll(watched, &limit, nil) // After a failure, the caller's next batch finds no input.
}

// interruptInputWait implements parkingPoller.
func (p *epollPoller) interruptInputWait() {
	p.secondary.isInterrupted = true
	signalEvent(p.secondary.interruptDescriptor)
}

// signalEvent makes an eventfd readable.
func signalEvent(descriptor int) {
	increment := uint64(1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&increment)), 8)
}
