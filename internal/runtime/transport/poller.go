package transport

import (
	"net"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// readBufferBytes is the most that a client's connection delivers in one batch. The rest
// stays in the kernel, where TCP flow control slows the sender.
const readBufferBytes = 256 << 10

// poller waits for the events of a loop.
type poller interface {
	// run runs batches until the loop is closed.
	run()
	// wake makes run start a batch. It is safe on any goroutine.
	wake()
	// setTimer makes run call runExpiredTimers after delay, replacing the last delay.
	setTimer(delay time.Duration)
	// attach takes ownership of stream, even if it fails. It reports the stream's
	// events to connection's handleBytes, handleSocketError and flush.
	attach(stream *net.TCPConn, connection *Connection) (socket, error)
}

// socket is a stream whose methods are called on the loop and never block.
type socket interface {
	// write returns how much of data it took. If that is not all, it has the
	// connection flushed when it can take more.
	write(data []byte) (int, error)
	// makeSecondary makes the socket's events follow the other sockets' events in each batch, where the platform can.
	makeSecondary()
	// setReading stops or resumes the delivery of bytes. An error of the stream may still deliver those that precede it.
	setReading(isReading bool)
	// getPath returns zero where the platform does not report it.
	getPath() eventloop.Path
	// checkReachability is eventloop.ReachabilityChecker.CheckReachability. It is true where the platform does not report it.
	checkReachability(timeout time.Duration) bool
	// closeWrite ends the stream after the bytes taken so far.
	closeWrite()
	close()
}
