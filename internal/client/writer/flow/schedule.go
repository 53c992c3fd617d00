package flow

import (
	"container/heap"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Queue is the operations of one key.
type Queue interface {
	// Advance sends the next request, or waits again. It must call Waiter.StopWaiting.
	Advance()
	// CanAdvance reports whether Advance would not wait for a window of requestLane again.
	CanAdvance(requestLane router.Lane, now time.Duration) bool
}

// Waiter is the part of a Queue that waits for a deadline or for a window.
type Waiter struct {
	queue Queue
	// deadline is zero unless the Waiter is in the schedule, at heapIndex.
	deadline  time.Duration
	heapIndex int
	// link is in a fairQueue during a wait for a window.
	link intrusive.Link[Waiter]
}

// NewWaiter returns the Waiter of queue.
func NewWaiter(queue Queue) Waiter { return Waiter{queue: queue} }

// GetDeadline returns the deadline of w, or zero.
func (w *Waiter) GetDeadline() time.Duration { return w.deadline }

// StopWaiting ends the wait of w for a window, if it has one.
func (w *Waiter) StopWaiting() { w.link.Unlink() }

// schedule holds the next hedge or retry time of every key, behind one loop timer.
type schedule struct {
	loop    eventloop.Loop
	waiters deadlineHeap
	timer   eventloop.Timer
	timerAt time.Duration
	// onTimer is runDueWaiters, bound once.
	onTimer func()
}

// SetDeadline makes waiter advance at deadline, instead of any earlier choice.
func (s *schedule) SetDeadline(waiter *Waiter, deadline time.Duration) {
	isScheduled := waiter.deadline != 0
	waiter.deadline = deadline
	if isScheduled {
		heap.Fix(&s.waiters, waiter.heapIndex)
	} else {
		heap.Push(&s.waiters, waiter)
	}
	s.updateTimer()
}

// ClearDeadline cancels the deadline of waiter, if it has one.
func (s *schedule) ClearDeadline(waiter *Waiter) {
	if waiter.deadline != 0 {
		invariant.Check(s.waiters[waiter.heapIndex] == waiter, "a waiter with a deadline is not at its heapIndex")
		heap.Remove(&s.waiters, waiter.heapIndex)
		waiter.deadline = 0
		s.updateTimer()
	}
}

// updateTimer leaves a timer that is too early in place, which is cheaper than moving it.
func (s *schedule) updateTimer() {
	if s.timer != nil && (len(s.waiters) == 0 || s.waiters[0].deadline < s.timerAt) {
		s.timer.Stop()
		s.timer = nil
	}
	if s.timer == nil && len(s.waiters) > 0 {
		s.timerAt = s.waiters[0].deadline
		s.timer = s.loop.After(max(s.timerAt-s.loop.Now(), 0), s.onTimer)
	}
}

func (s *schedule) runDueWaiters() {
	now := s.loop.Now()
	for len(s.waiters) > 0 && s.waiters[0].deadline <= now {
		waiter := heap.Pop(&s.waiters).(*Waiter)
		waiter.deadline = 0
		waiter.queue.Advance()
	}
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
	s.updateTimer()
}

// deadlineHeap implements heap.Interface.
type deadlineHeap []*Waiter

func (h *deadlineHeap) Len() int           { return len(*h) }
func (h *deadlineHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *deadlineHeap) Swap(i, j int) {
	waiters := *h
	waiters[i], waiters[j] = waiters[j], waiters[i]
	waiters[i].heapIndex, waiters[j].heapIndex = i, j
}

func (h *deadlineHeap) Push(element any) {
	waiter := element.(*Waiter)
	waiter.heapIndex = len(*h)
	*h = append(*h, waiter)
}

func (h *deadlineHeap) Pop() any {
	last := len(*h) - 1
	waiter := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return waiter
}
