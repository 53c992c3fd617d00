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
	return convertItem(items[0]), nil
}

// GetMany is Get for each key, with one request for each range. The items are in
// the order of keys. They are not a snapshot, but show no part of a commit.
func (c *Client) GetMany(ctx context.Context, keys ...string) ([]Item, error) {
	items, err := c.getItems(ctx, slices.Clone(keys))
	if err != nil {
		return nil, fmt.Errorf("get %d keys: %w", len(keys), err)
	}
	converted := make([]Item, len(items))
	for index, item := range items {
		converted[index] = convertItem(item)
	}
	return converted, nil
}

func (c *Client) getItems(ctx context.Context, keys []string) ([]view.Item, error) {
	return callLoop(ctx, c, func(done func([]view.Item, error)) func(error) { return c.reader.Get(keys, done) })
}

// scanPage is one result of view.Scanner, whose lags are as of arrivalTime.
type scanPage struct {
	items       []view.Item
	hasMore     bool
	arrivalTime time.Duration
}

// Scan yields the keys under prefix that have a value, in key order, with the
// guarantees of Get for each. It is not a snapshot: a key that is written during
// the scan may appear in either state. An error ends the iteration.
func (c *Client) Scan(ctx context.Context, prefix string) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		scanner := c.reader.NewScanner(prefix)
		for hasMore := true; hasMore; {
			page, err := callLoop(ctx, c, func(done func(scanPage, error)) func(error) {
				return scanner.Next(func(items []view.Item, hasMore bool, err error) {
					done(scanPage{items, hasMore, c.loop.Now()}, err)
				})
			})
			if err != nil {
				yield(Item{}, fmt.Errorf("scan %.64q: %w", prefix, err))
				return
			}
			hasMore = page.hasMore
			for _, item := range page.items {
				item.Lag += c.loop.Now() - page.arrivalTime
				if !yield(convertItem(item), nil) {
					return
				}
			}
		}
	}
}
