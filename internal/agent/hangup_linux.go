package agent

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// hangupPoller reports the sockets whose client has closed or shut down its side, even if unread input precedes that.
type hangupPoller struct{ descriptor int }

// newHangupPoller returns a poller that also reports backlogID while listener has connections to accept.
func newHangupPoller(listener syscall.Conn) (*hangupPoller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	poller := &hangupPoller{descriptor}
	if err := poller.addEvents(listener, backlogID, unix.EPOLLIN); err != nil {
		poller.close()
		return nil, err
	}
	return poller, nil
}

func (p *hangupPoller) close() { _ = unix.Close(p.descriptor) }

// addSocket makes takeEvents report id once. Closing socket removes it.
func (p *hangupPoller) addSocket(socket syscall.Conn, id int64) error {
	return p.addEvents(socket, id, unix.EPOLLRDHUP|unix.EPOLLONESHOT)
}

func (p *hangupPoller) addEvents(socket syscall.Conn, id int64, events uint32) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: events, Fd: int32(id), Pad: int32(id >> 32)})
	})
	return errors.Join(controlError, os.NewSyscallError("epoll_ctl", err))
}

// hasEvents reports whether takeEvents may return any, and consumes none.
func (p *hangupPoller) hasEvents() bool { return isReadable(uintptr(p.descriptor)) }

// takeEvents returns the IDs that have an event, in the order of those events. backlogID may repeat.
func (p *hangupPoller) takeEvents() (ids []int64) {
	var events [64]unix.EpollEvent
	for {
		// With a timeout of zero and a valid descriptor, epoll_wait cannot fail.
		count, _ := unix.EpollWait(p.descriptor, events[:], 0)
		for _, event := range events[:max(count, 0)] {
			ids = append(ids, int64(event.Pad)<<32|int64(uint32(event.Fd)))
		}
		if count < len(events) {
			return ids
		}
	}
}
