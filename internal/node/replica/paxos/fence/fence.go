// Package fence holds the fence of every writer name: the lowest epoch that this node accepts. A connection between
// neighbors starts with the whole table, unless both have the same, and carries each increase before any
// later reply, so a node that has fully pulled a neighbor also has its table.
//
// A name without an entry has the table's floor as its fence. So an entry below the floor can go once its name has ended, and no fence ever falls.
// For example, the entry of zone-1 with the fence 12 goes under a floor of 40, and epoch 11 stays refused. journal/decisions/writer-names.md has the reasons.
package fence

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// MaxWriterTableBytes limits a node's table of writer names, past which it refuses a new one. The table fits a neighbor's send queue.
	MaxWriterTableBytes = 16 << 20
	// writerEntryBytes is what an entry counts beside its name.
	writerEntryBytes  = 16
	writersPerMessage = 4096

	writerMetadataPrefix = "replica/writer/"
	writerFloorName      = "replica/writer-floor"
)

// Config holds a Table's environment and tuning. See replica.Config.
type Config struct {
	Node *role.Node
	// IsFullyFenced is replica.Host.IsFullyFenced.
	IsFullyFenced func(owner record.Writer, isFenced bool) bool
	BatchKeyCount int
}

// Table is the stored fences, with a copy in memory.
type Table struct {
	config Config
	node   *role.Node
	loop   eventloop.Loop
	store  *storage.Store

	fences map[string]uint64
	// byEpoch has the same entries.
	byEpoch    *btree.BTreeG[record.Writer]
	forgetting forgettingPass
	floor      uint64
	byteCount  int
	// digest is equal for equal fences, which then need not be sent.
	digest uint64
	// search is the running call of FindAdoptedRecords, or nil.
	search *adoptedRecordSearch
}

// Load returns the table in the store of config.Node.
func Load(config Config) *Table {
	node := config.Node
	t := &Table{config: config, node: node, loop: node.Loop, store: node.Store, fences: map[string]uint64{}, byEpoch: record.NewWritersByEpoch()}
	if stored := t.store.GetMetadata(writerFloorName); stored != nil {
		t.floor = binary.BigEndian.Uint64(stored)
	}
	for _, fence := range t.listStoredFences() {
		t.setFence(fence.Name, fence.Epoch)
	}
	return t
}

// GetFence returns the lowest epoch of name that this node accepts. It is zero for the empty name, under which voters propose.
func (t *Table) GetFence(name string) uint64 {
	if fence, exists := t.fences[name]; exists || name == "" {
		return fence
	}
	return t.floor
}

// GetEntry returns the fence of name, or zero if the table has no entry for name.
func (t *Table) GetEntry(name string) uint64 { return t.fences[name] }

// HasForgottenWriters reports whether a name without an entry may have had one.
func (t *Table) HasForgottenWriters() bool { return t.floor != 0 }

// IsFullyFenced reports whether the ephemeral keys of owner are due: no range can save its writes any more.
func (t *Table) IsFullyFenced(owner record.Writer) bool {
	return t.config.IsFullyFenced(owner, owner.Epoch < t.GetFence(owner.Name))
}

// AdmitWriter records the epoch of writer, and returns StatusOK unless it is fenced, invalid or one name too many.
// For example, a request of zone-1 in epoch 8 raises its fence to 8, after which epoch 7 gets StatusFenced.
func (t *Table) AdmitWriter(writer record.Writer) wire.Status {
	switch known := t.GetFence(writer.Name); {
	case writer.Name == "" || writer.Epoch == 0:
		return wire.StatusInvalid
	case writer.Epoch < known, t.node.Ring != nil && writer.Epoch < t.node.Ring.Recovery.FirstWriterEpoch:
		return wire.StatusFenced
	case !t.hasSpaceFor(writer.Name):
		return wire.StatusNoSpace
	case writer.Epoch > known:
		t.RaiseWriterEpochs(writer)
	}
	return wire.StatusOK
}

// FenceWriters stores fences that the controller has decided. A full table skips a new name, all of whose epochs it refuses.
func (t *Table) FenceWriters(fences []record.Writer) {
	t.RaiseWriterEpochs(slices.DeleteFunc(slices.Clone(fences), func(fence record.Writer) bool { return !t.hasSpaceFor(fence.Name) })...)
}

// RaiseWriterEpochs stores the epochs of writers that are higher than their names' fences, and tells the neighbors.
func (t *Table) RaiseWriterEpochs(writers ...record.Writer) {
	var raised []record.Writer
	for _, writer := range writers {
		if writer.Epoch > t.GetFence(writer.Name) {
			t.storeFence(writer.Name, writer.Epoch)
			raised = append(raised, writer)
		}
	}
	for writers := range slices.Chunk(raised, writersPerMessage) {
		t.node.Peers.Broadcast(&wire.WriterEpochs{Writers: writers})
	}
}

func (t *Table) hasSpaceFor(name string) bool {
	return t.fences[name] != 0 || t.byteCount < MaxWriterTableBytes
}

// setFence adds or changes the entry of name, or removes it if fence is zero.
func (t *Table) setFence(name string, fence uint64) {
	if previous := t.fences[name]; previous != 0 {
		t.byteCount, t.digest = t.byteCount-len(name)-writerEntryBytes, t.digest-xxh3.HashStringSeed(name, previous)
		t.byEpoch.Delete(record.Writer{Name: name, Epoch: previous})
	}
	if fence == 0 {
		delete(t.fences, name)
		return
	}
	t.byEpoch.Set(record.Writer{Name: name, Epoch: fence})
	t.fences[name], t.byteCount, t.digest = fence, t.byteCount+len(name)+writerEntryBytes, t.digest+xxh3.HashStringSeed(name, fence)
}

// listFences returns the entries up to maxFence, ordered by name.
func (t *Table) listFences(maxFence uint64) (fences []record.Writer) {
	for name, fence := range t.fences {
		if fence <= maxFence {
			fences = append(fences, record.Writer{Name: name, Epoch: fence})
		}
	}
	slices.SortFunc(fences, func(a, b record.Writer) int { return strings.Compare(a.Name, b.Name) })
	return fences
}

func (t *Table) listStoredFences() []record.Writer {
	var fences []record.Writer
	t.store.ScanMetadata(writerMetadataPrefix, func(name string, value []byte) bool {
		fences = append(fences, record.Writer{Name: name[len(writerMetadataPrefix):], Epoch: binary.BigEndian.Uint64(value)})
		return true
	})
	return fences
}

func (t *Table) storeFence(name string, fence uint64) {
	invariant.Check(fence >= t.GetFence(name), "the fence of %q falls to %d", name, fence)
	if t.fences[name] != fence {
		t.setFence(name, fence)
		t.store.PutMetadata(writerMetadataPrefix+name, binary.BigEndian.AppendUint64(nil, fence))
	}
}

func (t *Table) storeFloor(floor uint64) {
	invariant.Check(floor > t.floor, "the floor changes from %d to %d", t.floor, floor)
	t.floor = floor
	t.store.PutMetadata(writerFloorName, binary.BigEndian.AppendUint64(nil, floor))
}

func (t *Table) deleteFence(name string) {
	invariant.Check(t.fences[name] <= t.floor, "the fence %d of %q is dropped under the floor %d", t.fences[name], name, t.floor)
	t.setFence(name, 0)
	t.store.DeleteMetadata(writerMetadataPrefix + name)
}
