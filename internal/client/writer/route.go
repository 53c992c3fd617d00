package writer

import (
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// minPollInterval is the least time between two checks for a usable voter that no reply has caused.
const minPollInterval = time.Millisecond

// route is the way to one range: its voters, and the keys that wait until one of them takes
// a request. A waiting key has no timer and sends nothing, and its writes coalesce.
type route struct {
	dispatcher *Dispatcher
	placement  *ring.Range
	voters     []*origin
	// arcs holds the planned arc of each of voters.
	arcs  []ring.Arc
	lanes [laneCount]routeLane
	// resumeTask runs resumeWaitingKeys when time alone may have made a voter usable.
	resumeTask *eventloop.Task
}

type routeLane struct {
	// breakers has one element for each of route.voters.
	breakers [ring.ReplicaCount]circuitBreaker
	waiting  fairQueue
	// pollCount is the number of times in sequence that the first waiting key found no usable voter.
	pollCount int
}

// circuitBreaker limits the requests to a voter that has refused one to a single probe
// for each backoff, however many keys wait. The zero circuitBreaker is closed, and allows all.
type circuitBreaker struct {
	// probeAt is the earliest time of the next probe, or zero.
	probeAt    time.Duration
	probeCount int
}

// choice is a voter for one request. The zero choice means that none is usable.
type choice struct {
	origin  *origin
	breaker *circuitBreaker
	// latency is the result of measureLatency.
	latency time.Duration
}

func (c choice) canSend(requestLane lane) bool {
	return c.origin != nil && !c.origin.isFull(requestLane)
}

// getRoute returns the route of slot in the current ring.
func (d *Dispatcher) getRoute(slot ring.Slot) *route {
	current := d.session.GetRing()
	if current != d.routeRing {
		clear(d.routes)
		for _, target := range d.origins {
			target.routes = nil
		}
		d.routeRing, d.arcs = current, current.GetTargetArcs()
	}
	placement := current.FindRange(slot)
	found := d.routes[placement]
	if found == nil {
		found = &route{dispatcher: d, placement: placement}
		found.resumeTask = eventloop.NewTask(d.loop, found.resumeWaitingKeys)
		for _, id := range placement.Voters {
			voter := d.getOrigin(id)
			voter.routes = append(voter.routes, found)
			found.voters, found.arcs = append(found.voters, voter), append(found.arcs, d.arcs[id])
		}
		d.routes[placement] = found
	}
	return found
}

// chooseOrigin returns a connected voter at which queue has no attempt outstanding and whose
// circuit breaker allows one. The slot, or the views' source, gives their order of preference. It passes over those that have
// refused queue more recently than others, have asked to be avoided, are clearly slower than others, or have a full window.
//
// Only a node that has answered on its connection is chosen, so a write that
// reaches no node fails definitely.
func (r *route) chooseOrigin(queue *keyQueue, requestLane lane, now time.Duration) (best choice) {
	d, preference := r.dispatcher, r.findPreferredVoter(queue)
	// The direction alternates, so that both other voters share a failed node's load.
	step := 1
	if queue.key.slot%2 == 1 && len(r.voters) == ring.ReplicaCount {
		step = ring.ReplicaCount - 1
	}
	// A grouped record that changes its origin can overtake its predecessor, which delays both.
	toleratedLatency := d.latency.typical
	if queue.isGrouped() {
		toleratedLatency = d.latency.getUsualLimit()
	}
	candidates, minPenalty := make([]choice, 0, ring.ReplicaCount), math.MaxInt
	// avoided is the fastest voter that could take the request, had it not asked to be avoided.
	var avoided choice
	for offset := range r.voters {
		index := (preference + offset*step) % len(r.voters)
		candidate := choice{origin: r.voters[index], breaker: &r.lanes[requestLane].breakers[index]}
		id := candidate.origin.id
		if !d.session.IsConnected(id) {
			d.session.Connect(id)
			continue
		}
		penalty := 2 * queue.countRefusals(id)
		if d.session.HasReportedItself(id) {
			penalty++
		}
		if now < candidate.breaker.probeAt || queue.findAttempt(id) >= 0 {
			continue
		}
		candidate.latency = d.measureLatency(candidate.origin, now)
		if penalty == 1 && candidate.canSend(requestLane) && (avoided.origin == nil || candidate.latency < avoided.latency) {
			avoided = candidate
		}
		if penalty > minPenalty {
			continue
		}
		if penalty == 0 && candidate.canSend(requestLane) && !latency.IsClearlySlower(candidate.latency, toleratedLatency) {
			return candidate
		}
		if penalty < minPenalty {
			candidates, minPenalty = candidates[:0], penalty
		}
		candidates = append(candidates, candidate)
	}
	for _, candidate := range candidates {
		isSlow := slices.ContainsFunc(candidates, func(other choice) bool { return latency.IsClearlySlower(candidate.latency, other.latency) })
		if !isSlow && (best.origin == nil || !best.canSend(requestLane) && candidate.canSend(requestLane)) {
			best = candidate
		}
	}
	// A node judges only its own disk, so it may be no slower than the voter for whose window the request would wait.
	if avoided.origin != nil && !best.canSend(requestLane) && !latency.IsClearlySlower(avoided.latency, best.latency) {
		return avoided
	}
	return best
}

// delayProbe opens breaker, or keeps it open, for the next backoff after a request of byteCount.
func (d *Dispatcher) delayProbe(breaker *circuitBreaker, byteCount int, now time.Duration) {
	backoff := d.drawBackoff(breaker.probeCount)
	// The bytes of the probes stay under 20 MB/s.
	breaker.probeAt = now + backoff + time.Duration(byteCount)*50*time.Nanosecond
	breaker.probeCount++
}

func (d *Dispatcher) drawBackoff(failureCount int) time.Duration {
	return eventloop.DrawBackoff(d.loop, time.Millisecond, d.config.MaxRetryDelay, failureCount)
}

// addWaitingKey makes queue advance once it has its turn and a voter takes requests of requestLane.
func (r *route) addWaitingKey(queue *keyQueue, requestLane lane, now time.Duration) {
	waiting := &r.lanes[requestLane].waiting
	if waiting.getFirst() == nil {
		r.resumeTask.RunAt(now + minPollInterval)
	}
	waiting.add(queue)
}

func (r *route) resumeWaitingKeys() {
	for index := range laneCount {
		r.resumeLane(index)
	}
}

// resumeLane sends for the waiting keys of requestLane, until the first finds no voter.
func (r *route) resumeLane(requestLane lane) {
	d, state := r.dispatcher, &r.lanes[requestLane]
	for first := state.waiting.getFirst(); first != nil; first = state.waiting.getFirst() {
		now := d.loop.Now()
		if first.writer.stopCause == nil && !r.chooseOrigin(first, requestLane, now).canSend(requestLane) {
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
func resumeRoutes(target *origin, requestLane lane) {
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
