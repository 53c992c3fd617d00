package paxos

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/replica/peer"
	"github.com/helmsgate/ringkv/internal/replica/role"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// Every node keeps the highest epoch of every writer name. A connection between
// neighbors starts with the whole table and carries each increase before any
// later reply, so a node that has drained a neighbor also has its table.

const (
	writerMetadataPrefix = "replica/writer/"
	writersPerMessage    = 4096
)

func (v *Voter) listWriterEpochs() []record.Writer {
	var writers []record.Writer
	v.store.ScanMetadata(writerMetadataPrefix, func(name string, value []byte) bool {
		writers = append(writers, record.Writer{Name: name[len(writerMetadataPrefix):], Epoch: binary.BigEndian.Uint64(value)})
		return true
	})
	return writers
}

func (v *Voter) loadWriterEpochs() {
	v.writerEpochs = map[string]uint64{}
	for _, writer := range v.listWriterEpochs() {
		v.writerEpochs[writer.Name] = writer.Epoch
	}
}

func (v *Voter) sendWriterEpochs(neighbor *peer.Peer) {
	for writers := range slices.Chunk(v.listWriterEpochs(), writersPerMessage) {
		neighbor.Link.Send(&wire.WriterEpochs{Writers: writers})
	}
}

// RaiseWriterEpochs stores the epochs of writers that are higher than the known ones, and tells the neighbors.
func (v *Voter) RaiseWriterEpochs(writers ...record.Writer) {
	var raised []record.Writer
	for _, writer := range writers {
		if writer.Epoch > v.writerEpochs[writer.Name] {
			v.writerEpochs[writer.Name] = writer.Epoch
			v.store.PutMetadata(writerMetadataPrefix+writer.Name, binary.BigEndian.AppendUint64(nil, writer.Epoch))
			raised = append(raised, writer)
		}
	}
	if len(raised) > 0 {
		v.node.Peers.Broadcast(&wire.WriterEpochs{Writers: raised})
	}
}

// admitWriter records the epoch of writer, and returns StatusOK unless it is fenced or invalid.
func (v *Voter) admitWriter(writer record.Writer) wire.Status {
	switch known := v.writerEpochs[writer.Name]; {
	case writer.Name == "" || writer.Epoch == 0:
		return wire.StatusInvalid
	case writer.Epoch < known:
		return wire.StatusFenced
	case writer.Epoch > known:
		v.RaiseWriterEpochs(writer)
	}
	return wire.StatusOK
}

// HandleFence answers once the epoch of the request is durable.
func (v *Voter) HandleFence(connection eventloop.Connection, request *wire.Fence) {
	reply := &wire.FenceReply{RequestID: request.RequestID, Status: v.admitWriter(request.Writer)}
	v.store.Sync(func() { connection.Send(reply) })
}

// HandleListOwned answers with one page of the keys that a writer may own.
func (v *Voter) HandleListOwned(connection eventloop.Connection, request *wire.ListOwned) {
	reply := &wire.ListOwnedReply{RequestID: request.RequestID, Status: v.admitWriter(request.Writer)}
	v.store.Sync(func() {
		defer connection.Send(reply)
		state := role.FindEpoch(v.ranges, request.RangeEpoch)
		if reply.Status == wire.StatusOK && !state.canVote() {
			reply.Status = wire.StatusWrongNode
		}
		if reply.Status != wire.StatusOK {
			return
		}
		isOwned := func(header record.Header) bool { return header.Owner.Name == request.Writer.Name }
		budget := 4 * v.config.BatchKeyCount
		v.store.ScanKeys(max(request.StartKey, request.Prefix), func(key string, slot ring.Slot, held record.State) bool {
			if !strings.HasPrefix(key, request.Prefix) {
				return false
			}
			if budget--; budget < 0 {
				reply.NextKey, reply.HasMore = key, true
				return false
			}
			if state.Contains(slot) && (isOwned(held.Saved) || slices.ContainsFunc(held.Pending, isOwned)) {
				reply.Keys = append(reply.Keys, key)
			}
			return true
		})
	})
}
