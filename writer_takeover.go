package ringkv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
	"github.com/helmsgate/ringkv/internal/writer"
)

const (
	// MinLease and MaxLease bound the argument of [WithLease].
	MinLease, MaxLease = 100 * time.Millisecond, 24 * time.Hour
	// closeReportTimeout bounds the wait of Writer.Close for the controller. Past it the lease lapses by itself.
	closeReportTimeout = time.Second
)

// WithLease makes the controller fence the writer, and report it to [Client.WatchWriters], once it has had
// no renewal for duration. The client renews four times in each. No lease lapses without a controller leader.
func WithLease(duration time.Duration) WriterOption {
	return func(options *writerOptions) { options.Lease, options.hasLease = duration, true }
}

// WriterEvent is the state of a writer name.
type WriterEvent struct {
	Name string
	// Epoch is that of the name's last Writer.
	Epoch uint64
	// IsAlive is false once that Writer is closed, has lost its lease, or is adopted or retired.
	// A Writer without a lease whose process dies stays alive.
	IsAlive bool
}

// WatchWriters yields the present state of each writer name that starts with prefix, and then every change.
// The events of one name never go back, but some may be skipped. It waits while the controller has no
// leader. The sequence ends with an error when ctx ends or the client closes.
func (c *Client) WatchWriters(ctx context.Context, prefix string) iter.Seq2[WriterEvent, error] {
	return func(yield func(WriterEvent, error) bool) {
		for watch := c.NewWriterWatch(prefix); ; {
			events, err := watch.Poll(ctx)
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
	core *writer.WriterWatch
}

// NewWriterWatch returns a watch of the writer names that start with prefix.
func (c *Client) NewWriterWatch(prefix string) *WriterWatch {
	return &WriterWatch{client: c, prefix: prefix, turn: make(chan struct{}, 1), core: c.dispatcher.NewWriterWatch(prefix)}
}

// Poll returns the present state of every name the first time. Later it returns the changes since, or none
// after about a second. It waits while the controller has no leader, until ctx ends. A failure loses no event.
func (w *WriterWatch) Poll(ctx context.Context) ([]WriterEvent, error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		// callLoop fails at once.
	}
	events, err := callLoop(ctx, w.client, func(done func([]wire.WriterEvent, error)) func(error) { return w.core.Poll(done) })
	if err != nil {
		return nil, fmt.Errorf("watch writers %.64q: %w", w.prefix, err)
	}
	converted := make([]WriterEvent, len(events))
	for index, event := range events {
		converted[index] = WriterEvent(event)
	}
	return converted, nil
}

// Adopt fences the Writer of name that has epoch, even under a live lease, and takes all of its keys, with those
// that its name has adopted. It yields the keys that have a value, in key order. An error ends the sequence.
//
// The controller decides once: any other caller gets ErrFenced and no key, and so does a call after the name was
// opened again. That error does not fence w. A later Writer of name owns none of the keys. They belong to the name
// of w even if the sequence ends early, and a repeated call yields the rest. [Writer.Scan] yields them all.
func (w *Writer) Adopt(ctx context.Context, name string, epoch uint64) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		target := record.Writer{Name: name, Epoch: epoch}
		keys, err := w.listAdoptedKeys(ctx, target)
		if err != nil {
			yield(Item{}, fmt.Errorf("adopt epoch %d of writer %.64q: %w", epoch, name, err))
			return
		}
		// A key that was acquired and not yielded names w, so the next listing would miss it.
		keys = slices.Compact(slices.Sorted(slices.Values(append(keys, w.swapUnyieldedKeys(target, nil)...))))
		w.swapUnyieldedKeys(target, w.resumeKeys(ctx, keys, true, yield))
	}
}

func (w *Writer) listAdoptedKeys(ctx context.Context, target record.Writer) ([]string, error) {
	if target.Name == w.Name() {
		return nil, errors.New("a writer cannot adopt its own name; use Scan")
	}
	ctx, cancel := w.client.applyTimeout(ctx)
	defer cancel()
	return callLoop(ctx, w.client, func(done func([]string, error)) func(error) {
		return w.core.Adopt(target, w.client.config.Timeout, done)
	})
}

// swapUnyieldedKeys stores keys for the next Adopt of target, and returns those stored before.
func (w *Writer) swapUnyieldedKeys(target record.Writer, keys []string) []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.unyieldedKeys[target]
	if delete(w.unyieldedKeys, target); len(keys) > 0 {
		w.unyieldedKeys[target] = keys
	}
	return previous
}

// confirmClose lets watchers learn of the close of a leased writer at once.
func (w *Writer) confirmClose() {
	ctx, cancel := context.WithTimeout(context.Background(), closeReportTimeout)
	defer cancel()
	_, _ = callLoop(ctx, w.client, func(done func(struct{}, error)) func(error) {
		return w.core.ConfirmClose(func(err error) { done(struct{}{}, err) })
	})
}
