package transport

import (
	"golang.org/x/sys/unix"
)

// secondarySockets is an epoll instance inside the poller's own. A server keeps its clients there, so that however many
// are ready, every batch first reads all neighbors, and a client delay applies to them alone. tick_linux.go has its use in a client.
type secondarySockets struct {
	descriptor int
	// interruptDescriptor is the eventfd of interruptInputWait, or -1. isInterrupted says that it is readable.
	interruptDescriptor int
	isInterrupted       bool
	// isWatched says that the poller's instance reports this one.
	isWatched bool
	// hasBacklog says that a socket of the current batch has more to read, or is in a bulk transfer.
	hasBacklog bool
	onTimer    func()
	events     [512]unix.EpollEvent
}

// makeSecondary implements socket. If the kernel refuses, the socket stays in the poller's own instance.
func (s *epollSocket) makeSecondary() {
	p := s.poller
	if p.secondary == nil {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return
		}
		if controlEpoll(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN, secondaryEventID) != nil {
			closeDescriptors(descriptor)
			return
		}
		p.secondary = &secondarySockets{descriptor: descriptor, interruptDescriptor: -1, isWatched: true, onTimer: p.serveSecondarySockets}
	}
	if controlEpoll(p.secondary.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, s.getEvents(), s.id) == nil {
		_ = s.control(unix.EPOLL_CTL_DEL) // fails only for a socket that is not registered
		s.epollDescriptor = p.secondary.descriptor
	}
}

// handleSecondaryEvents handles the ready sockets, and returns their count.
func (p *epollPoller) handleSecondaryEvents() int {
	secondary := p.secondary
	events := secondary.events[:max(pollEpoll(secondary.descriptor, secondary.events[:]), 0)]
	secondary.hasBacklog = len(events) == len(secondary.events)
	for _, event := range events {
		if ready := p.sockets[event.Fd]; ready != nil {
			secondary.hasBacklog = ready.handleEvent(event.Events) || secondary.hasBacklog
		}
	}
	return len(events)
}

// serveSecondarySockets handles the ready sockets. If there were any, the next ones wait for the loop's client delay.
func (p *epollPoller) serveSecondarySockets() {
	eventCount, delay := p.handleSecondaryEvents(), p.loop.meter.clientDelay
	isWatched := eventCount == 0 || delay == 0 || p.secondary.hasBacklog
	if !isWatched {
		p.loop.After(p.loop.meter.batchStart+delay-readClock(), p.secondary.onTimer)
	}
	p.watchSecondarySockets(isWatched)
}

func (p *epollPoller) watchSecondarySockets(isWatched bool) {
	if secondary := p.secondary; isWatched != secondary.isWatched {
		secondary.isWatched = isWatched
		var watchedEvents uint32
		if isWatched {
			watchedEvents = unix.EPOLLIN
		}
		_ = controlEpoll(p.epollDescriptor, unix.EPOLL_CTL_MOD, secondary.descriptor, watchedEvents, secondaryEventID) // allocates nothing, so it cannot fail
	}
}
