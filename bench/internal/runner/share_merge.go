package runner

import (
	"errors"
	"fmt"
	"log"
	"maps"
	"reflect"
	"slices"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/histogram"
	"github.com/helmsgate/ringkv/bench/internal/target"
)

const maxMergedExampleCount = 20

// MergedResult is the report of a run on many machines.
type MergedResult struct {
	Result
	StartUnixSeconds      float64                `json:"start_unix_s"`
	ClockError            float64                `json:"clock_error_ms"`
	RoundTripP50          float64                `json:"round_trip_p50_ms"`
	RoundTripP99          float64                `json:"round_trip_p99_ms"`
	SameProcessVisibleP50 float64                `json:"same_process_visible_p50_ms"`
	SameProcessVisibleP99 float64                `json:"same_process_visible_p99_ms"`
	AfterSaveP50          float64                `json:"after_save_p50_ms"`
	AfterSaveP99          float64                `json:"after_save_p99_ms"`
	SavedBytesPerSecond   float64                `json:"saved_bytes_per_s"`
	MaxLag                float64                `json:"max_lag_ms"`
	StoredKeyCount        int64                  `json:"stored_key_count,omitempty"`
	Faults                []MergedFault          `json:"faults,omitempty"`
	Periods               []MergedPeriod         `json:"periods,omitempty"`
	Phases                map[string]MergedPhase `json:"phases"`
}

// Merger combines the results of all processes of one run. It holds their sum, and little of each.
type Merger struct {
	total *ShareResult
	// evidences is indexed by process, and then by class.
	evidences map[int][]check.Evidence
	// phases is indexed by name, and then by process.
	phases map[string]map[int]*SharePhase
	// visibleP99s is indexed by process, and then by second. saveP99s is indexed by second, and then by process.
	visibleP99s map[int][]float64
	saveP99s    []map[int]float64
}

// AddShare adds the result of one process.
func (m *Merger) AddShare(share *ShareResult) error {
	if m.total == nil {
		m.evidences, m.phases, m.visibleP99s = map[int][]check.Evidence{}, map[string]map[int]*SharePhase{}, map[int][]float64{}
		for range share.Seconds {
			m.saveP99s = append(m.saveP99s, map[int]float64{})
		}
		m.total = &ShareResult{
			Workload: share.Workload, TargetName: share.TargetName, LoadFactor: share.LoadFactor, StartTime: share.StartTime,
			ProcessIndex: share.ProcessIndex, ProcessCount: share.ProcessCount, Seconds: make([]ShareSecond, len(share.Seconds)),
			ErrorCounts: map[string]int{}, FirstErrors: map[string]string{}, ViolationCounts: map[check.Kind]int{},
		}
	}
	if share.StartTime != m.total.StartTime || share.LoadFactor != m.total.LoadFactor || !reflect.DeepEqual(share.Workload, m.total.Workload) {
		return fmt.Errorf("processes %d and %d differ in start time, load factor or workload", m.total.ProcessIndex, share.ProcessIndex)
	}
	if m.evidences[share.ProcessIndex] != nil {
		return fmt.Errorf("two results of process %d, expected one of each of %d", share.ProcessIndex, share.ProcessCount)
	}
	m.evidences[share.ProcessIndex] = share.Evidences
	for name, phase := range share.Phases {
		if m.phases[name] == nil {
			m.phases[name] = map[int]*SharePhase{}
		}
		m.phases[name][share.ProcessIndex] = phase
	}
	for index := range share.Seconds {
		m.saveP99s[index][share.ProcessIndex] = share.Seconds[index].Save.GetQuantileMilliseconds(0.99)
		m.visibleP99s[share.ProcessIndex] = append(m.visibleP99s[share.ProcessIndex], share.Seconds[index].sumVisible().GetQuantileMilliseconds(0.99))
	}
	m.total.addShare(share)
	return nil
}

// Finish checks each process's reads against the others' writes, logs the timeline, and returns the
// report. Its latencies leave out the seconds of faults and of periods. It must be called at most once.
func (m *Merger) Finish(faults []ExternalFault, periods []Period, logger *log.Logger) (*MergedResult, error) {
	total := m.total
	if total == nil {
		return nil, errors.New("no load results")
	}
	if len(m.evidences) != total.ProcessCount {
		return nil, fmt.Errorf("results of %d processes, expected one of each of %d", len(m.evidences), total.ProcessCount)
	}
	// Two processes can err in opposite directions.
	total.ClockError *= 2
	schedules, err := total.Workload.BuildSchedules(total.LoadFactor)
	if err != nil {
		return nil, err
	}
	var violations check.Violations
	for classIndex, schedule := range schedules {
		var evidences []check.Evidence
		for _, classEvidences := range m.evidences {
			evidences = append(evidences, classEvidences[classIndex])
		}
		check.NewHistory(schedule, &violations).CheckEvidence(evidences, total.ClockError)
	}
	if total.HasStoredKeyCount && total.StoredKeyCount != total.ExpectedKeyCount {
		violations.Report(check.WrongKeyCount, "the store has %d keys, expected %d", total.StoredKeyCount, total.ExpectedKeyCount)
	}
	total.addViolations(violations.GetSummary())
	m.printTimeline(logger)
	excluded := slices.Clone(periods)
	for _, fault := range faults {
		excluded = append(excluded, fault.Period)
	}
	result := total.summarizeRun(excluded)
	result.Phases = map[string]MergedPhase{}
	for name, parts := range m.phases {
		result.Phases[name] = mergePhase(parts)
	}
	result.InitialConnectSeconds = result.Phases[phaseConnect].ProcessSeconds.Last
	result.InitialWriteSeconds, result.InitialWatchSeconds = result.Phases[phaseLoad].ProcessSeconds.Last, result.Phases[phaseWatch].ProcessSeconds.Last
	err = errors.Join(total.addFaultResults(result, faults, excluded), total.addPeriodResults(result, periods))
	for index := range result.Periods {
		result.Periods[index].addSpreads(m.visibleP99s)
	}
	return result, err
}

func (s *ShareResult) addShare(other *ShareResult) {
	s.ClockError = max(s.ClockError, other.ClockError)
	s.ConvergenceTime = max(s.ConvergenceTime, other.ConvergenceTime)
	s.HasStoredKeyCount = s.HasStoredKeyCount || other.HasStoredKeyCount
	s.StoredKeyCount += other.StoredKeyCount
	s.ExpectedKeyCount += other.ExpectedKeyCount
	s.CPUTime += other.CPUTime
	s.SavedBytes += other.SavedBytes
	s.ReadCount += other.ReadCount
	s.DeliveryCount += other.DeliveryCount
	s.TickLatency.Merge(&other.TickLatency)
	s.ColdReadLatency.Merge(&other.ColdReadLatency)
	for index := range s.Seconds {
		s.Seconds[index].addSecond(&other.Seconds[index])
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
	s.RoundTrip.Merge(&other.RoundTrip)
	for classIndex, visible := range other.ClassVisible {
		s.getClassVisible(classIndex).Merge(visible)
	}
	s.SameProcessVisible.Merge(&other.SameProcessVisible)
	s.AfterSave.Merge(&other.AfterSave)
	for nodeIndex, counts := range other.NodeVisible {
		for bucket, count := range counts {
			s.getNodeVisible(nodeIndex).addCount(bucket, count)
		}
	}
	s.FailedCount += other.FailedCount
	s.AcknowledgedCount += other.AcknowledgedCount
	s.MaxLag = max(s.MaxLag, other.MaxLag)
	if s.ClientCounters == nil {
		s.ClientCounters = map[string]float64{}
	}
	addCounters(s.ClientCounters, other.ClientCounters)
}

// sumVisible returns the samples of all classes.
func (s *ShareSecond) sumVisible() (all *histogram.Histogram) {
	all = &histogram.Histogram{}
	for _, visible := range s.ClassVisible {
		all.Merge(visible)
	}
	return all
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
func (m *Merger) printTimeline(logger *log.Logger) {
	logger.Print("second   saved  failed late_p99 save_p50 save_p99 visible_p50 visible_p99 visible_max  lag_max worst_node its_p99 round_trip_p99 median_process_save_p99 worst_process its_save_p99 relay_changes source_changes")
	for second := range m.total.Seconds {
		row, saves := &m.total.Seconds[second], computeSpread(m.saveP99s[second])
		if row.Save.GetCount() == 0 {
			continue
		}
		visible := row.sumVisible()
		worstIndex, worstP99 := row.findWorstNode()
		logger.Printf("%6d %7d %7d %8.1f %8.1f %8.1f %11.1f %11.1f %11.0f %8d %10d %7.0f %14.1f %23.1f %13d %12.1f %13.0f %14.0f", second, row.AcknowledgedCount, row.FailedCount,
			row.Lateness.GetQuantileMilliseconds(0.99), row.Save.GetQuantileMilliseconds(0.5), row.Save.GetQuantileMilliseconds(0.99),
			visible.GetQuantileMilliseconds(0.5), visible.GetQuantileMilliseconds(0.99), visible.GetQuantileMilliseconds(1),
			row.MaxLag.Milliseconds(), worstIndex, worstP99, row.RoundTrip.GetQuantileMilliseconds(0.99), saves.Half, saves.LastProcess, saves.Last,
			row.ClientCounters[target.RelayChanges], row.ClientCounters[target.SourceChanges])
	}
}

func (s *ShareResult) summarizeRun(excluded []Period) *MergedResult {
	var all, healthy ShareSecond
	var worstSecondP99 float64
	for index := range s.Seconds {
		all.addSecond(&s.Seconds[index])
		if s.isHealthySecond(index, excluded) {
			healthy.addSecond(&s.Seconds[index])
		}
		if float64(index) >= s.Workload.WarmupSeconds {
			worstSecondP99 = max(worstSecondP99, s.Seconds[index].sumVisible().GetQuantileMilliseconds(0.99))
		}
	}
	seconds, savedCount := s.Workload.DurationSeconds, float64(all.AcknowledgedCount)
	// Acknowledgements after the run belong to a backlog, and do not count toward the rate.
	timelyCount := savedCount - float64(s.Seconds[len(s.Seconds)-1].AcknowledgedCount)
	slices.Sort(s.ViolationExamples)
	result := &MergedResult{
		Result: Result{
			Workload: s.Workload.Name, Target: s.TargetName, LoadFactor: s.LoadFactor,
			WorstSecondVisibleP99: worstSecondP99, MaxHealthyLag: toMilliseconds(healthy.MaxLag),
			SaveP50: healthy.Save.GetQuantileMilliseconds(0.5), SaveP99: healthy.Save.GetQuantileMilliseconds(0.99),
			TickP99: s.TickLatency.GetQuantileMilliseconds(0.99), ColdReadP99: s.ColdReadLatency.GetQuantileMilliseconds(0.99),
			GeneratorLatenessP99:   healthy.Lateness.GetQuantileMilliseconds(0.99),
			OfferedWritesPerSecond: divideRounded(float64(all.Save.GetCount()), seconds),
			SavedWritesPerSecond:   divideRounded(timelyCount, float64(len(s.Seconds)-1)), FailedWrites: all.FailedCount,
			ReadsPerSecond: divideRounded(float64(s.ReadCount), seconds), DeliveriesPerSecond: divideRounded(float64(s.DeliveryCount), seconds),
			ClientCPUPerWrite:  divideRounded(float64(s.CPUTime.Microseconds()), savedCount),
			ConvergenceSeconds: roundNumber(s.ConvergenceTime.Seconds()),
			ClientCounters:     all.ClientCounters,
			ErrorCounts:        s.ErrorCounts, FirstErrors: s.FirstErrors,
			ViolationCounts: s.ViolationCounts, ViolationExamples: s.ViolationExamples[:min(len(s.ViolationExamples), maxMergedExampleCount)],
		},
		StartUnixSeconds: roundNumber(s.StartTime.Seconds()), ClockError: toMilliseconds(s.ClockError),
		RoundTripP50: healthy.RoundTrip.GetQuantileMilliseconds(0.5), RoundTripP99: healthy.RoundTrip.GetQuantileMilliseconds(0.99),
		SameProcessVisibleP50: healthy.SameProcessVisible.GetQuantileMilliseconds(0.5),
		SameProcessVisibleP99: healthy.SameProcessVisible.GetQuantileMilliseconds(0.99),
		SavedBytesPerSecond:   divideRounded(float64(s.SavedBytes), seconds),
		MaxLag:                toMilliseconds(all.MaxLag), StoredKeyCount: s.StoredKeyCount,
		AfterSaveP50: healthy.AfterSave.GetQuantileMilliseconds(0.5), AfterSaveP99: healthy.AfterSave.GetQuantileMilliseconds(0.99),
	}
	for index := range s.Workload.Classes {
		visible := healthy.getClassVisible(index)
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
