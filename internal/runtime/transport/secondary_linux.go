package transport

import (
	"golang.org/x/sys/unix"
)

// secondarySockets is an epoll instance inside the poller's own. A server keeps its clients there, so that however many
// are ready, every batch first reads all neighbors. tick_linux.go has its use in a client.
type secondarySockets struct {
	descriptor int
	// interruptDescriptor is the eventfd of interruptInputWait, or -1. isInterrupted says that it is readable.
	interruptDescriptor int
	isInterrupted       bool
	// isWatched says that the poller's instance reports this one.
	isWatched bool
	events    [512]unix.EpollEvent
	// pendingEvents is the part of events that is still to be handled. The kernel has moved those sockets
	// to the end of its queue, so another poll could pass over the same ones again and again.
	pendingEvents []unix.EpollEvent
	// isPollFull says that the last poll filled events, so that the kernel probably has further ready sockets.
	isPollFull bool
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
		p.secondary = &secondarySockets{descriptor: descriptor, interruptDescriptor: -1, isWatched: true}
	}
	if controlEpoll(p.secondary.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, s.getEvents(), s.id) == nil {
		_ = s.control(unix.EPOLL_CTL_DEL) // fails only for a socket that is not registered
		s.epollDescriptor = p.secondary.descriptor
	}
}

// handleSecondaryEvents handles the ready sockets in turn, and returns their count. A server stops after maxClientReadTime.
func (p *epollPoller) handleSecondaryEvents() (count int) {
	secondary, deadline := p.secondary, readClockUpperBound()+maxClientReadTime
	if len(secondary.pendingEvents) == 0 {
		secondary.pendingEvents = secondary.events[:max(pollEpoll(secondary.descriptor, secondary.events[:]), 0)]
		secondary.isPollFull = len(secondary.pendingEvents) == len(secondary.events)
	}
	for _, event := range secondary.pendingEvents {
		if ready := p.sockets[event.Fd]; ready != nil {
			ready.handleEvent(event.Events)
		}
		if count++; p.loop.meter.isEnabled && readClockUpperBound() >= deadline {
			break
		}
	}
	secondary.pendingEvents = secondary.pendingEvents[count:]
	if p.loop.unreadClientCount = len(secondary.pendingEvents); secondary.isPollFull {
		p.loop.unreadClientCount += len(secondary.events)
	}
	return count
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
