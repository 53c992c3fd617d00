package view

import (
	"container/list"
	"slices"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// waiter is a call that waits for the view.
type waiter struct {
	// isReady may set blocker, if it stays false until that key's entry or that prefix changes, or until subscription is answered.
	isReady      func() bool
	blocker      *watchTarget
	subscription awaitedSubscription
	// element is nil once the waiter is complete.
	element *list.Element
	// id grows with each waiter.
	id uint64
	// settle, which only a watch has, keeps its references or releases them. Each call takes one step.
	settle func(hasFailed bool) (isDone bool)
	// checkLimit, which only a watch has, returns an error if the watch needs a subscription that the source refuses.
	checkLimit func(*source) error
	// err fails the waiter at its next check. For a complete waiter it is the result.
	err error
	// canOverflow marks a watch that adds to the view.
	canOverflow bool
	done        func(error)
	// stallTimer is set for a watch with a timeout.
	stallTimer eventloop.Timer
}

// watchTarget is a key or a prefix.
type watchTarget struct {
	name     string
	isPrefix bool
}

// waiterSet holds the incomplete waiters. Each is either polled or blocked, so that a check costs nothing for the watches that are loading.
type waiterSet struct {
	// all has them oldest first.
	all list.List
	// polled may also have complete ones.
	polled  []*waiter
	blocked map[watchTarget][]*waiter
	lastID  uint64
	// revocations are oldest first.
	revocations map[watchTarget][]revocation
	// settling holds the complete watches whose callbacks wait for further steps of settle.
	settling []*waiter
	// releaseStartBytes is the size that the view had when isReleasing last became true.
	releaseStartBytes int64
	// keepsReleaseStart is set while watches have kept the view past its limit since then. Otherwise each release would let them add another MaxBytes.
	keepsReleaseStart bool
}

// unblockWaiters follows each change of target.
func (s *waiterSet) unblockWaiters(target watchTarget) {
	if len(s.blocked) > 0 {
		s.polled = append(s.polled, s.blocked[target]...)
		delete(s.blocked, target)
	}
}

func (v *View) addWaiter(added *waiter) (cancel func(cause error)) {
	added.element, v.waiters.polled = v.waiters.all.PushBack(added), append(v.waiters.polled, added)
	v.waiters.lastID++
	added.id = v.waiters.lastID
	v.sendTask.Defer()
	return func(cause error) {
		if added.element != nil {
			v.completeWaiter(added, cause)
		}
	}
}

// completeWaiter defers the callback, which may call the view.
func (v *View) completeWaiter(completed *waiter, err error) {
	v.waiters.all.Remove(completed.element)
	completed.subscription.leaveQueue()
	if completed.stallTimer != nil {
		completed.stallTimer.Stop()
	}
	if completed.element = nil; completed.blocker != nil {
		blocked, target := v.waiters.blocked, *completed.blocker
		if blocked[target] = slices.DeleteFunc(blocked[target], func(other *waiter) bool { return other == completed }); len(blocked[target]) == 0 {
			delete(blocked, target)
		}
	}
	isSettling := false
	v.loop.Defer(func() {
		if !isSettling {
			completed.done(err)
		}
	})
	v.recordReleaseStart()
	if isSettling = completed.settle != nil && !v.isClosed && !completed.settle(err != nil); isSettling {
		completed.err, v.waiters.settling = err, append(v.waiters.settling, completed)
		v.sendTask.Yield()
	}
}

// continueSettling takes one step for each settling watch.
func (v *View) continueSettling() {
	v.waiters.settling = slices.DeleteFunc(v.waiters.settling, func(ended *waiter) bool {
		if !ended.settle(ended.err != nil) {
			v.sendTask.Yield()
			return false
		}
		v.loop.Defer(func() { ended.done(ended.err) })
		return true
	})
}

// isReleasing reports whether keys of a failed watch or of an unwatched prefix have yet to leave.
func (v *View) isReleasing() bool {
	return len(v.prefixes.closing) > 0 || slices.ContainsFunc(v.waiters.settling, func(ended *waiter) bool { return ended.err != nil })
}

// recordReleaseStart precedes each change that can make isReleasing true.
func (v *View) recordReleaseStart() {
	if !v.isReleasing() && !v.waiters.keepsReleaseStart {
		v.waiters.releaseStartBytes, v.waiters.keepsReleaseStart = v.GetBytes(), v.waiters.all.Len() > 0 && v.isOverLimit()
	}
}

// staysOverLimit is isOverLimit without the memory that a release in progress may free.
func (v *View) staysOverLimit() bool {
	return v.isOverLimit() && (!v.isReleasing() || v.getProjectedBytes()-v.waiters.releaseStartBytes > v.options.MaxBytes)
}

// getProjectedBytes returns the size that the view reaches once its streams have published what they have sent.
func (v *View) getProjectedBytes() int64 {
	size := v.GetBytes()
	for _, p := range v.partitions {
		size += p.getStagedSize().addedBytes
	}
	return max(size, v.refusedBytes)
}

func (v *View) isOverLimit() bool {
	return v.options.MaxBytes > 0 && v.getProjectedBytes() > v.options.MaxBytes
}

// discardStagedRecords restarts the streams whose staged records add to the view, so that the next watch does not fail for them.
func (v *View) discardStagedRecords() {
	v.refusedBytes = 0
	for _, p := range v.partitions {
		if p.getStagedSize().addedBytes > 0 {
			p.closeStream()
			v.sendTask.Defer()
		}
	}
}

// checkWaiters completes the waiters that are ready, and fails the newest watches
// while the view is too large. They wait instead for a release that may make room.
func (v *View) checkWaiters() {
	v.waiters.keepsReleaseStart = v.waiters.keepsReleaseStart && v.waiters.all.Len() > 0 && v.isOverLimit()
	for element := v.waiters.all.Back(); element != nil && v.staysOverLimit(); {
		waiting := element.Value.(*waiter)
		if element = element.Prev(); waiting.canOverflow {
			v.completeWaiter(waiting, v.newFullError())
			v.discardStagedRecords()
		}
	}
	v.enforceEvictionLimit()
	v.refusedBytes = 0
	polled, awaitsRelease := v.waiters.polled, v.isReleasing() && v.isOverLimit()
	v.waiters.polled = nil
	for _, waiting := range polled {
		waiting.subscription.leaveQueue()
		switch waiting.blocker = nil; {
		case waiting.element == nil:
		case waiting.canOverflow && awaitsRelease:
			v.waiters.polled = append(v.waiters.polled, waiting)
		case waiting.err != nil || waiting.isReady():
			v.completeWaiter(waiting, waiting.err)
		case waiting.blocker != nil:
			v.waiters.blocked[*waiting.blocker] = append(v.waiters.blocked[*waiting.blocker], waiting)
		default:
			v.waiters.polled = append(v.waiters.polled, waiting)
		}
	}
}
