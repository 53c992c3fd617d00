package view

import (
	"iter"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/clock"
	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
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
	// observer may be nil.
	observer Observer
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

// NewView returns a view that watches nothing.
func (r *Reader) NewView(options Options) *View {
	v := &View{loop: r.loop, reader: r, options: options, isClosed: r.isClosed}
	v.sendTask = eventloop.NewTask(r.loop, v.sendRequests)
	v.reset()
	if !v.isClosed {
		r.views = append(r.views, v)
	}
	return v
}

func (v *View) reset() {
	v.partitions, v.prefixes, v.tombstones = nil, nil, nil
	v.publishPrefixes()
	v.totalBytes.Store(0)
	empty := newTable(0, v.reader.listLastSlots())
	for index, current := range v.reader.routes {
		v.partitions = append(v.partitions, newPartition(v, current, index))
		empty.watermarks[index].Store(noWatermark)
	}
	v.table.Store(empty)
}

// Close unwatches everything, and fails the watches in progress.
func (v *View) Close() {
	v.stop()
	v.reset()
}

// stop ends the view's streams and waiters, and keeps its contents.
func (v *View) stop() {
	v.isClosed = true
	v.reader.views = slices.DeleteFunc(v.reader.views, func(other *View) bool { return other == v })
	for _, p := range v.partitions {
		p.closeStream()
	}
	for _, waiting := range v.waiters {
		v.completeWaiter(waiting, errViewClosed)
	}
	v.waiters = nil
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
			*item = Item{Key: key, Lag: UnwatchedLag}
			return false
		}
	}
	item.Key, item.Value, item.Found = key, found.getValue(), found.isFound()
	item.Version, item.Owner = found.version, found.getOwner()
	item.Lag = clock.ComputeAge(time.Duration(watermark), now)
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
		v.ReadItem(key, now, getItem(index))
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

// GetLag returns the highest lag of any loaded key, or zero if there is none.
func (v *View) GetLag() time.Duration {
	now, oldest := v.loop.Now(), int64(noWatermark)
	watermarks := v.table.Load().watermarks
	for index := range watermarks {
		oldest = min(oldest, watermarks[index].Load())
	}
	if oldest == noWatermark {
		return 0
	}
	return clock.ComputeAge(time.Duration(oldest), now)
}

// GetBytes returns the memory that counts against Options.MaxBytes.
func (v *View) GetBytes() int64 { return v.totalBytes.Load() }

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
	v.reportEntry(added)
	state.slot = ring.HashKey(added.getKey())
	v.totalBytes.Add(added.getBytes())
	return &current.states[current.insert(hashKey(added.getKey())|uint64(p.index), added, state)]
}

// replaceEntry removes the key if replacement is nil.
func (v *View) replaceEntry(cellIndex int, replacement *entry) {
	current := v.table.Load()
	previous := current.cells[cellIndex].entry.Swap(replacement)
	v.reportEntry(previous)
	v.totalBytes.Add(replacement.getBytes() - previous.getBytes())
	if replacement == nil {
		current.entryCount--
		v.partitions[current.getPartitionIndex(cellIndex)].entryCount--
	}
}
