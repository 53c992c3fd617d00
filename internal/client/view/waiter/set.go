// Package waiter holds the calls that wait for a view: its watches, and the writes and plain reads that it has yet to reflect.
//
// Call every method on the loop.
package waiter

import (
	"container/list"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Target is a key or a prefix.
type Target struct {
	Name     string
	IsPrefix bool
}

// Waiter is a call that waits for the view.
type Waiter struct {
	// IsReady may call BlockOn, and then Queue.Add.
	IsReady func() bool
	// Settle, which only a watch has, keeps its references or releases them. Each call takes one step.
	Settle func(hasFailed bool) (isDone bool)
	// CheckLimit, which only a watch has, returns an error if the watch needs a subscription that the source refuses.
	CheckLimit func(source ring.NodeID) error
	// Err fails the waiter at its next check. For a complete waiter it is the result.
	Err error
	// CanOverflow marks a watch that adds to the view.
	CanOverflow bool
	Done        func(error)
	// StallTimer is set for a watch with a timeout.
	StallTimer eventloop.Timer

	blocker      *Target
	subscription awaitedSubscription
	// element is nil once the waiter is complete.
	element *list.Element
	// id grows with each waiter.
	id uint64
}

// BlockOn promises that IsReady stays false until Set.Unblock of target.
func (w *Waiter) BlockOn(target Target) { w.blocker = &target }

// Set holds the incomplete waiters. Each is either polled or blocked, so that a check costs nothing for the watches that are loading.
type Set struct {
	loop         eventloop.Loop
	task         *eventloop.Task
	beforeSettle func()
	// all has them oldest first.
	all list.List
	// polled may also have complete ones.
	polled  []*Waiter
	blocked map[Target][]*Waiter
	lastID  uint64
	// revocations are oldest first.
	revocations map[Target][]revocation
	// settling holds the complete watches whose callbacks wait for further steps of Settle.
	settling []*Waiter
	isClosed bool
}

// NewSet returns an empty Set. task must call ContinueSettling and Poll. beforeSettle runs at each completion, ahead of Waiter.Settle.
func NewSet(loop eventloop.Loop, task *eventloop.Task, beforeSettle func()) *Set {
	return &Set{loop: loop, task: task, beforeSettle: beforeSettle, blocked: map[Target][]*Waiter{}, revocations: map[Target][]revocation{}}
}

// Len returns the number of incomplete waiters.
func (s *Set) Len() int { return s.all.Len() }

// ListOldestFirst yields the incomplete waiters. The caller may complete the one that it gets.
func (s *Set) ListOldestFirst(yield func(*Waiter) bool) {
	visitWaiters(s.all.Front(), (*list.Element).Next, yield)
}

// ListNewestFirst is ListOldestFirst in reverse.
func (s *Set) ListNewestFirst(yield func(*Waiter) bool) {
	visitWaiters(s.all.Back(), (*list.Element).Prev, yield)
}

func visitWaiters(element *list.Element, getNext func(*list.Element) *list.Element, yield func(*Waiter) bool) {
	for element != nil {
		current := element.Value.(*Waiter)
		if element = getNext(element); !yield(current) {
			return
		}
	}
}

// Unblock follows each change of target.
func (s *Set) Unblock(target Target) {
	if len(s.blocked) > 0 {
		s.polled = append(s.polled, s.blocked[target]...)
		delete(s.blocked, target)
	}
}

// Add has task check added. cancel fails it with cause, unless it has completed.
func (s *Set) Add(added *Waiter) (cancel func(cause error)) {
	added.element, s.polled = s.all.PushBack(added), append(s.polled, added)
	s.lastID++
	added.id = s.lastID
	s.task.Defer()
	return func(cause error) {
		if added.element != nil {
			s.Complete(added, cause)
		}
	}
}

// Complete defers the callback, which may call the view.
func (s *Set) Complete(completed *Waiter, err error) {
	invariant.Check(completed.element != nil, "waiter %d completes twice", completed.id)
	s.all.Remove(completed.element)
	completed.subscription.leaveQueue()
	if completed.StallTimer != nil {
		completed.StallTimer.Stop()
	}
	if completed.element = nil; completed.blocker != nil {
		blocked, target := s.blocked, *completed.blocker
		if blocked[target] = slices.DeleteFunc(blocked[target], func(other *Waiter) bool { return other == completed }); len(blocked[target]) == 0 {
			delete(blocked, target)
		}
	}
	isSettling := false
	s.loop.Defer(func() {
		if !isSettling {
			completed.Done(err)
		}
	})
	s.beforeSettle()
	if isSettling = completed.Settle != nil && !s.isClosed && !completed.Settle(err != nil); isSettling {
		completed.Err, s.settling = err, append(s.settling, completed)
		s.task.Yield()
	}
}

// ContinueSettling takes one step for each settling watch.
func (s *Set) ContinueSettling() {
	s.settling = slices.DeleteFunc(s.settling, func(ended *Waiter) bool {
		if !ended.Settle(ended.Err != nil) {
			s.task.Yield()
			return false
		}
		s.loop.Defer(func() { ended.Done(ended.Err) })
		return true
	})
}

// IsSettling reports whether ContinueSettling has work left.
func (s *Set) IsSettling() bool { return len(s.settling) > 0 }

// IsReleasing reports whether a failed watch has yet to release some references.
func (s *Set) IsReleasing() bool {
	return slices.ContainsFunc(s.settling, func(ended *Waiter) bool { return ended.Err != nil })
}

// Poll completes the waiters that are ready. With isFull, it skips each waiter that CanOverflow.
func (s *Set) Poll(isFull bool) {
	polled := s.polled
	s.polled = nil
	for _, waiting := range polled {
		waiting.subscription.leaveQueue()
		switch waiting.blocker = nil; {
		case waiting.element == nil:
		case waiting.CanOverflow && isFull:
			s.polled = append(s.polled, waiting)
		case waiting.Err != nil || waiting.IsReady():
			s.Complete(waiting, waiting.Err)
		case waiting.blocker != nil:
			s.blocked[*waiting.blocker] = append(s.blocked[*waiting.blocker], waiting)
		default:
			s.polled = append(s.polled, waiting)
		}
	}
}

// Close fails every waiter with cause, and settles no reference.
func (s *Set) Close(cause error) {
	s.isClosed = true
	for waiting := range s.ListOldestFirst {
		s.Complete(waiting, cause)
	}
	for _, ended := range s.settling {
		s.loop.Defer(func() { ended.Done(cause) })
	}
	s.polled, s.settling = nil, nil
	invariant.Check(len(s.blocked) == 0, "%d targets block no waiter", len(s.blocked))
}
