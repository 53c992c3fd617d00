package writers

import (
	"context"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/agent/pipeline"
)

// maxAsyncWait is the age after which an incomplete write no longer counts toward an asyncWindow.
const maxAsyncWait = 50 * time.Millisecond

// asyncWindow bounds the backlog that one connection's RKV.SETASYNC commands put before the commands of all others.
// A write starts once the one that is pipeline.MaxPendingReplies before it is complete, as in a pipeline of SET, or is maxAsyncWait old.
// So an outage does not block the connection: it still queues 20,000 writes a second, up to the memory for writes.
type asyncWindow struct {
	// writes is oldest first.
	writes deque.Deque[windowWrite]
}

type windowWrite struct {
	done     <-chan struct{}
	deadline time.Time
}

func (w *asyncWindow) addWrite(done <-chan struct{}) {
	w.writes.PushBack(windowWrite{done, time.Now().Add(maxAsyncWait)})
}

// makeRoom returns once the window has room for a write, or ctx has ended. It passes any wait to runBlockingCall.
func (w *asyncWindow) makeRoom(ctx context.Context, runBlockingCall func(func())) {
	for w.writes.Len() > 0 && pipeline.IsClosed(w.writes.Front().done) {
		w.writes.PopFront()
	}
	if w.writes.Len() < pipeline.MaxPendingReplies {
		return
	}
	if oldest := w.writes.PopFront(); time.Now().Before(oldest.deadline) {
		ctx, cancel := context.WithDeadline(ctx, oldest.deadline)
		defer cancel()
		runBlockingCall(func() { waitForChannels(ctx, []<-chan struct{}{oldest.done}) })
	}
}

// waitForChannels reports whether all of channels were closed before ctx ended.
func waitForChannels(ctx context.Context, channels []<-chan struct{}) bool {
	for _, channel := range channels {
		select {
		case <-channel:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
