package latency

import "time"

// Subtract returns the durations that h has gained since it was earlier.
func (h *Histogram) Subtract(earlier *Histogram) Histogram {
	difference := Histogram{count: h.count - earlier.count, sum: h.sum - earlier.sum}
	for index := range h.counts {
		difference.counts[index] = h.counts[index] - earlier.counts[index]
	}
	return difference
}

// GetQuantileBound returns the upper bound of the bucket with quantile, at most the last bound, or zero if h is empty.
func (h *Histogram) GetQuantileBound(quantile float64) time.Duration {
	if h.count == 0 {
		return 0
	}
	for bound, cumulativeCount := range h.Buckets() {
		if float64(cumulativeCount) >= quantile*float64(h.count) {
			return bound
		}
	}
	return upperBounds[len(upperBounds)-1]
}
