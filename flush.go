package ringkv

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/writer"
)

// callerSource is the source of every write and flush of the public API, which cannot tell its callers apart.
const callerSource client.Source = 0

// writerHandle gives the C library and the agent what they need of a Writer beyond its methods.
type writerHandle = client.Handle[writerAccess]

type writerAccess struct{ writer *Writer }

// StartFlush fixes the writes that a Writer.Flush covers. The caller must call wait, which is the rest of it.
// Later flushes repeat its failures until cursor settles them.
func (a writerAccess) StartFlush(cursor *client.FlushCursor) (wait func(context.Context) error) {
	return a.writer.startFlush(cursor)
}

// FlushCursor is Writer.Flush for the failures of cursor, and ignores whether the writer has stopped.
func (a writerAccess) FlushCursor(ctx context.Context, cursor *client.FlushCursor) error {
	return a.writer.startCursorFlush(cursor)(ctx)
}

// NewCursor returns a cursor of the failures that Writer.Flush reports.
func (a writerAccess) NewCursor() *client.FlushCursor {
	return a.writer.failures.NewCursor(callerSource)
}

// UntrackWrite keeps every flush that starts later from reporting the failure of write.
func (writerAccess) UntrackWrite(write *Future) { write.untrackFailure() }

// Flush waits until every earlier write is complete. It returns the first error among the asynchronous
// ones, except those that [Future.Wait] has returned, and those that a Flush had covered before this one
// was called. So concurrent calls each return an error. Goroutines that share a Writer, and need the
// outcome of their own writes alone, wait for their futures. With no such error, Flush fails with
// ErrClosed or ErrFenced if the writer was that when it was called.
//
// If ctx ends first, or has no deadline and none of the writes completes within
// Config.Timeout, Flush returns ErrOutcomeUnknown, covers nothing, and the writes go on.
func (w *Writer) Flush(ctx context.Context) error {
	cursor := w.failures.NewCursor(callerSource)
	defer cursor.SettleReports()
	return w.startFlush(cursor)(ctx)
}

func (w *Writer) startFlush(cursor *client.FlushCursor) (wait func(context.Context) error) {
	stopCause := w.Err()
	if stopCause != nil {
		stopCause = fmt.Errorf("flush writer %q: %w", w.Name(), stopCause)
	}
	waitForCursor := w.startCursorFlush(cursor)
	return func(ctx context.Context) error { return cmp.Or(waitForCursor(ctx), stopCause) }
}

func (w *Writer) startCursorFlush(cursor *client.FlushCursor) (wait func(context.Context) error) {
	var (
		flush        *writer.Flush
		pendingCount int
	)
	// A write gets its sequence after it was posted, so the loop has every write up to this one.
	lastSequence, flushed := cursor.GetLastSequence(), make(chan struct{})
	w.client.loop.Call(func() {
		flush = w.core.StartFlush(func() { close(flushed) })
		pendingCount = flush.GetPendingCount()
	})
	return func(ctx context.Context) error {
		if pendingCount > 0 {
			if err := w.waitForFlush(ctx, flush, flushed, pendingCount); err != nil {
				w.client.loop.Post(flush.Cancel)
				return fmt.Errorf("flush writer %q: %w", w.Name(), err)
			}
		}
		return cursor.ReportFailures(lastSequence)
	}
}

// waitForFlush returns nil once flushed is closed. pendingCount is the number of writes that flush awaited at its start.
func (w *Writer) waitForFlush(ctx context.Context, flush *writer.Flush, flushed <-chan struct{}, pendingCount int) error {
	_, hasDeadline := ctx.Deadline()
	ticker := time.NewTicker(w.client.config.Timeout)
	defer ticker.Stop()
	w.client.loop.AddWaiter()
	defer w.client.loop.RemoveWaiter()
	for {
		select {
		case <-flushed:
			return nil
		case <-ctx.Done():
			return newContextError(ctx)
		case <-ticker.C:
			previousCount := pendingCount
			w.client.loop.Call(func() { pendingCount = flush.GetPendingCount() })
			if !hasDeadline && pendingCount == previousCount {
				return fmt.Errorf("%w: none of %d writes completed within %v", ErrOutcomeUnknown, pendingCount, w.client.config.Timeout)
			}
		}
	}
}

// trackWrite follows the submission of write, and makes Flush report its failure if it is asynchronous.
func (w *Writer) trackWrite(write *Future, isAsync bool) {
	if isAsync && !w.isUntracked {
		write.trackFailure(&w.failures, callerSource)
	}
}

func (f *Future) trackFailure(log *client.FailureLog, source client.Source) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var err error
	if f.isDone.Load() {
		err = f.result.Err
	}
	f.position = log.AddWrite(source, err)
}

func (f *Future) untrackFailure() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.position.RemoveFailure()
	f.position = client.LogPosition{}
}
