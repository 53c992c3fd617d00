package view

import (
	"cmp"
	"strings"
	"time"

	"github.com/gammazero/deque"
	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Mirror is the view of a relay, which serves it to other views. It differs from a View in four ways:
//
//   - It keeps records as the nodes store them, so that nothing is decompressed and compressed again.
//   - Every range has a stream even if it has no key, so a watermark also holds for the keys that are loaded later.
//   - A watch neither completes nor fails. The caller asks what is loaded, range by range.
//   - Its owner, not the Mirror, limits its size.
type Mirror struct {
	view     *View
	observer MirrorObserver
	// keyBytes is the size of the copies that mirroredPartition.orderedKeys has, or would have after a ScanKeys.
	keyBytes int64
}

// MirrorObserver runs in the middle of a change, so it may only read the Mirror, or defer its work.
type MirrorObserver interface {
	// HandleChange precedes any watermark that covers the change. isTransactional says that the key must be sent with the other changed keys of its slot.
	// keptAnchor, unless zero, is the version of an anchor that the new record and the one before it share.
	HandleChange(slot ring.Slot, key string, isTransactional bool, keptAnchor record.Version)
	// HandleKeyLoad reports that a watched key has been loaded as absent. Any other load is a change.
	HandleKeyLoad(key string)
	// HandlePrefixLoad reports that the range at rangeIndex of the ring has listed prefix.
	HandlePrefixLoad(rangeIndex int, prefix string)
	// HandleProgress reports that the range at rangeIndex of the ring may have grown, or advanced its watermark.
	HandleProgress(rangeIndex int)
}

// mirroredPartition is what only the partitions of a Mirror have.
type mirroredPartition struct {
	// orderedKeys has the key of each entry. It is nil until the first ScanKeys, so a Mirror without prefixes does not pay for it.
	orderedKeys *btree.Set[string]
	// barrierRequestID is the last request of StartBarrier.
	barrierRequestID uint64
	// openWatches has the requests of WatchKey that may be incomplete, oldest first. openWatchCost is their sum.
	openWatches   deque.Deque[openWatch]
	openWatchCost int
}

type openWatch struct {
	requestID uint64
	cost      int
}

const (
	// maxOpenWatchCost limits the keys of a range that its source has yet to answer.
	maxOpenWatchCost = wire.MaxOpenStreamRequests * wire.MaxKeysPerRequest
	// freeCountDivisor limits them to a share of wire.WatchLimit.FreeCount once the source refuses new watches. Other ranges and relays use that room too.
	freeCountDivisor = 4
)

// NewMirror returns a Mirror that watches nothing. Its sources deliver changes once in each tickInterval.
func (r *Reader) NewMirror(observer MirrorObserver, tickInterval time.Duration) *Mirror {
	m := &Mirror{view: r.NewView(Options{}), observer: observer}
	m.view.mirror, m.view.recordFlags = m, table.FlagStored
	m.view.SetTick(r.loop.Now(), tickInterval)
	m.view.sendTask.Defer()
	return m
}

// Close ends the streams, and frees the records.
func (m *Mirror) Close() { m.view.Close() }

// GetBytes returns the memory of the records.
func (m *Mirror) GetBytes() int64 { return m.view.GetBytes() + m.keyBytes }

// IsReleasing reports whether GetBytes still includes keys of a prefix that is no longer watched.
func (m *Mirror) IsReleasing() bool { return m.view.memory.isReleasing() }

// CanWatchKey reports whether a further key in the range of slot leaves its source room for the stream.
// A source that refuses new watches still gets keys, since the clients of a failed relay cannot withdraw theirs.
func (m *Mirror) CanWatchKey(slot ring.Slot) bool {
	p := m.findPartition(slot)
	for open := &p.mirrored.openWatches; open.Len() > 0 && !p.requests.HasRequestThrough(open.Front().requestID); {
		p.mirrored.openWatchCost -= open.PopFront().cost
	}
	if p.source == nil || p.source.watchLimit.IsFull {
		return false
	}
	maxCost := maxOpenWatchCost
	if limit := p.source.watchLimit; limit.RefusesKeys {
		// A node of 0.5 sends no FreeCount. It has about MaxKeys free when it starts to refuse.
		maxCost = min(maxCost, max(cmp.Or(limit.FreeCount, limit.MaxKeys)/freeCountDivisor, wire.MaxKeysPerRequest))
	}
	return p.mirrored.openWatchCost < maxCost
}

// GetLastRequestID returns the last request of any range.
func (m *Mirror) GetLastRequestID() uint64 { return m.view.lastRequestID }

// HasCompleted reports whether the range of slot has no incomplete request up to requestID.
func (m *Mirror) HasCompleted(slot ring.Slot, requestID uint64) bool {
	return !m.findPartition(slot).requests.HasRequestThrough(requestID)
}

// WatchKey subscribes to key, which must not be watched, and starts to load it. It follows CanWatchKey.
func (m *Mirror) WatchKey(key string) {
	found := m.view.table.LookUp(key)
	m.view.subscriptions.watchKey(&found, key)
	found = m.view.table.LookUp(key)
	found.GetState().References.Settle()
	p := m.view.findPartition(found.Tag)
	added, open := openWatch{p.requests.GetLast().RequestID, wire.ComputeWatchCost(key)}, &p.mirrored.openWatches
	if p.mirrored.openWatchCost += added.cost; open.Len() > 0 && open.Back().requestID == added.requestID {
		added.cost += open.PopBack().cost
	}
	open.PushBack(added)
}

// UnwatchKey undoes WatchKey.
func (m *Mirror) UnwatchKey(key string) { m.view.Unwatch([]string{key}) }

// WatchPrefix is WatchKey for a prefix.
func (m *Mirror) WatchPrefix(prefix string) {
	m.view.subscriptions.watchPrefix(prefix).References.Settle()
}

// UnwatchPrefix undoes WatchPrefix.
func (m *Mirror) UnwatchPrefix(prefix string) { m.view.UnwatchPrefix(prefix) }

func (m *Mirror) findPartition(slot ring.Slot) *partition {
	return m.view.partitions[m.view.watermarks.FindIndex(slot)]
}

// Peek returns the record of key, with a zero version if it is absent, unless the key is not loaded. The value never changes.
func (m *Mirror) Peek(key string) (saved record.Record, isLoaded bool) {
	found := m.view.table.LookUp(key)
	if !found.Entry.IsVisible() {
		return record.Record{Key: key}, m.view.findPartition(found.Tag).listings.HasReached(key, prefix.PhaseComplete)
	}
	return found.Entry.GetStoredRecord(key, found.GetState().WasTransactional), true
}

// HasListed reports whether the range of slot has loaded every key under prefix, which must be watched.
func (m *Mirror) HasListed(prefix string, slot ring.Slot) bool {
	return !m.findPartition(slot).listings.IsOpen(m.view.prefixes.FindWatch(prefix))
}

// IsLoading reports whether the MirrorObserver has yet to hear of the load of the watched key or prefix name, in the range of slot.
func (m *Mirror) IsLoading(name string, isPrefix bool, slot ring.Slot) bool {
	if isPrefix {
		return !m.HasListed(name, slot)
	}
	return !m.view.table.LookUp(name).Entry.IsVisible()
}

// GetWatermark returns a loop time before which the loaded keys of the range of slot have every saved write. There is none before its first stream.
func (m *Mirror) GetWatermark(slot ring.Slot) (watermark time.Duration, exists bool) {
	watermark = m.view.watermarks.GetBySlot(slot)
	return watermark, watermark != lag.NoWatermark
}

// GetWatchLimit returns the last that the source of slot has sent.
func (m *Mirror) GetWatchLimit(slot ring.Slot) wire.WatchLimit {
	if serving := m.findPartition(slot).source; serving != nil {
		return serving.watchLimit
	}
	return wire.WatchLimit{}
}

// StartBarrier has the watermark of the range of slot reach the present time, less a clock's error, within about a round trip.
// It reports false while the range has no stream, or has yet to complete the last such barrier.
func (m *Mirror) StartBarrier(slot ring.Slot) bool {
	p, r := m.findPartition(slot), m.view.reader
	if p.source == nil || p.requests.HasRequestThrough(p.mirrored.barrierRequestID) {
		return false
	}
	// The source converts the start of its barrier by this reading, which then precedes it.
	r.session.Send(p.source.id, &wire.FeedPull{ClientTime: m.view.loop.Now()})
	barrier := p.queueRequest(wire.LoadKeys)
	barrier.OwnWriteClock, p.mirrored.barrierRequestID = r.routes.AdvanceClock(), barrier.RequestID
	return true
}

// ScanKeys visits the loaded records of the range of slot in key order, from startKey, until visit returns false.
func (m *Mirror) ScanKeys(slot ring.Slot, startKey string, visit func(saved record.Record, slot ring.Slot) bool) {
	p := m.findPartition(slot)
	if p.mirrored.orderedKeys == nil {
		p.mirrored.orderedKeys = new(btree.Set[string])
		for found := range m.view.table.ListEntries(p.route.Span) {
			p.mirrored.addKey(found.Entry.GetKey())
		}
	}
	p.mirrored.orderedKeys.Ascend(startKey, func(key string) bool {
		found := m.view.table.LookUp(key)
		return !found.Entry.IsVisible() || visit(found.Entry.GetStoredRecord(key, found.GetState().WasTransactional), found.Tag.GetSlot())
	})
}

// ListSlotKeys returns the loaded keys of slot, in no order.
func (m *Mirror) ListSlotKeys(slot ring.Slot) (keys []string) {
	for found := range m.view.table.ListEntries(ring.Span{First: slot, Last: slot}) {
		if found.Entry.IsVisible() && !found.Entry.GetVersion().IsZero() {
			keys = append(keys, found.Entry.GetKey())
		}
	}
	return keys
}

func (p *mirroredPartition) addKey(key string) {
	if p.orderedKeys != nil {
		p.orderedKeys.Insert(strings.Clone(key))
	}
}

func (p *mirroredPartition) removeKey(key string) {
	if p.orderedKeys != nil {
		p.orderedKeys.Delete(key)
	}
}

// reportChange follows a change of a readable entry. Whatever the view has published together stays together, as does an absence:
// for example, a commit has put "{a}1" and deleted "{a}2", and a purge has erased the flag of "{a}2".
func (m *Mirror) reportChange(changed *table.Entry) {
	key := strings.Clone(changed.GetKey())
	found := m.view.table.LookUp(key)
	isTransactional := changed.IsTransactional() || ring.HasTag(key) && (changed.GetVersion().IsZero() || m.view.publishLock.IsPublishing())
	if found.Entry != nil {
		found.GetState().WasTransactional = isTransactional
	}
	m.observer.HandleChange(found.Tag.GetSlot(), key, isTransactional, changed.GetKeptAnchor())
}

func (p *partition) reportProgress() {
	if m := p.view.mirror; m != nil {
		m.observer.HandleProgress(p.index)
	}
}
