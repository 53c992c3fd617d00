package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

var (
	firstSession  = session{"zone", 0}
	secondSession = session{"zone", 1}
	otherSession  = session{"other", 0}
)

// addTestWrite records a write that takes half a second. A counter of 0 gives an unknown outcome.
func addTestWrite(h *history, s session, kind writeKind, startSeconds int, valueID, counter uint64) *write {
	start := time.Duration(startSeconds) * time.Second
	w := &write{Key: "key", Kind: kind, Client: "writer", Session: s, Start: start, End: start + time.Second/2, ValueID: valueID, Outcome: outcomeUnknown}
	if counter > 0 {
		w.Outcome, w.Version = outcomeSaved, ringkv.Version{Generation: 1, Counter: counter}
	}
	h.addWrite(w)
	return w
}

// addTestRead records a read with no lag bound. A counter of 0 gives version 0.0.
func addTestRead(h *history, startSeconds int, valueID, counter uint64) *read {
	start := time.Duration(startSeconds) * time.Second
	r := read{Key: "key", Reader: "view", Start: start, End: start, ValueID: valueID, Lag: unknownLag}
	if counter > 0 {
		r.Version = ringkv.Version{Generation: 1, Counter: counter}
	}
	h.addRead(r)
	return h.reads[len(h.reads)-1]
}

// addTestForcedAcquisition has another name take value 2 at 3 s, and delete it.
func addTestForcedAcquisition(h *history) {
	addTestWrite(h, otherSession, kindForce, 3, 2, 3)
	addTestWrite(h, otherSession, kindDelete, 4, 0, 4)
}

func addTestRefusal(h *history, s session) {
	w := addTestWrite(h, s, kindPut, 5, 3, 0)
	w.Outcome, w.IsNotOwner = outcomeRefused, true
}

func checkWholeHistory(h *history) {
	h.summarizeKeys(h)
	h.writers = indexCalls(h.calls)
	checkCalls(h)
	checkHistory(h)
}

// Each case extends a history in which value 1 is saved at 1 s as 1.1, and value 2 at 2 s as 1.2.
func TestCheckHistory(t *testing.T) {
	cases := []struct {
		name, expectedCheck string
		extend              func(h *history)
	}{
		{"stale read within its lag", "", func(h *history) { addTestRead(h, 3, 1, 1).Lag = time.Second }},
		{"same value under a higher version", "", func(h *history) { addTestRead(h, 3, 2, 9) }},
		{"unknown write applied", "", func(h *history) {
			addTestWrite(h, firstSession, kindPut, 3, 3, 0)
			addTestRead(h, 9, 3, 3)
		}},
		{"purged tombstone", "", func(h *history) {
			addTestRead(h, 3, 2, 2)
			addTestWrite(h, firstSession, kindDelete, 4, 0, 3)
			addTestRead(h, 20, 0, 0).Lag = 0
		}},
		{"acquire after release", "", func(h *history) {
			addTestWrite(h, firstSession, kindRelease, 3, 3, 0)
			addTestWrite(h, otherSession, kindAcquire, 4, 3, 4)
		}},
		{"write during an outage", "quorum", func(h *history) { h.outages = []interval{{0, 2 * time.Second}} }},
		{"write inside a partition", "quorum", func(h *history) { h.clientOutages = []interval{{0, 2 * time.Second}} }},
		{"current backup", "", func(h *history) { addTestRead(h, 3, 2, 0).Reader = backupReader }},
		{"stale backup", "backup", func(h *history) { addTestRead(h, 3, 1, 0).Reader = backupReader }},
		{"constant memory", "", func(h *history) { h.checkGrowth("memory", []float64{50, 100, 98, 103, 99, 104}) }},
		{"growing memory", "resource-growth", func(h *history) { h.checkGrowth("memory", []float64{50, 60, 70, 80, 90, 100}) }},
		{"write after a successor opened", "fencing", func(h *history) { h.openTimes[secondSession] = time.Second }},
		{"write by another name", "ownership", func(h *history) { addTestWrite(h, otherSession, kindPut, 3, 3, 3) }},
		{"former owner that acquires again", "", func(h *history) {
			addTestForcedAcquisition(h)
			addTestWrite(h, secondSession, kindAcquire, 5, 0, 0)
			addTestWrite(h, secondSession, kindPut, 6, 3, 5)
		}},
		{"former owner that is refused", "", func(h *history) { addTestForcedAcquisition(h); addTestRefusal(h, secondSession) }},
		{"former owner that creates the key", "", func(h *history) {
			addTestForcedAcquisition(h)
			addTestWrite(h, firstSession, kindPut, 5, 3, 5).Condition = ifAbsent
		}},
		{"former owner that revives the key", "former-owner", func(h *history) { addTestForcedAcquisition(h); addTestWrite(h, secondSession, kindPut, 5, 3, 5) }},
		{"refusal of the owner's successor", "wrong-refusal", func(h *history) { addTestRefusal(h, secondSession) }},
		{"refusal of a name that never had the key", "wrong-refusal", func(h *history) { addTestForcedAcquisition(h); addTestRefusal(h, session{"third", 0}) }},
		{"create over a value", "condition", func(h *history) { addTestWrite(h, firstSession, kindPut, 3, 3, 3).Condition = ifAbsent }},
		{"update of a deleted key", "condition", func(h *history) {
			addTestWrite(h, firstSession, kindDelete, 3, 0, 3)
			addTestWrite(h, firstSession, kindPut, 4, 3, 4).Condition = ifExists
		}},
		{"value never written", "unwritten-value", func(h *history) { addTestRead(h, 3, 7, 3) }},
		{"refused write read", "refused-write-applied", func(h *history) {
			addTestWrite(h, firstSession, kindPut, 3, 3, 0).Outcome = outcomeRefused
			addTestRead(h, 4, 3, 3)
		}},
		{"two values for one version", "version-conflict", func(h *history) { addTestRead(h, 3, 1, 2) }},
		{"tombstone without a delete", "lost-value", func(h *history) { addTestRead(h, 3, 0, 3) }},
		{"deleted value under a higher version", "resurrection", func(h *history) {
			addTestWrite(h, firstSession, kindDelete, 3, 0, 3)
			addTestRead(h, 4, 2, 4)
		}},
		{"unknown write after a newer one", "write-order", func(h *history) {
			addTestWrite(h, firstSession, kindPut, 0, 3, 0)
			addTestRead(h, 3, 3, 3)
		}},
		{"write below a known version", "version-regression", func(h *history) {
			addTestRead(h, 3, 2, 9)
			addTestWrite(h, firstSession, kindPut, 4, 3, 3)
		}},
		{"understated lag", "stale-read", func(h *history) { addTestRead(h, 4, 1, 1).Lag = time.Second }},
		{"saved key absent", "stale-read", func(h *history) { addTestRead(h, 4, 0, 0).Lag = 0 }},
		{"own write missing", "own-write", func(h *history) { addTestRead(h, 3, 1, 1).Client = "writer" }},
		{"predecessor's write missing", "predecessor-write", func(h *history) { addTestRead(h, 2, 1, 1).Session = secondSession }},
		{"high lag without faults", "healthy-lag", func(h *history) {
			h.healthy = []interval{{0, time.Minute}}
			addTestRead(h, 3, 2, 2).Lag = time.Second
		}},
		{"older version after a newer one", "monotonic-read", func(h *history) {
			addTestRead(h, 3, 2, 2)
			addTestRead(h, 4, 1, 1)
		}},
		{"value after its purged tombstone", "reappearance", func(h *history) {
			addTestWrite(h, firstSession, kindDelete, 3, 0, 3)
			addTestRead(h, 4, 2, 2)
			addTestRead(h, 5, 0, 0)
			addTestRead(h, 6, 2, 2)
		}},
		{"corrupt value", "checksum", func(h *history) {
			value := encodeValue(2, 100)
			value[50]++
			h.getValueID(ringkv.Item{Found: true, Value: value})
		}},
		{"edited value of another key", "checksum", func(h *history) {
			h.getValueID(ringkv.Item{Key: "a", Found: true, Value: encodeEditedValue("b", 2)})
		}},
		{"scan out of order", "scan-order", func(h *history) {
			h.recordScan(read{}, nil, func(yield func(ringkv.Item, error) bool) {
				_ = yield(ringkv.Item{Key: "b"}, nil) && yield(ringkv.Item{Key: "a"}, nil)
			})
		}},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newHistory()
			addTestWrite(h, firstSession, kindPut, 1, 1, 1)
			addTestWrite(h, firstSession, kindPut, 2, 2, 2)
			testCase.extend(h)
			checkWholeHistory(h)
			if testCase.expectedCheck == "" {
				require.Empty(t, h.violations)
				return
			}
			isReported := slices.ContainsFunc(h.violations, func(v violation) bool { return v.Check == testCase.expectedCheck })
			require.True(t, isReported, "expected %s in %v", testCase.expectedCheck, h.violations)
		})
	}
}

func TestSafetyOnlyExcusesOnlyTimingChecks(t *testing.T) {
	slow, lost := violation{Check: "healthy-lag"}, violation{Check: "lost-value"}
	require.False(t, hasFailed(nil, false))
	require.True(t, hasFailed([]violation{slow}, false))
	require.False(t, hasFailed([]violation{slow}, true))
	require.True(t, hasFailed([]violation{slow, lost}, true))
}
