package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// listHeaderSources returns the responsive voters of placement that answer wire.ReadHeaders.
func (d *Dispatcher) listHeaderSources(placement *ring.Range) []ring.NodeID {
	return slices.DeleteFunc(slices.Clone(placement.Voters), func(id ring.NodeID) bool {
		return !d.session.IsConnected(id) || d.session.IsSuspected(id)
	})
}

// readHeaders passes visit the saved records of keys, which share a range, if voter id answers. The voter may be behind.
func (d *Dispatcher) readHeaders(id ring.NodeID, keys []string, visit func(*wire.ReadHeadersReply)) {
	d.requests.SendRequest(id, func(requestID uint64) wire.Message {
		return &wire.ReadHeaders{RequestID: requestID, Incarnation: d.session.GetRing().Incarnation, Keys: keys}
	}, func(message wire.Message) {
		if reply, isReply := message.(*wire.ReadHeadersReply); isReply && len(reply.Headers) == len(keys) {
			visit(reply)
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
			return !w.identity.CanAcquire(w.adoptions.ResolveOwner(saved), record.AcquireExplicit)
		}); index >= 0 {
			c.firstMember = &c.members[index]
		}
		c.isChecking = false
		c.resumeMembers(w)
	}
	d := w.dispatcher
	for _, id := range d.listHeaderSources(d.session.GetRing().FindRange(ring.HashKey(keys[0]))) {
		c.isChecking = true
		d.readHeaders(id, keys, func(reply *wire.ReadHeadersReply) { endCheck(reply.Headers) })
	}
	if c.isChecking {
		d.loop.After(d.router.GetConfig().MaxRetryDelay, func() { endCheck(nil) })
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
			w.dispatcher.requests.SetDeadline(&queue.waiter, w.dispatcher.loop.Now())
		}
	}
}
