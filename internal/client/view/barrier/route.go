package barrier

import (
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Route is what the client has seen of one range, which decides whether a request needs a barrier.
type Route struct {
	*router.Range
	Span ring.Span

	// lastSource sent the last data seen of the range, at lastSourceClock. It is zero
	// once that connection has ended. otherSourceClock is the last data from any other.
	lastSource                        ring.NodeID
	lastSourceClock, otherSourceClock uint64
	ownWriteClock                     uint64
	// barrierClocks holds, for a voter, when the client sent the last request for which it ran a
	// barrier, on its present connection. The voter has all that the client saw before.
	barrierClocks map[ring.NodeID]uint64
}

func newRoute(placement *router.Range) *Route {
	return &Route{Range: placement, Span: placement.GetSpan(), barrierClocks: map[ring.NodeID]uint64{}}
}

// GetOwnWriteClock returns the clock of the client's last own write to the range, or zero.
func (t *Route) GetOwnWriteClock() uint64 { return t.ownWriteClock }

// RecordObservation follows data of the range from node id, which arrived at clock.
func (t *Route) RecordObservation(id ring.NodeID, clock uint64) {
	if t.lastSource != id {
		t.lastSource, t.otherSourceClock = id, max(t.otherSourceClock, t.lastSourceClock)
	}
	t.lastSourceClock = clock
}

// RecordBarrier follows the answer of node id to a request with a barrier that was sent at sentClock.
func (t *Route) RecordBarrier(id ring.NodeID, sentClock uint64) {
	if t.HasVoter(id) {
		t.barrierClocks[id] = max(t.barrierClocks[id], sentClock)
	}
}

// forgetConnection treats what id has sent as another node's, since id may restart.
func (t *Route) forgetConnection(id ring.NodeID) {
	if t.lastSource == id {
		t.lastSource = 0
	}
	delete(t.barrierClocks, id)
}

// SelectBarrier says whether id may be behind what the client has read, or behind
// its own write at ownWriteClock. barrierClock is the clock of a barrier that is
// certain to precede the request, or zero.
func (t *Route) SelectBarrier(id ring.NodeID, barrierClock, ownWriteClock uint64) wire.BarrierMode {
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
