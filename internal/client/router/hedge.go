package router

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

const (
	// hedgeDelayPercent of the 90th percentile of latency is the wait before a write may be hedged.
	hedgeDelayPercent = 125
	// minLinkSilence exceeds the time between two acknowledgements of a large value's bytes at 10 Mbit/s.
	minLinkSilence = 16 * time.Millisecond
	// hedgeTimePerByte is the cost of a large value's duplicate at 1 Gbit/s. A shorter silence is cheaper to wait for.
	hedgeTimePerByte = 8 * time.Nanosecond
	// Two checks of a large value's link are at least 1/linkCheckDivisor of its age apart.
	linkCheckDivisor = 8
	// The silence that a slow transfer allows decays to zero in slowTransferDecayFactor times its length.
	slowTransferDecayFactor = 16
)

// GetWriteHedgeDelay returns how long a write waits for its origin before the first ShouldHedge.
func (r *Router) GetWriteHedgeDelay() time.Duration {
	return max(r.config.MinWriteHedgeDelay, r.writeLatency.tail*hedgeDelayPercent/100)
}

// Hedge is a further attempt that a write could make.
type Hedge struct {
	Write
	// Target is the result of ChooseOrigin.
	Target     ring.NodeID
	ValueBytes int
	// SentAt is the time of the last attempt.
	SentAt time.Duration
	// NextCheckAt is when the caller will ask again. ShouldHedge may make it earlier.
	NextCheckAt time.Duration
}

// ShouldHedge reports whether every node that has an attempt is measured to be clearly slower than the target.
// An attempt at a node that is not suspected also needs room in the target's window. A large value needs a failed link,
// or a report by a node: the client's own probes are also late when its uplink is full.
func (r *Router) ShouldHedge(hedge *Hedge, now time.Duration) bool {
	target := r.origins.GetOutstanding(hedge.Target, hedge.Lane)
	// An overloaded target has old requests before their replies say so.
	target.LastReplyAt = 0
	targetLatency := r.measureLatency(r.getNode(hedge.Target), target, now)
	for _, id := range hedge.Attempts {
		outstanding := r.origins.GetOutstanding(id, hedge.Lane)
		if hedge.Lane == LaneLargeValue && !r.session.IsReported(id) && !r.checkLinkFailure(hedge, id, outstanding, now) ||
			target.IsFull && !r.session.IsSuspected(id) {
			return false
		}
		// Half of this request's own wait counts, for a node that answers all others.
		if !latency.IsClearlySlower(max(r.measureLatency(r.getNode(id), outstanding, now), (now-hedge.SentAt)/2), targetLatency) {
			return false
		}
	}
	return true
}

// checkLinkFailure reports whether node id sends no byte although it has a large value and a probe, while the target has answered
// a probe. The age of a large value says nothing: on a slow link it waits for seconds at a healthy node, which acknowledges its bytes.
// For example, 70,000 bytes sent at 0 ms cause both probes at 8.3 ms, and a hedge at 16.6 ms.
func (r *Router) checkLinkFailure(hedge *Hedge, id ring.NodeID, outstanding Outstanding, now time.Duration) bool {
	minSilence := max(minLinkSilence+time.Duration(hedge.ValueBytes)*hedgeTimePerByte, r.measureTransferTime(id, hedge.SentAt, now))
	silentSince := max(cmp.Or(outstanding.OldestLargeSentAt, hedge.SentAt), r.session.GetProgress(id).ReceivedAt)
	silence, earliestCheck := now-silentSince, now+(now-hedge.SentAt)/linkCheckDivisor
	if silence < minSilence/2 {
		hedge.NextCheckAt = min(hedge.NextCheckAt, max(silentSince+minSilence/2, earliestCheck))
		return false
	}
	hedge.NextCheckAt = min(hedge.NextCheckAt, max(silentSince+minSilence, earliestCheck))
	wait, isAnswered := r.session.MeasureRoundTrip(id, silentSince)
	targetRoundTrip, hasTargetAnswered := r.session.MeasureRoundTrip(hedge.Target, silentSince)
	return silence >= minSilence && !isAnswered && hasTargetAnswered && latency.IsClearlySlower(wait, targetRoundTrip)
}

// measureTransferTime returns for how long large values have lately advanced without arriving, up to loadSilenceTimeout. It includes
// the one that node id was sent at sentAt. A duplicate would take as long, and a full link silences a connection with each lost segment.
func (r *Router) measureTransferTime(id ring.NodeID, sentAt, now time.Duration) time.Duration {
	if progress := r.session.GetProgress(id); progress.BulkDeliveredBytes < progress.BulkQueuedBytes {
		transferTime := min(progress.ReceivedAt-sentAt, loadSilenceTimeout)
		r.slowTransferEnd = max(r.slowTransferEnd, progress.ReceivedAt+slowTransferDecayFactor*transferTime)
	}
	return (r.slowTransferEnd - now) / slowTransferDecayFactor
}
