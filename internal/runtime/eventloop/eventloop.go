// Package eventloop defines the environment of a deterministic state machine.
//
// Protocol code has no goroutines, sockets, files or clocks of its own. It
// reaches them through [Loop] and [Network], which a server implements with
// real I/O and the simulator with seeded I/O. All callbacks of one Loop run one
// at a time, and no method here invokes a callback before it returns.
package eventloop

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// Loop schedules callbacks. Its methods may be called only from its callbacks.
type Loop interface {
	// Now returns the time since an arbitrary origin, on a monotonic clock that
	// counts suspend. The result is positive.
	Now() time.Duration
	// GetTimeUpperBound returns Now, or at most 0.1 ms more. It never decreases, and is several times cheaper.
	GetTimeUpperBound() time.Duration
	// After runs callback once after delay.
	After(delay time.Duration, callback func()) Timer
	// Defer runs callback after the events that are ready now, before the loop
	// writes to its connections and blocks. State machines batch work with it.
	Defer(callback func())
	// RunBlocking runs work outside the loop, concurrently with callbacks and
	// other work, and then runs done on the loop.
	RunBlocking(work, done func())
	// StartFileIO starts request with no thread to wait for it, and reports whether the platform
	// could. If not, or if the result is [ErrIncomplete], the caller uses RunBlocking instead.
	StartFileIO(request FileRequest) bool
	// WaitForFileIO blocks until all requests of StartFileIO have ended. Unlike any other
	// method, it runs their callbacks before it returns.
	WaitForFileIO()
	// Random returns the loop's only source of randomness.
	Random() *rand.Rand
}

// FileRequest is a ReadAt or a WriteDurableAt. File and Buffer are in use until Done runs on the loop.
type FileRequest struct {
	File           vfs.File
	IsDurableWrite bool
	Buffer         []byte
	Offset         int64
	Done           func(error)
}

// ErrIncomplete ends a [FileRequest] that was cancelled or cut short, with no error of the disk.
var ErrIncomplete = errors.New("file request is incomplete")

// Timer is a callback scheduled by [Loop.After].
type Timer interface {
	// Stop cancels the callback. It does nothing if the callback has run.
	Stop()
}

// Network opens connections.
type Network interface {
	// Dial returns a connection to address at once. Messages queue until it is
	// established; a failure is reported to handler.HandleClose.
	Dial(address string, handler Handler) Connection
	// DialBulk is Dial for a node that is to send large messages, and to get only small
	// ones. Neither loop does the connection's I/O. Its Close discards what is queued, at both ends.
	DialBulk(address string, handler Handler) Connection
	// GetCutClock returns the clock whose number all connections pass on, dialed and accepted ones.
	GetCutClock() *CutClock
}

// Connection delivers a prefix of the sent messages, in order and once each.
// Implementations are pointers, so a Connection can be a map key.
type Connection interface {
	// Send encodes message before it returns, so the caller may reuse message.
	// It never blocks, and does nothing on a closed connection. A connection
	// whose send queue passes its limit closes with an error.
	Send(message wire.Message)
	// SendBulk is Send for a message that must not delay others, such as one over
	// wire.BulkValueBytes. It arrives after every earlier message, but a later Send may
	// overtake it. So the messages of Send and of SendBulk each arrive as a prefix.
	SendBulk(message wire.Message)
	// GetProgress returns the state of an open connection.
	GetProgress() Progress
	// GetQueuedBytes returns the encoded bytes not yet handed to the network.
	GetQueuedBytes() int
	// GetFormatVersion returns the negotiated version of the wire format. The connection may carry only the
	// message kinds of that version. Before the handshake ends, those are the kinds of [wire.MinFormatVersion].
	GetFormatVersion() uint8
	// Close sends what is queued, if it can, and ends the connection. The local
	// handler gets no further call, not even HandleClose. A dial that the peer has yet to answer may be abandoned.
	Close()
}

// PathMeter is implemented by a Connection that knows the path to its peer.
type PathMeter interface {
	// GetPath may cost a system call.
	GetPath() Path
}

// Path is what the kernel has measured on a connection. An unknown field is zero.
type Path struct {
	// ShortestRoundTrip is the network's round trip without queues.
	ShortestRoundTrip time.Duration
	// SmoothedRoundTrip is a moving average that includes the network's queues, and no wait for either process.
	SmoothedRoundTrip time.Duration
	// RetransmissionCount counts the segments that this side has sent again.
	RetransmissionCount uint32
}

// Handler receives the events of a connection, on the loop.
type Handler interface {
	// HandleMessage takes ownership of message and of the memory it refers to, except for a wire.Write,
	// a wire.Exchange or a wire.TransferReply. Those are valid only during the call, unless they pass through wire.Retain.
	HandleMessage(connection Connection, message wire.Message)
	// HandleClose reports that the connection failed or that the peer closed it.
	HandleClose(connection Connection, cause error)
}
