//go:build unix

package socket

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// acceptTimeout bounds the accept of a connection that the kernel has dropped meanwhile.
const acceptTimeout = 100 * time.Millisecond

// Listener can wait for a connection without accepting it, so that the order of writes includes each one at all times.
type Listener struct {
	streamListener
	// file is a duplicate of the socket, since a net.Listener offers no such wait.
	file *os.File
}

// streamListener is a *net.TCPListener or a *net.UnixListener.
type streamListener interface {
	net.Listener
	File() (*os.File, error)
	SetDeadline(time.Time) error
}

// OpenListener binds HOST:PORT or unix:PATH, and returns the bound address in that form.
func OpenListener(address string) (*Listener, string, error) {
	bound, address, err := bindAddress(address)
	if err != nil {
		return nil, "", err
	}
	opened := &Listener{streamListener: bound.(streamListener)}
	if opened.file, err = opened.File(); err != nil {
		return nil, "", errors.Join(err, bound.Close())
	}
	return opened, address, nil
}

// Close ends WaitForConnection too.
func (l *Listener) Close() error { return errors.Join(l.file.Close(), l.streamListener.Close()) }

func (l *Listener) WaitForConnection() error {
	raw, err := l.file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(isReadable)
}

// AcceptWaiting accepts the connection that WaitForConnection has found.
func (l *Listener) AcceptWaiting() (net.Conn, error) {
	if err := l.SetDeadline(time.Now().Add(acceptTimeout)); err != nil {
		return nil, err
	}
	return l.Accept()
}

func isReadable(descriptor uintptr) bool {
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return count != 0
		}
	}
}

func (w *DirectWriter) writeOnce(descriptor uintptr) (isDone bool) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&w.unsent[0])), uintptr(len(w.unsent)))
	if errno == 0 {
		w.unsent = w.unsent[count:]
	}
	return true
}
