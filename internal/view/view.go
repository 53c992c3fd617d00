package view

import (
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
)

// Item is the result of reading one key.
type Item struct {
	Key     string
	Value   []byte
	Found   bool
	Version record.Version
	Owner   string
	// Lag bounds the age of any saved write that the item lacks.
	Lag time.Duration
}

// Options configures a View.
type Options struct {
	// MaxBytes is the size past which a watch fails. Zero means no limit.
	MaxBytes int64
	// OnChange, if set, runs on the loop right after a change becomes readable. Of
	// the View's methods it may call only those that are safe on any goroutine.
	OnChange func(Item)
}

// View is an in-memory copy of the watched keys.
//
// Get, ReadItem, ReadItems, Scan, Changes, GetLag and GetBytes are safe on any
// goroutine, provided that the loop's Now is. The other methods may be called
// only on the loop.
type View struct {
	loop  eventloop.Loop
	table atomic.Pointer[table]
	// loadedPrefixes holds the prefixes under which a missing key is known to be absent.
	loadedPrefixes atomic.Pointer[[]string]
	// The padding keeps the loop's writes off the cache line that Get reads.
	_ [64]byte

	totalBytes atomic.Int64
	changes    changeSet

	reader  *Reader
	options Options
	// partitions is parallel to reader.routes.
	partitions []*partition
	prefixes   []*prefixWatch
	waiters    []*waiter
	// tombstones queues the purgeable tombstones of keys that only a prefix covers, oldest first.
	tombstones    []tombstone
	lastRequestID uint64
	// sendTask sends queued requests, and completes waiters.
	sendTask *eventloop.Task
	isClosed bool
}

// Get returns the state of key, and reports whether key is watched and loaded. It
// takes no lock and allocates nothing. The value is read-only.
func (v *View) Get(key string) (item Item, ok bool) {
	ok = v.ReadItem(key, v.loop.Now(), &item)
	return item, ok
}

// ReadItem is Get with the lag as of the loop time now. It sets every field of item.
func (v *View) ReadItem(key string, now time.Duration, item *Item) bool {
	found, _, watermark := v.table.Load().find(key)
	if !found.isVisible() || watermark == noWatermark {
		if found, watermark = v.findUnderPrefix(key); watermark == noWatermark {
			*item = Item{Key: key}
			return false
		}
	}
	item.Key, item.Value, item.Found = key, found.getValue(), found.isFound()
	item.Version, item.Owner = found.version, found.getOwner()
	item.Lag = max(now-time.Duration(watermark), 0)
	return true
}

// UnwatchedLag keeps a key that is not watched from passing for a fresh absence.
const UnwatchedLag = time.Duration(math.MaxInt64)

// ReadItems is ReadItem for each key, into the item that getItem returns for its index.
func (v *View) ReadItems(keys []string, now time.Duration, getItem func(index int) *Item) {
	for index, key := range keys {
		if index%prefetchCount == 0 {
			v.table.Load().prefetch(keys[index:min(index+prefetchCount, len(keys))])
		}
		if item := getItem(index); !v.ReadItem(key, now, item) {
			item.Lag = UnwatchedLag
		}
	}
}

var absentEntry = newAbsentEntry("", 0)

// findUnderPrefix is the slow path of a read. It repeats the lookup after reading
// the prefixes and the watermark, which therefore cannot be newer than its result.
func (v *View) findUnderPrefix(key string) (found *entry, watermark int64) {
	isCovered := v.isPrefixLoaded(key)
	current := v.table.Load()
	watermark = current.watermarks[current.findPartitionIndex(key)].Load()
	found, _, _ = current.find(key)
	switch {
	case found.isVisible():
		return found, watermark
	case isCovered && v.isPrefixLoaded(key):
		// The second test excludes an entry that UnwatchPrefix has just removed.
		return absentEntry, watermark
	default:
		return nil, noWatermark
	}
}

func (v *View) isPrefixLoaded(key string) bool {
	return slices.ContainsFunc(*v.loadedPrefixes.Load(), func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Scan yields the watched keys under prefix that have a value, in key order. It
// reads each key when it yields it, so it is not a snapshot.
func (v *View) Scan(prefix string) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		keys := v.listKeys(func(current *entry) bool {
			return current.isFound() && strings.HasPrefix(current.getKey(), prefix)
		})
		for _, key := range keys {
			if item, _ := v.Get(key); item.Found && !yield(item) {
				return
			}
		}
	}
}

func (v *View) listKeys(isIncluded func(*entry) bool) []string {
	var keys []string
	for _, current := range v.table.Load().listEntries() {
		if current.isVisible() && isIncluded(current) {
			// A key that the caller retains must not keep an old value in memory.
			keys = append(keys, strings.Clone(current.getKey()))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// Changes yields the current state of each watched key that has changed since the
// last call. The first call yields every key that has a record. Keys that an
// iteration does not reach are kept for the next call.
func (v *View) Changes() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		if !v.changes.isEnabled.Swap(true) {
			v.changes.add(v.listKeys(func(current *entry) bool { return !current.version.IsZero() })...)
		}
		keys := v.changes.takeAll()
		for index, key := range keys {
			if item, ok := v.Get(key); ok && !yield(item) {
				v.changes.add(keys[index+1:]...)
				return
			}
		}
	}
}

// GetLag returns the highest lag of any loaded key, or zero if there is none.
func (v *View) GetLag() time.Duration {
	now, oldest := v.loop.Now(), int64(noWatermark)
	watermarks := v.table.Load().watermarks
	for index := range watermarks {
		oldest = min(oldest, watermarks[index].Load())
	}
	return max(now-time.Duration(oldest), 0)
}

// GetBytes returns the memory that counts against Options.MaxBytes.
func (v *View) GetBytes() int64 { return v.totalBytes.Load() }

// changeSet holds each changed key once, in the order of their first changes.
type changeSet struct {
	// isEnabled is set by the first call to Changes. A view that never calls it keeps nothing.
	isEnabled atomic.Bool
	mutex     sync.Mutex
	keys      []string
	isListed  map[string]bool
}

func (s *changeSet) add(keys ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isListed == nil {
		s.isListed = map[string]bool{}
	}
	for _, key := range keys {
		if !s.isListed[key] {
			s.isListed[key] = true
			s.keys = append(s.keys, key)
		}
	}
}

func (s *changeSet) takeAll() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := s.keys
	s.keys, s.isListed = nil, nil
	return keys
}

// reserve makes room for entryCount more entries. It may change every cell index.
func (v *View) reserve(entryCount int) *table {
	current := v.table.Load()
	if !current.hasRoom(entryCount) {
		current = current.resize(entryCount)
		v.table.Store(current)
	}
	return current
}

// insertEntry returns the state of the added entry, which is valid until the next insertion.
func (v *View) insertEntry(p *partition, added *entry, state keyState) *keyState {
	current := v.reserve(1)
	p.entryCount++
	v.totalBytes.Add(added.getBytes())
	return &current.states[current.insert(hashKey(added.getKey())|uint64(p.index), added, state)]
}

// replaceEntry removes the key if replacement is nil.
func (v *View) replaceEntry(cellIndex int, replacement *entry) {
	current := v.table.Load()
	previous := current.cells[cellIndex].entry.Swap(replacement)
	v.totalBytes.Add(replacement.getBytes() - previous.getBytes())
	if replacement == nil {
		current.entryCount--
		v.partitions[current.getPartitionIndex(cellIndex)].entryCount--
	}
}

// announceChange reports that key has become readable in a new state.
func (v *View) announceChange(key string) {
	if v.changes.isEnabled.Load() {
		v.changes.add(key)
	}
	if v.options.OnChange != nil {
		if item, ok := v.Get(key); ok {
			v.options.OnChange(item)
		}
	}
}
