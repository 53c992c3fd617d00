package agent

import (
	"bufio"
	"errors"
	"io"
	"sync"
	"sync/atomic"
)

// maxInboxBytes bounds the commands that a connection has read and not yet taken up.
const maxInboxBytes = 32 << 20

// inbox reads a connection's commands ahead of their execution. So the agent notices a
// close while a command waits, and a client can send a long pipeline before it reads.
type inbox struct {
	socket io.Reader
	// isAuthenticated selects the requestLimits.
	isAuthenticated *atomic.Bool
	// parsed holds the requests since the last read of socket.
	parsed []request
	// stopped is closed when the executor has ended.
	stopped <-chan struct{}

	mutex     sync.Mutex
	queued    []request
	byteCount int
	// ready signals that queued has grown, and space that the executor took it or is idle.
	ready, space chan struct{}
	// isIdle is set while the executor has run every request.
	isIdle bool
	// ended is closed when the stream has ended, after its last request is queued.
	ended chan struct{}
}

func newInbox(stopped <-chan struct{}, socket io.Reader, isAuthenticated *atomic.Bool) *inbox {
	return &inbox{
		socket:          socket,
		isAuthenticated: isAuthenticated,
		ready:           make(chan struct{}, 1),
		space:           make(chan struct{}, 1),
		ended:           make(chan struct{}),
		stopped:         stopped,
	}
}

// readRequests runs until the stream ends or is malformed.
func (i *inbox) readRequests() {
	reader := bufio.NewReaderSize(i, readBufferBytes)
	for {
		limits := authenticatedLimits
		if !i.isAuthenticated.Load() {
			// An AUTH that is queued may change the limits for the next command.
			i.publishRequests(func() bool { return i.isIdle || i.isAuthenticated.Load() })
		}
		if !i.isAuthenticated.Load() {
			limits = unauthenticatedLimits
		}
		parsed, err := readRequest(reader, limits)
		if errors.Is(err, errProtocol) {
			// The executor closes the connection after it has answered the earlier commands.
			i.parsed = append(i.parsed, request{err: err})
			_, _ = io.Copy(io.Discard, i)
		}
		if err != nil {
			close(i.ended)
			return
		}
		if len(parsed.arguments) > 0 || parsed.err != nil {
			i.parsed = append(i.parsed, parsed)
		}
	}
}

// Read implements io.Reader. Handing requests over just before a read of the socket,
// which may block, makes one batch of each pipeline.
func (i *inbox) Read(buffer []byte) (int, error) {
	if !i.publishRequests(func() bool { return i.byteCount < maxInboxBytes }) {
		return 0, io.ErrClosedPipe
	}
	return i.socket.Read(buffer)
}

// publishRequests queues the parsed requests and waits until canContinue, which runs
// under the mutex. It reports false if the executor has ended.
func (i *inbox) publishRequests(canContinue func() bool) bool {
	i.mutex.Lock()
	for _, parsed := range i.parsed {
		i.queued, i.isIdle = append(i.queued, parsed), false
		i.byteCount += parsed.byteCount + 4*argumentOverheadBytes
	}
	if len(i.parsed) > 0 {
		sendSignal(i.ready)
	}
	clear(i.parsed)
	i.parsed = i.parsed[:0]
	for !canContinue() {
		i.mutex.Unlock()
		select {
		case <-i.space:
		case <-i.stopped:
			return false
		}
		i.mutex.Lock()
	}
	i.mutex.Unlock()
	return true
}

// takeRequests returns the queued requests, if any. It reuses executed, its previous result.
func (i *inbox) takeRequests(executed []request) []request {
	const maxReusedRequests = 1024
	if clear(executed); cap(executed) > maxReusedRequests {
		executed = nil
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken := i.queued
	i.queued, i.byteCount, i.isIdle = executed[:0], 0, len(taken) == 0
	sendSignal(i.space)
	return taken
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
