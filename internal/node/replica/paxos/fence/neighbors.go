package fence

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// GetDigest returns the digest of the table, for a wire.PeerHello.
func (t *Table) GetDigest() uint64 { return t.digest + t.floor }

// SendTable sends the table on the new link of neighbor, unless its hello has the same digest.
func (t *Table) SendTable(neighbor *peer.Peer) {
	if neighbor.Link.Hello.WriterDigest != t.GetDigest() {
		for writers := range slices.Chunk(t.sendWriterFloor(neighbor.Link, t.listStoredFences()), writersPerMessage) {
			neighbor.Link.Send(&wire.WriterEpochs{Writers: writers})
		}
	}
}

// sendWriterFloor sends the floor, if there is one, with the elements of fences that are not above it. It returns the others.
func (t *Table) sendWriterFloor(link *peer.Link, fences []record.Writer) (unsent []record.Writer) {
	if t.floor == 0 {
		return fences
	}
	message := &wire.WriterFloor{}
	for _, fence := range fences {
		if fence.Epoch > t.floor {
			unsent = append(unsent, fence)
		} else if message.Kept = append(message.Kept, fence); len(message.Kept) == writersPerMessage {
			link.Send(message)
			message = &wire.WriterFloor{}
		}
	}
	message.Floor = t.floor
	link.Send(message)
	return unsent
}

// HandleWriterFloor applies the floor of a neighbor, once all of its parts have arrived.
func (t *Table) HandleWriterFloor(neighbor *peer.Peer, message *wire.WriterFloor) {
	link := neighbor.Link
	if len(message.Dropped) > 0 {
		t.dropFences(message.Floor, message.Dropped)
	} else if link.KeptWriters = append(link.KeptWriters, message.Kept...); message.Floor != 0 {
		kept := link.KeptWriters
		link.KeptWriters = nil
		t.mergeWriterFloor(message.Floor, kept)
	} else if len(link.KeptWriters) > 2*MaxWriterTableBytes/writerEntryBytes {
		t.node.Peers.Disconnect(neighbor)
	}
}

// mergeWriterFloor raises the fence of each name in kept to its epoch there, and the fence of every other name to floor. It tells the neighbors.
// For example, with the floor 40 and zone-2 kept at 30, an entry of zone-1 at 12 goes, and zone-2 may still write in epoch 30.
func (t *Table) mergeWriterFloor(floor uint64, kept []record.Writer) {
	hasChanged := floor > t.floor
	if hasChanged {
		// The entries that stay precede the floor in the log, and the floor precedes the removals.
		for _, fence := range kept {
			t.storeFence(fence.Name, max(fence.Epoch, t.GetFence(fence.Name)))
		}
		t.storeFloor(floor)
	}
	t.RaiseWriterEpochs(kept...)
	isKept := make(map[string]bool, len(kept))
	for _, fence := range kept {
		isKept[fence.Name] = true
	}
	var remaining []record.Writer
	for _, fence := range t.listFences(floor) {
		switch {
		case isKept[fence.Name]:
			remaining = append(remaining, fence)
		case floor < t.floor:
			t.RaiseWriterEpochs(record.Writer{Name: fence.Name, Epoch: floor})
		default:
			hasChanged = true
			t.deleteFence(fence.Name)
		}
	}
	for _, neighbor := range t.node.Peers.List() {
		if hasChanged && neighbor.IsOpen() {
			t.sendWriterFloor(neighbor.Link, remaining)
		}
	}
}

// dropFences raises the floor, removes the entries of dropped that it covers, and tells the neighbors. Unlike mergeWriterFloor, it does not
// visit the open names below the floor, of which there may be 200,000. Their entries precede the floor in the log and on each link.
func (t *Table) dropFences(floor uint64, dropped []record.Writer) {
	hasChanged := floor > t.floor
	if hasChanged {
		t.storeFloor(floor)
	}
	for _, fence := range dropped {
		if held := t.fences[fence.Name]; held != 0 && held <= floor {
			hasChanged = true
			t.deleteFence(fence.Name)
		}
	}
	for _, neighbor := range t.node.Peers.List() {
		if hasChanged && neighbor.IsOpen() {
			neighbor.Link.Send(&wire.WriterFloor{Floor: floor, Dropped: dropped})
		}
	}
}
