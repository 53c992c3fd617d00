// Package pipeline sends the replies of one connection in the order of its commands, which run concurrently, with its invalidations between them.
package pipeline

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/notify"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/agent/socket"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
)

// SendTimeout closes a connection whose client does not read its replies.
const SendTimeout = time.Minute

// Config configures a Stream.
type Config struct {
	// Context ends with the connection, and Cancel ends it.
	Context context.Context
	Cancel  context.CancelFunc
	Socket  net.Conn
	Input   *socket.Input
	// Share counts the memory of the pending replies.
	Share *budget.Share
	// Timeout bounds a command's wait for the cluster.
	Timeout time.Duration
	// OnHangup is called when a send finds that the client has closed the connection.
	OnHangup func()
}

// Stream is the input and output of one connection. One goroutine uses it.
type Stream struct {
	// Reply takes the reply to the current command, for QueueReply. Output has the unsent replies:
	// a command may write to it directly if no reply is pending, and so does Pending.Output.
	Reply, Output resp.Buffer
	// Tracker is nil without client-side caching. IsInsideReply holds back its invalidations, which fit only between replies.
	Tracker       *notify.Tracker
	IsInsideReply bool

	config       Config
	directWriter *socket.DirectWriter
	queue        queue
	// calls has the goroutines of pending replies.
	calls sync.WaitGroup
	// drainTimer is nil until a send finds that the client has closed the connection, and then ends it.
	drainTimer  *time.Timer
	hasNewInput bool
}

// New returns a stream without pending replies.
func New(config Config) *Stream {
	s := &Stream{config: config, directWriter: socket.NewDirectWriter(config.Socket)}
	s.queue = queue{share: config.Share, expectedValueBytes: ringkv.MaxValueBytes}
	s.Output.WriteLargeValue = func(value []byte) {
		s.Flush()
		s.sendBytes(value)
	}
	return s
}

// Read implements io.Reader. It sends replies while it waits for input, so the replies to a pipeline leave together.
func (s *Stream) Read(buffer []byte) (int, error) {
	input := s.config.Input
	for s.hasNewInput = true; s.config.Context.Err() == nil; {
		s.OutputInvalidations()
		byteCount, isReadingAhead, err := input.TakeBuffered(buffer)
		switch {
		case byteCount > 0 || err != nil:
			return byteCount, err
		case len(s.Output.Bytes) > 0 && !s.HasPending():
			s.Flush()
		case isReadingAhead || s.HasPending():
			s.waitForProgress(input.Ready)
		case s.Tracker != nil:
			// An invalidation must be able to end the wait.
			input.ReadAhead()
			s.waitForProgress(input.Ready)
		default:
			return input.ReadDirectly(buffer)
		}
	}
	return 0, s.config.Context.Err()
}

// TakeNewInput reports whether Read has been called since the last call.
func (s *Stream) TakeNewInput() (hasNewInput bool) {
	hasNewInput, s.hasNewInput = s.hasNewInput, false
	return hasNewInput
}

// IsDraining reports whether a send has failed, after which the commands that have arrived run for at most Config.Timeout.
func (s *Stream) IsDraining() bool { return s.drainTimer != nil }

// PrepareToBlock precedes a wait on the connection's own goroutine, during which no invalidation may be sent.
func (s *Stream) PrepareToBlock() {
	s.Flush()
	s.config.Input.ReadAhead()
}

// RunBlockingCall runs call, which may wait for long and must not use the stream, and sends invalidations meanwhile.
// No read may be between its Tracker.Track and its reply.
func (s *Stream) RunBlockingCall(call func()) {
	if s.PrepareToBlock(); s.Tracker == nil {
		call()
		return
	}
	s.runBeside(call, func() {})
}

// RunUntilHangup is RunBlockingCall with a context that ends after timeout, or with the connection's input.
func (s *Stream) RunUntilHangup(timeout time.Duration, call func(context.Context)) {
	ctx, cancel := context.WithTimeout(s.config.Context, timeout)
	defer cancel()
	checkInput := func() {
		if s.config.Input.HasEnded() {
			cancel()
		}
	}
	s.PrepareToBlock()
	checkInput()
	s.runBeside(func() { call(ctx) }, checkInput)
}

// runBeside runs call on another goroutine, and calls onReady after each signal of the input until that has returned.
func (s *Stream) runBeside(call, onReady func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	for {
		s.OutputInvalidations()
		s.Flush()
		select {
		case <-done:
			return
		case <-s.config.Input.Ready:
			onReady()
		}
	}
}

// OutputInvalidations outputs a push message for each change so far. It precedes every reply, whose keys are readKeys.
func (s *Stream) OutputInvalidations(readKeys ...string) {
	if s.Tracker == nil || s.IsInsideReply {
		return
	}
	const header = ">2\r\n$10\r\ninvalidate\r\n"
	keys, isFlushDue := s.Tracker.TakeInvalidations(readKeys)
	if isFlushDue {
		s.Output.Bytes = append(s.Output.Bytes, header...)
		s.Output.WriteNull()
	}
	for _, key := range keys {
		s.Output.Bytes = append(s.Output.Bytes, header...)
		s.Output.WriteArray(1)
		s.Output.WriteString(key)
		s.FlushIfFull()
	}
}

// Flush sends the output.
func (s *Stream) Flush() {
	s.sendBytes(s.Output.Bytes)
	s.Output.Reset()
}

// FlushIfFull sends the output if it has reached resp.FlushBytes, and reports whether the connection is open.
func (s *Stream) FlushIfFull() bool {
	if len(s.Output.Bytes) < resp.FlushBytes {
		return true
	}
	s.Flush()
	return s.config.Context.Err() == nil
}

func (s *Stream) sendBytes(bytes []byte) {
	if len(bytes) == 0 || s.IsDraining() {
		return
	}
	if bytes = s.directWriter.WritePrefix(bytes); len(bytes) == 0 {
		return
	}
	s.config.Input.ReadAheadIfBlocked()
	err := s.config.Socket.SetWriteDeadline(time.Now().Add(SendTimeout))
	if err == nil {
		_, err = s.config.Socket.Write(bytes)
	}
	if s.config.Input.EndSend(); errors.Is(err, oserror.BrokenPipe) || errors.Is(err, oserror.ConnectionReset) {
		// The timeout keeps an outage from delaying the lapse of a crashed client's lease.
		s.config.OnHangup()
		s.drainTimer = time.AfterFunc(s.config.Timeout, s.config.Cancel)
	} else if err != nil {
		s.config.Cancel()
	}
}

// EndOutput sends the rest. If input is being discarded, it then waits up to SendTimeout for the end of that input.
// A socket that is closed sooner answers the rest with a reset, which drops the replies that it has not delivered.
func (s *Stream) EndOutput() {
	s.Flush()
	input := s.config.Input
	halfCloser, canHalfClose := s.config.Socket.(interface{ CloseWrite() error })
	if !canHalfClose || !input.IsDiscardingRest() || halfCloser.CloseWrite() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.config.Context, SendTimeout)
	defer cancel()
	for input.IsDiscardingRest() && ctx.Err() == nil {
		select {
		case <-input.Ready:
		case <-ctx.Done():
		}
	}
}

// Close ends the connection, and withdraws the writes that no node has. It returns once every write and call has ended.
func (s *Stream) Close() {
	if s.config.Cancel(); s.drainTimer != nil {
		s.drainTimer.Stop()
	}
	for _, pending := range s.queue.replies {
		pending.cancelWrites()
	}
	for _, pending := range s.queue.replies {
		_ = joinWriteErrors(pending.futures)
	}
	s.calls.Wait()
	for _, pending := range s.queue.replies {
		if s.queue.countReply(pending, -1); pending.Undo != nil && pending.err == nil {
			pending.Undo()
		}
	}
	invariant.Check(s.queue.byteCount == 0 && len(s.queue.keyUses) == 0, "a closed stream counts %d bytes and %d keys", s.queue.byteCount, len(s.queue.keyUses))
	s.config.Input.Close()
	s.Tracker.Close()
}
