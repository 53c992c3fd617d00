package view

import (
	"strings"
	"time"

	"github.com/tidwall/btree"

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
}

// MirrorObserver runs in the middle of a change, so it may only read the Mirror, or defer its work.
type MirrorObserver interface {
	// HandleChange precedes any watermark that covers the change. isTransactional says that the key must be sent with the other changed keys of its slot.
	// keptAnchor, unless zero, is the version of an anchor that the new record and the one before it share.
	HandleChange(slot ring.Slot, key string, isTransactional bool, keptAnchor record.Version)
	// HandleProgress reports that the range at rangeIndex of the ring may have loaded keys, listed a prefix or advanced its watermark.
	HandleProgress(rangeIndex int)
}

// mirroredPartition is what only the partitions of a Mirror have.
type mirroredPartition struct {
	// orderedKeys has the key of each entry. It is nil until the first ScanKeys, so a Mirror without prefixes does not pay for it.
	orderedKeys *btree.Set[string]
	// barrierRequestID is the last request of StartBarrier.
	barrierRequestID uint64
}

// NewMirror returns a Mirror that watches nothing. Its sources deliver changes once in each tickInterval.
func (r *Reader) NewMirror(observer MirrorObserver, tickInterval time.Duration) *Mirror {
	m := &Mirror{view: r.NewView(Options{}), observer: observer}
	m.view.mirror, m.view.recordFlags = m, entryStored
	m.view.SetTick(r.loop.Now(), tickInterval)
	m.view.sendTask.Defer()
	return m
}

// Close ends the streams, and frees the records.
func (m *Mirror) Close() { m.view.Close() }

// GetBytes returns the memory of the records.
func (m *Mirror) GetBytes() int64 { return m.view.GetBytes() }

// WatchKey subscribes to key, which must not be watched, and starts to load it.
func (m *Mirror) WatchKey(key string) {
	found := m.view.table.lookUp(key)
	m.view.watchKey(&found, key)
	found = m.view.table.lookUp(key)
	found.getState().pendingCount--
}

// UnwatchKey undoes WatchKey.
func (m *Mirror) UnwatchKey(key string) { m.view.Unwatch([]string{key}) }

// WatchPrefix is WatchKey for a prefix.
func (m *Mirror) WatchPrefix(prefix string) { m.view.findOrAddPrefix(prefix).referenceCount++ }

// UnwatchPrefix undoes WatchPrefix.
func (m *Mirror) UnwatchPrefix(prefix string) { m.view.UnwatchPrefix(prefix) }

func (m *Mirror) findPartition(slot ring.Slot) *partition {
	return m.view.partitions[m.view.layout.Load().findPartitionIndex(slot)]
}

// Peek returns the record of key, with a zero version if it is absent, unless the key is not loaded. The value never changes.
func (m *Mirror) Peek(key string) (saved record.Record, isLoaded bool) {
	found := m.view.table.lookUp(key)
	if !found.entry.isVisible() {
		return record.Record{Key: key}, m.view.findPartition(found.tag).isListed(key, listingComplete)
	}
	return found.entry.getStoredRecord(key, found.getState().wasTransactional), true
}

// HasListed reports whether the range of slot has loaded every key under prefix, which must be watched.
func (m *Mirror) HasListed(prefix string, slot ring.Slot) bool {
	_, isOpen := m.findPartition(slot).listings[m.view.prefixes.watchesByPrefix[prefix]]
	return !isOpen
}

// GetWatermark returns a loop time before which the loaded keys of the range of slot have every saved write. There is none before its first stream.
func (m *Mirror) GetWatermark(slot ring.Slot) (watermark time.Duration, exists bool) {
	loaded := m.view.layout.Load().getWatermark(slot)
	return time.Duration(loaded), loaded != noWatermark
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
	if p.source == nil || len(p.requests) > 0 && p.requests[0].RequestID <= p.mirrored.barrierRequestID {
		return false
	}
	// The source converts the start of its barrier by this reading, which then precedes it.
	r.session.Send(p.source.id, &wire.FeedPull{ClientTime: m.view.loop.Now()})
	barrier := p.queueRequest(wire.LoadKeys)
	barrier.ownWriteClock, p.mirrored.barrierRequestID = r.advanceClock(), barrier.RequestID
	return true
}

// ScanKeys visits the loaded records of the range of slot in key order, from startKey, until visit returns false.
func (m *Mirror) ScanKeys(slot ring.Slot, startKey string, visit func(saved record.Record, slot ring.Slot) bool) {
	p := m.findPartition(slot)
	if p.mirrored.orderedKeys == nil {
		p.mirrored.orderedKeys = new(btree.Set[string])
		for found := range m.view.table.listEntries(p.route.span) {
			p.mirrored.addKey(found.entry.getKey())
		}
	}
	p.mirrored.orderedKeys.Ascend(startKey, func(key string) bool {
		found := m.view.table.lookUp(key)
		return !found.entry.isVisible() || visit(found.entry.getStoredRecord(key, found.getState().wasTransactional), found.tag.getSlot())
	})
}

// ListSlotKeys returns the loaded keys of slot, in no order.
func (m *Mirror) ListSlotKeys(slot ring.Slot) (keys []string) {
	for found := range m.view.table.listEntries(ring.Span{First: slot, Last: slot}) {
		if found.entry.isVisible() && !found.entry.version.IsZero() {
			keys = append(keys, found.entry.getKey())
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
func (m *Mirror) reportChange(changed *entry) {
	key := strings.Clone(changed.getKey())
	found := m.view.table.lookUp(key)
	isTransactional := changed.flags&entryTransactional != 0 || ring.HasTag(key) && (changed.version.IsZero() || m.view.publishLock.sequence.Load()%2 == 1)
	if found.entry != nil {
		found.getState().wasTransactional = isTransactional
	}
	var keptAnchor record.Version
	if changed.flags&entryKeepsAnchor != 0 {
		keptAnchor = changed.getAnchorVersion()
	}
	m.observer.HandleChange(found.tag.getSlot(), key, isTransactional, keptAnchor)
}

func (p *partition) reportProgress() {
	if m := p.view.mirror; m != nil {
		m.observer.HandleProgress(p.index)
	}
}

func newStoredEntry(saved *record.Record, flags entryFlags) *entry {
	if saved.IsLive() {
		flags |= entryFound
	}
	if saved.Compressed {
		flags |= entryCompressed
	}
	if saved.Transactional {
		flags |= entryTransactional
	}
	var trailer []byte
	if saved.IsDelta() {
		trailer, flags = appendTrailerHeader(make([]byte, 0, trailerHeaderBytes), saved.Anchor.Version, int(saved.Anchor.Length)), flags|entryDelta
	}
	return newEntry(saved.Key, saved.Version, saved.Owner.Name, saved.Value, trailer, flags)
}

// getStoredRecord undoes newStoredEntry, for the fields that a stream carries.
func (e *entry) getStoredRecord(key string, isTransactional bool) record.Record {
	var anchor record.Anchor
	if e.flags&entryDelta != 0 {
		anchor.Version, anchor.Length = e.getTrailerHeader()
	}
	return record.Record{Key: key, Value: e.getValue(), Header: record.Header{
		Anchor: anchor, Version: e.version, Owner: record.Writer{Name: e.getOwner()}, ValueLength: e.valueLength,
		Deleted: !e.isFound() && !e.version.IsZero(), Compressed: e.flags&entryCompressed != 0, Transactional: isTransactional,
	}}
}
