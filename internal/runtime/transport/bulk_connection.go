package transport

import (
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxQueuedFrames bounds the send queue of a bulkConnection, beside Config.MaxQueuedBytes.
	maxQueuedFrames = 256
	// maxDialerFrameBytes keeps an accepted bulkConnection, which anyone may open, from taking memory.
	maxDialerFrameBytes = 1 << 10
)

// bulkConnection implements the [eventloop.Connection] of DialBulk. Goroutines do its system calls, its
// TLS and its decoding, so the loop only encodes a message or handles one. See journal/decisions/catch-up.md.
type bulkConnection struct {
	network       *Network
	remoteAddress string
	// handler is nil once it may get no further call.
	handler       eventloop.Handler
	certificate   *x509.Certificate
	formatVersion uint8
	isDialed      bool
	markers       eventloop.MarkerCursor
	ctx           context.Context
	// fail ends ctx with a cause. It is safe on any goroutine.
	fail        context.CancelCauseFunc
	unsent      chan *bulkFrame
	queuedBytes atomic.Int64
	progress    eventloop.Progress
}

// bulkFrame is the memory of one message, in either direction.
type bulkFrame struct {
	data    []byte
	codec   wire.Codec
	message wire.Message
}

// bulkFrames spares each message the page faults of new memory, and leaves none to an idle connection.
var bulkFrames = sync.Pool{New: func() any { return new(bulkFrame) }}

func (n *Network) newBulkConnection(remoteAddress string, handler eventloop.Handler) *bulkConnection {
	c := &bulkConnection{network: n, remoteAddress: remoteAddress, handler: handler, unsent: make(chan *bulkFrame, maxQueuedFrames)}
	c.ctx, c.fail = context.WithCancelCause(context.Background())
	n.loop.goroutines.Go(func() {
		select {
		case <-n.loop.done:
			c.fail(net.ErrClosed)
		case <-c.ctx.Done():
			n.loop.Call(c.reportClose)
		}
	})
	return c
}

// DialBulk implements [eventloop.Network].
func (n *Network) DialBulk(address string, handler eventloop.Handler) eventloop.Connection {
	c := n.newBulkConnection(address, handler)
	c.isDialed = true
	n.loop.goroutines.Go(func() {
		if result, err := n.connect(c.ctx, address, true, func(eventloop.Phase) {}, func() {}); err != nil {
			c.fail(err)
		} else {
			c.serve(result, wire.MaxMessageBytes)
		}
	})
	return c
}

// serve blocks until the connection has ended.
func (c *bulkConnection) serve(result handshakeResult, maxFrameBytes int) {
	defer result.stream.Close()
	var stream net.Conn = result.stream
	var certificate *x509.Certificate
	if cipher := result.cipher; cipher != nil {
		stream, certificate, cipher.isDetached = cipher.session, cipher.peerCertificate, false
	}
	if certificate != nil {
		_ = stream.SetDeadline(certificate.NotAfter) // It fails only on a closed stream, which the next read reports.
		defer result.cipher.handshake.WatchConnection(certificate, c.fail)()
	}
	loop, received := c.network.loop, make(chan *bulkFrame)
	var markerFrame []byte // It precedes the messages that were queued during the handshake.
	loop.Call(func() {
		c.certificate, c.formatVersion = certificate, result.formatVersion
		markerFrame = c.network.appendMarker(nil, &c.markers, c.formatVersion)
	})
	loop.goroutines.Go(func() { c.fail(c.writeFrames(stream, markerFrame)) })
	loop.goroutines.Go(func() { c.fail(c.readFrames(stream, maxFrameBytes, received)) })
	for {
		select {
		case frame := <-received:
			loop.Call(func() { c.deliverFrame(frame) })
			bulkFrames.Put(frame)
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *bulkConnection) writeFrames(stream io.Writer, firstFrame []byte) error {
	if _, err := stream.Write(firstFrame); err != nil {
		return err
	}
	for sentBytes := int64(0); sentBytes <= MaxEncryptedBytes; {
		select {
		case frame := <-c.unsent:
			if _, err := stream.Write(frame.data); err != nil {
				return err
			}
			sentBytes += int64(len(frame.data))
			c.queuedBytes.Add(-int64(len(frame.data)))
			bulkFrames.Put(frame)
		case <-c.ctx.Done():
			return nil
		}
	}
	return errKeyLimit
}

// readFrames decodes the next message while the loop handles the last one.
func (c *bulkConnection) readFrames(stream io.Reader, maxFrameBytes int, received chan<- *bulkFrame) error {
	for header := make([]byte, frameHeaderBytes); ; {
		if _, err := io.ReadFull(stream, header); err != nil {
			return err
		}
		kind, length := parseFrameHeader(header)
		if kind != frameMessage || length > maxFrameBytes {
			return fmt.Errorf("%w: frame of type %d and %d bytes on a bulk connection, limit %d", wire.ErrMalformed, kind>>30, length, maxFrameBytes)
		}
		frame := bulkFrames.Get().(*bulkFrame)
		frame.data = slices.Grow(frame.data[:0], length)[:length]
		_, err := io.ReadFull(stream, frame.data)
		if err == nil {
			frame.message, err = frame.codec.DecodeBorrowed(frame.data)
		}
		if err != nil {
			return err
		}
		select {
		case received <- frame:
		case <-c.ctx.Done():
			return nil
		}
	}
}

func (c *bulkConnection) deliverFrame(frame *bulkFrame) {
	frameBytes, stats := uint64(frameHeaderBytes+len(frame.data)), &c.network.stats
	stats.ReceivedMessages++
	stats.ReceivedBytes, c.progress.ReceivedBytes = stats.ReceivedBytes+frameBytes, c.progress.ReceivedBytes+frameBytes
	if marker, isMarker := frame.message.(*wire.Marker); isMarker {
		dialer := c.certificate
		if c.isDialed {
			dialer = nil
		}
		if err := c.network.acceptMarker(marker, dialer); err != nil {
			c.fail(err)
			c.reportClose()
		}
	} else if c.handler != nil {
		c.handler.HandleMessage(c, frame.message)
	}
}

func (c *bulkConnection) reportClose() {
	if handler := c.handler; handler != nil {
		c.handler = nil
		handler.HandleClose(c, fmt.Errorf("bulk connection with %s: %w", c.remoteAddress, context.Cause(c.ctx)))
	}
}

// Send implements [eventloop.Connection].
func (c *bulkConnection) Send(message wire.Message) {
	if c.ctx.Err() != nil {
		return
	}
	frame := bulkFrames.Get().(*bulkFrame)
	frame.data = c.network.appendMessage(c.network.appendMarker(frame.data[:0], &c.markers, c.formatVersion), message, c.GetFormatVersion())
	c.network.stats.SentBytes += uint64(len(frame.data))
	if queuedBytes := c.queuedBytes.Add(int64(len(frame.data))); queuedBytes > int64(c.network.config.MaxQueuedBytes) || len(c.unsent) == maxQueuedFrames {
		c.fail(fmt.Errorf("%w: %d messages of %d bytes", ErrQueueFull, len(c.unsent)+1, queuedBytes))
		return
	}
	c.unsent <- frame
}

// SendBulk implements [eventloop.Connection].
func (c *bulkConnection) SendBulk(message wire.Message) { c.Send(message) }

// GetProgress implements [eventloop.Connection].
func (c *bulkConnection) GetProgress() eventloop.Progress { return c.progress }

// GetQueuedBytes implements [eventloop.Connection].
func (c *bulkConnection) GetQueuedBytes() int { return int(c.queuedBytes.Load()) }

// GetFormatVersion implements [eventloop.Connection].
func (c *bulkConnection) GetFormatVersion() uint8 { return max(c.formatVersion, wire.MinFormatVersion) }

// GetRemoteAddress returns the dialed address, or the source of an accepted connection.
func (c *bulkConnection) GetRemoteAddress() string { return c.remoteAddress }

// GetPeerCertificate returns the peer's verified certificate, or nil without TLS.
func (c *bulkConnection) GetPeerCertificate() *x509.Certificate { return c.certificate }

// Close implements [eventloop.Connection]. It discards what is queued.
func (c *bulkConnection) Close() {
	c.handler = nil
	c.fail(net.ErrClosed)
}
