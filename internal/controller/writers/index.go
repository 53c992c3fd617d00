package writers

import (
	"cmp"

	"github.com/tidwall/btree"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// writerIndex is derived from Table.Writers, so that no request and no entry visits every name.
type writerIndex struct {
	changes ChangeLog
	// evictable has the names that satisfy Entry.isEvictable, in the order of their eviction. evictableBytes is their part of Table.WriterBytes.
	evictable      *btree.BTreeG[evictionKey]
	evictableBytes int
	retiredNames   btree.Set[string]
	// open has the epochs of the open and retired names.
	open *btree.BTreeG[record.Writer]
	// recentOpenCounts counts the elements of Table.RecentOpens with each OpenID.
	recentOpenCounts map[uint64]int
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

func (x *writerIndex) addEntry(name string, added Entry) {
	if added.IsRetired {
		x.retiredNames.Insert(name)
	}
	if added.State == wire.WriterAlive {
		x.open.Set(record.Writer{Name: name, Epoch: added.Epoch})
	}
	if added.isEvictable() {
		x.evictable.Set(evictionKey{added.isKeptLonger(), added.Epoch, name})
		x.evictableBytes += GetEntryBytes(name)
	}
}

func (x *writerIndex) removeEntry(name string, removed Entry) {
	if removed.IsRetired {
		x.retiredNames.Delete(name)
	}
	x.open.Delete(record.Writer{Name: name, Epoch: removed.Epoch})
	if removed.isEvictable() {
		x.evictable.Delete(evictionKey{removed.isKeptLonger(), removed.Epoch, name})
		x.evictableBytes -= GetEntryBytes(name)
	}
}

// getWriterIndex builds the index at its first use, which takes about a microsecond for each name. It numbers
// the entries that have no ChangeNumber, in the same way at every replica.
func (t *Table) getWriterIndex() *writerIndex {
	if t.writerIndex != nil {
		return t.writerIndex
	}
	t.writerIndex = &writerIndex{evictable: btree.NewBTreeGOptions(evictionKey.isBefore, btree.Options{NoLocks: true}), open: record.NewWritersByEpoch()}
	t.writerIndex.recentOpenCounts = map[uint64]int{}
	for _, open := range t.RecentOpens {
		t.writerIndex.recentOpenCounts[open.OpenID]++
	}
	for name, current := range t.Writers.All() {
		if current.ChangeNumber == 0 {
			t.WriterChangeCount++
			current.ChangeNumber = t.WriterChangeCount
			t.Writers.Set(name, current)
		}
		t.writerIndex.changes.PutEvent(0, current.ChangeNumber, current.Describe(name))
		t.writerIndex.addEntry(name, current)
	}
	return t.writerIndex
}

// BuildIndex does the work of the first use now, so that the caller can keep it off the event loop.
func (t *Table) BuildIndex() { t.getWriterIndex() }

// resetChangeNumbers discards the numbers that a replica has assigned under an earlier format version, since they differ between replicas.
func (t *Table) resetChangeNumbers() {
	for name, current := range t.Writers.All() {
		current.ChangeNumber = 0
		t.Writers.Set(name, current)
	}
	t.WriterChangeCount, t.writerIndex = 0, nil
}

// setWriter stores the entry of name. A new name needs reserveWriterEntry first.
func (t *Table) setWriter(name string, next Entry) {
	index := t.getWriterIndex()
	previous := t.Writers.Get(name)
	if next.ChangeNumber = previous.ChangeNumber; next.Describe(name) != previous.Describe(name) {
		t.WriterChangeCount++
		next.ChangeNumber = t.WriterChangeCount
		index.changes.PutEvent(previous.ChangeNumber, next.ChangeNumber, next.Describe(name))
	}
	index.removeEntry(name, previous)
	index.addEntry(name, next)
	t.Writers.Set(name, next)
}

func (t *Table) evictWriter(name string) {
	index := t.getWriterIndex()
	index.changes.RemoveEvent(t.Writers.Get(name).ChangeNumber)
	index.removeEntry(name, t.Writers.Get(name))
	t.Writers.Delete(name)
	t.WriterBytes -= GetEntryBytes(name)
}

// Describe returns what watches report.
func (e Entry) Describe(name string) wire.WriterEvent {
	isFullyFenced := !e.isOpen() && (e.UnfencedEpoch == 0 || e.Epoch < e.UnfencedEpoch)
	return wire.WriterEvent{Name: name, Epoch: e.Epoch, IsAlive: !isFullyFenced, State: e.getReportedState()}
}
