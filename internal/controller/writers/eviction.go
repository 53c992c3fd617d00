package writers

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// MaxTableBytes limits the sum of GetEntryBytes over the writer table, which is part of each snapshot.
	MaxTableBytes = 16 << 20
	// maxFormat4WriterBytes is the limit before format version 5.
	maxFormat4WriterBytes    = 4 << 20
	writerEntryOverheadBytes = 52
	// writerWarningPercent is the share of MaxTableBytes that cannot be evicted at which status warns.
	writerWarningPercent = 75
	// writerPressurePercent is the share at which the leader closes silent writers that have no lease.
	writerPressurePercent = 90
	// epochsPerForgetting separates two passes over the table of the nodes. A pass drops more names than that.
	epochsPerForgetting = 1024
)

// GetEntryBytes returns what name counts against MaxTableBytes.
func GetEntryBytes(name string) int { return countJSONBytes(name) + writerEntryOverheadBytes }

func (t *Table) getMaxWriterBytes() int {
	if t.formatVersion < wire.FormatVersion5 {
		return maxFormat4WriterBytes
	}
	return MaxTableBytes
}

// GetPinnedPercent returns the share of the table's limit that cannot be evicted.
func (t *Table) GetPinnedPercent() int {
	limit := t.getMaxWriterBytes()
	return (100*(t.WriterBytes-t.getWriterIndex().evictableBytes) + limit/2) / limit
}

// reserveWriterEntry counts a new name against MaxTableBytes, and reports whether the table can hold its entry.
func (t *Table) reserveWriterEntry(name string, added Entry) bool {
	if _, exists := t.Writers.Find(name); exists {
		return true
	}
	entryBytes := GetEntryBytes(name)
	if t.formatVersion < wire.FormatVersion5 {
		if !t.evictInHalves(entryBytes, added) {
			return false
		}
	} else if index := t.getWriterIndex(); t.WriterBytes-index.evictableBytes+entryBytes > MaxTableBytes {
		return false
	}
	for t.WriterBytes+entryBytes > MaxTableBytes {
		first, _ := t.getWriterIndex().evictable.Min()
		t.evictWriter(first.name)
	}
	t.WriterBytes += entryBytes
	return true
}

// evictInHalves makes room for entryBytes as the replicas of earlier format versions do, and reports whether the table can hold added.
func (t *Table) evictInHalves(entryBytes int, added Entry) bool {
	isFull := func() bool { return t.WriterBytes+entryBytes > maxFormat4WriterBytes }
	if t.formatVersion < wire.FormatVersion3 {
		// Replicas of format version 2 evict once, also open names, and never refuse a name that they could evict.
		isEvictable := func(e Entry) bool { return !e.IsRetired && e.LeaseMilliseconds == 0 }
		if isFull() {
			t.evictOlderHalf(isEvictable)
		}
		return !isFull() || isEvictable(added)
	}
	for isFull() {
		if !t.evictOlderHalf(func(e Entry) bool { return e.isEvictable() && !e.isKeptLonger() }) && !t.evictOlderHalf(Entry.isEvictable) {
			return false
		}
	}
	return true
}

// isKeptLonger reports whether the name is evicted only after all others. A lapsed name may yet be adopted, and the
// nodes' tables do not hold a ResumableEpoch. One with a RetryID is likely to be reopened with a condition.
func (e Entry) isKeptLonger() bool {
	return e.State == wire.WriterLeaseLapsed || e.ResumableEpoch != 0 || e.RetryID != 0
}

// isEvictable reports whether the name has ended, and a quorum of every range holds its fence.
func (e Entry) isEvictable() bool { return e.State != wire.WriterAlive && e.UnfencedEpoch == 0 }

// evictOlderHalf removes half of the entries that isCandidate accepts, and reports whether there was one.
func (t *Table) evictOlderHalf(isCandidate func(Entry) bool) bool {
	var candidates []Identity
	for name, current := range t.Writers.All() {
		if isCandidate(current) {
			candidates = append(candidates, Identity{Name: name, Epoch: current.Epoch})
		}
	}
	slices.SortFunc(candidates, func(a, b Identity) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Name, b.Name)) })
	for _, evicted := range candidates[:(len(candidates)+1)/2] {
		t.evictWriter(evicted.Name)
	}
	return len(candidates) > 0
}

// isForgettable reports whether fence, from a node's table, belongs to a name that has ended and was evicted.
func (t *Table) isForgettable(fence record.Writer) bool {
	_, exists := t.Writers.Find(fence.Name)
	return !exists && fence.Epoch > t.LastUntrackedEpoch && t.HasEnded(Identity(fence))
}

// mayHaveOpened reports whether name may have had an epoch, although the table may lack it.
func (r *Registry) mayHaveOpened(name string) bool {
	fence, _ := r.Host.GetWriterFence(name)
	// Nodes forget a name only once their tables have held more names than the controller's.
	return fence != 0 || r.Host.HasForgottenWriters()
}

// listOpenWriters returns the open and retired names whose epochs are from firstEpoch to lastEpoch, in that order.
func (t *Table) listOpenWriters(firstEpoch, lastEpoch uint64) (open []record.Writer) {
	t.getWriterIndex().open.Ascend(record.Writer{Epoch: firstEpoch}, func(next record.Writer) bool {
		if next.Epoch <= lastEpoch {
			open = append(open, next)
		}
		return next.Epoch <= lastEpoch
	})
	return open
}

// forgetEndedNames needs no commit. It concerns only epochs that this replica has applied, and a deposed leader knows of fewer ends.
func (t *fenceTracker) forgetEndedNames() {
	r, applied := t.registry, t.registry.Table
	if applied.formatVersion < wire.FormatVersion3 || applied.LastWriterEpoch < t.nextForgettingEpoch {
		return
	}
	if r.checkNodeFences() && r.Host.ForgetWriters(applied.LastWriterEpoch, applied.isForgettable, applied.listOpenWriters) {
		t.nextForgettingEpoch = applied.LastWriterEpoch + epochsPerForgetting
	}
}

// ListWarnings warns before the table of names or the table of adoptions is full.
func (t *Table) ListWarnings() []string {
	return append(t.listNameWarnings(), t.listAdoptionWarnings()...)
}

func (t *Table) listNameWarnings() []string {
	if percent := t.GetPinnedPercent(); percent >= writerWarningPercent {
		return []string{fmt.Sprintf("%d open or retired writer names fill %d%% of the controller's table, which refuses new names when full: "+
			"close the names of crashed processes with ringkv writer close", t.Writers.Len()-t.getWriterIndex().evictable.Len(), percent)}
	}
	return nil
}
