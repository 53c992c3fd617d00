package agent

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	// sendTimeout closes a connection whose client does not read its replies.
	sendTimeout = time.Minute
	// flushBytes is the size at which buffered replies are sent without waiting for more.
	flushBytes = 64 << 10
)

// connection executes one client's commands. One goroutine uses it.
type connection struct {
	server *server
	// ctx ends with the connection.
	ctx          context.Context
	cancel       context.CancelFunc
	socket       net.Conn
	input        *input
	directWriter *directWriter
	// writeScanner gets no input without --writer.
	writeScanner writeScanner
	// drainTimer is nil until a send finds that the client has closed the connection, and then ends it.
	drainTimer *time.Timer
	// hasNewInput is set from a read until the next write has collected the hang-ups that preceded it.
	hasNewInput  bool
	delayedInput delayedInput
	// waiting is the state of the current write in writeOrder.
	waiting waitingWrite
	// timedOutBlocker is the last element of a blockedError that outlasted a wait. Until it is closed, a blocked write fails at once.
	timedOutBlocker <-chan struct{}
	// excessTargetCount counts toward maxExcessTargets.
	excessTargetCount int
	// slot is pinned once the connection is authenticated.
	slot *connlimit.Slot
	// counted and identity are nil without TLS.
	counted         *countingSocket
	identity        *security.Identity
	isAuthenticated bool

	id          int64
	name        string
	transaction transaction
	// keyLock is nil except between lockKeys and unlockKeys.
	keyLock *keyLock
	// writer is the server's, until RKV.OPEN.
	writer *ringkv.Writer
	// writerName is nil until RKV.OPEN, and lease is that of its writer.
	writerName *writerName
	lease      time.Duration
	async      asyncWrites
	// subscription is nil until RKV.WATCH.
	subscription *subscription
	// writerWatch is nil until RKV.WRITERS with BLOCK, and writerPrefix is its prefix.
	writerWatch  *ringkv.WriterWatch
	writerPrefix string
	// sentWriterEvents has the last event of each name that writerWatch has sent.
	sentWriterEvents map[string]ringkv.WriterEvent
	// hasEndedWithoutQuit makes the lease of RKV.OPEN count as lapsed, since the client may have crashed.
	hasEndedWithoutQuit atomic.Bool
	hasQuit             bool
	// shouldKeepLease leaves that lease running when the agent stops, since the client may be alive.
	shouldKeepLease atomic.Bool
	// tracker is nil until CLIENT TRACKING ON.
	tracker *tracker

	// reply holds the reply to the current command, and output the unsent replies.
	reply, output replyBuffer
	pipeline      pipeline
	// replyBytes and commandBytes are the connection's reservations in budget.replies and commandPool, which is nil without one.
	replyBytes, commandBytes int64
	commandPool              *pool
	// cachedItemBytes is its part of budget.cachedItemBytes.
	cachedItemBytes int64
	// oversizedReadTimer, unless nil, releases budget.oversizedReadLock if releaseReply does not come first.
	oversizedReadTimer *time.Timer
	// calls has the goroutines of pending replies.
	calls sync.WaitGroup
	// keys and items are scratch space for the current command. The keys of a read point into its request.
	keys  []string
	items []ringkv.Item
}

func (s *server) serveConnection(serverContext context.Context, socket net.Conn, id int64, slot *connlimit.Slot) {
	ctx, cancel := context.WithCancel(serverContext)
	defer cancel()
	s.connectionCancels.Store(id, cancel)
	defer s.connectionCancels.Delete(id)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	delayed := s.newDelayedInput(socket)
	secured, counted, identity, err := s.secureSocket(ctx, socket)
	if err != nil {
		// A client that only connects and leaves is a port probe.
		if !errors.Is(err, io.EOF) && !errors.Is(err, oserror.ConnectionReset) && ctx.Err() == nil {
			s.denials.LogDenial(s.config.Logger, "connection refused", socket.RemoteAddr(), err)
		}
		return
	}
	stopExpiryTimer := s.cancelAtExpiry(secured, cancel)
	c := &connection{server: s, ctx: ctx, cancel: cancel, socket: secured, counted: counted, identity: identity, slot: slot, id: id, delayedInput: delayed}
	c.setWriter(s.writer, &s.failures)
	c.pipeline = pipeline{pool: &s.budget.pipelines, expectedValueBytes: ringkv.MaxValueBytes}
	c.output.writeLargeValue = c.sendLargeValue
	c.directWriter = newDirectWriter(secured)
	c.input = newInput(secured, &s.budget.readAhead, s.config.WriteTimeout, func() { s.writeOrder.collectHangups(id) })
	if s.writeOrder.hasSharedWriter {
		c.writeScanner.socket, c.input.socket = secured, &c.writeScanner
		s.writeScanners.Store(id, &c.writeScanner)
		defer s.writeScanners.Delete(id)
	}
	if s.passwordHash == nil {
		c.markAuthenticated()
	}
	c.executeRequests()
	c.flushOutput()
	if c.waitForClientClose(); c.drainTimer != nil {
		c.drainTimer.Stop()
	}
	isClosedByAgent := stopExpiryTimer() || c.isKeyExhausted() || serverContext.Err() != nil
	cancel()
	c.cancelPendingReplies()
	c.input.close()
	c.transaction = transaction{}
	c.releaseCommand()
	s.writeOrder.removeConnection(id)
	c.stopTracking()
	c.closeSubscription()
	c.hasEndedWithoutQuit.Store(!c.hasQuit)
	if c.drainWriter(serverContext); isClosedByAgent && !c.hasQuit {
		c.waitForReopen(serverContext.Done())
		c.shouldKeepLease.Store(c.lease != 0 && serverContext.Err() != nil)
	}
	c.closeWriter()
}

// waitForClientClose ends the output of a connection whose input is being discarded, and waits up to sendTimeout for the end
// of that input. A socket that is closed sooner answers the rest with a reset, which drops the replies that it has not delivered.
func (c *connection) waitForClientClose() {
	socket, canHalfClose := c.socket.(interface{ CloseWrite() error })
	if !canHalfClose || !c.input.isDiscardingRest() || socket.CloseWrite() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, sendTimeout)
	defer cancel()
	for c.input.isDiscardingRest() && ctx.Err() == nil {
		select {
		case <-c.input.ready:
		case <-ctx.Done():
		}
	}
}

// executeRequests returns when the input or the connection has ended.
func (c *connection) executeRequests() {
	reader := newRequestReader(c, c.reserveCommand)
	for c.ctx.Err() == nil {
		if c.isKeyExhausted() {
			c.server.config.Logger.Warn("closing a connection whose TLS key has reached its usage limit", "client", c.socket.RemoteAddr())
			c.finishPendingReplies()
			return
		}
		limits := unauthenticatedLimits
		if c.isAuthenticated {
			limits = c.server.budget.getRequestLimits()
		}
		next, err := reader.readRequest(limits)
		if errors.Is(err, errProtocol) || errors.Is(err, errInputDiscarded) {
			c.executeRequest(request{err: err})
		}
		if err != nil {
			c.finishPendingReplies()
			return
		}
		if next.err = c.leaveCachedReadsPool(next); len(next.arguments) > 0 || next.err != nil {
			c.executeRequest(next)
			c.resetKeys()
		}
		c.writeScanner.executedCount.Add(1)
		if c.releaseCommand(); c.commandBytes == 0 {
			c.waitForEarlierHangups()
		}
	}
}

// Read implements io.Reader. It sends replies while it waits for input, so the replies
// to a pipeline leave together.
func (c *connection) Read(buffer []byte) (int, error) {
	c.hasNewInput = true
	for c.ctx.Err() == nil {
		c.outputInvalidations()
		byteCount, isReadingAhead, err := c.input.takeBuffered(buffer)
		switch {
		case byteCount > 0 || err != nil:
			return byteCount, err
		case len(c.output.bytes) > 0 && len(c.pipeline.replies) == 0:
			c.flushOutput()
		case isReadingAhead || len(c.pipeline.replies) > 0:
			c.waitForProgress(c.input.ready)
		case c.tracker != nil:
			// An invalidation must be able to end the wait.
			c.input.readAhead()
			c.waitForProgress(c.input.ready)
		default:
			return c.input.socket.Read(buffer)
		}
	}
	return 0, c.ctx.Err()
}

// executeRequest runs or starts one command, and puts its reply in order.
func (c *connection) executeRequest(next request) {
	err := c.dispatchCommand(next)
	if err != nil {
		c.logIfDenied(err)
		c.transaction.abortIfOpen()
		c.reply.reset()
		c.reply.writeError(err)
	}
	c.queueReply()
	c.waitWhile(c.pipeline.isFull)
}

// prepareToBlock precedes a call to the cluster on the connection's own goroutine.
func (c *connection) prepareToBlock() {
	c.flushOutput()
	c.input.readAhead()
}

func (c *connection) flushOutput() {
	c.sendBytes(c.output.bytes)
	c.output.reset()
}

// flushFullOutput sends the output if it has reached flushBytes, and reports whether the connection is open.
func (c *connection) flushFullOutput() bool {
	if len(c.output.bytes) < flushBytes {
		return true
	}
	c.flushOutput()
	return c.ctx.Err() == nil
}

// sendLargeValue sends value after the output, without copying it.
func (c *connection) sendLargeValue(value []byte) {
	c.flushOutput()
	c.sendBytes(value)
}

func (c *connection) sendBytes(bytes []byte) {
	if len(bytes) == 0 || c.drainTimer != nil {
		return
	}
	if bytes = c.directWriter.writePrefix(bytes); len(bytes) == 0 {
		return
	}
	c.input.readAheadIfBlocked()
	err := c.socket.SetWriteDeadline(time.Now().Add(sendTimeout))
	if err == nil {
		_, err = c.socket.Write(bytes)
	}
	if c.input.endSend(); errors.Is(err, oserror.BrokenPipe) || errors.Is(err, oserror.ConnectionReset) {
		// The commands that have arrived still run. The timeout keeps an outage from delaying the lapse of a crashed client's lease.
		c.server.writeOrder.collectHangups(c.id)
		c.drainTimer = time.AfterFunc(c.server.config.WriteTimeout, c.cancel)
	} else if err != nil {
		c.cancel()
	}
}

// newCallContext bounds one call to the cluster.
func (c *connection) newCallContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.ctx, c.server.config.WriteTimeout)
}
