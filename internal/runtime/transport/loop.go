// Package transport implements [eventloop.Loop] and [eventloop.Network] with
// real clocks, threads and TCP sockets.
package transport

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxPooledBytes bounds the idle buffers that the connections of a loop share. An idle connection holds none.
const maxPooledBytes = 16 << 20

// maxPostedPerBatch keeps a backlog of posted callbacks from delaying input and timers.
const maxPostedPerBatch = 256

// Loop runs callbacks one at a time. It is a lock, not a goroutine: the
// goroutine that observes an event takes the lock and runs one batch, which is
// the ready events, then the deferred callbacks, then one write for each
// connection that has output.
//
// After, Defer, RunBlocking and Random may be called only from callbacks. The
// other methods are safe on any goroutine.
type Loop struct {
	poller poller
	done   chan struct{}
	// context ends when done is closed.
	context       context.Context
	cancelContext context.CancelFunc
	// goroutines counts the goroutines that Close waits for.
	goroutines sync.WaitGroup
	// callbacks is nil except in a client loop.
	callbacks *callbackRunner
	// nextCallerBatchTime is when RunPosted may next run a batch itself.
	nextCallerBatchTime atomic.Int64

	postMutex sync.Mutex
	posted    []func()
	hasPosted atomic.Bool
	// hasUrgentPost says that posted has a callback of Post, which does not wait for a Poll.
	hasUrgentPost atomic.Bool
	isClosed      atomic.Bool // written with both mutexes held

	// mutex is held during a batch, and guards the fields below.
	mutex       sync.Mutex
	sparePosted []func()
	// takenPostCount counts the callbacks that have left posted.
	takenPostCount int64
	deferred       []func()
	timers         timerQueue
	workers        workerPool
	random         *rand.Rand
	codec          wire.Codec
	buffers        bufferpool.Pool
	connections    map[*Connection]struct{}
	unflushed      []*Connection
	meter          batchMeter
	// unreadClientCount stays zero where the poller has no secondary sockets.
	unreadClientCount int
	tick              eventloop.TickSchedule
	// resumeTimer is nil before the first Poll.
	resumeTimer eventloop.Timer
	serving     servingState
	// plaintext receives decrypted bytes, for every connection in turn.
	plaintext []byte
}

var _ eventloop.Loop = (*Loop)(nil)

// NewLoop starts a loop. The caller must Close it.
func NewLoop() *Loop { return newLoop(newPlatformPoller) }

func newLoop(newPoller func(*Loop) poller) *Loop {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never returns an error
	loop := &Loop{
		done:        make(chan struct{}),
		random:      rand.New(rand.NewChaCha8(seed)),
		connections: map[*Connection]struct{}{},
	}
	loop.buffers.MaxBytes, loop.codec.Buffers = maxPooledBytes, &loop.buffers
	loop.context, loop.cancelContext = context.WithCancel(context.Background())
	loop.poller = newPoller(loop)
	loop.goroutines.Go(loop.poller.run)
	return loop
}

// Now implements [eventloop.Loop]. All loops of a process share one origin.
func (*Loop) Now() time.Duration { return readClock() }

// GetTimeUpperBound returns a time from Now to Now plus [MaxClockOvershoot]. It is
// cheaper than Now, and suits an age that must not be understated.
func (*Loop) GetTimeUpperBound() time.Duration { return readClockUpperBound() }

// GetUnreadClientCount implements [eventloop.InputMeter].
func (l *Loop) GetUnreadClientCount() int { return l.unreadClientCount }

// Random implements [eventloop.Loop].
func (l *Loop) Random() *rand.Rand { return l.random }

// Defer implements [eventloop.Loop].
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// Post schedules callback, in call order, and returns without running it. The
// caller bounds the callbacks that it has outstanding. After Close, Post does nothing.
func (l *Loop) Post(callback func()) {
	l.postMutex.Lock()
	defer l.postMutex.Unlock()
	if l.appendPosted(callback); !l.isClosed.Load() && !l.hasUrgentPost.Swap(true) {
		l.poller.wake()
	}
}

// postAndWait is Call in the poller's next batch. Thousands of goroutines in Call would each run a batch, and the poller,
// which reads the neighbors, would wait for the lock behind them all.
func (l *Loop) postAndWait(callback func()) (hasRun bool) {
	finished := make(chan struct{})
	l.Post(func() {
		callback()
		hasRun = true
		close(finished)
	})
	select {
	case <-finished:
	case <-l.done:
	}
	return hasRun
}

// appendPosted reports whether callback is the first that awaits a batch. The caller holds postMutex.
func (l *Loop) appendPosted(callback func()) (isFirst bool) {
	if l.isClosed.Load() {
		return false
	}
	l.posted = append(l.posted, callback)
	return !l.hasPosted.Swap(true)
}

// Call runs callback on the loop, after everything posted earlier, and waits for
// it. It reports false, without running callback, if the loop is closed. Other
// callbacks may run on the calling goroutine, so the caller must hold no lock
// that they take. Calling it from a callback deadlocks.
func (l *Loop) Call(callback func()) bool {
	l.mutex.Lock()
	l.drainPosted()
	return l.runBatchAndUnlock(callback, true)
}

// callForEvents is CallAhead for a poller, which also overtakes a backlog of posted callbacks.
func (l *Loop) callForEvents(callback func()) bool {
	l.mutex.Lock()
	return l.runBatchAndUnlock(callback, l.shouldRunPosted())
}

// drainPosted runs batches until the next one reaches the last callback posted so far. It releases the mutex, which the caller holds, after each.
func (l *Loop) drainPosted() {
	if !l.hasPosted.Load() {
		return
	}
	l.postMutex.Lock()
	endCount := l.takenPostCount + int64(len(l.posted))
	l.postMutex.Unlock()
	for endCount-l.takenPostCount > maxPostedPerBatch {
		l.runBatchAndUnlock(func() {}, true)
		l.mutex.Lock()
	}
}

func (l *Loop) runBatchAndUnlock(callback func(), runsPosted bool) bool {
	defer l.mutex.Unlock()
	if l.isClosed.Load() {
		return false
	}
	if l.meter.isEnabled {
		l.meter.batchStart = readClock()
	}
	if l.serving == servingWaiting {
		l.interruptServing()
	}
	l.runBatch(callback, runsPosted)
	l.scheduleNextBatch()
	if l.meter.isEnabled {
		l.meter.recordBatch(readClock())
	}
	return true
}

func (l *Loop) runBatch(callback func(), runsPosted bool) {
	if l.tick.IsParked() {
		l.catchUp()
	}
	if runsPosted {
		l.runPosted()
	}
	if callback(); l.timers.isDue {
		l.runDueTimers()
	}
	l.finishBatch()
}

// Done returns a channel that is closed when the loop has run its last callback.
func (l *Loop) Done() <-chan struct{} { return l.done }

// Close runs the callbacks posted so far, writes what the sockets accept at once,
// closes every connection and listener without calling its handler, and waits
// for blocking work that has started. Calling it from a callback deadlocks.
func (l *Loop) Close() {
	l.mutex.Lock()
	if !l.isClosed.Load() {
		l.postMutex.Lock()
		l.isClosed.Store(true)
		l.postMutex.Unlock()
		for l.hasPosted.Load() {
			l.runPosted()
		}
		l.finishBatch()
		for connection := range l.connections {
			connection.release()
		}
		close(l.done)
		l.cancelContext()
		l.poller.wake()
	}
	l.mutex.Unlock()
	l.goroutines.Wait()
}

func (l *Loop) runPosted() {
	if !l.hasPosted.Load() {
		return
	}
	l.postMutex.Lock()
	callbacks := l.posted
	if len(callbacks) > maxPostedPerBatch {
		callbacks, l.posted = callbacks[:maxPostedPerBatch:maxPostedPerBatch], callbacks[maxPostedPerBatch:]
		l.poller.wake()
	} else {
		l.posted = l.sparePosted
		l.hasPosted.Store(false)
		l.hasUrgentPost.Store(false)
	}
	l.takenPostCount += int64(len(callbacks))
	l.postMutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
	clear(callbacks)
	l.sparePosted = callbacks[:0]
}

// finishBatch runs the deferred callbacks, then starts the batch's blocking work
// and writes its output. A failed write defers a further callback.
func (l *Loop) finishBatch() {
	for {
		for index := 0; index < len(l.deferred); index++ {
			l.deferred[index]()
		}
		clear(l.deferred)
		l.deferred = l.deferred[:0]
		l.dispatchJobs()
		l.flushConnections()
		if len(l.deferred) == 0 {
			return
		}
	}
}

// scheduleNextBatch tells the poller which events to wait for.
func (l *Loop) scheduleNextBatch() {
	if !l.tick.IsUsed() || !l.updateParking() {
		l.armTimer()
	}
}
