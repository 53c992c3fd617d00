//go:build !linux

package transport

import "net"

// isClosedByPeer leaves a closed stream to the handshake.
func isClosedByPeer(*net.TCPConn) bool { return false }
