package transport

import (
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// parkingPoller is a poller that can leave its sockets unwatched. With any other, a parked loop still handles input at once.
type parkingPoller interface {
	// receiveInput handles the sockets that are ready, without waiting.
	receiveInput()
	// takeBacklog reports whether a socket has more input or output than the batches since the last call have handled.
	takeBacklog() bool
	// setParked decides whether a socket's events start a batch.
	setParked(isParked bool)
	// prepareInputWait reports whether waitForInput can be used, and ends the effect of any earlier interruptInputWait.
	prepareInputWait() bool
	// waitForInput blocks its thread until receiveInput has work, timeout has passed or interruptInputWait is called. It runs outside a batch.
	waitForInput(timeout time.Duration)
	interruptInputWait()
}

// servingState says whether a goroutine is between two batches of CallAndServe.
type servingState uint8

const (
	servingNone servingState = iota
	servingWaiting
	// servingInterrupted follows a batch on another goroutine, which has given the loop back to the poller.
	servingInterrupted
)

// GetTickSchedule returns the schedule that Poll follows.
func (l *Loop) GetTickSchedule() *eventloop.TickSchedule { return &l.tick }

// Poll runs a batch on the calling goroutine, with all input, posted callbacks and expired timers. It then parks
// the loop until the next Poll, which is expected after delay. It has the restrictions of Call.
func (l *Loop) Poll(delay time.Duration) {
	l.Call(func() {
		if !l.tick.IsParked() {
			l.catchUp()
		}
		now := readClock()
		l.tick.RecordPoll(now, delay)
		if l.resumeTimer != nil {
			l.resumeTimer.Stop()
		}
		// Its batch runs the callbacks that were left for the next poll, also in a loop that a waiter keeps from parking.
		l.resumeTimer = l.After(l.tick.GetResumeTime()-now, func() {})
	})
}

// CallAhead is Call that may overtake the callbacks of PostQuietly, if those can wait for the next Poll.
func (l *Loop) CallAhead(callback func()) bool {
	l.mutex.Lock()
	runsPosted := l.shouldRunPosted()
	if runsPosted {
		l.drainPosted()
	}
	return l.runBatchAndUnlock(callback, runsPosted)
}

// shouldRunPosted reports false if the posted callbacks can wait for the next Poll.
func (l *Loop) shouldRunPosted() bool { return !l.expectsPoll() || l.hasUrgentPost.Load() }

// CallAndServe is CallAhead for a callback that sends a request and adds a waiter. If the loop was parked, the caller then runs its batches until
// isDone, for up to maxServeTime or until another goroutine runs one. The reply thus wakes only the caller's thread, and the poller's sockets and timer stay as they are.
func (l *Loop) CallAndServe(callback func(), isDone func() bool, maxServeTime time.Duration) bool {
	l.mutex.Lock()
	runsPosted := l.shouldRunPosted()
	if runsPosted {
		l.drainPosted()
	}
	parking, canPark := l.poller.(parkingPoller)
	if !canPark || !l.tick.IsParked() || l.serving != servingNone || l.isClosed.Load() || !parking.prepareInputWait() {
		return l.runBatchAndUnlock(callback, runsPosted)
	}
	defer l.mutex.Unlock()
	l.runBatch(callback, runsPosted)
	for deadline := readClock() + maxServeTime; !isDone(); l.runBatch(l.catchUp, false) {
		now := readClock()
		if now >= deadline {
			break
		}
		// Input no longer waits for a poll, so its arrival time is known.
		l.tick.EndBatch(now, true)
		timeout := min(deadline, l.timers.getFirstDeadline()) - now
		l.serving = servingWaiting
		l.mutex.Unlock()
		parking.waitForInput(max(timeout, 0))
		l.mutex.Lock()
		isInterrupted := l.serving == servingInterrupted
		if l.serving = servingNone; isInterrupted || l.isClosed.Load() {
			return true
		}
	}
	l.scheduleNextBatch()
	return true
}

// interruptServing precedes a batch on another goroutine than the one that waits in CallAndServe.
func (l *Loop) interruptServing() {
	if parking, canPark := l.poller.(parkingPoller); canPark {
		l.serving = servingInterrupted
		parking.interruptInputWait()
	}
}

// expectsPoll reports whether a Poll is announced and not overdue. It is safe on any goroutine.
func (l *Loop) expectsPoll() bool {
	return l.tick.IsUsed() && readClock() < l.tick.GetResumeTime()
}

// WaitForBatch returns once the running batch has ended, if there is one. Calling it from a callback deadlocks.
func (l *Loop) WaitForBatch() {
	l.mutex.Lock()
	l.mutex.Unlock() //nolint:staticcheck // Only the wait matters.
}

// AddWaiter keeps the loop from being parked until RemoveWaiter, for a caller that waits for the network. It has the restrictions of Call.
func (l *Loop) AddWaiter() {
	if l.tick.AddWaiter(); l.tick.IsUsed() {
		l.Call(func() {})
	}
}

// RemoveWaiter ends one AddWaiter.
func (l *Loop) RemoveWaiter() { l.tick.RemoveWaiter() }

// catchUp starts a batch of a parked loop. Input comes first, so that no timer and no new write takes a node for silent whose answer is waiting.
func (l *Loop) catchUp() {
	l.receiveInput()
	l.runDueTimers()
}

func (l *Loop) receiveInput() {
	if parking, canPark := l.poller.(parkingPoller); canPark {
		parking.receiveInput()
	}
}

// updateParking ends a batch of a loop that has been polled, and reports whether it is now parked.
func (l *Loop) updateParking() bool {
	parking, canPark := l.poller.(parkingPoller)
	hasBacklog := canPark && parking.takeBacklog() || l.timers.hasYielded
	for connection := range l.connections {
		hasBacklog = hasBacklog || connection.bulk.isActive()
	}
	now := readClock()
	isParked := l.tick.EndBatch(now, hasBacklog)
	if l.timers.hasYielded = false; canPark {
		parking.setParked(isParked)
	}
	if resumeAt := l.tick.GetResumeTime(); isParked && l.timers.armedDeadline != resumeAt {
		l.timers.armedDeadline = resumeAt
		l.poller.setTimer(resumeAt - now)
	}
	return isParked
}
