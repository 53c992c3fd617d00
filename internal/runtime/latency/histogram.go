// Package latency counts durations for the statistics of state machines. Unlike a
// Prometheus histogram, a Histogram is a plain value with no atomics and no dependency.
package latency

import (
	"iter"
	"time"
)

const microsecond, millisecond, second = time.Microsecond, time.Millisecond, time.Second

// upperBounds holds the inclusive upper bound of each bucket but the last, which has none.
var upperBounds = [...]time.Duration{
	100 * microsecond, 150 * microsecond, 200 * microsecond, 300 * microsecond, 500 * microsecond, 700 * microsecond,
	1000 * microsecond, 1500 * microsecond, 2 * millisecond, 3 * millisecond, 5 * millisecond, 7 * millisecond,
	10 * millisecond, 15 * millisecond, 20 * millisecond, 30 * millisecond, 50 * millisecond, 70 * millisecond,
	100 * millisecond, 200 * millisecond, 500 * millisecond, second, 2 * second, 5 * second, 10 * second,
}

// Histogram counts durations in buckets from 100 µs to 10 s. The zero Histogram is
// empty, and a copy is a snapshot. It is not safe for concurrent use.
type Histogram struct {
	counts [len(upperBounds) + 1]uint64
	count  uint64
	sum    time.Duration
}

// Add counts one duration.
func (h *Histogram) Add(duration time.Duration) {
	// A linear search mispredicts one branch, and a binary search several.
	index := 0
	for index < len(upperBounds) && duration > upperBounds[index] {
		index++
	}
	h.counts[index]++
	h.count++
	h.sum += duration
}

// GetCount returns the number of durations.
func (h *Histogram) GetCount() uint64 { return h.count }

// GetSum returns the total of the durations.
func (h *Histogram) GetSum() time.Duration { return h.sum }

// Buckets yields each upper bound in ascending order, with the number of durations up to it.
func (h *Histogram) Buckets() iter.Seq2[time.Duration, uint64] {
	return func(yield func(time.Duration, uint64) bool) {
		var cumulativeCount uint64
		for index, bound := range upperBounds {
			if cumulativeCount += h.counts[index]; !yield(bound, cumulativeCount) {
				return
			}
		}
	}
}
