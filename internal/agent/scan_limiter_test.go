package agent

import (
	"fmt"
	"io"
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

func TestOnlyScansOfTheSharedWriterTakeASlot(t *testing.T) {
	t.Parallel()
	idle, shared := newIdleConnection(t, time.Minute), &ringkv.Writer{}
	limiter := &idle.server.ownedScans
	limiter.slots = make(chan struct{}, 1)
	var scanError error
	next := func() (ringkv.Item, error, bool) { return ringkv.Item{}, scanError, false }
	countSlots := func(writer *ringkv.Writer) int64 {
		id := idle.server.cursors.putCursor(&cursor{source: scanSource{writer: writer}, cancel: func() {}, stop: func() {}, next: next}, 0)
		require.ErrorIs(t, idle.scanKeys([][]byte{fmt.Append(nil, id)}, writer), scanError)
		return limiter.releaseCount.Swap(0)
	}
	require.Zero(t, countSlots(nil))
	require.Zero(t, countSlots(shared))
	idle.server.writer = shared
	require.EqualValues(t, 1, countSlots(shared))
	scanError = io.EOF
	require.Zero(t, countSlots(shared), "a failed scan must not restart the timeout of the waiting ones")
	require.Empty(t, limiter.slots)
}

func TestScanThatFailsAfterSomeKeysIsNoSuccess(t *testing.T) {
	t.Parallel()
	idle, shared := newIdleConnection(t, time.Minute), &ringkv.Writer{}
	limiter := &idle.server.ownedScans
	limiter.slots, idle.server.writer = make(chan struct{}, 1), shared
	results := []error{nil, ringkv.ErrUnavailable}
	next := func() (ringkv.Item, error, bool) {
		err := results[0]
		results = results[1:]
		return ringkv.Item{Key: "key"}, err, true
	}
	id := idle.server.cursors.putCursor(&cursor{source: scanSource{writer: shared}, cancel: func() {}, stop: func() {}, next: next}, 0)
	require.NoError(t, idle.scanKeys([][]byte{fmt.Append(nil, id)}, shared), "the error is left to the next call")
	require.Empty(t, results)
	require.Zero(t, limiter.releaseCount.Load())
}
