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
		w.resumeKeys(ctx, keys, false, yield)
	}
}

// resumeKeys acquires those of keys that the name owns, and yields the ones with a value. It returns the keys that it has not come to.
func (w *Writer) resumeKeys(ctx context.Context, keys []string, isInherited bool, yield func(Item, error) bool) (remaining []string) {
	var window []*Future
	defer func() {
		for _, future := range window {
			future.Cancel()
		}
	}()
	for ; len(keys) > 0; keys = keys[1:] {
		for len(window) < min(scanWindow, len(keys)) {
			window = append(window, w.submit(writer.Operation{Kind: writer.KindResume, Key: keys[len(window)], IsInherited: isInherited}))
		}
		item, err := newAcquiredItem(window[0].waitOrCancel(ctx))
		window = window[1:]
		switch {
		case errors.Is(err, ErrNotOwner) && !errors.Is(err, ErrDenied) || err == nil && !item.Found:
		case err != nil:
			yield(item, err)
			return keys
		case !yield(item, nil):
			return keys[1:]
		}
	}
	return nil
}

func (w *Writer) listKeys(ctx context.Context, prefix string) ([]string, error) {
	if len(prefix) > MaxKeyBytes {
		return nil, newTooLargeError("prefix", len(prefix), MaxKeyBytes)
	}
	return callLoop(ctx, w.client, func(done func([]string, error)) func(error) {
		return w.core.ListKeys(prefix, w.client.config.Timeout, done)
	})
}
