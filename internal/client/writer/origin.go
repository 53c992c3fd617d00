package writer

import (
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// initialWindow applies to a node until its first reply.
const initialWindow = 256 << 10

// lane is a class of requests with its own windows, waiting keys and backoff. A node with a
// full disk refuses only values, and a large value must not delay a small one.
type lane uint8

const (
	laneNoValue lane = iota
	laneSmallValue
	laneLargeValue
	laneCount
)

func chooseLane(valueBytes int) lane {
	switch {
	case valueBytes == 0:
		return laneNoValue
	case valueBytes <= wire.BulkValueBytes:
		return laneSmallValue
	default:
		return laneLargeValue
	}
}

// origin is what the Dispatcher knows of one node.
type origin struct {
	id ring.NodeID
	// requests and largeRequests hold the outstanding requests, oldest first. The age of a
	// request of laneLargeValue says nothing of the node's latency.
	requests, largeRequests list[request]
	// outstandingCosts should stay below windows, which the node sets. See wire.GetRequestCost.
	outstandingCosts, windows [laneCount]int
	// routes holds the routes of the current ring in which the node votes.
	routes         []*route
	nextRouteIndex int
	lastReplyAt    time.Duration
	// latency is that of the successful requests without a large value.
	latency latency.Estimate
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

func (o *origin) isFull(requestLane lane) bool {
	return o.outstandingCosts[requestLane] >= o.windows[requestLane]
}

func (o *origin) getRequestList(requestLane lane) *list[request] {
	if requestLane == laneLargeValue {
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

// measureLatency returns how long a new request to target is expected to take. It decides
// which voter gets a request, and whether a second one does.
func (d *Dispatcher) measureLatency(target *origin, now time.Duration) time.Duration {
	return max(target.latency.Get(now, d.latency.typical), target.getSilence(&target.requests, now))
}
