// Package barrier decides which requests of a client need a barrier, so that its reads never go back and show its own writes.
//
// A logical clock orders what the client sends and sees. For example, node 1 answers a read at clock 5, and the next read of that range
// goes to node 2. Node 2 may lack what node 1 showed, so the request asks for a barrier, unless node 2 has run one for a request sent after 5.
//
// Call every method on the loop.
package barrier

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// ownWriteBucketCount trades memory against barriers for keys that only share a
// bucket with a written key.
const ownWriteBucketCount = 1 << 13

// Tracker holds a Route for each range of the router.
type Tracker struct {
	loop   eventloop.Loop
	router *router.Router
	// routes is sorted, and covers every slot. Before the first ring it has one route with no voter.
	routes      []*Route
	incarnation uint64
	// incarnationTime is when the incarnation last changed, or zero.
	incarnationTime time.Duration
	// clock is a counter, not a time.
	clock uint64
	// ownWriteClocks holds the clock of the last own write to each bucket of slots.
	ownWriteClocks []uint64
}

// NewTracker returns the Tracker of a client that has seen nothing.
func NewTracker(loop eventloop.Loop, ranges *router.Router) *Tracker {
	t := &Tracker{loop: loop, router: ranges}
	for _, placement := range ranges.ListRanges() {
		t.routes = append(t.routes, newRoute(placement))
	}
	return t
}

// ListRoutes returns the routes, parallel to the router's ranges. The result is read-only.
func (t *Tracker) ListRoutes() []*Route { return t.routes }

func (t *Tracker) findRouteIndex(slot ring.Slot) int {
	return sort.Search(len(t.routes), func(index int) bool { return t.routes[index].Span.Last >= slot })
}

// FindRoute returns the route that contains slot.
func (t *Tracker) FindRoute(slot ring.Slot) *Route { return t.routes[t.findRouteIndex(slot)] }

// GetIncarnation returns the incarnation of the last ring.
func (t *Tracker) GetIncarnation() uint64 { return t.incarnation }

// IsOfPresentIncarnation reports whether a request that was first sent at startTime can have no result from before a recovery.
func (t *Tracker) IsOfPresentIncarnation(startTime time.Duration) bool {
	return startTime > t.incarnationTime
}

// HasObservations reports whether the client has seen data of any range, or has written. Until then, any source may answer without a barrier.
func (t *Tracker) HasObservations() bool {
	return slices.ContainsFunc(t.routes, func(current *Route) bool {
		return max(current.lastSourceClock, current.otherSourceClock, current.ownWriteClock) != 0
	})
}

// AdvanceClock returns the clock of a new event.
func (t *Tracker) AdvanceClock() uint64 {
	t.clock++
	return t.clock
}

// RecordOwnWrite makes later reads of the slot of key ask for a barrier.
func (t *Tracker) RecordOwnWrite(key string) {
	if t.ownWriteClocks == nil {
		t.ownWriteClocks = make([]uint64, ownWriteBucketCount)
	}
	slot, clock := ring.HashKey(key), t.AdvanceClock()
	t.ownWriteClocks[getOwnWriteBucket(slot)], t.FindRoute(slot).ownWriteClock = clock, clock
}

func getOwnWriteBucket(slot ring.Slot) int { return int(slot) / (ring.SlotCount / ownWriteBucketCount) }

// GetOwnWriteClock returns a clock that is no earlier than the last own write to key.
func (t *Tracker) GetOwnWriteClock(key string) uint64 {
	if t.ownWriteClocks == nil {
		return 0
	}
	return t.ownWriteClocks[getOwnWriteBucket(ring.HashKey(key))]
}

// HandleDisconnect follows the end of the connection to node id.
func (t *Tracker) HandleDisconnect(id ring.NodeID) {
	for _, current := range t.routes {
		current.forgetConnection(id)
	}
}

// HandleRing follows the router's handling of current. previous is nil for the first ring.
func (t *Tracker) HandleRing(previous, current *ring.Ring) (isRepartitioned, isNewIncarnation bool) {
	isNewIncarnation = previous != nil && current.Incarnation != t.incarnation
	t.incarnation, isRepartitioned = current.Incarnation, t.updateRoutes()
	if isNewIncarnation {
		t.incarnationTime = t.loop.Now()
		for _, changed := range t.routes {
			changed.otherSourceClock = t.AdvanceClock()
		}
	}
	return isRepartitioned, isNewIncarnation
}

// updateRoutes follows the router's ranges, and reports whether the spans have changed.
func (t *Tracker) updateRoutes() (isRepartitioned bool) {
	routes := make([]*Route, len(t.router.ListRanges()))
	for index, placement := range t.router.ListRanges() {
		span := placement.GetSpan()
		overlapping := t.routes[t.findRouteIndex(span.First) : t.findRouteIndex(span.Last)+1]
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
	invariant.Check(routes[0].Span.First == 0 && routes[len(routes)-1].Span.Last == ring.SlotCount-1, "%d routes do not cover the ring", len(routes))
	t.routes = routes
	return isRepartitioned
}
