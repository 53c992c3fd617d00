package relay

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxReleaseCount limits the watches that one check ends.
const maxReleaseCount = 4 * view.DefaultStepKeys

// watchTarget is a key or a prefix.
type watchTarget struct {
	name     string
	isPrefix bool
}

// computeBytes approximates the memory of target in one of the relay's tables.
func (t watchTarget) computeBytes() int64 { return 96 + int64(len(t.name)) }

// cachedWatch is the state of a target that the mirror watches.
type cachedWatch struct {
	streamCount int32
	// isQueued is set while the target is in cache.unused.
	isQueued bool
	// releasedAt is when streamCount last became zero, and releasedEntry is the entry of that event in the changeLog.
	releasedAt    time.Duration
	releasedEntry uint64
}

type unusedWatch struct {
	watchTarget
	queuedAt time.Duration
}

// cache is the mirror of all that the clients watch. It is the feed.Store and the feed.Replica of the relay.
type cache struct {
	config *Config
	loop   eventloop.Loop
	ring   *ring.Ring
	mirror *view.Mirror
	changeLog

	watches map[watchTarget]cachedWatch
	// unused has, oldest first, the watches that have had no stream at some time.
	unused     deque.Deque[unusedWatch]
	watchBytes int64
	pending    pendingKeys
}

// reset starts with an empty mirror. It follows a new incarnation, whose versions may be lower than those that the old mirror has.
func (c *cache) reset(mirror *view.Mirror) {
	if c.mirror != nil {
		c.mirror.Close()
	}
	c.mirror, c.watches, c.watchBytes = mirror, map[watchTarget]cachedWatch{}, 0
	c.unused.Clear()
	c.pending = pendingKeys{elements: map[string]*list.Element{}, queues: make([]list.List, len(c.ring.Ranges))}
}

func (c *cache) getBytes() int64 {
	if c.mirror == nil {
		return 0
	}
	return c.mirror.GetBytes() + c.watchBytes
}

// acquire adds a stream to those that watch target, and reports whether the nodes have yet to be asked for it.
func (c *cache) acquire(target watchTarget) (isNew bool) {
	watch, exists := c.watches[target]
	watch.streamCount++
	if c.watches[target] = watch; exists {
		return c.isPending(target)
	}
	if c.watchBytes += target.computeBytes(); target.isPrefix {
		c.mirror.WatchPrefix(target.name)
	} else {
		c.addKey(target.name)
	}
	return true
}

func (c *cache) release(target watchTarget) {
	watch := c.watches[target]
	invariant.Check(watch.streamCount > 0, "release of %v, which no stream watches", target)
	if watch.streamCount--; watch.streamCount == 0 && c.isPending(target) {
		c.forgetWatch(target)
		c.removePendingKey(target.name)
		return
	}
	if watch.streamCount == 0 {
		watch.releasedEntry = c.advanceHead()
		if watch.releasedAt = c.loop.GetTimeUpperBound(); !watch.isQueued {
			watch.isQueued = true
			c.unused.PushBack(unusedWatch{target, watch.releasedAt})
		}
	}
	c.watches[target] = watch
}

// removeUnused ends the watches that have had no stream for retention. One that was used again meanwhile may stay for twice as long.
func (c *cache) removeUnused(retention time.Duration) {
	now := c.loop.GetTimeUpperBound()
	for count := min(c.unused.Len(), maxReleaseCount); count > 0 && now-c.unused.Front().queuedAt >= retention; count-- {
		target := c.unused.PopFront().watchTarget
		switch watch := c.watches[target]; {
		case watch.streamCount > 0:
			watch.isQueued = false
			c.watches[target] = watch
		case now-watch.releasedAt < retention:
			c.unused.PushBack(unusedWatch{target, now})
		case target.isPrefix:
			c.forgetWatch(target)
			c.mirror.UnwatchPrefix(target.name)
		default:
			c.forgetWatch(target)
			c.mirror.UnwatchKey(target.name)
		}
	}
}

func (c *cache) forgetWatch(target watchTarget) {
	c.discardThrough(c.watches[target].releasedEntry)
	delete(c.watches, target)
	c.watchBytes -= target.computeBytes()
}

// measureLag counts a range that has never had a stream as stale.
func (c *cache) measureLag(now time.Duration) (highestLag time.Duration, staleRangeCount int) {
	for index := range c.ring.Ranges {
		watermark, exists := c.mirror.GetWatermark(c.ring.Ranges[index].First)
		if exists {
			highestLag = max(highestLag, now-watermark)
		}
		if !exists || now-watermark > c.config.StaleAfter {
			staleRangeCount++
		}
	}
	return highestLag, staleRangeCount
}

// findSharedBarrier returns the oldest watermark that is within half of Config.StaleAfter of the newest.
// So a range without a quorum adds at most that to the lag of the others, and only for as long.
func (c *cache) findSharedBarrier() (barrier feed.SharedBarrier) {
	var newest time.Duration
	for index := range c.ring.Ranges {
		if watermark, exists := c.mirror.GetWatermark(c.ring.Ranges[index].First); exists {
			newest = max(newest, watermark)
		}
	}
	barrier.Start = newest
	for index := range c.ring.Ranges {
		if watermark, exists := c.mirror.GetWatermark(c.ring.Ranges[index].First); exists && newest-watermark <= c.config.StaleAfter/2 {
			barrier.Start = min(barrier.Start, watermark)
		} else {
			barrier.HasExceptions = true
		}
	}
	return barrier
}

var errNotCached = errors.New("the key is no longer cached")

// PeekSaved implements feed.Store. The feed can ask for a key that is not loaded only if a client is slow to get one that it no longer
// watches. That key must not pass for absent, so it has a value that cannot be read, which ends the stream.
func (c *cache) PeekSaved(_ storage.Handle, key string) (saved record.Record, hasValue bool) {
	if saved, hasValue = c.mirror.Peek(key); !hasValue {
		saved.Version, saved.ValueLength = record.Version{Counter: 1}, 1
	}
	return saved, hasValue
}

// AttachAnchor implements feed.Store. A mirror has only whole values.
func (*cache) AttachAnchor(*record.Record) bool { return false }

// ReadValues implements feed.Store.
func (c *cache) ReadValues(records []record.Record, done func(errors []error)) {
	c.loop.Defer(func() { done(slices.Repeat([]error{errNotCached}, len(records))) })
}

// PinValues implements feed.Store. A mirror replaces a value, and never changes it.
func (c *cache) PinValues(records []record.Record) storage.PinnedValues {
	return feed.PinInMemory(c.loop, records)
}

// ListSlotKeys implements feed.Store. A mirror has no order by slot, so it returns all keys at once.
func (c *cache) ListSlotKeys(slot ring.Slot, _ string, _ int) (keys []string, nextKey string) {
	return c.mirror.ListSlotKeys(slot), ""
}

func (c *cache) scanSpan(span ring.Span, startKey string, visit func(key string, slot ring.Slot, state record.State) bool) {
	c.mirror.ScanKeys(span.First, startKey, func(saved record.Record, slot ring.Slot) bool {
		return visit(saved.Key, slot, record.State{Saved: saved.Header})
	})
}

// GetRing implements feed.Replica.
func (c *cache) GetRing() *ring.Ring { return c.ring }

// GetBarrierStart implements feed.Replica. A relay thus reports its mirror's watermark, and never its own clock.
func (c *cache) GetBarrierStart(slot ring.Slot) (start time.Duration, isServing bool) {
	return c.mirror.GetWatermark(slot)
}

// IsSlotConsistent implements feed.Replica. A mirror publishes a commit in one step.
func (*cache) IsSlotConsistent(ring.Slot) bool { return true }

// The gate passes the feed no plain read and no barrier, and scanSpan replaces ScanKeys.

func (*cache) GetRemainingTTL(string, record.Expiry) time.Duration { panic("relay: a plain read") }
func (*cache) HasCurrentDeadline(string) bool                      { panic("relay: a plain read") }
func (*cache) RunBarrier(ring.Slot, func(bool))                    { panic("relay: a barrier in the feed") }
func (*cache) ScanKeys(string, func(string, ring.Slot, record.State) bool) {
	panic("relay: a scan of all ranges")
}
func (*cache) ScanKeysBefore(string, func(string, ring.Slot, record.State) bool) {
	panic("relay: a plain read")
}
