package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/order"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/internal/agent/socket"
)

// barrierPollInterval is the period at which RKV.OWNED and RKV.ADOPT check the writes of closed connections.
const barrierPollInterval = 5 * time.Millisecond

// writeOrder runs an order.Table on real sockets and futures.
type writeOrder struct {
	hangups   *socket.HangupPoller
	startedAt time.Time
	timeout   time.Duration

	// submissions is held for reading from a write's check until its submission, and for writing while connections become closed.
	submissions sync.RWMutex
	// mutex guards table. It is taken after submissions.
	mutex sync.Mutex
	table *order.Table
	// acquisitions has the gate of each incomplete RKV.ACQUIRE, by its *ringkv.Future.
	acquisitions sync.Map
}

// writeGate is one connection's part of writeOrder. Its waits run on the connection's goroutine.
type writeGate struct {
	order *writeOrder
	state *order.Connection
	id    int64
	woken chan struct{}
	// tcpSocket is nil for a Unix socket.
	tcpSocket *net.TCPConn
	// scanner gets no input without --writer.
	scanner *resp.WriteScanner

	// The connection sets these once it is served.
	ctx    context.Context
	stream *pipeline.Stream
	input  *socket.Input
	// timedOutTargets has the targets of the last write that timed out behind a closed connection's. While that lasts, a blocked write fails at once.
	timedOutTargets []order.Target
}

func (o *writeOrder) runLocked(run func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	run()
}

func (o *writeOrder) getUptime() time.Duration { return time.Since(o.startedAt) }

// acceptConnection accepts the connection that waits at listener, and adds it under id.
func (o *writeOrder) acceptConnection(listener *socket.Listener, id int64) (net.Conn, *writeGate, error) {
	o.submissions.Lock()
	defer o.submissions.Unlock()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	accepted, err := listener.AcceptWaiting()
	if err != nil {
		return nil, nil, err
	}
	if err := o.hangups.AddSocket(accepted.(syscall.Conn), id); err != nil {
		return nil, nil, errors.Join(err, accepted.Close())
	}
	gate, verifiedAt := &writeGate{order: o, id: id, woken: make(chan struct{}, 1), scanner: resp.NewWriteScanner(isWriteCommand)}, o.getUptime()
	if gate.tcpSocket, _ = accepted.(*net.TCPConn); gate.tcpSocket != nil {
		// No client has given up within MinClientTimeout, which also covers the kernel's rounding of the age.
		verifiedAt = max(verifiedAt-max(socket.GetConnectionAge(gate.tcpSocket)-order.MinClientTimeout, 0), 0)
	}
	gate.state = o.table.AddConnection(id, verifiedAt, o.hangups.TakeEvents(), gate.wake, gate.scanner.HasSubmittedAllWrites)
	o.cancelAbandonedAcquisitions()
	return accepted, gate, nil
}

// collectHangups records the clients that have hung up by now, and then the clients of endedIDs.
func (o *writeOrder) collectHangups(endedIDs ...int64) {
	if len(endedIDs) > 0 || o.hangups.HasEvents() {
		o.submissions.Lock()
		defer o.submissions.Unlock()
		o.runLocked(func() {
			o.table.HandleHangups(append(o.hangups.TakeEvents(), endedIDs...)...)
			o.cancelAbandonedAcquisitions()
		})
	}
}

func (o *writeOrder) listClosedIDs() (ids []int64) {
	o.runLocked(func() { ids = o.table.ListClosedIDs() })
	return ids
}

func (g *writeGate) wake() {
	select {
	case g.woken <- struct{}{}:
	default:
	}
}

// handleHangup is safe on any goroutine.
func (g *writeGate) handleHangup() { g.order.collectHangups(g.id) }

// close may be repeated.
func (g *writeGate) close() { g.order.runLocked(g.state.Remove) }

func hashKeys(keys []string) []order.Target {
	targets := make([]order.Target, len(keys))
	for index, key := range keys {
		targets[index] = order.HashKey(key)
	}
	return targets
}

func mayBeApplied(err error) bool { return err == nil || errors.Is(err, ringkv.ErrOutcomeUnknown) }

// submitWrite calls submit, which must not block, once writer may write keys. submit returns one future for all of
// them, one for each, or none if it has submitted nothing. onDone, unless nil, is called with the outcome of each future, on any goroutine.
func (g *writeGate) submitWrite(writer *ringkv.Writer, keys []string, submit func() []*ringkv.Future, onDone func(error)) (futures []*ringkv.Future, _ error) {
	targets := hashKeys(keys)
	write, err := g.startWrite(writer, targets, func() { futures = submit() })
	if err != nil {
		return nil, describeOrderError(err, "key", keys)
	}
	if len(futures) == 0 {
		g.order.completeWrite(write, targets, ringkv.ErrConflict)
	}
	for index, future := range futures {
		written := targets
		if len(futures) > 1 {
			written = targets[index : index+1]
		}
		future.OnDone(func(_ ringkv.Version, err error) {
			if g.order.completeWrite(write, written, err); onDone != nil {
				onDone(err)
			}
		})
	}
	return futures, nil
}

func (o *writeOrder) completeWrite(write *order.Write, targets []order.Target, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, target := range targets {
		write.Complete(target, mayBeApplied(err))
	}
}

// startCall precedes a write of keys that has no future. The caller passes its outcome to complete, which returns it.
func (g *writeGate) startCall(keys []string) (complete func(error) error, _ error) {
	targets := hashKeys(keys)
	// Such writes of two connections retry independently, as two writers do.
	write, err := g.startWrite(g, targets, func() {})
	if err != nil {
		return nil, describeOrderError(err, "key", keys)
	}
	return func(err error) error {
		g.order.completeWrite(write, targets, err)
		return err
	}, nil
}

// runOpen calls open, which opens the writer name, unless a later open supersedes it. The caller serializes the calls for one name.
func (g *writeGate) runOpen(name string, open func() error) error {
	targets := []order.Target{order.HashWriterName(name)}
	write, err := g.tryWrite(g, targets, func() {})
	if err != nil {
		return describeOrderError(err, "writer name", []string{name})
	}
	err = open()
	g.order.completeWrite(write, targets, err)
	return err
}

// runUnlessSuperseded calls run, unless the connection is closed and another has used key since.
func (g *writeGate) runUnlessSuperseded(writer *ringkv.Writer, key string, run func()) {
	targets := []order.Target{order.HashKey(key)}
	write, err := g.tryWrite(writer, targets, run)
	if _, isSuperseded := errors.AsType[order.SupersededError](err); err == nil {
		g.order.runLocked(func() { write.Complete(targets[0], false) })
	} else if !isSuperseded {
		run()
	}
}

func describeOrderError(err error, kind string, names []string) error {
	if index, isSuperseded := errors.AsType[order.SupersededError](err); isSuperseded {
		return fmt.Errorf("another connection used the %s %.64q after this one may have sent the command and closed", kind, names[index])
	}
	return err
}

// tryWrite calls submit unless it returns an error, which may be order.ErrBlocked.
func (g *writeGate) tryWrite(writer any, targets []order.Target, submit func()) (write *order.Write, err error) {
	if g.stream.TakeNewInput() {
		// If a client closes one connection and then writes on another, the kernel has the close before the agent reads that write.
		g.order.collectHangups()
	}
	for {
		if write, err = g.checkAndSubmit(writer, targets, submit); !errors.Is(err, order.ErrUnverified) {
			return write, err
		}
		g.verifyOpen()
	}
}

// checkAndSubmit calls submit outside the mutex if it can, since that compresses the value.
func (g *writeGate) checkAndSubmit(writer any, targets []order.Target, submit func()) (write *order.Write, err error) {
	o := g.order
	o.submissions.RLock()
	defer o.submissions.RUnlock()
	var isSubmitted bool
	o.runLocked(func() {
		if write, err = g.state.StartWrite(writer, targets, o.getUptime()); err == nil && o.table.MayHaveClosedConnections() {
			submit()
			isSubmitted = true
		}
	})
	if err != nil {
		return nil, err
	}
	if !isSubmitted {
		submit()
	}
	return write, nil
}

func (g *writeGate) verifyOpen() {
	if openAt, isOpen := g.input.VerifyOpen(g.tcpSocket); isOpen {
		g.order.runLocked(func() { g.state.RecordVerification(openAt.Sub(g.order.startedAt)) })
	} else {
		g.handleHangup()
		g.order.runLocked(g.state.RecordDelayedClose)
	}
}

// startWrite is tryWrite, repeated in the order of the locks of targets while it is blocked.
func (g *writeGate) startWrite(writer any, targets []order.Target, submit func()) (*order.Write, error) {
	write, err := g.tryWrite(writer, targets, submit)
	if !errors.Is(err, order.ErrBlocked) {
		return write, err
	}
	var hasLock, hasTimedOut bool
	g.order.runLocked(func() {
		hasLock, hasTimedOut = g.state.HasQueuedLock(), g.order.table.FollowsClosedWrite(writer, g.timedOutTargets) && g.order.table.FollowsClosedWrite(writer, targets)
	})
	if hasTimedOut {
		return nil, fmt.Errorf("%w: %w", ringkv.ErrUnavailable, err)
	}
	if !hasLock {
		g.queueLock(targets, nil)
		defer g.unlockKeys()
	}
	if !g.waitUntil(func() bool {
		write, err = g.tryWrite(writer, targets, submit)
		return !errors.Is(err, order.ErrBlocked)
	}) {
		g.timedOutTargets = targets
		return nil, g.newTimeoutError()
	}
	return write, err
}

func (g *writeGate) newTimeoutError() error {
	return fmt.Errorf("%w: %w after %v", ringkv.ErrUnavailable, order.ErrBlocked, g.order.timeout)
}

// waitUntil calls isReady after each wake, and reports whether it returned true before the timeout or the end of the connection.
func (g *writeGate) waitUntil(isReady func() bool) bool {
	ctx, cancel := context.WithTimeout(g.ctx, g.order.timeout)
	defer cancel()
	for ctx.Err() == nil {
		if isReady() {
			return true
		}
		select {
		case <-g.woken:
		case <-ctx.Done():
		}
	}
	return false
}

// queueLock first outputs the pending replies. The connection's writes are cancelled at their deadline only while
// it waits for those, and no other connection may wait for a client that does not read them.
func (g *writeGate) queueLock(writeTargets, readTargets []order.Target) {
	g.stream.FinishPending()
	g.stream.PrepareToBlock()
	g.order.runLocked(func() { g.state.Lock(writeTargets, readTargets) })
}

// lockKeys returns with a lock of writeKeys and readKeys, and with the earlier writes of readKeys
// complete. The connection must output nothing until unlockKeys.
func (g *writeGate) lockKeys(writeKeys, readKeys []string) error {
	if g.queueLock(hashKeys(writeKeys), hashKeys(readKeys)); !g.waitUntil(func() (isHeld bool) {
		g.order.runLocked(func() { isHeld = g.state.HoldsLock() })
		return isHeld
	}) {
		g.unlockKeys()
		return g.newTimeoutError()
	}
	return nil
}

func (g *writeGate) unlockKeys() { g.order.runLocked(g.state.Unlock) }

// waitForEarlierHangups throttles a half-closed connection between two commands. A connection that is fully closed has too little time to wait.
func (g *writeGate) waitForEarlierHangups() {
	getDelay := func() (delay time.Duration) {
		g.order.runLocked(func() { delay = g.state.GetThrottleDelay(g.order.getUptime()) })
		return delay
	}
	if !g.state.MayBeThrottled() || g.stream.IsDraining() || getDelay() == 0 {
		return
	}
	if g.tcpSocket != nil {
		// The writes of other connections could displace the recent ones during the wait.
		g.verifyOpen()
	}
	g.stream.FinishPending()
	g.stream.Flush()
	for delay := getDelay(); delay > 0 && !g.stream.IsDraining() && g.ctx.Err() == nil; delay = getDelay() {
		select {
		case <-time.After(delay):
		case <-g.woken:
		case <-g.ctx.Done():
		}
	}
}

// waitForClosedWrites orders a command that acquires keys which it does not name. It waits for the writes of the connections that have hung up by now.
func (g *writeGate) waitForClosedWrites() (err error) {
	var barrier order.Barrier
	g.order.collectHangups()
	g.order.runLocked(func() { barrier = g.state.NewBarrier() })
	g.stream.RunBlockingCall(func() {
		for deadline, isReached := time.Now().Add(g.order.timeout), false; ; time.Sleep(barrierPollInterval) {
			if g.order.runLocked(func() { isReached = barrier.IsReached() }); isReached {
				return
			}
			if time.Now().After(deadline) || g.ctx.Err() != nil {
				err = fmt.Errorf("%w: the writes of a closed connection still run after %v", ringkv.ErrUnavailable, g.order.timeout)
				return
			}
		}
	})
	return err
}
