package transport

import (
	"fmt"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// bulkStream is both directions of a connection's bulk messages. They travel in fragments between the other
// frames. The receiver acknowledges fragments, and the sender keeps only a window of them unacknowledged.
type bulkStream struct {
	// unsent holds encoded frames. The first has been sent up to unsentOffset.
	unsent       deque.Deque[[]byte]
	unsentOffset int
	// queuedBytes counts the bytes ever queued.
	queuedBytes uint64
	bulkWindow

	parser              frameParser
	receivedBytes       uint64
	unacknowledgedBytes int
}

func (c *Connection) getBulkStream() *bulkStream {
	if c.bulk == nil {
		c.bulk = &bulkStream{bulkWindow: newBulkWindow()}
	}
	return c.bulk
}

// SendBulk implements [eventloop.Connection].
func (c *Connection) SendBulk(message wire.Message) {
	if c.sendMarker(); c.isClosed {
		return
	}
	bulk, frame := c.getBulkStream(), c.network.appendMessage(c.loop.buffers.TakeBuffer(smallFrameBytes), message, c.GetFormatVersion())
	bulk.unsent.PushBack(frame)
	bulk.queuedBytes += uint64(len(frame))
	c.checkQueue(message, len(frame))
}

// GetProgress implements [eventloop.Connection].
func (c *Connection) GetProgress() eventloop.Progress {
	progress := c.progress
	progress.BulkReceivedBytes = c.bulk.getReceivedBytes()
	if c.bulk != nil {
		progress.BulkQueuedBytes, progress.BulkDeliveredBytes = c.bulk.queuedBytes, c.bulk.deliveredBytes
	}
	return progress
}

func (b *bulkStream) getUnsentBytes() int {
	if b == nil {
		return 0
	}
	return int(b.queuedBytes - b.sentBytes)
}

func (b *bulkStream) getReceivedBytes() uint64 {
	if b == nil {
		return 0
	}
	return b.receivedBytes
}

// isActive reports whether a bulk message is partly sent or partly received.
func (b *bulkStream) isActive() bool {
	return b.getUnsentBytes() > 0 || b != nil && b.parser.partialFrame != nil
}

// queueFragments moves bulk bytes to the send queue as far as the window allows. A closed connection
// gets no acknowledgement, and has no other message to send.
func (c *Connection) queueFragments() {
	bulk := c.bulk
	if bulk.getUnsentBytes() == 0 {
		return
	}
	for now := readClock(); bulk.getUnsentBytes() > 0 && (c.isClosed || bulk.isOpen()); {
		frame := bulk.unsent.Front()
		fragment := frame[bulk.unsentOffset:][:bulk.addFragment(len(frame)-bulk.unsentOffset, now)]
		c.lastChunk = c.loop.buffers.AppendBytes(appendFrameHeader(c.getOpenChunk(), frameFragment, len(fragment)), fragment)
		c.queuedBytes += frameHeaderBytes + len(fragment)
		bulk.unsentOffset += len(fragment)
		if bulk.unsentOffset == len(frame) {
			c.loop.buffers.ReturnBuffer(bulk.unsent.PopFront())
			bulk.unsentOffset = 0
		}
	}
}

func (c *Connection) handleAcknowledgement(byteCount int) {
	bulk := c.getBulkStream()
	if outstandingBytes := bulk.sentBytes - bulk.deliveredBytes; uint64(byteCount) > outstandingBytes {
		c.refuse(fmt.Errorf("%w: acknowledgement of %d bytes, with %d outstanding", wire.ErrMalformed, byteCount, outstandingBytes))
		return
	}
	if byteCount == 0 {
		return
	}
	bulk.batchInterval = c.loop.GetBatchInterval()
	bulk.handleAcknowledgement(byteCount, readClock(), bulk.getUnsentBytes() > 0)
	c.scheduleFlush()
}

func (c *Connection) handleFragment(data []byte) {
	bulk := c.getBulkStream()
	bulk.receivedBytes += uint64(len(data))
	bulk.unacknowledgedBytes += len(data)
	c.parseFrames(&bulk.parser, data)
}

// acknowledgeFragments answers, with one frame, the fragments of one read.
func (c *Connection) acknowledgeFragments() {
	if bulk := c.bulk; bulk != nil && bulk.unacknowledgedBytes > 0 {
		c.sendAcknowledgement(bulk.unacknowledgedBytes)
		bulk.unacknowledgedBytes = 0
	}
}

func (c *Connection) sendAcknowledgement(byteCount int) {
	if !c.isClosed {
		c.lastChunk = appendFrameHeader(c.getOpenChunk(), frameAcknowledgement, byteCount)
		c.queuedBytes += frameHeaderBytes
		c.checkQueue(nil, frameHeaderBytes)
	}
}
