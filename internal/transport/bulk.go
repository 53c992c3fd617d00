package transport

import (
	"fmt"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/wire"
)

// Bulk messages travel in fragments between the other frames. The receiver acknowledges
// fragments, and the sender keeps only a window of them unacknowledged. That window shrinks
// when the round trip grows, so a small message waits behind about bulkDelayTarget of bulk
// data, wherever on the path the queue is. See journal/slow-parts.md.
const (
	maxFragmentBytes   = 128 << 10
	minBulkWindowBytes = 32 << 10
	// baseBulkWindowBytes is the limit on the window. It rises by as much for each bulkWindowStep of the shortest round trip.
	baseBulkWindowBytes = 512 << 10
	bulkWindowStep      = 250 * time.Microsecond
	maxBulkWindowBytes  = 8 << 20
	bulkDelayTarget     = 5 * time.Millisecond
)

// bulkStream is both directions of a connection's bulk messages.
type bulkStream struct {
	// unsent holds encoded frames. The first has been sent up to unsentOffset.
	unsent       deque.Deque[[]byte]
	unsentOffset int
	// These count the bytes ever queued, sent and acknowledged.
	queuedBytes, sentBytes, deliveredBytes uint64
	inFlight                               deque.Deque[sentFragment]
	windowBytes                            int
	shortestRoundTrip                      time.Duration

	parser              frameParser
	unacknowledgedBytes int
}

type sentFragment struct {
	// endOffset is sentBytes after the fragment.
	endOffset uint64
	sendTime  time.Duration
}

func (c *Connection) getBulkStream() *bulkStream {
	if c.bulk == nil {
		c.bulk = &bulkStream{windowBytes: baseBulkWindowBytes / 2}
	}
	return c.bulk
}

// SendBulk implements [eventloop.Connection].
func (c *Connection) SendBulk(message wire.Message) {
	if c.isClosed {
		return
	}
	bulk, frame := c.getBulkStream(), c.appendMessage(c.loop.buffers.takeBuffer(), message)
	bulk.unsent.PushBack(frame)
	bulk.queuedBytes += uint64(len(frame))
	c.checkQueue(message, len(frame))
}

// GetProgress implements [eventloop.Connection].
func (c *Connection) GetProgress() eventloop.Progress {
	progress := eventloop.Progress{ReceivedBytes: c.receivedBytes}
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

// isActive reports whether a bulk message is partly sent or partly received.
func (b *bulkStream) isActive() bool {
	return b.getUnsentBytes() > 0 || b != nil && b.parser.partialFrame != nil
}

// queueFragments moves bulk bytes to the send queue as far as the window allows. A closed connection
// gets no acknowledgement, and has no other message to send.
func (c *Connection) queueFragments() {
	bulk := c.bulk
	for bulk.getUnsentBytes() > 0 && (c.isClosed || int(bulk.sentBytes-bulk.deliveredBytes) < bulk.windowBytes) {
		frame := bulk.unsent.Front()
		fragment := frame[bulk.unsentOffset:min(len(frame), bulk.unsentOffset+min(maxFragmentBytes, bulk.windowBytes/2))]
		c.lastChunk = appendDoubling(appendFrameHeader(c.getOpenChunk(), frameFragment, len(fragment)), fragment)
		c.queuedBytes += frameHeaderBytes + len(fragment)
		bulk.sentBytes += uint64(len(fragment))
		bulk.inFlight.PushBack(sentFragment{bulk.sentBytes, readClock()})
		bulk.unsentOffset += len(fragment)
		c.loop.pacer.isBulkBatch = true
		if bulk.unsentOffset == len(frame) {
			c.loop.buffers.returnBuffer(bulk.unsent.PopFront())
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
	roundTrip := readClock() - bulk.inFlight.Front().sendTime
	bulk.deliveredBytes += uint64(byteCount)
	for bulk.inFlight.Len() > 0 && bulk.inFlight.Front().endOffset <= bulk.deliveredBytes {
		bulk.inFlight.PopFront()
	}
	bulk.resizeWindow(byteCount, roundTrip)
	c.scheduleFlush()
}

// resizeWindow doubles or halves the window in each round trip.
func (b *bulkStream) resizeWindow(acknowledgedBytes int, roundTrip time.Duration) {
	if b.shortestRoundTrip == 0 || roundTrip < b.shortestRoundTrip {
		b.shortestRoundTrip = roundTrip
	}
	if roundTrip > b.shortestRoundTrip+bulkDelayTarget {
		b.windowBytes = max(b.windowBytes-acknowledgedBytes/2, minBulkWindowBytes)
	} else if b.getUnsentBytes() > 0 {
		limit := min(baseBulkWindowBytes*(1+int64(b.shortestRoundTrip/bulkWindowStep)), maxBulkWindowBytes)
		b.windowBytes = min(b.windowBytes+acknowledgedBytes, int(limit))
	}
}

func (c *Connection) handleFragment(data []byte) {
	bulk := c.getBulkStream()
	bulk.unacknowledgedBytes += len(data)
	c.loop.pacer.isBulkBatch = true
	c.parseFrames(&bulk.parser, data)
}

// acknowledgeFragments answers, with one frame, the fragments of one read.
func (c *Connection) acknowledgeFragments() {
	if c.bulk == nil || c.bulk.unacknowledgedBytes == 0 || c.isClosed {
		return
	}
	c.lastChunk = appendFrameHeader(c.getOpenChunk(), frameAcknowledgement, c.bulk.unacknowledgedBytes)
	c.queuedBytes += frameHeaderBytes
	c.bulk.unacknowledgedBytes = 0
	c.checkQueue(nil, frameHeaderBytes)
}
