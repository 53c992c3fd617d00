package replica

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// tickRate is the resolution of a replica's timeouts.
type tickRate uint8

const (
	// tickIdle ticks at IdlePullInterval.
	tickIdle tickRate = iota
	// tickActive ticks at TickInterval, until ticker.activeUntil.
	tickActive
	// tickStopped is the rate of a closed replica.
	tickStopped
)

// ticker is the one timer that runs all timeouts of a replica.
type ticker struct {
	timer                 eventloop.Timer
	rate                  tickRate
	activeUntil, lastTick time.Duration
	// lastHead is the end of the log at the last tick.
	lastHead     record.Position
	nextDiskHint time.Duration
	speed        speedMeter
	// isOverloaded and hasStandingQueue are the results of IsOverloaded and speed.hasStandingQueue at the last tick.
	isOverloaded, hasStandingQueue bool
}

func (r *Replica) getTickInterval() time.Duration {
	if r.ticker.rate == tickActive {
		return r.config.TickInterval
	}
	return r.config.IdlePullInterval
}

func (r *Replica) startTicker() {
	r.ticker.lastTick, r.ticker.timer = r.node.Loop.Now(), r.node.Loop.After(r.getTickInterval(), r.handleTick)
}

func (r *Replica) stopTicker() {
	r.ticker.timer.Stop()
	r.ticker.rate = tickStopped
}

// markActive switches to tickActive.
func (r *Replica) markActive() {
	t := &r.ticker
	t.activeUntil = r.node.Loop.GetTimeUpperBound() + 2*r.config.IdlePullInterval
	if t.rate == tickIdle {
		t.timer.Stop()
		t.rate = tickActive
		r.startTicker()
		r.engine.HandleActivity(r.node.Loop.Now())
	}
}

func (r *Replica) handleTick() {
	t, node, now := &r.ticker, &r.node, r.node.Loop.Now()
	lateness := max(0, now-t.lastTick-r.getTickInterval())
	if head := node.Store.GetHead(); head != t.lastHead {
		t.lastHead, t.activeUntil = head, now+2*r.config.IdlePullInterval
	}
	t.speed.addTick(now, lateness, r.getIdleLatency(), t.lastHead.Entry, r.voter.GetSaveLatency())
	r.observeStall(now, lateness)
	t.rate = tickIdle
	pullInterval := r.config.IdlePullInterval
	if now < t.activeUntil {
		t.rate, pullInterval = tickActive, r.config.ActivePullInterval
	}
	r.startTicker()
	wasPaused := node.Disk.HandleTick(now, lateness)
	if node.Ring == nil {
		return
	}

	node.Peers.CheckPeers(now, lateness, node.Disk.GetVoteTime(now))
	if slices.ContainsFunc(node.Ranges, (*role.Range).CanVote) {
		node.Peers.ReportSuspects(now, r.config.Host.HandleSuspicion)
	}
	r.checkDisk(now)
	r.reportOverload()
	r.announceSpace()
	r.checkVerification()
	r.requestRelays(now)
	r.engine.HandleTick(now, pullInterval)
	r.admission.IsThrottled = r.engine.CheckPullBacklog(now)
	for _, state := range node.Ranges {
		state.Barriers.CompleteBarriers()
	}
	r.voter.HandleTick(now, wasPaused)
}

// reportOverload tells the controller of an overload or a standing queue at once, since it may be about to demote a neighbor.
func (r *Replica) reportOverload() {
	t := &r.ticker
	wasOverloaded, hadStandingQueue := t.isOverloaded, t.hasStandingQueue
	t.isOverloaded, t.hasStandingQueue = r.IsOverloaded(), t.speed.hasStandingQueue()
	if t.isOverloaded && !wasOverloaded || t.hasStandingQueue && !hadStandingQueue {
		r.config.Host.HandleProgress()
	}
}

// checkDisk reports this node to its clients while a sync is overdue. Such a node soon
// takes no more values, and would look healthy to its views until they were stale.
func (r *Replica) checkDisk(now time.Duration) {
	if now >= r.ticker.nextDiskHint && r.node.Disk.IsOverdue(now, r.voter.GetNeighborSyncTime()) {
		r.ticker.nextDiskHint = now + r.config.IdlePullInterval
		r.config.Host.HandleSuspicion(r.node.ID)
	}
}
