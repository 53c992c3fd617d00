package writer

import "time"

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
	// transferTimePerByte adds to the delay of a large request, at 100 MB/s.
	transferTimePerByte = 10 * time.Nanosecond
)

// hedgePolicy decides when a request is sent to a second voter. See journal/hedging.md.
type hedgePolicy struct {
	minDelay, maxDelay time.Duration
	// latency estimates the 90th percentile of successful writes.
	latency time.Duration
	budget  int
}

func newHedgePolicy(minDelay, maxDelay time.Duration) hedgePolicy {
	return hedgePolicy{minDelay: minDelay, maxDelay: maxDelay, latency: min(2*minDelay, maxDelay/hedgeDelayFactor), budget: maxHedgeBudget}
}

func (p *hedgePolicy) getDelay() time.Duration { return hedgeDelayFactor * p.latency }

func (p *hedgePolicy) addSample(latency time.Duration) {
	if latency > p.latency {
		p.latency = min(p.latency+p.latency/riseDivisor, p.maxDelay/hedgeDelayFactor)
	} else {
		p.latency = max(p.latency-p.latency/fallDivisor, p.minDelay/hedgeDelayFactor)
	}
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
