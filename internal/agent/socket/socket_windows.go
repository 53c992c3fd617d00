package socket

import (
	"net"
	"syscall"
)

// Listener accepts in WaitForConnection, because Go has no other wait for a listening socket on Windows.
type Listener struct {
	net.Listener
	// file is nil: only the HangupPoller of Linux uses it.
	file     syscall.Conn
	accepted net.Conn
}

// OpenListener binds HOST:PORT or unix:PATH, and returns the bound address in that form.
func OpenListener(address string) (*Listener, string, error) {
	bound, address, err := bindAddress(address)
	return &Listener{Listener: bound}, address, err
}

func (l *Listener) WaitForConnection() (err error) {
	l.accepted, err = l.Accept()
	return err
}

func (l *Listener) AcceptWaiting() (net.Conn, error) { return l.accepted, nil }

// writeOnce writes nothing: Go's sockets on Windows have no non-blocking write.
func (*DirectWriter) writeOnce(uintptr) (isDone bool) { return true }
