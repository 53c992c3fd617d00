package router

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Each client probes for itself, and most when all nodes are late. So thousands of clients could fill a node with probes,
// and with the moves that follow them, and so keep it late. See journal/decisions/many-clients.md.
const (
	// A client probes a node once in passesPerProbe of its pass times, so that all clients together take about that share of its loop.
	passesPerProbe = 32
	// maxProbeBurst is one probe for each range of a node.
	maxProbeBurst = 3
	// A move takes roundTripFactor round trips to the next source, and a turn of that node's loop for each keysPerTurn keys of the range.
	// At most maxTurnCount turns count: they multiply the error of one probe, and a prefix is current before its keys have been compared.
	roundTripFactor, keysPerTurn, maxTurnCount = 4, 1024, 8
	// A move of up to maxUnprobedKeys keys costs a node with few clients about as much as a probe.
	maxUnprobedKeys = wire.MaxKeysPerRequest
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

func (r *Router) isLarge(target *Range) bool { return r.streams.CountKeys(target) > maxUnprobedKeys }

// estimateMoveTime takes the excess of roundTrip over the network's for a turn of the loop of next.
func (r *Router) estimateMoveTime(keyCount int, next *node, roundTrip time.Duration) time.Duration {
	turnTime := max(roundTrip-r.session.GetShortestRoundTrip(next.id), 0)
	return roundTripFactor*roundTrip + time.Duration(min(keyCount/keysPerTurn, maxTurnCount))*turnTime
}

// isMoveDue reports whether current has waited for its source, which is late since deadline, for timeout and for as long as a move to next
// would take. Otherwise it has that checked again. next must first answer a probe, unless the move costs no more than that.
// In a mass start or after an outage all voters are seconds behind, and each move would add a load to their queues.
func (r *Router) isMoveDue(current *Range, next *node, deadline, timeout, now time.Duration) bool {
	hasTimedOut, keyCount := current.hasPassed(deadline+timeout, now), r.streams.CountKeys(current)
	passTime := r.session.GetPassTime(next.id)
	switch {
	case passTime > 0 && !hasTimedOut:
		return false
	case passTime == 0 && keyCount <= maxUnprobedKeys:
		return hasTimedOut
	}
	// At a node with few clients the probe overlaps the timeout, so that it adds nothing to a failover.
	r.session.Connect(next.id)
	roundTrip, isAnswered := r.session.MeasureRoundTrip(next.id, max(deadline-roundTripLifetimeFactor*next.roundTrip, next.remeasureTime))
	if !isAnswered {
		return current.hasPassed(r.getProbeCheckTime(roundTrip, now), now)
	}
	next.roundTrip = roundTrip
	dueTime := deadline + r.estimateMoveTime(keyCount, next, roundTrip)
	// One stall of next, or of the client, must not cause a long wait. But the source may have shared it, and gets time to catch up too.
	if interval := max(monitorInterval, passesPerProbe*passTime); dueTime-now > monitorInterval && now-next.remeasureTime >= interval {
		next.remeasureTime, next.recoveryTime = now, now+min(roundTrip/roundTripFactor, r.config.StaleAfter)
		current.checkTime = min(current.checkTime, now+confirmationDelay)
	}
	return current.hasPassed(max(dueTime, next.recoveryTime), now) && hasTimedOut
}

// getProbeCheckTime returns when to look again for the answer to a probe that has waited for elapsed.
func (r *Router) getProbeCheckTime(elapsed, now time.Duration) time.Duration {
	return now + min(max(elapsed, confirmationDelay/2), r.config.SilenceMargin)
}
