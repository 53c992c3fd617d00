package histogram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantilesAreTightUpperBounds(t *testing.T) {
	var merged, odd Histogram
	require.Zero(t, merged.GetQuantileMilliseconds(0.99))
	for value := time.Duration(1); value <= 1000; value += 2 {
		odd.Record(value * time.Millisecond)
		merged.Record((value + 1) * time.Millisecond)
	}
	merged.Merge(&odd)
	require.EqualValues(t, 1000, merged.GetCount())
	for _, expected := range []float64{1, 500, 990, 999, 1000} {
		actual := merged.GetQuantileMilliseconds(expected / 1000)
		require.GreaterOrEqual(t, actual, expected)
		require.InEpsilon(t, expected, actual, 1.0/128)
	}
}

func TestRecordClampsExtremeValues(t *testing.T) {
	var histogram Histogram
	histogram.Record(-time.Second)
	histogram.Record(1 << 62)
	require.Zero(t, histogram.GetQuantileMilliseconds(0.5))
	require.Greater(t, histogram.GetQuantileMilliseconds(1), 1e8)
}
