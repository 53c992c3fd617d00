package agent

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// orderedWrite is the write of one target that writeOrder has allowed.
type orderedWrite struct {
	hash  uint64
	rank  writeRank
	stamp writeStamp
	// stamps is the generation that has stamp, or nil except on TCP.
	stamps map[uint64]targetStamps
	// writer and future are nil for RKV.OPEN.
	writer *ringkv.Writer
	future *ringkv.Future
	// isAbandoned is set while pendingWrites.abandoned counts the write.
	isAbandoned bool
}

// pendingWrites holds the writes whose outcome writeOrder has yet to record. One writer applies the writes of a key in
// the order of their submission. Two writers retry independently, so one must wait for the outcome of the other.
type pendingWrites struct {
	// writes has the incomplete writes by hashTarget, oldest first, and those that have completed since settleWrites. count is their number.
	writes                  map[uint64][]orderedWrite
	count, compactionLength int
	// abandoned counts, by hashTarget, those whose connection has hung up or ended. It is empty under --writer.
	abandoned map[uint64]abandonedWrites
	// activeTargets has, by the ID of an active connection, the hashTarget of each write that abandoned counts after its hang-up.
	activeTargets map[int64]map[uint64]struct{}
	// waiting has the oldest write that waits for each target. Later writes wait for that one, so that they cannot starve it.
	waiting map[uint64]*waitingWrite
}

type abandonedWrites struct {
	count int
	// writer is nil if they have had several.
	writer *ringkv.Writer
}

type waitingWrite struct {
	// rank is that of its first attempt. It waits only for waiting writes of a lower rank, which prevents a deadlock.
	rank writeRank
	// done is nil until its first wait, and is closed after its last attempt.
	done chan struct{}
}

// blockedError means that a write must be repeated once its channels are closed.
type blockedError []<-chan struct{}

func (blockedError) Error() string { return "another name's write of the key is incomplete" }

// addWrites records writes of writer. futures has one element for all of them, or one for each.
func (o *writeOrder) addWrites(writer *ringkv.Writer, writes []orderedWrite, futures []*ringkv.Future) {
	pending := &o.pending
	if pending.count >= pending.compactionLength {
		o.settleWrites()
	}
	for index, write := range writes {
		write.writer, write.future = writer, futures[min(index, len(futures)-1)]
		o.trackAbandonment(&write)
		setEntry(&pending.writes, write.hash, append(pending.writes[write.hash], write))
	}
	pending.count += len(writes)
}

func (o *writeOrder) trackAbandonment(write *orderedWrite) {
	if o.hasSharedWriter || write.isAbandoned {
		return
	}
	if _, isActive := o.active[write.stamp.connectionID]; isActive {
		targets := o.pending.activeTargets[write.stamp.connectionID]
		setEntry(&targets, write.hash, struct{}{})
		setEntry(&o.pending.activeTargets, write.stamp.connectionID, targets)
		return
	}
	entry, writer := o.pending.abandoned[write.hash], write.writer
	if entry.count > 0 && entry.writer != writer {
		writer = nil
	}
	write.isAbandoned = true
	setEntry(&o.pending.abandoned, write.hash, abandonedWrites{entry.count + 1, writer})
}

// settleWrites records the outcome of the complete writes, and removes them.
func (o *writeOrder) settleWrites() {
	pending := &o.pending
	previous := pending.writes
	// A map never shrinks, so a new one replaces it.
	pending.writes, pending.activeTargets = nil, nil
	for hash, writes := range previous {
		if incomplete := o.removeCompleteWrites(writes); len(incomplete) > 0 {
			setEntry(&pending.writes, hash, incomplete)
		}
	}
	pending.compactionLength = max(pending.count+pending.count/2, minCompactionLength)
}

// settleTarget records the outcome of the complete writes of one target, and removes them.
func (o *writeOrder) settleTarget(hash uint64) {
	if incomplete := o.removeCompleteWrites(o.pending.writes[hash]); len(incomplete) > 0 {
		o.pending.writes[hash] = incomplete
	} else {
		deleteEntry(&o.pending.writes, hash)
	}
}

// removeCompleteWrites settles the complete elements of writes, and returns the others in the same array.
func (o *writeOrder) removeCompleteWrites(writes []orderedWrite) []orderedWrite {
	incomplete := writes[:0]
	for _, write := range writes {
		if isDone, err := write.peekOutcome(); isDone {
			o.settleWrite(write, err)
			o.pending.count--
		} else {
			o.trackAbandonment(&write)
			incomplete = append(incomplete, write)
		}
	}
	clear(writes[len(incomplete):])
	return incomplete
}

func (w *orderedWrite) peekOutcome() (isDone bool, err error) {
	return client.GetTarget(w.writer).PeekOutcome(w.future)
}

// settleWrite records that write has ended with err. Only a write that may have been applied supersedes others.
func (o *writeOrder) settleWrite(write orderedWrite, err error) {
	if write.isAbandoned {
		if entry := o.pending.abandoned[write.hash]; entry.count > 1 {
			o.pending.abandoned[write.hash] = abandonedWrites{entry.count - 1, entry.writer}
		} else {
			deleteEntry(&o.pending.abandoned, write.hash)
		}
	}
	if err != nil && !errors.Is(err, ringkv.ErrOutcomeUnknown) {
		return
	}
	if ranks, isKnown := o.superseded[write.hash]; isKnown && write.rank.isAfter(ranks.applied) {
		o.superseded[write.hash] = targetRanks{ranks.submitted, write.rank}
	}
	if stamps, isKnown := write.stamps[write.hash]; isKnown && write.stamp.writtenAt >= stamps.applied.writtenAt {
		write.stamps[write.hash] = targetStamps{stamps.submitted, write.stamp}
	}
}

// runLocked calls run with the locks that the state of the writes needs.
func (o *writeOrder) runLocked(run func()) {
	o.membership.RLock()
	defer o.membership.RUnlock()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	run()
}

// runMaintenance frees what the last writes have left.
func (o *writeOrder) runMaintenance() { o.runLocked(o.settleWrites) }

// checkConflicts returns an error if a write of names may be older than another connection's,
// or a blockedError if it must first wait for a write of another name. The caller holds the locks of writeOrder.
func (c *connection) checkConflicts(kind targetKind, names []string, rank writeRank, waiting *waitingWrite) error {
	order, input := &c.server.writeOrder, &c.delayedInput
	var candidates map[uint64]string
	for _, name := range names {
		hash := hashTarget(kind, name)
		if other := order.pending.waiting[hash]; other != nil && waiting.rank.isAfter(other.rank) {
			return blockedError{other.done}
		}
		abandoned := order.pending.abandoned[hash]
		isSubmitted, _ := input.stampsAtClose.findLaterWrite(hash, c.id, input.verifiedAt)
		mayBeBlocked := abandoned.count > 0 && abandoned.writer != c.writer
		if isSubmitted || order.superseded[hash].submitted.isAfter(rank) || mayBeBlocked {
			setEntry(&candidates, hash, name)
		}
	}
	if candidates == nil {
		return nil
	}
	// The incomplete writes are checked first, so that one that completes between the two checks is not missed.
	blockers, err := c.checkPendingWrites(candidates, rank)
	if err != nil {
		return err
	}
	for hash, name := range candidates {
		order.settleTarget(hash)
		if _, isApplied := input.stampsAtClose.findLaterWrite(hash, c.id, input.verifiedAt); isApplied || order.superseded[hash].applied.isAfter(rank) {
			return newSupersededError(kind, name)
		}
	}
	if blockers == nil {
		return nil
	}
	return blockers
}

// checkPendingWrites is the part of checkConflicts for the incomplete writes of keys, which is indexed by hashTarget.
func (c *connection) checkPendingWrites(keys map[uint64]string, rank writeRank) (blockers blockedError, err error) {
	for hash, key := range keys {
		for _, write := range slices.Backward(c.server.writeOrder.pending.writes[hash]) {
			if isDone, _ := write.peekOutcome(); isDone || write.stamp.connectionID == c.id {
				continue
			}
			isLater := write.rank.isAfter(rank) || c.delayedInput.stampsAtClose != nil && write.stamp.isLater(c.id, c.delayedInput.verifiedAt)
			if write.writer == c.writer && isLater {
				return nil, newSupersededError(targetKey, key)
			}
			if write.writer != c.writer && (isLater || write.isAbandoned) {
				blockers = append(blockers, write.future.Done())
			}
		}
	}
	return blockers, nil
}

func newSupersededError(kind targetKind, name string) error {
	return fmt.Errorf("another connection used the %s %.64q after this one may have sent the command and closed", kind, name)
}

// addWaiting makes later writes of names wait for waiting.
func (p *pendingWrites) addWaiting(kind targetKind, names []string, waiting *waitingWrite) {
	if waiting.done == nil {
		waiting.done = make(chan struct{})
	}
	for _, name := range names {
		if hash := hashTarget(kind, name); p.waiting[hash] == nil || p.waiting[hash].rank.isAfter(waiting.rank) {
			setEntry(&p.waiting, hash, waiting)
		}
	}
}

// endWait follows the last attempt of a write of connection.keys that has returned a blockedError.
func (c *connection) endWait() {
	order := &c.server.writeOrder
	order.runLocked(func() {
		for _, key := range c.keys {
			if hash := hashTarget(targetKey, key); order.pending.waiting[hash] == &c.waiting {
				deleteEntry(&order.pending.waiting, hash)
			}
		}
	})
	close(c.waiting.done)
	c.waiting = waitingWrite{}
}

// submitNamedWrite calls submit for connection.keys under a name of RKV.OPEN, after the writes of other names that it must wait for.
func (c *connection) submitNamedWrite(submit func() []*ringkv.Future) error {
	attemptWrite := func() error { return c.submitOrderedWrite(submit) }
	err := c.repeatUntilVerified(attemptWrite)
	blockers, isBlocked := errors.AsType[blockedError](err)
	if !isBlocked {
		return err
	}
	// The connection's own writes are cancelled at their deadline only while it waits for their replies.
	// No write may wait for it meanwhile, since its client may not read them.
	c.endWait()
	if c.timedOutBlocker != nil && !isClosed(c.timedOutBlocker) {
		return fmt.Errorf("%w: %s", ringkv.ErrUnavailable, blockers.Error())
	}
	c.finishPendingReplies()
	c.prepareToBlock()
	ctx, cancel := c.newCallContext()
	defer cancel()
	for ctx.Err() == nil && isBlocked {
		err = c.repeatUntilVerified(attemptWrite)
		blockers, isBlocked = errors.AsType[blockedError](err)
		waitForChannels(ctx, blockers)
	}
	if c.waiting.done != nil {
		c.endWait()
	}
	if isBlocked {
		if incomplete := slices.DeleteFunc(blockers, isClosed); len(incomplete) > 0 {
			c.timedOutBlocker = incomplete[0]
		}
		return fmt.Errorf("%w: %s after %v", ringkv.ErrUnavailable, blockers.Error(), c.server.config.WriteTimeout)
	}
	return err
}

// setEntry creates *entries if it is nil.
func setEntry[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = map[K]V{}
	}
	(*entries)[key] = value
}

// deleteEntry frees *entries once it is empty, since a map never shrinks.
func deleteEntry[K comparable, V any](entries *map[K]V, key K) {
	if delete(*entries, key); len(*entries) == 0 {
		*entries = nil
	}
}
