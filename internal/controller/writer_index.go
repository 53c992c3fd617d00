package controller

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// writerIndex is derived from state.Writers, so that no request and no entry visits every name.
type writerIndex struct {
	changes writers.ChangeLog
	// evictable has the names that satisfy writerEntry.isEvictable, in the order of their eviction. evictableBytes is their part of state.WriterBytes.
	evictable      *btree.BTreeG[evictionKey]
	evictableBytes int
}

type evictionKey struct {
	isKeptLonger bool
	epoch        uint64
	name         string
}

func (k evictionKey) isBefore(other evictionKey) bool {
	if k.isKeptLonger != other.isKeptLonger {
		return other.isKeptLonger
	}
	return cmp.Or(cmp.Compare(k.epoch, other.epoch), cmp.Compare(k.name, other.name)) < 0
}

func (x *writerIndex) addEvictable(name string, added writerEntry) {
	if added.isEvictable() {
		x.evictable.Set(evictionKey{added.isKeptLonger(), added.Epoch, name})
		x.evictableBytes += getWriterEntryBytes(name)
	}
}

func (x *writerIndex) removeEvictable(name string, removed writerEntry) {
	if removed.isEvictable() {
		x.evictable.Delete(evictionKey{removed.isKeptLonger(), removed.Epoch, name})
		x.evictableBytes -= getWriterEntryBytes(name)
	}
}

// getWriterIndex builds the index at its first use, which takes about a microsecond for each name. It numbers
// the entries that have no ChangeNumber, in the same way at every replica.
func (s *state) getWriterIndex() *writerIndex {
	if s.writerIndex != nil {
		return s.writerIndex
	}
	s.writerIndex = &writerIndex{evictable: btree.NewBTreeGOptions(evictionKey.isBefore, btree.Options{NoLocks: true})}
	for _, name := range slices.Sorted(maps.Keys(s.Writers)) {
		current := s.Writers[name]
		if current.ChangeNumber == 0 {
			s.WriterChangeCount++
			current.ChangeNumber = s.WriterChangeCount
			s.Writers[name] = current
		}
		s.writerIndex.changes.PutEvent(0, current.ChangeNumber, current.describe(name))
		s.writerIndex.addEvictable(name, current)
	}
	return s.writerIndex
}

// resetChangeNumbers discards the numbers that a replica has assigned under an earlier format version, since they differ between replicas.
func (s *state) resetChangeNumbers() {
	for name, current := range s.Writers {
		current.ChangeNumber = 0
		s.Writers[name] = current
	}
	s.WriterChangeCount, s.writerIndex = 0, nil
}

// setWriter stores the entry of name. A new name needs reserveWriterEntry first.
func (s *state) setWriter(name string, next writerEntry) {
	index := s.getWriterIndex()
	previous := s.Writers[name]
	if next.ChangeNumber = previous.ChangeNumber; next.describe(name) != previous.describe(name) {
		s.WriterChangeCount++
		next.ChangeNumber = s.WriterChangeCount
		index.changes.PutEvent(previous.ChangeNumber, next.ChangeNumber, next.describe(name))
	}
	index.removeEvictable(name, previous)
	index.addEvictable(name, next)
	s.Writers[name] = next
}

func (s *state) evictWriter(name string) {
	index := s.getWriterIndex()
	index.changes.RemoveEvent(s.Writers[name].ChangeNumber)
	index.removeEvictable(name, s.Writers[name])
	delete(s.Writers, name)
	s.WriterBytes -= getWriterEntryBytes(name)
}

// describe returns what watches report.
func (e writerEntry) describe(name string) wire.WriterEvent {
	isFullyFenced := !e.isOpen() && (e.UnfencedEpoch == 0 || e.Epoch < e.UnfencedEpoch)
	return wire.WriterEvent{Name: name, Epoch: e.Epoch, IsAlive: !isFullyFenced, State: e.getReportedState()}
}
