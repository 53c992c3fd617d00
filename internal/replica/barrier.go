package replica

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

// A barrier drains one other voter, then waits until the pending records held at
// that moment are settled. Every saved write is durable on this voter or that
// one, so the replica then exposes every write saved before the drain began.

const maxOpenBarriers = 16

// timestamp is a loop time with a logical clock that breaks ties.
type timestamp struct {
	sequence uint64
	time     time.Duration
}

type unsettledRecord struct {
	key      string
	version  record.Version
	sequence uint64
	// arrival is the time of the append, or of the last recovery attempt.
	arrival time.Duration
	// isSaved, if set, says that the record is settled.
	isSaved bool
}

type openBarrier struct {
	start timestamp
	// drainSequence is above the sequence of every record that the barrier waits for.
	drainSequence uint64
}

type barrierWaiter struct {
	slot     ring.Slot
	sequence uint64
	deadline time.Duration
	done     func(ok bool)
}

func (r *Replica) takeTimestamp() timestamp { return timestamp{r.takeSequence(), r.loop.Now()} }

// GetBarrierStart returns the loop time before which every saved write of slot is
// exposed. isServing is false if this node must not answer reads of slot.
func (r *Replica) GetBarrierStart(slot ring.Slot) (start time.Duration, isServing bool) {
	state := r.findRange(slot)
	if !r.canVote(state) {
		return 0, false
	}
	return state.barrierStart.time, state.barrierStart.time != 0
}

// RunBarrier calls done(true) once this node exposes every write to slot that was
// saved before the call, or done(false) if it is no voter or has no quorum.
func (r *Replica) RunBarrier(slot ring.Slot, done func(ok bool)) {
	r.addWaiter(barrierWaiter{slot, r.takeSequence(), r.loop.Now() + r.config.RequestTimeout, done})
}

func (r *Replica) addWaiter(waiter barrierWaiter) {
	state := r.findRange(waiter.slot)
	if state == nil || !state.isVoter || len(state.waiters) >= maxBarrierWaiters {
		r.loop.Defer(func() { waiter.done(false) })
		return
	}
	waiter.sequence = r.takeSequence()
	state.waiters = append(state.waiters, waiter)
	r.markActive()
	r.loop.Defer(func() {
		for _, s := range state.streams {
			r.advanceStream(s)
		}
	})
}

// moveWaiters restarts the barriers of a closed range in its successors.
func (r *Replica) moveWaiters(closed *rangeState) {
	for _, waiter := range closed.waiters {
		r.addWaiter(waiter)
	}
	closed.waiters = nil
}

func (r *Replica) trackPending(state *rangeState, key string, version record.Version) {
	state.unsettled.PushBack(unsettledRecord{key: key, version: version, sequence: r.takeSequence(), arrival: r.loop.Now()})
	state.trackedCount++
}

// trackStoredPending gives newly created voter ranges the pending records in the store.
func (r *Replica) trackStoredPending(created []*rangeState) {
	if len(created) == 0 {
		return
	}
	var keys []string
	r.store.ScanUnsettled(func(key string) { keys = append(keys, key) })
	for _, key := range keys {
		if state := r.findRange(ring.HashKey(key)); slices.Contains(created, state) && state.isVoter {
			held, _ := r.store.Get(key)
			r.trackPending(state, key, held.GetNewest().Version)
		}
	}
}

func (r *Replica) isSettled(pending *unsettledRecord) bool {
	if pending.isSaved {
		return true
	}
	held, _ := r.store.Get(pending.key)
	return len(held.Pending) == 0 || held.Saved.Version.Compare(pending.version) >= 0
}

// openBarrier records a drain that began at start.
func (r *Replica) openBarrier(state *rangeState, start timestamp) {
	if len(state.openBarriers) == maxOpenBarriers {
		state.openBarriers = state.openBarriers[:maxOpenBarriers-1]
	}
	state.openBarriers = append(state.openBarriers, openBarrier{start, r.takeSequence()})
	r.advanceBarriers(state)
}

// advanceBarriers completes the barriers whose records are settled, and answers their waiters.
func (r *Replica) advanceBarriers(state *rangeState) {
	if state.isClosed {
		return
	}
	for state.unsettled.Len() > 0 {
		if oldest := state.unsettled.Front(); !r.isSettled(&oldest) {
			break
		}
		delete(state.recoveryBackoffs, state.unsettled.PopFront().key)
	}
	state.openBarriers = slices.DeleteFunc(state.openBarriers, func(barrier openBarrier) bool {
		if state.unsettled.Len() > 0 && state.unsettled.Front().sequence < barrier.drainSequence {
			return false
		}
		if barrier.start.sequence > state.barrierStart.sequence {
			state.barrierStart = barrier.start
		}
		return true
	})
	now := r.loop.Now()
	for len(state.waiters) > 0 {
		waiter := state.waiters[0]
		isComplete := state.barrierStart.sequence > waiter.sequence
		if !isComplete && now < waiter.deadline {
			break
		}
		state.waiters = state.waiters[1:]
		waiter.done(isComplete)
	}
}
