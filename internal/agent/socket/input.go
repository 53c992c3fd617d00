// Package socket has the agent's listener, reads and writes its clients' sockets, and asks the kernel which clients have hung up.
package socket

import (
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/agent/resp"
)

const (
	// maxReadAheadBytes bounds the input that a waiting connection buffers, unless its send is blocked.
	maxReadAheadBytes = 32 << 20
	// blockedSendDelay is how long a send may block before the input is read ahead.
	blockedSendDelay = 10 * time.Millisecond
)

var ErrInputDiscarded = fmt.Errorf("%w: the pipeline exceeds the share of --max-bytes for input, so this command and all later ones are discarded: read replies sooner", ringkv.ErrOverloaded)

// Input reads a connection's socket. The connection's own goroutine normally does so,
// which spares a read from memory any goroutine switch. While that goroutine waits,
// another reads ahead: so the agent notices a close, and a client can send a long
// pipeline before it reads any reply. See journal/decisions/agent.md.
type Input struct {
	socket io.Reader
	pool   *budget.Share
	// discardTimeout is how long a send may block with the pool full. The client may be blocked in a send too.
	discardTimeout time.Duration
	// Ready signals that buffered has grown, that err is set, or that the connection has a change to send.
	Ready chan struct{}
	// chunk is the buffer of the goroutine that reads ahead.
	chunk []byte

	mutex sync.Mutex
	// buffered has chunks of up to resp.ReadBufferBytes, and bufferedBytes is their part of pool.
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
	// isAuthenticated lets buffered exceed resp.ReadBufferBytes.
	isAuthenticated bool
	// sendStartedAt is zero unless a send may be blocked.
	sendStartedAt time.Time
	// isDiscarding is set while input is dropped for lack of memory. hasDiscarded is set once any has been, and ends the input after buffered.
	isDiscarding, hasDiscarded bool
}

func NewInput(socket io.Reader, pool *budget.Share, discardTimeout time.Duration, onEnded func()) *Input {
	return &Input{socket: socket, pool: pool, Ready: make(chan struct{}, 1), discardTimeout: discardTimeout, onEnded: onEnded}
}

// Close frees the input, and prevents any later call of onEnded.
func (i *Input) Close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.buffered, i.err = nil, net.ErrClosed
	i.countBytes(-i.bufferedBytes)
}

func (i *Input) countBytes(growth int) {
	i.bufferedBytes += growth
	i.pool.UsedBytes.Add(int64(growth))
}

// RaiseLimit allows maxReadAheadBytes, which a client gets once it is authenticated.
func (i *Input) RaiseLimit() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isAuthenticated = true
}

// TakeBuffered copies input that was read ahead. If there is none, isReadingAhead says
// whether to wait for Ready, or else to read the socket.
func (i *Input) TakeBuffered(buffer []byte) (byteCount int, isReadingAhead bool, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isWaiting = false
	if i.bufferedBytes == 0 && i.hasDiscarded {
		return 0, false, ErrInputDiscarded
	}
	if i.bufferedBytes == 0 {
		return 0, i.isReadingAhead, i.err
	}
	byteCount, _ = i.buffered.Read(buffer) // Its only error is io.EOF, for the last chunk.
	i.countBytes(-byteCount)
	return byteCount, i.isReadingAhead, nil
}

// ReadAhead reads the socket on another goroutine, until the next TakeBuffered.
func (i *Input) ReadAhead() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isWaiting = true
	i.startReading()
}

// ReadAheadIfBlocked is ReadAhead if no TakeBuffered follows within blockedSendDelay.
func (i *Input) ReadAheadIfBlocked() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isWaiting, i.sendStartedAt = true, time.Now()
	i.armTimer()
}

// EndSend follows the send after ReadAheadIfBlocked.
func (i *Input) EndSend() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.sendStartedAt, i.isDiscarding = time.Time{}, false
}

func (i *Input) armTimer() {
	if !i.isTimerArmed {
		i.isTimerArmed = true
		time.AfterFunc(blockedSendDelay, i.handleSendTimer)
	}
}

func (i *Input) handleSendTimer() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isTimerArmed = false
	i.startReading()
}

// shouldReadAhead arms the timer if time or the pool can change its result.
func (i *Input) shouldReadAhead() bool {
	switch {
	case i.err != nil:
		return false
	case i.hasDiscarded:
		// The client must be able to finish its send, or it would never read the error.
		return true
	case !i.isWaiting:
		return false
	case i.bufferedBytes < resp.ReadBufferBytes:
		return true
	case !i.isAuthenticated:
		return false
	}
	var blockedDuration time.Duration
	if !i.sendStartedAt.IsZero() {
		blockedDuration = time.Since(i.sendStartedAt)
	} else if i.bufferedBytes >= maxReadAheadBytes {
		return false
	}
	if (i.bufferedBytes < maxReadAheadBytes || blockedDuration >= blockedSendDelay) && i.pool.HasCapacity(resp.ReadBufferBytes) {
		return true
	}
	if i.isDiscarding = blockedDuration >= i.discardTimeout; !i.isDiscarding {
		i.armTimer()
	}
	return i.isDiscarding
}

func (i *Input) startReading() {
	if !i.isReadingAhead && i.shouldReadAhead() {
		i.isReadingAhead = true
		go i.fillBuffer()
	}
}

// fillBuffer ends at the latest when the socket is closed.
func (i *Input) fillBuffer() {
	if i.chunk == nil {
		i.chunk = make([]byte, resp.ReadBufferBytes)
	}
	for isReading := true; isReading; {
		byteCount, err := i.socket.Read(i.chunk)
		i.mutex.Lock()
		if i.err == nil {
			if i.hasDiscarded = i.hasDiscarded || i.isDiscarding && byteCount > 0; !i.hasDiscarded {
				i.appendChunk(i.chunk[:byteCount])
			}
			if i.err = err; err != nil {
				i.onEnded()
			}
		}
		isReading = i.shouldReadAhead()
		i.isReadingAhead = isReading
		i.mutex.Unlock()
		i.SignalReady()
	}
}

func (i *Input) appendChunk(chunk []byte) {
	last := len(i.buffered) - 1
	if last < 0 || len(i.buffered[last])+len(chunk) > resp.ReadBufferBytes {
		i.buffered, last = append(i.buffered, nil), last+1
	}
	i.buffered[last] = append(i.buffered[last], chunk...)
	i.countBytes(len(chunk))
}

// SignalReady wakes the connection's goroutine, if it waits for Ready. Any goroutine may call it.
func (i *Input) SignalReady() {
	select {
	case i.Ready <- struct{}{}:
	default:
	}
}

// HasEnded reports whether reading ahead has met the end of the input.
func (i *Input) HasEnded() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.err != nil || i.hasDiscarded
}

// isFull reports, after ReadAhead, whether a limit has stopped it.
func (i *Input) isFull() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return !i.isReadingAhead && i.err == nil
}

// IsDiscardingRest reports whether input has been dropped, and its end has yet to come.
func (i *Input) IsDiscardingRest() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.hasDiscarded && i.err == nil
}

// ReadDirectly reads the socket on the calling goroutine. It follows a TakeBuffered that found no input and no reading ahead.
func (i *Input) ReadDirectly(buffer []byte) (int, error) { return i.socket.Read(buffer) }
