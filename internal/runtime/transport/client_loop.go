package transport

import (
	"sync/atomic"
	"time"
)

// A client's batches are small, so waking threads costs it more than the work does. A client loop therefore
// lets the goroutine that has a write send it, and lets the goroutine that runs callbacks receive what causes
// them. See journal/decisions/client-wake-ups.md.
const (
	// minCallerBatchInterval separates the batches that RunPosted runs on its callers. A burst of
	// writes thus costs its caller one send, and the rest is sent in batches.
	minCallerBatchInterval = 100 * time.Microsecond
	// staleTimerHorizon is how soon an operating system timer that nothing needs must be due for
	// the loop to move it, which is cheaper than its wake-up.
	staleTimerHorizon = 10 * time.Millisecond
)

// callbackRunner is the goroutine of a client loop that runs user code.
type callbackRunner struct {
	run         func()
	isRequested atomic.Bool
	// signal wakes the goroutine while it is not polling.
	signal chan struct{}
	done   chan struct{}
}

// sharedPoller is a poller that lends its work to the callback goroutine.
type sharedPoller interface {
	// serveUntilRequested runs batches until callbacks are requested, or the loop is idle or closed.
	// It reports false, at once, if the loop needs no help.
	serveUntilRequested() bool
	// interruptWait ends a wait in serveUntilRequested. It reports false if that call is not running.
	interruptWait() bool
	// release says that the callback goroutine will make no further call.
	release()
}

// NewClientLoop starts a loop with a second goroutine, which calls runCallbacks after each
// RequestCallbacks. runCallbacks holds no lock of the loop, and may block without delaying it.
func NewClientLoop(runCallbacks func()) *Loop { return newClientLoop(newClientPoller, runCallbacks) }

func newClientLoop(newPoller func(*Loop) poller, runCallbacks func()) *Loop {
	loop := newLoop(func(created *Loop) poller {
		created.callbacks = &callbackRunner{run: runCallbacks, signal: make(chan struct{}, 1), done: make(chan struct{})}
		return newPoller(created)
	})
	go loop.runCallbackGoroutine()
	return loop
}

func (l *Loop) runCallbackGoroutine() {
	runner := l.callbacks
	defer close(runner.done)
	shared, isShared := l.poller.(sharedPoller)
	if isShared {
		defer shared.release()
	}
	for isClosed := false; ; {
		switch {
		case runner.isRequested.Swap(false):
			runner.run()
		case isClosed:
			return
		case isShared && shared.serveUntilRequested():
		default:
			select {
			case <-runner.signal:
			case <-l.done:
				isClosed = true
			}
		}
	}
}

// RequestCallbacks has a client loop call its runCallbacks soon. It may be called only on the loop.
func (l *Loop) RequestCallbacks() {
	l.callbacks.isRequested.Store(true)
	if shared, isShared := l.poller.(sharedPoller); !isShared || !shared.interruptWait() {
		l.callbacks.wake()
	}
}

func (r *callbackRunner) wake() {
	select {
	case r.signal <- struct{}{}:
	default:
	}
}

// CallbacksDone returns a channel that is closed when a closed client loop has run its last callbacks.
func (l *Loop) CallbacksDone() <-chan struct{} { return l.callbacks.done }

// PostQuietly is Post without waking the loop. If it reports true, the caller must call RunPosted.
func (l *Loop) PostQuietly(callback func()) (needsRun bool) {
	l.postMutex.Lock()
	defer l.postMutex.Unlock()
	return l.appendPosted(callback)
}

// RunPosted runs the posted callbacks on the calling goroutine if the loop is free and no caller
// has just done so. Otherwise it wakes the loop. It never waits. If a Poll is expected, it leaves them to that.
func (l *Loop) RunPosted() {
	if l.expectsPoll() {
		return
	}
	if l.GetTimeUpperBound() >= time.Duration(l.nextCallerBatchTime.Load()) && l.mutex.TryLock() {
		l.runBatchAndUnlock(func() {}, true)
		l.nextCallerBatchTime.Store(int64(readClock() + minCallerBatchInterval + MaxClockOvershoot/2))
		return
	}
	l.postMutex.Lock()
	defer l.postMutex.Unlock()
	if l.hasPosted.Load() && !l.isClosed.Load() {
		l.poller.wake()
	}
}
