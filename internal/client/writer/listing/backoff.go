package listing

import (
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxListRetryDelay bounds the backoff after a node has refused a listing as overloaded.
const maxListRetryDelay = 2 * time.Second

// Backoff makes all listings of a client share one request in each backoff of a node that is overloaded. Each open lists
// the outbox, so 100,000 writers otherwise sent a node 400,000 requests a second. The zero Backoff has no such node.
type Backoff struct{ overloaded map[ring.NodeID]*overload }

// overload is the backoff of a node that has refused listings refusalCount times in sequence.
type overload struct {
	retryAt      time.Duration
	refusalCount int
}

// takeTurn reports whether a page may be requested from node id.
func (b *Backoff) takeTurn(loop eventloop.Loop, id ring.NodeID) bool {
	if now, state := loop.Now(), b.overloaded[id]; state != nil {
		if now < state.retryAt {
			return false
		}
		state.retryAt = now + eventloop.DrawBackoff(loop, 2*control.RetryDelay, maxListRetryDelay, state.refusalCount)
		state.refusalCount++
	}
	return true
}

// recordStatus follows each reply of node id to a request for a page.
func (b *Backoff) recordStatus(loop eventloop.Loop, id ring.NodeID, status wire.Status) {
	if status != wire.StatusOverloaded {
		delete(b.overloaded, id)
	} else if b.overloaded[id] == nil {
		if b.overloaded == nil {
			b.overloaded = map[ring.NodeID]*overload{}
		}
		b.overloaded[id] = &overload{retryAt: loop.Now() + control.RetryDelay}
	}
}

// PruneNodes forgets the nodes that have left current.
func (b *Backoff) PruneNodes(current *ring.Ring) {
	maps.DeleteFunc(b.overloaded, func(id ring.NodeID, _ *overload) bool { return current.FindNode(id) == nil })
}
