package ringkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/writer"
)

// scanWindow is the number of keys that Writer.Scan acquires concurrently.
const scanWindow = 256

var errWriterClosed = fmt.Errorf("%w: the writer is %w", ErrUnavailable, ErrClosed)

// Writer writes the keys that its name owns. Writes to one key apply in call order.
type Writer struct {
	client    *Client
	core      *writer.Writer
	failures  failureLog
	closeOnce sync.Once

	mutex    sync.Mutex
	isClosed bool
	// submitted holds the futures that the loop has yet to take, and spare its other buffer.
	submitted, spare []*Future
	// onSubmitted is takeSubmitted, bound once.
	onSubmitted func()
}

// WriterOption is an option of [Client.OpenWriter].
type WriterOption func(*writerOptions)

type writerOptions struct {
	writer.Options
	errorHandler func(key string, err error)
}

// WithErrorHandler has handler called for each failed asynchronous write, one call at
// a time, on a goroutine of its own. It misses failures if it falls 65,536 behind.
func WithErrorHandler(handler func(key string, err error)) WriterOption {
	return func(options *writerOptions) { options.errorHandler = handler }
}

// WithMaxPendingBytes limits the memory of incomplete writes; further writes fail with
// ErrOverloaded. The default is 256 MiB. Each write counts 256 bytes beyond its key and value.
func WithMaxPendingBytes(byteCount int64) WriterOption {
	return func(options *writerOptions) { options.MaxPendingBytes = byteCount }
}

// WithMaxCachedKeys limits the keys whose version the writer caches, at about 150 bytes
// each beyond the key. The default is 1,048,576. The next write to an evicted key takes
// an extra round trip. An evicted key still costs up to 40 bytes until the writer deletes
// or releases it, so that Put never creates a key again that another owner has deleted.
func WithMaxCachedKeys(keyCount int) WriterOption {
	return func(options *writerOptions) { options.MaxCachedKeys = keyCount }
}

// AcquireOption is an option of [Writer.Acquire].
type AcquireOption func(*record.AcquireMode)

// Force makes Acquire take the key even if another name owns it.
func Force() AcquireOption {
	return func(mode *record.AcquireMode) { *mode = record.AcquireForce }
}

// OpenWriter opens name, and fences any earlier Writer of that name in any process.
// It needs a majority of the controller replicas.
func (c *Client) OpenWriter(ctx context.Context, name string, options ...WriterOption) (*Writer, error) {
	opened, err := c.openWriter(ctx, name, options)
	if err != nil {
		return nil, fmt.Errorf("open writer %.64q: %w", name, err)
	}
	return opened, nil
}

func (c *Client) openWriter(ctx context.Context, name string, options []WriterOption) (*Writer, error) {
	var settings writerOptions
	for _, option := range options {
		option(&settings)
	}
	switch {
	case name == "":
		return nil, errors.New("the name is empty")
	case len(name) > MaxWriterNameBytes:
		return nil, newTooLargeError("name", len(name), MaxWriterNameBytes)
	case settings.MaxPendingBytes < 0 || settings.MaxCachedKeys < 0:
		return nil, fmt.Errorf("negative limit: %d pending bytes, %d cached keys", settings.MaxPendingBytes, settings.MaxCachedKeys)
	}
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	core, err := callLoop(ctx, c, func(done func(*writer.Writer, error)) func() {
		return c.dispatcher.OpenWriter(name, settings.Options, done)
	})
	if err != nil {
		return nil, err
	}
	opened := &Writer{client: c, core: core, failures: failureLog{handler: settings.errorHandler}}
	opened.onSubmitted = opened.takeSubmitted
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writers == nil {
		return nil, ErrClosed
	}
	c.writers[opened] = struct{}{}
	return opened, nil
}

// callLoop runs start on the loop, and waits until it calls done. If ctx ends first,
// it runs the function that start returned and fails with ErrUnavailable.
func callLoop[T any](ctx context.Context, client *Client, start func(done func(T, error)) (cancel func())) (T, error) {
	var (
		value, zero T
		cancel      func()
	)
	result := make(chan error, 1)
	client.loop.Post(func() {
		cancel = start(func(received T, err error) {
			value = received
			result <- err
		})
	})
	select {
	case err := <-result:
		return value, err
	case <-client.closed:
		return zero, ErrClosed
	case <-ctx.Done():
		if client.loop.Call(func() { cancel() }); len(result) > 0 {
			return value, <-result
		}
		return zero, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

// Name returns the name that the writer was opened with.
func (w *Writer) Name() string { return w.core.GetIdentity().Name }

// Acquire takes ownership of key and returns its newest value, which reflects every
// write that a previous owner is ever told is saved. The key may be absent, released
// or owned by this name; otherwise Acquire fails with ErrNotOwner, unless given [Force].
func (w *Writer) Acquire(ctx context.Context, key string, options ...AcquireOption) (Item, error) {
	mode := record.AcquireExplicit
	for _, option := range options {
		option(&mode)
	}
	return newAcquiredItem(w.write(ctx, writer.Operation{Kind: writer.KindAcquire, Key: key, Mode: mode}))
}

// Put writes value and returns once it is saved. It acquires a key that this name owns
// or that is absent. Any other key, and one that this writer has lost to another
// owner, needs Acquire first.
func (w *Writer) Put(ctx context.Context, key string, value []byte) (Version, error) {
	result := w.write(ctx, writer.Operation{Kind: writer.KindPut, Key: key, Value: value})
	return result.Version, result.Err
}

// Delete removes key and releases its ownership. Deleting an absent key succeeds.
func (w *Writer) Delete(ctx context.Context, key string) (Version, error) {
	result := w.write(ctx, writer.Operation{Kind: writer.KindDelete, Key: key})
	return result.Version, result.Err
}

// Release writes finalValue and releases the ownership of key, so that any writer can Acquire it.
func (w *Writer) Release(ctx context.Context, key string, finalValue []byte) (Version, error) {
	result := w.write(ctx, writer.Operation{Kind: writer.KindRelease, Key: key, Value: finalValue})
	return result.Version, result.Err
}

// PutAsync starts a Put and never blocks. It copies value, and retries until the write
// is saved or ownership is lost. Of the writes that queue behind a key's outstanding
// one, only the last is sent; the others succeed with it, under versions of their own.
func (w *Writer) PutAsync(key string, value []byte) *Future {
	return w.submit(writer.Operation{Kind: writer.KindPut, Key: key, Value: value, IsAsync: true})
}

// DeleteAsync starts a Delete, as PutAsync starts a Put.
func (w *Writer) DeleteAsync(key string) *Future {
	return w.submit(writer.Operation{Kind: writer.KindDelete, Key: key, IsAsync: true})
}

// Scan acquires the keys under prefix that this name owns, and yields those that have
// a value, in key order. A restarted process loads its state with it. It misses no key
// of a write that a predecessor was told is saved. An error ends the sequence.
func (w *Writer) Scan(ctx context.Context, prefix string) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		keys, err := w.listKeys(ctx, prefix)
		if err != nil {
			yield(Item{}, fmt.Errorf("scan %.64q: %w", prefix, err))
			return
		}
		var window []*Future
		defer func() {
			for _, future := range window {
				future.Cancel()
			}
		}()
		for len(keys)+len(window) > 0 {
			for ; len(keys) > 0 && len(window) < scanWindow; keys = keys[1:] {
				window = append(window, w.submit(writer.Operation{Kind: writer.KindResume, Key: keys[0]}))
			}
			item, err := newAcquiredItem(window[0].waitOrCancel(ctx))
			window = window[1:]
			if errors.Is(err, ErrNotOwner) && !errors.Is(err, ErrDenied) || err == nil && !item.Found {
				continue
			}
			if !yield(item, err) || err != nil {
				return
			}
		}
	}
}

func (w *Writer) listKeys(ctx context.Context, prefix string) ([]string, error) {
	if len(prefix) > MaxKeyBytes {
		return nil, newTooLargeError("prefix", len(prefix), MaxKeyBytes)
	}
	return callLoop(ctx, w.client, func(done func([]string, error)) func() {
		return w.core.ListKeys(prefix, w.client.config.Timeout, done)
	})
}

// Flush waits until every earlier write is complete. It returns the first error of an
// asynchronous write that neither an earlier Flush nor [Future.Wait] has returned.
//
// If ctx ends first, or has no deadline and none of the writes completes within
// Config.Timeout, Flush returns ErrOutcomeUnknown and the writes go on.
func (w *Writer) Flush(ctx context.Context) error {
	var (
		countPending func() int
		pendingCount int
	)
	flushed, loop := make(chan struct{}), w.client.loop
	loop.Call(func() {
		countPending = w.core.Flush(func() { close(flushed) })
		pendingCount = countPending()
	})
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
			loop.Call(func() { pendingCount = countPending() })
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
		w.client.mutex.Lock()
		delete(w.client.writers, w)
		w.client.mutex.Unlock()
	})
	return err
}

// write runs operation as a blocking call.
func (w *Writer) write(ctx context.Context, operation writer.Operation) writer.Result {
	if ctx.Err() != nil {
		return writer.Result{Err: fmt.Errorf("%v %.64q: %w", operation.Kind, operation.Key, newContextError(ctx))}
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
	case w.client.config.DisableCompression:
		operation.Value = bytes.Clone(operation.Value)
	default:
		operation.Value, operation.IsCompressed = record.CompressValue(operation.Value)
	}
	return nil
}

func (w *Writer) enqueueFuture(future *Future) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return errWriterClosed
	}
	if err := w.core.Reserve(&future.operation); err != nil {
		return err
	}
	// Posting under the mutex orders the write before any later Flush or Cancel.
	if w.submitted = append(w.submitted, future); len(w.submitted) == 1 {
		w.client.loop.Post(w.onSubmitted)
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
	return Item{Key: acquired.Key, Value: value, Found: acquired.IsLive(), Version: acquired.Version, Owner: acquired.Owner.Name}, nil
}

func newTooLargeError(field string, byteCount, limit int) error {
	return fmt.Errorf("%w: %s of %d bytes exceeds the limit of %d", ErrTooLarge, field, byteCount, limit)
}
