package flow

import (
	"cmp"

	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
)

// Group identifies the waiters that share a turn, which are the keys of one writer. Only its address matters.
type Group struct{ _ byte }

// fairQueue holds waiting keys. The groups take turns, so that a writer with few keys
// does not wait behind another's backlog. A key leaves by Waiter.StopWaiting.
type fairQueue struct {
	// turns holds the elements of byGroup, of which some may have become empty.
	turns   intrusive.List[groupWaiters]
	byGroup map[*Group]*groupWaiters
}

type groupWaiters struct {
	link  intrusive.Link[groupWaiters]
	group *Group
	// retries holds the keys whose write has already waited once, and then failed or completed phase 1. They precede firstAttempts, so that a write
	// that meets three refusals in a change of the ring does not wait four times behind the whole backlog.
	retries, firstAttempts intrusive.List[Waiter]
}

func (f *fairQueue) add(waiter *Waiter, group *Group, isStarted bool) {
	waiters := f.byGroup[group]
	if waiters == nil {
		if f.byGroup == nil {
			f.byGroup = map[*Group]*groupWaiters{}
		}
		waiters = &groupWaiters{group: group}
		f.byGroup[group] = waiters
		f.turns.PushBack(&waiters.link, waiters)
	}
	if isStarted {
		waiters.retries.PushBack(&waiter.link, waiter)
	} else {
		waiters.firstAttempts.PushBack(&waiter.link, waiter)
	}
}

// getFirst returns the oldest key of the group whose turn it is, or nil.
func (f *fairQueue) getFirst() *Waiter {
	for waiters := f.turns.GetFirst(); waiters != nil; waiters = f.turns.GetFirst() {
		if first := cmp.Or(waiters.retries.GetFirst(), waiters.firstAttempts.GetFirst()); first != nil {
			return first
		}
		waiters.link.Unlink()
		delete(f.byGroup, waiters.group)
	}
	return nil
}

// endTurn passes the turn to the next group. f must not be empty.
func (f *fairQueue) endTurn() {
	waiters := f.turns.GetFirst()
	f.turns.PushBack(&waiters.link, waiters)
}
