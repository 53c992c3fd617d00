package writer

import (
	"container/heap"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// schedule holds the next hedge or retry time of every key, behind one loop timer.
type schedule struct {
	loop    eventloop.Loop
	queues  deadlineHeap
	timer   eventloop.Timer
	timerAt time.Duration
	// onTimer is runDueQueues, bound once.
	onTimer func()
}

// setDeadline makes queue.advance run at deadline, instead of any earlier choice.
func (s *schedule) setDeadline(queue *keyQueue, deadline time.Duration) {
	isScheduled := queue.deadline != 0
	queue.deadline = deadline
	if isScheduled {
		heap.Fix(&s.queues, queue.heapIndex)
	} else {
		heap.Push(&s.queues, queue)
	}
	s.updateTimer()
}

func (s *schedule) clearDeadline(queue *keyQueue) {
	if queue.deadline != 0 {
		heap.Remove(&s.queues, queue.heapIndex)
		queue.deadline = 0
		s.updateTimer()
	}
}

// updateTimer leaves a timer that is too early in place, which is cheaper than moving it.
func (s *schedule) updateTimer() {
	if s.timer != nil && (len(s.queues) == 0 || s.queues[0].deadline < s.timerAt) {
		s.timer.Stop()
		s.timer = nil
	}
	if s.timer == nil && len(s.queues) > 0 {
		s.timerAt = s.queues[0].deadline
		s.timer = s.loop.After(max(s.timerAt-s.loop.Now(), 0), s.onTimer)
	}
}

func (s *schedule) runDueQueues() {
	now := s.loop.Now()
	for len(s.queues) > 0 && s.queues[0].deadline <= now {
		queue := heap.Pop(&s.queues).(*keyQueue)
		queue.deadline = 0
		queue.advance()
	}
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
	s.updateTimer()
}

// deadlineHeap implements heap.Interface.
type deadlineHeap []*keyQueue

func (h *deadlineHeap) Len() int           { return len(*h) }
func (h *deadlineHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *deadlineHeap) Swap(i, j int) {
	queues := *h
	queues[i], queues[j] = queues[j], queues[i]
	queues[i].heapIndex, queues[j].heapIndex = i, j
}

func (h *deadlineHeap) Push(element any) {
	queue := element.(*keyQueue)
	queue.heapIndex = len(*h)
	*h = append(*h, queue)
}

func (h *deadlineHeap) Pop() any {
	last := len(*h) - 1
	queue := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return queue
}
