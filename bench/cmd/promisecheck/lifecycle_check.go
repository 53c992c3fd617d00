package main

import (
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
)

// doneDelay is the promised bound on the time from a fence to Writer.Done in a healthy cluster.
const doneDelay = 2 * time.Second

// hasCall reports whether a call of kind for target began before deadline.
func (x *writerIndex) hasCall(kind callKind, target session, deadline time.Duration) bool {
	return slices.ContainsFunc(x.callsByName[target.Name], func(c call) bool { return c.Kind == kind && c.Target == target && c.Start < deadline })
}

// canBeFenced reports whether an adoption or another open that began before deadline can have fenced s.
// An open that had failed before the open of s began cannot.
func (x *writerIndex) canBeFenced(s session, deadline time.Duration) bool {
	calls, ownOpen := x.callsByName[s.Name], x.opens[s]
	return x.hasCall(callAdopt, s, deadline) || slices.ContainsFunc(calls, func(open call) bool {
		if open.Kind != callOpen || open.Start >= deadline {
			return false
		}
		if open.End == 0 {
			// The record of the call's end decides, unless its process was killed first.
			return !slices.ContainsFunc(calls, func(c call) bool { return c.End != 0 && c.Start == open.Start && c.Client == open.Client })
		}
		return open.Target.Epoch > s.Epoch || open.Outcome != outcomeSaved && open.End > ownOpen.Start
	})
}

// isRegression reports whether the event next goes back behind last, of the same epoch.
func isRegression(last, next call) bool {
	return next.IsAlive && !last.IsAlive || next.State == ringkv.WriterAlive && last.State != ringkv.WriterAlive ||
		last.State == ringkv.WriterAdopted && next.State != ringkv.WriterAdopted
}

// canHostHaveClosed reports whether an agent or library_host can have closed the writer of open by deadline, because its server had exited.
// The agent lets a lease lapse instead.
func canHostHaveClosed(h *history, open call, deadline time.Duration) bool {
	canClose := strings.HasPrefix(open.Client, interfaceLibrary) || strings.HasPrefix(open.Client, interfaceAgent) && open.Lease == 0
	return canClose && hasClientExited(h, open.Client, deadline)
}

// hasClientExited reports whether the process of clientName was killed or had exited by deadline.
// A process sends its calls every reportInterval.
func hasClientExited(h *history, clientName string, deadline time.Duration) bool {
	return slices.ContainsFunc(h.calls, func(c call) bool {
		return (c.Kind == callKill || c.Kind == callExit) && c.Client == clientName && c.Start < deadline+2*reportInterval
	})
}

// canLapseUnconfirmed reports whether the lease of open can have ended before the controller had its confirmation.
// Such an open has returned at its timeout, and its writer has saved no put.
func canLapseUnconfirmed(h *history, open call) bool {
	_, hasSaved := h.lastSavedStarts[open.Target]
	return open.Lease != 0 && open.Timeout != 0 && open.End-open.Start >= open.Timeout && !hasSaved
}

// checkEventState checks that the State of event has a cause.
func checkEventState(h *history, event call) {
	open, isKnown := h.writers.opens[event.Target]
	isLegal := true
	switch event.State {
	case ringkv.WriterAlive:
		isLegal = event.IsAlive
	case ringkv.WriterClosed:
		isLegal = !isKnown || h.writers.hasCall(callInterrupt, event.Target, event.End) || canHostHaveClosed(h, open, event.End) || canLapseUnconfirmed(h, open)
	case ringkv.WriterLeaseLapsed:
		isLegal = !isKnown || open.Lease != 0
	case ringkv.WriterRecovered:
		isLegal = h.hasRecoveryBegun(event.End)
	case ringkv.WriterAdopted:
		isLegal = h.writers.hasCall(callAdopt, event.Target, event.End)
	}
	if !isLegal {
		h.addViolation("event-state", "", "%+v has no cause; the open was %+v", event, open)
	}
}

// checkDone checks that the writer of open is done only with a cause, and in a healthy cluster within doneDelay of its fence.
func checkDone(h *history, open call) {
	done, isDone := h.writers.doneCalls[open.Target]
	hasCause := h.writers.hasCall(callInterrupt, open.Target, done.End) || h.closeTime != 0 && h.closeTime < done.End
	if done.IsFenced {
		hasCause = open.Lease != 0 || h.writers.canBeFenced(open.Target, done.End) || h.isCausedByRecovery(done.Error, done.End)
	}
	if isDone && !hasCause {
		h.addViolation("early-done", "", "%+v has no cause; the open was %+v", done, open)
	}
	fenceTime, isFenced := h.writers.fenceTimes[open.Target]
	deadline := max(fenceTime, open.End) + doneDelay
	if !isFenced || !open.ReportsDone || !isInsideAny(h.healthy, fenceTime, deadline) || isDone && done.End <= deadline {
		return
	}
	if !hasClientExited(h, open.Client, deadline) && !h.writers.hasCall(callInterrupt, open.Target, deadline) {
		h.addViolation("late-done", "", "%+v was fenced by %v, and not done by %v", open, fenceTime, deadline)
	}
}
