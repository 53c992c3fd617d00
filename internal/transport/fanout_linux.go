package transport

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// One change of a widely watched key is one socket write for each client, and each costs 7 to 20 µs. A loop
// therefore hands a long list of writes to sender goroutines, and goes on with the next events. Only the
// system calls leave the loop. See journal/batching.md.
const (
	maxSenders = 3
	// maxDelegatedBytes limits what one socket has with the senders.
	maxDelegatedBytes = 128 << 10
	// processorsPerSender keeps senders off a small machine, where they would only wait for a core.
	processorsPerSender = 4
)

// delegatedOutput is the bytes that a socket has taken from its connection and not given to the kernel.
type delegatedOutput struct {
	// mutex is held during each write to the socket's descriptor by a sender.
	mutex sync.Mutex
	data  []byte
	// isQueued says that the socket is in epollPoller.delegatedSockets.
	isQueued bool
}

// setDelegating implements delegatingPoller.
func (p *epollPoller) setDelegating(isDelegating bool) {
	if isDelegating && p.delegatedSockets == nil {
		p.startSenders()
	}
	p.isDelegating = isDelegating && cap(p.delegatedSockets) > 0
}

func (p *epollPoller) startSenders() {
	senderCount := min(max(runtime.GOMAXPROCS(0)/processorsPerSender-1, 0), maxSenders)
	p.delegatedSockets = make(chan *epollSocket, senderCount*1024)
	for range senderCount {
		p.loop.goroutines.Go(func() {
			for s := range p.delegatedSockets {
				s.output.mutex.Lock()
				s.output.isQueued = false
				// The loop meets an error again at its next read.
				_ = s.sendDelegated()
				isIncomplete := len(s.output.data) > 0
				s.output.mutex.Unlock()
				if isIncomplete {
					p.loop.Post(s.resumeOutput)
				}
			}
		})
	}
}

// delegateWrite copies data for a sender, and reports whether it did.
func (s *epollSocket) delegateWrite(data []byte) bool {
	output, queue := &s.output, s.poller.delegatedSockets
	output.mutex.Lock()
	defer output.mutex.Unlock()
	if len(output.data)+len(data) > maxDelegatedBytes || len(queue) == cap(queue) {
		return false
	}
	output.data = append(output.data, data...)
	if !output.isQueued {
		output.isQueued = true
		queue <- s
	}
	return true
}

// sendDelegated makes one write of the delegated bytes, if there are any. The caller holds their mutex.
func (s *epollSocket) sendDelegated() error {
	output := &s.output
	if len(output.data) == 0 {
		return nil
	}
	length, err := s.sendBytes(output.data)
	output.data = output.data[:copy(output.data, output.data[length:])]
	if len(output.data) == 0 && cap(output.data) > maxDelegatedBytes/4 {
		output.data = nil
	}
	return err
}

// drainDelegated sends on the loop what no sender has sent. It reports whether nothing remains, and otherwise awaits output.
func (s *epollSocket) drainDelegated() (isEmpty bool, err error) {
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	if err := s.sendDelegated(); err != nil || len(s.output.data) == 0 {
		return err == nil, err
	}
	return false, s.setAwaitingOutput(true)
}

// resumeOutput continues, on the loop, after the socket was full.
func (s *epollSocket) resumeOutput() {
	if s.connection.socket != s {
		return
	}
	isEmpty, err := s.drainDelegated()
	switch {
	case err != nil:
		s.connection.handleSocketError(err)
	case isEmpty && s.isWriteClosed:
		_ = unix.Shutdown(s.descriptor, unix.SHUT_WR) // the next read reports a broken connection
	case isEmpty:
		s.connection.scheduleFlush()
	}
}

// sendBytes returns how much of data the kernel took without blocking.
func (s *epollSocket) sendBytes(data []byte) (int, error) {
	length, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(length), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	}
	return 0, os.NewSyscallError("write", errno)
}
