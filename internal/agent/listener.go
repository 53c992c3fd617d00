package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// socketMode lets the agent's user and group connect to a Unix socket.
	socketMode = 0o660
	// acceptTimeout bounds the accept of a connection that the kernel has dropped meanwhile.
	acceptTimeout = 100 * time.Millisecond
)

// listener can wait for a connection without accepting it, so that writeOrder knows of each one at all times.
type listener struct {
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

// openListener binds HOST:PORT or unix:PATH, and returns the bound address in that form.
func openListener(address string) (*listener, string, error) {
	bound, address, err := bindAddress(address)
	if err != nil {
		return nil, "", err
	}
	opened := &listener{streamListener: bound.(streamListener)}
	if opened.file, err = opened.File(); err != nil {
		return nil, "", errors.Join(err, bound.Close())
	}
	return opened, address, nil
}

// Close ends waitForConnection too.
func (l *listener) Close() error { return errors.Join(l.file.Close(), l.streamListener.Close()) }

func (l *listener) waitForConnection() error {
	raw, err := l.file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(isReadable)
}

// acceptWaiting accepts the connection that waitForConnection has found.
func (l *listener) acceptWaiting() (net.Conn, error) {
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

func bindAddress(address string) (net.Listener, string, error) {
	path, isUnix := strings.CutPrefix(address, "unix:")
	if !isUnix {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, "", err
		}
		return listener, listener.Addr().String(), nil
	}
	if path == "" {
		return nil, "", fmt.Errorf("listen address %q has no path", address)
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, "", err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, "", err
	}
	if err := os.Chmod(path, socketMode); err != nil {
		return nil, "", errors.Join(err, listener.Close())
	}
	return listener, address, nil
}

// removeStaleSocket deletes path if it is a socket that a killed agent left behind.
func removeStaleSocket(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		socket, err := net.Dial("unix", path)
		if err == nil {
			return socket.Close()
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return os.Remove(path)
		}
	}
	return nil
}
