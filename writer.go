package ringkv

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/writer"
)

var errWriterClosed = fmt.Errorf("the writer is %w", ErrClosed)

// Writer writes the keys that its name owns. Writes to one key apply in call order.
type Writer struct {
	client    *Client
	core      *writer.Writer
	failures  failureLog
	closeOnce sync.Once

	mutex    sync.Mutex
	isClosed bool
	// unyieldedKeys holds, for each Adopt that ended early, the keys that it has not yielded.
	unyieldedKeys map[record.Writer][]string
	// submitted holds the futures that the loop has yet to take, and spare its other buffer.
	submitted, spare []*Future
	// onSubmitted is takeSubmitted, bound once.
	onSubmitted func()
}

// AcquireOption is an option of [Writer.Acquire].
type AcquireOption func(*record.AcquireMode)

// Force makes Acquire take the key even if another name owns it.
func Force() AcquireOption {
	return func(mode *record.AcquireMode) { *mode = record.AcquireForce }
}

// Name returns the name that the writer was opened with.
func (w *Writer) Name() string { return w.core.GetIdentity().Name }

// Epoch returns the number of this opening of the name. A later opening has a higher one.
func (w *Writer) Epoch() uint64 { return w.core.GetIdentity().Epoch }

// Acquire takes ownership of key and returns its newest value, which reflects every
// write that a previous owner is ever told is saved. The key may be absent, released
// or owned by this name; otherwise Acquire fails with ErrNotOwner, unless given [Force].
func (w *Writer) Acquire(ctx context.Context, key string, options ...AcquireOption) (Item, error) {
	return newAcquiredItem(w.write(ctx, newAcquisition(key, options)))
}

// AcquireAsync starts an Acquire and never blocks. [Future.WaitItem] returns the item.
func (w *Writer) AcquireAsync(key string, options ...AcquireOption) *Future {
	operation := newAcquisition(key, options)
	operation.IsAsync = true
	return w.submit(operation)
}

func newAcquisition(key string, options []AcquireOption) writer.Operation {
	mode := record.AcquireExplicit
	for _, option := range options {
		option(&mode)
	}
	return writer.Operation{Kind: writer.KindAcquire, Key: key, Mode: mode}
}

// Put writes value and returns once it is saved. It acquires a key that this name owns
// or that is absent. Any other key, and one that this writer has lost to another
// owner, needs Acquire first. The options are [TTL] and [Ephemeral].
func (w *Writer) Put(ctx context.Context, key string, value []byte, options ...PutOption) (Version, error) {
	result := w.write(ctx, writer.Operation{Kind: writer.KindPut, Key: key, Value: value, Timer: combinePutOptions(options)})
	return Version(result.Version), result.Err
}

// Delete removes key and releases its ownership. Deleting an absent key succeeds.
func (w *Writer) Delete(ctx context.Context, key string) (Version, error) {
	result := w.write(ctx, writer.Operation{Kind: writer.KindDelete, Key: key})
	return Version(result.Version), result.Err
}

// Release writes finalValue and releases the ownership of key, so that any writer can Acquire it.
// A nil finalValue keeps the key's value, or its absence. An empty one that is not nil is written.
func (w *Writer) Release(ctx context.Context, key string, finalValue []byte) (Version, error) {
	result := w.write(ctx, newRelease(key, finalValue))
	return Version(result.Version), result.Err
}

// ReleaseAsync starts a Release and never blocks. It copies finalValue, and retries as PutAsync does.
func (w *Writer) ReleaseAsync(key string, finalValue []byte) *Future {
	operation := newRelease(key, finalValue)
	operation.IsAsync = true
	return w.submit(operation)
}

func newRelease(key string, finalValue []byte) writer.Operation {
	if finalValue == nil {
		return writer.Operation{Kind: writer.KindDisown, Key: key}
	}
	return writer.Operation{Kind: writer.KindRelease, Key: key, Value: finalValue}
}

// PutAsync starts a Put and never blocks. It copies value, and retries until the write
// is saved or ownership is lost. Of the writes that queue behind a key's outstanding
// one, only the last is sent; the others succeed with it, under versions of their own.
func (w *Writer) PutAsync(key string, value []byte, options ...PutOption) *Future {
	return w.submit(writer.Operation{Kind: writer.KindPut, Key: key, Value: value, Timer: combinePutOptions(options), IsAsync: true})
}

// DeleteAsync starts a Delete, as PutAsync starts a Put.
func (w *Writer) DeleteAsync(key string) *Future {
	return w.submit(writer.Operation{Kind: writer.KindDelete, Key: key, IsAsync: true})
}

// Flush waits until every earlier write is complete. It returns the first error of an
// asynchronous write that neither an earlier Flush nor [Future.Wait] has returned.
//
// If ctx ends first, or has no deadline and none of the writes completes within
// Config.Timeout, Flush returns ErrOutcomeUnknown and the writes go on.
func (w *Writer) Flush(ctx context.Context) error {
	var (
		flush        *writer.Flush
		pendingCount int
	)
	flushed, loop := make(chan struct{}), w.client.loop
	loop.Call(func() {
		flush = w.core.StartFlush(func() { close(flushed) })
		pendingCount = flush.GetPendingCount()
	})
	if pendingCount > 0 {
		defer loop.Post(flush.Cancel)
	}
	_, hasDeadline := ctx.Deadline()
	ticker := time.NewTicker(w.client.config.Timeout)
	defer ticker.Stop()
	for pendingCount > 0 {
		select {
		case <-flushed:
			pendingCount = 0
		case <-ctx.Done():
			return fmt.Errorf("flush writer %q: %w", w.Name(), newContextError(ctx))
		case <-ticker.C:
			previousCount := pendingCount
			loop.Call(func() { pendingCount = flush.GetPendingCount() })
			if !hasDeadline && pendingCount == previousCount {
				return fmt.Errorf("flush writer %q: %w: none of %d writes completed within %v", w.Name(), ErrOutcomeUnknown, pendingCount, w.client.config.Timeout)
			}
		}
	}
	return w.failures.takeError()
}

// Close refuses new writes, flushes as Flush does with no deadline, and fails the writes
// that remain. It returns the error of the flush. The name keeps its keys.
func (w *Writer) Close() error {
	var err error
	w.closeOnce.Do(func() {
		w.mutex.Lock()
		w.isClosed = true
		w.mutex.Unlock()
		err = w.Flush(context.Background())
		w.client.loop.Call(w.core.Close)
		if w.core.HasLease() {
			w.confirmClose()
		}
		w.client.mutex.Lock()
		delete(w.client.writers, w)
		w.client.mutex.Unlock()
	})
	return err
}

// write runs operation as a blocking call.
func (w *Writer) write(ctx context.Context, operation writer.Operation) writer.Result {
	if ctx.Err() != nil {
		return writer.Result{Err: fmt.Errorf("%v %.64q: %w", operation.Kind, operation.Key, writer.InterruptedError{Cause: ctx.Err()})}
	}
	return w.submit(operation).waitOrCancel(ctx)
}

// submit hands operation to the loop, with a copy of its value, or fails it at once.
func (w *Writer) submit(operation writer.Operation) *Future {
	future := &Future{operation: operation, writer: w}
	future.operation.Handler = (*futureHandler)(future)
	err := w.prepareOperation(&future.operation)
	if err == nil {
		err = w.enqueueFuture(future)
	}
	if err != nil {
		future.operation.Value = nil
		future.complete(writer.Result{Err: err})
	}
	return future
}

// prepareOperation validates operation and copies its value, on the caller's goroutine.
func (w *Writer) prepareOperation(operation *writer.Operation) error {
	switch {
	case len(operation.Key) > MaxKeyBytes:
		return newTooLargeError("key", len(operation.Key), MaxKeyBytes)
	case len(operation.Value) > MaxValueBytes:
		return newTooLargeError("value", len(operation.Value), MaxValueBytes)
	}
	if err := w.checkTimer(operation.Timer); err != nil {
		return err
	}
	operation.CopyValue(!w.client.config.DisableCompression)
	return nil
}

func (w *Writer) enqueueFuture(future *Future) error {
	needsRun := false
	w.mutex.Lock()
	defer func() {
		if w.mutex.Unlock(); needsRun {
			w.client.loop.RunPosted()
		}
	}()
	if w.isClosed {
		return errWriterClosed
	}
	if err := w.core.Reserve(&future.operation); err != nil {
		return err
	}
	// Posting under the mutex orders the write before any later Flush or Cancel.
	if w.submitted = append(w.submitted, future); len(w.submitted) == 1 {
		needsRun = w.client.loop.PostQuietly(w.onSubmitted)
	}
	return nil
}

func (w *Writer) takeSubmitted() {
	w.mutex.Lock()
	futures := w.submitted
	w.submitted = w.spare
	w.mutex.Unlock()
	for _, future := range futures {
		w.core.Submit(&future.operation)
	}
	clear(futures)
	w.spare = futures[:0]
}

func newAcquiredItem(result writer.Result) (Item, error) {
	if result.Err != nil {
		return Item{}, result.Err
	}
	acquired := result.Acquired
	value, err := record.DecompressValue(acquired.Header, acquired.Value)
	if err != nil {
		return Item{}, fmt.Errorf("acquire %.64q: %w: %w", acquired.Key, ErrOutcomeUnknown, err)
	}
	if !acquired.Compressed {
		// The client's views may share the stored bytes.
		value = bytes.Clone(value)
	}
	return Item{Key: acquired.Key, Value: value, Found: acquired.IsLive(), Version: Version(acquired.Version), Owner: acquired.Owner.Name}, nil
}

func newTooLargeError(field string, byteCount, limit int) error {
	return fmt.Errorf("%w: %s of %d bytes exceeds the limit of %d", ErrTooLarge, field, byteCount, limit)
}
