package antientropy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A replica's deadlines are late by the time for which it was down or behind, or by the age of the keys that it has copied.
// So a stream adopts each deadline of its source that is earlier: in each range epoch, after a resync, and after a lag.
// For example, a key has 60 s left when C stops for 40 s. After its restart C counts 60 s and A counts 20 s, so C adopts 20 s.
//
// A range reports that it has caught up only after that pass. So a learner has its source's deadlines before it votes beside a quorum,
// and the voters that stay have the earliest deadlines of all three before a planned move removes the third.

// maxDeadlineLag is how late a full pull may be, beyond IdlePullInterval, before the range repeats its passes.
const maxDeadlineLag = time.Second

// timerSync is the state of those passes for one stream.
type timerSync struct {
	// pass is the one in progress, or nil.
	pass *timerPass
	// isDone says that a pass has ended, durably. isRepeatDue says that the range has lagged since the last one began.
	isDone, isRepeatDue bool
}

// maxTimerRequests bounds the outstanding pages of a pass. Up to a round trip of as many ticks, the distance of its source does not slow it.
const maxTimerRequests = 8

type timerPass struct {
	// end is the End of the last reply, or zero. nextEnd is the End of the next request, and is not positive if none may follow yet.
	end, nextEnd int
	// requestCount counts the outstanding requests, and the sync after the last reply.
	requestCount int
	// lacksQuorum says that, at the last reply, the source reached no other voter.
	lacksQuorum bool
}

// rewindPass makes the pass, if there is one, ignore its outstanding requests and continue after its last reply.
func (t *timerSync) rewindPass() {
	if t.pass != nil {
		t.pass = &timerPass{end: t.pass.end, nextEnd: t.pass.end}
	}
}

// awaitsTimers reports whether state has not caught up, for lack of a pass. A change of voters that is under way
// waits for none: a planned one has waited before it began, and the removal of a failed voter must not be delayed.
// Nor does a learner whose range saves no write until it votes.
func (e *Engine) awaitsTimers(state *rangeState) bool {
	if e.store.GetTimerCount() == 0 || state.Joining != 0 || state.IsVoter && (len(state.Previous) > 0 || state.IsFull()) {
		return false
	}
	return slices.ContainsFunc(state.streams, func(s *stream) bool {
		return !s.timers.isDone && (state.IsVoter || s.timers.pass == nil || !s.timers.pass.lacksQuorum)
	})
}

// syncTimers runs in each tick, and requests one page on each stream of state that needs a pass.
func (e *Engine) syncTimers(state *rangeState, now time.Duration) {
	isLagging := now-state.getLastFullPull() > maxDeadlineLag+e.config.IdlePullInterval
	for _, s := range state.streams {
		timers := &s.timers
		timers.isRepeatDue = timers.isRepeatDue || isLagging
		switch {
		case !s.isComplete() || s.fullPull.Time == 0 || !s.peer.IsUsable():
		case e.store.GetTimerCount() == 0:
			*timers = timerSync{isDone: true, isRepeatDue: isLagging}
		case timers.pass != nil:
			e.requestTimers(s)
		case !timers.isDone || timers.isRepeatDue && !isLagging:
			timers.pass, timers.isRepeatDue = &timerPass{}, isLagging
			e.requestTimers(s)
		}
	}
	e.updateDeadlineStatus(state, now)
}

func (e *Engine) updateDeadlineStatus(state *rangeState, now time.Duration) {
	status := &state.Deadlines
	if lastFullPull := state.getLastFullPull(); lastFullPull != 0 {
		status.LagStart = lastFullPull + maxDeadlineLag + e.config.IdlePullInterval
		if e.store.GetTimerCount() == 0 || !slices.ContainsFunc(state.streams, func(s *stream) bool { return !s.timers.isDone }) {
			status.IsAdopted, status.IsFromLearner = true, false
		}
	}
	// One source is not enough: it may have lagged too, and hold as pending a record that the other one saved before the lag.
	status.LagEnd = min(status.LagEnd, now)
	if slices.ContainsFunc(state.streams, func(s *stream) bool { return now-s.fullPull.Time > maxDeadlineLag+e.config.IdlePullInterval }) {
		status.LagEnd = math.MaxInt64
	}
	status.HasLagged = now > status.LagStart ||
		status.HasLagged && !slices.ContainsFunc(state.streams, func(s *stream) bool { return s.timers == timerSync{isDone: true} })
	if !status.HasLagged {
		status.StartedTimerCount, status.LastCurrentTime = e.store.GetStartedTimerCount(), now
	}
	status.IsAwaited = status.IsAwaited && !state.HasCurrentDeadlines()
}

// requestTimers requests the next page of the pass of s, and reports whether it could.
func (e *Engine) requestTimers(s *stream) bool {
	pass := s.timers.pass
	if pass.requestCount == maxTimerRequests || pass.requestCount > 0 && pass.nextEnd <= 0 {
		return false
	}
	request, expectedEnd := &wire.ListTimers{End: pass.nextEnd}, pass.nextEnd-e.config.BatchKeyCount
	pass.requestCount, pass.nextEnd = pass.requestCount+1, expectedEnd
	e.node.MarkActive()
	sendRequest(s, request, func(reply *wire.ListTimersReply) {
		if pass.requestCount--; s.timers.pass != pass {
			return
		}
		e.store.PrefetchKeys(len(reply.Timers), func(index int) string { return reply.Timers[index].Key })
		if reply.IsRefused || slices.ContainsFunc(reply.Timers, func(timer wire.Timer) bool { return e.store.ShortenTimer(storage.Timer(timer)) != nil }) {
			s.timers.rewindPass()
			return
		}
		if pass.end = reply.End; pass.end <= 0 {
			e.endTimerPass(s)
			return
		}
		// That holds for the first page, and for a source with smaller pages.
		if pass.end > expectedEnd {
			s.timers.rewindPass()
		}
		s.timers.pass.lacksQuorum = reply.LacksQuorum
		for isSent := s.state.Deadlines.IsAwaited || !s.isResyncPaced && e.awaitsTimers(s.state); isSent; {
			isSent = e.requestTimers(s)
		}
	})
	return true
}

func (e *Engine) endTimerPass(s *stream) {
	pass := &timerPass{requestCount: 1}
	s.timers.pass = pass
	e.store.Sync(func() {
		if s.timers.pass == pass {
			s.timers.pass, s.timers.isDone = nil, true
			e.config.OnCaughtUp()
		}
	})
}

func (e *Engine) answerListTimers(state *rangeState, request *wire.ListTimers, reply *wire.ListTimersReply) {
	var timers []storage.Timer
	timers, reply.End = e.store.ListTimers(state.Span, cmp.Or(max(0, request.End), e.store.GetTimerCount()), e.config.BatchKeyCount)
	for _, timer := range timers {
		reply.Timers = append(reply.Timers, wire.Timer(timer))
	}
}
