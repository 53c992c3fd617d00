package latency

const (
	// tailShare is the share of durations above the 99th percentile.
	tailShare = 0.01
	// slowFactor is how far the 99th percentile of an interval may exceed the usual one.
	slowFactor = 1.5
	// Each interval replaces these shares of a Baseline, so it spans about 100 intervals, or 3,000 that are disturbed.
	usualWeight, disturbedWeight = 0.01, 1.0 / 3000
	// minBaselineCount is the number of durations below which a 99th percentile means little.
	minBaselineCount = 200
)

type bucketCounts [len(upperBounds) + 1]float64

// Baseline learns the usual distribution of a Histogram, and tells when its tail is slower. The zero Baseline is ready to use.
type Baseline struct {
	last  Histogram
	usual bucketCounts
}

// CompareInterval reports whether the 99th percentile of the durations that current gained since the last call
// is well above the usual one. An interval that isDisturbed by background work hardly changes what is usual.
func (b *Baseline) CompareInterval(current *Histogram, isDisturbed bool) (isSlow bool) {
	var interval bucketCounts
	for index := range interval {
		interval[index] = float64(current.counts[index] - b.last.counts[index])
	}
	b.last = *current
	if interval.sumCounts() == 0 {
		return false
	}
	hasBaseline := b.usual.sumCounts() >= minBaselineCount
	isSlow = hasBaseline && interval.findTail() > slowFactor*b.usual.findTail()
	weight := usualWeight
	if isDisturbed && hasBaseline {
		weight = disturbedWeight
	}
	for index := range interval {
		// The counts tend to those of 1/usualWeight intervals, whatever the weight.
		b.usual[index] += weight * (interval[index]/usualWeight - b.usual[index])
	}
	return isSlow
}

func (c *bucketCounts) sumCounts() (total float64) {
	for _, count := range c {
		total += count
	}
	return total
}

// findTail returns the 99th percentile in seconds, interpolated within its bucket. c must not be empty.
func (c *bucketCounts) findTail() float64 {
	remaining, lowerBound := (1-tailShare)*c.sumCounts(), 0.0
	for index, bound := range upperBounds {
		if remaining <= c[index] {
			return lowerBound + (bound.Seconds()-lowerBound)*remaining/c[index]
		}
		remaining, lowerBound = remaining-c[index], bound.Seconds()
	}
	return lowerBound
}
