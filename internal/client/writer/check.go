package writer

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// scheduleEpochChecks lets an idle writer learn that it is fenced. It needs no controller leader.
func (d *Dispatcher) scheduleEpochChecks() {
	if d.hasEpochCheckTimer || len(d.writers) == 0 {
		return
	}
	d.hasEpochCheckTimer = true
	d.loop.After(d.config.FenceTimeout, func() {
		d.hasEpochCheckTimer = false
		d.repeatFences(d.Control.ChooseNode())
		d.scheduleEpochChecks()
	})
}

// repeatFences checks the epoch of each open writer at node id.
func (d *Dispatcher) repeatFences(id ring.NodeID) {
	open := slices.DeleteFunc(slices.Clone(d.writers), (*Writer).IsStopped)
	for batch := range slices.Chunk(open, 1+wire.MaxFollowingFences) {
		batch[0].sendFence(id, func(*wire.FenceReply) {}, batch[1:]...)
	}
}

// sendFence sends the fences of w and following to node id, which refuses each if it knows a higher epoch. done gets nil if the node disconnects.
func (w *Writer) sendFence(id ring.NodeID, done func(*wire.FenceReply), following ...*Writer) {
	w.dispatcher.sendRequest(id, func(requestID uint64) wire.Message {
		request := &wire.Fence{RequestID: requestID, Writer: w.identity}
		for _, next := range following {
			request.Following = append(request.Following, next.identity)
		}
		return request
	}, func(message wire.Message) {
		reply, _ := message.(*wire.FenceReply)
		if reply != nil {
			if reply.Status == wire.StatusFenced {
				w.markFenced()
			}
			for _, index := range reply.FencedIndexes {
				if index < uint64(len(following)) {
					following[index].markFenced()
				}
			}
		}
		done(reply)
	})
}

// CheckEpoch repeats the writer's fence at a random node. It calls done once, possibly
// before it returns. cancel calls done with cause.
func (w *Writer) CheckEpoch(done func(error)) (cancel func(cause error)) {
	finish := func(err error) {
		if callback := done; callback != nil {
			done = nil
			callback(err)
		}
	}
	if w.stopCause != nil {
		finish(w.stopCause)
		return finish
	}
	id := w.dispatcher.Control.ChooseNode()
	w.sendFence(id, func(reply *wire.FenceReply) {
		if reply == nil {
			finish(fmt.Errorf("%w: node %d disconnected", session.ErrUnavailable, id))
		} else {
			finish(w.stopCause)
		}
	})
	return finish
}
