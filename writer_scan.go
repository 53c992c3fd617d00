package ringkv

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/helmsgate/ringkv/internal/writer"
)

// scanWindow is the number of keys that Writer.Scan acquires concurrently.
const scanWindow = 256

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
	return callLoop(ctx, w.client, func(done func([]string, error)) func(error) {
		return w.core.ListKeys(prefix, w.client.config.Timeout, done)
	})
}
