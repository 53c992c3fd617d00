package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runBulkPath sends without pause for 20 s through a queue that passes bytesPerSecond, and then a delay.
// It returns the mean rate and the longest time in that queue, of the last 10 s.
func runBulkPath(bytesPerSecond int, getDelay func(now time.Duration) time.Duration) (meanRate int, maxQueueTime time.Duration) {
	type acknowledgement struct {
		arrivalTime time.Duration
		byteCount   int
	}
	var pending []acknowledgement
	var queueEnd, lastArrival time.Duration
	window := newBulkWindow()
	for now := time.Nanosecond; now < 20*time.Second; pending = pending[1:] {
		for window.isOpen() {
			byteCount := window.addFragment(1<<20, now)
			queueEnd = max(queueEnd, now) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)
			lastArrival = max(lastArrival+1, queueEnd+getDelay(now))
			pending = append(pending, acknowledgement{lastArrival, byteCount})
		}
		if now > 10*time.Second {
			meanRate, maxQueueTime = meanRate+pending[0].byteCount/10, max(maxQueueTime, queueEnd-now)
		}
		now = pending[0].arrivalTime
		window.handleAcknowledgement(pending[0].byteCount, now, true)
	}
	return meanRate, maxQueueTime
}

func TestBulkWindowIgnoresDelayThatItDidNotCause(t *testing.T) {
	meanRate, _ := runBulkPath(1250e6, func(now time.Duration) time.Duration {
		if now < time.Second {
			return 100 * time.Microsecond
		}
		return 10*time.Millisecond + time.Duration(rand.New(rand.NewPCG(1, uint64(2*now/time.Second))).Int64N(int64(110*time.Millisecond)))
	})
	require.Greater(t, meanRate, 4<<20)
}

// Both loops are busy, so each acknowledgement has a delay of its own.
func TestBulkWindowIgnoresJitterWithinABurst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	meanRate, _ := runBulkPath(500e6, func(now time.Duration) time.Duration {
		if now < time.Second {
			return time.Millisecond
		}
		return 15*time.Millisecond + time.Duration(random.Int64N(int64(15*time.Millisecond)))
	})
	require.Greater(t, meanRate, 15<<20)
}

func TestBulkWindowKeepsTheQueueOfASlowLinkShort(t *testing.T) {
	const bytesPerSecond = 1_250_000
	meanRate, maxQueueTime := runBulkPath(bytesPerSecond, func(time.Duration) time.Duration { return time.Millisecond })
	require.Greater(t, meanRate, bytesPerSecond*95/100)
	require.Less(t, maxQueueTime, 45*time.Millisecond)
}
