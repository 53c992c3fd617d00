package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// readHeaders asks each responsive voter for the saved records of keys, which share a slot. It reports
// whether there is one, and later passes visit each answer. None is proof: a voter may be behind.
func (d *Dispatcher) readHeaders(keys []string, visit func([]record.Header)) (isSent bool) {
	current := d.session.GetRing()
	for _, id := range current.FindRange(ring.HashKey(keys[0])).Voters {
		if d.session.GetFormatVersion(id) < wire.FormatVersion3 || d.session.IsSuspected(id) {
			continue
		}
		isSent = true
		d.sendRequest(id, func(requestID uint64) wire.Message {
			return &wire.ReadHeaders{RequestID: requestID, Incarnation: current.Incarnation, Keys: keys}
		}, func(message wire.Message) {
			if reply, isReply := message.(*wire.ReadHeadersReply); isReply && len(reply.Headers) == len(keys) {
				visit(reply.Headers)
			}
		})
	}
	return isSent
}

// learnDeadline extends the claim on key, whose acquisition has just saved a TTL, to the earliest deadline that a voter has.
func (w *Writer) learnDeadline(key *keyState, acquired record.Header) {
	sentAt, earliest := w.dispatcher.loop.Now(), noDeadline
	w.dispatcher.readHeaders([]string{key.name}, func(headers []record.Header) {
		if headers[0].Expiry.ID == acquired.Expiry.ID && key.version == acquired.Version {
			earliest = min(earliest, getEarliestExpiry(sentAt, headers[0].Expiry.TTL))
			key.claim.deadline = earliest
		}
	})
}

// checkOwners keeps an acquisition of several keys from running phase 1, which preempts other writers, on some
// while another name owns one. That one goes first, alone, and a node refuses it without a promise.
func (c *commit) checkOwners(w *Writer) {
	keys := make([]string, len(c.members))
	for index := range c.members {
		keys[index] = c.members[index].Key
	}
	endCheck := func(headers []record.Header) {
		if !c.isChecking || c.operation.isDone {
			return
		}
		if index := slices.IndexFunc(headers, func(saved record.Header) bool {
			return !w.identity.CanAcquire(w.resolveOwner(saved), record.AcquireExplicit)
		}); index >= 0 {
			c.firstMember = &c.members[index]
		}
		c.isChecking = false
		c.resumeMembers(w)
	}
	d := w.dispatcher
	if c.isChecking = d.readHeaders(keys, endCheck); c.isChecking {
		d.loop.After(d.config.MaxRetryDelay, func() { endCheck(nil) })
	}
}

// canPrepare reports whether member may run phase 1 now.
func (c *commit) canPrepare(member *Operation) bool {
	return !c.isChecking && (c.firstMember == nil || c.firstMember == member)
}

// resumeMembers advances the members that lead their queues and have sent nothing.
func (c *commit) resumeMembers(w *Writer) {
	for index := range c.members {
		if queue := c.getQueue(w, index); queue.head == &c.members[index] && queue.key.version.IsZero() {
			w.dispatcher.schedule.setDeadline(queue, w.dispatcher.loop.Now())
		}
	}
}
