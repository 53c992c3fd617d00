package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowNodeIsAvoidedUntilItsEstimateDecays(t *testing.T) {
	const typical = 10 * time.Millisecond
	var estimate Estimate
	now := time.Hour
	require.Equal(t, typical, estimate.Get(now, typical))
	estimate.Add(now, 3*typical, typical)
	require.False(t, IsClearlySlower(estimate.Get(now, typical), typical), "one slow sample")
	for range 10 {
		estimate.Add(now, 3*typical, typical)
	}
	require.True(t, IsClearlySlower(estimate.Get(now+time.Second, typical), typical))
	require.False(t, IsClearlySlower(estimate.Get(now+2*time.Second, typical), typical))
}
