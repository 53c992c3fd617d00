package replica

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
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

func (r *Replica) listWriterEpochs() []record.Writer {
	var writers []record.Writer
	r.store.ScanMetadata(writerMetadataPrefix, func(name string, value []byte) bool {
		writers = append(writers, record.Writer{Name: name[len(writerMetadataPrefix):], Epoch: binary.BigEndian.Uint64(value)})
		return true
	})
	return writers
}

func (r *Replica) loadWriterEpochs() {
	r.writerEpochs = map[string]uint64{}
	for _, writer := range r.listWriterEpochs() {
		r.writerEpochs[writer.Name] = writer.Epoch
	}
}

func (r *Replica) sendWriterEpochs(neighbor *peer) {
	for writers := range slices.Chunk(r.listWriterEpochs(), writersPerMessage) {
		neighbor.link.connection.Send(&wire.WriterEpochs{Writers: writers})
	}
}

func (r *Replica) raiseWriterEpochs(writers ...record.Writer) {
	var raised []record.Writer
	for _, writer := range writers {
		if writer.Epoch > r.writerEpochs[writer.Name] {
			r.writerEpochs[writer.Name] = writer.Epoch
			r.store.PutMetadata(writerMetadataPrefix+writer.Name, binary.BigEndian.AppendUint64(nil, writer.Epoch))
			raised = append(raised, writer)
		}
	}
	for _, neighbor := range r.peers {
		if len(raised) > 0 && neighbor.isOpen() {
			neighbor.link.connection.Send(&wire.WriterEpochs{Writers: raised})
		}
	}
}

// admitWriter records the epoch of writer, and returns StatusOK unless it is fenced or invalid.
func (r *Replica) admitWriter(writer record.Writer) wire.Status {
	switch known := r.writerEpochs[writer.Name]; {
	case writer.Name == "" || writer.Epoch == 0:
		return wire.StatusInvalid
	case writer.Epoch < known:
		return wire.StatusFenced
	case writer.Epoch > known:
		r.raiseWriterEpochs(writer)
	}
	return wire.StatusOK
}

func (r *Replica) handleFence(connection eventloop.Connection, request *wire.Fence) {
	reply := &wire.FenceReply{RequestID: request.RequestID, Status: r.admitWriter(request.Writer)}
	r.store.Sync(func() { connection.Send(reply) })
}

func (r *Replica) handleListOwned(connection eventloop.Connection, request *wire.ListOwned) {
	reply := &wire.ListOwnedReply{RequestID: request.RequestID, Status: r.admitWriter(request.Writer)}
	r.store.Sync(func() {
		defer connection.Send(reply)
		state := findEpoch(r.ranges, request.RangeEpoch)
		if reply.Status == wire.StatusOK && !r.canVote(state) {
			reply.Status = wire.StatusWrongNode
		}
		if reply.Status != wire.StatusOK {
			return
		}
		isOwned := func(header record.Header) bool { return header.Owner.Name == request.Writer.Name }
		budget := 4 * r.config.BatchKeyCount
		r.store.ScanKeys(max(request.StartKey, request.Prefix), func(key string, slot ring.Slot, held record.State) bool {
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
