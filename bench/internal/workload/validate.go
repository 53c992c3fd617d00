package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// problems collects validation errors, so that one run reports all of them.
type problems struct {
	path   string
	errors []error
}

func (p *problems) require(isValid bool, format string, arguments ...any) {
	if !isValid {
		p.errors = append(p.errors, fmt.Errorf("%s%s", p.path, fmt.Sprintf(format, arguments...)))
	}
}

func (w *Workload) validate() error {
	var p problems
	p.require(w.DurationSeconds > 0, "duration_s is %v, expected a positive number", w.DurationSeconds)
	p.require(w.StorageNodeCount >= 3, "storage_node_count is %d, expected at least 3", w.StorageNodeCount)
	p.require(w.RackCount == 0 || w.RackCount >= 3 && w.RackCount <= w.StorageNodeCount,
		"rack_count is %d, expected 0, or 3 to storage_node_count %d", w.RackCount, w.StorageNodeCount)
	p.require(w.ApplicationNodeCount >= 1, "application_node_count is %d, expected at least 1", w.ApplicationNodeCount)
	p.require(w.TickHertz > 0, "tick_hz is %v, expected a positive number", w.TickHertz)
	p.require(w.RelayRoundTripMilliseconds >= 0, "relay_round_trip_ms is %v, expected at least 0", w.RelayRoundTripMilliseconds)
	p.require(w.RemoteRackRoundTripMilliseconds == 0 || w.RemoteRackRoundTripMilliseconds > 0 && w.RackCount > 0 && w.RelayRoundTripMilliseconds == 0,
		"remote_rack_round_trip_ms is %v, expected 0, or a positive number with a rack_count and no relay_round_trip_ms", w.RemoteRackRoundTripMilliseconds)
	p.require(len(w.Classes) > 0, "classes is empty")
	for index := range w.Classes {
		p.path = fmt.Sprintf("classes[%d].", index)
		w.validateClass(&p, index)
	}
	for index, burst := range w.Bursts {
		p.path = fmt.Sprintf("bursts[%d].", index)
		p.require(slices.ContainsFunc(w.Classes, func(class Class) bool { return class.Prefix == burst.Prefix }),
			"prefix %q matches no class", burst.Prefix)
		p.require(burst.AtSeconds >= 0 && burst.DurationSeconds > 0,
			"at_s is %v and duration_s is %v, expected a non-empty interval", burst.AtSeconds, burst.DurationSeconds)
		for _, factor := range []*float64{burst.WriteFactor, burst.ReadFactor, burst.ChurnFactor} {
			p.require(getFactor(factor) >= 0, "factor %v is negative", getFactor(factor))
		}
	}
	for index := range w.Faults {
		p.path = fmt.Sprintf("faults[%d].", index)
		w.validateFault(&p, index)
	}
	return errors.Join(p.errors...)
}

func (w *Workload) validateClass(p *problems, index int) {
	class := &w.Classes[index]
	for _, other := range w.Classes[:index] {
		p.require(class.Prefix != other.Prefix, "prefix %q is used by an earlier class", class.Prefix)
	}
	p.require(strings.TrimRight(class.Prefix, "0123456789") == class.Prefix,
		"prefix %q ends in a digit, which makes its keys ambiguous", class.Prefix)
	p.require(class.PrefixCount >= 1, "prefix_count is %d, expected at least 1", class.PrefixCount)
	p.require(class.ActiveKeyCount >= 1 && class.ActiveKeyCount <= class.KeyCount,
		"active_key_count is %d, expected 1 to key_count %d", class.ActiveKeyCount, class.KeyCount)
	p.require(class.WriterCount >= 1, "writer_count is %d, expected at least 1", class.WriterCount)
	p.require(class.WritesPerSecond >= 0, "writes_per_s is %v, expected at least 0", class.WritesPerSecond)
	p.require(class.WriteSkew >= 0, "write_skew is %v, expected at least 0", class.WriteSkew)
	p.require(class.Compressibility >= 0 && class.Compressibility <= 1,
		"compressibility is %v, expected 0 to 1", class.Compressibility)
	p.require(class.Encoding == "" || documentEncodings[class.Encoding] != nil,
		"encoding is %q, expected none, %q or %q", class.Encoding, EncodingJSON, EncodingProtobuf)
	p.require(class.CreateShare >= 0 && class.DeleteShare >= 0 && class.CreateShare+class.DeleteShare <= 1,
		"create_share is %v and delete_share is %v, expected a sum of 0 to 1", class.CreateShare, class.DeleteShare)
	probabilitySum := 0.0
	for _, bucket := range class.ValueBytes {
		probabilitySum += bucket[0]
		p.require(bucket[0] >= 0 && bucket[1] >= ValueHeaderBytes && bucket[1] <= bucket[2],
			"value_bytes has bucket %v, expected [probability, min, max] with %d <= min <= max", bucket, ValueHeaderBytes)
	}
	p.require(math.Abs(probabilitySum-1) < 1e-6, "value_bytes probabilities sum to %v, expected 1", probabilitySum)

	for groupIndex, group := range class.Readers {
		p.path = fmt.Sprintf("classes[%d].readers[%d].", index, groupIndex)
		first, last := group.NodePercent[0], group.NodePercent[1]
		p.require(first >= 0 && first < last && last <= 100, "node_percent is %v, expected 0 <= a < b <= 100", group.NodePercent)
		for _, other := range class.Readers[:groupIndex] {
			p.require(last <= other.NodePercent[0] || other.NodePercent[1] <= first,
				"node_percent %v overlaps %v", group.NodePercent, other.NodePercent)
		}
		p.require(group.WorkingSet.KeyCount >= 0 && group.WorkingSet.KeyCount <= class.ActiveKeyCount,
			"working_set is %d, expected 0 to active_key_count %d", group.WorkingSet.KeyCount, class.ActiveKeyCount)
		p.require(min(group.Skew, float64(group.ReadsPerTick), group.ChurnPerSecond, group.ColdReadsPerSecond) >= 0,
			"skew, reads_per_tick, churn_per_s or cold_reads_per_s is negative")
		p.require(group.ReadsPerTick == 0 || group.WorkingSet != WorkingSet{},
			"reads_per_tick is %d without a working_set", group.ReadsPerTick)
		p.require(group.ChurnPerSecond == 0 || group.WorkingSet.KeyCount > 0,
			"churn_per_s is %v without an integer working_set", group.ChurnPerSecond)
	}
}

func (w *Workload) validateFault(p *problems, index int) {
	fault := w.Faults[index]
	applicationActions := []string{ActionKill, ActionPause, ActionPartition, ActionClockJump}
	actions := append([]string{
		ActionRestart, ActionPowerLoss, ActionSilentKill, ActionWipeDisk, ActionRestoreDisk, ActionJoin, ActionLeave,
		ActionOverload, ActionSlowDisk, ActionSlowLink, ActionSlowCPU, ActionBackup,
	}, applicationActions...)
	targets := []string{
		TargetRandom, TargetHottest, TargetNeighbor, TargetPrevious, TargetNext, TargetAll, TargetRack, TargetApplication,
		TargetCopySource, TargetCopyReceiver, TargetControllerLeader, TargetRelay, TargetAllRelays,
	}
	p.require(slices.Contains(actions, fault.Action), "action is %q, expected one of %v", fault.Action, actions)
	p.require(fault.AtSeconds >= 0 && fault.AtSeconds < w.DurationSeconds,
		"at_s is %v, expected a time within duration_s %v", fault.AtSeconds, w.DurationSeconds)
	p.require(fault.DurationSeconds >= 0, "duration_s is %v, expected at least 0", fault.DurationSeconds)
	if index > 0 {
		previous := w.Faults[index-1].AtSeconds
		p.require(fault.AtSeconds >= previous, "at_s %v precedes the previous fault's %v", fault.AtSeconds, previous)
	} else {
		p.require(!fault.HasRelativeTarget(), "target %q needs an earlier fault", fault.Target)
	}
	if fault.Action == ActionJoin {
		p.require(fault.Target == "", "target is %q, expected none for a join", fault.Target)
	} else {
		p.require(slices.Contains(targets, fault.Target), "target is %q, expected one of %v", fault.Target, targets)
	}
	p.require(fault.Rack == nil || fault.Target == TargetRack && *fault.Rack >= 0 && *fault.Rack < w.RackCount, "rack needs the target %q, and must be from 0 to rack_count - 1", TargetRack)
	p.require(fault.Target != TargetRack || w.RackCount > 0, "target %q needs a rack_count", fault.Target)
	p.require(fault.NodeCount >= 0, "node_count is %d, expected at least 0", fault.NodeCount)
	p.require(fault.NodeCount == 0 || !slices.Contains([]string{TargetAll, TargetRack, TargetPrevious, TargetApplication, TargetRelay, TargetAllRelays}, fault.Target),
		"node_count is %d, expected none for the target %q", fault.NodeCount, fault.Target)
	if w.TargetsApplication(index) {
		p.require(slices.Contains(applicationActions, fault.Action), "action %q does not apply to an application node", fault.Action)
	}
	if isRelayTarget(w.resolveTarget(index)) {
		p.require(slices.Contains([]string{ActionKill, ActionRestart, ActionPause, ActionPartition}, fault.Action), "action %q does not apply to a relay", fault.Action)
	}
	p.require(!fault.EndsByItself() || fault.DurationSeconds == 0, "duration_s is %v, expected none for a %s", fault.DurationSeconds, fault.Action)
	switch fault.Action {
	case ActionBackup:
		p.require(fault.Target == TargetAll, "target is %q, expected %q for a backup", fault.Target, TargetAll)
	case ActionPartition:
		sides := []string{IsolateStorage, IsolateApplication, IsolateAll}
		p.require(slices.Contains(sides, fault.IsolateFrom), "isolate_from is %q, expected one of %v", fault.IsolateFrom, sides)
	case ActionOverload:
		p.require(fault.Target == TargetAll, "target is %q, expected %q for an overload", fault.Target, TargetAll)
		p.require(fault.WriteFactor > 1 && fault.DurationSeconds > 0,
			"write_factor is %v and duration_s is %v, expected more than 1 and more than 0", fault.WriteFactor, fault.DurationSeconds)
	case ActionSlowDisk:
		p.require(fault.FsyncMilliseconds > 0, "fsync_ms is %v, expected a positive number", fault.FsyncMilliseconds)
	case ActionSlowLink:
		p.require(fault.MegabitsPerSecond > 0, "mbit_per_s is %v, expected a positive number", fault.MegabitsPerSecond)
	case ActionSlowCPU:
		p.require(fault.CPUPercent > 0 && fault.CPUPercent < 100 && fault.DurationSeconds > 0,
			"cpu_percent is %v and duration_s is %v, expected a value in (0, 100) and more than 0", fault.CPUPercent, fault.DurationSeconds)
	case ActionRestoreDisk:
		p.require(fault.AgeSeconds > 0 && fault.AgeSeconds <= fault.AtSeconds,
			"age_s is %v, expected a value in (0, at_s %v]", fault.AgeSeconds, fault.AtSeconds)
	}
}

// TargetsApplication reports whether the fault at index applies to an application node.
func (w *Workload) TargetsApplication(index int) bool {
	return w.resolveTarget(index) == TargetApplication
}

func isRelayTarget(target string) bool { return target == TargetRelay || target == TargetAllRelays }

// HasRelayFault reports whether any fault applies to a relay.
func (w *Workload) HasRelayFault() bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return isRelayTarget(fault.Target) })
}

// resolveTarget returns the target of the fault at index, or the one that its TargetPrevious refers to.
func (w *Workload) resolveTarget(index int) string {
	for index > 0 && w.Faults[index].Target == TargetPrevious {
		index--
	}
	return w.Faults[index].Target
}
