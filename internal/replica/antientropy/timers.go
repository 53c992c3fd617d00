package antientropy

import (
	"cmp"

	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A replica's deadlines are late by the time for which it was down, or by the age of the keys that it has copied. So once
// in each range epoch and after each resync, a stream adopts those of its source's deadlines that are earlier.

// timerSync is the progress of that pass.
type timerSync struct {
	end                 int
	isRequested, isDone bool
}

// syncTimers requests one page in each tick.
func (e *Engine) syncTimers(s *stream) {
	pass := &s.timers
	if pass.isDone || pass.isRequested || !s.isComplete() || s.fullPull.Time == 0 || !s.peer.IsUsable() {
		return
	}
	if e.store.GetTimerCount() == 0 {
		pass.isDone = true
		return
	}
	pass.isRequested = true
	e.node.MarkActive()
	sendRequest(s, &wire.ListTimers{End: pass.end}, func(reply *wire.ListTimersReply) {
		if pass.isRequested = false; reply.IsRefused || s.state.IsFull() {
			return
		}
		e.store.PrefetchKeys(len(reply.Timers), func(index int) string { return reply.Timers[index].Key })
		for _, timer := range reply.Timers {
			e.store.ShortenTimer(storage.Timer(timer))
		}
		pass.end, pass.isDone = reply.End, reply.End == 0
	})
}

func (e *Engine) answerListTimers(state *rangeState, request *wire.ListTimers, reply *wire.ListTimersReply) {
	var timers []storage.Timer
	timers, reply.End = e.store.ListTimers(state.Span, cmp.Or(max(0, request.End), e.store.GetTimerCount()), e.config.BatchKeyCount)
	for _, timer := range timers {
		reply.Timers = append(reply.Timers, wire.Timer(timer))
	}
}
