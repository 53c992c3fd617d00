package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// monitorInterval is the longest time between two checks while there are views.
	monitorInterval = 200 * time.Millisecond
	// silenceConfirmationDelay lets the loop read its connections once more, in case
	// the client was the one that stalled.
	silenceConfirmationDelay = 2 * time.Millisecond
	// minMarginHalfLife is the least time for which a widened silence margin holds.
	minMarginHalfLife = time.Second
	// A suspected source is kept until its watermark is hintToleranceFactor times
	// as old as is typical, or maxHintTolerance old.
	hintToleranceFactor = 4
	maxHintTolerance    = 600 * time.Millisecond
	// It must also complete a barrier within that tolerance, divided by barrierTestsPerTolerance.
	barrierTestsPerTolerance = 10
	// After a move, a source that answers is kept for holdTimeFactor times the widening of the silence margin.
	holdTimeFactor = 4
	maxHoldTime    = 4 * time.Second
)

// monitorSources leaves the sources that are silent, or worse than another voter.
func (r *Reader) monitorSources() {
	now := r.loop.Now()
	if now-r.marginTime > max(minMarginHalfLife, 8*r.silenceMargin) {
		r.silenceMargin, r.marginTime = max(r.silenceMargin/2, r.config.SilenceMargin), now
	}
	for _, candidate := range r.sources {
		r.checkSilence(candidate, now)
	}
	hasStreams := false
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

func (r *Reader) checkSilence(candidate *source, now time.Duration) {
	switch limit := max(candidate.deadline+r.silenceMargin, candidate.confirmationTime); {
	case len(candidate.partitions) == 0:
	case now < limit:
		r.monitorTask.RunAt(limit)
	case candidate.confirmationTime == 0:
		candidate.confirmationTime = now + silenceConfirmationDelay
		r.monitorTask.RunAt(candidate.confirmationTime)
	default:
		candidate.wasSilent = true
		r.session.Probe(candidate.id)
		if slices.ContainsFunc(candidate.partitions, (*partition).isReconciling) {
			r.widenSilenceMargin(now)
		}
		r.leaveSource(candidate)
	}
}

// widenSilenceMargin follows evidence that moves do not help, as on a congested network.
// The margin scales every timeout after which a view leaves a source.
func (r *Reader) widenSilenceMargin(now time.Duration) {
	if now-r.marginTime >= r.silenceMargin {
		r.silenceMargin, r.marginTime = min(2*r.silenceMargin, maxSilenceMargin), now
	}
}

// checkRoute reports whether any view watches current.
func (r *Reader) checkRoute(current *route, index int, now time.Duration) (isWatched bool) {
	for _, v := range r.views {
		if p := v.partitions[index]; !p.isEmpty() {
			isWatched = true
			if p.source == nil {
				v.sendTask.Defer()
			}
		}
	}
	if !isWatched {
		current.source = 0
		return false
	}
	serving := current.findVoter(current.source)
	switch {
	case serving != nil && !serving.isDown && r.isMoveTooRecent(current, now):
	case r.hasStaleSource(current, now):
		// In an overloaded range every voter is stale, and a move would only restart the reconcile.
		for _, candidate := range current.voters {
			if candidate != serving && r.computePenalty(candidate, now) < penaltyFailed {
				r.moveAfterProbe(current, candidate, func() bool { return r.hasStaleSource(current, r.loop.Now()) })
			}
		}
	case serving == nil || r.isWorthLeaving(current, serving, now):
		id, readyTime := r.selectVoter(current, nil)
		if id != current.source && readyTime <= now &&
			(serving == nil || r.computePenalty(current.findVoter(id), now) < penaltyFailed) {
			if serving != nil && slices.ContainsFunc(r.views, func(v *View) bool { return v.partitions[index].isReconciling() }) {
				r.widenSilenceMargin(now)
			}
			r.moveRoute(current, id)
		}
	}
	return true
}

// isMoveTooRecent reports whether current keeps a source that still answers, however stale or suspected.
// That holds only while the silence margin is widened, when the next source is likely to be no better.
func (r *Reader) isMoveTooRecent(current *route, now time.Duration) bool {
	holdTime := min(holdTimeFactor*(r.silenceMargin-r.config.SilenceMargin), maxHoldTime)
	return current.moveTime != 0 && now-current.moveTime < holdTime
}

// hasStaleSource reports whether the source of current answers, but with a high lag.
func (r *Reader) hasStaleSource(current *route, now time.Duration) bool {
	serving := current.findVoter(current.source)
	return serving != nil && r.computePenalty(serving, now)&^penaltySuspected == penaltyStale
}

// moveAfterProbe makes candidate the source of current, if it answers a read after a
// recent barrier and isStillNeeded holds then.
func (r *Reader) moveAfterProbe(current *route, candidate *voter, isStillNeeded func() bool) {
	if candidate.isProbed {
		return
	}
	candidate.isProbed = true
	r.startCall(&call{route: current, onlyNode: candidate.id,
		onError:   func(error) { candidate.isProbed = false },
		onRestart: func() { candidate.isProbed = false },
		onReply: func(reply *wire.ReadReply, _ time.Duration) {
			candidate.isProbed = false
			if !reply.IsStale && current.source != candidate.id && current.findVoter(candidate.id) != nil && isStillNeeded() && !r.isMoveTooRecent(current, r.loop.Now()) {
				r.moveRoute(current, candidate.id)
			}
		},
	})
}

// isReconciling reports whether a stream has yet to vouch for the keys of its view.
func (r *Reader) isReconciling() bool {
	return slices.ContainsFunc(r.sources, func(serving *source) bool {
		return slices.ContainsFunc(serving.partitions, func(p *partition) bool { return !p.isVerified() })
	})
}

// isWorthLeaving reports whether serving has a penalty that justifies a reconcile. A suspicion
// alone does not: every client gets the same hint, and their simultaneous reconciles would make
// the next source suspected too. The source stays while it completes a barrier promptly and
// its watermark advances. journal/scale.md and journal/view-failover.md have the measurements.
func (r *Reader) isWorthLeaving(current *route, serving *voter, now time.Duration) bool {
	penalty := r.computePenalty(serving, now)
	if penalty != penaltySuspected || serving.isDown {
		return penalty > 0
	}
	maxTolerance := max(maxHintTolerance, hintToleranceFactor*r.silenceMargin)
	deadline := current.sourceWatermark + maxTolerance
	if current.moveTime == 0 || now-current.moveTime >= r.config.AvoidDuration {
		if r.session.HasReportedItself(serving.id) && r.silenceMargin <= 2*r.config.SilenceMargin {
			// Such a node may complete barriers, and still get every change late, by a pull.
			return true
		}
		tolerance := min(hintToleranceFactor*max(r.typicalWatermarkAge, r.silenceMargin), maxTolerance)
		if r.testSuspect(current, serving, now); serving.testPhase == testOpen {
			deadline = min(serving.testTime+tolerance/barrierTestsPerTolerance, deadline)
		} else {
			deadline = max(current.sourceWatermark, serving.testTime) + tolerance
		}
	}
	if now < deadline {
		r.monitorTask.RunAt(deadline)
	}
	return now >= deadline
}

// testSuspect asks a suspected source for a barrier, unless it has recently been asked.
func (r *Reader) testSuspect(current *route, suspect *voter, now time.Duration) {
	if suspect.testPhase != testNone && now-suspect.testTime < monitorInterval {
		return
	}
	suspect.testPhase, suspect.testTime = testOpen, now
	r.startCall(&call{
		route: current, onlyNode: suspect.id, onError: func(error) {}, onRestart: func() { suspect.testPhase = testNone },
		onReply: func(*wire.ReadReply, time.Duration) {
			if suspect.testPhase = testPassed; current.source != suspect.id {
				r.widenSilenceMargin(r.loop.Now())
			}
		},
	})
}

// rebalance moves at most one range back to its preferred source. The move is optional,
// so it adds no reconcile to one that is unfinished.
func (r *Reader) rebalance(now time.Duration) {
	if now < r.rebalanceTime {
		return
	}
	interval := r.config.RebalanceInterval
	r.rebalanceTime = now + interval/2 + time.Duration(r.loop.Random().Int64N(int64(interval)))
	firstIndex := r.loop.Random().IntN(len(r.routes))
	for offset := range r.routes {
		current := r.routes[(firstIndex+offset)%len(r.routes)]
		if current.source == 0 || len(current.voters) == 0 {
			continue
		}
		preferred := current.voters[0]
		if preferred.id == current.source || r.computePenalty(preferred, now) > 0 {
			continue
		}
		r.moveAfterProbe(current, preferred, func() bool { return !r.isReconciling() })
		return
	}
}
