package runner

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
)

// bucketMarker separates the name of a Prometheus histogram of seconds from the upper bound of a bucket.
const bucketMarker = `_seconds_bucket{le="`

// ServerLatency summarizes one histogram of the servers. Quantiles are interpolated within buckets.
type ServerLatency struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
}

type cumulativeBucket struct{ upperSeconds, count float64 }

// summarizeHistograms returns the quantiles of each histogram that has buckets in counters.
func summarizeHistograms(counters map[string]float64) map[string]ServerLatency {
	histograms := map[string][]cumulativeBucket{}
	for label, count := range counters {
		name, bound, _ := strings.Cut(label, bucketMarker)
		if upperSeconds, err := strconv.ParseFloat(strings.TrimSuffix(bound, `"}`), 64); err == nil {
			histograms[name] = append(histograms[name], cumulativeBucket{upperSeconds, count})
		}
	}
	latencies := map[string]ServerLatency{}
	for name, buckets := range histograms {
		slices.SortFunc(buckets, func(a, b cumulativeBucket) int { return cmp.Compare(a.upperSeconds, b.upperSeconds) })
		latencies[name] = ServerLatency{P50: findQuantileMilliseconds(buckets, 0.5), P99: findQuantileMilliseconds(buckets, 0.99)}
	}
	return latencies
}

func findQuantileMilliseconds(buckets []cumulativeBucket, quantile float64) float64 {
	rank, lower := quantile*buckets[len(buckets)-1].count, cumulativeBucket{}
	for _, upper := range buckets {
		if math.IsInf(upper.upperSeconds, 1) {
			break
		}
		if upper.count >= rank {
			share := (rank - lower.count) / (upper.count - lower.count)
			return 1000 * (lower.upperSeconds + share*(upper.upperSeconds-lower.upperSeconds))
		}
		lower = upper
	}
	return 1000 * lower.upperSeconds
}
