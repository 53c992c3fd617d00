package relays

import (
	"math"
	"time"
)

// A request to a node changes its relay at little cost, but a view loads its keys at the next one, as do the views of all other clients of its
// relay. So views leave a silent relay only once they have waited as long as those loads would take. For example, 30 clients with
// 2,300 keys each send their writes elsewhere after 60 ms, and move their views after 276 ms. See journal/decisions/view-moves.md.
const (
	// maxReloadWaitFactor times Config.ProbeInterval (400 ms) leaves most of a lag of 1 s to the reload after a relay's death.
	maxReloadWaitFactor = 10
	// splitDurationFactor times the return delay lets the requests return first, if the relay of the views has stayed healthy.
	splitDurationFactor = 2
	// A stallSum falls by the elapsed time over stallDecayDivisor, so stalls that take under 1% of the time do not add up.
	stallDecayDivisor = 100
)

// stallSum adds up the delays of a link that exceed Config.MinTimeout. total is as of answerTime, the time of its last answer.
type stallSum struct{ total, answerTime time.Duration }

// recordStall follows each answer. delay is its lateness, or the silence of the nodes, which several answers may report.
func (l *link) recordStall(delay, now time.Duration) {
	elapsed := now - l.stalls.answerTime
	l.stalls = stallSum{total: max(l.stalls.total-elapsed/stallDecayDivisor, 0), answerTime: now}
	if delay > l.selector.config.MinTimeout {
		l.stalls.total += min(delay, elapsed)
	}
}

// haveStallsExceededReload reports whether the stalls of the source, since the requests left it, add up to the time of a reload. Those of the active link
// count twice against that, since the client, the nodes or all relays may be their cause. The loads of a busy relay would only be repeated at the next one.
func (s *Selector) haveStallsExceededReload(now time.Duration) bool {
	excess := s.source.stalls.total - 2*s.active.stalls.total
	return excess > 0 && !s.source.status.IsBusy && s.active.answeredProbeTime >= s.source.answeredProbeTime &&
		s.active.findProblem(now) == problemNone && excess >= s.estimateReloadTime()
}

// updateSource moves the views to the active link if that is due, and otherwise returns when it will be, or math.MaxInt64.
// isReturn says that the client has just activated a relay that it prefers.
func (s *Selector) updateSource(isReturn bool, now time.Duration) (dueTime time.Duration) {
	if s.active == nil || s.active == s.source {
		return math.MaxInt64
	}
	current := problemDisconnected
	if s.source != nil {
		current = s.source.updateProblem(now)
	}
	switch {
	case s.source == nil || isReturn:
	case s.haveStallsExceededReload(now):
		current = max(current, problemOverdue)
	case current == problemNone:
		if dueTime = s.activationTime + splitDurationFactor*s.returnDelay; s.active.findProblem(now) != problemNone {
			return math.MaxInt64
		}
	case !s.active.isAnswering(now) || !s.isBetter(s.active, s.source, now):
		return math.MaxInt64
	case current == problemOverdue || current == problemCutOff:
		dueTime = s.source.problemTime - s.source.getTimeout(now) + s.estimateReloadTime()
	}
	if now < dueTime {
		return dueTime
	}
	s.moveSource(current)
	return math.MaxInt64
}

func (s *Selector) estimateReloadTime() time.Duration {
	if s.config.CountReloadKeys == nil {
		return 0
	}
	return min(time.Duration(s.config.CountReloadKeys()*s.source.status.ClientCount)*s.config.ReloadTimePerKey, s.scaleInterval(maxReloadWaitFactor))
}

func (s *Selector) moveSource(reason problem) {
	previous := s.source
	if s.source = s.active; previous != nil || s.changeCount > 0 {
		s.config.Logger.Warn("changing to another relay", "address", s.source.relay.address, "reason", reason.String())
	}
	if previous != nil {
		s.changeCount++
		previous.channels.Fail(errRelayChanged)
	}
	s.config.OnActivate()
}
