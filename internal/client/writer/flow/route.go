package flow

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// minPollInterval is the least time between two checks for a usable voter that no reply has caused.
	minPollInterval = time.Millisecond
	// All routes together poll as often as maxPollingRouteCount would alone, however many ranges have waiting keys.
	maxPollingRouteCount = 4
	// maxPausedBackoff replaces router.Config.MaxRetryDelay beside a voter that has paused the client, whose keys wait for seconds anyway.
	maxPausedBackoff = 4 * time.Second
)

// route holds the keys of one range that wait until a voter takes a request. A waiting key has no timer and sends nothing, and its writes coalesce.
type route struct {
	table  *Table
	voters []*origin
	lanes  [router.LaneCount]routeLane
	// resumeTask runs resumeWaitingKeys when time alone may have made a voter usable.
	resumeTask *eventloop.Task
	// isPolling is set from schedulePoll until resumeTask runs. The route is then a waiter of the eventloop.TickSchedule,
	// since a parked client would send only one window in a tick.
	isPolling bool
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
		t.dropChangedRoutes(current)
	}
	placement := current.FindRange(slot)
	found := t.routes[placement.Span]
	if found == nil {
		found = &route{table: t}
		found.resumeTask = eventloop.NewTask(t.loop, found.resumeWaitingKeys)
		for _, id := range placement.Voters {
			voter := t.getOrigin(id)
			voter.routes, found.voters = append(voter.routes, found), append(found.voters, voter)
		}
		t.routes[placement.Span] = found
	}
	return found
}

// dropChangedRoutes keeps the routes whose ranges have the same span and voters in current. The keys of the others must advance.
func (t *Table) dropChangedRoutes(current *ring.Ring) {
	t.routeRing = current
	for span, known := range t.routes {
		if placement := current.FindRange(span.First); placement.Span == span &&
			slices.EqualFunc(known.voters, placement.Voters, func(voter *origin, id ring.NodeID) bool { return voter.id == id }) {
			continue
		}
		delete(t.routes, span)
		for _, voter := range known.voters {
			voter.routes = slices.DeleteFunc(voter.routes, func(other *route) bool { return other == known })
		}
	}
}

// DrawBackoff returns the delay of a retry after failureCount failures.
func (t *Table) DrawBackoff(failureCount int) time.Duration {
	return eventloop.DrawBackoff(t.loop, time.Millisecond, t.router.GetConfig().MaxRetryDelay, failureCount)
}

// WaitForWindow makes waiter advance once it has its turn and a voter of slot takes requests of requestLane. The waiters of
// one group take turns with the other groups, and within it those with isStarted go first.
func (t *Table) WaitForWindow(waiter *Waiter, slot ring.Slot, requestLane router.Lane, group *Group, isStarted bool, now time.Duration) {
	t.ClearDeadline(waiter)
	r := t.getRoute(slot)
	waiting := &r.lanes[requestLane].waiting
	if waiting.getFirst() == nil {
		r.schedulePoll(requestLane, 0, now)
	}
	waiting.add(waiter, group, isStarted)
}

// schedulePoll has the waiting keys checked after a backoff for pollCount, or later if many routes poll. A connection, the end of a backoff and
// the silence of a full voter have no event. The end of a pause has one, so keys that every voter has paused cost nothing.
func (r *route) schedulePoll(requestLane router.Lane, pollCount int, now time.Duration) {
	pausedCount, maxBackoff := 0, r.table.router.GetConfig().MaxRetryDelay
	for _, voter := range r.voters {
		if voter.isPaused(requestLane) {
			pausedCount, maxBackoff = pausedCount+1, maxPausedBackoff
		}
	}
	if pausedCount == len(r.voters) {
		return
	}
	delay := minPollInterval
	if pollCount > 0 {
		delay += eventloop.DrawBackoff(r.table.loop, time.Millisecond, maxBackoff, pollCount-1) / 4
	}
	if !r.isPolling {
		r.isPolling = true
		r.table.pollingRouteCount++
		r.table.session.GetTickSchedule().AddWaiter()
	}
	r.resumeTask.RunAt(now + delay*time.Duration(max(r.table.pollingRouteCount, maxPollingRouteCount))/maxPollingRouteCount)
}

func (r *route) hasWaitingKeys() bool {
	for index := range r.lanes {
		if r.lanes[index].waiting.getFirst() != nil {
			return true
		}
	}
	return false
}

func (r *route) resumeWaitingKeys() {
	if r.isPolling {
		r.isPolling = false
		r.table.pollingRouteCount--
		r.table.session.GetTickSchedule().RemoveWaiter()
	}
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
			state.pollCount++
			r.schedulePoll(requestLane, state.pollCount, now)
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
	for remainingCount := len(target.routes); remainingCount > 0 && len(target.routes) > 0; remainingCount-- {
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
