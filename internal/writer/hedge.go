package writer

import (
	"time"
)

const (
	// hedgeDelayFactor multiplies the 90th percentile of latency to give the hedge delay.
	hedgeDelayFactor = 2
	// The estimate rises by 1/8 for a sample above it and falls by 1/80 for one below,
	// which balances when about a tenth of the samples are above. One outlier moves it little.
	riseDivisor, fallDivisor = 8, 80
	// hedgeCost is the number of first attempts that earn one hedge.
	hedgeCost = 20
	// maxHedgeBudget allows a burst of 32 hedges.
	maxHedgeBudget = 32 * hedgeCost
	// maxHedgeDebt bounds how long false failovers are remembered.
	maxHedgeDebt = 512 * hedgeCost
	// overdrawnFailoverFactor lengthens the silence before a failover while false ones have overdrawn the budget.
	overdrawnFailoverFactor = 4
	// A sample under 1/fastFallRatio of the estimate lowers it by 1/riseDivisor, so that a stall is soon forgotten.
	fastFallRatio = 4
)

// hedgePolicy decides when a request is sent to a second voter. See journal/hedging.md.
type hedgePolicy struct {
	minDelay, maxDelay time.Duration
	// latency estimates the 90th percentile of successful writes.
	latency time.Duration
	// slowSince is when a sample first exceeded the hedge delay since the last that did not, or zero.
	slowSince, firstSlowLatency time.Duration
	budget                      int
}

func newHedgePolicy(minDelay, maxDelay time.Duration) hedgePolicy {
	return hedgePolicy{minDelay: minDelay, maxDelay: maxDelay, latency: min(2*minDelay, maxDelay/hedgeDelayFactor), budget: maxHedgeBudget}
}

func (p *hedgePolicy) getDelay() time.Duration { return hedgeDelayFactor * p.latency }

// addSample records a request without a large value that succeeded at now.
func (p *hedgePolicy) addSample(sentAt, now time.Duration) {
	latency := now - sentAt
	switch {
	case latency <= p.getDelay():
		p.slowSince = 0
	case p.slowSince == 0:
		p.slowSince, p.firstSlowLatency = now, latency
	case sentAt >= p.slowSince:
		// Two round trips in sequence were slow, which one stall cannot explain.
		p.latency, p.slowSince = max(p.latency, min(latency, p.firstSlowLatency)), 0
	}
	switch {
	case latency > p.latency:
		p.latency += p.latency / riseDivisor
	case latency < p.latency/fastFallRatio:
		p.latency -= p.latency / riseDivisor
	default:
		p.latency -= p.latency / fallDivisor
	}
	p.latency = min(max(p.latency, p.minDelay/hedgeDelayFactor), p.maxDelay/hedgeDelayFactor)
}

func (p *hedgePolicy) addFirstAttempt() { p.budget = min(p.budget+1, maxHedgeBudget) }

// spendBudget reports whether the budget allows one more hedge, and charges for it.
func (p *hedgePolicy) spendBudget() bool {
	if p.budget < hedgeCost {
		return false
	}
	p.budget -= hedgeCost
	return true
}

// chargeFalseFailovers charges for failoverCount requests that left a node that was alive.
func (p *hedgePolicy) chargeFalseFailovers(failoverCount int) {
	p.budget = max(p.budget-failoverCount*hedgeCost, -maxHedgeDebt)
}

// getFailoverDelay returns the silence after which a node's requests may go to another without a budget.
func (p *hedgePolicy) getFailoverDelay() time.Duration {
	if p.isOverdrawn() {
		return overdrawnFailoverFactor * p.getDelay()
	}
	return p.getDelay()
}

func (p *hedgePolicy) isOverdrawn() bool { return p.budget < 0 }
