package latency

import (
	"slices"
	"time"
)

const (
	// The 99th percentile of an interval may be slowFactor times the usual one, plus slowMargin.
	slowFactor, slowMargin = 1.25, time.Millisecond
	// The usual 99th percentile is the upper quartile of the 99th percentiles of the last intervals, of which it takes at least minIntervalCount.
	maxIntervalCount, minIntervalCount = 40, 4
	// One in disturbedStride disturbed intervals counts, so that a lasting change of the load becomes usual.
	disturbedStride = 50
)

// Baseline learns the usual tail of a Histogram, and tells when it is slower. The zero Baseline is ready to use.
type Baseline struct {
	last Histogram
	// tails holds the 99th percentiles of the intervals that count, oldest first.
	tails          []time.Duration
	disturbedCount int
}

// CompareInterval returns the 99th percentile of the durations that current gained since the last call, in percent of
// the acceptable one, or zero if either is unknown. An interval that isDisturbed by background work hardly changes what is usual.
func (b *Baseline) CompareInterval(current *Histogram, isDisturbed bool) (slowdown int) {
	if current.count == b.last.count {
		return 0
	}
	tail := current.findTailSince(&b.last)
	b.last = *current
	if len(b.tails) >= minIntervalCount {
		usual := slices.Sorted(slices.Values(b.tails))[len(b.tails)*3/4]
		slowdown = int(100 * tail.Seconds() / (slowFactor*usual.Seconds() + slowMargin.Seconds()))
		if isDisturbed {
			if b.disturbedCount++; b.disturbedCount%disturbedStride != 0 {
				return slowdown
			}
		}
	}
	b.tails = append(b.tails[max(0, len(b.tails)+1-maxIntervalCount):], tail)
	return slowdown
}

// findTailSince returns the 99th percentile of the durations that earlier lacks, interpolated within its bucket.
func (h *Histogram) findTailSince(earlier *Histogram) time.Duration {
	remaining, lowerBound := 0.99*float64(h.count-earlier.count), time.Duration(0)
	for index, bound := range upperBounds {
		count := float64(h.counts[index] - earlier.counts[index])
		if remaining <= count {
			return lowerBound + time.Duration(float64(bound-lowerBound)*remaining/count)
		}
		remaining, lowerBound = remaining-count, bound
	}
	return lowerBound
}
