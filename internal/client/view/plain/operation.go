package plain

import (
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/barrier"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxPageBytes is the reply size asked for.
const maxPageBytes = 1 << 20

// operation is the calls that make up one plain read. It completes once.
type operation struct {
	reader    *Reader
	startTime time.Duration
	// timeout is the call.timeout of each call.
	timeout time.Duration
	calls   map[*call]struct{}
	// onEnd runs after the last call, or at the first error.
	onEnd   func(error)
	isEnded bool
	// awaitedReplies has the results of Views.ObserveReply, and cancelWait is set while the operation waits for them.
	awaitedReplies []func() bool
	cancelWait     func(cause error)
}

func (r *Reader) newOperation(onEnd func(error)) *operation {
	return &operation{reader: r, startTime: r.loop.Now(), calls: map[*call]struct{}{}, onEnd: onEnd}
}

// startCall sends request. Either callback may start further calls.
func (o *operation) startCall(
	target *barrier.Route, request wire.Read, onReply func(*wire.ReadReply, time.Duration) error, onRestart func(),
) {
	started := &call{route: target, request: request, timeout: o.timeout, onError: o.end}
	started.onRestart = func() {
		delete(o.calls, started)
		onRestart()
	}
	started.onReply = func(reply *wire.ReadReply, watermark time.Duration) {
		delete(o.calls, started)
		if err := onReply(reply, watermark); err != nil {
			o.end(err)
			return
		}
		if hasReached := o.reader.views.ObserveReply(&started.request, reply, watermark); hasReached != nil {
			o.awaitedReplies = append(o.awaitedReplies, hasReached)
		}
		if len(o.calls) == 0 {
			o.succeed()
		}
	}
	o.calls[started] = struct{}{}
	o.reader.calls.startCall(started)
}

// succeed ends o once the views have reached its replies.
func (o *operation) succeed() {
	if len(o.awaitedReplies) > 0 && !o.isEnded {
		if o.cancelWait = o.reader.views.AwaitReplies(o.removeReachedReplies, o.end); o.cancelWait != nil {
			return
		}
	}
	o.end(nil)
}

func (o *operation) removeReachedReplies() (isEmpty bool) {
	for len(o.awaitedReplies) > 0 && o.awaitedReplies[0]() {
		o.awaitedReplies = o.awaitedReplies[1:]
	}
	return len(o.awaitedReplies) == 0
}

func (o *operation) end(err error) {
	if o.isEnded {
		return
	}
	o.isEnded = true
	for open := range o.calls {
		open.stop()
	}
	if o.cancelWait != nil {
		o.cancelWait(err)
	}
	o.reader.loop.Defer(func() { o.onEnd(err) })
}

// acceptRecord converts a record that a plain read has returned, and lets the views
// catch up with it. Until setLags, the item's Lag holds watermark.
func (o *operation) acceptRecord(saved *record.Record, watermark time.Duration) (query.Item, error) {
	o.reader.views.ApplyRecord(saved, o.startTime)
	return decodeItem(saved, watermark)
}

func decodeItem(saved *record.Record, watermark time.Duration) (query.Item, error) {
	item := query.Item{Key: saved.Key, Found: saved.IsLive(), Version: saved.Version, Owner: saved.Owner.Name, Lag: watermark}
	if item.Found {
		value, err := record.DecompressValue(saved.Header, saved.Value)
		if err != nil {
			return query.Item{}, fmt.Errorf("key %q: %w", saved.Key, err)
		}
		if item.Value = value; value == nil {
			item.Value = []byte{}
		}
	}
	return item, nil
}
