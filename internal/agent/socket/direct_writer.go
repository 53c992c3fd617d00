package socket

import (
	"net"
	"syscall"
)

// DirectWriter writes what a socket accepts at once. Such a write cannot block, so it needs
// no deadline, no reading ahead and no notice to the Go scheduler.
type DirectWriter struct {
	// raw is nil under TLS.
	raw    syscall.RawConn
	unsent []byte
	// onWritable is writeOnce, bound once.
	onWritable func(descriptor uintptr) bool
}

func NewDirectWriter(socket net.Conn) *DirectWriter {
	writer := &DirectWriter{}
	if plain, isPlain := socket.(syscall.Conn); isPlain {
		writer.raw, _ = plain.SyscallConn()
	}
	writer.onWritable = writer.writeOnce
	return writer
}

// WritePrefix returns the part of bytes that it did not write. An error recurs in the next ordinary write.
func (w *DirectWriter) WritePrefix(bytes []byte) (unsent []byte) {
	if w.raw == nil {
		return bytes
	}
	w.unsent = bytes
	_ = w.raw.Write(w.onWritable)
	unsent, w.unsent = w.unsent, nil
	return unsent
}
