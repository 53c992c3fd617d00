package waiter

import (
	"container/heap"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Queue holds the blocked watches whose key is readable, but not yet subscribed, by the ID of the request that subscribes. The zero Queue is empty.
type Queue struct{ waiters waiterHeap }

type waiterHeap []*Waiter

// awaitedSubscription is a waiter's position in a waiterHeap. queue is nil if it is in none.
type awaitedSubscription struct {
	queue     *waiterHeap
	index     int
	requestID uint64
}

func (s *awaitedSubscription) leaveQueue() {
	if s.queue != nil {
		heap.Remove(s.queue, s.index)
		s.queue = nil
	}
}

// Len returns the number of waiters.
func (q *Queue) Len() int { return len(q.waiters) }

// Add follows Waiter.BlockOn.
func (q *Queue) Add(added *Waiter, requestID uint64) {
	invariant.Check(added.blocker != nil && added.subscription.queue == nil, "waiter %d is not blocked, or is queued twice", added.id)
	added.subscription = awaitedSubscription{queue: &q.waiters, index: len(q.waiters), requestID: requestID}
	heap.Push(&q.waiters, added)
}

// UnblockAnswered unblocks, in set, the first waiters whose request isAnswered.
func (q *Queue) UnblockAnswered(set *Set, isAnswered func(requestID uint64) bool) {
	for len(q.waiters) > 0 && isAnswered(q.waiters[0].subscription.requestID) {
		first := q.waiters[0]
		first.subscription.leaveQueue()
		set.Unblock(*first.blocker)
	}
}

func (q *waiterHeap) Len() int { return len(*q) }

func (q *waiterHeap) Less(left, right int) bool {
	return (*q)[left].subscription.requestID < (*q)[right].subscription.requestID
}

func (q *waiterHeap) Swap(left, right int) {
	waiters := *q
	waiters[left], waiters[right] = waiters[right], waiters[left]
	waiters[left].subscription.index, waiters[right].subscription.index = left, right
}

func (q *waiterHeap) Push(added any) { *q = append(*q, added.(*Waiter)) }

func (q *waiterHeap) Pop() any {
	last := len(*q) - 1
	removed := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return removed
}
