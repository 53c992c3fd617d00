package controller

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// reconnectionTimeout covers a client's backoff or two retransmissions of its dial, and the announcement of its writers.
const reconnectionTimeout = 3 * time.Second

// reconnections tracks the time in which a running writer may be known to no member: after all have restarted, or the last that knew it has left.
type reconnections struct {
	lastRing *ring.Ring
	endsAt   time.Duration
}

// newReconnections takes the ring that the node has found on its disk, or nil.
func newReconnections(stored *ring.Ring, now time.Duration) reconnections {
	if stored == nil {
		return reconnections{}
	}
	return reconnections{lastRing: stored, endsAt: now + reconnectionTimeout}
}

func (r *reconnections) handleRing(current *ring.Ring, now time.Duration) {
	if r.lastRing != nil && slices.ContainsFunc(r.lastRing.Nodes, func(node ring.Node) bool { return current.FindNode(node.ID) == nil }) {
		r.endsAt = now + reconnectionTimeout
	}
	r.lastRing = current
}

func (r *reconnections) getRemainingWait(now time.Duration) time.Duration {
	return max(r.endsAt-now, 0)
}
