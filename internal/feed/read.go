package feed

import (
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// Limits on plain reads. Past the last three, the answer is StatusOverloaded.
const (
	maxReplyBytes       = 1 << 20
	maxOpenReads        = 1 << 14
	maxOpenReadBytes    = 256 << 20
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
		f.serveRead(connection, request, arrivalTime)
	default:
		f.openReads++
		f.runBarrier(request.Span, request.Barrier, func(mayServe bool) {
			f.openReads--
			if mayServe {
				f.serveRead(connection, request, arrivalTime)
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
	return f.openReads >= maxOpenReads || f.openReadBytes >= maxOpenReadBytes ||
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
		RequestID: request.RequestID,
		Lag:       max(arrivalTime-barrierStart, 0),
		IsStale:   f.loop.Now()-barrierStart > f.config.StaleAfter,
	}
	remainingBytes := min(max(int(request.MaxBytes), 1), maxReplyBytes)
	addRecord := func(saved record.Record) bool {
		reply.Records = append(reply.Records, saved)
		remainingBytes -= computeRecordBytes(saved.Key, saved.ValueLength)
		return remainingBytes > 0
	}
	if request.IsScan {
		reply.NextKey, reply.HasMore = f.scanPage(request.Span, request.Prefix, request.StartKey, addRecord)
	} else {
		for _, key := range request.Keys {
			if !addRecord(f.getSaved(key)) {
				break
			}
		}
	}
	f.sendWithValues(connection, reply)
}

// scanPage visits the saved records of span under prefix, from startKey, until
// visit returns false or a slice's worth of keys has been examined.
func (f *Feed) scanPage(
	span ring.Span, prefix, startKey string, visit func(record.Record) bool,
) (nextKey string, hasMore bool) {
	remainingKeys := f.config.SliceKeys
	f.store.ScanKeys(max(prefix, startKey), func(key string, slot ring.Slot, state record.State) bool {
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		if remainingKeys == 0 {
			nextKey, hasMore = key, true
			return false
		}
		remainingKeys--
		if span.Contains(slot) && !state.Saved.Version.IsZero() && !visit(record.Record{Key: key, Header: state.Saved}) {
			remainingKeys = 0
		}
		return true
	})
	return nextKey, hasMore
}

func (f *Feed) sendWithValues(connection eventloop.Connection, reply *wire.ReadReply) {
	var missing []record.Record
	var missingIndexes []int
	replyBytes := 0
	for index := range reply.Records {
		saved := &reply.Records[index]
		replyBytes += int(saved.ValueLength)
		if !f.peekValue(saved) {
			missing, missingIndexes = append(missing, *saved), append(missingIndexes, index)
		}
	}
	if len(missing) == 0 {
		connection.Send(reply)
		return
	}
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
			reply = &wire.ReadReply{RequestID: reply.RequestID, Status: wire.StatusUnavailable}
		case connection.GetQueuedBytes() >= maxQueuedReplyBytes:
			reply = &wire.ReadReply{RequestID: reply.RequestID, Status: wire.StatusOverloaded}
		}
		connection.Send(reply)
	})
}
