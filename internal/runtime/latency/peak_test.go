package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeakForgetsAfterTwoWindows(t *testing.T) {
	peak := Peak{Window: 10}
	peak.Add(100, 7)
	peak.Add(111, 3)
	require.Equal(t, time.Duration(7), peak.Get(119))
	require.Equal(t, time.Duration(3), peak.Get(120))
	require.Zero(t, peak.Get(130))
	peak.Add(131, 5)
	require.Zero(t, peak.Get(1000))
}

func TestPeakKeepsASampleThatIsLongerThanItsWindow(t *testing.T) {
	peak := Peak{Window: 10}
	peak.Add(100, 30)
	require.EqualValues(t, 30, peak.Get(159))
	require.Zero(t, peak.Get(170))
}
