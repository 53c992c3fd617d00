package agent

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxReadAheadBytes bounds the input that a waiting connection buffers.
	maxReadAheadBytes = 32 << 20
	// blockedSendDelay is how long a send may block before the input is read ahead.
	blockedSendDelay = 10 * time.Millisecond
)

// input reads a connection's socket. The connection's own goroutine normally does so,
// which spares a read from memory any goroutine switch. While that goroutine waits,
// another reads ahead: so the agent notices a close, and a client can send a long
// pipeline before it reads any reply. See journal/agent.md.
type input struct {
	socket io.Reader
	// ready signals that buffered has grown, that err is set, or that the connection has a change to send.
	ready chan struct{}
	// chunk is the buffer of the goroutine that reads ahead.
	chunk []byte

	mutex    sync.Mutex
	buffered bytes.Buffer
	err      error
	// onEnded is called, with the mutex held, when reading ahead meets err.
	onEnded func()
	// isWaiting is set while the connection's goroutine does not take input.
	isWaiting bool
	// isReadingAhead is set while the other goroutine runs.
	isReadingAhead bool
	// isTimerArmed is set while handleSendTimer is scheduled.
	isTimerArmed bool
	// maxBytes bounds buffered.
	maxBytes int
}

func newInput(socket io.Reader, onEnded func()) *input {
	return &input{socket: socket, ready: make(chan struct{}, 1), onEnded: onEnded, maxBytes: readBufferBytes}
}

// stopReporting prevents any later call of onEnded.
func (i *input) stopReporting() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.onEnded = func() {}
}

// raiseLimit allows maxReadAheadBytes, which a client gets once it is authenticated.
func (i *input) raiseLimit() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.maxBytes = maxReadAheadBytes
}

// takeBuffered copies input that was read ahead. If there is none, isReadingAhead says
// whether to wait for ready, or else to read the socket.
func (i *input) takeBuffered(buffer []byte) (byteCount int, isReadingAhead bool, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isWaiting = false
	if i.buffered.Len() == 0 {
		return 0, i.isReadingAhead, i.err
	}
	byteCount = copy(buffer, i.buffered.Next(len(buffer)))
	if i.buffered.Len() == 0 && i.buffered.Cap() > 4*readBufferBytes {
		i.buffered = bytes.Buffer{}
	}
	return byteCount, i.isReadingAhead, nil
}

// readAhead reads the socket on another goroutine, until the next takeBuffered.
func (i *input) readAhead() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isWaiting = true
	i.startReading()
}

// readAheadIfBlocked is readAhead if no takeBuffered follows within blockedSendDelay.
func (i *input) readAheadIfBlocked() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isWaiting = true
	if !i.isTimerArmed {
		i.isTimerArmed = true
		time.AfterFunc(blockedSendDelay, i.handleSendTimer)
	}
}

func (i *input) handleSendTimer() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isTimerArmed = false
	i.startReading()
}

func (i *input) shouldReadAhead() bool {
	return i.isWaiting && i.err == nil && i.buffered.Len() < i.maxBytes
}

func (i *input) startReading() {
	if !i.isReadingAhead && i.shouldReadAhead() {
		i.isReadingAhead = true
		go i.fillBuffer()
	}
}

// fillBuffer ends at the latest when the socket is closed.
func (i *input) fillBuffer() {
	if i.chunk == nil {
		i.chunk = make([]byte, readBufferBytes)
	}
	for isReading := true; isReading; {
		byteCount, err := i.socket.Read(i.chunk)
		i.mutex.Lock()
		i.buffered.Write(i.chunk[:byteCount])
		if i.err = err; err != nil {
			i.onEnded()
		}
		isReading = i.shouldReadAhead()
		i.isReadingAhead = isReading
		i.mutex.Unlock()
		i.signalReady()
	}
}

// signalReady wakes the connection's goroutine, if it waits for ready. Any goroutine may call it.
func (i *input) signalReady() {
	select {
	case i.ready <- struct{}{}:
	default:
	}
}

// hasEnded reports whether reading ahead has met the end of the input.
func (i *input) hasEnded() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.err != nil
}
