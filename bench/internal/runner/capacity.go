package runner

import (
	"fmt"
	"math"
)

const (
	// maxVisibleP99Milliseconds is the latency that a run at capacity stays under.
	maxVisibleP99Milliseconds = 50
	// capacityPrecision is the ratio of a failing to a passing load factor that ends the search.
	capacityPrecision = 1.1
	minLoadFactor     = 1.0 / 64
)

// FindCapacity returns the run with the highest load factor at which no write
// fails and visible p99 stays under 50 ms. It doubles or halves loadFactor until
// the outcome changes, then bisects. A run with a violation ends the search.
func FindCapacity(loadFactor float64, run func(loadFactor float64) (*Result, error)) (*Result, error) {
	var best *Result
	lowestFailing := math.Inf(1)
	for loadFactor >= minLoadFactor {
		result, err := run(loadFactor)
		if err != nil || result.Violations > 0 {
			return result, err
		}
		if result.FailedWrites == 0 && result.VisibleP99 < maxVisibleP99Milliseconds {
			best = result
		} else {
			lowestFailing = loadFactor
		}
		switch {
		case best == nil:
			loadFactor /= 2
		case math.IsInf(lowestFailing, 1):
			loadFactor *= 2
		case lowestFailing <= best.LoadFactor*capacityPrecision:
			return best, nil
		default:
			loadFactor = roundNumber(math.Sqrt(best.LoadFactor * lowestFailing))
		}
	}
	return nil, fmt.Errorf("no load factor of %g or more has visible p99 under %d ms without a failed write", minLoadFactor, maxVisibleP99Milliseconds)
}
