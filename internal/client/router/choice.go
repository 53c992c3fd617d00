package router

import (
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// rackMargin is added to the latency of a voter in another rack, where it competes with one in the client's rack. Noise and short
// queues then cross no racks: beside a remote voter at 2 ms, the local one is left only above 1.5 * (2 + 20) + 1 = 34 ms.
const rackMargin = 20 * time.Millisecond

// getRackMargin returns what to add to the latency of subject, in a comparison with other.
func getRackMargin(subject, other *voter) time.Duration {
	if other.isLocal && !subject.isLocal {
		return rackMargin
	}
	return 0
}

// candidate is a voter as one request sees it. The zero candidate is none.
type candidate struct {
	*voter
	// penalty ranks the evidence of a fault. A healthy voter has zero.
	penalty int
	// latency is how long the request is expected to take.
	latency time.Duration
	// isFull says that the request would wait for the voter's window.
	isFull bool
	// retryAt is the end of the backoff of the voter's Breaker.
	retryAt time.Duration
}

// chooseVoter is the rule for every request. Of the voters that describe does not exclude and whose backoff has ended, it takes those
// with the least penalty, drops each that is clearly slower than another, and returns the first in order whose window has room, or else
// the first. If all are in backoff, it returns the one whose backoff ends first.
//
// A healthy voter with room that is not clearly slower than usualLatency ends the search. For example, with a usualLatency of 2 ms,
// a first voter at 4 ms keeps its requests beside another at 1 ms. At 5 ms it loses them.
func chooseVoter(order []*voter, now, usualLatency time.Duration, describe func(*voter) candidate) (best candidate) {
	candidates, minPenalty := make([]candidate, 0, ring.ReplicaCount), math.MaxInt
	var earliest candidate
	for _, next := range order {
		current := describe(next)
		if len(candidates) > 0 && candidates[0].penalty == current.penalty {
			current.latency += getRackMargin(next, candidates[0].voter)
		}
		switch {
		case current.voter == nil || current.penalty > minPenalty:
		case current.retryAt > now:
			if earliest.voter == nil || current.retryAt < earliest.retryAt {
				earliest = current
			}
		case current.penalty == 0 && !current.isFull && !latency.IsClearlySlower(current.latency, usualLatency):
			return current
		case current.penalty < minPenalty:
			candidates, minPenalty = append(candidates[:0], current), current.penalty
		default:
			candidates = append(candidates, current)
		}
	}
	for _, current := range candidates {
		isSlow := slices.ContainsFunc(candidates, func(other candidate) bool { return latency.IsClearlySlower(current.latency, other.latency) })
		if !isSlow && (best.voter == nil || best.isFull && !current.isFull) {
			best = current
		}
	}
	if best.voter == nil {
		return earliest
	}
	return best
}
