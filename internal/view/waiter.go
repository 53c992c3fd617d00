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

func (v *View) isOverLimit() bool { return v.options.MaxBytes > 0 && v.GetBytes() > v.options.MaxBytes }

// checkWaiters completes the waiters that are ready, and fails the newest watches
// while the view is too large.
func (v *View) checkWaiters() {
	for index, waiting := range slices.Backward(v.waiters) {
		if size := v.GetBytes(); v.isOverLimit() && waiting.canOverflow {
			v.waiters = slices.Delete(v.waiters, index, index+1)
			waiting.undo()
			v.completeWaiter(waiting, fmt.Errorf("%w: %d bytes exceed MaxBytes of %d", ErrFull, size, v.options.MaxBytes))
		}
	}
	v.waiters = slices.DeleteFunc(v.waiters, func(waiting *waiter) bool {
		isReady := waiting.isReady()
		if isReady {
			v.completeWaiter(waiting, nil)
		}
		return isReady
	})
}
