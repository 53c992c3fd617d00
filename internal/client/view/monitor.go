package view

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// A range leaves its source for a voter whose measured delay is clearly lower. An overdue heartbeat or barrier is a
// delay too, and moves it at once. Other moves are optional, and a client makes one at a time. See journal/decisions/sources.md.
const (
	// monitorInterval is the longest time between two checks while there are views.
	monitorInterval = 200 * time.Millisecond
	// confirmationDelay lets the loop read its connections once more, in case the client was the one that stalled.
	confirmationDelay = 2 * time.Millisecond
	// A false alarm raises a range's minTimeout to falseAlarmFactor times the source's lateness.
	// While the range is reconciled, that halves in each timeoutHalfLife.
	falseAlarmFactor = 4
	timeoutHalfLife  = 3 * time.Second
	maxMinTimeout    = 4 * time.Second
	// backlogRetention is the shortest time between two moves of a slow client's range to the same voter.
	backlogRetention = 30 * time.Second
	// A voter that the client prefers gets its range back at returnPercent of the source's delay, plus returnMargin.
	returnPercent, returnMargin = 120, 500 * time.Microsecond
)

// monitorSources leaves the sources that are overdue, or worse than another voter.
func (r *Reader) monitorSources() {
	now, hasStreams := r.loop.Now(), false
	r.sampleDelays(now)
	r.delaySum = delaySum{}
	for index, current := range r.routes {
		if r.checkRoute(current, index, now) {
			hasStreams = true
		}
	}
	for _, v := range r.views {
		v.expireTombstones(now)
	}
	if hasStreams {
		r.rebalance(now)
		r.monitorTask.RunAt(now + monitorInterval)
	}
}

// checkDeadlines skips the routes of punctual sources. In a large ring, some deadline is always near.
func (r *Reader) checkDeadlines() {
	now := r.loop.Now()
	r.sampleDelays(now)
	r.delaySum = delaySum{}
	for _, current := range r.sources {
		if len(current.partitions) > 0 && (current.isSuspected || r.hasPassed(current.deadline+r.config.SilenceMargin, now)) {
			current.isSuspected = false
			for _, p := range slices.Clone(current.partitions) {
				r.checkRoute(p.route, r.findRouteIndex(p.route.span.First), now)
			}
		}
	}
	r.rebalance(now)
}

// checkRoute reports whether any view watches current.
func (r *Reader) checkRoute(current *route, index int, now time.Duration) (isWatched bool) {
	var streaming *source
	for _, v := range r.views {
		switch p := v.partitions[index]; {
		case p.source != nil:
			// The stream of an emptied partition stays open for a moment, and keeps the range's source.
			isWatched, streaming = true, p.source
		case !p.isEmpty():
			isWatched = true
			v.sendTask.Defer()
		}
	}
	if !isWatched {
		current.source = 0
		return false
	}
	switch serving := current.findVoter(current.source); {
	case streaming == nil || r.session.UsesRelay():
	case serving == nil || serving.isDown && r.hasHealthyVoter(current, now):
		r.selectSource(current)
	default:
		if now-current.minTimeoutTime >= timeoutHalfLife && r.isFollowing(current) {
			current.minTimeout, current.minTimeoutTime = current.minTimeout/2, now
		}
		streaming.isSuspected = streaming.isSuspected || serving.barrierTime != 0 || r.session.IsSuspected(serving.id)
		if !r.leaveSlowSource(current, streaming, now) && !r.isDeliveringLoad(current, now) && !r.checkHeartbeat(current, serving, streaming, now) {
			r.checkBarrier(current, serving, streaming, now)
		}
	}
	return true
}

func (r *Reader) hasHealthyVoter(target *route, now time.Duration) bool {
	id, _ := r.selectVoter(target, nil)
	return r.computePenalty(target.findVoter(id), now) == 0
}

// hasPassed reports whether deadline has passed, and otherwise has checkDeadlines run then.
func (r *Reader) hasPassed(deadline, now time.Duration) bool {
	if now < deadline {
		r.deadlineTask.RunAt(deadline)
	}
	return now >= deadline
}

// checkHeartbeat moves current away from serving, and reports that, once its next batch is clearly later than the delay of the next voter.
func (r *Reader) checkHeartbeat(current *route, serving *voter, streaming *source, now time.Duration) (hasMoved bool) {
	confirmationTime := current.confirmationTime
	current.confirmationTime = 0
	deadline := streaming.deadline
	if !r.session.IsSuspected(serving.id) {
		// Without a neighbor's hint, the node may only have been late to send.
		deadline += r.config.SilenceMargin
	}
	if !r.hasPassed(deadline, now) || r.isReceiving(current, streaming, now) {
		return false
	}
	next, readyTime := r.selectVoter(current, func(id ring.NodeID) bool { return id == serving.id })
	if !r.hasPassed(max(deadline+r.getTimeout(streaming, next, now), streaming.deadline+current.minTimeout), now) {
		return false
	}
	if current.confirmationTime = confirmationTime; confirmationTime == 0 {
		current.confirmationTime = now + confirmationDelay
		r.session.Probe(serving.id)
	}
	if !r.hasPassed(max(current.confirmationTime, readyTime), now) {
		return false
	}
	r.markFailed(current, serving.id)
	serving.isOverdue, streaming.isOverdue = true, true
	r.stats.Timeouts++
	if !r.isFollowing(current) {
		current.raiseTimeout(falseAlarmFactor*(now-streaming.deadline), now)
	}
	r.moveRoute(current, next)
	return true
}

// isReceiving reports whether the overdue batch of streaming is probably a large one that is still arriving. That is
// assumed only in a range that has lately had a backlog, since it delays a failover, and for up to maxMinTimeout.
func (r *Reader) isReceiving(current *route, streaming *source, now time.Duration) bool {
	hadBacklog := func(other *voter) bool { return other.backlogTime != 0 && now-other.backlogTime < backlogRetention }
	if now-streaming.deadline >= maxMinTimeout || !slices.ContainsFunc(current.voters, hadBacklog) {
		return false
	}
	return !r.hasPassed(r.session.GetProgress(streaming.id).ReceivedAt+monitorInterval, now)
}

// raiseTimeout follows a move that gained nothing, and that timeout would have avoided.
func (t *route) raiseTimeout(timeout, now time.Duration) {
	t.minTimeout, t.minTimeoutTime = min(max(t.minTimeout, timeout), maxMinTimeout), now
}

// checkBarrier asks the other voters for a barrier while serving is late with one, or with a batch. It is left only for
// a voter that is clearly faster, since in an overloaded range all are late, and a move would only restart the reconcile.
func (r *Reader) checkBarrier(current *route, serving *voter, streaming *source, now time.Duration) {
	getDueTime := func() time.Duration {
		return min(cmp.Or(serving.barrierTime, math.MaxInt64), streaming.deadline+r.config.SilenceMargin)
	}
	if !r.hasPassed(getDueTime(), now) {
		return
	}
	for _, candidate := range current.voters {
		if candidate == serving || r.computePenalty(candidate, now) >= penaltyFailed {
			continue
		}
		if serving.hasBacklog && r.hadBacklog(current, candidate, now) {
			continue
		}
		timeout := r.getTimeout(streaming, candidate.id, now)
		if !r.hasPassed(getDueTime()+timeout, now) {
			continue
		}
		r.moveAfterProbe(current, candidate, func(lag, probeTime time.Duration) bool {
			isBetter := latency.IsClearlySlower(lag, probeTime) ||
				r.session.HasReportedItself(serving.id) && !latency.IsClearlySlower(probeTime, r.config.StaleAfter)
			return isBetter && current.source == serving.id && r.loop.Now()-timeout >= getDueTime()
		})
	}
}

// hadBacklog reports whether candidate has lately had a backlog for current. If its source has one too, the client is what is slow.
func (r *Reader) hadBacklog(current *route, candidate *voter, now time.Duration) bool {
	return candidate.backlogTime != 0 && (now-candidate.backlogTime < backlogRetention || !r.isSettled(current))
}

// returnToSource follows a batch on an outgoing stream from sender. If that was
// left for its silence, it has answered sooner than the new source could take over.
func (r *Reader) returnToSource(target *route, sender *source) {
	if previous := target.findVoter(sender.id); previous != nil && previous.isOverdue {
		now := r.loop.Now()
		target.raiseTimeout(falseAlarmFactor*(now-sender.deadline), now)
		r.moveRoute(target, sender.id)
	}
}

// recordFalseAlarms follows a recent update on a closed stream from sender. A range that left sender for its
// silence, and has not reconciled since, cannot return to that stream, but sender is no worse than its other voters.
func (r *Reader) recordFalseAlarms(sender *source, now time.Duration) {
	sender.isOverdue = false
	for _, current := range r.routes {
		if previous := current.findVoter(sender.id); previous != nil && previous.isOverdue && !r.isFollowing(current) {
			previous.failureTime = 0
			current.raiseTimeout(falseAlarmFactor*(now-sender.deadline), now)
		}
	}
}

// probeSuspect asks a source that has become suspected for a barrier in each of its ranges. A suspicion moves no
// view by itself: most are false, and every client gets the same one.
func (r *Reader) probeSuspect(id ring.NodeID) {
	for _, current := range r.routes {
		suspect := current.findVoter(id)
		if current.source != id || suspect == nil || suspect.isProbed {
			continue
		}
		suspect.barrierTime, suspect.isProbed = cmp.Or(suspect.barrierTime, r.loop.Now()), true
		r.stats.Probes++
		r.startCall(&call{
			route: current, onlyNode: id, onError: func(error) { suspect.isProbed = false }, onRestart: func() { suspect.isProbed = false },
			onReply: func(*wire.ReadReply, time.Duration) { suspect.isProbed, suspect.barrierTime = false, 0 },
		})
	}
}

// moveAfterProbe makes candidate the source of current, if it answers a read after a
// recent barrier and isStillNeeded holds then, for the lag of current and the time that the read took.
func (r *Reader) moveAfterProbe(current *route, candidate *voter, isStillNeeded func(lag, probeTime time.Duration) bool) {
	if candidate.isProbed {
		return
	}
	candidate.isProbed = true
	start := r.loop.Now()
	r.startCall(&call{route: current, onlyNode: candidate.id,
		onError:   func(error) { candidate.isProbed = false },
		onRestart: func() { candidate.isProbed = false },
		onReply: func(reply *wire.ReadReply, _ time.Duration) {
			candidate.isProbed = false
			if now := r.loop.Now(); !reply.IsStale && current.source != candidate.id && current.findVoter(candidate.id) != nil &&
				!r.isDeliveringLoad(current, now) && isStillNeeded(now-r.getWatermark(current), now-start) {
				r.moveRoute(current, candidate.id)
			}
		},
	})
}

// findBetterVoter returns a voter to which current should move although its source answers, or nil.
// isReturn says that the voter is only preferred.
func (r *Reader) findBetterVoter(current *route, now time.Duration) (better *voter, isReturn bool) {
	servingDelay := r.getDelay(current.source, now)
	id, _ := r.selectVoter(current, func(id ring.NodeID) bool { return id == current.source })
	switch next, preferred := current.findVoter(id), current.voters[0]; {
	case next == nil || r.computePenalty(next, now) > 0:
	case r.hadBacklog(current, next, now) && r.hadBacklog(current, current.findVoter(current.source), now) && !r.session.HasReportedItself(current.source):
	case r.session.HasReportedItself(current.source) || latency.IsClearlySlower(servingDelay, r.getDelay(id, now)):
		return next, false
	case next == preferred && current.minTimeout < r.config.SilenceMargin && r.getDelay(id, now) <= servingDelay*returnPercent/100+returnMargin:
		return next, true
	}
	return nil, false
}

// rebalance makes at most one optional move. It adds no reconcile to one that is unfinished in that range, and restarts no listing.
func (r *Reader) rebalance(now time.Duration) {
	if now < r.rebalanceTime {
		return
	}
	r.rebalanceTime = now + time.Duration(r.loop.Random().Int64N(int64(2*r.config.RebalanceInterval)))
	var moved *route
	var target *voter
	firstIndex := r.loop.Random().IntN(len(r.routes))
	for offset := range r.routes {
		current := r.routes[(firstIndex+offset)%len(r.routes)]
		if current.findVoter(current.source) == nil || !r.isSettled(current) {
			continue
		}
		if better, isReturn := r.findBetterVoter(current, now); better != nil {
			if moved, target = current, better; !isReturn {
				break
			}
		}
	}
	if moved != nil {
		previous := moved.source
		r.moveAfterProbe(moved, target, func(lag, probeTime time.Duration) bool {
			return moved.source == previous && r.isSettled(moved) && (probeTime < lag || r.session.HasReportedItself(previous))
		})
	}
}

// getWatermark returns the oldest watermark of the views of target, or zero if one has yet to get its first.
func (r *Reader) getWatermark(target *route) time.Duration {
	index, oldest := r.findRouteIndex(target.span.First), int64(noWatermark)
	for _, v := range r.views {
		oldest = min(oldest, v.partitions[index].getWatermark())
	}
	if oldest == noWatermark {
		return 0
	}
	return time.Duration(oldest)
}

// isFollowing reports whether every stream of target has reconciled.
func (r *Reader) isFollowing(target *route) bool {
	index := r.findRouteIndex(target.span.First)
	for _, v := range r.views {
		if p := v.partitions[index]; !p.isEmpty() && p.phase != phaseFollowing {
			return false
		}
	}
	return true
}

// isSettled reports whether every stream of target has reconciled, with the loads that this took, and has listed its prefixes.
func (r *Reader) isSettled(target *route) bool {
	index := r.findRouteIndex(target.span.First)
	return !slices.ContainsFunc(r.views, func(v *View) bool {
		p := v.partitions[index]
		return !p.isEmpty() && (len(p.listings) > 0 || !p.hasCompletedVerifications(p.lastBlockingID))
	})
}
