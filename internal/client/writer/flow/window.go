package flow

import (
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxInitialWindow applies until a node's first reply, unless its idle window is lower.
	maxInitialWindow = 256 << 10
	// windowLifetime is how long an unused window lasts. Thousands of clients that were busy in turn must not start again at once.
	windowLifetime = time.Second
)

func (o *origin) getPauseEnd(requestLane router.Lane) *time.Duration {
	if requestLane == router.LaneLargeValue {
		return &o.largePauseEnd
	}
	return &o.smallPauseEnd
}

func (o *origin) isPaused(requestLane router.Lane) bool { return *o.getPauseEnd(requestLane) != 0 }

func (t *Table) setWindow(target *origin, requestLane router.Lane, window int, now time.Duration) {
	target.windows[requestLane], target.windowEnds[requestLane] = min(window, t.config.MaxWindow), now+windowLifetime
}

// restartIdleWindow precedes each attempt.
func (t *Table) restartIdleWindow(target *origin, requestLane router.Lane, now time.Duration) {
	if now < target.windowEnds[requestLane] || target.outstandingCosts[requestLane] > 0 {
		return
	}
	if idleWindow := t.session.GetIdleWindow(target.id); idleWindow > 0 {
		target.windows[requestLane] = min(target.windows[requestLane], idleWindow)
	}
}

// getMaxCost returns router.Outstanding.MaxCost. A large value must fit in the window, since a refusal would waste its transfer.
func (t *Table) getMaxCost(target *origin, requestLane router.Lane) int {
	if requestLane != router.LaneLargeValue {
		return math.MaxInt
	}
	idleWindow := t.session.GetIdleWindow(target.id)
	switch {
	case idleWindow == 0:
		return math.MaxInt
	case t.loop.Now() >= target.windowEnds[requestLane]:
		return idleWindow
	case target.windows[requestLane] == t.config.MaxWindow:
		return math.MaxInt
	default:
		return max(idleWindow, target.windows[requestLane])
	}
}

// RequestWindow asks node id, which may be zero, for room for a value of valueBytes in slot, if only that keeps the value from being sent.
func (t *Table) RequestWindow(id ring.NodeID, slot ring.Slot, valueBytes int) {
	if id == 0 || router.ChooseLane(valueBytes) != router.LaneLargeValue {
		return
	}
	target, cost := t.getOrigin(id), wire.GetRequestCost(valueBytes)
	if target.isRequestingWindow || cost <= max(target.outstandingCosts[router.LaneLargeValue], t.getMaxCost(target, router.LaneLargeValue)) {
		return
	}
	// A wire.WindowRequest would overtake the values of the last grant, and cancel their reservation.
	if oldest := target.largeRequests.GetFirst(); oldest != nil && oldest.SentAt <= target.largeGrantAt {
		return
	}
	target.isRequestingWindow, target.requestingRoute = true, t.getRoute(slot)
	t.SendRequest(id, func(requestID uint64) wire.Message {
		return &wire.WindowRequest{RequestID: requestID, Cost: cost, IsLarge: true}
	}, func(wire.Message) { target.isRequestingWindow = false })
}

// HandleGrant pauses the client at node id, or sends the keys that have waited for its turn there. It returns a turn that no key uses.
func (t *Table) HandleGrant(id ring.NodeID, grant *wire.WindowGrant) {
	target, now := t.getOrigin(id), t.loop.Now()
	// Keys with a value go first, since some have completed phase 1.
	lanes := []router.Lane{router.LaneSmallValue, router.LaneNoValue}
	if grant.IsLarge {
		lanes = []router.Lane{router.LaneLargeValue}
	}
	if grant.Window <= 0 {
		*target.getPauseEnd(lanes[0]) = now + max(grant.PauseTimeout, minPollInterval)
		t.HandleReply(id, grant.RequestID, grant)
		t.endOverduePauses(target)
		// The keys that waited for this node choose another.
		redirectWaitingKeys(target)
		return
	}
	*target.getPauseEnd(lanes[0]) = 0
	if grant.IsLarge {
		target.largeGrantAt = math.MaxInt64 // The values that this grant sends must not cause a wire.WindowRequest.
	}
	isUsed := false
	for _, requestLane := range lanes {
		t.setWindow(target, requestLane, grant.Window, now)
	}
	t.HandleReply(id, grant.RequestID, grant)
	for _, requestLane := range lanes {
		previousCost := target.outstandingCosts[requestLane]
		if grant.IsLarge && target.requestingRoute != nil {
			target.requestingRoute.resumeLane(requestLane)
		}
		resumeRoutes(target, requestLane)
		isUsed = isUsed || target.outstandingCosts[requestLane] > previousCost
	}
	if grant.IsLarge {
		target.largeGrantAt = t.loop.Now()
	}
	if !isUsed {
		for _, requestLane := range lanes {
			target.windowEnds[requestLane] = 0
		}
		t.session.Send(id, &wire.WindowRequest{IsLarge: grant.IsLarge})
	}
}

// endOverduePauses ends the pauses of target that have timed out, and runs again when the next does.
func (t *Table) endOverduePauses(target *origin) {
	if target.pauseTask == nil {
		target.pauseTask = eventloop.NewTask(t.loop, func() { t.endOverduePauses(target) })
	}
	for _, pauseEnd := range []*time.Duration{&target.smallPauseEnd, &target.largePauseEnd} {
		if *pauseEnd > t.loop.Now() {
			target.pauseTask.RunAt(*pauseEnd)
		} else if *pauseEnd != 0 {
			*pauseEnd = 0
			redirectWaitingKeys(target)
		}
	}
}
