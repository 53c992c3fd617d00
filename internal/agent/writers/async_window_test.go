package writers

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/agent/pipeline"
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
		closedChannel := make(chan struct{})
		close(closedChannel)
		require.Zero(t, addWrites(10*pipeline.MaxPendingReplies, closedChannel))

		saved := make(chan struct{})
		time.AfterFunc(time.Millisecond, func() { close(saved) })
		require.Zero(t, addWrites(pipeline.MaxPendingReplies, saved))
		require.Equal(t, time.Millisecond, addWrites(1, saved))

		require.Equal(t, 9*maxAsyncWait, addWrites(10*pipeline.MaxPendingReplies, make(chan struct{})))
	})
}
