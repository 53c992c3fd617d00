package transport

import (
	"golang.org/x/sys/unix"
)

// pacedSockets is an epoll instance of client sockets inside the poller's own. It wakes
// the loop only while no batch interval is running. See pacer.go.
type pacedSockets struct {
	descriptor int
	// interruptDescriptor is the eventfd of interruptInputWait, or -1. isInterrupted says that it is readable.
	interruptDescriptor int
	isInterrupted       bool
	// isWatched says that the poller's instance reports this one.
	isWatched bool
	// hasBacklog says that a socket of the current batch has more to read, or is in a bulk transfer.
	hasBacklog bool
	events     [512]unix.EpollEvent
	onTimer    func()
}

// pace implements socket. If the kernel refuses, the socket stays unpaced.
func (s *epollSocket) pace() {
	p := s.poller
	if p.paced == nil {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return
		}
		if controlEpoll(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN, pacedEventID) != nil {
			closeDescriptors(descriptor)
			return
		}
		p.paced = &pacedSockets{descriptor: descriptor, interruptDescriptor: -1, isWatched: true, onTimer: p.servePacedSockets}
	}
	if controlEpoll(p.paced.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, s.getEvents(), s.id) == nil {
		_ = s.control(unix.EPOLL_CTL_DEL) // fails only for a socket that is not registered
		s.epollDescriptor = p.paced.descriptor
	}
}

// handlePacedEvents handles the ready sockets, and returns their count.
func (p *epollPoller) handlePacedEvents() int {
	paced := p.paced
	events := paced.events[:max(pollEpoll(paced.descriptor, paced.events[:]), 0)]
	paced.hasBacklog = len(events) == len(paced.events)
	for _, event := range events {
		if ready := p.sockets[event.Fd]; ready != nil {
			paced.hasBacklog = ready.handleEvent(event.Events) || paced.hasBacklog
		}
	}
	return len(events)
}

// servePacedSockets handles the ready sockets, and starts a batch interval if there were any.
func (p *epollPoller) servePacedSockets() {
	paced, eventCount := p.paced, p.handlePacedEvents()
	interval := p.loop.GetBatchInterval()
	isWatched := eventCount == 0 || interval == 0 || paced.hasBacklog
	if !isWatched {
		p.loop.After(p.loop.pacer.batchStart+interval-readClock(), paced.onTimer)
	}
	p.watchPacedSockets(isWatched)
}

func (p *epollPoller) watchPacedSockets(isWatched bool) {
	if paced := p.paced; isWatched != paced.isWatched {
		paced.isWatched = isWatched
		var watchedEvents uint32
		if isWatched {
			watchedEvents = unix.EPOLLIN
		}
		_ = controlEpoll(p.epollDescriptor, unix.EPOLL_CTL_MOD, paced.descriptor, watchedEvents, pacedEventID) // allocates nothing, so it cannot fail
	}
}
