package ringkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/writer"
)

// Future is the outcome of an asynchronous write. It need not be waited for.
type Future struct {
	operation writer.Operation
	writer    *Writer
	// result is immutable once isDone is set.
	result writer.Result
	isDone atomic.Bool
	// isReported is set once Wait has returned the result.
	isReported atomic.Bool

	mutex sync.Mutex
	// done is created on demand, since most futures are never waited for.
	done     chan struct{}
	callback func(Version, error)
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
		select {
		case <-f.Done():
		case <-ctx.Done():
			return Version{}, f.describeError(newContextError(ctx))
		}
	}
	f.isReported.Store(true)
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

func (f *Future) describeError(cause error) error {
	return fmt.Errorf("%v %.64q: %w", f.operation.Kind, f.operation.Key, cause)
}

func (f *Future) complete(result writer.Result) {
	if result.Err != nil {
		if cause, isNotOwner := errors.AsType[*writer.NotOwnerError](result.Err); isNotOwner {
			result.Err = &NotOwnerError{Key: cmp.Or(cause.Key, f.operation.Key), Owner: cause.Owner, Found: cause.IsLive}
		}
		result.Err = f.describeError(result.Err)
	}
	f.result = result
	if result.Err != nil && f.operation.IsAsync {
		f.writer.failures.add(f)
	}
	f.mutex.Lock()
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

const (
	// maxTrackedFailures bounds the failed futures that Flush checks for having been reported.
	maxTrackedFailures = 4096
	// maxQueuedCallbacks bounds the failures that await a slow error handler.
	maxQueuedCallbacks = 1 << 16
)

// failureLog passes the failures of a Writer's asynchronous writes to Flush and to the
// error handler.
type failureLog struct {
	handler func(key string, err error)

	mutex   sync.Mutex
	tracked []*Future
	// untrackedError is the first failure that did not fit in tracked.
	untrackedError error
	// queued is non-empty while a goroutine calls handler.
	queued []*Future
}

func (l *failureLog) add(failed *Future) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.tracked) == maxTrackedFailures && l.untrackedError == nil {
		l.removeReported()
	}
	if len(l.tracked) < maxTrackedFailures {
		l.tracked = append(l.tracked, failed)
	} else {
		l.untrackedError = cmp.Or(l.untrackedError, failed.result.Err)
	}
	if l.handler != nil && len(l.queued) < maxQueuedCallbacks {
		if l.queued = append(l.queued, failed); len(l.queued) == 1 {
			go l.callHandler()
		}
	}
}

func (l *failureLog) removeReported() {
	l.tracked = slices.DeleteFunc(l.tracked, func(failed *Future) bool { return failed.isReported.Load() })
}

// takeError returns the first failure since the last call that Future.Wait has not returned.
func (l *failureLog) takeError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := l.untrackedError
	if l.removeReported(); len(l.tracked) > 0 {
		err = l.tracked[0].result.Err
	}
	l.tracked, l.untrackedError = nil, nil
	return err
}

func (l *failureLog) callHandler() {
	l.mutex.Lock()
	for len(l.queued) > 0 {
		failed := l.queued[0]
		l.mutex.Unlock()
		l.handler(failed.operation.Key, failed.result.Err)
		l.mutex.Lock()
		l.queued = l.queued[1:]
	}
	l.queued = nil
	l.mutex.Unlock()
}
