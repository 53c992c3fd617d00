package runner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuantilesAreInterpolatedWithinBuckets(t *testing.T) {
	latencies := summarizeHistograms(map[string]float64{
		`commit_seconds_bucket{le="0.001"}`: 40, `commit_seconds_bucket{le="0.002"}`: 60,
		`commit_seconds_bucket{le="0.01"}`: 90, `commit_seconds_bucket{le="+Inf"}`: 100, "commits": 100,
	})
	require.Len(t, latencies, 1)
	require.InDelta(t, 1.5, latencies["commit"].P50, 1e-9)
	require.InDelta(t, 10, latencies["commit"].P99, 1e-9)
}
