package latency_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

func TestBaselineAdaptsOnlyWhileUndisturbed(t *testing.T) {
	var histogram latency.Histogram
	var baseline latency.Baseline
	// runIntervals returns the last result, for intervals in which 5% of the durations are tail.
	runIntervals := func(count int, tail time.Duration, isDisturbed bool) (isSlow bool) {
		for range count {
			for range 95 {
				histogram.Add(time.Millisecond)
			}
			for range 5 {
				histogram.Add(tail)
			}
			isSlow = baseline.CompareInterval(&histogram, isDisturbed) > 100
		}
		return isSlow
	}
	runIntervals(300, time.Second, false) // An earlier overload must not hide anything.
	require.False(t, runIntervals(40, 3*time.Millisecond, false))
	require.True(t, runIntervals(300, 10*time.Millisecond, true))
	require.Zero(t, baseline.CompareInterval(&histogram, true), "an interval with no duration")
	require.False(t, runIntervals(1, 3*time.Millisecond, true))
	require.False(t, runIntervals(300, 10*time.Millisecond, false))
}
