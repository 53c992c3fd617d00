package transport

// A polled loop keeps its sockets in pacedSockets, so that one system call stops or starts watching them all.

// receiveInput implements parkingPoller.
func (p *epollPoller) receiveInput() {
	for _, attached := range p.sockets {
		if attached.epollDescriptor == p.epollDescriptor {
			attached.pace()
		}
	}
	if p.paced != nil {
		p.hasBacklog = p.handlePacedEvents() == len(p.paced.events) || p.hasBacklog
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
	if p.paced != nil {
		p.watchPacedSockets(!isParked)
	}
}
