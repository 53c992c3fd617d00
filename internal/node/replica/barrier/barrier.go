// Package barrier tracks the time before which a voter exposes every saved write of a range.
//
// A barrier fully pulls one other voter, then waits until the pending records held at
// that moment are settled. Every saved write is durable on this voter or that
// one, so the replica then exposes every write saved before the full pull began.
package barrier

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxOpenBarriers covers 10 s of pulls from two voters. Past it, the newest barrier replaces the one before.
	maxOpenBarriers = 1024
	// Up to maxKeptCapacity, the queue does not shrink and grow again between two barriers.
	maxKeptCapacity = 8192
	maxWaiters      = 1 << 16
)

// Timestamp is a loop time with a logical clock that breaks ties. The zero Timestamp means never.
type Timestamp struct {
	Sequence uint64
	Time     time.Duration
}

// Clock orders the events of all ranges of a node.
type Clock struct {
	Loop     eventloop.Loop
	sequence uint64
}

// TakeTimestamp returns a Timestamp with a higher Sequence than every earlier one.
func (c *Clock) TakeTimestamp() Timestamp { return Timestamp{c.takeSequence(), c.Loop.Now()} }

func (c *Clock) takeSequence() uint64 {
	c.sequence++
	return c.sequence
}

// openBarrier has fully pulled a voter, and waits for unsettled records.
type openBarrier struct {
	start Timestamp
	// trackedCount is the number of the last record that the barrier waits for.
	trackedCount int
}

// Waiter is a request for a barrier that starts after the request.
type Waiter struct {
	Slot     ring.Slot
	Deadline time.Duration
	Done     func(isCompleted bool)
	sequence uint64
}

// Tracker holds the barriers of one range epoch.
type Tracker struct {
	clock *Clock
	store *storage.Store
	// unsettled holds the pending records in order of arrival. It may also hold settled ones.
	unsettled deque.Deque[unsettledRecord]
	// isSaved, where it is set, spares the index lookup for that element of unsettled. It is apart, so that setting it misses no cache.
	isSaved deque.Deque[bool]
	// trackedCount counts the records ever added to unsettled.
	trackedCount int
	open         deque.Deque[openBarrier]
	// completedStart is the start of the last completed barrier, and lastFullPull the start of the last opened one.
	completedStart Timestamp
	lastFullPull   time.Duration
	waiters        []Waiter
}

// NewTracker returns a Tracker that has completed no barrier.
func NewTracker(clock *Clock, store *storage.Store) *Tracker {
	return &Tracker{clock: clock, store: store}
}

// GetStart returns the start of the last completed barrier.
func (t *Tracker) GetStart() Timestamp { return t.completedStart }

// InheritStart adopts a barrier that earlier epochs completed for every slot of the range.
func (t *Tracker) InheritStart(start Timestamp) { t.completedStart = start }

// AddWaiter queues waiter, and reports false if the queue is full.
func (t *Tracker) AddWaiter(waiter Waiter) bool {
	if len(t.waiters) >= maxWaiters {
		return false
	}
	waiter.sequence = t.clock.takeSequence()
	t.waiters = append(t.waiters, waiter)
	return true
}

// HasWaiters reports whether any request waits for a barrier.
func (t *Tracker) HasWaiters() bool { return len(t.waiters) > 0 }

// HasWaiterAfter reports whether a request needs a full pull that starts after start.
func (t *Tracker) HasWaiterAfter(start Timestamp) bool {
	return t.HasWaiters() && t.waiters[len(t.waiters)-1].sequence > start.Sequence
}

// TakeWaiters removes the waiters and returns them.
func (t *Tracker) TakeWaiters() []Waiter {
	waiters := t.waiters
	t.waiters = nil
	return waiters
}

// HandleFullPull opens a barrier for a full pull that began at start and has just ended.
func (t *Tracker) HandleFullPull(start Timestamp) {
	if t.open.Len() == maxOpenBarriers {
		t.open.PopBack()
	}
	t.open.PushBack(openBarrier{start, t.trackedCount})
	t.lastFullPull = max(t.lastFullPull, start.Time)
	t.CompleteBarriers()
}

// CompleteBarriers completes the barriers whose records are settled, and answers the waiters that are due.
func (t *Tracker) CompleteBarriers() {
	settledCount := t.trimSettled()
	for t.open.Len() > 0 && t.open.Front().trackedCount <= settledCount {
		if start := t.open.PopFront().start; start.Sequence > t.completedStart.Sequence {
			t.completedStart = start
		}
	}
	for len(t.waiters) > 0 {
		waiter := t.waiters[0]
		isCompleted := t.completedStart.Sequence > waiter.sequence
		if !isCompleted && t.clock.Loop.Now() < waiter.Deadline {
			break
		}
		t.waiters = t.waiters[1:]
		waiter.Done(isCompleted)
	}
}
