package view

import (
	"maps"
	"sort"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// route is what the client has seen of one range, which decides whether a request needs a barrier.
type route struct {
	*router.Range
	span ring.Span

	// lastSource sent the last data seen of the range, at lastSourceClock. It is zero
	// once that connection has ended. otherSourceClock is the last data from any other.
	lastSource                        ring.NodeID
	lastSourceClock, otherSourceClock uint64
	ownWriteClock                     uint64
	// barrierClocks holds, for a voter, when the client sent the last request for which it ran a
	// barrier, on its present connection. The voter has all that the client saw before.
	barrierClocks map[ring.NodeID]uint64
}

func newRoute(placement *router.Range) *route {
	return &route{Range: placement, span: placement.GetSpan(), barrierClocks: map[ring.NodeID]uint64{}}
}

func (t *route) recordObservation(id ring.NodeID, clock uint64) {
	if t.lastSource != id {
		t.lastSource, t.otherSourceClock = id, max(t.otherSourceClock, t.lastSourceClock)
	}
	t.lastSourceClock = clock
}

func (t *route) recordBarrier(id ring.NodeID, sentClock uint64) {
	if t.HasVoter(id) {
		t.barrierClocks[id] = max(t.barrierClocks[id], sentClock)
	}
}

// forgetConnection treats what id has sent as another node's, since id may restart.
func (t *route) forgetConnection(id ring.NodeID) {
	if t.lastSource == id {
		t.lastSource = 0
	}
	delete(t.barrierClocks, id)
}

// selectBarrier says whether id may be behind what the client has read, or behind
// its own write at ownWriteClock. barrierClock is that of a barrier which is
// certain to precede the request, or zero.
func (t *route) selectBarrier(id ring.NodeID, barrierClock, ownWriteClock uint64) wire.BarrierMode {
	barrierClock = max(barrierClock, t.barrierClocks[id])
	requiredClock := max(t.otherSourceClock, ownWriteClock)
	if t.lastSource != id {
		requiredClock = max(requiredClock, t.lastSourceClock)
	}
	switch {
	case barrierClock > requiredClock:
		return wire.BarrierNone
	case requiredClock == 0 && t.ownWriteClock == 0:
		// Nothing can go back, so a replica without a quorum may answer.
		return wire.BarrierOptional
	default:
		return wire.BarrierRequired
	}
}

func (r *Reader) findRouteIndex(slot ring.Slot) int {
	return sort.Search(len(r.routes), func(index int) bool { return r.routes[index].span.Last >= slot })
}

func (r *Reader) findRoute(slot ring.Slot) *route { return r.routes[r.findRouteIndex(slot)] }

// updateRoutes follows the router's ranges, and reports whether the spans have changed.
func (r *Reader) updateRoutes() (isRepartitioned bool) {
	routes := make([]*route, len(r.router.ListRanges()))
	for index, placement := range r.router.ListRanges() {
		span := placement.GetSpan()
		overlapping := r.routes[r.findRouteIndex(span.First) : r.findRouteIndex(span.Last)+1]
		updated := overlapping[0]
		if updated.Range != placement {
			updated, isRepartitioned = newRoute(placement), true
			for _, previous := range overlapping {
				updated.otherSourceClock = max(updated.otherSourceClock, previous.otherSourceClock, previous.lastSourceClock)
				updated.ownWriteClock = max(updated.ownWriteClock, previous.ownWriteClock)
			}
		}
		// A node that stops voting may discard its state.
		maps.DeleteFunc(updated.barrierClocks, func(id ring.NodeID, _ uint64) bool { return !placement.HasVoter(id) })
		if !placement.HasVoter(updated.lastSource) {
			updated.lastSource = 0
		}
		routes[index] = updated
	}
	r.routes = routes
	return isRepartitioned
}
