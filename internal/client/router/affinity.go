package router

import "time"

// A busy node sends a packet to each of its views in every batch. A client that writes to its views' source gets its replies in those
// packets, and the other voters send it none. That costs each origin exchanges with four neighbors instead of two, which pays only in a
// small, busy cluster. See journal/decisions/saturation.md.
const (
	// minAffinityRatePerNode is the requests a second, for each node of the ring, from which the nodes are probably busy.
	minAffinityRatePerNode = 150
	// A client with more than maxAffinityRate requests a second fills a packet to every voter, and would overload one.
	maxAffinityRate = 6000
	rateWindow      = 100 * time.Millisecond
)

// requestRate measures a client's requests over the last complete window.
type requestRate struct {
	windowStart      time.Duration
	count, perSecond int
}

func (r *requestRate) addRequest(now time.Duration) {
	if elapsed := now - r.windowStart; elapsed >= rateWindow {
		*r = requestRate{windowStart: now, perSecond: int(time.Duration(r.count) * time.Second / elapsed)}
	}
	r.count++
}

// favorsSource reports whether a client of a ring with nodeCount nodes should write to its views' source.
// A client that is polled does so at any low rate, since it then sends a third of the packets in a tick.
func (r *requestRate) favorsSource(nodeCount int, isPolled bool) bool {
	return (isPolled || minAffinityRatePerNode*nodeCount <= r.perSecond) && r.perSecond <= maxAffinityRate
}
