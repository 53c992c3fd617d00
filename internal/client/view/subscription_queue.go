package view

import "container/heap"

// subscriptionQueue is a heap, by request ID, of the watches whose blocker is readable but not yet subscribed.
type subscriptionQueue []*waiter

// awaitedSubscription is a waiter's position in a subscriptionQueue. queue is nil if it is in none.
type awaitedSubscription struct {
	queue     *subscriptionQueue
	index     int
	requestID uint64
}

func (q *subscriptionQueue) addWaiter(added *waiter, requestID uint64) {
	added.subscription = awaitedSubscription{queue: q, index: len(*q), requestID: requestID}
	heap.Push(q, added)
}

func (s *awaitedSubscription) leaveQueue() {
	if s.queue != nil {
		heap.Remove(s.queue, s.index)
		s.queue = nil
	}
}

// unblockSubscribers unblocks the watches whose subscriptions are answered, or all of them if the partition is replaced.
func (p *partition) unblockSubscribers() {
	for len(p.subscribers) > 0 {
		first := p.subscribers[0]
		if !p.route.IsReplaced() && !p.hasAnsweredSubscriptions(first.subscription.requestID) {
			return
		}
		first.subscription.leaveQueue()
		p.view.waiters.unblockWaiters(*first.blocker)
	}
}

func (q *subscriptionQueue) Len() int { return len(*q) }

func (q *subscriptionQueue) Less(left, right int) bool {
	return (*q)[left].subscription.requestID < (*q)[right].subscription.requestID
}

func (q *subscriptionQueue) Swap(left, right int) {
	waiters := *q
	waiters[left], waiters[right] = waiters[right], waiters[left]
	waiters[left].subscription.index, waiters[right].subscription.index = left, right
}

func (q *subscriptionQueue) Push(added any) { *q = append(*q, added.(*waiter)) }

func (q *subscriptionQueue) Pop() any {
	last := len(*q) - 1
	removed := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return removed
}
