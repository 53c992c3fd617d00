package main

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
)

type callKind string

const (
	callOpen  callKind = "open"
	callAdopt callKind = "adopt"
	// callEvent is an event of a watch of writers.
	callEvent callKind = "event"
	// callInterrupt is a pause of the writer's process, or its Close.
	callInterrupt callKind = "interrupt"
	callKill      callKind = "kill"
	// callExit is the end of a server's process, by a signal or by itself.
	callExit callKind = "exit"
	// callDone is the end of a wait for Writer.Done.
	callDone callKind = "done"
)

// call concerns a writer rather than a key. An open or an adoption is recorded when it begins, and again when it ends.
type call struct {
	Kind           callKind
	Client         string
	Caller, Target session
	Start, End     time.Duration
	Outcome        outcome
	Error          string
	// Lease, Timeout and IfEpoch are the options of an open, or 0.
	Lease, Timeout time.Duration
	IfEpoch        int
	// ReportsDone is set for an open whose interface reports callDone without delay.
	ReportsDone bool
	// KeyCount is the number of keys that an adoption yielded.
	KeyCount int
	// IsAlive and State are set only for an event.
	IsAlive bool
	State   ringkv.WriterState
	// IsFenced is set if the error of callDone matches ErrFenced, and not ErrClosed.
	IsFenced bool
}

func (c call) isWin() bool {
	return c.Kind == callAdopt && (c.Outcome == outcomeSaved || c.KeyCount > 0)
}

// writerIndex answers questions about the calls of a history.
type writerIndex struct {
	// callsByName holds the calls other than events and callDone, by the name of their target.
	callsByName map[string][]call
	// winners holds the first adoption that is known to have won each session.
	winners map[session]call
	// fenceTimes holds the time by which an adoption or a later open had completed.
	fenceTimes map[session]time.Duration
	// deathTimes holds the time of the first event that reported the session as not alive.
	deathTimes map[session]time.Duration
	// endTimes holds the time of the first event that did so, or had a State other than WriterAlive.
	endTimes map[session]time.Duration
	// opens holds the successful open of each session, and doneCalls its callDone.
	opens, doneCalls map[session]call
}

func keepEarliest(times map[session]time.Duration, s session, t time.Duration) {
	if earlier, exists := times[s]; !exists || t < earlier {
		times[s] = t
	}
}

func indexCalls(calls []call) *writerIndex {
	index := &writerIndex{map[string][]call{}, map[session]call{}, map[session]time.Duration{}, map[session]time.Duration{},
		map[session]time.Duration{}, map[session]call{}, map[session]call{}}
	for _, c := range calls {
		switch {
		case c.Kind == callDone:
			index.doneCalls[c.Target] = c
		case c.Kind != callEvent:
			index.callsByName[c.Target.Name] = append(index.callsByName[c.Target.Name], c)
		case !c.IsAlive:
			keepEarliest(index.deathTimes, c.Target, c.End)
			fallthrough
		case c.State != ringkv.WriterAlive:
			keepEarliest(index.endTimes, c.Target, c.End)
		}
		if c.Kind == callOpen && c.Outcome == outcomeSaved {
			index.opens[c.Target] = c
		}
		if _, exists := index.winners[c.Target]; !exists && c.isWin() {
			index.winners[c.Target] = c
		}
	}
	for _, calls := range index.callsByName {
		completed := slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return c.Outcome != outcomeSaved })
		for _, open := range completed {
			for _, c := range completed {
				if open.Kind == callOpen && (c.Target.Epoch > open.Target.Epoch || c.Kind == callAdopt && c.Target == open.Target) {
					keepEarliest(index.fenceTimes, open.Target, c.End)
				}
			}
		}
	}
	return index
}

// canInherit reports whether a chain of adoptions that began before deadline can have given the keys of source to heirName.
func (x *writerIndex) canInherit(source session, heirName string, deadline time.Duration) bool {
	if len(x.callsByName[source.Name]) == 0 {
		return false
	}
	isVisited := map[session]bool{source: true}
	for queue := []session{source}; len(queue) > 0; queue = queue[1:] {
		for _, c := range x.callsByName[queue[0].Name] {
			if c.Kind != callAdopt || c.Target.Epoch < queue[0].Epoch || c.Start > deadline || isVisited[c.Caller] {
				continue
			}
			if winner, exists := x.winners[c.Target]; exists && winner.Caller.Name != c.Caller.Name {
				continue
			}
			if c.Caller.Name == heirName {
				return true
			}
			isVisited[c.Caller], queue = true, append(queue, c.Caller)
		}
	}
	return false
}

// isSameOwner reports whether next has the keys of previous by its name, with no adoption between them.
func (x *writerIndex) isSameOwner(previous, next session) bool {
	return previous.Name == next.Name && (previous == next || !slices.ContainsFunc(x.callsByName[next.Name], func(c call) bool {
		return c.isWin() && previous.Epoch <= c.Target.Epoch && c.Target.Epoch < next.Epoch
	}))
}

// checkCalls checks the promises about opens, adoptions, leases and events that involve no key.
func checkCalls(h *history) {
	type watchedName struct{ client, name string }
	lastEvents := map[watchedName]call{}
	opens, conditionalOpens := map[session]call{}, map[session]call{}
	for _, c := range h.calls {
		switch {
		case c.Kind == callEvent:
			last, exists := lastEvents[watchedName{c.Client, c.Target.Name}]
			if exists && (c.Target.Epoch < last.Target.Epoch || c.Target == last.Target && isRegression(last, c)) {
				h.addViolation("event-order", "", "%+v follows %+v", c, last)
			}
			lastEvents[watchedName{c.Client, c.Target.Name}] = c
			checkEventState(h, c)
		case c.isWin():
			if winner := h.writers.winners[c.Target]; winner.Caller.Name != c.Caller.Name {
				h.addViolation("adoption-winner", "", "both %+v and %+v won", winner, c)
			}
			checkLateAdoption(h, c)
		case c.Kind == callOpen && c.Outcome == outcomeSaved:
			if other, exists := opens[c.Target]; exists && other.Client != c.Client {
				h.addViolation("epoch", "", "%+v and %+v got one epoch", other, c)
			}
			opens[c.Target] = c
			if c.IfEpoch != 0 {
				expected := session{c.Target.Name, c.IfEpoch}
				fenceTime, isFenced := h.writers.fenceTimes[expected]
				if other, exists := conditionalOpens[expected]; exists && other.Target != c.Target || isFenced && fenceTime < c.Start {
					h.addViolation("if-epoch", "", "%+v succeeded, although another open followed that epoch", c)
				}
				conditionalOpens[expected] = c
			}
			if c.Lease != 0 {
				checkLease(h, c)
			}
			checkDone(h, c)
		}
	}
}

// checkLateAdoption checks that the name of win's caller first tried before the target's name was opened again.
func checkLateAdoption(h *history, win call) {
	calls := h.writers.callsByName[win.Target.Name]
	firstStart := win.Start
	for _, c := range calls {
		if c.Kind == callAdopt && c.Target == win.Target && c.Caller.Name == win.Caller.Name {
			firstStart = min(firstStart, c.Start)
		}
	}
	for _, c := range calls {
		if c.Kind == callOpen && c.Outcome == outcomeSaved && c.Target.Epoch > win.Target.Epoch && c.End < firstStart {
			h.addViolation("adoption-winner", "", "%+v won after %+v", win, c)
		}
	}
}

// checkLease checks that the lease of open lapses neither early, nor late in a healthy cluster.
func checkLease(h *history, open call) {
	deathTime, isDead := h.writers.deathTimes[open.Target]
	fenceTime, isFenced := h.writers.fenceTimes[open.Target]
	endTime, hasEndEvent := h.writers.endTimes[open.Target]
	isEnded, isInterrupted := false, false
	for _, c := range h.writers.callsByName[open.Target.Name] {
		if c.Start < endTime && c.Start != open.Start {
			isInterrupted = true
			// Only a pause, which names no epoch, cannot end the writer before its lease does.
			isEnded = isEnded || c.Kind != callInterrupt || c.Target == open.Target
		}
		deadline := c.Start + open.Lease + expiryDelay
		isReported := isDead && deathTime <= deadline || isFenced && fenceTime <= deadline
		if c.Kind == callKill && c.Start > open.End && !isReported && isInsideAny(h.healthy, c.Start, deadline) {
			h.addViolation("late-lapse", "", "%+v was killed at %v, and not reported by %v", open, c.Start, deadline)
		}
	}
	switch {
	case !hasEndEvent:
	case !isEnded && endTime < open.Start+open.Lease:
		h.addViolation("early-lapse", "", "%+v was reported dead at %v", open, endTime)
	case !isInterrupted && isInsideAny(h.healthy, open.Start, endTime):
		h.addViolation("healthy-lapse", "", "%+v was reported dead at %v, with no fault", open, endTime)
	}
}

// checkTakeover checks that adoptions yield each asset with all of its old owner's writes, and no ephemeral key.
func (c *keyChecker) checkTakeover() {
	owners := map[session]bool{}
	for _, r := range c.reads {
		if r.IsAdopted && len(c.writes) > 0 && c.writes[0].IsEphemeral {
			c.report("adopted-ephemeral", "%+v", *r)
		}
		if r.Session.Name != "" {
			owners[r.Session] = true
		}
	}
	if !strings.HasPrefix(c.key, assetPrefix) {
		return
	}
	lastWrites := map[session]*write{}
	for _, w := range c.writes {
		if w.Outcome == outcomeSaved {
			owners[w.Session], lastWrites[w.Session] = true, w
		}
	}
	for previous := range owners {
		if win, exists := c.history.writers.winners[previous]; exists {
			c.checkAdoption(win, lastWrites[previous])
		}
	}
	for _, r := range c.reads {
		if r.Reader == finalScanReader && r.ValueID != 0 && r.Owner != rescuerName {
			c.report("orphan", "%+v, although %s adopted every server", *r, rescuerName)
		}
	}
}

// checkAdoption checks win against the last saved write of its target, which may be nil.
func (c *keyChecker) checkAdoption(win call, lastWrite *write) {
	isYielded := false
	for _, r := range c.reads {
		if r.Session.Name != win.Caller.Name || r.End > win.End {
			continue
		}
		isYielded = true
		if lastWrite != nil && r.Start > win.Start && !c.canReflect(r, lastWrite) {
			c.report("predecessor-write", "%+v of %+v lacks %+v", *r, win, *lastWrite)
		}
	}
	// A winner that is adopted meanwhile no longer has the keys.
	isWinnerAdopted := slices.ContainsFunc(c.history.writers.callsByName[win.Caller.Name], func(other call) bool {
		return other.Kind == callAdopt && other.Start < win.End
	})
	if !isYielded && win.Outcome == outcomeSaved && !isWinnerAdopted {
		c.report("adoption-keys", "%+v did not yield the key", win)
	}
}

// agentRestart is one run of an agent with a stored epoch.
type agentRestart struct {
	// HasRival is set if another process opened the name before the run.
	HasRival, IsFirstStart bool
	// AgentError is the outcome of a write through the agent, and RivalError the outcome of a later write by the rival.
	AgentError, RivalError error
}

func (h *history) checkAgentRestart(restart agentRestart) {
	isRecovered := func(err error) bool { return err != nil && h.isCausedByRecovery(err.Error(), h.getTime()) }
	if restart.HasRival && (restart.AgentError == nil || errors.Is(restart.RivalError, ringkv.ErrFenced) && !isRecovered(restart.RivalError)) ||
		!restart.HasRival && restart.IsFirstStart && restart.AgentError != nil && !isRecovered(restart.AgentError) {
		h.addViolation("stored-epoch", "", "at %v: %+v", h.getTime(), restart)
	}
}
