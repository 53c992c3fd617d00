package antientropy

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Rates are in bytes of cost a second. The cost of a transfer is its value bytes, and entryCostBytes for each key.
const (
	// entryCostBytes is about the value bytes that take as much of a loop as one key.
	entryCostBytes = 1000
	// A transfer runs at no less than minRate plus writeRateFactor times the incoming writes, so each round is shorter than the last.
	// minRepairRate replaces minRate while a range lacks a voter, or a voter is behind. journal/decisions/repair-floor.md has its cost.
	minRate, minRepairRate = 16 << 20, 128 << 20
	writeRateFactor        = 2
	initialRate            = 256 << 20
	// Each interval with slow client writes multiplies the rate by rateDecrease, and each other one by rateIncrease.
	rateDecrease, rateIncrease = 0.75, 1.1
	// Below preferredRate, clients may be twice as slow. A range has less redundancy until its copy ends, and stalls
	// that have nothing to do with the rate would otherwise hold it near the lowest.
	preferredRate = 288 << 20
	// Clients that are slow even at the lowest rate are so for another reason, such as a failed node. Each such interval
	// adds toleranceStep percent to the tolerance, and every interval multiplies the addition by toleranceDecay.
	toleranceStep, toleranceDecay, maxExcessTolerance = 10, 0.99, 300
	// maxBurst is the unused time that a pacer may make up for.
	maxBurst = 2 * time.Millisecond
)

// pacer limits the sum of a node's transfers while clients write, by the latency of their writes at both ends.
type pacer struct {
	loop eventloop.Loop
	// onReady runs when a request that was refused may be sent.
	onReady func()
	rate    float64
	// nextRequest is the time until which the requests so far have used the rate.
	nextRequest time.Duration
	isTimerSet  bool
	// typicalCost is charged for a request until its reply shows the real cost.
	typicalCost int

	// excessTolerance is the percentage by which the slowdown of clients may exceed 100.
	excessTolerance float64

	// spentCost is the total cost of the replies since adjustedAt.
	spentCost  int
	adjustedAt time.Duration
}

// admitRequest reports whether a paced request may be sent now.
func (p *pacer) admitRequest() bool {
	delay := p.nextRequest - p.loop.Now()
	if delay > 0 && !p.isTimerSet {
		p.isTimerSet = true
		p.loop.After(delay, func() {
			p.isTimerSet = false
			p.onReady()
		})
	}
	return delay <= 0
}

func (p *pacer) chargeCost(cost int) {
	p.nextRequest = max(p.nextRequest, p.loop.Now()-maxBurst) + time.Duration(float64(cost)/p.rate*float64(time.Second))
}

// chargeRequest returns the estimate to pass to chargeReply.
func (p *pacer) chargeRequest(isPaced bool) (estimate int) {
	if isPaced {
		p.chargeCost(p.typicalCost)
	}
	return p.typicalCost
}

func (p *pacer) chargeReply(isPaced bool, estimate, cost int) {
	if isPaced {
		p.chargeCost(cost - estimate)
		p.spentCost += cost
		p.typicalCost += (cost - p.typicalCost) / 4
	}
}

// adjustRate ends an interval. floor is the lowest rate, and slowdown the clients' p99 in percent of what is acceptable.
func (p *pacer) adjustRate(floor float64, slowdown int) {
	if p.rate < preferredRate {
		slowdown /= 2
	}
	now, isSlow := p.loop.Now(), float64(slowdown) > 100+p.excessTolerance
	switch achieved := float64(p.spentCost) / (now - p.adjustedAt).Seconds(); {
	case p.spentCost == 0:
	case isSlow:
		p.rate = min(rateDecrease*p.rate, achieved)
	case p.rate < 2*achieved:
		p.rate *= rateIncrease
	}
	if p.excessTolerance *= toleranceDecay; isSlow && p.spentCost > 0 && p.rate <= floor {
		p.excessTolerance = min(p.excessTolerance+toleranceStep, maxExcessTolerance)
	}
	p.rate, p.adjustedAt, p.spentCost = max(p.rate, floor), now, 0
}

// computeRateFloor returns the lowest rate for the sum of the transfers into ranges.
func computeRateFloor(ranges []*rangeState) float64 {
	floor, writeRate := float64(minRate), 0.0
	for _, state := range ranges {
		for _, s := range state.streams {
			if s.transfer == nil {
				continue
			}
			if writeRate += s.transfer.writeRate; state.IsVoter || len(state.Voters) < ring.ReplicaCount {
				floor = minRepairRate
			}
		}
	}
	return floor + writeRateFactor*writeRate
}

// adjustPacing measures the latency of this node's client writes, and sets the rates of its transfers and exports.
func (e *Engine) adjustPacing() {
	slowdown, hasCopy := 0, e.loop.Now() < e.exports.activeUntil
	for _, state := range e.ranges {
		hasCopy = hasCopy || len(state.scans) > 0 ||
			slices.ContainsFunc(state.Learners, func(id ring.NodeID) bool { return e.node.Ring.FindNode(id).State == ring.NodeUp })
		for _, s := range state.streams {
			if s.transfer != nil {
				s.transfer.recentBytes = 0
				slowdown, hasCopy = max(slowdown, s.writeSlowdown), true
			}
		}
	}
	e.writeSlowdown = e.baseline.CompareInterval(e.config.WritePath.GetSaveLatency(), hasCopy)
	e.pacer.adjustRate(computeRateFloor(e.ranges), max(slowdown, e.writeSlowdown))
	e.adjustExportRate()
}
