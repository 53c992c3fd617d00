package epoch

import (
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// scheduleEpochChecks lets an idle writer learn that it is fenced. It needs no controller leader.
func (r *Registry) scheduleEpochChecks() {
	if r.hasEpochCheckTimer || len(r.epochs) == 0 {
		return
	}
	r.hasEpochCheckTimer = true
	r.loop.After(r.fenceTimeout, func() {
		r.hasEpochCheckTimer = false
		// The checks of thousands of clients would alone saturate a slow node.
		if id := r.control.ChooseNode(); !r.requests.IsOverloaded(id, r.fenceTimeout) {
			r.repeatFences(id)
		}
		r.scheduleEpochChecks()
	})
}

// repeatFences checks the epoch of each open writer at node id.
func (r *Registry) repeatFences(id ring.NodeID) {
	open := slices.DeleteFunc(slices.Clone(r.epochs), (*Epoch).IsStopped)
	for batch := range slices.Chunk(open, 1+wire.MaxFollowingFences) {
		batch[0].sendFence(id, false, func(*wire.FenceReply) {}, batch[1:]...)
	}
}

// sendFence sends the fences of e and following to node id, which refuses each if it knows a higher epoch. done gets nil if the node disconnects.
func (e *Epoch) sendFence(id ring.NodeID, checksOutbox bool, done func(*wire.FenceReply), following ...*Epoch) {
	e.registry.requests.SendRequest(id, func(requestID uint64) wire.Message {
		request := &wire.Fence{RequestID: requestID, Writer: e.identity, ChecksOutbox: checksOutbox}
		for _, next := range following {
			request.Following = append(request.Following, next.identity)
		}
		return request
	}, func(message wire.Message) {
		reply, _ := message.(*wire.FenceReply)
		if reply != nil {
			if reply.Status == wire.StatusFenced {
				e.MarkFenced()
			}
			for _, index := range reply.FencedIndexes {
				if index < uint64(len(following)) {
					following[index].MarkFenced()
				}
			}
		}
		done(reply)
	})
}

// CheckEpoch repeats the writer's fence at a random node. It calls done once, possibly
// before it returns. cancel calls done with cause.
func (e *Epoch) CheckEpoch(done func(error)) (cancel func(cause error)) {
	finish := func(err error) {
		if callback := done; callback != nil {
			done = nil
			callback(err)
		}
	}
	if e.stopCause != nil {
		finish(e.stopCause)
		return finish
	}
	id := e.registry.control.ChooseNode()
	e.sendFence(id, false, func(reply *wire.FenceReply) {
		if reply == nil {
			finish(fmt.Errorf("%w: node %d disconnected", session.ErrUnavailable, id))
		} else {
			finish(e.stopCause)
		}
	})
	return finish
}
