package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestBlockedCallbacksNeverStopAClientLoop keeps a loop busy, so that its callback goroutine polls,
// and makes every callback wait for a later batch. Requests come from timers, posts and callers.
func TestBlockedCallbacksNeverStopAClientLoop(t *testing.T) {
	for name, newPoller := range map[string]func(*Loop) poller{"platform": newClientPoller, "portable": newPortablePoller} {
		t.Run(name, func(t *testing.T) {
			var loop *Loop
			returned, batchRan := make(chan struct{}, 1), make(chan struct{}, 1)
			loop = newClientLoop(newPoller, func() {
				loop.Post(func() { batchRan <- struct{}{} })
				<-batchRan
				returned <- struct{}{}
			})
			request := loop.RequestCallbacks
			for index := range 20_000 {
				switch index % 4 {
				case 0:
					loop.Post(request)
				case 1:
					loop.Call(request)
				case 2:
					loop.Call(func() { loop.After(0, request) })
				case 3:
					if loop.PostQuietly(request) {
						loop.RunPosted()
					}
				}
				receiveValue(t, returned)
			}
			loop.Close()
			receiveValue(t, loop.CallbacksDone())
		})
	}
}

func TestCallbackMayCloseItsLoop(t *testing.T) {
	var (
		loop     *Loop
		runCount atomic.Int64
	)
	deadline := time.Now().Add(150 * time.Millisecond)
	loop = NewClientLoop(func() {
		if runCount.Add(1); time.Now().After(deadline) {
			loop.Close()
		} else {
			loop.Post(loop.RequestCallbacks)
		}
	})
	loop.Post(loop.RequestCallbacks)
	receiveValue(t, loop.CallbacksDone())
	require.Positive(t, runCount.Load())
}
