package agent

import (
	"io"
	"net"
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
	pool   *pool
	// ready signals that buffered has grown, that err is set, or that the connection has a change to send.
	ready chan struct{}
	// chunk is the buffer of the goroutine that reads ahead.
	chunk []byte

	mutex sync.Mutex
	// buffered has chunks of up to readBufferBytes, and bufferedBytes is their part of pool.
	buffered      net.Buffers
	bufferedBytes int
	err           error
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

func newInput(socket io.Reader, pool *pool, onEnded func()) *input {
	return &input{socket: socket, pool: pool, ready: make(chan struct{}, 1), onEnded: onEnded, maxBytes: readBufferBytes}
}

// close frees the input, and prevents any later call of onEnded.
func (i *input) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.buffered, i.err = nil, net.ErrClosed
	i.countBytes(-i.bufferedBytes)
}

func (i *input) countBytes(growth int) {
	i.bufferedBytes += growth
	i.pool.usedBytes.Add(int64(growth))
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
	if i.bufferedBytes == 0 {
		return 0, i.isReadingAhead, i.err
	}
	byteCount, _ = i.buffered.Read(buffer) // Its only error is io.EOF, for the last chunk.
	i.countBytes(-byteCount)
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
	i.armTimer()
}

func (i *input) armTimer() {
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

// shouldReadAhead arms the timer if only the pool prevents it.
func (i *input) shouldReadAhead() bool {
	if !i.isWaiting || i.err != nil || i.bufferedBytes >= i.maxBytes {
		return false
	}
	hasCapacity := i.bufferedBytes < readBufferBytes || i.pool.hasCapacity(readBufferBytes)
	if !hasCapacity {
		i.armTimer()
	}
	return hasCapacity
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
		if i.err == nil {
			i.appendChunk(i.chunk[:byteCount])
			if i.err = err; err != nil {
				i.onEnded()
			}
		}
		isReading = i.shouldReadAhead()
		i.isReadingAhead = isReading
		i.mutex.Unlock()
		i.signalReady()
	}
}

func (i *input) appendChunk(chunk []byte) {
	last := len(i.buffered) - 1
	if last < 0 || len(i.buffered[last])+len(chunk) > readBufferBytes {
		i.buffered, last = append(i.buffered, nil), last+1
	}
	i.buffered[last] = append(i.buffered[last], chunk...)
	i.countBytes(len(chunk))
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
