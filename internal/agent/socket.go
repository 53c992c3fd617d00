package agent

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// streamSocket is a *net.TCPConn or a *net.UnixConn.
type streamSocket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// observedSocket is a socket that reports whether its reader is blocked. One goroutine at a time may call Read.
type observedSocket struct {
	streamSocket
	// isReadBlocked is set from a system call that finds no input until just before the next one.
	isReadBlocked atomic.Bool

	raw syscall.RawConn
	// onReadable is readOnce, bound once. buffer is its argument, and byteCount and err are its results.
	onReadable func(descriptor uintptr) bool
	buffer     []byte
	byteCount  int
	err        error
}

func newObservedSocket(socket net.Conn) *observedSocket {
	observed := &observedSocket{streamSocket: socket.(streamSocket)}
	observed.raw, _ = observed.SyscallConn() // It fails only for a nil socket.
	observed.onReadable = observed.readOnce
	return observed
}

func (s *observedSocket) Read(buffer []byte) (int, error) {
	s.buffer = buffer
	err := s.raw.Read(s.onReadable)
	switch s.buffer = nil; {
	case err != nil:
		return 0, err
	case s.err != nil:
		return 0, os.NewSyscallError("read", s.err)
	case s.byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	default:
		return s.byteCount, nil
	}
}

func (s *observedSocket) readOnce(descriptor uintptr) (isDone bool) {
	s.isReadBlocked.Store(false)
	for s.err = syscall.EINTR; errors.Is(s.err, syscall.EINTR); {
		s.byteCount, s.err = syscall.Read(int(descriptor), s.buffer)
	}
	isBlocked := errors.Is(s.err, syscall.EAGAIN)
	s.isReadBlocked.Store(isBlocked)
	return !isBlocked
}

// directWriter writes what a socket accepts at once. Such a write cannot block, so it needs
// no deadline, no reading ahead and no notice to the Go scheduler.
type directWriter struct {
	// raw is nil under TLS.
	raw    syscall.RawConn
	unsent []byte
	// onWritable is writeOnce, bound once.
	onWritable func(descriptor uintptr) bool
}

func newDirectWriter(socket net.Conn) *directWriter {
	writer := &directWriter{}
	if plain, isPlain := socket.(syscall.Conn); isPlain {
		writer.raw, _ = plain.SyscallConn()
	}
	writer.onWritable = writer.writeOnce
	return writer
}

// writePrefix returns the part of bytes that it did not write. An error recurs in the next ordinary write.
func (w *directWriter) writePrefix(bytes []byte) (unsent []byte) {
	if w.raw == nil {
		return bytes
	}
	w.unsent = bytes
	_ = w.raw.Write(w.onWritable)
	unsent, w.unsent = w.unsent, nil
	return unsent
}

func (w *directWriter) writeOnce(descriptor uintptr) (isDone bool) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&w.unsent[0])), uintptr(len(w.unsent)))
	if errno == 0 {
		w.unsent = w.unsent[count:]
	}
	return true
}
