package order

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

type lock struct{ writeTargets, readTargets []Target }

type queuedLock struct {
	connection  *Connection
	isExclusive bool
}

// Lock queues for an exclusive lock of writeTargets and a shared lock of readTargets, until Unlock. It retains both slices.
// Later writes of all of them wait. A lock joins all its queues in one step, so locks cannot deadlock.
//
// For example, two transactions that each read the key price and write their own key run together, and a SET of price follows both.
func (c *Connection) Lock(writeTargets, readTargets []Target) {
	invariant.Check(c.lock == nil, "connection %d takes a second lock", c.id)
	c.lock = &lock{writeTargets, readTargets}
	for index, targets := range [][]Target{writeTargets, readTargets} {
		for _, target := range targets {
			if state := c.table.addTarget(target); len(state.locks) == 0 || state.locks[len(state.locks)-1].connection != c {
				state.locks = append(state.locks, queuedLock{c, index == 0})
			}
		}
	}
}

// HasQueuedLock reports whether the connection is between Lock and Unlock.
func (c *Connection) HasQueuedLock() bool { return c.lock != nil }

// HoldsLock reports whether the lock is granted, and the earlier writes of its readTargets are complete. Otherwise a wake follows.
func (c *Connection) HoldsLock() bool {
	for _, target := range c.lock.writeTargets {
		if c.table.targets[target].locks[0].connection != c {
			return false
		}
	}
	for _, target := range c.lock.readTargets {
		state := c.table.targets[target]
		first := slices.IndexFunc(state.locks, func(queued queuedLock) bool { return queued.connection == c || queued.isExclusive })
		if len(state.runs) > 0 || state.locks[first].connection != c {
			return false
		}
	}
	return true
}

// Unlock releases the lock, or leaves its queues. It does nothing without one.
func (c *Connection) Unlock() {
	if c.lock == nil {
		return
	}
	for _, targets := range [][]Target{c.lock.writeTargets, c.lock.readTargets} {
		for _, target := range targets {
			if state := c.table.targets[target]; state != nil {
				state.locks = slices.DeleteFunc(state.locks, func(queued queuedLock) bool { return queued.connection == c })
				c.table.handleRelease(target, state)
			}
		}
	}
	c.lock = nil
}
