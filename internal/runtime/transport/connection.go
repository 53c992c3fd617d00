package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// lingerTimeout is how long a closed connection may take to send its queue.
	lingerTimeout = 5 * time.Second
	// chunkBytes is the size at which a send queue starts another buffer, so that
	// a long queue is never copied to grow it. A buffer of chunkCapacityBytes also takes the usual frame that passes that size.
	chunkBytes, chunkCapacityBytes = 192 << 10, 256 << 10
	// smallFrameBytes holds most frames without their values, and cipherOverheadDivisor is the inverse of the share that TLS adds to more.
	smallFrameBytes, cipherOverheadDivisor = 256, 256
)

// Connection implements [eventloop.Connection] with frames on a TCP stream. Its
// methods may be called only on the loop.
type Connection struct {
	loop          *Loop
	network       *Network
	remoteAddress string
	// handler is nil once it may get no further call.
	handler eventloop.Handler
	// listener counts an accepted connection until its release.
	slot       *connlimit.Slot
	cancelDial context.CancelFunc
	// hasConnected says that the peer's kernel has answered the dial. The dial's goroutine sets it.
	hasConnected atomic.Bool
	// socket is nil before the handshake ends and after release.
	socket socket
	// cipher is nil without TLS.
	cipher *cipherStream
	// formatVersion is zero before the handshake ends.
	formatVersion uint8
	markers       eventloop.MarkerCursor
	// timer ends the connection when the peer's certificate expires, or its linger.
	timer eventloop.Timer
	// stopWatch is nil unless a change of the credentials can end the connection.
	stopWatch func()

	// isClosed ends Send and the delivery of messages.
	isClosed, isWriteClosed, isUnflushed bool
	// isClient marks an accepted connection on which a client's Hello or RelayProbe has arrived.
	isClient bool
	// isRelay marks one whose Hello has named a relay's address.
	isRelay bool
	// refusal is the Refusal that the peer sent, as an error.
	refusal error

	// The send queue is writeBuffer[writeOffset:], which is ready for the socket,
	// then fullChunks, then lastChunk.
	writeBuffer []byte
	writeOffset int
	fullChunks  [][]byte
	lastChunk   []byte
	queuedBytes int
	// usualChunkBytes follows the recent peak, so that a chunk is rarely copied to grow it.
	usualChunkBytes int

	parser      frameParser
	reservation reservation
	// progress lacks the counters of bulk.
	progress eventloop.Progress
	// bulk is nil until the first bulk message in either direction.
	bulk *bulkStream
}

// GetRemoteAddress returns the dialed address, or the source of an accepted connection.
func (c *Connection) GetRemoteAddress() string { return c.remoteAddress }

// GetPeerCertificate returns the peer's verified certificate, or nil without TLS.
func (c *Connection) GetPeerCertificate() *x509.Certificate {
	if c.cipher == nil {
		return nil
	}
	return c.cipher.peerCertificate
}

// GetFormatVersion implements eventloop.Connection.
func (c *Connection) GetFormatVersion() uint8 { return max(c.formatVersion, wire.MinFormatVersion) }

// GetPath implements [eventloop.PathMeter].
func (c *Connection) GetPath() eventloop.Path {
	if c.socket == nil {
		return eventloop.Path{}
	}
	return c.socket.getPath()
}

// CheckReachability implements [eventloop.ReachabilityChecker]. During the handshake, Config.PeerTimeout detects an unreachable peer.
func (c *Connection) CheckReachability(timeout time.Duration) bool {
	if c.socket == nil {
		return !c.isClosed && c.hasConnected.Load()
	}
	return c.socket.checkReachability(timeout)
}

// GetQueuedBytes implements [eventloop.Connection].
func (c *Connection) GetQueuedBytes() int { return c.queuedBytes + c.bulk.getUnsentBytes() }

// Send implements [eventloop.Connection].
func (c *Connection) Send(message wire.Message) {
	c.sendMarker()
	c.queueMessage(message)
}

func (c *Connection) queueMessage(message wire.Message) {
	if c.isClosed {
		return
	}
	chunk := c.getOpenChunk()
	c.lastChunk = c.network.appendMessage(chunk, message, c.GetFormatVersion())
	frameBytes := len(c.lastChunk) - len(chunk)
	c.queuedBytes += frameBytes
	c.checkQueue(message, frameBytes)
}

// getOpenChunk returns lastChunk, with space for a further frame.
func (c *Connection) getOpenChunk() []byte {
	if len(c.lastChunk) >= chunkBytes {
		c.fullChunks, c.lastChunk = append(c.fullChunks, c.lastChunk), c.loop.buffers.TakeBuffer(chunkCapacityBytes)
	}
	if c.lastChunk == nil {
		c.lastChunk = c.loop.buffers.TakeBuffer(c.usualChunkBytes)
	}
	c.lastChunk = c.loop.buffers.GrowBuffer(c.lastChunk, smallFrameBytes)
	return c.lastChunk
}

// appendMessage appends the frame of message to buffer, and counts it.
func (n *Network) appendMessage(buffer []byte, message wire.Message, formatVersion uint8) []byte {
	start := len(buffer)
	n.loop.codec.ReceiverVersion = formatVersion
	buffer = n.loop.codec.Encode(append(buffer, 0, 0, 0, 0), message)
	appendFrameHeader(buffer[:start], frameMessage, len(buffer)-start-frameHeaderBytes)
	n.stats.SentMessages++
	n.stats.SentBytesByKind[buffer[start+frameHeaderBytes]] += uint64(len(buffer) - start)
	return buffer
}

// checkQueue schedules a flush after the frame of message was queued, unless it breaks a limit.
func (c *Connection) checkQueue(message wire.Message, frameBytes int) {
	switch length, limit := frameBytes-frameHeaderBytes, c.network.config.MaxQueuedBytes; {
	case length > wire.MaxMessageBytes:
		c.fail(fmt.Errorf("send %T: %w: %d bytes, limit %d", message, ErrFrameTooLarge, length, wire.MaxMessageBytes))
	case c.GetQueuedBytes() > limit:
		c.fail(fmt.Errorf("%w: %d bytes, limit %d", ErrQueueFull, c.GetQueuedBytes(), limit))
	default:
		c.scheduleFlush()
		c.network.countBufferedBytes(frameBytes)
	}
}

// Close implements [eventloop.Connection].
func (c *Connection) Close() {
	c.handler = nil
	c.startLinger()
}

// startLinger sends the queue and a FIN, then discards input until the peer's FIN.
// Closing a socket with unread input would reset it and lose the last messages.
func (c *Connection) startLinger() {
	if c.isClosed {
		return
	}
	// Every dial has a hello queued, so finishing the setup for its sake would double the dials of a client that gives up.
	if c.socket == nil {
		c.release()
		return
	}
	c.isClosed = true
	c.endReservation()
	c.setTimer(lingerTimeout, c.release)
	c.scheduleFlush()
}

func (c *Connection) setTimer(delay time.Duration, callback func()) {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer = c.loop.After(delay, callback)
}

// release frees the socket and the buffers at once. It is idempotent.
func (c *Connection) release() {
	c.isClosed = true
	c.endReservation()
	delete(c.loop.connections, c)
	if c.cancelDial != nil {
		c.cancelDial()
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.stopWatch != nil {
		c.stopWatch()
	}
	if c.socket != nil {
		c.socket.close()
		c.socket = nil
		c.network.stats.ConnectionCount--
	}
	if c.slot != nil {
		c.slot.Release()
		c.slot = nil
	}
	c.writeBuffer, c.fullChunks, c.lastChunk, c.parser.partialFrame, c.bulk = nil, nil, nil, nil, nil
	c.writeOffset, c.queuedBytes = 0, 0
}

// reportClose tells the handler, outside the current call, unless it calls Close first.
func (c *Connection) reportClose(cause error) {
	if c.isClosed {
		return
	}
	c.loop.Defer(func() {
		if handler := c.handler; handler != nil {
			c.handler = nil
			handler.HandleClose(c, fmt.Errorf("connection with %s: %w", c.remoteAddress, cause))
		}
	})
}

func (c *Connection) fail(cause error) {
	c.reportClose(cause)
	c.release()
}

// refuse ends the connection and reports cause to both sides.
func (c *Connection) refuse(cause error) {
	c.network.reportRefusal(c.remoteAddress, cause)
	c.Send(&wire.Refusal{Reason: cause.Error()})
	c.reportClose(cause)
	c.startLinger()
}

func (c *Connection) handleSocketError(cause error) {
	if c.refusal != nil {
		cause = c.refusal
	} else if errors.Is(cause, io.EOF) {
		cause = fmt.Errorf("closed by the peer: %w", cause)
	}
	c.fail(cause)
}

// establish continues on the loop after a successful handshake.
func (c *Connection) establish(result handshakeResult) {
	if _, isLive := c.loop.connections[c]; !isLive {
		_ = result.stream.Close()
		return
	}
	attached, err := c.loop.poller.attach(result.stream, c)
	if err != nil {
		c.fail(err)
		return
	}
	c.socket, c.cipher, c.formatVersion = attached, result.cipher, result.formatVersion
	c.progress.EnterPhase(eventloop.PhaseEstablished, readClock())
	c.network.stats.ConnectionCount++
	c.prependMarker()
	c.scheduleFlush()
	if certificate := c.GetPeerCertificate(); certificate != nil {
		c.setTimer(time.Until(certificate.NotAfter), func() {
			c.refuse(fmt.Errorf("certificate %q expired at %s", certificate.Subject.CommonName, certificate.NotAfter.Format(time.RFC3339)))
		})
		c.stopWatch = c.cipher.handshake.WatchConnection(certificate, func(cause error) {
			c.loop.Call(func() {
				// A Refusal would tell the peer not to retry, although its own file may already hold a trusted credential.
				c.network.reportRefusal(c.remoteAddress, cause)
				c.fail(cause)
			})
		})
	}
	c.handleBytes(nil) // the TLS handshake may have read past its last record
}

func (c *Connection) markClient() {
	if !c.isClient && c.slot != nil {
		c.isClient = true
		c.socket.makeSecondary()
	}
}

func (c *Connection) scheduleFlush() {
	if !c.isUnflushed {
		c.isUnflushed = true
		c.loop.unflushed = append(c.loop.unflushed, c)
	}
}

// prepareWrite returns the bytes that the socket takes next. There are none if the queue is empty, or the connection has failed.
func (c *Connection) prepareWrite() []byte {
	if c.socket == nil {
		return nil
	}
	if c.writeBuffer == nil {
		c.queueFragments()
		if c.queuedBytes == 0 {
			return nil
		}
		if err := c.fillWriteBuffer(); err != nil {
			c.fail(err)
			return nil
		}
	}
	return c.writeBuffer[c.writeOffset:]
}

// flush writes until the queue is empty or the socket is full.
func (c *Connection) flush() {
	for data := c.prepareWrite(); len(data) > 0; data = c.prepareWrite() {
		length, err := c.socket.write(data)
		if err != nil {
			c.handleSocketError(err)
			return
		}
		if length > 0 {
			c.network.stats.WriteCalls++
			c.network.stats.SentBytes += uint64(length)
			c.progress.SentBytes += uint64(length)
		}
		c.queuedBytes -= length
		if c.writeOffset += length; c.writeOffset < len(c.writeBuffer) {
			return
		}
		c.loop.buffers.ReturnBuffer(c.writeBuffer)
		c.writeBuffer, c.writeOffset = nil, 0
	}
	if c.socket != nil && c.isClosed && !c.isWriteClosed {
		c.isWriteClosed = true
		c.socket.closeWrite()
	}
}

// fillWriteBuffer moves the oldest chunk to writeBuffer, encrypting it under TLS.
func (c *Connection) fillWriteBuffer() error {
	if len(c.fullChunks) > 0 {
		c.writeBuffer, c.fullChunks[0] = c.fullChunks[0], nil
		c.fullChunks = c.fullChunks[1:]
	} else {
		c.writeBuffer, c.lastChunk = c.lastChunk, nil
	}
	c.usualChunkBytes = min(max(len(c.writeBuffer), c.usualChunkBytes/4*3), chunkCapacityBytes)
	if c.cipher == nil {
		return nil
	}
	plaintext := c.writeBuffer
	var err error
	c.writeBuffer, err = c.cipher.encrypt(c.loop.buffers.TakeBuffer(len(plaintext)+len(plaintext)/cipherOverheadDivisor+smallFrameBytes), plaintext)
	c.queuedBytes += len(c.writeBuffer) - len(plaintext)
	c.loop.buffers.ReturnBuffer(plaintext)
	if c.cipher.encryptedBytes > MaxEncryptedBytes && !c.isClosed {
		// A flush must not schedule another.
		c.loop.Defer(func() {
			c.reportClose(errKeyLimit)
			c.startLinger()
		})
	}
	return err
}

// handleBytes takes bytes from the socket. It does not retain data.
func (c *Connection) handleBytes(data []byte) {
	c.network.stats.ReceivedBytes += uint64(len(data))
	c.progress.ReceivedBytes += uint64(len(data))
	defer c.finishRead()
	if c.cipher == nil {
		c.parseFrames(&c.parser, data)
		return
	}
	if c.loop.plaintext == nil {
		c.loop.plaintext = make([]byte, maxRecordBytes)
	}
	c.cipher.input = data
	for !c.isClosed {
		length, err := c.cipher.decrypt(c.loop.plaintext)
		c.parseFrames(&c.parser, c.loop.plaintext[:length])
		if err != nil {
			c.handleSocketError(err)
		} else if length == 0 {
			break
		}
	}
	c.cipher.input = nil
}

// finishRead follows the last frame of handleBytes.
func (c *Connection) finishRead() {
	isPartial := c.parser.partialFrame != nil || c.parser.fragmentBytes > 0 || c.bulk != nil && c.bulk.parser.partialFrame != nil
	c.progress.RecordArrival(readClockUpperBound(), isPartial)
	c.acknowledgeFragments()
	c.reserveMemory()
}
