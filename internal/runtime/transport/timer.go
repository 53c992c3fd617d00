package transport

import (
	"container/heap"
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

type timer struct {
	queue    *timerQueue
	deadline time.Duration
	sequence uint64
	index    int
	callback func() // nil once the timer has left the queue
}

// Stop implements [eventloop.Timer].
func (t *timer) Stop() {
	if t.callback != nil {
		t.callback = nil
		heap.Remove(t.queue, t.index)
	}
}

// timerQueue is a heap ordered by deadline, then by creation. One operating
// system timer serves all of it. A node only ever moves that timer earlier, so
// starting and stopping a timeout normally costs no system call.
type timerQueue struct {
	timers       []*timer
	nextSequence uint64
	// armedDeadline is the expiry of the operating system timer, or zero.
	armedDeadline time.Duration
	// hasYielded is set by a timer without a delay, whose work must not wait for the next Poll.
	hasYielded bool
	// isDue says that the next batch runs the due timers, although the operating system timer has not expired.
	isDue bool
}

func (q *timerQueue) Len() int { return len(q.timers) }

func (q *timerQueue) Less(i, j int) bool {
	left, right := q.timers[i], q.timers[j]
	return left.deadline < right.deadline || left.deadline == right.deadline && left.sequence < right.sequence
}

func (q *timerQueue) Swap(i, j int) {
	q.timers[i], q.timers[j] = q.timers[j], q.timers[i]
	q.timers[i].index, q.timers[j].index = i, j
}

func (q *timerQueue) Push(element any) {
	added, _ := element.(*timer)
	added.index = len(q.timers)
	q.timers = append(q.timers, added)
}

func (q *timerQueue) Pop() any {
	lastIndex := len(q.timers) - 1
	last := q.timers[lastIndex]
	q.timers[lastIndex] = nil
	q.timers = q.timers[:lastIndex]
	return last
}

// After implements [eventloop.Loop].
func (l *Loop) After(delay time.Duration, callback func()) eventloop.Timer {
	now := readClock()
	added := &timer{
		queue:    &l.timers,
		deadline: now + min(max(delay, 0), math.MaxInt64-now),
		sequence: l.timers.nextSequence,
		callback: callback,
	}
	l.timers.nextSequence++
	l.timers.hasYielded = l.timers.hasYielded || delay <= 0
	heap.Push(&l.timers, added)
	return added
}

// runExpiredTimers handles an expiry of the operating system timer.
func (l *Loop) runExpiredTimers() {
	l.timers.armedDeadline = 0
	l.runDueTimers()
}

// runDueTimers leaves the timers that its callbacks start to the next batch, so they cannot starve I/O.
func (l *Loop) runDueTimers() {
	queue := &l.timers
	now, sequenceLimit := readClock(), queue.nextSequence
	queue.isDue = false
	for len(queue.timers) > 0 {
		first := queue.timers[0]
		if first.deadline > now || first.sequence >= sequenceLimit {
			return
		}
		callback := first.callback
		first.Stop()
		callback()
	}
}

// getFirstDeadline returns the largest duration if there is no timer.
func (q *timerQueue) getFirstDeadline() time.Duration {
	if len(q.timers) == 0 {
		return math.MaxInt64
	}
	return q.timers[0].deadline
}

func (l *Loop) armTimer() {
	queue, deadline := &l.timers, l.timers.getFirstDeadline()
	isLate := len(queue.timers) > 0 && (queue.armedDeadline == 0 || deadline < queue.armedDeadline)
	isStale := l.callbacks != nil && queue.armedDeadline != 0 && queue.armedDeadline < deadline-time.Millisecond &&
		queue.armedDeadline < readClockUpperBound()+staleTimerHorizon
	if isLate || isStale {
		now := readClock()
		if queue.isDue = l.meter.isEnabled && deadline <= now; queue.isDue {
			// An operating system timer that expires at once costs a virtual machine two exits to its host.
			l.poller.wake()
			return
		}
		queue.armedDeadline = min(deadline, now+time.Hour)
		l.poller.setTimer(max(queue.armedDeadline-now, 1))
	}
}
