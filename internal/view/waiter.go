package view

import (
	"fmt"
	"slices"
)

// waiter is a call that waits for the view.
type waiter struct {
	isReady func() bool
	// undo releases the references of a watch that fails.
	undo func()
	// canOverflow marks a watch that adds to the view.
	canOverflow bool
	done        func(error)
}

func (v *View) addWaiter(added *waiter) (cancel func(cause error)) {
	v.waiters = append(v.waiters, added)
	v.sendTask.Defer()
	return func(cause error) {
		if index := slices.Index(v.waiters, added); index >= 0 {
			v.waiters = slices.Delete(v.waiters, index, index+1)
			added.undo()
			v.completeWaiter(added, cause)
		}
	}
}

// completeWaiter defers the callback, which may call the view.
func (v *View) completeWaiter(completed *waiter, err error) {
	v.loop.Defer(func() { completed.done(err) })
}

// getProjectedBytes returns the size that the view reaches once its streams have published what they have sent.
func (v *View) getProjectedBytes() int64 {
	size := v.GetBytes()
	for _, p := range v.partitions {
		size += p.stagedBytes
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
		if p.stagedBytes > 0 {
			p.closeStream()
			v.sendTask.Defer()
		}
	}
}

// checkWaiters completes the waiters that are ready, and fails the newest watches
// while the view is too large.
func (v *View) checkWaiters() {
	for index, waiting := range slices.Backward(v.waiters) {
		if waiting.canOverflow && v.isOverLimit() {
			v.completeWaiter(waiting, fmt.Errorf("%w: %d bytes exceed MaxBytes of %d", ErrFull, v.getProjectedBytes(), v.options.MaxBytes))
			v.waiters = slices.Delete(v.waiters, index, index+1)
			waiting.undo()
			v.discardStagedRecords()
		}
	}
	v.refusedBytes = 0
	v.waiters = slices.DeleteFunc(v.waiters, func(waiting *waiter) bool {
		isReady := waiting.isReady()
		if isReady {
			v.completeWaiter(waiting, nil)
		}
		return isReady
	})
}
