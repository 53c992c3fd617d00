package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAsyncWindowWaitsOnlyForARecentIncompleteWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window asyncWindow
		addWrites := func(count int, done <-chan struct{}) time.Duration {
			start := time.Now()
			for range count {
				window.makeRoom(t.Context(), func(call func()) { call() })
				window.addWrite(done)
			}
			return time.Since(start)
		}
		require.Zero(t, addWrites(10*maxPendingReplies, closedChannel))

		saved := make(chan struct{})
		time.AfterFunc(time.Millisecond, func() { close(saved) })
		require.Zero(t, addWrites(maxPendingReplies, saved))
		require.Equal(t, time.Millisecond, addWrites(1, saved))

		require.Equal(t, 9*maxAsyncWait, addWrites(10*maxPendingReplies, make(chan struct{})))
	})
}
