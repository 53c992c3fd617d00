//go:build !linux

package socket

import (
	"net"
	"syscall"
	"time"
)

func waitForHangup(*net.TCPConn) bool             { return false }
func getReceivedBytes(*net.TCPConn) uint64        { return 0 }
func GetConnectionAge(*net.TCPConn) time.Duration { return 0 }

func getUnreadBytes(syscall.Conn) uint32 { return 0 }

func setRetransmissionTimeout(syscall.Conn, time.Duration) error { return nil }

// HangupPoller reports nothing without epoll. A close is then noticed only when reading ahead meets it.
type HangupPoller struct{}

func NewHangupPoller(*Listener) (*HangupPoller, error)    { return &HangupPoller{}, nil }
func (*HangupPoller) Close()                              {}
func (*HangupPoller) AddSocket(syscall.Conn, int64) error { return nil }
func (*HangupPoller) HasEvents() bool                     { return false }
func (*HangupPoller) TakeEvents() []int64                 { return nil }
