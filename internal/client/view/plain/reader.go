// Package plain does a client's plain reads, which ask a node each time: of keys (get.go) and of a prefix (scan.go).
//
// Each is an operation (operation.go) that consists of calls (call.go). A call asks the voters of one range until one answers.
//
// It is a deterministic state machine: call every method on the loop.
package plain

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/barrier"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Views is the client's views, as plain reads see them.
type Views interface {
	// ApplyRecord lets them catch up with saved, which a read that began at startTime has returned.
	ApplyRecord(saved *record.Record, startTime time.Duration)
	// ObserveReply returns nil unless the read must wait for a view to reach reply, and otherwise the test of that.
	ObserveReply(request *wire.Read, reply *wire.ReadReply, watermark time.Duration) (hasReached func() bool)
	// AwaitReplies calls done once that view's state makes isReady hold. It returns nil, and calls neither, if the view has closed.
	AwaitReplies(isReady func() bool, done func(error)) (cancel func(cause error))
	// ComputeLag returns the lag of a result at watermark, as of the time now.
	ComputeLag(watermark, now time.Duration) time.Duration
}

// Reader starts plain reads.
type Reader struct {
	loop   eventloop.Loop
	routes *barrier.Tracker
	calls  *Calls
	views  Views
}

// NewReader returns a Reader that sends its requests through calls.
func NewReader(calls *Calls, views Views) *Reader {
	return &Reader{loop: calls.loop, routes: calls.routes, calls: calls, views: views}
}

// setLags replaces the watermark that each item's Lag holds with the lag as of now.
func (r *Reader) setLags(items []query.Item) {
	now := r.loop.Now()
	for index := range items {
		items[index].Lag = r.views.ComputeLag(items[index].Lag, now)
	}
}
