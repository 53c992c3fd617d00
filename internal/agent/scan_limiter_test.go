package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScanWaitsForASlotUnlessAllAreStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTimeout, scanCount = 2500 * time.Millisecond, 10
		limiter, startTime := scanLimiter{slots: make(chan struct{}, 1)}, time.Now()
		for range scanCount {
			go func() {
				if limiter.acquireSlot(t.Context(), stallTimeout) {
					time.Sleep(time.Second)
					limiter.releaseSlot(true)
				}
			}()
		}
		synctest.Wait()
		require.True(t, limiter.acquireSlot(t.Context(), stallTimeout))
		require.False(t, limiter.acquireSlot(t.Context(), stallTimeout))
		require.Equal(t, scanCount*time.Second+stallTimeout, time.Since(startTime))
	})
}
