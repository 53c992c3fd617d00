// Package histogram computes quantiles of durations in constant memory.
package histogram

import (
	"math"
	"math/bits"
	"time"
)

const (
	// precisionBits bounds the relative error of a quantile to 1/128.
	precisionBits = 7
	// maxValueBits covers 78 hours in nanoseconds.
	maxValueBits = 48
)

// Histogram counts durations in log-linear buckets. The zero value is empty. It
// is not safe for concurrent use.
type Histogram struct {
	counts  [(maxValueBits - precisionBits + 1) << precisionBits]uint32
	count   int64
	maximum time.Duration
}

// Record adds one sample. A negative value counts as zero.
func (h *Histogram) Record(value time.Duration) {
	value = min(max(value, 0), 1<<maxValueBits-1)
	shift := max(0, bits.Len64(uint64(value))-precisionBits-1)
	h.counts[shift<<precisionBits+int(value>>shift)]++
	h.count++
	h.maximum = max(h.maximum, value)
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	for index, count := range &other.counts {
		h.counts[index] += count
	}
	h.count += other.count
	h.maximum = max(h.maximum, other.maximum)
}

// GetCount returns the number of samples.
func (h *Histogram) GetCount() int64 { return h.count }

// GetQuantileMilliseconds returns an upper bound of quantile, which is in (0, 1],
// rounded to a microsecond. It is 0 for an empty histogram.
func (h *Histogram) GetQuantileMilliseconds(quantile float64) float64 {
	remaining := int64(math.Ceil(quantile * float64(h.count)))
	for index, count := range &h.counts {
		if remaining -= int64(count); remaining <= 0 {
			shift := max(0, index>>precisionBits-1)
			upperBound := time.Duration(index-shift<<precisionBits+1)<<shift - 1
			return math.Round(float64(min(upperBound, h.maximum))/1e3) / 1e3
		}
	}
	return 0
}
