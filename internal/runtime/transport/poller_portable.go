package transport

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// portablePoller uses Go's network poller, with one reading goroutine for each
// connection, which runs the callbacks itself.
type portablePoller struct {
	loop    *Loop
	wakeups chan struct{}
	timer   *time.Timer
}

func newPortablePoller(loop *Loop) poller {
	return &portablePoller{loop: loop, wakeups: make(chan struct{}, 1), timer: time.NewTimer(math.MaxInt64)}
}

func (p *portablePoller) run() {
	defer p.timer.Stop()
	for isOpen := true; isOpen; {
		select {
		case <-p.wakeups:
			isOpen = p.loop.callForEvents(func() {})
		case <-p.timer.C:
			isOpen = p.loop.callForEvents(p.loop.runExpiredTimers)
		}
	}
}

func (p *portablePoller) wake() {
	select {
	case p.wakeups <- struct{}{}:
	default:
	}
}

func (p *portablePoller) setTimer(delay time.Duration) { p.timer.Reset(delay) }

func (p *portablePoller) attach(stream *net.TCPConn, connection *Connection) (socket, error) {
	raw, err := stream.SyscallConn()
	if err != nil {
		_ = stream.Close()
		return nil, err
	}
	attached := &portableSocket{loop: p.loop, stream: stream, raw: raw, connection: connection}
	p.loop.goroutines.Go(attached.readUntilError)
	return attached, nil
}

type portableSocket struct {
	loop       *Loop
	stream     *net.TCPConn
	raw        syscall.RawConn
	connection *Connection
	// isWriting is set while a goroutine writes what the kernel did not take at once.
	isWriting, isWriteClosed bool
	// resumed is nil unless reading is stopped, and is closed when it resumes.
	resumed chan struct{}
	// readError ended the stream during that write.
	readError error
}

func (s *portableSocket) readUntilError() {
	buffer := make([]byte, readBufferBytes/4)
	var resumed chan struct{}
	length, maxBytes := 0, len(buffer)
	deliverBytes := func() {
		s.connection.handleBytes(buffer[:length])
		resumed, maxBytes = s.resumed, min(s.connection.getReadLimit(), len(buffer))
	}
	for {
		var err error
		if length, err = s.stream.Read(buffer[:maxBytes]); err != nil {
			s.loop.callForEvents(func() { s.handleReadError(err) })
			return
		}
		if s.loop.callForEvents(deliverBytes); resumed != nil {
			<-resumed
		}
	}
}

func (s *portableSocket) setReading(isReading bool) {
	if isReading {
		close(s.resumed)
		s.resumed = nil
	} else {
		s.resumed = make(chan struct{})
	}
}

// handleReadError leaves the cause to a write in progress. The kernel reports an error to only one
// of the two calls, and the other sees a plain end of the stream.
func (s *portableSocket) handleReadError(err error) {
	if s.isWriting && errors.Is(err, io.EOF) {
		s.readError = err
		return
	}
	s.connection.handleSocketError(err)
}

func (s *portableSocket) write(data []byte) (int, error) {
	if s.isWriting {
		return 0, nil
	}
	length := writeWithoutBlocking(s.raw, data)
	if length == len(data) {
		return length, nil
	}
	remainder := bytes.Clone(data[length:min(len(data), length+chunkBytes)])
	s.isWriting = true
	s.loop.goroutines.Go(func() {
		_, err := s.stream.Write(remainder)
		s.loop.callForEvents(func() { s.finishWrite(err) })
	})
	return length + len(remainder), nil
}

func (s *portableSocket) finishWrite(err error) {
	s.isWriting = false
	switch {
	case err != nil || s.readError != nil:
		s.connection.handleSocketError(cmp.Or(err, s.readError))
	case s.isWriteClosed:
		s.closeWrite()
	default:
		s.connection.flush()
	}
}

func (s *portableSocket) closeWrite() {
	s.isWriteClosed = true
	if !s.isWriting {
		_ = s.stream.CloseWrite() // the reader reports a broken connection
	}
}

func (*portableSocket) makeSecondary() {}

func (*portableSocket) getPath() eventloop.Path { return eventloop.Path{} }

func (*portableSocket) checkReachability(time.Duration) bool { return true }

func (s *portableSocket) close() { _ = s.stream.Close() }
