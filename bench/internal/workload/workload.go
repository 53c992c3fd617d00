// Package workload parses workload files and expands them into deterministic
// schedules of writes, keys and values.
package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// Workload describes the traffic and faults of one run. The benchmark's README
// defines every field.
type Workload struct {
	Name                 string  `json:"name"`
	Seed                 int64   `json:"seed"`
	DurationSeconds      float64 `json:"duration_s"`
	StorageNodeCount     int     `json:"storage_node_count"`
	RackCount            int     `json:"rack_count"`
	ApplicationNodeCount int     `json:"application_node_count"`
	TickHertz            float64 `json:"tick_hz"`
	ReplaceAfterSeconds  float64 `json:"replace_after_s"`
	LogRetentionBytes    int64   `json:"log_retention_bytes"`
	// StartsAtOnce makes all application nodes connect, and load their working sets, at the same time.
	StartsAtOnce bool `json:"starts_at_once"`
	// RelayRoundTripMilliseconds is added between the relays and the storage nodes.
	RelayRoundTripMilliseconds float64 `json:"relay_round_trip_ms"`
	// RemoteRackRoundTripMilliseconds is added between the last rack, with its application nodes, and all else.
	RemoteRackRoundTripMilliseconds float64 `json:"remote_rack_round_trip_ms"`
	Classes                         []Class `json:"classes"`
	Bursts                          []Burst `json:"bursts"`
	Faults                          []Fault `json:"faults"`
	// WarmupSeconds is the start of the run that the figures leave out. AddWarmup sets it.
	WarmupSeconds float64 `json:"-"`
}

// Class is a set of keys with one traffic pattern.
type Class struct {
	Prefix         string `json:"prefix"`
	PrefixCount    int    `json:"prefix_count"`
	KeyCount       int    `json:"key_count"`
	ActiveKeyCount int    `json:"active_key_count"`
	// ValueBytes holds buckets of [probability, minimum, maximum].
	ValueBytes      [][3]float64  `json:"value_bytes"`
	Compressibility float64       `json:"compressibility"`
	Encoding        string        `json:"encoding"`
	WriterCount     int           `json:"writer_count"`
	WritesPerSecond float64       `json:"writes_per_s"`
	CreateShare     float64       `json:"create_share"`
	DeleteShare     float64       `json:"delete_share"`
	WriteSkew       float64       `json:"write_skew"`
	Readers         []ReaderGroup `json:"readers"`
}

// ReaderGroup is the reads that each of a run of application nodes makes in one class.
type ReaderGroup struct {
	NodePercent        [2]float64 `json:"node_percent"`
	WorkingSet         WorkingSet `json:"working_set"`
	Skew               float64    `json:"skew"`
	ReadsPerTick       int        `json:"reads_per_tick"`
	ChurnPerSecond     float64    `json:"churn_per_s"`
	ColdReadsPerSecond float64    `json:"cold_reads_per_s"`
}

// WorkingSet is either a number of keys or a whole sub-prefix.
type WorkingSet struct {
	KeyCount int
	IsPrefix bool
}

// UnmarshalJSON accepts an integer or the string "prefix".
func (s *WorkingSet) UnmarshalJSON(data []byte) error {
	if string(data) == `"prefix"` {
		s.IsPrefix = true
		return nil
	}
	if json.Unmarshal(data, &s.KeyCount) != nil {
		return fmt.Errorf(`working_set is %s, expected an integer or "prefix"`, data)
	}
	return nil
}

// Burst multiplies the rates of one class for an interval. A nil factor is 1.
type Burst struct {
	AtSeconds       float64  `json:"at_s"`
	DurationSeconds float64  `json:"duration_s"`
	Prefix          string   `json:"prefix"`
	WriteFactor     *float64 `json:"write_factor"`
	ReadFactor      *float64 `json:"read_factor"`
	ChurnFactor     *float64 `json:"churn_factor"`
}

// Fault is one action on a target. A DurationSeconds of zero means permanent.
type Fault struct {
	// Rack, unless nil, is the index of the rack for TargetRack.
	Rack              *int    `json:"rack"`
	AtSeconds         float64 `json:"at_s"`
	Action            string  `json:"action"`
	Target            string  `json:"target"`
	NodeCount         int     `json:"node_count"`
	DurationSeconds   float64 `json:"duration_s"`
	IsolateFrom       string  `json:"isolate_from"`
	AgeSeconds        float64 `json:"age_s"`
	OffsetSeconds     float64 `json:"offset_s"`
	WriteFactor       float64 `json:"write_factor"`
	FsyncMilliseconds float64 `json:"fsync_ms"`
	MegabitsPerSecond float64 `json:"mbit_per_s"`
	CPUPercent        float64 `json:"cpu_percent"`
}

// HasRelativeTarget reports whether the target depends on the target of the preceding fault.
func (f Fault) HasRelativeTarget() bool {
	return f.Target == TargetPrevious || f.Target == TargetNeighbor || f.Target == TargetNext
}

// EndsByItself reports whether the action is an operation, which takes no duration.
func (f Fault) EndsByItself() bool {
	return slices.Contains([]string{ActionJoin, ActionLeave, ActionRestart, ActionBackup}, f.Action)
}

// The values of Fault.Action.
const (
	ActionKill        = "kill"
	ActionRestart     = "restart"
	ActionPowerLoss   = "power_loss"
	ActionPause       = "pause"
	ActionPartition   = "partition"
	ActionWipeDisk    = "wipe_disk"
	ActionRestoreDisk = "restore_disk"
	ActionClockJump   = "clock_jump"
	ActionJoin        = "join"
	ActionLeave       = "leave"
	ActionSilentKill  = "silent_kill"
	ActionOverload    = "overload"
	ActionSlowDisk    = "slow_disk"
	ActionBackup      = "backup"
	ActionSlowLink    = "slow_link"
	ActionSlowCPU     = "slow_cpu"
)

// The values of Fault.Target.
const (
	TargetRandom           = "random"
	TargetHottest          = "hottest"
	TargetNeighbor         = "neighbor"
	TargetPrevious         = "previous"
	TargetNext             = "next"
	TargetAll              = "all"
	TargetRack             = "rack"
	TargetApplication      = "application"
	TargetRelay            = "relay"
	TargetAllRelays        = "all_relays"
	TargetCopySource       = "copy_source"
	TargetCopyReceiver     = "copy_receiver"
	TargetControllerLeader = "controller_leader"
)

// The values of Fault.IsolateFrom.
const (
	IsolateStorage     = "storage"
	IsolateApplication = "application"
	IsolateAll         = "all"
)

// ToDuration converts a number of seconds from a workload file.
func ToDuration(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

// GetDuration returns the length of the run.
func (w *Workload) GetDuration() time.Duration { return ToDuration(w.DurationSeconds) }

// GetRack returns the rack of a storage node. RackCount must not be zero.
func (w *Workload) GetRack(nodeIndex int) int { return nodeIndex % w.RackCount }

// HasAction reports whether a fault has one of actions.
func (w *Workload) HasAction(actions ...string) bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return slices.Contains(actions, fault.Action) })
}

// FindReaderGroup returns the group of class that contains application node nodeIndex, or nil.
func (w *Workload) FindReaderGroup(class *Class, nodeIndex int) *ReaderGroup {
	for index := range class.Readers {
		if w.isInGroup(&class.Readers[index], nodeIndex) {
			return &class.Readers[index]
		}
	}
	return nil
}

func (w *Workload) isInGroup(group *ReaderGroup, nodeIndex int) bool {
	nodeCount := float64(w.ApplicationNodeCount)
	return int(group.NodePercent[0]*nodeCount/100) <= nodeIndex && nodeIndex < int(group.NodePercent[1]*nodeCount/100)
}

// HasSubscribers reports whether any reader group of c has a working set.
func (c *Class) HasSubscribers() bool {
	return slices.ContainsFunc(c.Readers, func(group ReaderGroup) bool { return group.WorkingSet != WorkingSet{} })
}

// Scale returns a copy of w for storageNodeCount nodes and durationSeconds, with
// the same traffic for each node and dataShare of the inactive keys.
func (w *Workload) Scale(storageNodeCount int, dataShare, durationSeconds float64) (*Workload, error) {
	if dataShare <= 0 || dataShare > 1 {
		return nil, fmt.Errorf("data share is %v, expected a value in (0, 1]", dataShare)
	}
	nodeFactor := float64(storageNodeCount) / float64(w.StorageNodeCount)
	timeFactor := durationSeconds / w.DurationSeconds
	scaleCount := func(count int) int { return max(1, int(math.Round(float64(count)*nodeFactor))) }

	scaled := *w
	scaled.StorageNodeCount, scaled.DurationSeconds = storageNodeCount, durationSeconds
	scaled.ApplicationNodeCount = scaleCount(w.ApplicationNodeCount)
	scaled.Classes, scaled.Bursts, scaled.Faults = slices.Clone(w.Classes), slices.Clone(w.Bursts), slices.Clone(w.Faults)
	for index := range scaled.Classes {
		class := &scaled.Classes[index]
		inactiveKeyCount := int(math.Round(float64(class.KeyCount-class.ActiveKeyCount) * nodeFactor * dataShare))
		class.PrefixCount, class.WriterCount = scaleCount(class.PrefixCount), scaleCount(class.WriterCount)
		class.ActiveKeyCount = scaleCount(class.ActiveKeyCount)
		class.KeyCount = class.ActiveKeyCount + inactiveKeyCount
		class.WritesPerSecond *= nodeFactor
		class.Readers = slices.Clone(class.Readers)
		for groupIndex := range class.Readers {
			workingSet := &class.Readers[groupIndex].WorkingSet
			workingSet.KeyCount = min(workingSet.KeyCount, class.ActiveKeyCount)
		}
	}
	for index := range scaled.Bursts {
		scaled.Bursts[index].AtSeconds *= timeFactor
		scaled.Bursts[index].DurationSeconds *= timeFactor
	}
	for index := range scaled.Faults {
		fault := &scaled.Faults[index]
		fault.AtSeconds *= timeFactor
		fault.DurationSeconds *= timeFactor
		fault.AgeSeconds *= timeFactor
	}
	return &scaled, scaled.validate()
}

// AddWarmup inserts seconds of the normal traffic before the bursts and faults.
func (w *Workload) AddWarmup(seconds float64) error {
	if seconds < 0 {
		return fmt.Errorf("warmup is %v s, expected at least 0", seconds)
	}
	w.WarmupSeconds += seconds
	w.DurationSeconds += seconds
	for index := range w.Bursts {
		w.Bursts[index].AtSeconds += seconds
	}
	for index := range w.Faults {
		w.Faults[index].AtSeconds += seconds
	}
	return nil
}
