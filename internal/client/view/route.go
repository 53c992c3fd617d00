package view

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// Bounds on the delay before a voter that failed is tried again for want of a better one.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// route is the client's state for one range: whom to ask, and what it has seen.
type route struct {
	span ring.Span
	// voters is in the client's order of preference.
	voters []*voter
	// source feeds the range's views, or is zero.
	source ring.NodeID
	// confirmationTime is when an overdue source is checked for the last time, or zero.
	confirmationTime time.Duration
	// minTimeout is the lateness that recent false alarms have shown to be usual in the range. It last changed at minTimeoutTime.
	minTimeout, minTimeoutTime time.Duration
	// failureCount counts the failures since the last success.
	failureCount int
	// relayRetryTime is when a relay may next be asked for a stream.
	relayRetryTime time.Duration
	// isReplaced is set when a split or merge has ended the route.
	isReplaced bool

	// lastSource sent the last data seen of the range, at lastSourceClock. It is zero
	// once that connection has ended. otherSourceClock is the last data from any other.
	lastSource                        ring.NodeID
	lastSourceClock, otherSourceClock uint64
	ownWriteClock                     uint64
}

type voter struct {
	id     ring.NodeID
	isDown bool
	// barrierClock is when the client sent the last request for which the voter ran a
	// barrier, on its present connection. The voter has all that the client saw before.
	barrierClock uint64
	// failureTime and staleTime are when it last failed and last reported a high lag, or zero.
	failureTime, staleTime time.Duration
	// isProbed is set while a read tests whether it could be the source.
	isProbed bool
	// barrierTime, unless zero, is since when a barrier has been due from it as a source that is suspected or stale.
	barrierTime time.Duration
	// backlogTime is when it last sent an old watermark although its barriers were recent. hasBacklog says that barrierTime is for that.
	backlogTime time.Duration
	hasBacklog  bool
	// isOverdue says that it was left for its silence.
	isOverdue bool
}

func (t *route) findVoter(id ring.NodeID) *voter {
	for _, candidate := range t.voters {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (t *route) recordObservation(id ring.NodeID, clock uint64) {
	if t.lastSource != id {
		t.lastSource, t.otherSourceClock = id, max(t.otherSourceClock, t.lastSourceClock)
	}
	t.lastSourceClock = clock
}

func (t *route) recordBarrier(id ring.NodeID, sentClock uint64) {
	if target := t.findVoter(id); target != nil {
		target.barrierClock = max(target.barrierClock, sentClock)
	}
}

// forgetConnection treats what id has sent as another node's, since id may restart.
func (t *route) forgetConnection(id ring.NodeID) {
	if t.lastSource == id {
		t.lastSource = 0
	}
	if target := t.findVoter(id); target != nil {
		target.barrierClock = 0
	}
}

// selectBarrier says whether id may be behind what the client has read, or behind
// its own write at ownWriteClock. barrierClock is that of a barrier which is
// certain to precede the request, or zero.
func (t *route) selectBarrier(id ring.NodeID, barrierClock, ownWriteClock uint64) wire.BarrierMode {
	if target := t.findVoter(id); target != nil {
		barrierClock = max(barrierClock, target.barrierClock)
	}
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

// GetSource returns the node that feeds the views of slot, or zero.
func (r *Reader) GetSource(slot ring.Slot) ring.NodeID { return r.findRoute(slot).source }

// updateRoutes follows current, and reports whether the spans have changed.
func (r *Reader) updateRoutes(current *ring.Ring) (isRepartitioned bool) {
	preferred := planSources(current, r.placementSeed)
	routes := make([]*route, len(current.Ranges))
	for index := range current.Ranges {
		updated := &current.Ranges[index]
		overlapping := r.routes[r.findRouteIndex(updated.First) : r.findRouteIndex(updated.Last)+1]
		routes[index] = overlapping[0]
		if overlapping[0].span != updated.Span {
			routes[index], isRepartitioned = replaceRoutes(overlapping, updated.Span), true
		}
		r.updateVoters(routes[index], current, updated.Voters, preferred[index])
	}
	r.routes = routes
	return isRepartitioned
}

func replaceRoutes(overlapping []*route, span ring.Span) *route {
	replacement := &route{span: span, source: overlapping[0].source}
	for _, previous := range overlapping {
		previous.isReplaced = true
		replacement.otherSourceClock = max(replacement.otherSourceClock, previous.otherSourceClock, previous.lastSourceClock)
		replacement.ownWriteClock = max(replacement.ownWriteClock, previous.ownWriteClock)
	}
	return replacement
}

// updateVoters puts preferred first, and the others in an order that differs among
// clients, so that a failed source's load spreads.
func (r *Reader) updateVoters(target *route, current *ring.Ring, ids []ring.NodeID, preferred ring.NodeID) {
	if !slices.Contains(ids, target.lastSource) {
		// A node that stops voting may discard its state.
		target.lastSource = 0
	}
	voters := make([]*voter, len(ids))
	for index, id := range ids {
		voters[index] = cmp.Or(target.findVoter(id), &voter{id: id})
		node := current.FindNode(id)
		voters[index].isDown = node == nil || !node.State.IsRunning()
	}
	computeRank := func(candidate *voter) uint64 {
		if candidate.id == preferred {
			return 0
		}
		return hashNode(candidate.id, r.placementSeed)
	}
	slices.SortFunc(voters, func(left, right *voter) int { return cmp.Compare(computeRank(left), computeRank(right)) })
	target.voters = voters
}

// planSources covers the ring with few nodes, so that one message carries the changes of
// several ranges. Where a source's arc ends, it takes a node whose arc starts there, so each
// voter of a range gets a third of the clients. It plans for Target, which a brief failure does not change.
// journal/decisions/delivery.md compares this with taking each range from the writers' origin.
func planSources(current *ring.Ring, seed uint64) []ring.NodeID {
	sources := make([]ring.NodeID, len(current.Ranges))
	firstIndex := current.FindRangeIndex(ring.Slot(seed))
	var source ring.NodeID
	var previous []ring.NodeID
	for offset := range sources {
		index := (firstIndex + offset) % len(sources)
		candidates := current.Ranges[index].Target
		if len(candidates) == 0 {
			candidates = current.Ranges[index].Voters
		}
		if !slices.Contains(candidates, source) {
			source = 0
			for _, id := range candidates {
				if !slices.Contains(previous, id) && (source == 0 || hashNode(id, seed) < hashNode(source, seed)) {
					source = id
				}
			}
		}
		sources[index], previous = source, candidates
	}
	return sources
}

// hashNode returns a positive rank of id that differs among clients.
func hashNode(id ring.NodeID, seed uint64) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), uint32(id)), seed) | 1
}

// The penalties that rank voters. Direct evidence outweighs a neighbor's hint.
const (
	penaltySuspected = 1 << iota
	penaltyStale
	penaltyFailed
)

func (r *Reader) computePenalty(candidate *voter, now time.Duration) (penalty int) {
	if candidate.isDown || r.session.IsSuspected(candidate.id) {
		penalty += penaltySuspected
	}
	if r.isStale(candidate, now) {
		penalty += penaltyStale
	}
	if candidate.failureTime != 0 && now-candidate.failureTime < r.config.AvoidDuration {
		penalty += penaltyFailed
	}
	return penalty
}

func (r *Reader) isStale(candidate *voter, now time.Duration) bool {
	return candidate.staleTime != 0 && now-candidate.staleTime < r.config.AvoidDuration
}

func (r *Reader) markFailed(target *route, id ring.NodeID) {
	if failed := target.findVoter(id); failed != nil {
		failed.failureTime = r.loop.Now()
		target.failureCount++
	}
}

// markAnswered records that id serves the range, with a lag that is high if isStale.
func (r *Reader) markAnswered(target *route, id ring.NodeID, isStale bool) {
	if answered := target.findVoter(id); answered != nil {
		answered.failureTime, answered.staleTime = 0, 0
		if isStale {
			answered.staleTime = r.loop.Now()
		}
	}
}

// selectVoter returns the best voter that isExcluded, which may be nil, allows,
// and the time from which it may be asked, which is zero unless it has just failed.
// Among equals it keeps the source, and otherwise the order of preference unless a voter is clearly slower.
func (r *Reader) selectVoter(target *route, isExcluded func(ring.NodeID) bool) (id ring.NodeID, readyTime time.Duration) {
	now := r.loop.Now()
	var best *voter
	bestPenalty := 0
	for _, candidate := range target.voters {
		if isExcluded != nil && isExcluded(candidate.id) {
			continue
		}
		penalty := r.computePenalty(candidate, now)
		isBetter := best == nil || penalty < bestPenalty || penalty == bestPenalty && best.id != target.source &&
			(candidate.id == target.source || latency.IsClearlySlower(r.getDelay(best.id, now), r.getDelay(candidate.id, now)))
		if best != nil && min(penalty, bestPenalty) >= penaltyFailed {
			isBetter = candidate.failureTime < best.failureTime
		}
		if isBetter {
			best, bestPenalty = candidate, penalty
		}
	}
	switch {
	case best == nil:
		return 0, now + maxRetryDelay
	case bestPenalty >= penaltyFailed:
		return best.id, best.failureTime + min(minRetryDelay<<min(target.failureCount/ring.ReplicaCount, 8), maxRetryDelay)
	default:
		return best.id, 0
	}
}
