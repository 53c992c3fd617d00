package latency_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

func TestBucketsAreCumulativeAndIncludeTheirUpperBound(t *testing.T) {
	var histogram latency.Histogram
	for _, duration := range []time.Duration{0, time.Millisecond, time.Millisecond + 1, time.Minute} {
		histogram.Add(duration)
	}
	buckets := maps.Collect(histogram.Buckets())
	require.EqualValues(t, 1, buckets[700*time.Microsecond])
	require.EqualValues(t, 2, buckets[time.Millisecond])
	require.EqualValues(t, 3, buckets[10*time.Second])
	require.EqualValues(t, 4, histogram.GetCount())
	require.Equal(t, time.Minute+2*time.Millisecond+1, histogram.GetSum())
}

func BenchmarkAdd(b *testing.B) {
	var histogram latency.Histogram
	for sample := uint32(1); b.Loop(); sample = sample*1664525 + 1013904223 {
		histogram.Add(time.Duration(sample >> 10))
	}
}
