package view

import (
	"iter"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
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
	// MaxBytes is the size past which a watch fails. Past twice that size, the view evicts watches. Zero means no limit.
	MaxBytes int64
	// OnChange, if set, runs on the loop right after a change becomes readable. Of
	// the View's methods it may call only those that are safe on any goroutine, except ReadItems and Changes.
	OnChange func(Item)
}

// View is an in-memory copy of the watched keys.
//
// Get, ReadItem, ReadItems, Scan, Changes, GetLag and GetBytes are safe on any
// goroutine, provided that the loop's Now is. The other methods may be called
// only on the loop.
type View struct {
	loop   eventloop.Loop
	layout atomic.Pointer[layout]
	// standbyLag is that of the Reader.
	standbyLag atomic.Pointer[standbylag.History]
	table      table
	// loadedPrefixes has an entry for each prefix under which a missing key is known to be absent.
	loadedPrefixes      table
	loadedPrefixLengths atomic.Pointer[prefixes.List]
	// The padding keeps the loop's writes off the cache lines that Get reads.
	_ [64]byte

	totalBytes  atomic.Int64
	changes     changeSet
	publishLock publishLock
	onUnwatch   atomic.Pointer[func(name string, isPrefix bool)]

	reader    *Reader
	options   Options
	observers []Observer
	// mirror is nil except in the view of a Mirror. recordFlags are added to each entry of a record.
	mirror      *Mirror
	recordFlags entryFlags
	// partitions is parallel to reader.routes.
	partitions []*partition
	prefixes   prefixSet
	ordered    orderedKeys
	waiters    waiterSet
	// tombstones queues the purgeable tombstones of keys that only a prefix covers, oldest first.
	tombstones    []tombstone
	expired       expiredTombstones
	lastRequestID uint64
	// unansweredKeys may also have keys that were answered since its last addition.
	unansweredKeys []unansweredKey
	// tickTime and tickInterval are those of the last SetTick.
	tickTime, tickInterval time.Duration
	expansion              expansionLimit
	eviction               eviction
	// refusedBytes is the size at which a stream failed for that limit, until checkWaiters has seen it.
	refusedBytes int64
	// commitWaiterCount counts the waiters of awaitCommit.
	commitWaiterCount int
	// sendTask sends queued requests, and completes waiters.
	sendTask *eventloop.Task
	isClosed bool
}

// NewView returns a view that watches nothing.
func (r *Reader) NewView(options Options) *View {
	v := &View{loop: r.loop, reader: r, options: options, isClosed: r.isClosed}
	v.standbyLag.Store(r.standbyLag)
	v.sendTask, v.waiters.blocked = eventloop.NewTask(r.loop, v.sendRequests), map[watchTarget][]*waiter{}
	v.waiters.revocations = map[watchTarget][]revocation{}
	if v.eviction.maxBytes = math.MaxInt64; options.MaxBytes > 0 {
		v.enableEviction()
	}
	v.reset()
	if !v.isClosed {
		r.views = append(r.views, v)
		r.lagReporter.scheduleReport()
	}
	return v
}

func (v *View) reset() {
	v.partitions, v.prefixes, v.tombstones = nil, newPrefixSet(), nil
	v.loadedPrefixLengths.Store(new(prefixes.List))
	v.layout.Store(newLayout(v.reader.routes))
	v.loadedPrefixes.clear()
	v.expired, v.ordered = expiredTombstones{}, orderedKeys{}
	v.table.clear()
	v.totalBytes.Store(0)
	v.eviction.referenceCounts = nil
	v.eviction.hasReferences.Store(false)
	for index, current := range v.reader.routes {
		v.partitions = append(v.partitions, newPartition(v, current, index))
	}
}

// SetTick lets sources hold changes until just before the loop time tickTime plus a multiple
// of interval, and send them in one message. A zero interval asks for every change at once.
func (v *View) SetTick(tickTime, interval time.Duration) {
	v.tickTime, v.tickInterval = tickTime, interval
	for _, p := range v.partitions {
		if p.source != nil {
			p.sendTick()
		}
	}
}

// Close unwatches everything, and fails the watches in progress.
func (v *View) Close() {
	v.stop()
	v.reset()
	for _, observer := range v.observers {
		observer.HandleViewClose()
	}
}

// stop ends the view's streams and waiters, and keeps its contents.
func (v *View) stop() {
	v.isClosed = true
	v.reader.views = slices.DeleteFunc(v.reader.views, func(other *View) bool { return other == v })
	for _, p := range v.partitions {
		p.closeStreams()
	}
	for v.waiters.all.Len() > 0 {
		v.completeWaiter(v.waiters.all.Front().Value.(*waiter), errViewClosed)
	}
	for _, ended := range v.waiters.settling {
		v.loop.Defer(func() { ended.done(errViewClosed) })
	}
	v.waiters.polled, v.waiters.settling = nil, nil
}

// Get returns the state of key, and reports whether key is watched and loaded. It
// takes no lock and allocates nothing. The value is read-only.
func (v *View) Get(key string) (item Item, ok bool) {
	ok = v.ReadItem(key, v.loop.Now(), &item)
	return item, ok
}

// ReadItem is Get with the lag as of the loop time now. It sets every field of item.
func (v *View) ReadItem(key string, now time.Duration, item *Item) bool {
	return v.readItem(computeTag(key), key, now, item)
}

func (v *View) readItem(keyTag tag, key string, now time.Duration, item *Item) bool {
	watermark := v.layout.Load().getWatermark(keyTag.getSlot())
	found, _ := v.table.getShard(keyTag).find(keyTag, key)
	if !found.isVisible() || watermark == noWatermark {
		if found, watermark = v.findUnderPrefix(keyTag, key); watermark == noWatermark {
			*item = Item{Key: key, Lag: UnwatchedLag}
			return false
		}
	}
	item.Key, item.Value, item.Found = key, found.getValue(), found.isFound()
	item.Version, item.Owner = found.version, found.getOwner()
	// This is computeLag, which is too large to be inlined.
	item.Lag = clock.ComputeAge(convertWatermark(v.standbyLag.Load(), time.Duration(watermark)), now)
	return true
}

// UnwatchedLag keeps a key that is not watched from passing for a fresh absence.
const UnwatchedLag = time.Duration(math.MaxInt64)

// ReadItems is ReadItem for each key, into the item that getItem returns for its index. It shows no part of a commit.
func (v *View) ReadItems(keys []string, now time.Duration, getItem func(index int) *Item) {
	v.publishLock.runRead(func() { v.readItems(keys, now, getItem) })
}

func (v *View) readItems(keys []string, now time.Duration, getItem func(index int) *Item) {
	var tags [prefetchCount]tag
	for start := 0; start < len(keys); start += prefetchCount {
		group := keys[start:min(start+prefetchCount, len(keys))]
		for index, key := range group {
			tags[index] = computeTag(key)
		}
		v.table.prefetch(tags[:len(group)])
		for index, key := range group {
			v.readItem(tags[index], key, now, getItem(start+index))
		}
	}
}

var absentEntry = newAbsentEntry("", 0)

// findUnderPrefix is the slow path of a read. It repeats the lookup after reading
// the prefixes and the watermark, which therefore cannot be newer than its result.
func (v *View) findUnderPrefix(keyTag tag, key string) (found *entry, watermark int64) {
	isCovered := v.isPrefixLoaded(key)
	watermark = v.layout.Load().getWatermark(keyTag.getSlot())
	found, _ = v.table.getShard(keyTag).find(keyTag, key)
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
	for prefix := range v.loadedPrefixLengths.Load().ListCandidates(key) {
		if v.loadedPrefixes.lookUp(prefix).entry != nil {
			return true
		}
	}
	return false
}

// Scan yields the watched keys under prefix that have a value, in key order. It examines
// every key of the view. It reads each key when it yields it, so it is not a snapshot.
func (v *View) Scan(prefix string) iter.Seq[Item] {
	return v.ScanRange(prefix, ScanOptions{}, func(func()) bool { return false })
}

func (v *View) listKeys(isIncluded func(*entry) bool) []string {
	var keys []string
	for found := range v.table.listEntries(allSlots) {
		if current := found.entry; current.isVisible() && isIncluded(current) {
			// A key that the caller retains must not keep an old value in memory.
			keys = append(keys, strings.Clone(current.getKey()))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// GetLag returns the highest lag of any loaded key, or zero if there is none. It is UnwatchedLag while the view HasEvictedWatches.
func (v *View) GetLag() time.Duration {
	if v.HasEvictedWatches() {
		return UnwatchedLag
	}
	return v.getLoadedLag(v.computeLag)
}

func (v *View) getLoadedLag(computeLag func(watermark, now time.Duration) time.Duration) time.Duration {
	now, oldest := v.loop.Now(), int64(noWatermark)
	watermarks := v.layout.Load().watermarks
	for index := range watermarks {
		oldest = min(oldest, watermarks[index].Load())
	}
	if oldest == noWatermark {
		return 0
	}
	return computeLag(time.Duration(oldest), now)
}

// GetBytes returns the memory that counts against Options.MaxBytes.
func (v *View) GetBytes() int64 { return v.totalBytes.Load() }

// insertEntry adds an entry whose key the view lacks.
func (v *View) insertEntry(p *partition, keyTag tag, added *entry, state keyState) lookup {
	p.entryCount++
	p.mirrored.addKey(added.getKey())
	v.addBytes(added.getBytes())
	v.changes.recordInsertion(added.getKey())
	inserted := v.table.insert(keyTag, added, state)
	if state.referenceCount == 0 {
		v.updateMembership(&inserted)
	}
	v.reportEntry(added.getKey())
	return inserted
}

func (v *View) replaceEntry(found *lookup, replacement *entry) {
	if difference := replacement.getBytes() - found.entry.getBytes(); difference != 0 {
		v.addBytes(difference)
	}
	found.entry = replacement
	found.shard.cells[found.index].entry.Store(replacement)
	v.reportEntry(replacement.getKey())
}

func (v *View) removeEntry(found *lookup) {
	v.removeMember(found)
	found.shard.remove(found.index)
	v.totalBytes.Add(-found.entry.getBytes())
	p := v.findPartition(found.tag)
	invariant.Check(p.entryCount > 0, "key %q leaves a partition that counts no entry", found.entry.getKey())
	p.entryCount--
	p.mirrored.removeKey(found.entry.getKey())
	for _, dropped := range v.changes.recordRemoval(found.entry.getKey(), v.options.MaxBytes/removedBytesDivisor) {
		v.reportUnwatch(dropped, false)
	}
	v.reportEntry(found.entry.getKey())
}

func (v *View) findPartition(keyTag tag) *partition {
	return v.partitions[v.layout.Load().findPartitionIndex(keyTag.getSlot())]
}
