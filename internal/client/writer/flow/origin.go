package flow

import (
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
)

// origin is the flow control of one node.
type origin struct {
	id ring.NodeID
	// requests and largeRequests hold the outstanding requests, oldest first. The age of a
	// request of router.LaneLargeValue says nothing of the node's latency.
	requests, largeRequests intrusive.List[Request]
	// outstandingCosts should stay below windows, which the node sets. See wire.GetRequestCost.
	outstandingCosts, windows [router.LaneCount]int
	// windowEnds has the time from which an unused window falls to the node's idle window.
	windowEnds [router.LaneCount]time.Duration
	// smallPauseEnd and largePauseEnd are zero unless the node has paused those lanes. pauseTask, which may be nil, runs at the earlier.
	smallPauseEnd, largePauseEnd time.Duration
	pauseTask                    *eventloop.Task
	// isRequestingWindow is set while a wire.WindowRequest is outstanding, and isAwaited while Table.awaitedOrigins has the node.
	isRequestingWindow, isAwaited bool
	// requestingRoute, which may be nil, caused the last wire.WindowRequest. It uses a grant first, so that smaller values of other routes cannot fill it.
	requestingRoute *route
	// largeGrantAt is when the values of the last grant for router.LaneLargeValue had been sent.
	largeGrantAt time.Duration
	// routes holds the routes of the current ring in which the node votes.
	routes                     []*route
	nextRouteIndex             int
	lastAttemptAt, lastReplyAt time.Duration
}

func (t *Table) getOrigin(id ring.NodeID) *origin {
	target := t.origins[id]
	if target == nil {
		target = &origin{id: id}
		for index := range target.windows {
			target.windows[index] = min(maxInitialWindow, t.config.MaxWindow)
		}
		t.origins[id] = target
	}
	return target
}

// PruneOrigins forgets the nodes that have left current. One with an outstanding request goes at a later change.
func (t *Table) PruneOrigins(current *ring.Ring) {
	maps.DeleteFunc(t.origins, func(id ring.NodeID, target *origin) bool {
		return current.FindNode(id) == nil && target.requests.GetLength()+target.largeRequests.GetLength() == 0
	})
}

func (o *origin) isFull(requestLane router.Lane) bool {
	return o.outstandingCosts[requestLane] >= o.windows[requestLane]
}

func (o *origin) getRequestList(requestLane router.Lane) *intrusive.List[Request] {
	if requestLane == router.LaneLargeValue {
		return &o.largeRequests
	}
	return &o.requests
}

// listRequests returns a snapshot of all outstanding requests.
func (o *origin) listRequests() []*Request {
	return append(o.requests.ListElements(), o.largeRequests.ListElements()...)
}

// getSilence returns how long the node has had a request of requests and answered nothing.
func (o *origin) getSilence(requests *intrusive.List[Request], now time.Duration) time.Duration {
	oldest := requests.GetFirst()
	if oldest == nil {
		return 0
	}
	return now - max(oldest.SentAt, o.lastReplyAt)
}

// GetOutstanding implements router.Origins.
func (t *Table) GetOutstanding(id ring.NodeID, requestLane router.Lane) router.Outstanding {
	target := t.getOrigin(id)
	outstanding := router.Outstanding{
		IsFull: target.isFull(requestLane), IsPaused: target.isPaused(requestLane), MaxCost: t.getMaxCost(target, requestLane), LastReplyAt: target.lastReplyAt,
	}
	if oldest := target.requests.GetFirst(); oldest != nil {
		outstanding.OldestSentAt = oldest.SentAt
	}
	if oldest := target.largeRequests.GetFirst(); oldest != nil {
		outstanding.OldestLargeSentAt = oldest.SentAt
	}
	return outstanding
}

// IsOverloaded reports whether node id has paused the client's small writes, or is crowded and has answered no request for maxSilence.
func (t *Table) IsOverloaded(id ring.NodeID, maxSilence time.Duration) bool {
	target := t.origins[id]
	return target != nil && (target.isPaused(router.LaneNoValue) || t.isCrowded(id) && target.getSilence(&target.requests, t.loop.Now()) >= maxSilence)
}

// IsFull reports whether the window of node id has no room for a request of requestLane.
func (t *Table) IsFull(id ring.NodeID, requestLane router.Lane) bool {
	target := t.getOrigin(id)
	return target.isFull(requestLane) || target.isPaused(requestLane)
}
