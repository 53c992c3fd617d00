package ringkv

import (
	"errors"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
)

// laterWrites describes what the program has submitted for a key since a scan's acquisition of it.
type laterWrites struct {
	// futures has the writes from the oldest incomplete one on. mayBeSaved stands for the earlier ones.
	futures              []*Future
	hasWrite, mayBeSaved bool
	// mayEndRefusal says that a lost or blocked key does not refuse every one of the writes.
	mayEndRefusal bool
	// acquiredValue is the result of this scan, and confirmedValues has those that other scans have delivered since.
	acquiredValue   ownership.DeliveredValue
	confirmedValues []ownership.DeliveredValue
}

// addWrite adds future, whose operation on the key is member.
func (l *laterWrites) addWrite(future *Future, member *writer.Operation) {
	l.hasWrite = true
	l.mayEndRefusal = l.mayEndRefusal || member.Kind.Acquires() || member.Condition == writer.IfAbsent
	if value, isConfirmation := member.GetConfirmedValue(); isConfirmation {
		// Two values suffice to show that one differs from acquiredValue.
		if len(l.confirmedValues) < 2 && !slices.Contains(l.confirmedValues, value) {
			l.confirmedValues = append(l.confirmedValues, value)
		}
		return
	}
	for len(l.futures) > 0 && l.futures[0].isDone.Load() {
		l.mayBeSaved = l.mayBeSaved || isSavedOrUnknown(l.futures[0].result)
		l.futures[0], l.futures = nil, l.futures[1:]
	}
	l.futures = append(l.futures, future)
}

// mayReplaceValue reports whether the key, or the program's state of it, may differ from acquiredValue. An incomplete write counts if countsIncomplete.
func (l *laterWrites) mayReplaceValue(countsIncomplete bool) bool {
	hasOtherValue := slices.ContainsFunc(l.confirmedValues, func(value ownership.DeliveredValue) bool { return value != l.acquiredValue })
	return l.mayBeSaved || hasOtherValue || slices.ContainsFunc(l.futures, func(future *Future) bool {
		if !future.isDone.Load() {
			return countsIncomplete
		}
		return isSavedOrUnknown(future.result)
	})
}

func isSavedOrUnknown(result writer.Result) bool {
	return result.Err == nil || errors.Is(result.Err, ErrOutcomeUnknown)
}
