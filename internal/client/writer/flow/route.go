package flow

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// minPollInterval is the least time between two checks for a usable voter that no reply has caused.
const minPollInterval = time.Millisecond

// route holds the keys of one range that wait until a voter takes a request. A waiting key has no timer and sends nothing, and its writes coalesce.
type route struct {
	table *Table
	lanes [router.LaneCount]routeLane
	// resumeTask runs resumeWaitingKeys when time alone may have made a voter usable.
	resumeTask *eventloop.Task
}

type routeLane struct {
	waiting fairQueue
	// pollCount is the number of times in sequence that the first waiting key found no usable voter.
	pollCount int
}

// getRoute returns the route of slot in the current ring.
func (t *Table) getRoute(slot ring.Slot) *route {
	current := t.session.GetRing()
	if current != t.routeRing {
		clear(t.routes)
		for _, target := range t.origins {
			target.routes = nil
		}
		t.routeRing = current
	}
	placement := current.FindRange(slot)
	found := t.routes[placement]
	if found == nil {
		found = &route{table: t}
		found.resumeTask = eventloop.NewTask(t.loop, found.resumeWaitingKeys)
		for _, id := range placement.Voters {
			voter := t.getOrigin(id)
			voter.routes = append(voter.routes, found)
		}
		t.routes[placement] = found
	}
	return found
}

// DrawBackoff returns the delay of a retry after failureCount failures.
func (t *Table) DrawBackoff(failureCount int) time.Duration {
	return eventloop.DrawBackoff(t.loop, time.Millisecond, t.router.GetConfig().MaxRetryDelay, failureCount)
}

// WaitForWindow makes waiter advance once it has its turn and a voter of slot takes requests of requestLane. The waiters of
// one group take turns with the other groups, and within it those with isRetry go first.
func (t *Table) WaitForWindow(waiter *Waiter, slot ring.Slot, requestLane router.Lane, group *Group, isRetry bool, now time.Duration) {
	t.ClearDeadline(waiter)
	r := t.getRoute(slot)
	waiting := &r.lanes[requestLane].waiting
	if waiting.getFirst() == nil {
		r.resumeTask.RunAt(now + minPollInterval)
	}
	waiting.add(waiter, group, isRetry)
}

func (r *route) resumeWaitingKeys() {
	for index := range router.LaneCount {
		r.resumeLane(index)
	}
}

// resumeLane sends for the waiting keys of requestLane, until the first finds no voter.
func (r *route) resumeLane(requestLane router.Lane) {
	t, state := r.table, &r.lanes[requestLane]
	for first := state.waiting.getFirst(); first != nil; first = state.waiting.getFirst() {
		now := t.loop.Now()
		if !first.queue.CanAdvance(requestLane, now) {
			// A connection, the end of a backoff and the silence of a full voter have no event.
			r.resumeTask.RunAt(now + minPollInterval + t.DrawBackoff(state.pollCount)/4)
			state.pollCount++
			return
		}
		state.pollCount = 0
		state.waiting.endTurn()
		first.queue.Advance()
	}
}

// resumeRoutes follows a change in the capacity of target for requestLane.
func resumeRoutes(target *origin, requestLane router.Lane) {
	// The first route changes with each call, so that none keeps the capacity for itself.
	for range target.routes {
		target.nextRouteIndex = (target.nextRouteIndex + 1) % len(target.routes)
		if next := target.routes[target.nextRouteIndex]; next.lanes[requestLane].waiting.getFirst() != nil {
			if next.resumeLane(requestLane); target.isFull(requestLane) {
				return
			}
		}
	}
}

func redirectWaitingKeys(target *origin) {
	for _, affected := range target.routes {
		affected.resumeTask.Defer()
	}
}
