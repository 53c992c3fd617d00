package ringkv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

var errWriterClosed = fmt.Errorf("the writer is %w", ErrClosed)

// Writer writes the keys that its name owns. Writes to one key apply in call order.
type Writer struct {
	writerHandle
	client  *Client
	core    *writer.Writer
	mailbox *inbox.Mailbox
	isTool  bool
	// failures has the errors of the asynchronous writes, unless isUntracked is set.
	failures    client.FailureLog
	isUntracked bool
	errorQueue  errorQueue
	closeOnce   sync.Once
	closeError  error

	mutex    sync.Mutex
	isClosed bool
	// unyieldedKeys holds, for each Adopt that ended early, the keys that it has not yielded.
	unyieldedKeys map[record.Writer]unyieldedKeys
	// scanDeliveries holds the unfinished scans whose values a write can outdate.
	scanDeliveries []*scanDelivery
	// submitted holds the futures that the loop has yet to take, and spare its other buffer.
	submitted, spare []*Future
	// onSubmitted takes the first submittedStepCount futures. One call of it is posted for each such step.
	onSubmitted func()
}

// AcquireOption is an option of [Writer.Acquire].
type AcquireOption func(*client.AcquireOptions)

// Force makes Acquire take the key even if another name owns it.
func Force() AcquireOption {
	return func(options *client.AcquireOptions) { options.Mode = record.AcquireForce }
}

// Name returns the name that the writer was opened with.
func (w *Writer) Name() string { return w.core.GetIdentity().Name }

// Epoch returns the number of this opening of the name. A later opening has a higher one.
func (w *Writer) Epoch() uint64 { return w.core.GetIdentity().Epoch }

// Done returns a channel that is closed once the writer is closed or fenced. In a healthy cluster
// that follows the fence within 2 s, also if the writer is idle.
func (w *Writer) Done() <-chan struct{} { return w.core.Done() }

// Err returns nil until [Writer.Done] is closed, and then an error that matches ErrClosed or ErrFenced, whichever came first.
func (w *Writer) Err() error { return w.core.Err() }

// Acquire takes ownership of key and returns its newest value, which reflects every
// write that a previous owner is ever told is saved. It fails with ErrNotOwner if another name
// owns the key, unless given [Force]. An absent key stays absent, but other names can no longer create it.
func (w *Writer) Acquire(ctx context.Context, key string, options ...AcquireOption) (Item, error) {
	return newAcquiredItem(w.write(ctx, w.newAcquisition(key, w.addTimeoutOption(ctx, options))))
}

// AcquireAsync starts an Acquire and never blocks. [Future.WaitItem] returns the item.
func (w *Writer) AcquireAsync(key string, options ...AcquireOption) *Future {
	return w.submitAsync(w.newAcquisition(key, options))
}

// addTimeoutOption returns options for a blocking call, which the deadline of ctx or else Config.Timeout ends once it was sent.
func (w *Writer) addTimeoutOption(ctx context.Context, options []AcquireOption) []AcquireOption {
	return append(slices.Clip(options), func(applied *client.AcquireOptions) {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			applied.Timeout = max(time.Until(deadline), time.Nanosecond)
		} else {
			applied.Timeout = w.client.config.Timeout
		}
	})
}

func (w *Writer) newAcquisition(key string, options []AcquireOption) writer.Operation {
	applied, startTime := client.AcquireOptions{Mode: record.AcquireExplicit}, w.client.loop.Now()
	for _, option := range options {
		option(&applied)
	}
	acquisition := writer.Operation{Kind: writer.KindAcquire, Key: key, Mode: applied.Mode}
	if applied.Mode == record.AcquireForce {
		acquisition.ForceLimits = &writer.ForceLimits{CanDisplace: applied.CanDisplace}
		// A distant deadline would overflow.
		if applied.Timeout > 0 && applied.Timeout <= record.MaxTTL {
			acquisition.ForceLimits.Deadline = startTime + applied.Timeout
		}
	}
	return acquisition
}

// Put writes value and returns once it is saved. It acquires a key that this name owns, or an absent one without an owner.
// Any other key needs Acquire first. So does one that this name has lost to another, until the key has been absent
// for the nodes' --tombstone-retention. The options are [TTL], [Ephemeral], [IfExists] and [IfAbsent].
func (w *Writer) Put(ctx context.Context, key string, value []byte, options ...PutOption) (Version, error) {
	result := w.write(ctx, newOperation(writer.KindPut, key, value, options))
	return Version(result.Version), result.Err
}

// Delete removes key and releases its ownership. Deleting an absent key succeeds, unless the name has lost it or the call has [IfExists].
func (w *Writer) Delete(ctx context.Context, key string, options ...PutOption) (Version, error) {
	result := w.write(ctx, newOperation(writer.KindDelete, key, nil, options))
	return Version(result.Version), result.Err
}

// TakeAndDelete is Writer.Acquire and Writer.Delete in one write, for tools. It stores no value, so a full disk saves it. With force, a distant owner that keeps writing can starve it.
func (a writerAccess) TakeAndDelete(ctx context.Context, key string, options ...AcquireOption) error {
	operation := a.writer.newAcquisition(key, options)
	operation.Kind = writer.KindDelete
	return a.writer.write(ctx, operation).Err
}

// Release writes finalValue and releases the ownership of key, so that any writer can Acquire it.
// A nil finalValue keeps the key's value, or its absence, and its deadline. Any other, even an empty one, is
// written as by Put, which clears the deadline. The option [TTL] sets a new deadline in both cases.
// The release of an [Ephemeral] key fails with ErrInvalid.
func (w *Writer) Release(ctx context.Context, key string, finalValue []byte, options ...PutOption) (Version, error) {
	result := w.write(ctx, newRelease(key, finalValue, options))
	return Version(result.Version), result.Err
}

// ReleaseAsync starts a Release and never blocks. It copies finalValue, and retries as PutAsync does.
func (w *Writer) ReleaseAsync(key string, finalValue []byte, options ...PutOption) *Future {
	return w.submitAsync(newRelease(key, finalValue, options))
}

func newRelease(key string, finalValue []byte, options []PutOption) writer.Operation {
	release := newOperation(writer.KindRelease, key, finalValue, options)
	if finalValue == nil {
		release.Kind = writer.KindReleaseKeepingValue
	}
	return release
}

// PutAsync starts a Put and never blocks. It copies value, and retries until the write
// is saved or refused. Of a key's writes that follow each other faster than they are sent, and that all have
// [IfExists] or no condition, only the last is sent; the others succeed with it, under versions of their own.
// Without [IfAbsent], a write that finds its key absent after 30 minutes fails.
func (w *Writer) PutAsync(key string, value []byte, options ...PutOption) *Future {
	return w.submitAsync(newOperation(writer.KindPut, key, value, options))
}

// DeleteAsync starts a Delete, as PutAsync starts a Put.
func (w *Writer) DeleteAsync(key string, options ...PutOption) *Future {
	return w.submitAsync(newOperation(writer.KindDelete, key, nil, options))
}

// Close refuses new writes, flushes as Flush does with no deadline, and fails the writes
// that remain. Every call returns the error of that flush, for which a fence alone is none.
// It then delivers the name's outbox, and fails with ErrUnavailable if that stalls for Config.Timeout, or at most [DefaultTimeout]. The name keeps its keys.
func (w *Writer) Close() error {
	w.closeOnce.Do(func() {
		w.mutex.Lock()
		w.isClosed = true
		w.mutex.Unlock()
		cursor := w.failures.NewCursor(callerSource)
		w.closeError = w.startCursorFlush(cursor)(context.Background())
		cursor.SettleReports()
		w.closeError = cmp.Or(w.closeError, w.drainOutbox(context.Background(), min(w.client.config.Timeout, DefaultTimeout)))
		w.client.loop.Call(func() {
			w.core.Close()
			w.mailbox.Close()
		})
		if w.core.HasLease() {
			w.confirmClose()
		}
		w.client.mutex.Lock()
		delete(w.client.writers, w)
		w.client.mutex.Unlock()
	})
	return w.closeError
}

// write runs operation as a blocking call.
func (w *Writer) write(ctx context.Context, operation writer.Operation) writer.Result {
	if ctx.Err() != nil {
		return writer.Result{Err: fmt.Errorf("%v %.64q: %w", operation.Kind, operation.Key, writer.InterruptedError{Cause: ctx.Err()})}
	}
	return w.submit(operation).waitOrCancel(ctx)
}

func (w *Writer) submitAsync(operation writer.Operation) *Future {
	operation.IsAsync = true
	return w.submit(operation)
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
	w.trackWrite(future, operation.IsAsync)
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
	if err := w.checkOptions(operation); err != nil {
		return err
	}
	if w.client.config.DisableCompression {
		operation.CopyValue()
	} else {
		w.core.EncodeValue(operation)
	}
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
	for _, delivery := range w.scanDeliveries {
		delivery.recordWrite(future)
	}
	// Posting under the mutex orders the write before any later Flush or Cancel.
	if w.submitted = append(w.submitted, future); len(w.submitted)%submittedStepCount == 1 {
		needsRun = w.client.loop.PostQuietly(w.onSubmitted)
	}
	return nil
}

// submittedStepCount makes a burst of writes many posted callbacks, between which the loop handles input and timers.
const submittedStepCount = 32

func (w *Writer) takeSubmitted() { w.takeFirstSubmitted(math.MaxInt) }

func (w *Writer) takeFirstSubmitted(maxCount int) {
	w.mutex.Lock()
	futures := w.submitted
	if len(futures) > maxCount {
		futures, w.submitted = futures[:maxCount:maxCount], futures[maxCount:]
	} else {
		w.submitted = w.spare
	}
	w.mutex.Unlock()
	for _, future := range futures {
		w.mailbox.Submit(&future.operation)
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

// CheckEpoch asks one node whether the writer is fenced, and writes nothing. It returns
// ErrFenced if so, and ErrUnavailable if that node does not answer. A nil result is no
// lock: the name can be opened at any time, and a node can learn of that late.
func (w *Writer) CheckEpoch(ctx context.Context) error {
	if _, err := callWithTimeout(ctx, w.client, func(done func(struct{}, error)) func(error) {
		return w.core.CheckEpoch(func(err error) { done(struct{}{}, err) })
	}); err != nil {
		return fmt.Errorf("check the epoch of writer %q: %w", w.Name(), err)
	}
	return nil
}

// WriterOption is an option of [Client.OpenWriter].
type WriterOption func(*writerOptions)

type writerOptions = client.WriterOptions

// WithErrorHandler has handler called for each failed asynchronous write, one call at
// a time, on a goroutine of its own. It misses failures if it falls 65,536 behind.
func WithErrorHandler(handler func(key string, err error)) WriterOption {
	return func(options *writerOptions) { options.ErrorHandler = handler }
}

// WithMaxPendingBytes limits the memory of incomplete writes; further writes fail with
// ErrOverloaded. Each write counts about 450 bytes beyond its key and the buffer of its value, and each key with writes about 800 more.
// The default is 1.25 GiB, which a million small writes reach, of which keys and values may take 320 MiB.
// Values that later writes have replaced may take a sixteenth more. The anchors of deltas use what writes leave, up to a quarter, or by default 80 MiB.
func WithMaxPendingBytes(byteCount int64) WriterOption {
	return func(options *writerOptions) { options.MaxPendingBytes = byteCount }
}

// WithMaxCachedKeys limits the keys whose version the writer caches, at about 150 bytes
// each beyond the key. The default is 1,048,576. The next write to an evicted key takes
// an extra round trip. An evicted key costs no memory.
func WithMaxCachedKeys(keyCount int) WriterOption {
	return func(options *writerOptions) { options.MaxCachedKeys = keyCount }
}

// IfEpoch makes OpenWriter fail with ErrFenced, and fence nobody, if the name has been
// opened or adopted since the Writer whose [Writer.Epoch] was epoch. Of several calls with one epoch,
// at most one succeeds. After ErrUnavailable, repeat the call on the same Client.
func IfEpoch(epoch uint64) WriterOption {
	return func(options *writerOptions) { options.IsConditional, options.ExpectedEpoch = true, epoch }
}

// OpenWriter opens name, and fences any earlier Writer of that name in any process.
// It needs a majority of the controller replicas. An error that also matches ErrOutcomeUnknown
// means that the earlier Writer may be fenced; the Client then withdraws the open.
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
	case settings.HasLease && (settings.Lease < MinLease || settings.Lease > MaxLease):
		return nil, fmt.Errorf("the lease is %v, expected %v to %v", settings.Lease, MinLease, MaxLease)
	case settings.MaxPendingBytes < 0 || settings.MaxCachedKeys < 0:
		return nil, fmt.Errorf("negative limit: %d pending bytes, %d cached keys", settings.MaxPendingBytes, settings.MaxCachedKeys)
	}
	c.openMutex.RLock()
	defer c.openMutex.RUnlock()
	if c.closing.Err() != nil {
		return nil, errClientClosed
	}
	core, err := callWithTimeout(ctx, c, func(done func(*writer.Writer, error)) (cancel func(error)) {
		// A cancellation withdraws the open, and reports whether it may have fenced the earlier writer.
		stop := context.AfterFunc(c.closing, func() { c.loop.Call(func() { cancel(errClientClosed) }) })
		return c.dispatcher.OpenWriter(name, settings.Options, func(opened *writer.Writer, err error) {
			stop()
			done(opened, err)
		})
	})
	if err != nil {
		return nil, err
	}
	opened := &Writer{client: c, core: core, unyieldedKeys: map[record.Writer]unyieldedKeys{}, isUntracked: settings.IsUntracked}
	opened.writerHandle, opened.errorQueue.handler = client.NewHandle(writerAccess{opened}), settings.ErrorHandler
	opened.onSubmitted = func() { opened.takeFirstSubmitted(submittedStepCount) }
	c.loop.Call(func() { opened.openMailbox(settings.IsTool) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writers[opened] = struct{}{}
	return opened, nil
}

const (
	// MinLease and MaxLease bound the argument of [WithLease].
	MinLease, MaxLease = 100 * time.Millisecond, 24 * time.Hour
	// closeReportTimeout bounds the wait of Writer.Close for the controller. Past it the lease lapses by itself.
	closeReportTimeout = time.Second
)

// WithLease makes the controller fence the writer, and report it to [Client.WatchWriters], once it has had
// no renewal for duration. The client renews at least four times in each. No lease lapses without a controller leader.
func WithLease(duration time.Duration) WriterOption {
	return func(options *writerOptions) { options.Lease, options.HasLease = duration, true }
}

// WriterState is the controller's decision about a Writer.
type WriterState uint8

const (
	// WriterAlive also describes a Writer without a lease whose process has died.
	WriterAlive = WriterState(wire.WriterAlive)
	// WriterClosed means that the Writer was closed, or its name retired.
	WriterClosed = WriterState(wire.WriterClosed)
	// WriterLeaseLapsed means that the Writer stopped renewing its lease. Its keys await [Writer.Adopt] or a restart.
	WriterLeaseLapsed = WriterState(wire.WriterLeaseLapsed)
	// WriterAdopted means that another name has adopted its keys.
	WriterAdopted = WriterState(wire.WriterAdopted)
	// WriterRecovered means that a recovery has ended the Writer. Its process may be running, and about to reopen the name.
	WriterRecovered = WriterState(wire.WriterRecovered)
)

// WriterEvent is the state of a writer name.
type WriterEvent struct {
	Name string
	// Epoch is the epoch of the name's last Writer.
	Epoch uint64
	// IsAlive is false once that Writer has ended and no range can save its writes. A range that is cut off delays it.
	IsAlive bool
	// State is reported as soon as the controller has decided it, which is all that [Writer.Adopt] needs.
	State WriterState
}

// WatchWriters yields the present state of each writer name that starts with prefix, and then every change.
// The events of one name never go back, but some may be skipped. It waits while the controller has no
// leader. The sequence ends with an error when ctx ends or the client closes.
func (c *Client) WatchWriters(ctx context.Context, prefix string) iter.Seq2[WriterEvent, error] {
	return func(yield func(WriterEvent, error) bool) {
		for watch := c.NewWriterWatch(prefix); ; {
			events, err := watch.pollUnsorted(ctx)
			if err != nil {
				yield(WriterEvent{}, err)
				return
			}
			for _, event := range events {
				if !yield(event, nil) {
					return
				}
			}
		}
	}
}

// WriterWatch is [Client.WatchWriters] in batches, which shows where the present state ends.
// It holds no resources between polls.
type WriterWatch struct {
	client *Client
	prefix string
	// turn has an element during a poll.
	turn chan struct{}
	core *control.WriterWatch
}

// NewWriterWatch returns a watch of the writer names that start with prefix.
func (c *Client) NewWriterWatch(prefix string) *WriterWatch {
	return &WriterWatch{client: c, prefix: prefix, turn: make(chan struct{}, 1), core: c.control.NewWriterWatch(prefix)}
}

// Poll returns the present state of every name the first time. Later it returns the changes since, or none
// after about a second. It waits while the controller has no leader, until ctx ends. A failure loses no event.
func (w *WriterWatch) Poll(ctx context.Context) ([]WriterEvent, error) {
	events, err := w.pollUnsorted(ctx)
	slices.SortFunc(events, func(a, b WriterEvent) int { return strings.Compare(a.Name, b.Name) })
	return events, err
}

func (w *WriterWatch) pollUnsorted(ctx context.Context) ([]WriterEvent, error) {
	if len(w.prefix) > MaxWriterNameBytes {
		return nil, fmt.Errorf("watch writers %.64q: %w", w.prefix, newTooLargeError("prefix", len(w.prefix), MaxWriterNameBytes))
	}
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		// callLoop fails at once.
	}
	events, err := waitForLoop(ctx, w.client, callOnce(w.client.loop.CallAhead), func(done func([]wire.WriterEvent, error)) func(error) { return w.core.Poll(done) })
	if err != nil {
		return nil, fmt.Errorf("watch writers %.64q: %w", w.prefix, err)
	}
	converted := make([]WriterEvent, len(events))
	for index, event := range events {
		converted[index] = WriterEvent{Name: event.Name, Epoch: event.Epoch, IsAlive: event.IsAlive, State: WriterState(event.State)}
	}
	return converted, nil
}

// confirmClose lets watchers learn of the close of a leased writer at once.
func (w *Writer) confirmClose() {
	ctx, cancel := context.WithTimeout(context.Background(), closeReportTimeout)
	defer cancel()
	_ = w.client.runOperation(ctx, w.core.ConfirmClose)
}
