// Package contents is what a view holds, and all that an application reads of it: its entries, their lag, and their changes.
// It knows nothing of streams.
//
// Contents has the reads, and its Editor, which the view keeps to itself, makes every change.
package contents

import (
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/changes"
	"github.com/helmsgate/ringkv/internal/client/view/commit"
	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Contents is an in-memory copy of watched keys. Call Init before its first use.
//
// Get, ReadItem, ReadItems, Scan, Changes and GetBytes are safe on any goroutine, provided
// that the loop's Now is. Call the other methods on the loop, unless one says otherwise.
type Contents struct {
	loop       eventloop.Loop
	watermarks lag.Watermarks
	table      table.Table
	// prefixes has padding, which keeps the loop's writes to the later fields off the cache lines that Get reads.
	prefixes prefix.Set

	totalBytes  atomic.Int64
	changes     changes.Set
	publishLock commit.PublishLock
	onUnwatch   atomic.Pointer[func(name string, isPrefix bool)]
	observers   []Observer
	ordered     orderedKeys
	editor      Editor
}

// Get returns the state of key, and reports whether key is watched and loaded. It
// takes no lock and allocates nothing. The value is read-only.
func (c *Contents) Get(key string) (item query.Item, ok bool) {
	ok = c.ReadItem(key, c.loop.Now(), &item)
	return item, ok
}

// ReadItem is Get with the lag as of the loop time now. It sets every field of item.
func (c *Contents) ReadItem(key string, now time.Duration, item *query.Item) bool {
	return c.readItem(table.ComputeTag(key), key, now, item)
}

func (c *Contents) readItem(keyTag table.Tag, key string, now time.Duration, item *query.Item) bool {
	watermark := c.watermarks.GetBySlot(keyTag.GetSlot())
	found := c.table.Find(keyTag, key)
	if !found.IsVisible() || watermark == lag.NoWatermark {
		if found, watermark = c.findUnderPrefix(keyTag, key); watermark == lag.NoWatermark {
			*item = query.Item{Key: key, Lag: query.UnwatchedLag}
			return false
		}
	}
	item.Key, item.Value, item.Found = key, found.GetValue(), found.IsFound()
	item.Version, item.Owner = found.GetVersion(), found.GetOwner()
	// This is lag.Compute, which is too large to be inlined.
	item.Lag = clock.ComputeAge(lag.Convert(c.watermarks.GetStandby(), watermark), now)
	return true
}

// ReadItems is ReadItem for each key, into the item that getItem returns for its index. It shows no part of a commit.
func (c *Contents) ReadItems(keys []string, now time.Duration, getItem func(index int) *query.Item) {
	c.publishLock.RunRead(func() { c.readItems(keys, now, getItem) })
}

func (c *Contents) readItems(keys []string, now time.Duration, getItem func(index int) *query.Item) {
	var tags [table.PrefetchCount]table.Tag
	for start := 0; start < len(keys); start += table.PrefetchCount {
		group := keys[start:min(start+table.PrefetchCount, len(keys))]
		for index, key := range group {
			tags[index] = table.ComputeTag(key)
		}
		c.table.Prefetch(tags[:len(group)])
		for index, key := range group {
			c.readItem(tags[index], key, now, getItem(start+index))
		}
	}
}

var absentEntry = table.NewAbsentEntry("", 0)

// findUnderPrefix is the slow path of a read. It repeats the lookup after reading
// the prefixes and the watermark, which therefore cannot be newer than its result.
func (c *Contents) findUnderPrefix(keyTag table.Tag, key string) (found *table.Entry, watermark time.Duration) {
	isCovered := c.prefixes.IsUnderLoaded(key)
	watermark = c.watermarks.GetBySlot(keyTag.GetSlot())
	found = c.table.Find(keyTag, key)
	switch {
	case found.IsVisible():
		return found, watermark
	case isCovered && c.prefixes.IsUnderLoaded(key):
		// The second test excludes an entry that UnwatchPrefix has just removed.
		return absentEntry, watermark
	default:
		return nil, lag.NoWatermark
	}
}

// HasLoadedPrefix reports whether exactly name is watched as a prefix, and loaded. It is safe on any goroutine.
func (c *Contents) HasLoadedPrefix(name string) bool { return c.prefixes.IsLoaded(name) }

// FindRangeIndex returns a number that the keys of one range share until the ring changes. It is safe on any goroutine.
func (c *Contents) FindRangeIndex(key string) int {
	return c.watermarks.FindIndex(table.ComputeTag(key).GetSlot())
}

// GetBytes returns the memory that counts against the view's limit.
func (c *Contents) GetBytes() int64 { return c.totalBytes.Load() }
