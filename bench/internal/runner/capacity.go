package runner

import (
	"fmt"
	"math"
	"slices"
)

const (
	// maxP99Milliseconds bounds the visible and save p99 of every class in a run at capacity.
	maxP99Milliseconds = 50
	// capacityPrecision is the ratio of a failing to a passing load factor that ends the search.
	capacityPrecision = 1.1
	minLoadFactor     = 1.0 / 64
)

// FindCapacity returns the run with the highest load factor at which no write
// fails and every class's visible and save p99 stay under 50 ms. It doubles or halves
// loadFactor until the outcome changes, then bisects. A run with a violation ends the search.
func FindCapacity(loadFactor float64, run func(loadFactor float64) (*Result, error)) (*Result, error) {
	var best *Result
	lowestFailing := math.Inf(1)
	for loadFactor >= minLoadFactor {
		result, err := run(loadFactor)
		if err != nil || result.Violations > 0 {
			return result, err
		}
		if result.isWithinCapacity() {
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
	return nil, fmt.Errorf("no load factor of %g or more has visible and save p99 under %d ms without a failed write", minLoadFactor, maxP99Milliseconds)
}

func (r *Result) isWithinCapacity() bool {
	return r.FailedWrites == 0 && !slices.ContainsFunc(r.Classes, func(class ClassResult) bool {
		return !class.HasTooFewWrites && max(class.VisibleP99, class.SaveP99) >= maxP99Milliseconds
	})
}
