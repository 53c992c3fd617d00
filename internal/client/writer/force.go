package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// originTimeoutFactor times the duration of a preempted write covers a read and an acquisition at the origin.
const originTimeoutFactor = 4

// ForceLimits restricts an acquisition with record.AcquireForce. The zero ForceLimits does not.
type ForceLimits struct {
	// CanDisplace, unless it is nil, accepts the owner and the version of a newest record that the call may replace. It runs on the loop.
	CanDisplace func(owner record.Writer, version record.Version) bool
	// Deadline, unless zero, is the time on the loop's clock at which the caller gives up. The acquisition follows no later write of the owner.
	Deadline time.Duration
}

func (o *Operation) getForceLimits() ForceLimits {
	if o.ForceLimits == nil {
		return ForceLimits{}
	}
	return *o.ForceLimits
}

// listForcedQueues returns the queue of each key of the batch or commit that q sends, if that takes a key from another name by force.
func (q *keyQueue) listForcedQueues() (queues []*keyQueue) {
	if c := q.head.commit; c == nil {
		queues = append(queues, q)
	} else {
		for index := range c.members {
			queues = append(queues, c.getQueue(q.writer, index))
		}
	}
	for _, queue := range queues {
		if name := queue.replacedHolder.Name; queue.head.getMode() == record.AcquireForce && name != "" && name != q.writer.identity.Name {
			return queues
		}
	}
	return nil
}

// forceAtOrigin follows the preemption of a write of q that was sent at sentAt. If that is a forced acquisition, the owner would
// preempt its repetition too, so a voter runs both phases instead. For example, an owner that puts every 20 ms always preempts an acquirer that is 50 ms away.
// It reports whether q waits for that voter. After a refusal or a timeout, q continues with phase 1.
func (q *keyQueue) forceAtOrigin(sentAt time.Duration) bool {
	if q.head.Kind != KindAcquire && (q.head.commit == nil || q.head.commit.members[0].Kind != KindAcquire) {
		return false
	}
	w, d, queues := q.writer, q.writer.dispatcher, q.listForcedQueues()
	if queues == nil {
		return false
	}
	keys, round, isRead := make([]string, len(queues)), q.attempts.GetRound(), false
	for index, queue := range queues {
		keys[index] = queue.key.name
	}
	for _, id := range d.listHeaderSources(d.session.GetRing().FindRange(q.key.slot)) {
		d.readHeaders(id, keys, func(reply *wire.ReadHeadersReply) {
			if !isRead && q.writer == w && q.isWaitingIn(round) {
				isRead = true
				q.sendForceAcquire(id, queues, w.newForceAcquire(queues, reply))
			}
		})
	}
	now := d.loop.Now()
	d.requests.SetDeadline(&q.waiter, now+originTimeoutFactor*(now-sentAt)+d.router.GetConfig().MaxRetryDelay)
	return true
}

// isWaitingIn reports whether q has neither ended round nor sent an attempt in it.
func (q *keyQueue) isWaitingIn(round uint64) bool {
	return !q.isRetired && q.attempts.GetRound() == round && !q.attempts.IsOutstanding() && !q.writer.IsStopped()
}

// newForceAcquire returns the request for the keys of queues, after read. It returns nil if one may have changed
// hands since phase 1, because an attempt that may have been saved must not be repeated against a later owner.
func (w *Writer) newForceAcquire(queues []*keyQueue, read *wire.ReadHeadersReply) *wire.ForceAcquire {
	headers := read.Headers
	request := &wire.ForceAcquire{Incarnation: w.dispatcher.session.GetRing().Incarnation, Writer: w.identity, HasLease: w.HasLease()}
	for index, queue := range queues {
		if !queue.replacedHolder.IsUnchanged(&headers[index], w.identity.Name) || w.adoptions.IsOrphan(headers[index]) {
			return nil
		}
		request.Members = append(request.Members, wire.KeyGeneration{Key: queue.key.name, Generation: headers[index].GetOriginalGeneration()})
	}
	if deadline := queues[0].head.getForceLimits().Deadline; deadline != 0 && read.Clock != 0 {
		// The origin's clock has advanced since its reply, so it passes this time before the call's deadline.
		request.Deadline = ownership.ComputeEarliestExpiry(read.Clock, max(deadline-w.dispatcher.loop.Now(), time.Nanosecond))
	}
	return request
}

// sendForceAcquire sends request, unless it is nil, as an attempt of the batch, and then advances q.
func (q *keyQueue) sendForceAcquire(id ring.NodeID, queues []*keyQueue, request *wire.ForceAcquire) {
	if request == nil {
		q.Advance()
		return
	}
	for _, queue := range queues {
		queue.replacedHolder.ForgetValue()
	}
	w, round, batchID, sentAt := q.writer, q.attempts.GetRound(), q.batch.countSend(), q.writer.dispatcher.loop.Now()
	w.dispatcher.requests.SendKeyRequest(id, q.key, func(requestID uint64) wire.Message {
		request.RequestID = requestID
		return request
	}, func(message wire.Message) {
		if q.writer != w {
			// Another writer, whose rounds and batches have the same numbers, may have reused q.
			return
		}
		reply, isReply := message.(*wire.ForceAcquireReply)
		if !isReply {
			reply = &wire.ForceAcquireReply{Status: wire.StatusUnknown}
		}
		q.batch.countReply(batchID, reply.Status)
		switch isWaiting := q.isWaitingIn(round); {
		case isWaiting && reply.Status == wire.StatusOK && len(reply.Records) == len(queues):
			q.completeForcedBatch(queues, reply.Records, sentAt)
		case !isWaiting && !q.isAwaitingReplies:
			return
		}
		q.Advance()
	})
}

// completeForcedBatch completes the batch with saved, which a voter has written for the keys of queues after sentAt.
func (q *keyQueue) completeForcedBatch(queues []*keyQueue, saved []record.Record, sentAt time.Duration) {
	results := make([]Result, len(saved))
	for index, queue := range queues {
		acquired := &saved[index]
		queue.key.setGeneration(acquired.Version, acquired.Lineage, acquired.Transactional)
		results[index] = Result{Version: acquired.Version, Acquired: acquired}
	}
	if c := q.head.commit; c != nil {
		c.complete(q.writer, commitProposal{records: saved, results: results, startTime: sentAt}, true)
		return
	}
	q.batch.setFinalRecords(q.batch.tail, q.batch.id, saved[0], nil, sentAt)
	q.completeBatch()
}
