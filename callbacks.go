package ringkv

import (
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
)

// callbackCloseTimeout bounds the wait of Client.Close for the queued callbacks, one of
// which may be its caller.
const callbackCloseTimeout = time.Second

// callback is a call of user code.
type callback interface{ run() }

// callbackFunc adapts a function to callback.
type callbackFunc func()

func (f callbackFunc) run() { f() }

// callbackQueue runs a Client's callbacks in order, on a goroutine of its own, so that
// none can delay the event loop. Each producer bounds what it has in the queue.
type callbackQueue struct {
	// batch holds the callbacks of the loop's current batch. Only the loop uses it.
	batch       []callback
	publishTask *eventloop.Task

	mutex sync.Mutex
	// queued holds the callbacks that the goroutine has yet to take.
	queued []callback
	// ready has an element if queued may be non-empty. close closes it.
	ready chan struct{}
	// done is closed when the goroutine has run the last callback.
	done chan struct{}
}

func newCallbackQueue(loop eventloop.Loop) *callbackQueue {
	q := &callbackQueue{ready: make(chan struct{}, 1), done: make(chan struct{})}
	q.publishTask = eventloop.NewTask(loop, q.publishBatch)
	go q.runCallbacks()
	return q
}

// add queues added. Call it on the loop.
func (q *callbackQueue) add(added callback) {
	q.batch = append(q.batch, added)
	q.publishTask.Defer()
}

// publishBatch wakes the goroutine once for all callbacks of a batch.
func (q *callbackQueue) publishBatch() {
	q.mutex.Lock()
	q.queued = append(q.queued, q.batch...)
	q.mutex.Unlock()
	clear(q.batch)
	q.batch = q.batch[:0]
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *callbackQueue) runCallbacks() {
	defer close(q.done)
	var taken []callback
	for range q.ready {
		q.mutex.Lock()
		taken, q.queued = q.queued, taken[:0]
		q.mutex.Unlock()
		for _, next := range taken {
			next.run()
		}
		clear(taken)
	}
}

// close ends the goroutine after the queued callbacks. The loop must be closed.
func (q *callbackQueue) close() { close(q.ready) }

// waitUntilDone waits for the goroutine to end, or for callbackCloseTimeout.
func (q *callbackQueue) waitUntilDone() {
	select {
	case <-q.done:
	case <-time.After(callbackCloseTimeout):
	}
}
