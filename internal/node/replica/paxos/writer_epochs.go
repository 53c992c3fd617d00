package paxos

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Every node keeps the fence of every writer name: the lowest epoch that it accepts. A connection between
// neighbors starts with the whole table, unless both have the same, and carries each increase before any
// later reply, so a node that has fully pulled a neighbor also has its table.
//
// A name without an entry has the table's floor as its fence. So an entry below the floor can go once its name
// has ended, and no fence ever falls. journal/decisions/writer-names.md has the reasons.

const (
	// MaxWriterTableBytes limits a node's table of writer names, past which it refuses a new one. The table fits a neighbor's send queue.
	MaxWriterTableBytes = 16 << 20
	// writerEntryBytes is what an entry counts beside its name.
	writerEntryBytes  = 16
	writersPerMessage = 4096

	writerMetadataPrefix = "replica/writer/"
	writerFloorName      = "replica/writer-floor"
)

// writerTable is the copy in memory of the stored fences.
type writerTable struct {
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

// getFence returns zero for the empty name, under which voters propose.
func (t *writerTable) getFence(name string) uint64 {
	if fence, exists := t.fences[name]; exists || name == "" {
		return fence
	}
	return t.floor
}

func (t *writerTable) hasSpaceFor(name string) bool {
	return t.fences[name] != 0 || t.byteCount < MaxWriterTableBytes
}

// setFence adds or changes the entry of name, or removes it if fence is zero.
func (t *writerTable) setFence(name string, fence uint64) {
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
func (t *writerTable) listFences(maxFence uint64) (fences []record.Writer) {
	for name, fence := range t.fences {
		if fence <= maxFence {
			fences = append(fences, record.Writer{Name: name, Epoch: fence})
		}
	}
	slices.SortFunc(fences, func(a, b record.Writer) int { return strings.Compare(a.Name, b.Name) })
	return fences
}

// GetWriterDigest returns the digest of the table of writer epochs, for a wire.PeerHello.
func (v *Voter) GetWriterDigest() uint64 { return v.writers.digest + v.writers.floor }

// GetWriterFence returns the lowest epoch of name that this node accepts, or zero if it has no entry for name.
func (v *Voter) GetWriterFence(name string) uint64 { return v.writers.fences[name] }

// HasForgottenWriters reports whether a name without an entry may have had one.
func (v *Voter) HasForgottenWriters() bool { return v.writers.floor != 0 }

func (v *Voter) listStoredFences() []record.Writer {
	var fences []record.Writer
	v.store.ScanMetadata(writerMetadataPrefix, func(name string, value []byte) bool {
		fences = append(fences, record.Writer{Name: name[len(writerMetadataPrefix):], Epoch: binary.BigEndian.Uint64(value)})
		return true
	})
	return fences
}

func (v *Voter) loadWriterEpochs() {
	v.writers = writerTable{fences: map[string]uint64{}, byEpoch: record.NewWritersByEpoch()}
	if stored := v.store.GetMetadata(writerFloorName); stored != nil {
		v.writers.floor = binary.BigEndian.Uint64(stored)
	}
	for _, fence := range v.listStoredFences() {
		v.writers.setFence(fence.Name, fence.Epoch)
	}
}

func (v *Voter) storeFence(name string, fence uint64) {
	if v.writers.fences[name] != fence {
		v.writers.setFence(name, fence)
		v.store.PutMetadata(writerMetadataPrefix+name, binary.BigEndian.AppendUint64(nil, fence))
	}
}

func (v *Voter) sendWriterEpochs(neighbor *peer.Peer) {
	if neighbor.Link.Hello.WriterDigest != v.GetWriterDigest() {
		for writers := range slices.Chunk(v.sendWriterFloor(neighbor.Link, v.listStoredFences()), writersPerMessage) {
			neighbor.Link.Send(&wire.WriterEpochs{Writers: writers})
		}
	}
}

// sendWriterFloor sends the floor, if there is one, with those of fences that are not above it. It returns the others.
func (v *Voter) sendWriterFloor(link *peer.Link, fences []record.Writer) (unsent []record.Writer) {
	if v.writers.floor == 0 {
		return fences
	}
	message := &wire.WriterFloor{}
	for _, fence := range fences {
		if fence.Epoch > v.writers.floor {
			unsent = append(unsent, fence)
		} else if message.Kept = append(message.Kept, fence); len(message.Kept) == writersPerMessage {
			link.Send(message)
			message = &wire.WriterFloor{}
		}
	}
	message.Floor = v.writers.floor
	link.Send(message)
	return unsent
}

// RaiseWriterEpochs stores the epochs of writers that are higher than their names' fences, and tells the neighbors.
func (v *Voter) RaiseWriterEpochs(writers ...record.Writer) {
	var raised []record.Writer
	for _, writer := range writers {
		if writer.Epoch > v.writers.getFence(writer.Name) {
			v.storeFence(writer.Name, writer.Epoch)
			raised = append(raised, writer)
		}
	}
	for writers := range slices.Chunk(raised, writersPerMessage) {
		v.node.Peers.Broadcast(&wire.WriterEpochs{Writers: writers})
	}
}

// HandleWriterFloor applies the floor of a neighbor, once all of its parts have arrived.
func (v *Voter) HandleWriterFloor(neighbor *peer.Peer, message *wire.WriterFloor) {
	link := neighbor.Link
	if len(message.Dropped) > 0 {
		v.dropFences(message.Floor, message.Dropped)
	} else if link.KeptWriters = append(link.KeptWriters, message.Kept...); message.Floor != 0 {
		kept := link.KeptWriters
		link.KeptWriters = nil
		v.mergeWriterFloor(message.Floor, kept)
	} else if len(link.KeptWriters) > 2*MaxWriterTableBytes/writerEntryBytes {
		v.node.Peers.Disconnect(neighbor)
	}
}

// mergeWriterFloor raises the fence of each name in kept to its epoch there, and that of every other name to floor. It tells the neighbors.
func (v *Voter) mergeWriterFloor(floor uint64, kept []record.Writer) {
	hasChanged := floor > v.writers.floor
	if hasChanged {
		// The entries that stay precede the floor in the log, and the floor precedes the removals.
		for _, fence := range kept {
			v.storeFence(fence.Name, max(fence.Epoch, v.writers.getFence(fence.Name)))
		}
		v.storeFloor(floor)
	}
	v.RaiseWriterEpochs(kept...)
	isKept := make(map[string]bool, len(kept))
	for _, fence := range kept {
		isKept[fence.Name] = true
	}
	var remaining []record.Writer
	for _, fence := range v.writers.listFences(floor) {
		switch {
		case isKept[fence.Name]:
			remaining = append(remaining, fence)
		case floor < v.writers.floor:
			v.RaiseWriterEpochs(record.Writer{Name: fence.Name, Epoch: floor})
		default:
			hasChanged = true
			v.deleteFence(fence.Name)
		}
	}
	for _, neighbor := range v.node.Peers.List() {
		if hasChanged && neighbor.IsOpen() {
			v.sendWriterFloor(neighbor.Link, remaining)
		}
	}
}

func (v *Voter) storeFloor(floor uint64) {
	v.writers.floor = floor
	v.store.PutMetadata(writerFloorName, binary.BigEndian.AppendUint64(nil, floor))
}

func (v *Voter) deleteFence(name string) {
	v.writers.setFence(name, 0)
	v.store.DeleteMetadata(writerMetadataPrefix + name)
}

// dropFences raises the floor, removes the entries of dropped that it covers, and tells the neighbors. Unlike mergeWriterFloor, it does not
// visit the open names below the floor, of which there may be 200,000. Their entries precede the floor in the log and on each link.
func (v *Voter) dropFences(floor uint64, dropped []record.Writer) {
	hasChanged := floor > v.writers.floor
	if hasChanged {
		v.storeFloor(floor)
	}
	for _, fence := range dropped {
		if held := v.writers.fences[fence.Name]; held != 0 && held <= floor {
			hasChanged = true
			v.deleteFence(fence.Name)
		}
	}
	for _, neighbor := range v.node.Peers.List() {
		switch {
		case !hasChanged || !neighbor.IsOpen():
		case neighbor.Link.GetFormatVersion() >= wire.FormatVersion5:
			neighbor.Link.Send(&wire.WriterFloor{Floor: floor, Dropped: dropped})
		default:
			v.sendWriterFloor(neighbor.Link, v.listStoredFences())
		}
	}
}
