package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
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
	w.observePath(eventloop.Path{RetransmissionCount: 1}, delay, now)
	require.Greater(t, runRoundTrips(w, &now, delay), 512<<10)
	w.observePath(eventloop.Path{RetransmissionCount: 2}, delay, now)
	require.Equal(t, minLoadWindowBytes, runRoundTrips(w, &now, delay))
	require.Greater(t, runRoundTrips(w, &now, time.Millisecond), 512<<10)
	require.Equal(t, minLoadWindowBytes, runRoundTrips(w, &now, time.Second))

	// The next load starts afresh.
	w.confirmBytes(0, 0, now+time.Second)
	require.Equal(t, initialLoadWindowBytes, w.getSize())
}

// The queue loses nothing, and the node's pulls wait in it too.
func TestLoadsOfManyClientsKeepTheQueueOfTheirLinkShort(t *testing.T) {
	const clientCount, bytesPerSecond, shortestRoundTrip = 130, 170_000_000 / 8, 100 * time.Microsecond
	windows, now := make([]loadWindow, clientCount), time.Minute
	for round := range 40 {
		queuedBytes := 0
		for index := range windows {
			queuedBytes += windows[index].getRemaining()
			windows[index].addSentBytes(windows[index].getRemaining(), now)
		}
		queueDelay := time.Duration(queuedBytes) * time.Second / bytesPerSecond
		if round >= 10 {
			require.Less(t, queueDelay, 60*time.Millisecond)
			require.Greater(t, queueDelay, 10*time.Millisecond, "the link has too little to send")
		}
		now += shortestRoundTrip + queueDelay
		for index := range windows {
			windows[index].confirmBytes(windows[index].unconfirmedBytes, shortestRoundTrip, now)
			windows[index].observePath(eventloop.Path{ShortestRoundTrip: shortestRoundTrip, SmoothedRoundTrip: shortestRoundTrip + queueDelay}, shortestRoundTrip+queueDelay, now)
		}
	}
}

func TestLoadWindowGrowsWhileOnlyTheProcessesAreSlow(t *testing.T) {
	const transitTime = 200 * time.Millisecond
	w, now := &loadWindow{}, time.Minute
	w.observePath(eventloop.Path{ShortestRoundTrip: 50 * time.Microsecond, SmoothedRoundTrip: 40 * time.Millisecond}, transitTime, now)
	require.Greater(t, runRoundTrips(w, &now, transitTime), 512<<10)
}
