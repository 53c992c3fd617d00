package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runRoundTrips fills and confirms the window 50 times, with delay between the two, and returns its size.
func runRoundTrips(w *loadWindow, now *time.Duration, delay time.Duration) int {
	for range 50 {
		byteCount := w.getRemaining()
		w.addSentBytes(byteCount, *now)
		*now += delay
		w.confirmBytes(byteCount, 0, *now)
	}
	return w.getSize()
}

func TestLoadWindowShrinksForADelayOnlyBesideRepeatedLoss(t *testing.T) {
	const delay = 100 * time.Millisecond
	w, now := &loadWindow{}, time.Minute
	require.Greater(t, runRoundTrips(w, &now, delay), 512<<10)
	w.observeRetransmissions(1, now)
	require.Greater(t, runRoundTrips(w, &now, delay), 512<<10)
	w.observeRetransmissions(2, now)
	require.Equal(t, minLoadWindowBytes, runRoundTrips(w, &now, delay))
	require.Greater(t, runRoundTrips(w, &now, time.Millisecond), 512<<10)
	require.Equal(t, minLoadWindowBytes, runRoundTrips(w, &now, time.Second))

	// The next load starts afresh.
	w.confirmBytes(0, 0, now+time.Second)
	require.Equal(t, initialLoadWindowBytes, w.getSize())
}
