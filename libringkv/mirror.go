//go:build cgo && (linux || windows)

package main

// #include "bridge.h"
import "C"

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/helmsgate/ringkv"
	internalclient "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const (
	slotsPerBucket = ring.SlotCount / C.BRIDGE_BUCKET_COUNT
	// maxRetainedKeys bounds the capacity that changedKeys keeps after a large batch.
	maxRetainedKeys = 1 << 12
)

// mirror copies a view into a native table at the end of each batch of the client's loop. The view then refers to the table's values, and frees its own.
// It decides nothing: which state a key has, and its lag, are the view's.
type mirror struct {
	source *ringkv.View
	core   internalclient.ViewAccess
	loop   *transport.Loop

	// Only the loop uses the fields of this group.
	publishTask *eventloop.Task
	changedKeys map[string]struct{}
	watermarks  *[C.BRIDGE_BUCKET_COUNT]C.int64_t

	mutex sync.Mutex
	// table is nil after close.
	table            *C.bridge_table
	prefixReferences map[string]int
}

func openMirror(client *ringkv.Client, maxBytes int64) (*mirror, error) {
	source, err := client.NewView(ringkv.ViewConfig{MaxBytes: maxBytes})
	if err != nil {
		return nil, err
	}
	m := &mirror{
		source: source, core: internalclient.GetTarget(source), loop: internalclient.GetTarget(client).Loop,
		changedKeys: map[string]struct{}{}, watermarks: new([C.BRIDGE_BUCKET_COUNT]C.int64_t), prefixReferences: map[string]int{},
		table: C.bridge_create_table(C.int64_t(cmp.Or(maxBytes, ringkv.DefaultViewMaxBytes))),
	}
	m.loop.Call(func() {
		m.publishTask = eventloop.NewTask(m.loop, m.publishChanges)
		m.core.AddObserver(m)
		m.core.SetOnUnwatch(m.handleUnwatch)
	})
	return m, nil
}

// HandleEntry implements view.Observer.
func (m *mirror) HandleEntry(key string) {
	m.changedKeys[key] = struct{}{}
	m.publishTask.Defer()
}

// HandleWatermark implements view.Observer.
func (m *mirror) HandleWatermark() { m.publishTask.Defer() }

// HandleViewClose implements view.Observer. The table is closed before the view.
func (*mirror) HandleViewClose() {}

// handleUnwatch keeps the keys of an evicted prefix from reading as absent once they have left the table.
func (m *mirror) handleUnwatch(name string, isPrefix bool) {
	if !isPrefix {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.publishPrefix(name, 0)
}

// publishPrefix requires mutex.
func (m *mirror) publishPrefix(prefix string, isLoaded C.int) {
	if m.table != nil {
		C.bridge_set_prefix(m.table, getStringData(prefix), C.size_t(len(prefix)), isLoaded)
	}
}

// publishChanges keeps each watermark of the table true for its keys at every step.
func (m *mirror) publishChanges() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.table == nil {
		return
	}
	m.computeWatermarks()
	var hasEvictedWatches C.int
	if m.core.HasEvictedWatches() {
		hasEvictedWatches = 1
	}
	C.bridge_set_eviction(m.table, hasEvictedWatches)
	if len(m.changedKeys) > 0 {
		C.bridge_lower_watermarks(m.table, &m.watermarks[0])
		m.publishEntries()
	}
	C.bridge_set_watermarks(m.table, &m.watermarks[0])
}

// computeWatermarks gives each bucket the oldest watermark of its partitions, on the table's clock.
func (m *mirror) computeWatermarks() {
	// A delay between these two readings only raises the lag.
	nativeNow, now := C.bridge_read_clock(), m.loop.GetTimeUpperBound()
	for bucket := range m.watermarks {
		m.watermarks[bucket] = math.MaxInt64
	}
	for span, watermark := range m.core.ListWatermarks() {
		converted := nativeNow - C.int64_t(clock.ComputeAge(watermark, now))
		for bucket := int(span.First) / slotsPerBucket; bucket <= int(span.Last)/slotsPerBucket; bucket++ {
			m.watermarks[bucket] = min(m.watermarks[bucket], converted)
		}
	}
}

// publishEntries makes the changes of one slot a group, since a commit's keys share their slot.
func (m *mirror) publishEntries() {
	changes := make([]change, 0, len(m.changedKeys))
	for key := range m.changedKeys {
		changes = append(changes, change{key, ring.HashKey(key)})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.slot, b.slot) })
	if len(m.changedKeys) > maxRetainedKeys {
		m.changedKeys = map[string]struct{}{}
	}
	clear(m.changedKeys)
	for index, current := range changes {
		followsSibling := index > 0 && changes[index-1].slot == current.slot
		precedesSibling := index+1 < len(changes) && changes[index+1].slot == current.slot
		bucket := C.uint32_t(int(current.slot) / slotsPerBucket)
		if precedesSibling && !followsSibling {
			C.bridge_begin_group(m.table, bucket)
		}
		m.publishEntry(current.key, bucket)
		if followsSibling && !precedesSibling {
			C.bridge_end_group(m.table)
		}
	}
}

type change struct {
	key  string
	slot ring.Slot
}

func (m *mirror) publishEntry(key string, bucket C.uint32_t) {
	item, isReadable := m.source.Get(key)
	hasEntry := m.core.HasEntry(key)
	if isReadable && hasEntry {
		copied := C.bridge_set_item(m.table, bucket, getHeader(item), getStringData(key), getValueData(item), getStringData(item.Owner))
		m.core.ShareValue(key, (*byte)(unsafe.Pointer(copied)))
		return
	}
	if hasEntry {
		m.core.UnshareValue(key)
		// The key becomes readable with its partition's first watermark.
		m.changedKeys[key] = struct{}{}
	}
	C.bridge_remove_key(m.table, getStringData(key), C.size_t(len(key)))
}

// countPrefixReference adds delta to the watches of prefix that the table has every key for.
func (m *mirror) countPrefixReference(prefix string, delta int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.prefixReferences[prefix] += delta; m.prefixReferences[prefix] <= 0 {
		delete(m.prefixReferences, prefix)
		m.publishPrefix(prefix, 0)
	} else if delta > 0 && m.core.HasLoadedPrefix(prefix) {
		// The view may have evicted prefix since the watch completed.
		m.publishPrefix(prefix, 1)
	}
}

// close ends the table and the view in one batch, since the view's values are in the table.
func (m *mirror) close() {
	if !m.loop.Call(func() { m.closeTable(); m.core.Close() }) {
		m.closeTable()
	}
}

func (m *mirror) closeTable() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	C.bridge_close_table(m.table)
	m.table = nil
}
