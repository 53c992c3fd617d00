package socket

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/helmsgate/ringkv/internal/agent/order"
)

const (
	// hangupMargin is what waitForHangup allows beyond two round trips, which count up to maxHangupWait.
	hangupMargin  = 200 * time.Microsecond
	maxHangupWait = 100 * time.Millisecond
	// initialRetransmissionTimeout applies to a SYN-ACK, and doubles with each retransmission, of which Linux makes 5.
	initialRetransmissionTimeout = time.Second
	maxHandshakeRetransmissions  = 5
)

// getTCPInfo returns zeros if socket is closed.
func getTCPInfo(socket *net.TCPConn) (info unix.TCPInfo) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *current
			}
		})
	}
	return info
}

func getReceivedBytes(socket *net.TCPConn) uint64 { return getTCPInfo(socket).Bytes_received }

// GetConnectionAge returns the time since the first SYN-ACK of socket, which must have sent no data. It is the sum of
// the wait in the listener's backlog, the handshake's round trip, which a lost ACK prolongs, and its retransmissions.
func GetConnectionAge(socket *net.TCPConn) time.Duration {
	info := getTCPInfo(socket)
	return time.Duration(info.Last_data_sent)*time.Millisecond + time.Duration(info.Rtt)*time.Microsecond +
		(1<<min(info.Total_retrans, maxHandshakeRetransmissions)-1)*initialRetransmissionTimeout
}

// waitForHangup acknowledges the input of socket, and reports whether the client's close is there or follows.
func waitForHangup(socket *net.TCPConn) (hasHungUp bool) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			// After a retransmission, the client's kernel sends nothing more until it has the acknowledgement.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
			info := getTCPInfo(socket)
			timeout := hangupMargin + min(2*time.Duration(min(info.Min_rtt, info.Rtt))*time.Microsecond, maxHangupWait)
			// ppoll leaves the remaining time in remaining.
			remaining := unix.NsecToTimespec(timeout.Nanoseconds())
			for {
				count, err := unix.Ppoll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, &remaining, nil)
				if !errors.Is(err, unix.EINTR) {
					hasHungUp = count > 0
					return
				}
			}
		})
	}
	return hasHungUp || err != nil
}

// getUnreadBytes returns the length of the input of socket that the agent has not read, or 1 if the kernel does not report it.
func getUnreadBytes(socket syscall.Conn) uint32 {
	byteCount := uint32(1)
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if value, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCINQ); err == nil {
				byteCount = value
			}
		})
	}
	return byteCount
}

// setRetransmissionTimeout ends socket if its output stays unacknowledged, or unsent for lack of a window, for timeout.
func setRetransmissionTimeout(socket syscall.Conn, timeout time.Duration) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, controlError)
}

// HangupPoller reports the sockets whose client has closed or shut down its side, even if unread input precedes that.
type HangupPoller struct{ descriptor int }

// NewHangupPoller returns a poller that also reports order.BacklogID while listener has connections to accept.
func NewHangupPoller(listener *Listener) (*HangupPoller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	poller := &HangupPoller{descriptor}
	if err := poller.addEvents(listener.file, order.BacklogID, unix.EPOLLIN); err != nil {
		poller.Close()
		return nil, err
	}
	return poller, nil
}

func (p *HangupPoller) Close() { _ = unix.Close(p.descriptor) }

// AddSocket makes TakeEvents report id once. Closing socket removes it.
func (p *HangupPoller) AddSocket(socket syscall.Conn, id int64) error {
	return p.addEvents(socket, id, unix.EPOLLRDHUP|unix.EPOLLONESHOT)
}

func (p *HangupPoller) addEvents(socket syscall.Conn, id int64, events uint32) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: events, Fd: int32(id), Pad: int32(id >> 32)})
	})
	return errors.Join(controlError, os.NewSyscallError("epoll_ctl", err))
}

// HasEvents reports whether TakeEvents may return any, and consumes none.
func (p *HangupPoller) HasEvents() bool { return isReadable(uintptr(p.descriptor)) }

// TakeEvents returns the IDs that have an event, in the order of those events. order.BacklogID may repeat.
func (p *HangupPoller) TakeEvents() (ids []int64) {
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
