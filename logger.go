package ringkv

import (
	"context"
	"log/slog"
	"sync/atomic"
)

// maxQueuedLogRecords is the backlog past which log records are dropped.
const maxQueuedLogRecords = 1024

// callbackHandler takes the log records of the event loop, and runs the user's handler as a callback.
type callbackHandler struct {
	slog.Handler
	callbacks   *callbackQueue
	queuedCount *atomic.Int64
}

// newLoopLogger returns the logger that the event loop uses for logger, which may be nil.
func newLoopLogger(logger *slog.Logger, callbacks *callbackQueue) *slog.Logger {
	if logger == nil {
		return nil
	}
	return slog.New(callbackHandler{Handler: logger.Handler(), callbacks: callbacks, queuedCount: new(atomic.Int64)})
}

// Enabled leaves the decision to the callback, because it too is user code.
func (callbackHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h callbackHandler) Handle(ctx context.Context, entry slog.Record) error {
	if h.queuedCount.Load() >= maxQueuedLogRecords {
		return nil
	}
	h.queuedCount.Add(1)
	entry = entry.Clone()
	h.callbacks.add(callbackFunc(func() {
		h.queuedCount.Add(-1)
		if h.Handler.Enabled(ctx, entry.Level) {
			_ = h.Handler.Handle(ctx, entry) // As slog.Logger does.
		}
	}))
	return nil
}

func (h callbackHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.Handler = h.Handler.WithAttrs(attributes)
	return h
}

func (h callbackHandler) WithGroup(name string) slog.Handler {
	h.Handler = h.Handler.WithGroup(name)
	return h
}
