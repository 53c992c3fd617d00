package agent

import (
	"net"
	"syscall"
)

// listener accepts in waitForConnection, because Go has no other wait for a listening socket on Windows.
type listener struct {
	net.Listener
	// file is nil: only the hangupPoller of Linux uses it.
	file     syscall.Conn
	accepted net.Conn
}

// openListener binds HOST:PORT or unix:PATH, and returns the bound address in that form.
func openListener(address string) (*listener, string, error) {
	bound, address, err := bindAddress(address)
	return &listener{Listener: bound}, address, err
}

func (l *listener) waitForConnection() (err error) {
	l.accepted, err = l.Accept()
	return err
}

func (l *listener) acceptWaiting() (net.Conn, error) { return l.accepted, nil }

// writeOnce writes nothing: Go's sockets on Windows have no non-blocking write.
func (*directWriter) writeOnce(uintptr) (isDone bool) { return true }
