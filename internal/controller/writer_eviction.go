package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxWriterBytes limits the sum of getWriterEntryBytes over the writer table, which is part of each snapshot.
	maxWriterBytes           = 4 << 20
	writerEntryOverheadBytes = 52
	// writerWarningPercent is the share of maxWriterBytes that cannot be evicted at which status warns.
	writerWarningPercent = 75
	// epochsPerForgetting separates two passes over the table of the nodes. A pass drops more names than that.
	epochsPerForgetting = 1024
)

func getWriterEntryBytes(name string) int { return len(encodeJSON(name)) + writerEntryOverheadBytes }

// reserveWriterEntry counts a new name against maxWriterBytes, and reports whether the table can hold its entry.
func (s *state) reserveWriterEntry(name string, added writerEntry) bool {
	if _, exists := s.Writers[name]; exists {
		return true
	}
	entryBytes := getWriterEntryBytes(name)
	isFull := func() bool { return s.WriterBytes+entryBytes > maxWriterBytes }
	if s.FormatVersion < wire.FormatVersion3 {
		// Replicas of format version 2 evict once, also open names, and never refuse a name that they could evict.
		isEvictable := func(e writerEntry) bool { return !e.IsRetired && e.LeaseMilliseconds == 0 }
		if isFull() {
			s.evictOlderHalf(isEvictable)
		}
		if isFull() && !isEvictable(added) {
			return false
		}
	}
	// A lapsed name may yet be adopted, and the nodes' tables do not hold a ResumableEpoch. One with a RetryID is likely to be reopened with a condition.
	isPreferred := func(e writerEntry) bool {
		return e.isEvictable() && e.State != wire.WriterLeaseLapsed && e.ResumableEpoch == 0 && e.RetryID == 0
	}
	for s.FormatVersion >= wire.FormatVersion3 && isFull() {
		if !s.evictOlderHalf(isPreferred) && !s.evictOlderHalf(writerEntry.isEvictable) {
			return false
		}
	}
	s.WriterBytes += entryBytes
	return true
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
		delete(s.Writers, evicted.Name)
		s.WriterBytes -= getWriterEntryBytes(evicted.Name)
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

func (s *state) listOpenWriters() (open []record.Writer) {
	for _, name := range slices.Sorted(maps.Keys(s.Writers)) {
		if current := s.Writers[name]; current.State == wire.WriterAlive {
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
	if 100*s.WriterBytes < writerWarningPercent*maxWriterBytes {
		return nil
	}
	nameCount, byteCount := 0, 0
	for name, current := range s.Writers {
		if !current.isEvictable() {
			nameCount, byteCount = nameCount+1, byteCount+len(name)+len(`""`)+writerEntryOverheadBytes
		}
	}
	if percent := (100*byteCount + maxWriterBytes/2) / maxWriterBytes; percent >= writerWarningPercent {
		return []string{fmt.Sprintf("%d open or retired writer names fill %d%% of the controller's table, which refuses new names when full: "+
			"close those of crashed processes with ringkv writer close", nameCount, percent)}
	}
	return nil
}
