package router

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// maxReadHedgeDelay is as high as the default for writes. Below the latency of an overload, it would have every read hedged.
const maxReadHedgeDelay = 5 * time.Second

// If most reads go to one slow voter, the hedge delay adapts to that voter, and only a hedge can show that another is faster.
// So one in readsPerEarlyHedge of the reads that have waited for EarlyHedgeDelay is hedged then. Each such hedge that is
// clearly faster allows two more, up to maxEarlyHedgeBurst, and their replies lower the hedge delay.
const (
	EarlyHedgeDelay                        = 100 * time.Millisecond
	readsPerEarlyHedge, maxEarlyHedgeBurst = 32, 64
)

// The penalties of reads and streams. Direct evidence outweighs a neighbor's hint.
const (
	// penaltyNoCursor is for a new source that would have to compare every key, such as a voter that has just joined the range.
	penaltyNoCursor = 1 << iota
	penaltySuspected
	penaltyStale
	penaltyFailed
)

// ChooseReader returns the voter for a plain read of target, among those that isExcluded, which may be nil, allows. It may be asked from
// retryAt. Among equals it is the range's source, which needs no barrier. If every voter is excluded, it returns zero and a time to try again.
func (r *Router) ChooseReader(target *Range, isExcluded func(ring.NodeID) bool) (id ring.NodeID, retryAt time.Duration) {
	now := r.loop.Now()
	best := r.chooseReader(target, now, func(next *voter) (int, bool) { return 0, isExcluded == nil || !isExcluded(next.id) })
	if best.voter == nil {
		return 0, now + maxReadRetryDelay
	}
	return best.id, best.retryAt
}

// chooseReader applies chooseVoter to a read or a stream. getPenalty adds to a voter's own penalty, or excludes it.
func (r *Router) chooseReader(target *Range, now time.Duration, getPenalty func(*voter) (penalty int, isAllowed bool)) candidate {
	order := make([]*voter, 0, ring.ReplicaCount+1)
	if serving := target.findVoter(target.source); serving != nil {
		order = append(order, serving)
	}
	for _, next := range target.readOrder {
		if next.id != target.source {
			order = append(order, next)
		}
	}
	return chooseVoter(order, now, r.typicalDelay, func(next *voter) candidate {
		penalty, isAllowed := getPenalty(next)
		if !isAllowed {
			return candidate{}
		}
		described := candidate{voter: next, penalty: penalty + r.computePenalty(target, next, now), retryAt: next.readBreaker.retryAt}
		if next.id != target.source {
			// Only the monitor judges the speed of the source.
			described.latency = r.getDelay(next.node, now)
		}
		return described
	})
}

// computePenalty ranks the voters that have failed by the time of their failure, so that retries visit them in turn.
func (r *Router) computePenalty(target *Range, subject *voter, now time.Duration) (penalty int) {
	if r.hasFailed(subject, now) {
		for _, other := range target.voters {
			if other.readBreaker.failedAt <= subject.readBreaker.failedAt {
				penalty += penaltyFailed
			}
		}
		return penalty
	}
	if subject.isDown || r.session.IsSuspected(subject.id) {
		penalty += penaltySuspected
	}
	if r.isRecent(subject.staleTime, now) {
		penalty += penaltyStale
	}
	return penalty
}

func (r *Router) hasFailed(subject *voter, now time.Duration) bool {
	return r.isRecent(subject.readBreaker.failedAt, now)
}

func (r *Router) isRecent(eventTime, now time.Duration) bool {
	return eventTime != 0 && now-eventTime < r.config.AvoidDuration
}

// GetReadHedgeDelay returns how long a plain read with barrier waits for one voter before it also asks another.
func (r *Router) GetReadHedgeDelay(barrier wire.BarrierMode) time.Duration {
	return r.getReadLatency(barrier).getUsualLimit()
}

// TakeEarlyHedge reports whether a read that has waited for EarlyHedgeDelay may be hedged now, and charges for that.
func (r *Router) TakeEarlyHedge() bool {
	if r.earlyHedgeCredit++; r.earlyHedgeCredit <= 0 {
		return false
	}
	r.earlyHedgeCredit -= readsPerEarlyHedge
	return true
}

// RecordEarlyHedgeReply follows the reply to an early hedge that was sent at sentAt, and has overtaken the request of firstSentAt.
func (r *Router) RecordEarlyHedgeReply(firstSentAt, sentAt time.Duration) {
	if now := r.loop.Now(); latency.IsClearlySlower(now-firstSentAt, now-sentAt) {
		r.earlyHedgeCredit = min(r.earlyHedgeCredit+2*readsPerEarlyHedge, maxEarlyHedgeBurst*readsPerEarlyHedge)
	}
}

// RecordReadLatency follows the reply to a plain read with barrier that was sent at sentAt.
func (r *Router) RecordReadLatency(barrier wire.BarrierMode, sentAt time.Duration) {
	r.getReadLatency(barrier).addSample(sentAt, r.loop.Now())
}

func (r *Router) getReadLatency(barrier wire.BarrierMode) *clusterLatency {
	if barrier == wire.BarrierNone {
		return &r.readLatency
	}
	return &r.barrierLatency
}

// RecordReadFailure follows a read or a stream of target that node id has refused or answered wrongly.
func (r *Router) RecordReadFailure(target *Range, id ring.NodeID) {
	if id == session.RelayID {
		target.relayBreaker.recordFailure(r.loop, minReadRetryDelay, maxReadRetryDelay)
	} else if failed := target.findVoter(id); failed != nil {
		failed.readBreaker.recordFailure(r.loop, minReadRetryDelay, maxReadRetryDelay)
	}
}

// RecordAnswer records that node id serves target, with a lag that is high if isStale.
func (r *Router) RecordAnswer(target *Range, id ring.NodeID, isStale bool) {
	if answered := target.findVoter(id); answered != nil {
		answered.readBreaker.allowRequests()
		if answered.staleTime = 0; isStale {
			answered.staleTime = r.loop.Now()
		}
	}
}

// RecordCompletion follows a read or a stream's request that is complete. Only that shortens the backoffs of the range, since a
// stream can answer many times and yet fail at the same key.
func (t *Range) RecordCompletion() {
	t.relayBreaker.openCount = 0
	for _, member := range t.voters {
		member.readBreaker.openCount = 0
	}
}

// IsReceivingPage reports whether a reply with several records is probably arriving from node id over a congested link.
// A hedge would send them again.
func (r *Router) IsReceivingPage(id ring.NodeID) bool {
	progress, now := r.session.GetProgress(id), r.loop.Now()
	return isCongested(progress, now) && now-progress.ReceivedAt < loadedSilenceTimeout
}
