//go:build !linux

package agent

import (
	"net"
	"syscall"
	"time"
)

func waitForHangup(*net.TCPConn) bool             { return false }
func getReceivedBytes(*net.TCPConn) uint64        { return 0 }
func getConnectionAge(*net.TCPConn) time.Duration { return 0 }

func getUnreadBytes(syscall.Conn) uint32 { return 0 }

func setRetransmissionTimeout(syscall.Conn, time.Duration) error { return nil }

// hangupPoller reports nothing without epoll. A close is then noticed only when reading ahead meets it.
type hangupPoller struct{}

func newHangupPoller(syscall.Conn) (*hangupPoller, error) { return &hangupPoller{}, nil }
func (*hangupPoller) close()                              {}
func (*hangupPoller) addSocket(syscall.Conn, int64) error { return nil }
func (*hangupPoller) hasEvents() bool                     { return false }
func (*hangupPoller) takeEvents() []int64                 { return nil }
