package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

var (
	oldServer   = session{"old", 5}
	newServer   = session{"new", 6}
	thirdServer = session{"third", 7}
)

func getSeconds(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// addKeyWrite is addTestWrite for a saved write to key. A counter of 0 gives no version.
func addKeyWrite(h *history, key string, s session, kind writeKind, startSeconds int, valueID, counter uint64) *write {
	w := addTestWrite(h, s, kind, startSeconds, valueID, counter)
	w.Key, w.Outcome = key, outcomeSaved
	return w
}

func addKeyRead(h *history, key string, startSeconds int, valueID, counter uint64) *read {
	r := addTestRead(h, startSeconds, valueID, counter)
	r.Key = key
	return r
}

// addTestCall records a successful call that takes half a second. As an event, it reports a lapsed lease.
func addTestCall(h *history, kind callKind, caller, target session, startSeconds float64) *call {
	start := getSeconds(startSeconds)
	h.addCall(call{Kind: kind, Client: caller.Name, Caller: caller, Target: target, Start: start, End: start + time.Second/2, Outcome: outcomeSaved,
		State: ringkv.WriterLeaseLapsed})
	return &h.calls[len(h.calls)-1]
}

// selectValue returns a legal value, or one that breaks a promise.
func selectValue[T any](isBroken bool, legal, broken T) T {
	if isBroken {
		return broken
	}
	return legal
}

// addTestCommits records two commits to {t}a and {t}b. The second has an unknown outcome, and writes secondKind to {t}b.
func addTestCommits(h *history, secondKind writeKind) {
	addKeyWrite(h, "{t}a", oldServer, kindPut, 1, 1, 0).CommitID = 1
	addKeyWrite(h, "{t}b", oldServer, kindPut, 1, 2, 0).CommitID = 1
	for _, w := range []*write{
		addKeyWrite(h, "{t}a", oldServer, kindPut, 2, 3, 0),
		addKeyWrite(h, "{t}b", oldServer, secondKind, 2, selectValue[uint64](secondKind == kindDelete, 4, 0), 0),
	} {
		w.CommitID, w.Outcome = 2, outcomeUnknown
	}
}

// addTestAdoption records an asset of oldServer with the values 1 and 2, and the adoption by newServer at 4 s.
func addTestAdoption(h *history) {
	addTestCall(h, callOpen, oldServer, oldServer, 0)
	addKeyWrite(h, "asset/1", oldServer, kindPut, 1, 1, 1)
	addKeyWrite(h, "asset/1", oldServer, kindPut, 2, 2, 2)
	addTestCall(h, callAdopt, newServer, oldServer, 3.75)
}

func addAdoptedRead(h *history, key string, valueID uint64) {
	r := addKeyRead(h, key, 4, valueID, valueID)
	r.Reader, r.Session, r.IsAdopted = "", newServer, true
}

// Each case records a legal history, and with isBroken one that differs in a single fact.
func TestFeatureChecks(t *testing.T) {
	cases := []struct {
		name, expectedCheck string
		record              func(h *history, isBroken bool)
	}{
		{"commit with an old value", "partial-commit", func(h *history, isBroken bool) {
			addTestCommits(h, kindPut)
			addKeyRead(h, "{t}a", 3, 3, 2).IsAtomic = true
			addKeyRead(h, "{t}b", 3, selectValue[uint64](isBroken, 4, 2), 2).IsAtomic = true
		}},
		{"commit without its delete", "partial-commit", func(h *history, isBroken bool) {
			addTestCommits(h, kindDelete)
			addKeyRead(h, "{t}a", 3, 3, 2).IsAtomic = true
			addKeyRead(h, "{t}b", 3, selectValue[uint64](isBroken, 0, 2), 2).IsAtomic = true
		}},
		{"separate reads may split a commit", "partial-commit", func(h *history, isBroken bool) {
			addTestCommits(h, kindPut)
			addKeyRead(h, "{t}a", 3, 3, 2).IsAtomic = true
			addKeyRead(h, "{t}b", selectValue(isBroken, 4, 3), 2, 1).IsAtomic = true
		}},
		{"lost write without a version", "stale-read", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 0)
			addKeyWrite(h, "key", oldServer, kindPut, 2, 2, 0)
			addKeyRead(h, "key", 3, 1, 1).Lag = selectValue(isBroken, time.Second, 0)
		}},
		{"own write without a version", "own-write", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 0)
			addKeyRead(h, "key", 3, 0, 0).Client = selectValue(isBroken, "other", "writer")
		}},
		{"write without a version after a loss of ownership", "ownership", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", newServer, kindForce, 1, 0, 1)
			addKeyWrite(h, "key", oldServer, kindForce, 2, 0, 0).Outcome = selectValue(isBroken, outcomeUnknown, outcomeRefused)
			addKeyWrite(h, "key", oldServer, kindPut, 3, 1, 0)
		}},
		{"refused acquisition", "unacquired-owner", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindRelease, 1, 1, 1)
			addKeyWrite(h, "key", newServer, kindAcquire, 2, 0, 0).Outcome = selectValue(isBroken, outcomeUnknown, outcomeRefused)
			addKeyRead(h, "key", 3, 1, 2).Owner = newServer.Name
		}},
		{"key that the final scan lacks", "stale-read", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 0).Outcome = selectValue(isBroken, outcomeUnknown, outcomeSaved)
			h.fullScans = []read{{Reader: finalScanReader, Start: getSeconds(3), End: getSeconds(4)}}
		}},
		{"backup that is no cut", "stale-read", func(h *history, isBroken bool) {
			addKeyWrite(h, "first", oldServer, kindPut, selectValue(isBroken, 4, 2), 1, 1)
			addKeyWrite(h, "second", newServer, kindPut, 3, 2, 1)
			scan := read{Reader: backupReader, Start: getSeconds(1), End: getSeconds(9)}
			h.fullScans = []read{scan}
			scan.Key, scan.ValueID = "second", 2
			h.addRead(scan)
		}},
		{"ephemeral key in a backup", "backup", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).IsEphemeral = isBroken
			addKeyRead(h, "key", 2, 1, 0).Reader = backupReader
		}},
		{"early expiry", "lost-value", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).TTL = 2 * time.Second
			addKeyRead(h, "key", selectValue(isBroken, 3, 2), 0, 2)
		}},
		{"expiry of a newer write", "lost-value", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).TTL = 2 * time.Second
			addKeyWrite(h, "key", oldServer, kindPut, 2, 2, 2).TTL = selectValue(isBroken, time.Second, 0)
			addKeyRead(h, "key", 5, 0, 3)
		}},
		{"ephemeral key of an unfenced writer", "lost-value", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).IsEphemeral = true
			addKeyWrite(h, "other", oldServer, kindPut, selectValue(isBroken, 2, 4), 2, 1)
			addKeyRead(h, "key", 3, 0, 2)
		}},
		{"late expiry", "late-expiry", func(h *history, isBroken bool) {
			h.healthy = []interval{{0, time.Minute}}
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).TTL = time.Second
			addKeyRead(h, "key", selectValue(isBroken, 4, 5), 1, 1).Lag = 0
		}},
		{"late expiry of an ephemeral key", "late-expiry", func(h *history, isBroken bool) {
			h.healthy = []interval{{0, time.Minute}}
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).IsEphemeral = true
			addTestCall(h, callEvent, newServer, oldServer, 5)
			addKeyRead(h, "key", selectValue(isBroken, 7, 8), 1, 1).Lag = 0
		}},
		{"two adopters", "adoption-winner", func(h *history, isBroken bool) {
			addTestCall(h, callAdopt, newServer, oldServer, 1)
			addTestCall(h, callAdopt, selectValue(isBroken, newServer, thirdServer), oldServer, 2)
		}},
		{"adoption of a reopened name", "adoption-winner", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, session{}, session{oldServer.Name, 9}, 2)
			addTestCall(h, callAdopt, newServer, oldServer, selectValue(isBroken, 2.0, 3.0))
		}},
		{"adoption without a key", "adoption-keys", func(h *history, isBroken bool) {
			addTestAdoption(h)
			if !isBroken {
				addAdoptedRead(h, "asset/1", 2)
			}
		}},
		{"adoption with an old value", "predecessor-write", func(h *history, isBroken bool) {
			addTestAdoption(h)
			addAdoptedRead(h, "asset/1", selectValue[uint64](isBroken, 2, 1))
		}},
		{"adopted ephemeral key", "adopted-ephemeral", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).IsEphemeral = isBroken
			addAdoptedRead(h, "key", 1)
		}},
		{"write of an adopted writer", "fencing", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, oldServer, oldServer, 0)
			addTestCall(h, callAdopt, newServer, oldServer, 2)
			addKeyWrite(h, "key", oldServer, kindPut, selectValue(isBroken, 2, 3), 1, 0)
		}},
		{"write of a dead writer", "lease-fencing", func(h *history, isBroken bool) {
			addTestCall(h, callEvent, newServer, oldServer, 2)
			addKeyWrite(h, "key", oldServer, kindPut, selectValue(isBroken, 2, 3), 1, 1)
		}},
		{"adopted key under the reopened name", "ownership", func(h *history, isBroken bool) {
			addTestAdoption(h)
			addAdoptedRead(h, "asset/1", 2)
			addKeyWrite(h, "asset/1", selectValue(isBroken, newServer, session{oldServer.Name, 9}), kindPut, 5, 3, 3)
		}},
		{"asset that no adoption reaches", "orphan", func(h *history, isBroken bool) {
			addKeyWrite(h, "asset/1", oldServer, kindPut, 1, 1, 1)
			addTestCall(h, callAdopt, session{Name: rescuerName}, oldServer, 2).Outcome = outcomeUnknown
			r := addKeyRead(h, "asset/1", 3, 1, 2)
			r.Reader, r.Owner = finalScanReader, selectValue(isBroken, rescuerName, oldServer.Name)
		}},
		{"two opens at one epoch", "if-epoch", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, newServer, session{"name", 2}, 1).IfEpoch = 1
			addTestCall(h, callOpen, thirdServer, session{"name", 3}, 1).IfEpoch = selectValue(isBroken, 2, 1)
		}},
		{"open at a past epoch", "if-epoch", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, oldServer, session{"name", 1}, 0)
			addTestCall(h, callOpen, newServer, session{"name", 2}, 1)
			addTestCall(h, callOpen, thirdServer, session{"name", 3}, 2).IfEpoch = selectValue(isBroken, 2, 1)
		}},
		{"one epoch for two opens", "epoch", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, newServer, session{"name", 2}, 1)
			addTestCall(h, callOpen, thirdServer, session{"name", selectValue(isBroken, 3, 2)}, 1)
		}},
		{"dead writer that is alive again", "event-order", func(h *history, isBroken bool) {
			addTestCall(h, callEvent, newServer, oldServer, 1)
			addTestCall(h, callEvent, newServer, selectValue(isBroken, session{oldServer.Name, 9}, oldServer), 2).IsAlive = true
		}},
		{"lapse before the lease's duration", "early-lapse", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, oldServer, oldServer, 1).Lease = 2 * time.Second
			addTestCall(h, callEvent, newServer, oldServer, selectValue(isBroken, 3.0, 2.0))
		}},
		{"lapse of a running writer", "healthy-lapse", func(h *history, isBroken bool) {
			h.healthy = []interval{{0, getSeconds(selectValue(isBroken, 5.0, 60.0))}}
			addTestCall(h, callOpen, oldServer, oldServer, 1).Lease = 2 * time.Second
			addTestCall(h, callEvent, newServer, oldServer, 9)
		}},
		{"killed writer that stays alive", "late-lapse", func(h *history, isBroken bool) {
			h.healthy = []interval{{0, time.Minute}}
			addTestCall(h, callOpen, oldServer, oldServer, 1).Lease = time.Second
			addTestCall(h, callKill, session{}, session{Name: oldServer.Name}, 2)
			addTestCall(h, callEvent, newServer, oldServer, selectValue(isBroken, 4.0, 5.0))
		}},
		{"lapsed state before the lease's duration", "early-lapse", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, oldServer, oldServer, 1).Lease = 2 * time.Second
			addTestCall(h, callEvent, newServer, oldServer, selectValue(isBroken, 3.0, 2.0)).IsAlive = true
		}},
		{"lapsed writer whose state is alive again", "event-order", func(h *history, isBroken bool) {
			addTestCall(h, callEvent, newServer, oldServer, 1).IsAlive = true
			event := addTestCall(h, callEvent, newServer, oldServer, 2)
			event.IsAlive, event.State = true, selectValue(isBroken, ringkv.WriterLeaseLapsed, ringkv.WriterAlive)
		}},
		{"dead writer whose state is alive", "event-state", func(h *history, isBroken bool) {
			event := addTestCall(h, callEvent, newServer, oldServer, 1)
			event.IsAlive, event.State = !isBroken, ringkv.WriterAlive
		}},
		{"lapse without a lease", "event-state", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, oldServer, oldServer, 1).Lease = selectValue(isBroken, time.Second, 0)
			addTestCall(h, callEvent, newServer, oldServer, 5)
		}},
		{"closed state without a close", "event-state", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, oldServer, oldServer, 1)
			addTestCall(h, callInterrupt, oldServer, oldServer, selectValue(isBroken, 2.0, 9.0))
			addTestCall(h, callEvent, newServer, oldServer, 5).State = ringkv.WriterClosed
		}},
		{"closed state after an open that returned before its timeout", "event-state", func(h *history, isBroken bool) {
			open := addTestCall(h, callOpen, newServer, newServer, 1)
			open.Lease, open.Timeout = time.Second, selectValue(isBroken, time.Second/2, time.Second)
			addTestCall(h, callEvent, oldServer, newServer, 5).State = ringkv.WriterClosed
		}},
		{"closed state after an open without a lease that reached its timeout", "event-state", func(h *history, isBroken bool) {
			open := addTestCall(h, callOpen, newServer, newServer, 1)
			open.Lease, open.Timeout = selectValue(isBroken, time.Second, 0), time.Second/2
			addTestCall(h, callEvent, oldServer, newServer, 5).State = ringkv.WriterClosed
		}},
		{"closed state after an open that reached its timeout and saved a put", "event-state", func(h *history, isBroken bool) {
			open := addTestCall(h, callOpen, newServer, newServer, 1)
			open.Lease, open.Timeout = time.Second, time.Second/2
			addKeyWrite(h, "asset/1", selectValue(isBroken, oldServer, newServer), kindPut, 2, 1, 1)
			addTestCall(h, callEvent, oldServer, newServer, 5).State = ringkv.WriterClosed
		}},
		{"closed state of a server that still runs", "event-state", func(h *history, isBroken bool) {
			hosted := session{Name: interfaceLibrary + "-1"}
			addTestCall(h, callOpen, hosted, oldServer, 1)
			addTestCall(h, callExit, hosted, session{}, selectValue(isBroken, 4.0, 9.0))
			addTestCall(h, callEvent, newServer, oldServer, 5).State = ringkv.WriterClosed
		}},
		{"adopted state without an adoption", "event-state", func(h *history, isBroken bool) {
			addTestCall(h, callAdopt, newServer, oldServer, selectValue(isBroken, 2.0, 9.0))
			addTestCall(h, callEvent, newServer, oldServer, 5).State = ringkv.WriterAdopted
		}},
		{"failed open that fences its retry", "early-done", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, newServer, session{Name: oldServer.Name}, selectValue(isBroken, 3.0, 1.0)).Outcome = outcomeUnknown
			addTestCall(h, callOpen, oldServer, oldServer, 2)
			addTestCall(h, callDone, oldServer, oldServer, 5).IsFenced = true
		}},
		{"closed error without a close", "early-done", func(h *history, isBroken bool) {
			addTestCall(h, callOpen, oldServer, oldServer, 1).Lease = time.Second
			addTestCall(h, callDone, oldServer, oldServer, 5).IsFenced = !isBroken
		}},
		{"write of a writer that is done", "early-done", func(h *history, isBroken bool) {
			addTestCall(h, callDone, oldServer, oldServer, 2).IsFenced = true
			addKeyWrite(h, "key", oldServer, kindPut, selectValue(isBroken, 2, 3), 1, 1)
		}},
		{"fenced writer that is not done", "late-done", func(h *history, isBroken bool) {
			h.healthy = []interval{{0, time.Minute}}
			addTestCall(h, callOpen, oldServer, oldServer, 1).ReportsDone = true
			addTestCall(h, callAdopt, newServer, oldServer, 2)
			addTestCall(h, callDone, oldServer, oldServer, selectValue(isBroken, 4.0, 4.1)).IsFenced = true
		}},
		{"fenced writer whose process exits", "late-done", func(h *history, isBroken bool) {
			h.healthy = []interval{{0, time.Minute}}
			addTestCall(h, callOpen, oldServer, oldServer, 1).ReportsDone = true
			addTestCall(h, callAdopt, newServer, oldServer, 2)
			addTestCall(h, callExit, oldServer, session{}, selectValue(isBroken, 4.0, 5.0))
		}},
		{"acquired key whose put took longer than its TTL", "ownership", func(h *history, isBroken bool) {
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).TTL = selectValue(isBroken, 100*time.Millisecond, 0)
			addKeyWrite(h, "key", newServer, kindForce, 2, 1, 2)
			addKeyWrite(h, "key", thirdServer, kindAcquire, 3, 0, 4)
		}},
		{"refusal of the only writer", "sole-owner", func(h *history, isBroken bool) {
			addTestCall(h, callAdopt, newServer, oldServer, selectValue(isBroken, 1.0, 9.0))
			w := addKeyWrite(h, timerPrefix+"1", oldServer, kindPut, 2, 1, 0)
			w.Outcome, w.IsNotOwner = outcomeRefused, true
		}},
		{"release of an ephemeral key", "ephemeral-release", func(h *history, isBroken bool) {
			addKeyWrite(h, presencePrefix+"1", oldServer, kindPut, 1, 1, 1).IsEphemeral = true
			addKeyWrite(h, presencePrefix+"1", oldServer, kindReleaseKeepingValue, 2, 0, 0).Outcome = selectValue(isBroken, outcomeRefused, outcomeSaved)
		}},
		{"release without a value that drops the deadline", "late-expiry", func(h *history, isBroken bool) {
			h.healthy = []interval{{0, time.Minute}}
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1).TTL = time.Second
			addKeyWrite(h, "key", oldServer, kindReleaseKeepingValue, 2, 0, 0).TTL = selectValue(isBroken, 5*time.Second, 0)
			addKeyRead(h, "key", 7, 1, 2).Lag = 0
		}},
		{"release without a value that ignores its TTL", "late-expiry", func(h *history, isBroken bool) {
			h.healthy = []interval{{0, time.Minute}}
			addKeyWrite(h, "key", oldServer, kindPut, 1, 1, 1)
			addKeyWrite(h, "key", oldServer, kindReleaseKeepingValue, 2, 0, 0).TTL = selectValue(isBroken, 0, time.Second)
			addKeyRead(h, "key", 7, 1, 2).Lag = 0
		}},
		{"restarted agent that takes its name back", "stored-epoch", func(h *history, isBroken bool) {
			h.checkAgentRestart(agentRestart{HasRival: true, AgentError: selectValue(isBroken, ringkv.ErrFenced, nil)})
		}},
		{"restarted agent that fences its rival", "stored-epoch", func(h *history, isBroken bool) {
			h.checkAgentRestart(agentRestart{HasRival: true, AgentError: ringkv.ErrFenced, RivalError: selectValue(isBroken, nil, ringkv.ErrFenced)})
		}},
		{"restarted agent that is fenced without a rival", "stored-epoch", func(h *history, isBroken bool) {
			h.checkAgentRestart(agentRestart{IsFirstStart: isBroken, AgentError: ringkv.ErrFenced})
		}},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			legal, broken := newHistory(), newHistory()
			testCase.record(legal, false)
			checkWholeHistory(legal)
			require.Empty(t, legal.violations)
			testCase.record(broken, true)
			checkWholeHistory(broken)
			isReported := slices.ContainsFunc(broken.violations, func(v violation) bool { return v.Check == testCase.expectedCheck })
			require.True(t, isReported, "expected %s in %v", testCase.expectedCheck, broken.violations)
		})
	}
}
