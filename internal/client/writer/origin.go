package writer

import (
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// initialWindow applies to a node until its first reply.
const initialWindow = 256 << 10

// origin is the flow control of one node.
type origin struct {
	id ring.NodeID
	// requests and largeRequests hold the outstanding requests, oldest first. The age of a
	// request of router.LaneLargeValue says nothing of the node's latency.
	requests, largeRequests list[request]
	// outstandingCosts should stay below windows, which the node sets. See wire.GetRequestCost.
	outstandingCosts, windows [router.LaneCount]int
	// routes holds the routes of the current ring in which the node votes.
	routes         []*route
	nextRouteIndex int
	lastReplyAt    time.Duration
	// listRetryAt is zero unless the node has refused a listing as overloaded, listRefusalCount times in sequence.
	listRetryAt      time.Duration
	listRefusalCount int
}

// maxListRetryDelay bounds the backoff after a node has refused a listing as overloaded.
const maxListRetryDelay = 2 * time.Second

// takeListTurn reports whether a page may be requested from target. After an overload, all listings of the client share one request
// in each backoff. Each open lists the outbox, so 100,000 writers otherwise sent a node 400,000 requests a second.
func (d *Dispatcher) takeListTurn(target *origin) bool {
	if now := d.loop.Now(); target.listRetryAt != 0 {
		if now < target.listRetryAt {
			return false
		}
		target.listRetryAt = now + eventloop.DrawBackoff(d.loop, 2*controlRetryDelay, maxListRetryDelay, target.listRefusalCount)
		target.listRefusalCount++
	}
	return true
}

// recordListStatus follows each reply of target to a request for a page.
func (d *Dispatcher) recordListStatus(target *origin, status wire.Status) {
	if status != wire.StatusOverloaded {
		target.listRetryAt, target.listRefusalCount = 0, 0
	} else if target.listRetryAt == 0 {
		target.listRetryAt = d.loop.Now() + controlRetryDelay
	}
}

func (d *Dispatcher) getOrigin(id ring.NodeID) *origin {
	target := d.origins[id]
	if target == nil {
		target = &origin{id: id}
		for index := range target.windows {
			target.windows[index] = min(initialWindow, d.config.MaxWindow)
		}
		d.origins[id] = target
	}
	return target
}

// pruneOrigins forgets the nodes that have left current. One with an outstanding request goes at a later change.
func (d *Dispatcher) pruneOrigins(current *ring.Ring) {
	maps.DeleteFunc(d.origins, func(id ring.NodeID, target *origin) bool {
		return current.FindNode(id) == nil && target.requests.length+target.largeRequests.length == 0
	})
}

func (o *origin) isFull(requestLane router.Lane) bool {
	return o.outstandingCosts[requestLane] >= o.windows[requestLane]
}

func (o *origin) getRequestList(requestLane router.Lane) *list[request] {
	if requestLane == router.LaneLargeValue {
		return &o.largeRequests
	}
	return &o.requests
}

// listRequests returns a snapshot of all outstanding requests.
func (o *origin) listRequests() []*request {
	return append(o.requests.listElements(), o.largeRequests.listElements()...)
}

// getSilence returns how long the node has had a request of requests and answered nothing.
func (o *origin) getSilence(requests *list[request], now time.Duration) time.Duration {
	oldest := requests.getFirst()
	if oldest == nil {
		return 0
	}
	return now - max(oldest.sentAt, o.lastReplyAt)
}

// GetOutstanding implements router.Origins.
func (d *Dispatcher) GetOutstanding(id ring.NodeID, requestLane router.Lane) router.Outstanding {
	target := d.getOrigin(id)
	outstanding := router.Outstanding{IsFull: target.isFull(requestLane), LastReplyAt: target.lastReplyAt}
	if oldest := target.requests.getFirst(); oldest != nil {
		outstanding.OldestSentAt = oldest.sentAt
	}
	if oldest := target.largeRequests.getFirst(); oldest != nil {
		outstanding.OldestLargeSentAt = oldest.sentAt
	}
	return outstanding
}
