package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

const (
	// outlierFactor times the 90th percentile of latency is the most that is usual.
	outlierFactor = 2
	// hedgeDelayPercent of that percentile is the wait before a write may be hedged.
	hedgeDelayPercent = 125
	// The percentile rises by 1/8 for a sample above it and falls by 1/80 for one below,
	// which balances when about a tenth of the samples are above. One outlier moves it little.
	riseDivisor, fallDivisor = 8, 80
	// A sample under 1/fastFallRatio of the percentile lowers it by 1/riseDivisor, so that a stall is soon forgotten.
	fastFallRatio = 4
	// A sample moves the typical latency by 1/typicalDivisor of their difference.
	typicalDivisor = 32
	// prepareHedgeFactor times the usual limit is the hedge delay of phase 1, which takes longer
	// than phase 2 and whose duplicate preempts the original.
	prepareHedgeFactor = 2
	// maxHedgeBackoff bounds the growth of the delay between the hedges of one round.
	maxHedgeBackoff = time.Second
	// minLinkSilence exceeds the time between two acknowledgements of a large value's bytes at 10 Mbit/s.
	minLinkSilence = 16 * time.Millisecond
	// hedgeTimePerByte is the cost of a large value's duplicate at 1 Gbit/s. A shorter silence is cheaper to wait for.
	hedgeTimePerByte = 8 * time.Nanosecond
	// Two checks of a large value's link are at least 1/linkCheckDivisor of its age apart.
	linkCheckDivisor = 8
)

// clusterLatency describes the successful requests to all nodes, except those with a large value.
// Each node's own latency is judged against it. See journal/decisions/origins.md.
type clusterLatency struct {
	minDelay, maxDelay time.Duration
	// typical estimates the mean without outliers, and tail the 90th percentile.
	typical, tail time.Duration
	// slowSince is when a sample first exceeded the usual limit since the last that did not, or zero.
	slowSince, firstSlowSample time.Duration
}

func newClusterLatency(minDelay, maxDelay time.Duration) clusterLatency {
	return clusterLatency{minDelay: minDelay, maxDelay: maxDelay, typical: minDelay, tail: min(2*minDelay, maxDelay/outlierFactor)}
}

func (l *clusterLatency) getUsualLimit() time.Duration { return outlierFactor * l.tail }

func (l *clusterLatency) getHedgeDelay() time.Duration {
	return max(l.minDelay, l.tail*hedgeDelayPercent/100)
}

func (l *clusterLatency) addSample(sentAt, now time.Duration) {
	sample := now - sentAt
	switch {
	case sample <= l.getUsualLimit():
		l.slowSince = 0
	case l.slowSince == 0:
		l.slowSince, l.firstSlowSample = now, sample
	case sentAt >= l.slowSince:
		// Two round trips in sequence were slow, which one stall cannot explain.
		l.tail, l.slowSince = max(l.tail, min(sample, l.firstSlowSample)), 0
	}
	l.typical += (min(sample, l.getUsualLimit()) - l.typical) / typicalDivisor
	switch {
	case sample > l.tail:
		l.tail += l.tail / riseDivisor
	case sample < l.tail/fastFallRatio:
		l.tail -= l.tail / riseDivisor
	default:
		l.tail -= l.tail / fallDivisor
	}
	l.tail = min(max(l.tail, l.minDelay/outlierFactor), l.maxDelay/outlierFactor)
}

// shouldHedge reports whether every node that has an attempt of q is measured to be clearly slower than target.
// An attempt at a node that is not suspected also needs room in the window of target, and with a large value, a failed link.
func (q *keyQueue) shouldHedge(target choice, requestLane lane, now time.Duration) bool {
	d := q.writer.dispatcher
	// An overloaded target has old requests before their replies say so.
	targetLatency := d.measureLatency(target.origin, now)
	if oldest := target.origin.requests.getFirst(); oldest != nil {
		targetLatency = max(targetLatency, now-oldest.sentAt)
	}
	for _, id := range q.attempts[:q.attemptCount] {
		if !d.session.IsSuspected(id) && (requestLane == laneLargeValue && !q.checkLinkFailure(id, target.origin.id, now) || target.origin.isFull(requestLane)) {
			return false
		}
		// Half of this request's own wait counts, for a node that answers all others.
		if !latency.IsClearlySlower(max(d.measureLatency(d.getOrigin(id), now), (now-q.sentAt)/2), targetLatency) {
			return false
		}
	}
	return true
}

// checkLinkFailure reports whether node id sends no byte although it has a large value and a probe, while node otherID has answered
// a probe. The age of a large value says nothing: on a slow link it waits for seconds at a healthy node, which acknowledges its bytes.
// It advances hedgeAt to the next check. For example, 70,000 bytes sent at 0 ms cause both probes at 8.3 ms, and a hedge at 16.6 ms.
func (q *keyQueue) checkLinkFailure(id, otherID ring.NodeID, now time.Duration) bool {
	d := q.writer.dispatcher
	silentSince, minSilence := q.sentAt, minLinkSilence+time.Duration(q.getValueBytes())*hedgeTimePerByte
	if oldest := d.getOrigin(id).largeRequests.getFirst(); oldest != nil {
		silentSince = oldest.sentAt
	}
	silentSince = max(silentSince, d.session.GetProgress(id).ReceivedAt)
	silence := now - silentSince
	if silence < minSilence/2 {
		q.hedgeAt = min(q.hedgeAt, max(silentSince+minSilence/2, now+(now-q.sentAt)/linkCheckDivisor))
		return false
	}
	q.hedgeAt = min(q.hedgeAt, max(silentSince+minSilence, now+(now-q.sentAt)/linkCheckDivisor))
	wait, isAnswered := d.session.MeasureRoundTrip(id, silentSince)
	otherRoundTrip, hasOtherAnswered := d.session.MeasureRoundTrip(otherID, silentSince)
	return silence >= minSilence && !isAnswered && hasOtherAnswered && latency.IsClearlySlower(wait, otherRoundTrip)
}

func (q *keyQueue) getHedgeDelay() time.Duration {
	d := q.writer.dispatcher
	delay, shift := d.latency.getHedgeDelay(), q.hedgeCount/2
	if q.key.version.IsZero() {
		// Only successes measure the latency. If it has risen past the delay, each hedge preempts its original, and none succeeds.
		if isPreempted := q.refusers[0] == 0; isPreempted {
			shift += q.failureCount
		}
		delay = prepareHedgeFactor * d.latency.getUsualLimit()
		if q.isGrouped() || q.head.Kind.rewritesNewest() && ring.HasTag(q.key.name) {
			delay *= confirmationHedgeFactor
		}
	}
	return max(delay, min(delay<<min(shift, 16), maxHedgeBackoff, d.config.MaxHedgeDelay))
}

// isGrouped reports whether the next request is of a commit, or for a key that has been in one.
func (q *keyQueue) isGrouped() bool { return q.key.isGrouped || q.head.commit != nil }
