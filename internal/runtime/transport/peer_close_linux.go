package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// isClosedByPeer reports whether the peer has closed stream, even if bytes precede that. It does not block.
func isClosedByPeer(stream *net.TCPConn) (isClosed bool) {
	raw, _ := stream.SyscallConn() // fails only for a nil stream
	_ = raw.Control(func(descriptor uintptr) {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0) // After a failure, the handshake notices.
		isClosed = count > 0
	})
	return isClosed
}
