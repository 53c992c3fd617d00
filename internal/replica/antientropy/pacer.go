package antientropy

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
)

// Rates are in bytes of cost a second. The cost of a transfer is its value bytes, and entryCostBytes for each key.
const (
	// entryCostBytes is about the value bytes that take as much of a loop as one key.
	entryCostBytes = 1000
	// A transfer runs at no less than minRate plus writeRateFactor times the incoming writes, so each round is shorter than the last.
	minRate         = 16 << 20
	writeRateFactor = 2
	initialRate     = 128 << 20
	// Each interval with slow client writes multiplies the rate by rateDecrease, and each other one by rateIncrease.
	rateDecrease, rateIncrease = 0.75, 1.1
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

	// These describe the interval since adjustedAt.
	adjustedAt    time.Duration
	spentCost     int
	hasSlowWrites bool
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

// adjustRate ends an interval. floor is the lowest rate.
func (p *pacer) adjustRate(floor float64) {
	now := p.loop.Now()
	switch achieved := float64(p.spentCost) / (now - p.adjustedAt).Seconds(); {
	case p.spentCost == 0:
	case p.hasSlowWrites:
		p.rate = rateDecrease * min(p.rate, achieved/rateDecrease)
	case p.rate < 2*achieved:
		p.rate *= rateIncrease
	}
	p.rate, p.adjustedAt, p.spentCost, p.hasSlowWrites = max(p.rate, floor), now, 0, false
}

// adjustPacing measures the latency of this node's client writes, and sets the rate of its transfers.
func (e *Engine) adjustPacing() {
	floor, hasCopy := float64(minRate), false
	for _, state := range e.ranges {
		hasCopy = hasCopy || len(state.scans) > 0 ||
			slices.ContainsFunc(state.Learners, func(id ring.NodeID) bool { return e.node.Ring.FindNode(id).State == ring.NodeUp })
		for _, s := range state.streams {
			if s.transfer != nil {
				floor, hasCopy = floor+writeRateFactor*s.transfer.writeRate, true
			}
		}
	}
	e.hasSlowWrites = e.baseline.CompareInterval(e.config.WritePath.GetSaveLatency(), hasCopy)
	e.pacer.hasSlowWrites = e.pacer.hasSlowWrites || e.hasSlowWrites
	e.pacer.adjustRate(floor)
}
