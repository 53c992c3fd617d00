package writer

import (
	"github.com/helmsgate/ringkv/internal/client/writer/retry"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A call that rivals have preempted twice reserves its key at all voters, which then refuse the phase 1 of writers without priority.
// For example, 20 zones acquire one item at once. Without a reservation, each phase 1 would preempt the phase 2 of the one before.

func (q *keyQueue) getContention() *retry.Contention {
	if c := q.head.commit; c != nil {
		return &c.contention
	}
	return &q.contention
}

// announcePriority follows a Prepare with priority to originID. It reserves the key at the other voters too, which a rival may prefer.
func (q *keyQueue) announcePriority(originID ring.NodeID) {
	q.hasReservation = true
	q.sendReservation(originID)
}

// endReservation lets rivals run phase 1 again, once the operations that had priority have left the queue.
func (q *keyQueue) endReservation() {
	if q.hasReservation && (q.head == nil || !q.getContention().HasPriority()) {
		q.hasReservation = false
		q.sendReservation(0)
	}
}

// sendReservation sends hasReservation to the voters other than skippedID.
func (q *keyQueue) sendReservation(skippedID ring.NodeID) {
	d := q.writer.dispatcher
	for _, id := range d.session.GetRing().FindRange(q.key.slot).Voters {
		if id != skippedID && d.session.IsConnected(id) {
			d.requests.SendRequest(id, func(requestID uint64) wire.Message {
				return &wire.Prepare{
					RequestID: requestID, Incarnation: d.session.GetRing().Incarnation, Key: q.key.name, Writer: q.writer.identity,
					Mode: record.AcquireExplicit, IsReadOnly: true, HasPriority: q.hasReservation, EndsPriority: !q.hasReservation,
				}
			}, func(wire.Message) {})
		}
	}
}
