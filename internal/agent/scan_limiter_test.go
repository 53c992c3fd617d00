package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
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

func TestOnlyAScanThatSucceedsRestartsTheTimeout(t *testing.T) {
	limiter := scanLimiter{slots: make(chan struct{}, 1)}
	for _, hasSucceeded := range []bool{false, true, false} {
		limiter.runInSlot(t.Context(), time.Minute, func() bool { return hasSucceeded })
		require.Equal(t, hasSucceeded, limiter.releaseCount.Swap(0) == 1)
		require.Empty(t, limiter.slots)
	}
}

func TestScanThatFailsAfterSomeKeysLeavesItsErrorToTheNextCall(t *testing.T) {
	results := []error{nil, ringkv.ErrUnavailable}
	scan := ownedCursor{next: func() (ringkv.Item, error, bool) {
		err := results[0]
		results = results[1:]
		return ringkv.Item{Key: "key"}, err, true
	}}
	for _, expected := range []error{nil, ringkv.ErrUnavailable} {
		keys, hasMore, err := scan.readKeys(scanOptions{pattern: "*", count: 10})
		require.Equal(t, expected, err)
		require.Equal(t, expected == nil, hasMore && len(keys) == 1)
	}
}
