package barrier

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// unsettledRecord is a pending record. It is settled once it or a newer record of its key is saved.
type unsettledRecord struct {
	key     string
	version record.Version
	// arrival is the time of the append, or of the last recovery attempt.
	arrival time.Duration
	// isRetried says that arrival is the time of a recovery attempt, and so out of order.
	isRetried bool
}

// TrackPending makes later barriers wait for a pending record, and returns its number, which is positive.
func (t *Tracker) TrackPending(key string, version record.Version) int {
	t.unsettled.PushBack(unsettledRecord{key: key, version: version, arrival: t.clock.Loop.GetTimeUpperBound()})
	t.isSaved.PushBack(false)
	t.trackedCount++
	return t.trackedCount
}

// MarkSaved records that the record with a number from TrackPending is saved.
func (t *Tracker) MarkSaved(number int) {
	if index := t.unsettled.Len() - 1 - (t.trackedCount - number); index >= 0 {
		t.isSaved.Set(index, true)
	}
}

// HandleSaved completes, at the end of the batch, a requested barrier that waited for key.
func (t *Tracker) HandleSaved(key string) {
	if t.HasWaiters() && t.open.Len() > 0 && t.unsettled.Len() > 0 && t.unsettled.Front().key == key {
		t.clock.Loop.Defer(t.CompleteBarriers)
	}
}

// HasUnsettled reports whether a tracked record may be unsettled.
func (t *Tracker) HasUnsettled() bool { return t.unsettled.Len() > 0 }

func (t *Tracker) isSettled(index int) bool {
	if t.isSaved.At(index) {
		return true
	}
	pending := t.unsettled.At(index)
	held, _ := t.store.Get(pending.key)
	return len(held.Pending) == 0 || held.Saved.Version.Compare(pending.version) >= 0
}

// trimSettled removes the settled records at the front, and returns how many were ever removed.
func (t *Tracker) trimSettled() int {
	t.unsettled.SetBaseCap(min(t.unsettled.Cap(), maxKeptCapacity))
	t.isSaved.SetBaseCap(min(t.isSaved.Cap(), maxKeptCapacity))
	for t.unsettled.Len() > 0 && t.isSettled(0) {
		t.isSaved.PopFront()
		t.unsettled.PopFront()
	}
	return t.trackedCount - t.unsettled.Len()
}

// ScanOverdue passes to tryRecovery, from the oldest limit records, the key of each that has been unsettled
// for delay. If tryRecovery returns true, the record's delay starts again. A neighbor may know that a
// record is saved, so only one that is older than the last full pull, by half of delay, qualifies.
func (t *Tracker) ScanOverdue(now, delay time.Duration, limit int, tryRecovery func(key string) bool) {
	for index := range min(t.unsettled.Len(), limit) {
		pending := t.unsettled.At(index)
		if pending.arrival+delay > now && !pending.isRetried {
			return
		}
		if pending.arrival+delay <= now && pending.arrival+delay/2 <= t.lastFullPull && !t.isSettled(index) && tryRecovery(pending.key) {
			pending.arrival, pending.isRetried = now, true
			t.unsettled.Set(index, pending)
		}
	}
}
