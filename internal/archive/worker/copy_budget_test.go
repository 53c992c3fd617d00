package worker

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
)

func TestCopyBudgetFollowsTheBucket(t *testing.T) {
	for _, latency := range []time.Duration{10 * time.Millisecond, 2 * time.Second} {
		for _, bytesPerSecond := range []float64{10e6, 500e6} {
			var budget copyBudget
			budget.recordFailure(errors.New("a write was preempted"), time.Second)
			require.EqualValues(t, maxCopyBytes, budget.getBytes())
			budget.recordFailure(cut.ErrLost, time.Second)
			var transferTime time.Duration
			for range 40 {
				transferTime = time.Duration(float64(budget.getBytes()) / bytesPerSecond * float64(time.Second))
				require.Less(t, latency+transferTime, max(2*stepDuration, 2*latency))
				budget.recordRound(latency + transferTime)
			}
			require.Greater(t, transferTime, (latency+transferTime)/4, "most of a round is overhead")
		}
	}
}

// The time that the changes take rises with each slot, far past stepDuration.
func TestChangesDoNotCrowdOutTheCopy(t *testing.T) {
	const totalBytes, bytesPerSecond = 100e9, 100e6
	for _, lastChangeTime := range []time.Duration{stepDuration - time.Millisecond, 10 * time.Second} {
		var budget copyBudget
		var copiedBytes, seconds float64
		for copiedBytes < totalBytes {
			roundSeconds := lastChangeTime.Seconds()*copiedBytes/totalBytes + float64(budget.getBytes())/bytesPerSecond
			copiedBytes, seconds = copiedBytes+float64(budget.getBytes()), seconds+roundSeconds
			budget.recordRound(time.Duration(roundSeconds * float64(time.Second)))
		}
		require.Less(t, seconds, 8*totalBytes/bytesPerSecond)
	}
}
