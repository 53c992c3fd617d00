package agent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// A connection starts no further command while its pending replies exceed these limits.
const (
	maxPendingReplies = 1024
	maxPendingBytes   = 32 << 20
)

const (
	// maxEncodedBytes bounds the values in a connection's finished replies that wait for an earlier one.
	maxEncodedBytes = 1 << 20
	// minExpectedValueBytes is the least that a key of unknown size counts toward maxPendingBytes.
	minExpectedValueBytes = 16 << 10
	// callOverheadBytes and replyOverheadBytes approximate a pendingReply with and without a goroutine.
	callOverheadBytes, replyOverheadBytes = 8 << 10, 1 << 10
)

// closedChannel is the done of a call that has nothing to wait for.
var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// pipeline holds the replies that wait for the cluster, or for an earlier reply, in
// command order. Their commands run concurrently, except on the same key.
type pipeline struct {
	replies []*pendingReply
	// pool counts their memory.
	pool *pool
	// byteCount is the sum of their byteCount, and encodedBytes the length of their encoded.
	byteCount, encodedBytes int
	keyUses                 map[string]keyUse
	// expectedValueBytes estimates a value that has yet to arrive from the cluster. It
	// starts at the maximum, so that a connection's concurrency grows only with small values.
	expectedValueBytes int
}

func (p *pipeline) observeValue(byteCount int) {
	p.expectedValueBytes = max(p.expectedValueBytes/2, byteCount, minExpectedValueBytes)
}

// keyUse counts the pending replies for one key. The Writer keeps asynchronous writes
// in order itself; calls, which have a goroutine each, need the key to themselves.
type keyUse struct {
	writeCount, callCount int
}

// pendingReply is a finished reply, a call, or a list of writes.
type pendingReply struct {
	// encoded is a finished reply. Otherwise output writes the reply to connection.output
	// when its turn comes, unless the call or a write has failed.
	encoded []byte
	output  func() error
	// isNullIfUnmet replies to the unmet condition of a write with a null, as Redis does.
	isNullIfUnmet bool
	// undo, if set, reverses a call that succeeded but whose connection ended before output.
	undo func()
	// done is nil except for a call. It is closed once err is set.
	done      chan struct{}
	err       error
	keys      []string
	byteCount int
	// holdsValues is set for a call that keeps byteCount until its output. A write's bytes are in another pool, and a read's in the view.
	holdsValues bool

	// futures[completeCount:] are the incomplete writes, which are cancelled at deadline.
	futures       []*ringkv.Future
	completeCount int
	deadline      time.Time
}

// getWaitChannel returns a channel to wait on, or nil if the reply is complete.
func (p *pendingReply) getWaitChannel() <-chan struct{} {
	for ; p.completeCount < len(p.futures); p.completeCount++ {
		if done := p.futures[p.completeCount].Done(); !isClosed(done) {
			return done
		}
	}
	if p.done != nil && !isClosed(p.done) {
		return p.done
	}
	return nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// countKeyUses adds delta to the use count of each key of pending.
func (p *pipeline) countKeyUses(pending *pendingReply, delta int) {
	if p.keyUses == nil {
		p.keyUses = map[string]keyUse{}
	}
	for _, key := range pending.keys {
		use := p.keyUses[key]
		if pending.done == nil {
			use.writeCount += delta
		} else {
			use.callCount += delta
		}
		if use == (keyUse{}) {
			delete(p.keyUses, key)
		} else {
			p.keyUses[key] = use
		}
	}
	p.byteCount += delta * pending.byteCount
	p.encodedBytes += delta * len(pending.encoded)
	p.pool.usedBytes.Add(int64(delta * pending.countHeldBytes()))
}

func (p *pendingReply) countHeldBytes() int {
	switch {
	case p.holdsValues:
		return callOverheadBytes + p.byteCount
	case p.done != nil && p.done != closedChannel:
		return callOverheadBytes
	default:
		return replyOverheadBytes + len(p.encoded)
	}
}

func (c *connection) pushPendingReply(pending *pendingReply) {
	c.pipeline.replies = append(c.pipeline.replies, pending)
	c.pipeline.countKeyUses(pending, 1)
}

func (p *pipeline) isFull() bool {
	return len(p.replies) >= maxPendingReplies || p.byteCount >= maxPendingBytes || p.encodedBytes > maxEncodedBytes ||
		len(p.replies) > 0 && !p.pool.hasCapacity(0)
}

// queueReply moves the reply to the current command, if it has one yet, behind the earlier ones.
func (c *connection) queueReply() {
	defer c.reply.reset()
	switch {
	case len(c.reply.bytes) == 0:
	case len(c.pipeline.replies) == 0:
		c.outputInvalidations()
		c.writeOutput(c.reply.bytes)
	default:
		c.pushPendingReply(&pendingReply{encoded: slices.Clone(c.reply.bytes)})
	}
}

func (c *connection) writeOutput(reply []byte) {
	c.output.bytes = append(c.output.bytes, reply...)
	c.flushFullOutput()
}

// startWrites makes the current command's reply wait for futures, which write its keys.
func (c *connection) startWrites(byteCount int, futures []*ringkv.Future, output func() error) *pendingReply {
	pending := &pendingReply{
		keys:      slices.Clone(c.keys),
		byteCount: byteCount,
		futures:   futures,
		deadline:  time.Now().Add(c.server.config.WriteTimeout),
		output:    output,
	}
	c.pushPendingReply(pending)
	return pending
}

// startCall makes the current command's reply wait for call, which gets a goroutine of its own and the context of getLoadContext.
func (c *connection) startCall(pending *pendingReply, call func(ctx context.Context) error) {
	pending.done = make(chan struct{})
	c.calls.Go(func() {
		defer close(pending.done)
		pending.err = call(c.getLoadContext())
	})
	c.pushPendingReply(pending)
}

// getLoadContext bounds the time without progress of a watch, a read or a scan.
func (c *connection) getLoadContext() context.Context {
	return client.WithStallTimeout(c.ctx, c.server.config.WriteTimeout)
}

// waitForKeys waits until a command may use keys. An asynchronous write need not
// wait for the earlier ones.
func (c *connection) waitForKeys(keys []string, isAsyncWrite bool) {
	if len(c.pipeline.replies) == 0 {
		return
	}
	for _, key := range keys {
		c.waitWhile(func() bool {
			use := c.pipeline.keyUses[key]
			return use.callCount > 0 || use.writeCount > 0 && !isAsyncWrite
		})
	}
}

func (c *connection) finishPendingReplies() {
	c.waitWhile(func() bool { return len(c.pipeline.replies) > 0 })
}

// waitWhile outputs pending replies until isBlocked is false or the connection ends.
func (c *connection) waitWhile(isBlocked func() bool) {
	for isBlocked() && c.ctx.Err() == nil {
		if c.tracker == nil {
			c.waitForProgress(nil)
		} else {
			c.outputInvalidations()
			c.waitForProgress(c.input.ready)
		}
	}
}

// waitForProgress outputs the leading replies that are complete. If there are none, it
// flushes the output and waits for the first, or for wake.
func (c *connection) waitForProgress(wake <-chan struct{}) {
	if c.outputCompleteReplies() {
		return
	}
	c.flushOutput()
	var (
		first   *pendingReply
		done    <-chan struct{}
		expired <-chan time.Time
	)
	if len(c.pipeline.replies) > 0 {
		first = c.pipeline.replies[0]
		if done = first.getWaitChannel(); done == nil {
			return
		}
		c.input.readAhead()
		if !first.deadline.IsZero() {
			timer := time.NewTimer(time.Until(first.deadline))
			defer timer.Stop()
			expired = timer.C
		}
	}
	select {
	case <-wake:
	case <-done:
	case <-c.ctx.Done():
	case <-expired:
		first.cancelWrites()
	}
}

func (p *pendingReply) cancelWrites() {
	p.deadline = time.Time{}
	for _, future := range p.futures {
		future.Cancel()
	}
}

// outputCompleteReplies reports whether it output any.
func (c *connection) outputCompleteReplies() bool {
	initialCount := len(c.pipeline.replies)
	for len(c.pipeline.replies) > 0 && c.pipeline.replies[0].getWaitChannel() == nil {
		first := c.pipeline.replies[0]
		c.pipeline.replies[0], c.pipeline.replies = nil, c.pipeline.replies[1:]
		c.pipeline.countKeyUses(first, -1)
		c.outputReply(first)
	}
	return len(c.pipeline.replies) < initialCount
}

func (c *connection) outputReply(complete *pendingReply) {
	if c.outputInvalidations(); complete.output == nil {
		c.writeOutput(complete.encoded)
		return
	}
	err := cmp.Or(complete.err, joinWriteErrors(complete.futures))
	if err == nil {
		err = complete.output()
	}
	if complete.isNullIfUnmet && (errors.Is(err, ringkv.ErrNotFound) || errors.Is(err, ringkv.ErrExists)) {
		c.output.writeNull()
	} else if err != nil {
		c.output.writeError(err)
	}
	c.flushFullOutput()
}

// outputOK is the output of a command whose reply is OK.
func (c *connection) outputOK() error {
	c.output.writeOK()
	return nil
}

// cancelPendingReplies withdraws the writes that no node has. It returns once every write and call has ended.
func (c *connection) cancelPendingReplies() {
	for _, pending := range c.pipeline.replies {
		pending.cancelWrites()
	}
	for _, pending := range c.pipeline.replies {
		_ = joinWriteErrors(pending.futures)
	}
	c.calls.Wait()
	for _, pending := range c.pipeline.replies {
		if c.pipeline.countKeyUses(pending, -1); pending.undo != nil && pending.err == nil {
			pending.undo()
		}
	}
}
