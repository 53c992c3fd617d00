// Package check records what happened to each write, and checks every answer of
// a store against that history.
//
// A key has one writer and is never written after its delete, so the numbers of
// its writes order its states. A value's header names its write.
package check

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// Never is a time after every event.
const Never = time.Duration(math.MaxInt64)

// State is the progress of one write.
type State uint32

// The states of a write.
const (
	// Unissued writes are in the future, or were skipped by a killed application node.
	Unissued State = iota
	Pending
	Saved
	// NotApplied writes failed and must never take effect.
	NotApplied
	// Unknown writes failed and may take effect.
	Unknown
	// Remote writes belong to another load process, which alone knows their outcome.
	Remote
)

type outcome struct {
	state       atomic.Uint32
	wasObserved atomic.Bool
	issuedAt    atomic.Int64
	completedAt atomic.Int64
}

// History holds the outcome of each write of one class. It is safe for concurrent use.
type History struct {
	*workload.Schedule
	violations *Violations
	outcomes   []outcome
	// getTime is set if any write is Remote.
	getTime func() time.Duration
}

// NewHistory returns the history of a class whose initial keys are saved.
func NewHistory(schedule *workload.Schedule, violations *Violations) *History {
	return &History{Schedule: schedule, violations: violations, outcomes: make([]outcome, len(schedule.Writes))}
}

// RecordIssue must be called before write number is passed to the store.
func (h *History) RecordIssue(number int, now time.Duration) {
	h.outcomes[number].issuedAt.Store(int64(now))
	h.outcomes[number].state.Store(uint32(Pending))
}

// RecordCompletion stores the result of write number.
func (h *History) RecordCompletion(number int, now time.Duration, err error) {
	state := Saved
	if errors.Is(err, target.ErrNotApplied) {
		state = NotApplied
	} else if err != nil {
		state = Unknown
	}
	h.outcomes[number].completedAt.Store(int64(now))
	h.outcomes[number].state.Store(uint32(state))
}

// GetState returns the state of write number.
func (h *History) GetState(number int) State { return State(h.outcomes[number].state.Load()) }

// GetTimes returns when write number was issued and completed. They are valid once it has reached those states.
func (h *History) GetTimes(number int) (issuedAt, completedAt time.Duration) {
	return time.Duration(h.outcomes[number].issuedAt.Load()), time.Duration(h.outcomes[number].completedAt.Load())
}

// Observation is an answer, resolved to the write that produced it.
type Observation struct {
	// Number is 0 for an initial value, and for a key that is absent before its create.
	Number  int32
	Found   bool
	Version target.Version
	// isAmbiguous is true for an absent key that is either not yet created or already deleted.
	isAmbiguous bool
}

// ResolveItem checks the contents of an answer for keyIndex and returns its write.
// previous is the reader's last observation of the key. It reports false after a violation.
func (h *History) ResolveItem(keyIndex int, item *target.Item, previous Observation) (Observation, bool) {
	if !item.Found {
		return h.resolveAbsence(keyIndex, previous)
	}
	number, isKnown := h.findWrite(keyIndex, item.Value)
	if !isKnown {
		h.reportKey(WrongBytes, keyIndex, "value of %d bytes with header %x is from no write to this key",
			len(item.Value), item.Value[:min(len(item.Value), workload.ValueHeaderBytes)])
		return Observation{}, false
	}
	if !h.Values.IsEqual(item.Value, keyIndex, number) {
		h.reportKey(WrongBytes, keyIndex, "value of %d bytes differs from write %d", len(item.Value), number)
		return Observation{}, false
	}
	if number != 0 {
		if !h.mayBeIssued(number) {
			h.reportKey(UnissuedWrite, keyIndex, "write %d is visible and was not issued", number)
			return Observation{}, false
		}
		h.markObserved(int32(number))
	}
	return Observation{Number: int32(number), Found: true, Version: item.Version}, true
}

func (h *History) findWrite(keyIndex int, value []byte) (int, bool) {
	if len(value) < workload.ValueHeaderBytes {
		return 0, false
	}
	number := workload.ParseWriteNumber(value)
	if number == 0 {
		return 0, keyIndex < h.Class.KeyCount
	}
	if number >= uint64(len(h.Writes)) {
		return 0, false
	}
	return int(number), int(h.Writes[number].KeyIndex) == keyIndex && h.Writes[number].Kind != workload.Delete
}

func (h *History) markObserved(number int32) {
	// Loading first keeps the cache line shared between the subscribers.
	if wasObserved := &h.outcomes[number].wasObserved; !wasObserved.Load() {
		wasObserved.Store(true)
	}
}

func (h *History) resolveAbsence(keyIndex int, previous Observation) (Observation, bool) {
	last := h.LastWrites[keyIndex]
	mayBeDeleted := last != 0 && h.Writes[last].Kind == workload.Delete && h.mayBeIssued(int(last))
	mayBeUncreated := keyIndex >= h.Class.KeyCount && previous.Number == 0
	switch {
	case mayBeUncreated:
		return Observation{isAmbiguous: mayBeDeleted && h.GetState(int(last)) != NotApplied}, true
	case mayBeDeleted:
		h.markObserved(last)
		return Observation{Number: last}, true
	}
	h.reportKey(MissingKey, keyIndex, "absent after write %d with no delete issued", previous.Number)
	return Observation{}, false
}

// CheckOrder checks that a reader that had seen previous may then see current.
// One value may appear under several versions, because recovery rewrites it.
func (h *History) CheckOrder(keyIndex int, previous, current Observation) bool {
	switch order := current.Version.Compare(previous.Version); {
	case current.Number < previous.Number && current.Found && h.Writes[previous.Number].Kind == workload.Delete:
		h.reportKey(RevivedKey, keyIndex, "write %d at version %v after delete %d", current.Number, current.Version, previous.Number)
	case current.Number < previous.Number:
		h.reportKey(OlderValue, keyIndex, "write %d at version %v after write %d at version %v",
			current.Number, current.Version, previous.Number, previous.Version)
	case current.Found && previous.Found && (order < 0 || order == 0 && current.Number != previous.Number):
		h.reportKey(VersionOrder, keyIndex, "version %v of write %d after version %v of write %d",
			current.Version, current.Number, previous.Version, previous.Number)
	default:
		return true
	}
	return false
}

// CheckFreshness reports a violation of kind if observation misses a write that
// was issued from issuedFrom on and acknowledged before savedBefore.
func (h *History) CheckFreshness(kind Kind, keyIndex int, observation Observation, issuedFrom, savedBefore time.Duration) {
	if observation.isAmbiguous {
		return
	}
	for number := h.GetNextWrite(keyIndex, observation.Number); number != 0 && h.Writes[number].At < savedBefore; number = h.Writes[number].Next {
		if state := h.GetState(int(number)); state != Saved {
			if state == Remote {
				h.recordClaim(number, savedBefore)
			}
			continue
		}
		if issuedAt, savedAt := h.GetTimes(int(number)); issuedAt >= issuedFrom && savedAt < savedBefore {
			h.reportKey(kind, keyIndex, "read returned write %d (found %t, version %v), expected write %d, saved at %v, before %v",
				observation.Number, observation.Found, observation.Version, number, savedAt, savedBefore)
			return
		}
	}
}

// CheckFailedWrites reports the writes that were observed although the store promised that they were not applied.
func (h *History) CheckFailedWrites() {
	for number := range h.outcomes {
		if h.GetState(number) == NotApplied && h.outcomes[number].wasObserved.Load() {
			h.reportKey(FailedWriteVisible, int(h.Writes[number].KeyIndex), "write %d was refused and is visible", number)
		}
	}
}

func (h *History) reportKey(kind Kind, keyIndex int, format string, arguments ...any) {
	h.violations.Report(kind, "key %s: %s", h.Class.FormatKey(keyIndex), fmt.Sprintf(format, arguments...))
}

// CheckFinalValue checks a read made after convergence: it must reflect every
// write saved before savedBefore, and every write that any reader has seen. It
// returns the number of the write that was read, or 0.
func (h *History) CheckFinalValue(keyIndex int, item *target.Item, savedBefore time.Duration) int32 {
	observation, isValid := h.ResolveItem(keyIndex, item, Observation{})
	if !isValid || observation.isAmbiguous {
		return 0
	}
	for number := h.GetNextWrite(keyIndex, observation.Number); number != 0; number = h.Writes[number].Next {
		_, completedAt := h.GetTimes(int(number))
		isSaved := h.GetState(int(number)) == Saved && completedAt < savedBefore
		if !isSaved && !h.outcomes[number].wasObserved.Load() {
			continue
		}
		kind := LostWrite
		if h.Writes[number].Kind == workload.Delete {
			kind = RevivedKey
		}
		h.reportKey(kind, keyIndex, "final read returned write %d (found %t), expected write %d", observation.Number, item.Found, number)
		break
	}
	return observation.Number
}
