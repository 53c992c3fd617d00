package router

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// A range leaves a source that is late with a heartbeat or a barrier at once. See journal/decisions/sources.md.
const (
	// monitorInterval is the longest time between two checks while there are views.
	monitorInterval = 200 * time.Millisecond
	// lateCheckInterval replaces it for a range whose source is late or suspected.
	lateCheckInterval = 25 * time.Millisecond
	// confirmationDelay lets the loop read its connections once more, in case the client was the one that stalled.
	confirmationDelay = 2 * time.Millisecond
	// A false alarm raises a range's minTimeout to falseAlarmFactor times the source's lateness.
	// While the range is reconciled, that halves in each timeoutHalfLife.
	falseAlarmFactor = 4
	timeoutHalfLife  = 3 * time.Second
	maxMinTimeout    = 4 * time.Second
	// backlogRetention is the shortest time between two moves of a slow client's range to the same voter.
	backlogRetention = 30 * time.Second
)

// monitorSources leaves the sources that are overdue, or worse than another voter.
func (r *Router) monitorSources() {
	if r.streams == nil {
		return
	}
	now, isAnyWatched := r.loop.Now(), false
	r.sampleDelays(now)
	for _, current := range r.ranges {
		isAnyWatched = r.checkRange(current, now) || isAnyWatched
	}
	if r.streams.RunMaintenance(now); isAnyWatched {
		r.rebalance(now)
		r.monitorTask.RunAt(now + monitorInterval)
	}
}

// checkDeadlines checks the ranges of the sources that have become overdue since its last run. From then on each has its
// own timer, so that in an overload, when all are late, the deadline or the update of one range costs no check of the others.
func (r *Router) checkDeadlines() {
	now := r.loop.Now()
	r.sampleDelays(now)
	for _, serving := range r.nodes {
		switch dueTime := serving.deadline + r.config.SilenceMargin; {
		case serving.servedCount == 0 || serving.checkedDeadline == serving.deadline:
		case now < dueTime:
			r.deadlineTask.RunAt(dueTime)
		default:
			serving.checkedDeadline = serving.deadline
			for _, current := range serving.ranges {
				if current.source == serving.id {
					r.checkRange(current, now)
				}
			}
		}
	}
	r.rebalance(now)
}

// hasPassed reports whether deadline has passed, and otherwise has the range checked then, if its source is late.
func (t *Range) hasPassed(deadline, now time.Duration) bool {
	if now < deadline {
		t.checkTime = min(t.checkTime, deadline)
	}
	return now >= deadline
}

// getCheckTask returns the task that checks current alone.
func (r *Router) getCheckTask(current *Range) *eventloop.Task {
	if current.checkTask == nil {
		current.checkTask = eventloop.NewTask(r.loop, func() {
			if r.streams != nil && !current.isReplaced {
				now := r.loop.Now()
				r.sampleDelays(now)
				r.checkRange(current, now)
			}
		})
	}
	return current.checkTask
}

// scheduleCheck has current checked at checkTime if its source is late or suspected, and otherwise once that is overdue.
func (r *Router) scheduleCheck(current *Range, checkTime, now time.Duration) {
	switch serving := current.findVoter(current.source); {
	case serving == nil:
	case serving.barrierTime != 0 || now >= serving.deadline+r.config.SilenceMargin || r.session.IsSuspected(serving.id):
		r.getCheckTask(current).RunAt(checkTime)
	default:
		r.deadlineTask.RunAt(serving.deadline + r.config.SilenceMargin)
	}
}

// checkRange reports whether any view watches current.
func (r *Router) checkRange(current *Range, now time.Duration) bool {
	r.stats.RangeChecks++
	isWatched, hasOpenStream := r.streams.ReopenStreams(current)
	switch serving := current.findVoter(current.source); {
	case !isWatched:
		current.source = 0
	case !hasOpenStream || r.session.UsesRelay():
	case serving == nil || serving.isDown && r.chooseSource(current, 0, now).penalty < penaltySuspected:
		r.SelectSource(current)
	default:
		if now-current.minTimeoutTime >= timeoutHalfLife && r.streams.IsFollowing(current) {
			current.minTimeout, current.minTimeoutTime = current.minTimeout/2, now
		}
		current.checkTime = now + lateCheckInterval
		if r.isDeliveringLoad(current, now) {
			r.leaveQueuedSource(current, serving, now)
		} else if !r.checkHeartbeat(current, serving, now) {
			r.checkBarrier(current, serving, now)
		}
		r.scheduleCheck(current, current.checkTime, now)
	}
	return isWatched
}

// checkHeartbeat moves current away from serving, and reports that, once its next batch is clearly later than the delay of the next voter.
func (r *Router) checkHeartbeat(current *Range, serving *voter, now time.Duration) (hasMoved bool) {
	confirmationTime := current.confirmationTime
	current.confirmationTime = 0
	deadline := serving.deadline
	if !r.session.IsSuspected(serving.id) {
		// Without a neighbor's hint, the node may only have been late to send.
		deadline += r.config.SilenceMargin
	}
	if !current.hasPassed(deadline, now) || r.isReceiving(current, serving, now) {
		return false
	}
	next := r.chooseSource(current, serving.id, now)
	if next.voter == nil || !current.hasPassed(serving.deadline+current.minTimeout, now) {
		return false
	}
	// Both run, so that the probe overlaps the timeout.
	isDue := r.isMoveDue(current, next.node, serving.deadline, deadline-serving.deadline+r.getTimeout(next.voter, now), now)
	if r.mayShareDelay(current, serving, next.node, now) || !isDue {
		return false
	}
	if current.confirmationTime = confirmationTime; confirmationTime == 0 {
		current.confirmationTime = now + confirmationDelay
		r.session.Probe(serving.id)
	}
	if !current.hasPassed(max(current.confirmationTime, next.retryAt), now) {
		return false
	}
	r.RecordReadFailure(current, serving.id)
	serving.wasLeftOverdue, serving.isOverdue = true, true
	r.stats.Timeouts++
	r.backOffIfFutile(current, serving.deadline, now)
	r.MoveRange(current, next.id)
	return true
}

// mayShareDelay reports whether the client's own link may be why serving is late, and then has current checked again. That is ruled out by a node's
// report, or by a probe of next that was clearly faster. isMoveDue probes for all but the small ranges at nodes with few clients.
func (r *Router) mayShareDelay(current *Range, serving *voter, next *node, now time.Duration) bool {
	if r.session.IsReported(serving.id) || r.isLarge(current) || r.session.GetPassTime(next.id) > 0 {
		return false
	}
	r.session.Connect(next.id)
	roundTrip, isAnswered := r.session.MeasureRoundTrip(next.id, serving.deadline)
	if !isAnswered {
		return !current.hasPassed(r.getProbeCheckTime(roundTrip, now), now)
	}
	return !current.hasPassed(serving.deadline+latency.GetClearlySlower(roundTrip), now)
}

// backOffIfFutile precedes a move away from a source that is late since deadline. The last move has not helped if it has not reconciled, or if it
// was a large and recent one. The clients of a source all move together, so the backoff of a large range is random: the first to move then slow the probes of the rest.
func (r *Router) backOffIfFutile(current *Range, deadline, now time.Duration) {
	isLarge := r.isLarge(current)
	if !r.streams.IsFollowing(current) || isLarge && now-current.moveTime < maxMinTimeout+current.minTimeout {
		if current.raiseTimeout(deadline, now); isLarge {
			current.minTimeout = eventloop.DrawDuration(r.loop, current.minTimeout, 2*current.minTimeout)
		}
	}
}

// isReceiving reports whether the overdue batch of serving is probably a large one that is still arriving. That is
// assumed only in a range that has lately had a backlog, since it delays a failover, and for up to maxMinTimeout.
func (r *Router) isReceiving(current *Range, serving *voter, now time.Duration) bool {
	hadBacklog := func(other *voter) bool { return other.backlogTime != 0 && now-other.backlogTime < backlogRetention }
	return now-serving.deadline < maxMinTimeout && slices.ContainsFunc(current.voters, hadBacklog) &&
		!current.hasPassed(r.session.GetProgress(serving.id).ReceivedAt+monitorInterval, now)
}

// raiseTimeout follows a move that gained nothing, away from a source that was late since deadline. For example, a batch that came 50 ms late makes the range wait 200 ms for the next ones.
func (t *Range) raiseTimeout(deadline, now time.Duration) {
	t.minTimeout, t.minTimeoutTime = min(max(t.minTimeout, falseAlarmFactor*(now-deadline)), maxMinTimeout), now
}

// checkBarrier asks the other voters for a barrier while serving is late with one, or with a batch. It is left only for
// a voter that is clearly faster, since in an overloaded range all are late, and a move would only restart the reconcile.
// If the range is large or has yet to reconcile, serving is late only since the last move, and the range waits for its minTimeout.
func (r *Router) checkBarrier(current *Range, serving *voter, now time.Duration) {
	var startTime, minTimeout time.Duration
	getDueTime := func() time.Duration {
		return max(min(cmp.Or(serving.barrierTime, math.MaxInt64), serving.deadline+r.config.SilenceMargin), startTime)
	}
	if !current.hasPassed(getDueTime(), now) {
		return
	}
	if !r.streams.IsFollowing(current) || r.isLarge(current) {
		startTime, minTimeout = current.moveTime, current.minTimeout
	}
	for _, next := range current.readOrder {
		if next == serving || r.hasFailed(next, now) || serving.hasBacklog && r.hadBacklog(current, next, now) {
			continue
		}
		if timeout := max(r.getTimeout(next, now), minTimeout); r.isMoveDue(current, next.node, getDueTime(), timeout, now) {
			r.moveAfterProbe(current, next, func(lag, probeTime time.Duration) bool {
				now := r.loop.Now()
				// A stream's lag peaks at up to two barriers: beside a probe of 240 ms, a healthy
				// source reaches 480 ms. The allowance for that is bounded, to keep the lag under 1 s.
				isBetter := latency.IsClearlySlower(min(lag, now-startTime), probeTime+min(probeTime, r.config.StaleAfter/2)) ||
					r.session.HasReportedItself(serving.id) && !latency.IsClearlySlower(probeTime, r.config.StaleAfter)
				isNeeded := isBetter && now-timeout >= getDueTime()
				if isNeeded {
					r.backOffIfFutile(current, getDueTime(), now)
				}
				return isNeeded
			})
		}
	}
}

// hadBacklog reports whether subject has lately had a backlog for current. If its source has one too, the client is what is slow.
func (r *Router) hadBacklog(current *Range, subject *voter, now time.Duration) bool {
	return subject.backlogTime != 0 && (now-subject.backlogTime < backlogRetention || !r.streams.IsSettled(current))
}

// probeSuspect asks a source that has become suspected for a barrier in each of its ranges. A suspicion moves no
// view by itself: most are false, and every client gets the same one.
func (r *Router) probeSuspect(suspect *node) {
	for _, current := range suspect.ranges {
		if serving := current.findVoter(suspect.id); r.streams != nil && current.source == suspect.id && !serving.isProbed {
			serving.barrierTime = cmp.Or(serving.barrierTime, r.loop.Now())
			r.stats.Probes++
			r.probeVoter(current, serving, func(*wire.ReadReply) { serving.barrierTime = 0 })
		}
	}
}

// moveAfterProbe makes next the source of current, if it answers a read after a recent barrier while the range
// has the same source, and isStillNeeded holds then, for the lag of current and the time that the read took.
// An overloaded voter takes only a range whose source is failing: each move costs it milliseconds, which would cause further moves.
func (r *Router) moveAfterProbe(current *Range, next *voter, isStillNeeded func(lag, probeTime time.Duration) bool) {
	previous, startTime := current.source, r.loop.Now()
	r.probeVoter(current, next, func(reply *wire.ReadReply) {
		now := r.loop.Now()
		if reply.IsStale || current.source != previous || !current.HasVoter(next.id) || r.isDeliveringLoad(current, now) {
			return
		}
		lag := now - r.streams.GetWatermark(current)
		isMoveAllowed := !reply.IsOverloaded || lag > r.config.StaleAfter || r.session.HasReportedItself(previous)
		if isMoveAllowed && isStillNeeded(lag, now-startTime) {
			r.MoveRange(current, next.id)
		}
	})
}

// probeVoter does nothing while an earlier probe of probed is outstanding.
func (r *Router) probeVoter(current *Range, probed *voter, onReply func(*wire.ReadReply)) {
	if !probed.isProbed && r.takeProbeTurn(probed.node) {
		probed.isProbed = true
		r.streams.ProbeVoter(current, probed.id, func(reply *wire.ReadReply) {
			if probed.isProbed = false; reply != nil {
				onReply(reply)
			}
		})
	}
}
