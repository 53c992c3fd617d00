package ringkv

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/inbox"
)

// resumeOutbox runs on the loop.
func (w *Writer) resumeOutbox() {
	if !w.isTool {
		w.mailbox.Outbox.Resume()
	}
}

// isOutboxKey reports whether Scan and Adopt leave key to the outbox.
func (w *Writer) isOutboxKey(key string) bool {
	return !w.isTool && strings.HasPrefix(key, inbox.OutboxPrefix)
}

// drainOutbox returns nil once the outbox is empty or w has stopped. It fails after stallTimeout without progress.
func (w *Writer) drainOutbox(ctx context.Context, stallTimeout time.Duration) error {
	err := w.client.runOperation(ctx, func(done func(error)) func(error) { return w.mailbox.Outbox.Drain(stallTimeout, done) })
	if err != nil {
		return fmt.Errorf(`drain the outbox of writer %q: %w; the name's next open or "ringkv writer deliver" delivers the rest`, w.Name(), err)
	}
	return nil
}

// DeliverOutbox makes the writer of a tool deliver the outbox of its name, and also the outbox keys in unownedKeys, which is sorted.
func (a writerAccess) DeliverOutbox(ctx context.Context, unownedKeys []string) error {
	w := a.writer
	w.client.loop.Call(func() {
		w.mailbox.Outbox.ResumeKeys(unownedKeys)
		w.mailbox.Outbox.Resume()
	})
	if err := w.drainOutbox(ctx, w.client.config.Timeout); err != nil {
		return err
	}
	return w.Err()
}
