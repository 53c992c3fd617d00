package antientropy

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A replica's deadlines are late by the time for which it was down or behind, or by the age of the keys that it has copied.
// So a stream adopts those of its source's deadlines that are earlier: in each range epoch, after a resync, and after a lag.
//
// A range reports that it has caught up only after that pass. So a learner has its source's deadlines before it votes,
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

type timerPass struct {
	// end is the End of the last reply, or zero.
	end int
	// isWaiting says that a request, or the sync after the last reply, is outstanding.
	isWaiting bool
}

// awaitsTimers reports whether state has not caught up, for lack of a pass. A change of voters that is under way
// waits for none: a planned one has waited before it began, and the removal of a failed voter must not be delayed.
func (e *Engine) awaitsTimers(state *rangeState) bool {
	if e.store.GetTimerCount() == 0 || state.Joining != 0 || state.IsVoter && (len(state.Previous) > 0 || state.IsFull()) {
		return false
	}
	return slices.ContainsFunc(state.streams, func(s *stream) bool { return !s.timers.isDone })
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
		status.IsAdopted = state.HasAdoptedDeadlines() || !slices.ContainsFunc(state.streams, func(s *stream) bool { return !s.timers.isDone })
	}
	status.HasLagged = now > status.LagStart ||
		status.HasLagged && !slices.ContainsFunc(state.streams, func(s *stream) bool { return s.timers == timerSync{isDone: true} })
	if !status.HasLagged {
		status.StartedTimerCount = e.store.GetStartedTimerCount()
	}
}

// requestTimers requests the next page of the pass of s, unless that pass is waiting.
func (e *Engine) requestTimers(s *stream) {
	pass := s.timers.pass
	if pass.isWaiting {
		return
	}
	pass.isWaiting = true
	e.node.MarkActive()
	sendRequest(s, &wire.ListTimers{End: pass.end}, func(reply *wire.ListTimersReply) {
		if pass.isWaiting = false; s.timers.pass != pass || reply.IsRefused {
			return
		}
		e.store.PrefetchKeys(len(reply.Timers), func(index int) string { return reply.Timers[index].Key })
		for _, timer := range reply.Timers {
			if e.store.ShortenTimer(storage.Timer(timer)) != nil {
				return
			}
		}
		if pass.end = reply.End; pass.end == 0 {
			e.endTimerPass(s)
		} else if !s.isResyncPaced && e.awaitsTimers(s.state) {
			e.requestTimers(s)
		}
	})
}

func (e *Engine) endTimerPass(s *stream) {
	pass := s.timers.pass
	pass.isWaiting = true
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
