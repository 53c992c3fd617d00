package ringkv

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view"
)

// ScanOption is an option of [Client.Scan] and [View.Scan].
type ScanOption struct {
	options view.ScanOptions
	// isEmpty stands for a Limit of no items.
	isEmpty bool
}

// After starts a scan after key, which need not exist, in the order of the scan. So the last key
// of one page is the cursor of the next. An empty key starts at the beginning.
func After(key string) ScanOption { return ScanOption{options: view.ScanOptions{After: key}} }

// Limit ends a scan after itemCount items. Unlike a break in the loop, it also limits what the nodes read and send.
func Limit(itemCount int) ScanOption {
	return ScanOption{options: view.ScanOptions{Limit: itemCount}, isEmpty: itemCount <= 0}
}

// Reverse makes a scan yield its keys in descending order.
func Reverse() ScanOption { return ScanOption{options: view.ScanOptions{IsReverse: true}} }

// KeysOnly makes a scan leave each Item.Value nil. The nodes then read no value.
func KeysOnly() ScanOption { return ScanOption{options: view.ScanOptions{OmitsValues: true}} }

func combineScanOptions(options []ScanOption) (combined view.ScanOptions, isEmpty bool) {
	for _, option := range options {
		next := option.options
		combined = view.ScanOptions{
			After: cmp.Or(next.After, combined.After), Limit: cmp.Or(next.Limit, combined.Limit),
			IsReverse: next.IsReverse || combined.IsReverse, OmitsValues: next.OmitsValues || combined.OmitsValues,
		}
		isEmpty = isEmpty || option.isEmpty
	}
	return combined, isEmpty
}

// Scan yields the keys under prefix that have a value, in key order, with the guarantees of Get for each.
// It is not a snapshot: a key that is written during the scan may appear in either state. An error ends the iteration.
// The options are [After], [Limit], [Reverse] and [KeysOnly]. A prefix that contains a whole {tag} asks one range, and any other all.
func (c *Client) Scan(ctx context.Context, prefix string, options ...ScanOption) iter.Seq2[Item, error] {
	combined, isEmpty := combineScanOptions(options)
	if isEmpty {
		return func(func(Item, error) bool) {}
	}
	return c.runScan(ctx, prefix, func(prefix string) *view.Scanner { return c.reader.NewRangeScanner(prefix, combined) })
}

// Scan yields the watched keys under prefix that have a value, in key order, with the options of [Client.Scan]. It is not a snapshot.
// Under a prefix that is watched with [Ordered], it examines only the keys that it yields. Otherwise it examines the keys of a
// watched prefix that covers prefix and has up to about 2,000 of them, or else every key of the view.
func (v *View) Scan(prefix string, options ...ScanOption) iter.Seq[Item] {
	combined, isEmpty := combineScanOptions(options)
	if isEmpty {
		return func(func(Item) bool) {}
	}
	return convertItems(v.core.ScanRange(prefix, combined, v.client.loop.Call))
}

// WatchOption is an option of [View.WatchPrefix].
type WatchOption struct{ isOrdered bool }

// Ordered makes a view keep the keys under a prefix sorted, until the last reference to the prefix is removed.
// A page of [View.Scan] then costs the same at any depth. Each key takes its length and about 32 bytes more.
func Ordered() WatchOption { return WatchOption{isOrdered: true} }

// scanPage is one result of view.Scanner, whose lags are as of arrivalTime.
type scanPage struct {
	items       []view.Item
	hasMore     bool
	arrivalTime time.Duration
}

func (c *Client) scanSavedKeys(ctx context.Context, prefix string) iter.Seq2[Item, error] {
	return c.runScan(ctx, prefix, c.reader.NewSavedKeyScanner)
}

func (c *Client) visitStoredSizes(ctx context.Context, prefix string, visit func(key string, valueBytes uint32)) error {
	newScanner := func(prefix string) *view.Scanner {
		scanner := c.reader.NewRangeScanner(prefix, view.ScanOptions{OmitsValues: true})
		scanner.OnStoredSize = visit
		return scanner
	}
	for _, err := range c.runScan(ctx, prefix, newScanner) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) runScan(ctx context.Context, prefix string, newScanner func(prefix string) *view.Scanner) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		scanner := newScanner(prefix)
		scanner.Timeout = c.getReadTimeout(ctx)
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
