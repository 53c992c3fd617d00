package ringkv

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/view"
)

// Get reads key from one replica. The item may lack writes of other clients that
// were saved within its Lag. It reflects this client's acknowledged writes, and is
// never older than what this client has read before.
//
// An absent or deleted key is not an error: Found is false. If no replica answers
// within ctx and Config.Timeout, Get fails with ErrUnavailable.
func (c *Client) Get(ctx context.Context, key string) (Item, error) {
	items, err := c.getItems(ctx, []string{key})
	if err != nil {
		return Item{}, fmt.Errorf("get %.64q: %w", key, err)
	}
	return Item(items[0]), nil
}

// GetMany is Get for each key, with one request for each range. The items are in
// the order of keys. They are not a snapshot.
func (c *Client) GetMany(ctx context.Context, keys ...string) ([]Item, error) {
	items, err := c.getItems(ctx, slices.Clone(keys))
	if err != nil {
		return nil, fmt.Errorf("get %d keys: %w", len(keys), err)
	}
	converted := make([]Item, len(items))
	for index, item := range items {
		converted[index] = Item(item)
	}
	return converted, nil
}

func (c *Client) getItems(ctx context.Context, keys []string) (items []view.Item, err error) {
	err = c.runRead(ctx, func(done func(error)) func(error) {
		return c.reader.Get(keys, func(received []view.Item, err error) {
			items = received
			done(err)
		})
	})
	return items, err
}

// Scan yields the keys under prefix that have a value, in key order, with the
// guarantees of Get for each. It is not a snapshot: a key that is written during
// the scan may appear in either state. An error ends the iteration.
func (c *Client) Scan(ctx context.Context, prefix string) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		scanner := c.reader.NewScanner(prefix)
		var page []view.Item
		for hasMore := true; hasMore; {
			var arrivalTime time.Duration
			err := c.runRead(ctx, func(done func(error)) func(error) {
				return scanner.Next(func(items []view.Item, hasNextPage bool, err error) {
					page, hasMore, arrivalTime = items, hasNextPage, c.loop.Now()
					done(err)
				})
			})
			if err != nil {
				yield(Item{}, fmt.Errorf("scan %.64q: %w", prefix, err))
				return
			}
			for _, item := range page {
				item.Lag += c.loop.Now() - arrivalTime
				if !yield(Item(item), nil) {
					return
				}
			}
		}
	}
}

// runRead runs start on the loop, and waits until it calls done. If ctx ends first,
// it cancels the operation, which may still report success: a watch must either
// hold its references or fail.
func (c *Client) runRead(ctx context.Context, start func(done func(error)) (cancel func(cause error))) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	result := make(chan error, 1)
	var cancel func(error)
	if !c.loop.Call(func() { cancel = start(func(err error) { result <- err }) }) {
		return fmt.Errorf("client is %w", ErrClosed)
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		// Closing the client completes every operation, so the result arrives either way.
		c.loop.Call(func() { cancel(fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())) })
		return <-result
	}
}
