package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
)

// maxExcessTargets is how many targets a draining connection adds to a half-full writeOrder.superseded before it waits.
// So a short pipeline never waits, and DefaultMaxConnections together fill only a quarter of the table.
const maxExcessTargets = 16

// drainProgress is the state of a draining connection that later ones wait for.
type drainProgress struct {
	// done is closed when the connection has ended.
	done       chan struct{}
	writeCount atomic.Int64
	// isStalled is set from a timeout without a write until the next write.
	isStalled atomic.Bool
}

func newDrainingConnection(id int64, rank writeRank) drainingConnection {
	return drainingConnection{id, rank, &drainProgress{done: make(chan struct{})}}
}

func (o *writeOrder) getTargetLimit() int { return cmp.Or(o.targetLimit, maxSupersededTargets) }

func (o *writeOrder) isHalfFull() bool { return len(o.superseded) >= o.getTargetLimit()/2 }

// isFilledByDraining reports whether draining connections must wait. They always have a quarter of the table: if active connections
// fill it, a wait prevents no overflow, and only exposes the waiting connection to it.
func (o *writeOrder) isFilledByDraining() bool {
	return o.isHalfFull() && o.drainingTargetCount >= o.getTargetLimit()/4
}

// countDrainingTarget adds delta to drainingTargetCount if rank is that of a draining connection.
func (o *writeOrder) countDrainingTarget(rank writeRank, delta int) {
	if rank.connectionID != 0 {
		o.drainingTargetCount += delta
	}
}

// countDrainingWrite follows a write of targetCount targets. The caller holds the locks of writeOrder.
func (c *connection) countDrainingWrite(targetCount int) {
	order := &c.server.writeOrder
	if index := order.findDraining(c.id); index == 0 {
		order.draining[0].progress.writeCount.Add(1)
		order.draining[0].progress.isStalled.Store(false)
	} else if index > 0 && order.isFilledByDraining() {
		c.excessTargetCount += targetCount
	}
}

// findPredecessor returns the connection that the draining connection id must wait for, or nil.
func (o *writeOrder) findPredecessor(id int64) (predecessor *drainProgress) {
	o.runLocked(func() {
		if o.isFilledByDraining() && o.draining[0].id != id && !o.draining[0].progress.isStalled.Load() {
			predecessor = o.draining[0].progress
		}
	})
	return predecessor
}

// waitForPredecessors returns once findPredecessor finds none, or ctx ends. One that submits no write for timeout is stalled.
func (o *writeOrder) waitForPredecessors(ctx context.Context, id int64, timeout time.Duration) {
	for predecessor := o.findPredecessor(id); predecessor != nil && ctx.Err() == nil; predecessor = o.findPredecessor(id) {
		writeCount := predecessor.writeCount.Load()
		select {
		case <-time.After(timeout):
			predecessor.isStalled.Store(predecessor.writeCount.Load() == writeCount)
		case <-predecessor.done:
		case <-ctx.Done():
		}
	}
}

// waitForEarlierHangups keeps a half-closed connection from overflowing writeOrder.superseded, which would refuse the writes of
// those that hung up before it. The first of them adds nothing to that table, and never waits. Nor does a connection that holds
// locks or command memory, which the first could need, or one that is fully closed, whose drainTimer runs.
func (c *connection) waitForEarlierHangups() {
	if c.excessTargetCount < maxExcessTargets {
		return
	}
	c.excessTargetCount = 0
	order := &c.server.writeOrder
	if c.drainTimer != nil || order.findPredecessor(c.id) == nil {
		return
	}
	if c.delayedInput.socket != nil && c.delayedInput.stampsAtClose == nil {
		// The writes of other connections could displace the stamps during the wait.
		c.verifyOpen()
	}
	c.finishPendingReplies()
	if c.flushOutput(); c.drainTimer == nil {
		order.waitForPredecessors(c.ctx, c.id, c.server.config.WriteTimeout)
	}
}

// findEarlierWrite returns a draining connection below rank that has an incomplete write or may yet submit one, or nil.
// In the first case, writeDone is the channel of that write.
func (s *server) findEarlierWrite(rank writeRank) (earlier *drainProgress, writeDone <-chan struct{}) {
	order := &s.writeOrder
	order.runLocked(func() {
		var submitted map[int64]*drainProgress
		for _, draining := range order.draining {
			if !rank.isAfter(draining.rank) {
				break
			}
			scanner, isServed := s.writeScanners.Load(draining.id)
			if !isServed || !scanner.(*writeScanner).hasSubmittedAllWrites() {
				earlier = draining.progress
				return
			}
			setEntry(&submitted, draining.id, draining.progress)
		}
		if submitted == nil {
			return
		}
		for _, writes := range order.pending.writes {
			for _, write := range writes {
				if progress := submitted[write.stamp.connectionID]; progress != nil && !isClosed(write.future.Done()) {
					earlier, writeDone = progress, write.future.Done()
					return
				}
			}
		}
	})
	return earlier, writeDone
}

// waitBeforeAcquiringScan orders a command that acquires keys which it does not name: it waits for the writes of the connections
// that have hung up by now. Without --writer those have other writers, which own none of the keys or are fenced.
func (c *connection) waitBeforeAcquiringScan() (err error) {
	order := &c.server.writeOrder
	if !order.hasSharedWriter {
		return nil
	}
	order.collectHangups()
	var rank writeRank
	order.runLocked(func() { rank = order.getRank(c.id) })
	ctx, cancel := c.newCallContext()
	defer cancel()
	c.runBlockingCall(func() {
		for earlier, writeDone := c.server.findEarlierWrite(rank); earlier != nil; earlier, writeDone = c.server.findEarlierWrite(rank) {
			var nextPoll <-chan time.Time
			if writeDone == nil {
				nextPoll = time.After(maxPollInterval)
			}
			select {
			case <-nextPoll:
			case <-writeDone:
			case <-earlier.done:
			case <-ctx.Done():
				err = fmt.Errorf("%w: the writes of a closed connection still run after %v", ringkv.ErrUnavailable, c.server.config.WriteTimeout)
				return
			}
		}
	})
	return err
}

// limitDrainingConnections ends the oldest draining connections past Config.MaxConnections. It returns how many slots those
// before newID hold, which count beside that limit: in an outage, clients that time out and reconnect would otherwise fill it.
func (s *server) limitDrainingConnections(newID int64) (slotCount int) {
	order := &s.writeOrder
	order.membership.RLock()
	defer order.membership.RUnlock()
	for _, draining := range slices.Backward(order.draining) {
		if draining.id == backlogID || draining.id == newID {
			continue
		}
		if slotCount++; slotCount <= s.config.MaxConnections {
			continue
		}
		if cancel, isServed := s.connectionCancels.Load(draining.id); isServed {
			cancel.(context.CancelFunc)()
		}
	}
	return min(slotCount, 2*s.config.MaxConnections)
}
