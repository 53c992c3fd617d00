package runner

import (
	"errors"
	"fmt"
	"log"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/histogram"
)

const maxMergedExampleCount = 20

// MergedResult is the report of a run on many machines. Its latencies cover the
// whole run, because the load processes do not know when faults were applied.
type MergedResult struct {
	Result
	StartUnixSeconds      float64 `json:"start_unix_s"`
	ClockError            float64 `json:"clock_error_ms"`
	RoundTripP50          float64 `json:"round_trip_p50_ms"`
	RoundTripP99          float64 `json:"round_trip_p99_ms"`
	SameProcessVisibleP50 float64 `json:"same_process_visible_p50_ms"`
	SameProcessVisibleP99 float64 `json:"same_process_visible_p99_ms"`
	SavedBytesPerSecond   float64 `json:"saved_bytes_per_s"`
	MaxLag                float64 `json:"max_lag_ms"`
	ConnectSeconds        float64 `json:"connect_s"`
}

// MergeShares combines the results of all processes of one run, checks each
// process's reads against the others' writes, and logs the timeline.
func MergeShares(shares []*ShareResult, logger *log.Logger) (*MergedResult, error) {
	if err := validateShares(shares); err != nil {
		return nil, err
	}
	first := shares[0]
	total := &ShareResult{
		Workload: first.Workload, LoadFactor: first.LoadFactor, StartTime: first.StartTime,
		Seconds: make([]ShareSecond, len(first.Seconds)), ClassVisible: make([]histogram.Histogram, len(first.ClassVisible)),
		ErrorCounts: map[string]int{}, FirstErrors: map[string]string{}, ViolationCounts: map[check.Kind]int{},
	}
	for _, share := range shares {
		total.addShare(share)
	}
	// Two processes can err in opposite directions.
	total.ClockError *= 2
	schedules, err := first.Workload.BuildSchedules(first.LoadFactor)
	if err != nil {
		return nil, err
	}
	var violations check.Violations
	for classIndex, schedule := range schedules {
		var evidences []check.Evidence
		for _, share := range shares {
			evidences = append(evidences, share.Evidences[classIndex])
		}
		check.NewHistory(schedule, &violations).CheckEvidence(evidences, total.ClockError)
	}
	total.addViolations(violations.GetSummary())
	total.printTimeline(logger)
	return total.summarizeRun(), nil
}

func validateShares(shares []*ShareResult) error {
	if len(shares) == 0 {
		return errors.New("no load results")
	}
	first, isPresent := shares[0], map[int]bool{}
	for _, share := range shares {
		if share.StartTime != first.StartTime || share.LoadFactor != first.LoadFactor || !reflect.DeepEqual(share.Workload, first.Workload) {
			return fmt.Errorf("processes %d and %d differ in start time, load factor or workload", first.ProcessIndex, share.ProcessIndex)
		}
		isPresent[share.ProcessIndex] = true
	}
	if len(shares) != first.ProcessCount || len(isPresent) != first.ProcessCount {
		return fmt.Errorf("%d results of %d processes, expected one of each of %d", len(shares), len(isPresent), first.ProcessCount)
	}
	return nil
}

func (s *ShareResult) addShare(other *ShareResult) {
	s.ClockError, s.ConnectTime = max(s.ClockError, other.ClockError), max(s.ConnectTime, other.ConnectTime)
	s.InitialWriteTime, s.InitialWatchTime = max(s.InitialWriteTime, other.InitialWriteTime), max(s.InitialWatchTime, other.InitialWatchTime)
	s.ConvergenceTime = max(s.ConvergenceTime, other.ConvergenceTime)
	s.CPUTime += other.CPUTime
	s.SavedBytes += other.SavedBytes
	s.ReadCount += other.ReadCount
	s.DeliveryCount += other.DeliveryCount
	s.RoundTrip.Merge(&other.RoundTrip)
	s.TickLatency.Merge(&other.TickLatency)
	s.ColdReadLatency.Merge(&other.ColdReadLatency)
	for index := range s.Seconds {
		s.Seconds[index].addSecond(&other.Seconds[index])
	}
	for index := range s.ClassVisible {
		s.ClassVisible[index].Merge(&other.ClassVisible[index])
	}
	for kind, count := range other.ErrorCounts {
		s.ErrorCounts[kind] += count
	}
	maps.Copy(s.FirstErrors, other.FirstErrors)
	s.addViolations(other.ViolationCounts, other.ViolationExamples)
}

func (s *ShareResult) addViolations(counts map[check.Kind]int, examples []string) {
	for kind, count := range counts {
		s.ViolationCounts[kind] += count
	}
	s.ViolationExamples = append(s.ViolationExamples, examples...)
}

func (s *ShareSecond) addSecond(other *ShareSecond) {
	s.Save.Merge(&other.Save)
	s.Lateness.Merge(&other.Lateness)
	s.Visible.Merge(&other.Visible)
	s.SameProcessVisible.Merge(&other.SameProcessVisible)
	for nodeIndex, counts := range other.NodeVisible {
		for bucket, count := range counts {
			s.getNodeVisible(nodeIndex).addCount(bucket, count)
		}
	}
	s.FailedCount += other.FailedCount
	s.AcknowledgedCount += other.AcknowledgedCount
	s.MaxLag = max(s.MaxLag, other.MaxLag)
}

// findWorstNode returns the storage node whose keys have the highest visible p99.
func (s *ShareSecond) findWorstNode() (worstIndex int, milliseconds float64) {
	for nodeIndex := range s.NodeVisible {
		if current := s.NodeVisible[nodeIndex].getP99Milliseconds(); current > milliseconds {
			worstIndex, milliseconds = nodeIndex, current
		}
	}
	return worstIndex, milliseconds
}

// printTimeline logs one row for each second. Times are in milliseconds.
func (s *ShareResult) printTimeline(logger *log.Logger) {
	logger.Print("second   saved  failed late_p99 save_p50 save_p99 visible_p50 visible_p99 visible_max  lag_max worst_node its_p99")
	for second := range s.Seconds {
		row := &s.Seconds[second]
		if row.Save.GetCount() == 0 {
			continue
		}
		worstIndex, worstP99 := row.findWorstNode()
		logger.Printf("%6d %7d %7d %8.1f %8.1f %8.1f %11.1f %11.1f %11.0f %8d %10d %7.0f", second, row.AcknowledgedCount, row.FailedCount,
			row.Lateness.GetQuantileMilliseconds(0.99), row.Save.GetQuantileMilliseconds(0.5), row.Save.GetQuantileMilliseconds(0.99),
			row.Visible.GetQuantileMilliseconds(0.5), row.Visible.GetQuantileMilliseconds(0.99), row.Visible.GetQuantileMilliseconds(1),
			row.MaxLag.Milliseconds(), worstIndex, worstP99)
	}
}

func (s *ShareResult) summarizeRun() *MergedResult {
	var all ShareSecond
	for index := range s.Seconds {
		all.addSecond(&s.Seconds[index])
	}
	seconds, savedCount := s.Workload.DurationSeconds, float64(all.AcknowledgedCount)
	// Acknowledgements after the run belong to a backlog, and do not count toward the rate.
	timelyCount := savedCount - float64(s.Seconds[len(s.Seconds)-1].AcknowledgedCount)
	slices.Sort(s.ViolationExamples)
	result := &MergedResult{
		Result: Result{
			Workload: s.Workload.Name, Target: "ringkv", LoadFactor: s.LoadFactor,
			SaveP50: all.Save.GetQuantileMilliseconds(0.5), SaveP99: all.Save.GetQuantileMilliseconds(0.99),
			TickP99: s.TickLatency.GetQuantileMilliseconds(0.99), ColdReadP99: s.ColdReadLatency.GetQuantileMilliseconds(0.99),
			GeneratorLatenessP99:   all.Lateness.GetQuantileMilliseconds(0.99),
			OfferedWritesPerSecond: divideRounded(float64(all.Save.GetCount()), seconds),
			SavedWritesPerSecond:   divideRounded(timelyCount, float64(len(s.Seconds)-1)), FailedWrites: all.FailedCount,
			ReadsPerSecond: divideRounded(float64(s.ReadCount), seconds), DeliveriesPerSecond: divideRounded(float64(s.DeliveryCount), seconds),
			ClientCPUPerWrite:   divideRounded(float64(s.CPUTime.Microseconds()), savedCount),
			InitialWriteSeconds: roundNumber(s.InitialWriteTime.Seconds()), InitialWatchSeconds: roundNumber(s.InitialWatchTime.Seconds()),
			ConvergenceSeconds: roundNumber(s.ConvergenceTime.Seconds()),
			ErrorCounts:        s.ErrorCounts, FirstErrors: s.FirstErrors,
			ViolationCounts: s.ViolationCounts, ViolationExamples: s.ViolationExamples[:min(len(s.ViolationExamples), maxMergedExampleCount)],
		},
		StartUnixSeconds: roundNumber(s.StartTime.Seconds()), ClockError: roundNumber(float64(s.ClockError) / float64(time.Millisecond)),
		RoundTripP50: s.RoundTrip.GetQuantileMilliseconds(0.5), RoundTripP99: s.RoundTrip.GetQuantileMilliseconds(0.99),
		SameProcessVisibleP50: all.SameProcessVisible.GetQuantileMilliseconds(0.5),
		SameProcessVisibleP99: all.SameProcessVisible.GetQuantileMilliseconds(0.99),
		SavedBytesPerSecond:   divideRounded(float64(s.SavedBytes), seconds),
		MaxLag:                float64(all.MaxLag.Milliseconds()), ConnectSeconds: roundNumber(s.ConnectTime.Seconds()),
	}
	for index := range s.ClassVisible {
		visible := &s.ClassVisible[index]
		visibility := Visibility{visible.GetQuantileMilliseconds(0.5), visible.GetQuantileMilliseconds(0.99), visible.GetQuantileMilliseconds(0.999)}
		result.Classes = append(result.Classes, ClassResult{Prefix: s.Workload.Classes[index].Prefix, Visibility: visibility})
		result.VisibleP50 = max(result.VisibleP50, visibility.VisibleP50)
		result.VisibleP99 = max(result.VisibleP99, visibility.VisibleP99)
		result.VisibleP999 = max(result.VisibleP999, visibility.VisibleP999)
	}
	for _, count := range s.ViolationCounts {
		result.Violations += count
	}
	return result
}
