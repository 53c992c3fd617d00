package view

import (
	"math"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// tombstones forgets the deleted keys that only a prefix covers, so that endless creation and deletion needs bounded memory.
type tombstones struct {
	view *View
	// queue is oldest first.
	queue []tombstone
	// queueBytes estimates the entries of queue, including those that were replaced since.
	queueBytes int64
	expired    expiredTombstones
}

type tombstone struct {
	key         string
	version     record.Version
	arrivalTime time.Duration
}

func (t *tombstones) add(key string, version record.Version) {
	t.queue = append(t.queue, tombstone{key: strings.Clone(key), version: version, arrivalTime: t.view.loop.Now()})
	t.queueBytes += estimateTombstoneBytes(key)
}

func estimateTombstoneBytes(key string) int64 { return int64(table.EntryOverheadBytes + len(key)) }

// freeBytesDivisor limits tombstones to a share of the bytes that the other entries leave free.
// The rest is for a reconcile, in which none can expire, and which stages a copy of each that a commit wrote.
const freeBytesDivisor = 4

// exceedsShare reports whether the tombstones have more than their share of a view that may hold maxBytes.
func (t *tombstones) exceedsShare(maxBytes int64) bool {
	return t.view.GetBytes()+(freeBytesDivisor-1)*t.queueBytes > maxBytes
}

// skipsPlainRead reports whether saved, from a plain read, is the tombstone of an unknown key for which the view has no room.
// For example, a scan returns every tombstone that the nodes have yet to purge.
func (t *tombstones) skipsPlainRead(saved *record.Record) bool {
	v := t.view
	return saved.IsVacant() && v.options.MaxBytes > 0 && t.exceedsShare(v.options.MaxBytes) && v.table.LookUp(saved.Key).Entry == nil
}

// canExpire reports whether the stream of p has passed the tombstone of key. Until then it may still send an older value.
// minRequestID is the key's table.State.MinRequestID, or zero without an entry. It covers the refresh of a tombstone from outside the stream.
// Later verifications do not matter, and those of a client's own writes may always be open.
func (t *tombstones) canExpire(p *partition, key string, minRequestID uint64) bool {
	return p.isVerifiedThrough(minRequestID) && t.view.prefixes.IsUnderLoaded(key)
}

// maxKeptDivisor is the share of Options.MaxBytes up to which a view takes tombstones that it could not expire.
const maxKeptDivisor = 16

// skipRecord reports whether saved, from the stream of p, is the tombstone of an unknown key for which the view has no room. It then counts
// as the key's absence, as after a purge. For example, a reconcile or a first listing names thousands of keys that came and went.
func (t *tombstones) skipRecord(p *partition, saved *record.Record, keyTag table.Tag) bool {
	v := t.view
	if saved.Version.IsZero() || !saved.IsVacant() || v.options.MaxBytes <= 0 {
		return false
	}
	size := v.GetBytes() + p.publisher.stage.GetSize().AddedBytes
	if size <= v.options.MaxBytes/maxKeptDivisor || size <= v.options.MaxBytes && t.canExpire(p, saved.Key, 0) ||
		v.table.LookUpTag(keyTag, saved.Key).Entry != nil || p.publisher.stage.FindRecord(saved.Key) != nil || p.values.hasKey(saved.Key) {
		return false
	}
	p.closeOutgoing()
	p.applier.recordAbsence(v.loop.Now())
	t.expired.add(saved.Key, saved.Version, v.options.MaxBytes)
	return true
}

// expire removes those that are older than Config.TombstoneRetention, and as many more as exceed their share of Options.MaxBytes.
func (t *tombstones) expire(now time.Duration) {
	v, maxBytes := t.view, int64(math.MaxInt64)
	if len(t.queue) > 0 && v.options.MaxBytes > 0 {
		maxBytes = v.options.MaxBytes - v.memory.getStagedBytes()
	}
	for count := len(t.queue); count > 0 && (now-t.queue[0].arrivalTime > v.reader.config.TombstoneRetention || t.exceedsShare(maxBytes)); count-- {
		oldest := t.queue[0]
		t.queue, t.queueBytes = t.queue[1:], t.queueBytes-estimateTombstoneBytes(oldest.key)
		found := v.table.LookUp(oldest.key)
		if found.Entry == nil || found.Entry.GetVersion() != oldest.version || found.GetState().References.IsWatched() {
			continue
		}
		p, state := v.findPartition(found.Tag), found.GetState()
		if state.IsOverlay && p.source != nil {
			state.IsOverlay, state.MinRequestID = false, p.queueRefresh(oldest.key)
		}
		if !found.Entry.IsVisible() || !t.canExpire(p, oldest.key, state.MinRequestID) {
			t.add(oldest.key, oldest.version)
			continue
		}
		p.applier.recordAbsence(max(oldest.arrivalTime, state.AbsenceTime))
		p.applier.removeEntry(&found)
		if !oldest.version.IsZero() {
			t.expired.add(oldest.key, oldest.version, v.options.MaxBytes)
		}
	}
}

const (
	// maxExpiredTombstones bounds each generation of an expiredTombstones, to about 1 MiB.
	maxExpiredTombstones = 1 << 14
	// bytesPerExpiredTombstone of Options.MaxBytes allow one element in each generation. The two take about a tenth of that.
	bytesPerExpiredTombstone = 1 << 10
)

// expiredTombstones holds, by hash of the key, the last tombstones that a view has expired. Replicas keep them
// longer, and a plain read or a reconcile must not make the view show and announce them again.
type expiredTombstones struct {
	current, previous map[uint64]record.Version
}

// add takes Options.MaxBytes as maxBytes.
func (e *expiredTombstones) add(key string, version record.Version, maxBytes int64) {
	if count := int64(len(e.current)); count == 0 || count >= maxExpiredTombstones || maxBytes > 0 && count*bytesPerExpiredTombstone >= maxBytes {
		e.current, e.previous = map[uint64]record.Version{}, e.current
	}
	e.current[xxh3.HashString(key)] = version
}

// contains requires a nonzero version.
func (e *expiredTombstones) contains(key string, version record.Version) bool {
	hash := xxh3.HashString(key)
	return e.current[hash] == version || e.previous[hash] == version
}
