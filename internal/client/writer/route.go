package writer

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
	dispatcher *Dispatcher
	lanes      [router.LaneCount]routeLane
	// resumeTask runs resumeWaitingKeys when time alone may have made a voter usable.
	resumeTask *eventloop.Task
}

type routeLane struct {
	waiting fairQueue
	// pollCount is the number of times in sequence that the first waiting key found no usable voter.
	pollCount int
}

// getRoute returns the route of slot in the current ring.
func (d *Dispatcher) getRoute(slot ring.Slot) *route {
	current := d.session.GetRing()
	if current != d.routeRing {
		clear(d.routes)
		for _, target := range d.origins {
			target.routes = nil
		}
		d.routeRing = current
	}
	placement := current.FindRange(slot)
	found := d.routes[placement]
	if found == nil {
		found = &route{dispatcher: d}
		found.resumeTask = eventloop.NewTask(d.loop, found.resumeWaitingKeys)
		for _, id := range placement.Voters {
			voter := d.getOrigin(id)
			voter.routes = append(voter.routes, found)
		}
		d.routes[placement] = found
	}
	return found
}

func (q *keyQueue) describeWrite(requestLane router.Lane) router.Write {
	return router.Write{Slot: q.key.slot, Lane: requestLane, IsTransactional: q.isTransactional(), Attempts: q.attempts[:q.attemptCount], Refusers: q.refusers[:]}
}

func (q *keyQueue) chooseOrigin(requestLane router.Lane, now time.Duration) router.Origin {
	write := q.describeWrite(requestLane)
	return q.writer.dispatcher.router.ChooseOrigin(&write, now)
}

func (d *Dispatcher) drawBackoff(failureCount int) time.Duration {
	return eventloop.DrawBackoff(d.loop, time.Millisecond, d.router.GetConfig().MaxRetryDelay, failureCount)
}

// addWaitingKey makes queue advance once it has its turn and a voter takes requests of requestLane.
func (r *route) addWaitingKey(queue *keyQueue, requestLane router.Lane, now time.Duration) {
	waiting := &r.lanes[requestLane].waiting
	if waiting.getFirst() == nil {
		r.resumeTask.RunAt(now + minPollInterval)
	}
	waiting.add(queue)
}

func (r *route) resumeWaitingKeys() {
	for index := range router.LaneCount {
		r.resumeLane(index)
	}
}

// resumeLane sends for the waiting keys of requestLane, until the first finds no voter.
func (r *route) resumeLane(requestLane router.Lane) {
	d, state := r.dispatcher, &r.lanes[requestLane]
	for first := state.waiting.getFirst(); first != nil; first = state.waiting.getFirst() {
		now := d.loop.Now()
		if first.writer.stopCause == nil && !first.chooseOrigin(requestLane, now).HasRoom {
			// A connection, the end of a backoff and the silence of a full voter have no event.
			r.resumeTask.RunAt(now + minPollInterval + d.drawBackoff(state.pollCount)/4)
			state.pollCount++
			return
		}
		state.pollCount = 0
		state.waiting.endTurn()
		first.advance()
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
