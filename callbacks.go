package ringkv

import (
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/transport"
)

// callbackCloseTimeout bounds the wait of Client.Close for the queued callbacks, one of
// which may be its caller.
const callbackCloseTimeout = time.Second

// callback is a call of user code.
type callback interface{ run() }

// callbackFunc adapts a function to callback.
type callbackFunc func()

func (f callbackFunc) run() { f() }

// callbackQueue runs a Client's callbacks in order, on the loop's callback goroutine, so
// that none can delay the loop. Each producer bounds what it has in the queue.
type callbackQueue struct {
	loop *transport.Loop
	// taken holds the callbacks that are running. Only the callback goroutine uses it.
	taken []callback
	// batch holds the callbacks of the loop's current batch. Only the loop uses it.
	batch       []callback
	publishTask *eventloop.Task

	mutex sync.Mutex
	// queued holds the callbacks that the goroutine has yet to take.
	queued []callback
}

// startLoop returns a new event loop, and the queue for its callbacks.
func startLoop() (*transport.Loop, *callbackQueue) {
	q := &callbackQueue{}
	q.loop = transport.NewClientLoop(q.runCallbacks)
	q.publishTask = eventloop.NewTask(q.loop, q.publishBatch)
	return q.loop, q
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
	q.loop.RequestCallbacks()
}

func (q *callbackQueue) runCallbacks() {
	q.mutex.Lock()
	q.taken, q.queued = q.queued, q.taken[:0]
	q.mutex.Unlock()
	for _, next := range q.taken {
		next.run()
	}
	clear(q.taken)
}

// waitUntilDone waits for the last callbacks of a closed loop, or for callbackCloseTimeout.
func (q *callbackQueue) waitUntilDone() {
	select {
	case <-q.loop.CallbacksDone():
	case <-time.After(callbackCloseTimeout):
	}
}
