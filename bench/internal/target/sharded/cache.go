package sharded

import (
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// convertEntry takes the version from the value's write number, as an application
// would embed a counter. A workload never writes a deleted key, so a delete is newest.
func convertEntry(entry Entry) target.Item {
	item := target.Item{Key: entry.Key, Value: decodeValue(entry.Value), Found: entry.Value != nil}
	item.Version.Counter = math.MaxUint64
	if len(item.Value) >= workload.ValueHeaderBytes {
		item.Version.Counter = workload.ParseWriteNumber(item.Value) + 1
	}
	return item
}

// cache is a client's copy of its watched keys.
type cache struct {
	// answers belongs to the caller of readItems.
	answers []localAnswer

	onChange func(target.Item)
	// changeMutex orders the calls of onChange without blocking readers.
	changeMutex sync.Mutex

	mutex    sync.RWMutex
	items    map[string]target.Item
	keys     map[string]struct{}
	prefixes []string
}

func (c *cache) isWatched(key string) bool {
	_, isWatched := c.keys[key]
	return isWatched || slices.ContainsFunc(c.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

type localAnswer struct {
	item      target.Item
	isWatched bool
}

// readItems locks for each key, so that a tick does not hold back deliveries.
func (c *cache) readItems(keys []string) func(int) (target.Item, bool) {
	c.answers = c.answers[:0]
	for _, key := range keys {
		c.mutex.RLock()
		item, isPresent := c.items[key]
		c.answers = append(c.answers, localAnswer{item, isPresent || c.isWatched(key)})
		c.mutex.RUnlock()
	}
	return func(index int) (target.Item, bool) { return c.answers[index].item, c.answers[index].isWatched }
}

// applyEntry ignores an entry that is not newer than the cached one.
func (c *cache) applyEntry(entry Entry) {
	item := convertEntry(entry)
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	c.mutex.Lock()
	cached, isPresent := c.items[item.Key]
	isChange := item.Version.Compare(cached.Version) > 0 && (isPresent || c.isWatched(item.Key))
	if isChange {
		c.items[item.Key] = item
	}
	c.mutex.Unlock()
	if isChange {
		c.onChange(item)
	}
}

func (c *cache) addWatches(keys, prefixes []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		c.keys[key] = struct{}{}
	}
	c.prefixes = append(c.prefixes, prefixes...)
}

func (c *cache) removeWatch(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.keys, key)
	delete(c.items, key)
}

// listWatches returns the watched keys that satisfy isSelected, all prefixes, and
// the selected keys that have a cached value.
func (c *cache) listWatches(isSelected func(key string) bool) (keys, prefixes, foundKeys []string) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for key := range c.keys {
		if isSelected(key) {
			keys = append(keys, key)
		}
	}
	for key, item := range c.items {
		if item.Found && isSelected(key) {
			foundKeys = append(foundKeys, key)
		}
	}
	return keys, slices.Clone(c.prefixes), foundKeys
}
