// Package histogram adapts HdrHistogram to durations.
package histogram

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxValue = 72 * time.Hour
	// significantDigitCount bounds the relative error of a quantile to 1/128.
	significantDigitCount = 2
)

// Histogram counts durations in microseconds. The zero value is empty. It is not safe for concurrent use.
type Histogram struct{ counts *hdrhistogram.Histogram }

func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, maxValue.Microseconds(), significantDigitCount)
	}
	return h.counts
}

// Record adds one sample. A negative value counts as zero.
func (h *Histogram) Record(value time.Duration) {
	_ = h.getCounts().RecordValue(min(max(value, 0), maxValue).Microseconds()) // It fails only outside that interval.
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) { h.getCounts().Merge(other.getCounts()) }

// GetCount returns the number of samples.
func (h *Histogram) GetCount() int64 { return h.getCounts().TotalCount() }

// GetQuantileMilliseconds returns an upper bound of quantile, which is in (0, 1]. It is 0 for an empty histogram.
func (h *Histogram) GetQuantileMilliseconds(quantile float64) float64 {
	return float64(h.getCounts().ValueAtPercentile(100*quantile)) / 1000
}

// MarshalBinary returns HdrHistogram's compressed encoding.
func (h *Histogram) MarshalBinary() ([]byte, error) {
	return h.getCounts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (h *Histogram) UnmarshalBinary(data []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(data)
	return err
}
