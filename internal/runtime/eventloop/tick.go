package eventloop

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// MaxParkTime is the longest time for which a loop stays parked without a poll.
	MaxParkTime = 150 * time.Millisecond
	// parkPercent of the announced delay may pass before a poll counts as missing.
	parkPercent = 150
)

// TickSchedule decides when the loop of a client that an application polls is parked. A parked loop reads no connection and runs no
// timer, so no thread wakes. It runs again at the next poll, or by itself once that is overdue, and then until the next poll.
// For example, after a poll at 0 ms that announces the next in 33 ms, a stalled application's loop runs freely from 50 ms.
//
// The zero TickSchedule has had no poll. Use it on the loop, except where a method says otherwise. See journal/decisions/tick-mode.md.
type TickSchedule struct {
	// resumeAt is the loop time at which the next poll is overdue.
	resumeAt atomic.Int64
	// parkedAt is the end of the last batch.
	parkedAt time.Duration
	// maxParkTime, unless zero, replaces MaxParkTime.
	maxParkTime time.Duration
	waiterCount atomic.Int64
	isParked    atomic.Bool
}

// RecordPoll follows a poll at now, which expects the next after delay.
func (s *TickSchedule) RecordPoll(now, delay time.Duration) {
	s.resumeAt.Store(int64(now + min(min(max(delay, 0), MaxParkTime)*parkPercent/100, cmp.Or(s.maxParkTime, MaxParkTime))))
}

// LimitParkTime keeps the loop from being parked for longer than limit, from now on.
func (s *TickSchedule) LimitParkTime(now, limit time.Duration) {
	s.maxParkTime = min(limit, cmp.Or(s.maxParkTime, MaxParkTime))
	s.resumeAt.Store(int64(min(s.GetResumeTime(), now+limit)))
}

// AddWaiter keeps the loop running from the end of its next batch until RemoveWaiter. Both are safe on any goroutine.
func (s *TickSchedule) AddWaiter() { s.waiterCount.Add(1) }

// RemoveWaiter ends one AddWaiter.
func (s *TickSchedule) RemoveWaiter() { s.waiterCount.Add(-1) }

// EndBatch reports whether the loop is parked after a batch that ends at now. hasBacklog says that the batch has left
// work that is ready, or a transfer that one exchange in a tick would slow down.
func (s *TickSchedule) EndBatch(now time.Duration, hasBacklog bool) bool {
	isParked := now < s.GetResumeTime() && !hasBacklog && s.waiterCount.Load() == 0
	s.parkedAt = now
	s.isParked.Store(isParked)
	return isParked
}

// IsUsed reports whether there has been a poll. It is safe on any goroutine.
func (s *TickSchedule) IsUsed() bool { return s.resumeAt.Load() != 0 }

// IsParked returns the result of the last EndBatch. It is safe on any goroutine.
func (s *TickSchedule) IsParked() bool { return s.isParked.Load() }

// GetResumeTime returns when a parked loop must run a batch by itself. It is safe on any goroutine.
func (s *TickSchedule) GetResumeTime() time.Duration { return time.Duration(s.resumeAt.Load()) }

// EstimateArrival returns when a message arrived that the running batch handles at now. It may have waited for as long as the loop
// was parked, and is then assumed to have come as near to expectedAt as that allows.
func (s *TickSchedule) EstimateArrival(now, expectedAt time.Duration) time.Duration {
	if !s.IsParked() {
		return now
	}
	return min(max(expectedAt, s.parkedAt), now)
}
