package feed

import (
	"bytes"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Limits on plain reads. Past the last two, the answer is StatusOverloaded.
const (
	maxReplyBytes       = 1 << 20
	maxOpenReads        = 1 << 14
	maxQueuedReplyBytes = 16 << 20
)

func (f *Feed) handleRead(connection eventloop.Connection, request *wire.Read) {
	f.stats.Reads++
	arrivalTime := f.loop.Now()
	status := f.checkRead(connection, request)
	switch {
	case status != wire.StatusOK:
		refuseRead(connection, request, status)
	case request.Barrier == wire.BarrierNone:
		f.serveConsistentRead(connection, request, arrivalTime, maxReadBarriers)
	default:
		f.openReads++
		f.runBarrier(request.Span, request.Barrier, func(mayServe bool) {
			f.openReads--
			if mayServe {
				f.serveConsistentRead(connection, request, arrivalTime, maxReadBarriers)
			} else {
				refuseRead(connection, request, wire.StatusUnavailable)
			}
		})
	}
}

func refuseRead(connection eventloop.Connection, request *wire.Read, status wire.Status) {
	connection.Send(&wire.ReadReply{RequestID: request.RequestID, Status: status})
}

func (f *Feed) checkRead(connection eventloop.Connection, request *wire.Read) wire.Status {
	if len(request.Keys) > wire.MaxKeysPerRequest {
		return wire.StatusInvalid
	}
	for _, key := range request.Keys {
		if !request.Span.Contains(ring.HashKey(key)) {
			return wire.StatusInvalid
		}
	}
	if _, isServing := f.getBarrierStart(request.Incarnation, request.Span); !isServing {
		return wire.StatusWrongNode
	}
	if f.isOverloaded(connection) {
		return wire.StatusOverloaded
	}
	return wire.StatusOK
}

func (f *Feed) isOverloaded(connection eventloop.Connection) bool {
	return f.openReads >= maxOpenReads || f.openReadBytes >= f.config.MaxOpenReadBytes ||
		connection.GetQueuedBytes() >= maxQueuedReplyBytes
}

// serveRead answers with the records saved now, even if the disk takes a while.
func (f *Feed) serveRead(connection eventloop.Connection, request *wire.Read, arrivalTime time.Duration) {
	barrierStart, isServing := f.getBarrierStart(request.Incarnation, request.Span)
	if !isServing {
		refuseRead(connection, request, wire.StatusWrongNode)
		return
	}
	if f.isOverloaded(connection) {
		refuseRead(connection, request, wire.StatusOverloaded)
		return
	}
	reply := &wire.ReadReply{
		RequestID:    request.RequestID,
		Lag:          max(arrivalTime-barrierStart, 0),
		IsStale:      f.loop.Now()-barrierStart > f.config.StaleAfter,
		IsOverloaded: f.config.IsOverloaded != nil && f.config.IsOverloaded(),
	}
	remainingBytes := min(max(int(request.MaxBytes), 1), maxReplyBytes)
	if request.IsScan {
		f.addScannedRecords(reply, request, remainingBytes)
	} else {
		for index, key := range request.Keys {
			saved, _ := f.store.PeekSaved(0, key)
			reply.Records = append(reply.Records, saved)
			if request.NeedsHiddenTombstones && saved.Version.IsZero() && f.hasTombstone(key) {
				reply.HiddenTombstoneIndexes = append(reply.HiddenTombstoneIndexes, uint32(index))
			}
			if remainingBytes -= computeRecordBytes(key, saved.ValueLength); remainingBytes <= 0 && !continuesGroup(request, index, -remainingBytes) {
				break
			}
		}
	}
	if request.NeedsTTL() && slices.ContainsFunc(reply.Records, func(saved record.Record) bool {
		return saved.Expiry.TTL > 0 && !f.replica.HasCurrentDeadline(saved.Key)
	}) {
		refuseRead(connection, request, wire.StatusUnavailable)
		return
	}
	if request.IsScan && request.OmitsValues {
		f.sendReply(connection, reply, 0)
	} else {
		f.sendWithValues(connection, reply)
	}
}

// hasTombstone is storage.Store.HasTombstone. The cache of a relay hides no tombstone, and lacks that method.
func (f *Feed) hasTombstone(key string) bool {
	store, hidesTombstones := f.store.(interface{ HasTombstone(key string) bool })
	return hidesTombstones && store.HasTombstone(key)
}

// sendReply lets other messages overtake a reply with a large value.
func (f *Feed) sendReply(connection eventloop.Connection, reply *wire.ReadReply, valueBytes int) {
	for index := range reply.Records {
		saved := &reply.Records[index]
		if f.config.OnRead != nil {
			f.config.OnRead(connection, saved.Key, len(saved.Key)+len(saved.Value))
		}
		if saved.Expiry.TTL > 0 {
			saved.Expiry.TTL = f.store.GetRemainingTTL(saved.Key, saved.Expiry)
		}
	}
	if valueBytes > f.config.LargeValueBytes {
		connection.SendBulk(reply)
	} else {
		connection.Send(reply)
		f.HandleReply(connection)
	}
}

func (f *Feed) sendWithValues(connection eventloop.Connection, reply *wire.ReadReply) {
	var missing []record.Record
	var missingIndexes []int
	replyBytes := 0
	for index := range reply.Records {
		saved := &reply.Records[index]
		replyBytes += int(saved.ValueLength)
		hasValue := len(saved.Value) == int(saved.ValueLength)
		if !hasValue {
			*saved, hasValue = f.store.PeekSaved(0, saved.Key)
		}
		if !hasValue && !f.store.AttachAnchor(saved) {
			missing, missingIndexes = append(missing, *saved), append(missingIndexes, index)
		}
	}
	if len(missing) == 0 {
		f.sendReply(connection, reply, replyBytes)
		return
	}
	retainValues(reply.Records)
	f.stats.DiskReads += uint64(len(missing))
	f.openReads++
	f.openReadBytes += replyBytes
	f.store.ReadValues(missing, func(errors []error) {
		f.openReads--
		f.openReadBytes -= replyBytes
		for index, saved := range missing {
			reply.Records[missingIndexes[index]].Value = saved.Value
		}
		switch {
		case errors != nil:
			connection.Send(&wire.ReadReply{RequestID: reply.RequestID, Status: wire.StatusUnavailable})
		case connection.GetQueuedBytes() >= maxQueuedReplyBytes:
			connection.Send(&wire.ReadReply{RequestID: reply.RequestID, Status: wire.StatusOverloaded})
		default:
			f.sendReply(connection, reply, replyBytes)
		}
	})
}

// retainValues copies the values of Store.PeekSaved in records, which are about to wait for the disk.
func retainValues(records []record.Record) {
	for index := range records {
		records[index].Value = bytes.Clone(records[index].Value)
	}
}
