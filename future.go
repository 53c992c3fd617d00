package ringkv

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/writer"
)

// Future is the outcome of an asynchronous write. It need not be waited for.
type Future struct {
	operation writer.Operation
	writer    *Writer
	// result is immutable once isDone is set.
	result writer.Result
	isDone atomic.Bool

	mutex sync.Mutex
	// done is created on demand, since most futures are never waited for.
	done     chan struct{}
	callback func(Version, error)
	// position is zero unless a flush reports the write's failure.
	position client.LogPosition
}

var (
	closedChannel = func() chan struct{} {
		channel := make(chan struct{})
		close(channel)
		return channel
	}()
	errWithdrawn = fmt.Errorf("%w: no quorum took the write before it was cancelled", ErrUnavailable)
)

// Done returns a channel that is closed once the write is saved or has failed.
func (f *Future) Done() <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDone.Load() {
		return closedChannel
	}
	if f.done == nil {
		f.done = make(chan struct{})
	}
	return f.done
}

// Wait returns the version of the saved write, or its error. If ctx ends first, Wait
// returns ErrOutcomeUnknown and the write goes on.
func (f *Future) Wait(ctx context.Context) (Version, error) {
	if !f.isDone.Load() {
		f.writer.client.loop.AddWaiter()
		defer f.writer.client.loop.RemoveWaiter()
		select {
		case <-f.Done():
		case <-ctx.Done():
			return Version{}, f.describeError(newContextError(ctx))
		}
	}
	if f.result.Err != nil {
		f.untrackFailure()
	}
	return Version(f.result.Version), f.result.Err
}

// WaitItem is Wait for a future of [Writer.AcquireAsync], and returns the acquired item.
// For any other write the item has only its Key and Version.
func (f *Future) WaitItem(ctx context.Context) (Item, error) {
	version, err := f.Wait(ctx)
	if err != nil || f.result.Acquired == nil {
		return Item{Key: f.operation.Key, Version: version}, err
	}
	return newAcquiredItem(f.result)
}

// OnDone has callback called once with the outcome, in place of any earlier callback. If the
// write is complete, OnDone calls it. Otherwise it runs on the client's callback goroutine,
// possibly after Wait or Flush has returned. It may block or call the client, which delays
// only later callbacks. Until it has run, 256 bytes count against WithMaxPendingBytes.
func (f *Future) OnDone(callback func(Version, error)) {
	f.mutex.Lock()
	isDone := f.isDone.Load()
	if !isDone {
		f.callback = callback
	}
	f.mutex.Unlock()
	if isDone {
		callback(Version(f.result.Version), f.result.Err)
	}
}

// WasFound reports whether the write is saved and its key had a value just before it.
func (f *Future) WasFound() bool { return f.isDone.Load() && f.result.WasLive }

// Cancel stops the retries of an incomplete write, which then fails promptly: with
// ErrUnavailable if it could be withdrawn, and otherwise with ErrOutcomeUnknown.
// The key's earlier writes go on, except those whose values were freed for it: a client keeps
// replaced values only up to a sixteenth of WithMaxPendingBytes. They fail with ErrUnavailable.
func (f *Future) Cancel() { f.cancel(errWithdrawn) }

func (f *Future) cancel(cause error) {
	if !f.isDone.Load() {
		f.writer.client.loop.Post(func() { f.writer.core.Cancel(&f.operation, f.writer.client.session.Explain(cause)) })
	}
}

// waitOrCancel returns the result of a blocking call, which ctx or Config.Timeout ends.
func (f *Future) waitOrCancel(ctx context.Context) writer.Result {
	timer := time.NewTimer(f.writer.client.config.Timeout)
	defer timer.Stop()
	f.writer.client.loop.AddWaiter()
	defer f.writer.client.loop.RemoveWaiter()
	for done := f.Done(); ; {
		select {
		case <-done:
			return f.result
		case <-ctx.Done():
			f.cancel(writer.InterruptedError{Cause: ctx.Err()})
			<-done
			return f.result
		case <-timer.C:
			f.cancelAtTimeout(ctx)
		}
	}
}

// cancelAtTimeout cancels a call for which Config.Timeout has passed, unless it was sent and ctx has a deadline.
func (f *Future) cancelAtTimeout(ctx context.Context) {
	client, core := f.writer.client, f.writer.core
	_, hasDeadline := ctx.Deadline()
	client.loop.Post(func() {
		if !hasDeadline || core.CanWithdraw(&f.operation) {
			core.Cancel(&f.operation, client.session.Explain(fmt.Errorf("%w: no quorum within %v", ErrUnavailable, client.config.Timeout)))
		}
	})
}

func newContextError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
}

// describeError returns the public form of cause. For a commit, it names the refused key, or else the first.
func (f *Future) describeError(cause error) error {
	key := f.operation.Key
	if member, isMember := errors.AsType[*writer.MemberError](cause); isMember {
		key, cause = member.Key, member.Cause
	}
	if refusal, isNotOwner := errors.AsType[*writer.NotOwnerError](cause); isNotOwner {
		cause = convertRefusal(key, refusal)
	}
	return fmt.Errorf("%v %.64q: %w", f.operation.Kind, key, cause)
}

func (f *Future) complete(result writer.Result) {
	if result.Err != nil {
		result.Err = f.describeError(result.Err)
	}
	f.result = result
	if result.Err != nil && f.operation.IsAsync {
		f.writer.errorQueue.addFailure(f)
	}
	f.mutex.Lock()
	if result.Err != nil {
		f.position.AddFailure(result.Err)
	}
	f.isDone.Store(true)
	done, callback := f.done, f.callback
	f.mutex.Unlock()
	if done != nil {
		close(done)
	}
	if callback != nil {
		// A future that has a callback was submitted, so this runs on the loop.
		f.writer.core.AddPendingBytes(writer.OperationOverheadBytes)
		f.writer.client.callbacks.add((*futureHandler)(f))
	}
}

// futureHandler keeps writer.Handler and callback out of the method set of Future.
type futureHandler Future

func (h *futureHandler) HandleResult(result writer.Result) { (*Future)(h).complete(result) }

func (h *futureHandler) run() {
	h.writer.core.AddPendingBytes(-writer.OperationOverheadBytes)
	h.callback(Version(h.result.Version), h.result.Err)
}

// maxQueuedCallbacks bounds the failures that await a slow error handler.
const maxQueuedCallbacks = 1 << 16

// errorQueue passes the failures of a Writer's asynchronous writes to its error handler.
type errorQueue struct {
	handler func(key string, err error)

	mutex sync.Mutex
	// queued is non-empty while a goroutine calls handler.
	queued []*Future
}

func (q *errorQueue) addFailure(failed *Future) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.handler != nil && len(q.queued) < maxQueuedCallbacks {
		if q.queued = append(q.queued, failed); len(q.queued) == 1 {
			go q.callHandler()
		}
	}
}

func (q *errorQueue) callHandler() {
	q.mutex.Lock()
	for len(q.queued) > 0 {
		failed := q.queued[0]
		q.mutex.Unlock()
		q.handler(failed.operation.Key, failed.result.Err)
		q.mutex.Lock()
		q.queued = q.queued[1:]
	}
	q.queued = nil
	q.mutex.Unlock()
}
