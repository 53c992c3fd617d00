package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// frameHeaderBytes is the size of a frame's big-endian header: its type in the high 2 bits, and a length.
const frameHeaderBytes = 4

// frameType says what the length in a frame's header counts.
type frameType uint32

const (
	// frameMessage is followed by one message.
	frameMessage frameType = iota << 30
	// frameFragment is followed by the next bytes of the bulk stream, which consists of message frames.
	frameFragment
	// frameAcknowledgement has no body. Its length counts bytes of the bulk stream that have arrived.
	frameAcknowledgement

	frameTypeMask frameType = 3 << 30
)

func appendFrameHeader(buffer []byte, kind frameType, length int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(kind)|uint32(length))
}

func parseFrameHeader(header []byte) (kind frameType, length int) {
	encoded := frameType(binary.BigEndian.Uint32(header))
	return encoded & frameTypeMask, int(encoded &^ frameTypeMask)
}

// frameParser holds the part of a byte stream that is not a whole frame yet.
type frameParser struct {
	partialFrame []byte
	// fragmentBytes is what remains of the current fragment, which is passed on as it arrives.
	fragmentBytes int
}

// parseFrames handles every frame that data completes, and keeps the remainder.
// Memory grows with the bytes received, not with the length that a header claims.
func (c *Connection) parseFrames(parser *frameParser, data []byte) {
	for len(data) > 0 && !c.isClosed {
		if parser.fragmentBytes > 0 {
			length := min(parser.fragmentBytes, len(data))
			parser.fragmentBytes -= length
			c.handleFragment(data[:length])
			data = data[length:]
			continue
		}
		countedBytes := cap(parser.partialFrame)
		if parser.partialFrame == nil {
			size := c.getFrameSize(parser, data)
			if c.isClosed {
				return
			}
			if size <= len(data) {
				c.handleFrame(parser, data[:size])
				data = data[size:]
				continue
			}
			parser.partialFrame = c.loop.buffers.TakeBuffer(len(data))
		}
		length := min(c.getFrameSize(parser, parser.partialFrame)-len(parser.partialFrame), len(data))
		parser.partialFrame, data = c.loop.buffers.AppendBytes(parser.partialFrame, data[:length]), data[length:]
		c.network.countBufferedBytes(cap(parser.partialFrame) - countedBytes)
		if frame := parser.partialFrame; c.getFrameSize(parser, frame) == len(frame) && !c.isClosed {
			if parser.partialFrame = nil; c.reservation.parser == parser {
				c.endReservation()
			}
			c.handleFrame(parser, frame)
			c.loop.buffers.ReturnBuffer(frame)
		}
	}
}

// getFrameSize returns how many bytes handleFrame needs of the frame that starts with prefix,
// or the size of a header if prefix is shorter. It refuses an invalid header.
func (c *Connection) getFrameSize(parser *frameParser, prefix []byte) int {
	if len(prefix) < frameHeaderBytes {
		return frameHeaderBytes
	}
	switch kind, length := parseFrameHeader(prefix); {
	case length > wire.MaxMessageBytes:
		c.refuse(fmt.Errorf("%w: %d bytes, limit %d", ErrFrameTooLarge, length, wire.MaxMessageBytes))
	case kind == frameMessage:
		return frameHeaderBytes + length
	case kind > frameAcknowledgement || parser != &c.parser:
		c.refuse(fmt.Errorf("%w: unexpected frame of type %d", wire.ErrMalformed, kind>>30))
	}
	return frameHeaderBytes
}

func (c *Connection) handleFrame(parser *frameParser, frame []byte) {
	switch kind, length := parseFrameHeader(frame); kind {
	case frameFragment:
		parser.fragmentBytes = length
	case frameAcknowledgement:
		c.handleAcknowledgement(length)
	default:
		c.deliverMessage(frame[frameHeaderBytes:])
	}
}

func (c *Connection) deliverMessage(encoded []byte) {
	message, err := c.loop.codec.DecodeBorrowed(encoded)
	if err != nil {
		c.refuse(err)
		return
	}
	c.network.stats.ReceivedMessages++
	switch m := message.(type) {
	case *wire.Marker:
		c.handleMarker(m)
		return
	case *wire.Hello:
		c.isRelay = c.isRelay || m.RelayAddress != ""
	case *wire.Refusal:
		c.refusal = fmt.Errorf("%w: %s", ErrRefused, m.Reason)
	}
	if wire.IsClientGreeting(message) {
		c.markClient()
	}
	c.handler.HandleMessage(c, message)
}
