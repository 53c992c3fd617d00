package router

import (
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// A voter that the client prefers gets its range back at returnPercent of the source's delay, plus returnMargin.
const returnPercent, returnMargin = 120, 500 * time.Microsecond

// rebalance makes at most one optional move, away from a source that answers. It adds no
// reconcile to one that is unfinished in that range, and restarts no listing.
func (r *Router) rebalance(now time.Duration) {
	if now < r.rebalanceTime {
		return
	}
	r.rebalanceTime = now + time.Duration(r.loop.Random().Int64N(int64(2*r.config.RebalanceInterval)))
	var moved *Range
	var target *voter
	isReturn := false
	firstIndex := r.loop.Random().IntN(len(r.ranges))
	for offset := range r.ranges {
		current := r.ranges[(firstIndex+offset)%len(r.ranges)]
		serving := current.findVoter(current.source)
		if serving == nil || !r.streams.IsSettled(current) {
			continue
		}
		if better, isPreferred := r.findBetterVoter(current, serving, now); better != nil {
			if moved, target, isReturn = current, better, isPreferred; !isReturn {
				break
			}
		}
	}
	if moved != nil {
		serving := moved.findVoter(moved.source)
		margin := getRackMargin(serving, target)
		if margin > 0 {
			// The barrier of a voter in a distant rack takes up to two of the round trips that its clients now pay to reach serving.
			margin += 2 * r.getDelay(serving.node, now)
		}
		r.moveAfterProbe(moved, target, func(lag, probeTime time.Duration) bool {
			return r.streams.IsSettled(moved) && (probeTime < lag+margin || r.session.HasReportedItself(moved.source)) &&
				r.isWorthItsCost(moved, serving, target, isReturn || margin > 0, probeTime)
		})
	}
}

// isWorthItsCost reports whether current should now make an optional move to next, which has answered in probeTime. A large range leaves at once only a
// source that reports itself, or whose last batch took longer than the move would. Otherwise it draws, since all clients of a node want to move at the
// same time. Each then sends about maxUnprobedKeys keys in a Config.RebalanceInterval: a range of 5,000 keys moves after 4 s on average.
func (r *Router) isWorthItsCost(current *Range, serving, next *voter, isReturn bool, probeTime time.Duration) bool {
	keyCount, now := r.streams.CountKeys(current), r.loop.Now()
	switch {
	case keyCount <= maxUnprobedKeys:
		return true
	case serving.transitTime > max(r.estimateMoveTime(keyCount, next.node, probeTime), current.minTimeout):
		r.backOffIfFutile(current, now-serving.transitTime, now)
		return true
	case probeTime > 2*serving.transitTime+rackMargin || current.minTimeout >= r.config.SilenceMargin ||
		next.remeasureTime != 0 && now-next.remeasureTime < delayHalfLife:
		// next is busy, as with the moves of other clients, or the last moves have not helped, or next has lately stalled too.
		return false
	case r.session.HasReportedItself(serving.id):
		return true
	default:
		return (isReturn || latency.IsClearlySlower(serving.transitTime, probeTime)) && r.loop.Random().IntN(keyCount) < maxUnprobedKeys
	}
}

// findBetterVoter returns a voter to which current should move although serving answers, or nil.
// isReturn says that the voter is only preferred.
func (r *Router) findBetterVoter(current *Range, serving *voter, now time.Duration) (better *voter, isReturn bool) {
	next := r.chooseSource(current, serving.id, now)
	if next.voter == nil || next.penalty >= penaltySuspected {
		return nil, false
	}
	servingDelay := r.getDelay(serving.node, now) + getRackMargin(serving, next.voter)
	nextDelay := r.getDelay(next.node, now) + getRackMargin(next.voter, serving)
	switch {
	case r.session.HasReportedItself(serving.id):
		return next.voter, false
	case next.penalty > 0 || r.hadBacklog(current, next.voter, now) && r.hadBacklog(current, serving, now):
	case latency.IsClearlySlower(servingDelay, nextDelay):
		return next.voter, false
	case next.voter == current.readOrder[0] && current.minTimeout < r.config.SilenceMargin && nextDelay <= servingDelay*returnPercent/100+returnMargin:
		return next.voter, true
	}
	return nil, false
}
