package writer

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// queryExpiries ends the claims on those of keys, which share placement, whose last record a voter remembers as expired, or as a saved delete.
// It calls done, never before it returns, once all voters have answered or a single key is decided, or FenceTimeout after their reconnection is due.
func (w *Writer) queryExpiries(placement *ring.Range, keys []string, done func()) {
	d := w.dispatcher
	queried := make([]wire.KeyGeneration, 0, len(keys))
	for index, key := range keys {
		generations := w.listFinalGenerations(key)
		if len(queried)+len(generations) > record.MaxCommitKeys {
			// A voter answers no more in one request.
			w.queryExpiries(placement, keys[:index], func() { w.queryExpiries(placement, keys[index:], done) })
			return
		}
		for _, generation := range generations {
			queried = append(queried, wire.KeyGeneration{Key: key, Generation: generation})
		}
	}
	finish := func() {
		if callback := done; callback != nil {
			done = nil
			callback()
		}
	}
	remainingCount, deadline := len(placement.Voters), max(d.loop.Now(), d.session.GetReconnectDeadline(placement.Voters))
	timer := d.loop.After(deadline-d.loop.Now()+d.config.FenceTimeout, finish)
	query := wire.ReadExpiries{Incarnation: d.session.GetRing().Incarnation, Keys: queried}
	for _, id := range placement.Voters {
		d.readExpiries(id, query, deadline, func(reply *wire.ReadExpiriesReply) {
			for _, ended := range reply.Expired {
				w.applyExpiry(ended)
			}
			for _, ended := range reply.Deleted {
				w.applyDelete(ended)
			}
			if remainingCount--; remainingCount == 0 || len(keys) == 1 && len(reply.Expired)+len(reply.Deleted) > 0 {
				timer.Stop()
				finish()
			}
		})
	}
}

// readExpiries calls done, never before it returns, with the reply of voter id to query, or with an empty one.
// It waits until deadline for a suspected voter, since the voters reconnect at different times after a partition.
func (d *Dispatcher) readExpiries(id ring.NodeID, query wire.ReadExpiries, deadline time.Duration, done func(*wire.ReadExpiriesReply)) {
	retry := func() {
		if d.loop.Now() < deadline && d.session.IsSuspected(id) {
			d.loop.After(d.config.MaxRetryDelay, func() { d.readExpiries(id, query, deadline, done) })
		} else {
			d.loop.Defer(func() { done(&wire.ReadExpiriesReply{}) })
		}
	}
	if d.session.IsSuspected(id) || !d.session.IsConnected(id) {
		retry()
		return
	}
	d.sendRequest(id, func(requestID uint64) wire.Message {
		query.RequestID = requestID
		return &query
	}, func(message wire.Message) {
		if reply, isReply := message.(*wire.ReadExpiriesReply); isReply {
			done(reply)
		} else {
			retry()
		}
	})
}

// listFinalGenerations returns the generations whose expiry or saved delete ends the claim on key.
func (w *Writer) listFinalGenerations(key string) []uint64 {
	if generations := w.checks.finalGenerations[xxh3.HashString(key)]; generations != nil {
		return generations
	}
	return []uint64{w.findClaim(key).generation}
}

// applyDelete follows the proof that a generation of the writer has ended with a saved delete.
func (w *Writer) applyDelete(ended wire.KeyGeneration) {
	if !slices.Contains(w.listFinalGenerations(ended.Key), ended.Generation) {
		return
	}
	if key := w.keys[ended.Key]; key != nil && key.queue != nil && slices.Contains(key.queue.releaseGenerations, ended.Generation) {
		key.queue.isDeleteSaved = true
	} else if w.checks.finalGenerations[xxh3.HashString(ended.Key)] == nil {
		// The writer has sent no delete. A recovery has lost the generation, and another owner was granted it.
		return
	}
	w.endClaim(ended.Key)
}

// applyExpiry follows the proof that the last record of a generation of the writer has expired.
func (w *Writer) applyExpiry(ended wire.KeyGeneration) {
	if !slices.Contains(w.listFinalGenerations(ended.Key), ended.Generation) {
		return
	}
	if key := w.keys[ended.Key]; key != nil && key.queue != nil {
		key.queue.expiredGeneration = ended.Generation
	}
	w.endClaim(ended.Key)
}
