package router

import "time"

// Each client probes for itself, and most when all nodes are late. So thousands of clients could fill a node with probes,
// and with the moves that follow them, and so keep it late. See journal/decisions/many-clients.md.
const (
	// A client probes a node once in passesPerProbe of its pass times, so that all clients together take about that share of its loop.
	passesPerProbe = 32
	// maxProbeBurst is one probe for each range of a node.
	maxProbeBurst = 3
	// roundTripFactor times the round trip to a node with many clients is the least lateness for which a range moves there.
	roundTripFactor = 4
	// A round trip stays valid for roundTripLifetimeFactor times its length, so a slow node is probed less often.
	roundTripLifetimeFactor = 8
)

// takeProbeTurn reports whether the budget allows a probe of target now, and charges for it. A node with few clients has no limit.
func (r *Router) takeProbeTurn(target *node) bool {
	now, interval := r.loop.Now(), passesPerProbe*r.session.GetPassTime(target.id)
	budgetTime := max(target.probeBudgetTime, now) + interval
	if interval > 0 && budgetTime-now > maxProbeBurst*interval {
		return false
	}
	target.probeBudgetTime = budgetTime
	return true
}

// hasShownSpeed reports whether next is worth a move from a source that is late since deadline, and otherwise has that checked again.
// A node with many clients must first answer a probe. In a mass start all are seconds behind, and each move would add a load to their queues.
func (r *Router) hasShownSpeed(next *node, deadline, now time.Duration) bool {
	if r.session.GetPassTime(next.id) == 0 {
		return true
	}
	roundTrip, isAnswered := r.session.MeasureRoundTrip(next.id, deadline-roundTripLifetimeFactor*next.roundTrip)
	if !isAnswered {
		return r.hasPassed(now+r.config.SilenceMargin, now)
	}
	next.roundTrip = roundTrip
	return r.hasPassed(deadline+roundTripFactor*roundTrip, now)
}
