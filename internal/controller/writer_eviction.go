package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxWriterBytes limits the sum of getWriterEntryBytes over the writer table, which is part of each snapshot.
	maxWriterBytes = 16 << 20
	// maxFormat4WriterBytes is the limit before format version 5.
	maxFormat4WriterBytes    = 4 << 20
	writerEntryOverheadBytes = 52
	// writerWarningPercent is the share of maxWriterBytes that cannot be evicted at which status warns.
	writerWarningPercent = 75
	// writerPressurePercent is the share at which the leader closes silent writers that have no lease.
	writerPressurePercent = 90
	// epochsPerForgetting separates two passes over the table of the nodes. A pass drops more names than that.
	epochsPerForgetting = 1024
)

func getWriterEntryBytes(name string) int { return len(encodeJSON(name)) + writerEntryOverheadBytes }

func (s *state) getMaxWriterBytes() int {
	if s.FormatVersion < wire.FormatVersion5 {
		return maxFormat4WriterBytes
	}
	return maxWriterBytes
}

// getPinnedPercent returns the share of the table's limit that cannot be evicted.
func (s *state) getPinnedPercent() int {
	limit := s.getMaxWriterBytes()
	return (100*(s.WriterBytes-s.getWriterIndex().evictableBytes) + limit/2) / limit
}

// reserveWriterEntry counts a new name against maxWriterBytes, and reports whether the table can hold its entry.
func (s *state) reserveWriterEntry(name string, added writerEntry) bool {
	if _, exists := s.Writers[name]; exists {
		return true
	}
	entryBytes := getWriterEntryBytes(name)
	if s.FormatVersion < wire.FormatVersion5 {
		if !s.evictInHalves(entryBytes, added) {
			return false
		}
	} else if index := s.getWriterIndex(); s.WriterBytes-index.evictableBytes+entryBytes > maxWriterBytes {
		return false
	}
	for s.WriterBytes+entryBytes > maxWriterBytes {
		first, _ := s.getWriterIndex().evictable.Min()
		s.evictWriter(first.name)
	}
	s.WriterBytes += entryBytes
	return true
}

// evictInHalves makes room for entryBytes as the replicas of earlier format versions do, and reports whether the table can hold added.
func (s *state) evictInHalves(entryBytes int, added writerEntry) bool {
	isFull := func() bool { return s.WriterBytes+entryBytes > maxFormat4WriterBytes }
	if s.FormatVersion < wire.FormatVersion3 {
		// Replicas of format version 2 evict once, also open names, and never refuse a name that they could evict.
		isEvictable := func(e writerEntry) bool { return !e.IsRetired && e.LeaseMilliseconds == 0 }
		if isFull() {
			s.evictOlderHalf(isEvictable)
		}
		return !isFull() || isEvictable(added)
	}
	for isFull() {
		if !s.evictOlderHalf(func(e writerEntry) bool { return e.isEvictable() && !e.isKeptLonger() }) && !s.evictOlderHalf(writerEntry.isEvictable) {
			return false
		}
	}
	return true
}

// isKeptLonger reports whether the name is evicted only after all others. A lapsed name may yet be adopted, and the
// nodes' tables do not hold a ResumableEpoch. One with a RetryID is likely to be reopened with a condition.
func (e writerEntry) isKeptLonger() bool {
	return e.State == wire.WriterLeaseLapsed || e.ResumableEpoch != 0 || e.RetryID != 0
}

// isEvictable reports whether the name has ended, and a quorum of every range holds its fence.
func (e writerEntry) isEvictable() bool { return e.State != wire.WriterAlive && e.UnfencedEpoch == 0 }

// evictOlderHalf removes half of the entries that isCandidate accepts, and reports whether there was one.
func (s *state) evictOlderHalf(isCandidate func(writerEntry) bool) bool {
	var candidates []storedWriter
	for name, current := range s.Writers {
		if isCandidate(current) {
			candidates = append(candidates, storedWriter{Name: name, Epoch: current.Epoch})
		}
	}
	slices.SortFunc(candidates, func(a, b storedWriter) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Name, b.Name)) })
	for _, evicted := range candidates[:(len(candidates)+1)/2] {
		s.evictWriter(evicted.Name)
	}
	return len(candidates) > 0
}

// isForgettable reports whether fence, from a node's table, is that of a name that has ended and was evicted.
func (s *state) isForgettable(fence record.Writer) bool {
	_, exists := s.Writers[fence.Name]
	return !exists && fence.Epoch > s.LastUntrackedEpoch && s.hasEnded(storedWriter(fence))
}

// mayHaveOpened reports whether name may have had an epoch, although the table may lack it.
func (l *leader) mayHaveOpened(name string) bool {
	fence, _ := l.config.Host.GetWriterFence(name)
	// Nodes forget a name only once their tables have held more names than the controller's.
	return fence != 0 || l.config.Host.HasForgottenWriters()
}

// listOpenWriters returns the open and retired names, in any order.
func (s *state) listOpenWriters() (open []record.Writer) {
	for name, current := range s.Writers {
		if current.State == wire.WriterAlive {
			open = append(open, record.Writer{Name: name, Epoch: current.Epoch})
		}
	}
	return open
}

// forgetEndedNames needs no commit. It concerns only epochs that this replica has applied, and a deposed leader knows of fewer ends.
func (t *fenceTracker) forgetEndedNames() {
	l, applied := t.leader, t.leader.replica.state
	if applied.FormatVersion < wire.FormatVersion3 || applied.LastWriterEpoch < t.nextForgettingEpoch {
		return
	}
	if l.checkNodeFences() && l.config.Host.ForgetWriters(applied.isForgettable, applied.listOpenWriters) {
		t.nextForgettingEpoch = applied.LastWriterEpoch + epochsPerForgetting
	}
}

// listWriterWarnings warns before the table of names or that of adoptions is full.
func (s *state) listWriterWarnings() []string {
	return append(s.listNameWarnings(), s.listAdoptionWarnings()...)
}

func (s *state) listNameWarnings() []string {
	if percent := s.getPinnedPercent(); percent >= writerWarningPercent {
		return []string{fmt.Sprintf("%d open or retired writer names fill %d%% of the controller's table, which refuses new names when full: "+
			"close those of crashed processes with ringkv writer close", len(s.Writers)-s.getWriterIndex().evictable.Len(), percent)}
	}
	return nil
}
