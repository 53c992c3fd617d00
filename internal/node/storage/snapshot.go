package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// minPreimageLimit is the number of changed keys that any snapshot may keep. A snapshot of a
	// larger store may keep as many as the store had.
	minPreimageLimit = 1 << 20
	// preimageBytes is the size of a preimage beside its key.
	preimageBytes = int(unsafe.Sizeof(preimage{}) + unsafe.Sizeof(keyedPreimage{}))
	// A snapshot that keeps segments from reuse fails once the free space is below this many segments.
	snapshotFreeSegmentCount = 8
	// A snapshot is near its limits from that share of its keys or its memory on, which leaves its reader time to finish.
	nearLimitDivisor = 4
)

var errSnapshotClosed = errors.New("its snapshot was closed")

// preimage is the newest record that a key had when a snapshot was opened. Its header is zero if there was none.
type preimage struct {
	heldValue
	// remainingTTL is what remained of the TTL of header when the snapshot was opened.
	remainingTTL time.Duration
}

// keyedPreimage has the slot inline, so that a search follows no pointer outside that slot.
type keyedPreimage struct {
	slot ring.Slot
	key  string
	*preimage
}

func isPreimageLess(a, b keyedPreimage) bool {
	return a.slot < b.slot || a.slot == b.slot && a.key < b.key
}

// Snapshot is the newest record, saved or pending, that each key had at [Store.OpenSnapshot].
// It copies a key's header before its first change, and keeps the segment with the value
// from reuse. It lives in memory, and fails rather than fill the disk.
type Snapshot struct {
	store *Store
	// uptime is the store's uptime at OpenSnapshot.
	uptime time.Duration
	// freeBytes is the store's free space at OpenSnapshot.
	freeBytes     int64
	preimages     *btree.BTreeG[keyedPreimage]
	preimageLimit int
	// memoryBytes estimates the size of preimages.
	memoryBytes  int64
	pins         segmentPins
	droppedSpans []ring.Span
	// failure is set once the snapshot is closed or has failed.
	failure error
	// lastPath spares an insertion the search that has just preceded it, and a page most of each search.
	lastPath btree.PathHint
}

// SaveObserver follows the saved records of a [Store].
type SaveObserver interface {
	// HandleSaved precedes each change of the saved record of key to version. It must not call the store.
	// isRepeatedDelete says that the record only ends the retention of the one that it replaces.
	HandleSaved(slot ring.Slot, key string, version record.Version, isRepeatedDelete bool)
	// GetChangeSetBytes returns the observer's memory, which the cache yields.
	GetChangeSetBytes() int64
}

// SetSaveObserver makes observer the only one.
func (s *Store) SetSaveObserver(observer SaveObserver) { s.observer = observer }

// OpenSnapshot takes a snapshot in constant time. It calls onReadable, never inside
// the call, once all its values are on the disk. The caller must close the snapshot.
func (s *Store) OpenSnapshot(onReadable func()) *Snapshot {
	opened := &Snapshot{
		store: s, uptime: s.getUptime(), freeBytes: s.space.GetFreeBytes(), preimages: btree.NewBTreeGOptions(isPreimageLess, btree.Options{NoLocks: true}),
		preimageLimit: max(minPreimageLimit, s.index.GetKeyCount()),
	}
	s.snapshots = append(s.snapshots, opened)
	s.Sync(onReadable)
	return opened
}

// preserveKey must precede each change of the newest record of key, whose state is current.
func (s *Store) preserveKey(key string, slot ring.Slot, current *index.State) {
	// A snapshot that fails removes itself from the list.
	for _, snapshot := range slices.Backward(s.snapshots) {
		if snapshot.findPreimage(slot, key) == nil && !snapshot.hasDropped(ring.Span{First: slot, Last: slot}) {
			newest := current.GetNewest()
			snapshot.addPreimage(keyedPreimage{slot, key, &preimage{heldValue{newest, current.GetValue(len(current.Pending))}, computeRemainingTTL(current, newest.Expiry, snapshot.uptime)}})
		}
	}
}

// dropFromSnapshots gives up span in every snapshot, which cannot afford to copy all its keys.
func (s *Store) dropFromSnapshots(span ring.Span) {
	for _, snapshot := range s.snapshots {
		snapshot.droppedSpans = append(snapshot.droppedSpans, span)
	}
}

func (p *Snapshot) hasDropped(span ring.Span) bool {
	return slices.ContainsFunc(p.droppedSpans, span.Overlaps)
}

func (p *Snapshot) findPreimage(slot ring.Slot, key string) *preimage {
	found, _ := p.preimages.GetHint(keyedPreimage{slot: slot, key: key}, &p.lastPath)
	return found.preimage
}

func (p *Snapshot) addPreimage(added keyedPreimage) {
	p.preimages.SetHint(added, &p.lastPath)
	p.memoryBytes += int64(preimageBytes + len(added.key))
	p.pins.pinValue(p.store, added.reference)
	p.EnforceLimits()
}

// EnforceLimits makes the snapshot fail if it takes too much memory, or disk space that writes need.
func (p *Snapshot) EnforceLimits() {
	s := p.store
	switch {
	case p.failure != nil:
	case p.preimages.Len() > p.preimageLimit:
		p.release(fmt.Errorf("more than %d of its keys have changed since its snapshot", p.preimageLimit))
	case p.memoryBytes > p.getLimitBytes():
		p.release(fmt.Errorf("its memory limit is too low for the %d keys that have changed since its snapshot", p.preimages.Len()))
	case len(p.pins.segments) > 0 && s.needsPinnedSpace():
		p.release(errors.New("its disk is too full to keep overwritten values for its snapshot"))
	}
}

// IsNearLimits reports whether the snapshot has used much of what EnforceLimits allows. It must not have failed.
func (p *Snapshot) IsNearLimits() bool {
	reservedBytes := snapshotFreeSegmentCount * p.store.config.SegmentBytes
	return p.preimages.Len() > p.preimageLimit/nearLimitDivisor || p.memoryBytes > p.getLimitBytes()/nearLimitDivisor ||
		len(p.pins.segments) > 0 && p.store.space.GetFreeBytes()-reservedBytes < (p.freeBytes-reservedBytes)/2
}

// getLimitBytes returns the snapshot's share of half the memory that the index and the changed keys leave.
func (p *Snapshot) getLimitBytes() int64 {
	s := p.store
	limitBytes := s.GetSnapshotLimitBytes()
	if s.observer != nil {
		limitBytes -= s.observer.GetChangeSetBytes() / 2
	}
	return limitBytes / int64(len(s.snapshots))
}

// GetSnapshotLimitBytes returns half the memory that the index leaves.
func (s *Store) GetSnapshotLimitBytes() int64 {
	indexBytes, _ := s.index.GetMemoryBytes()
	return (s.config.MemoryBytes - indexBytes) / 2
}

// Close frees the snapshot. Reads that are under way complete.
func (p *Snapshot) Close() {
	if p.failure == nil {
		p.release(errSnapshotClosed)
	}
}

func (p *Snapshot) release(cause error) {
	s := p.store
	s.snapshots = slices.DeleteFunc(s.snapshots, func(open *Snapshot) bool { return open == p })
	p.pins.unpinAll(s)
	*p = Snapshot{store: s, failure: cause}
}

// Check returns an error unless the snapshot still has all of span. Other methods may read only such a span.
func (p *Snapshot) Check(span ring.Span) error {
	if p.hasDropped(span) {
		return errors.New("it has handed off the range")
	}
	return p.failure
}

// ScanSlot visits the records of slot from startKey, inclusive, in order, until visit
// returns false. visit must not mutate the store.
func (p *Snapshot) ScanSlot(slot ring.Slot, startKey string, visit func(key string, header record.Header) bool) {
	iterator := p.preimages.Iter()
	defer iterator.Release()
	hasPreimage, isOpen := iterator.Seek(keyedPreimage{slot: slot, key: startKey}), true
	visitRecord := func(key string, header record.Header) { isOpen = header.Version.IsZero() || visit(key, header) }
	isPreimageNext := func() bool { return isOpen && hasPreimage && iterator.Item().slot == slot }
	visitPreimage := func() {
		visitRecord(iterator.Item().key, iterator.Item().header)
		hasPreimage = iterator.Next()
	}
	p.store.ScanSlot(slot, startKey, func(key string, state record.State) bool {
		for isPreimageNext() && iterator.Item().key < key {
			visitPreimage()
		}
		if isPreimageNext() && iterator.Item().key == key {
			visitPreimage()
		} else if isOpen {
			visitRecord(key, state.GetNewest())
		}
		return isOpen
	})
	for isPreimageNext() {
		visitPreimage()
	}
}

// PrefetchKeys is [Store.PrefetchKeys].
func (p *Snapshot) PrefetchKeys(count int, getKey func(position int) string) {
	p.store.PrefetchKeys(count, getKey)
}

// FindRecord returns the header of key, which is in slot. It is zero for an absent key.
func (p *Snapshot) FindRecord(slot ring.Slot, key string) record.Header {
	if preserved := p.findPreimage(slot, key); preserved != nil {
		return preserved.header
	}
	var lookup index.Lookup
	p.store.index.FindKey(key, &lookup)
	return lookup.State.GetNewest()
}

// GetRemainingTTL is [Store.GetRemainingTTL] as of the snapshot, for a record of the snapshot.
func (p *Snapshot) GetRemainingTTL(key string, expiry record.Expiry) time.Duration {
	if preserved := p.findPreimage(ring.HashKey(key), key); preserved != nil {
		return preserved.remainingTTL
	}
	var lookup index.Lookup
	p.store.index.FindKey(key, &lookup)
	return computeRemainingTTL(&lookup.State, expiry, p.uptime)
}

// BorrowValues is [Store.BorrowValues] for records of the snapshot, and for absent keys.
func (p *Snapshot) BorrowValues(records []record.Record, done func(errors []error)) {
	p.store.readValues(records, true, func(key string, version record.Version, held *heldValue) bool {
		if version.IsZero() {
			*held = heldValue{}
			return true
		}
		preserved := p.findPreimage(ring.HashKey(key), key)
		if preserved == nil {
			return p.store.lookUpValue(key, version, held)
		}
		*held = preserved.heldValue
		return preserved.header.Version == version
	}, done)
}
