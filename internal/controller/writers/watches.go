package writers

import (
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// maxRequests limits the requests that have no reply yet.
	maxRequests = 1 << 14
	// maxUnpagedBytes keeps the one reply to a client of format version 4 under wire.MaxMessageBytes. Its JSON has unpagedEventBytes beside each name.
	maxUnpagedBytes, unpagedEventBytes = 12 << 20, 64

	// The costs estimate the time for which a request, an event in a page and an event in JSON occupy the event loop.
	requestCost, pagedEventCost, unpagedEventCost = 5 * time.Microsecond, 250 * time.Nanosecond, time.Microsecond
	// maxStepCost ends a step of answers. The next starts after pauseMultiple times its cost, so a storm of lists takes
	// about a tenth of the loop, which also serves data, and does not flood a machine that has many clients.
	maxStepCost, pauseMultiple = time.Millisecond, 9
)

// Source is the owner of a ChangeLog: the controller's leader, or a Mirror.
type Source interface {
	// GetChangeLog returns the log, and the cursor of its end. A zero LeaderID means that it is not loaded.
	GetChangeLog() (*ChangeLog, wire.WriterCursor)
	// ConfirmChangeLog calls done with wire.StatusOK once the log has every change that was committed before the call. Only one call is open.
	ConfirmChangeLog(done func(wire.CommandReply))
	// IsChangeLogFollowed reports whether the log would have received a recent change.
	IsChangeLogFollowed() bool
}

// Watches answers wire.ActionWatchWriters from a Source.
type Watches struct {
	loop    eventloop.Loop
	source  Source
	timeout time.Duration

	// Each request is in one of these queues, or waits in a call of ConfirmChangeLog. It may stay there after its timeout.
	ready, unconfirmed, held []*request
	requestCount             int
	isStepScheduled          bool
	isConfirming             bool
}

type request struct {
	command wire.Command
	timer   eventloop.Timer
	// done is nil once it has been called.
	done func(wire.CommandReply)
	// confirmedLog is the log for which ConfirmChangeLog has succeeded since the request arrived, or nil.
	confirmedLog *ChangeLog
	// wasHeld means that the request has reached the end of the log without an event.
	wasHeld bool
}

// NewWatches returns Watches that answer each request within timeout.
func NewWatches(loop eventloop.Loop, source Source, timeout time.Duration) *Watches {
	return &Watches{loop: loop, source: source, timeout: timeout}
}

// Serve calls done once, with the reply to command.
func (w *Watches) Serve(command wire.Command, done func(wire.CommandReply)) {
	if w.requestCount >= maxRequests {
		done(wire.NewFailure(wire.StatusOverloaded, "%d watches of writers are waiting", w.requestCount))
		return
	}
	added := &request{command: command, done: done}
	added.timer = w.loop.After(w.timeout, func() { w.expireRequest(added) })
	w.requestCount++
	w.enqueueRequests(added)
}

// HandleChange follows a change of the log.
func (w *Watches) HandleChange() {
	held := w.held
	w.held = nil
	w.enqueueRequests(held...)
}

func (w *Watches) enqueueRequests(requests ...*request) {
	if w.ready = append(w.ready, requests...); len(w.ready) > 0 && !w.isStepScheduled {
		w.isStepScheduled = true
		w.loop.Defer(w.runStep)
	}
}

func (w *Watches) finishRequest(r *request, reply wire.CommandReply) {
	if done := r.done; done != nil {
		r.done = nil
		r.timer.Stop()
		w.requestCount--
		done(reply)
	}
}

func (w *Watches) expireRequest(r *request) {
	if r.wasHeld && w.source.IsChangeLogFollowed() {
		reply := wire.CommandReply{IsDone: true, Cursor: r.command.Cursor}
		if log, _ := w.source.GetChangeLog(); r.command.IsPaged {
			reply.Page = &wire.WriterPage{IsLast: true, NameCount: log.GetNameCount()}
		}
		w.finishRequest(r, reply)
	} else {
		w.finishRequest(r, wire.NewFailure(wire.StatusUnavailable, "the controller's writer names were not available within %v", w.timeout))
	}
	for len(w.held) > 0 && w.held[0].done == nil {
		w.held = w.held[1:]
	}
}

func (w *Watches) runStep() {
	var cost time.Duration
	for ; len(w.ready) > 0 && cost < maxStepCost; w.ready = w.ready[1:] {
		if next := w.ready[0]; next.done != nil {
			cost += requestCost + w.advanceRequest(next)
		}
	}
	if w.isStepScheduled = cost > 0; w.isStepScheduled {
		w.loop.After(pauseMultiple*cost, w.runStep)
	}
	w.confirmRequests()
}

// advanceRequest answers r, or moves it to another queue. It returns the cost of the events that it has read.
//
// Only two replies need a confirmed log: one that starts again from zero, since an outdated log may not know the
// cursor yet, and the last page of a present state. An earlier page may be stale, since a later change of a name follows it in the log.
func (w *Watches) advanceRequest(r *request) time.Duration {
	log, end := w.source.GetChangeLog()
	isConfirmed, cursor := r.confirmedLog == log, r.command.Cursor.ChangeCount
	if end.LeaderID == 0 || r.command.Cursor.LeaderID != end.LeaderID || cursor > end.ChangeCount {
		if cursor = 0; !isConfirmed {
			w.unconfirmed = append(w.unconfirmed, r)
			return 0
		}
	}
	read := readPage
	if !r.command.IsPaged {
		read = readAllEvents
	}
	reply, cost := read(log, r.command.Name, cursor, end)
	switch hasEvents := len(reply.Events) > 0 || reply.Page != nil && len(reply.Page.Events) > 0; {
	case reply.Cursor != end || isConfirmed:
		w.finishRequest(r, reply)
	case r.command.NeedsPresentState:
		w.unconfirmed = append(w.unconfirmed, r)
	case hasEvents:
		w.finishRequest(r, reply)
	default:
		r.command.Cursor, r.wasHeld = end, true
		w.held = append(w.held, r)
	}
	return cost
}

// confirmRequests serves all of unconfirmed with one confirmation.
func (w *Watches) confirmRequests() {
	if w.isConfirming || len(w.unconfirmed) == 0 {
		return
	}
	requests := w.unconfirmed
	w.unconfirmed, w.isConfirming = nil, true
	w.source.ConfirmChangeLog(func(result wire.CommandReply) {
		log, _ := w.source.GetChangeLog()
		for _, r := range requests {
			if r.confirmedLog = log; result.Status != wire.StatusOK {
				w.finishRequest(r, result)
			}
		}
		w.isConfirming = false
		// The step also starts the next confirmation.
		w.enqueueRequests(requests...)
	})
}

// readPage returns the events after cursor whose names start with prefix, as far as one page of the log goes.
func readPage(log *ChangeLog, prefix string, cursor uint64, end wire.WriterCursor) (reply wire.CommandReply, cost time.Duration) {
	page := &wire.WriterPage{NameCount: log.GetNameCount()}
	next := log.VisitPage(cursor, func(number uint64, event wire.WriterEvent) {
		if cost += pagedEventCost; strings.HasPrefix(event.Name, prefix) {
			page.Events = append(page.Events, wire.NumberedWriterEvent{WriterEvent: event, Number: number})
		}
	})
	if page.IsLast = next == 0; !page.IsLast {
		end.ChangeCount = next
	}
	return wire.CommandReply{IsDone: true, Cursor: end, Page: page}, cost
}

// readAllEvents is readPage for a client of format version 4, which needs all events in one reply, sorted by name.
func readAllEvents(log *ChangeLog, prefix string, cursor uint64, end wire.WriterCursor) (reply wire.CommandReply, cost time.Duration) {
	reply, byteCount := wire.CommandReply{IsDone: true, Cursor: end}, 0
	log.VisitEvents(cursor, func(_ uint64, event wire.WriterEvent) bool {
		if cost += pagedEventCost; strings.HasPrefix(event.Name, prefix) {
			reply.Events, byteCount, cost = append(reply.Events, event), byteCount+len(event.Name)+unpagedEventBytes, cost+unpagedEventCost
		}
		return byteCount <= maxUnpagedBytes
	})
	if byteCount > maxUnpagedBytes {
		return wire.NewFailure(wire.StatusInvalid, "over %d writer names start with %q, which needs a client of release 0.5", len(reply.Events)-1, prefix), cost
	}
	slices.SortFunc(reply.Events, func(a, b wire.WriterEvent) int { return strings.Compare(a.Name, b.Name) })
	return reply, cost
}
