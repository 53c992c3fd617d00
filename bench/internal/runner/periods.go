package runner

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// inFlightMargin extends a fault backwards, over the writes in flight when it starts.
const inFlightMargin = 50 * time.Millisecond

// interval is the times from start to just before end.
type interval struct{ start, end time.Duration }

func (i interval) contains(at time.Duration) bool { return i.start <= at && at < i.end }

// affects reports whether a write scheduled at time at may be in flight during i.
func (i interval) affects(at time.Duration) bool {
	return i.start < i.end && i.start-inFlightMargin <= at && at < i.end
}

func (f *faultRunner) isHealthy(at time.Duration) bool {
	return !slices.ContainsFunc(f.list, func(fault *fault) bool { return fault.outer.affects(at) || fault.snapshot.affects(at) })
}

// stopsReplication reports whether the target of the fault can be part of no quorum.
func (f *fault) stopsReplication() bool {
	switch f.Action {
	case workload.ActionJoin, workload.ActionLeave, workload.ActionClockJump,
		workload.ActionOverload, workload.ActionSlowDisk, workload.ActionSlowLink, workload.ActionSlowCPU, workload.ActionBackup:
		return false
	default:
		return f.IsolateFrom != workload.IsolateApplication
	}
}

// hasQuorum reports whether 2 of voters have no fault that stops replication and satisfies isInEffect.
func (f *faultRunner) hasQuorum(voters []int, isInEffect func(*fault) bool) bool {
	availableCount := 0
	for _, voter := range voters {
		if !f.isStopped(voter, isInEffect) {
			availableCount++
		}
	}
	return availableCount >= 2
}

func (f *faultRunner) isStopped(nodeIndex int, isInEffect func(*fault) bool) bool {
	return slices.ContainsFunc(f.list, func(fault *fault) bool {
		return fault.stopsReplication() && slices.Contains(fault.nodeIndexes, nodeIndex) && isInEffect(fault)
	})
}

// faultWindow is one second of one fault.
type faultWindow struct{ faultIndex, second int }

// listWindows returns the windows that a write to key at time at belongs to: the windows
// of the faults on a relay or on a replica of key, if key has a quorum.
func (f *faultRunner) listWindows(key string, at time.Duration) (windows []faultWindow) {
	isInEffect := func(other *fault) bool { return other.outer.affects(at) }
	for _, current := range f.list {
		if !isInEffect(current) {
			continue
		}
		// Each fault has its own placement: an earlier one may have changed the voters.
		voters := current.findVoters(key)
		if !f.hasQuorum(voters, isInEffect) {
			return nil
		}
		if current.relays != nil || containsAny(voters, current.nodeIndexes) {
			// A last, partial second belongs to the window before it.
			start := current.outer.start - inFlightMargin
			lastSecond := max(0, (min(current.outer.end, f.Workload.GetDuration())-start)/time.Second-1)
			windows = append(windows, faultWindow{current.index, int(min((at-start)/time.Second, lastSecond))})
		}
	}
	return windows
}

// sumChangedBytes returns the size of the values that the target of fault missed:
// the last saved value of each of its keys that changed during the fault.
func (f *faultRunner) sumChangedBytes(fault *fault) (changedBytes int64) {
	for _, class := range f.classes {
		sizes := map[int32]int{}
		for number := 1; number < len(class.Writes); number++ {
			write := class.Writes[number]
			if fault.outer.contains(write.At) && class.GetState(number) == check.Saved &&
				containsAny(fault.findVoters(class.getKey(int(write.KeyIndex))), fault.nodeIndexes) {
				sizes[write.KeyIndex] = class.GetValueSize(number)
			}
		}
		for _, size := range sizes {
			changedBytes += int64(size)
		}
	}
	return changedBytes
}
