package writer

import (
	"fmt"

	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/wire"
)

// CheckEpoch repeats the writer's fence at a random node, which refuses it if it knows a
// higher epoch. It calls done once, possibly before it returns. cancel calls done with cause.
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
	nodes := w.dispatcher.session.GetRing().Nodes
	id := nodes[w.dispatcher.loop.Random().IntN(len(nodes))].ID
	w.dispatcher.sendRequest(id, func(requestID uint64) wire.Message {
		return &wire.Fence{RequestID: requestID, Writer: w.identity}
	}, func(message wire.Message) {
		reply, isReply := message.(*wire.FenceReply)
		if !isReply {
			finish(fmt.Errorf("%w: node %d disconnected", session.ErrUnavailable, id))
			return
		}
		if reply.Status == wire.StatusFenced {
			w.markFenced()
		}
		finish(w.stopCause)
	})
	return finish
}
