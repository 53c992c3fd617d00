package simnet

import (
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// fragmentBytes is the part of a bulk message that one packet carries.
const fragmentBytes = 64 << 10

// bulkStream sends an endpoint's bulk messages, with one fragment in flight. The last
// fragment of a message carries the message, and is never the first, so any Send can overtake it.
type bulkStream struct {
	// unsent holds whole messages. The byteCount of the first is what remains of it.
	unsent      []packet
	unsentBytes int
	isInFlight  bool
}

// SendBulk implements eventloop.Connection.
func (e *endpoint) SendBulk(message wire.Message) { e.sendMessage(message, e.enqueueBulk) }

// GetProgress implements eventloop.Connection.
func (e *endpoint) GetProgress() eventloop.Progress { return e.progress }

func (e *endpoint) enqueueBulk(next packet) {
	e.bulk.unsent, e.bulk.unsentBytes = append(e.bulk.unsent, next), e.bulk.unsentBytes+next.byteCount
	e.progress.BulkQueuedBytes += uint64(next.byteCount)
	if !e.bulk.isInFlight {
		e.bulk.isInFlight = true
		e.enqueue(packet{isFragment: true})
	}
}

// handleFragmentArrival counts a delivered fragment, and sends the next one.
func (e *endpoint) handleFragmentArrival(delivered packet) {
	e.progress.BulkDeliveredBytes += uint64(delivered.byteCount)
	e.peer.progress.BulkReceivedBytes += uint64(delivered.byteCount)
	e.receiveAcknowledgement()
	e.bulk.isInFlight = len(e.bulk.unsent) > 0
	if e.bulk.isInFlight {
		e.sendFragment()
	}
}

// receiveAcknowledgement follows the arrival of a fragment of e, or of a segment of one.
func (e *endpoint) receiveAcknowledgement() {
	if !e.world.IsBlocked(e.remoteAddress, e.peer.remoteAddress) {
		e.progress.ReceivedBytes++
		e.recordArrival(e.progress.HasPartialMessage())
	}
}

func (e *endpoint) sendFragment() {
	first := &e.bulk.unsent[0]
	fragment := packet{isFragment: true, byteCount: min(first.byteCount, fragmentBytes)}
	first.byteCount -= fragment.byteCount
	e.bulk.unsentBytes -= fragment.byteCount
	if first.byteCount == 0 {
		fragment.message, fragment.marker, e.bulk.unsent = first.message, first.marker, e.bulk.unsent[1:]
	}
	e.enqueue(fragment)
}
