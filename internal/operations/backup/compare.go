package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// staleReadDelay precedes the repetition of a read that is not current.
const staleReadDelay = 20 * time.Millisecond

// matchesEntry reports whether a key is as entry, except for the length of its TTL. No entry is ephemeral.
func matchesEntry(entry Entry, existing ringkv.Item, header record.Header) bool {
	return existing.Found != entry.IsAbsent && existing.Owner == entry.Owner && bytes.Equal(existing.Value, entry.Value) &&
		!header.IsEphemeral && (header.Expiry.TTL > 0) == (entry.TTL > 0)
}

func (d *clusterDestination) isStale(item ringkv.Item) bool {
	return item.Lag >= time.Since(d.minReadTime)
}

// FilterUnsavedEntries implements Destination.
func (d *clusterDestination) FilterUnsavedEntries(ctx context.Context, entries []Entry, maxAge time.Duration) (unsaved []Entry, err error) {
	var mutex sync.Mutex
	err = d.readEntries(ctx, entries, func(entry Entry, existing ringkv.Item, header record.Header) error {
		precedesSkip := !header.Version.IsZero() && header.Version.Generation < d.minGeneration
		if ttl := header.Expiry.TTL; precedesSkip || !matchesEntry(entry, existing, header) || ttl < entry.TTL-maxAge || ttl > entry.TTL ||
			!containsLineage(existing, header, entry.Lineage) {
			mutex.Lock()
			defer mutex.Unlock()
			unsaved = append(unsaved, entry)
		}
		return nil
	})
	return unsaved, err
}

// VerifyEntries implements Destination.
func (d *clusterDestination) VerifyEntries(ctx context.Context, entries []Entry, maxAge time.Duration) error {
	startTime := time.Now()
	return d.readEntries(ctx, entries, func(entry Entry, existing ringkv.Item, header record.Header) error {
		if d.retiredNames[entry.Owner] {
			entry.Owner = ""
		}
		mayHaveExpired := entry.TTL > 0 && entry.TTL <= maxAge+time.Since(startTime)+maxDeadlineSpread
		if matchesEntry(entry, existing, header) || mayHaveExpired && !existing.Found {
			return nil
		}
		return fmt.Errorf("key %q was changed meanwhile: stop the process that writes it", entry.Key)
	})
}

// maxDeadlineSpread bounds how much later one replica's deadline of a key is than another's.
const maxDeadlineSpread = time.Second

// readEntries calls visit, concurrently, with each entry and with the item and the header of its key, which has the remaining TTL.
// The Owner of an adopted key's item is its adopter, also while its record names the former one.
func (d *clusterDestination) readEntries(ctx context.Context, entries []Entry, visit func(Entry, ringkv.Item, record.Header) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for batch := range slices.Chunk(entries, checkBatchLength) {
		group.Go(func() error {
			keys := make([]string, len(batch))
			for index, entry := range batch {
				keys[index] = entry.Key
			}
			var items []ringkv.Item
			var headers []record.Header
			err := runWithTimeout(ctx, d.Timeout, func(ctx context.Context) (err error) {
				items, headers, err = d.readKeys(ctx, keys)
				return err
			})
			if err == nil {
				err = d.resolveOwners(ctx, items)
			}
			for index := 0; err == nil && index < len(items); index++ {
				err = visit(batch[index], items[index], headers[index])
			}
			return err
		})
	}
	return group.Wait()
}

func (d *clusterDestination) readKeys(ctx context.Context, keys []string) ([]ringkv.Item, []record.Header, error) {
	for {
		items, headers, err := client.GetTarget(d.Client).GetManyWithHeaders(ctx, keys)
		if err != nil || !slices.ContainsFunc(items, d.isStale) {
			return items, headers, err
		}
		if err := clock.Sleep(ctx, staleReadDelay); err != nil {
			return nil, nil, fmt.Errorf("wait for a current read of key %q: %w", keys[0], err)
		}
	}
}
