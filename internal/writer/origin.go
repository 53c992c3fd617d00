package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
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
	// request of laneLargeValue says nothing of the node's health.
	requests, largeRequests list[request]
	// outstandingCosts should stay below windows, which the node sets. See wire.GetRequestCost.
	outstandingCosts, windows [laneCount]int
	// routes holds the routes of the current ring in which the node votes.
	routes         []*route
	nextRouteIndex int
	// failoverCount is the number of requests that have left the node for its silence since lastReplyAt.
	failoverCount int
	lastReplyAt   time.Duration
}

// health orders origins from the best choice to the worst.
type health int

const (
	healthGood health = iota
	// healthSlow means that a request has been outstanding for over the hedge delay.
	healthSlow
	// healthSuspected means suspected by the session, or silent for over the hedge delay.
	healthSuspected
	healthCount
)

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

func (d *Dispatcher) getHealth(target *origin, now time.Duration) health {
	delay := d.hedging.getDelay()
	switch oldest := target.requests.getFirst(); {
	case target.getSilence(&target.requests, now) >= delay || d.session.IsSuspected(target.id):
		return healthSuspected
	case oldest != nil && now-oldest.sentAt >= delay:
		return healthSlow
	default:
		return healthGood
	}
}
