package runner

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/histogram"
)

// latencies is the distributions of one class, or of one second of the run.
type latencies struct {
	save, visible, lateness histogram.Histogram
	failedCount             int
}

// statistics is computed after the run, when each write's outcome and each fault's times are known.
type statistics struct {
	// healthy is indexed by class, and timeline by second.
	healthy, timeline []latencies
	faultWindows      map[faultWindow]*histogram.Histogram
	// faultSavedCounts holds the writes acknowledged during each fault.
	faultSavedCounts []int64

	// issuedCount, savedCount and savedBytes leave out the warmup.
	issuedCount, savedCount, savedBytes int64
	failedCount, deliveryCount          int64
	lastSavedAt                         time.Duration
}

func (r *runner) computeStatistics() *statistics {
	s := &statistics{
		healthy:          make([]latencies, len(r.classes)),
		timeline:         make([]latencies, int(r.Workload.DurationSeconds)+1),
		faultSavedCounts: make([]int64, len(r.faults.list)),
		faultWindows:     map[faultWindow]*histogram.Histogram{},
	}
	for _, class := range r.classes {
		windows := map[int32][]faultWindow{}
		for number := 1; number < len(class.Writes); number++ {
			s.addWrite(r, class, number)
			if write := class.Writes[number]; class.Class.HasSubscribers() && !r.faults.isHealthy(write.At) {
				windows[int32(number)] = r.faults.listWindows(class.getKey(int(write.KeyIndex)), write.At)
			}
		}
		for _, node := range r.applications {
			for _, session := range node.sessions {
				s.deliveryCount += session.subscribers[class.index].VisitSamples(func(sample check.Sample) {
					s.addSample(r, class, sample, windows)
				})
			}
		}
	}
	return s
}

func (s *statistics) addWrite(r *runner, class *class, number int) {
	state, at := class.GetState(number), class.Writes[number].At
	if state == check.Unissued {
		return
	}
	issuedAt, completedAt := class.GetTimes(number)
	second, latency := &s.timeline[at/time.Second], completedAt-at
	if state != check.Saved {
		s.failedCount++
		second.failedCount++
		latency = r.Workload.GetDuration()
	}
	second.save.Record(latency)
	second.lateness.Record(issuedAt - at)
	if at < r.getWarmup() {
		return
	}
	s.issuedCount++
	if state == check.Saved {
		s.savedCount++
		s.savedBytes += int64(class.GetValueSize(number))
		s.lastSavedAt = max(s.lastSavedAt, completedAt)
		for index, fault := range r.faults.list {
			if fault.outer.contains(completedAt) {
				s.faultSavedCounts[index]++
			}
		}
	}
	if r.faults.isHealthy(at) {
		s.healthy[class.index].save.Record(latency)
		s.healthy[class.index].lateness.Record(issuedAt - at)
	}
}

// addSample counts a write that failed or never arrived as the length of the run.
// windows has an entry for each write during a fault.
func (s *statistics) addSample(r *runner, class *class, sample check.Sample, windows map[int32][]faultWindow) {
	state := class.GetState(int(sample.Number))
	if state == check.Unissued {
		return
	}
	latency := sample.Latency
	if state != check.Saved || latency == check.Never {
		latency = r.Workload.GetDuration()
	}
	s.timeline[class.Writes[sample.Number].At/time.Second].visible.Record(latency)
	sampleWindows, isDuringFault := windows[sample.Number]
	if !isDuringFault && class.Writes[sample.Number].At >= r.getWarmup() {
		s.healthy[class.index].visible.Record(latency)
	}
	for _, window := range sampleWindows {
		if s.faultWindows[window] == nil {
			s.faultWindows[window] = &histogram.Histogram{}
		}
		s.faultWindows[window].Record(latency)
	}
}

// minClassWriteCount is the number of writes below which the p99 of a class is about its slowest write.
const minClassWriteCount = 1000

// hasTooFewWrites is false for every class of a run in which no class with subscribers has minClassWriteCount writes.
func (s *statistics) hasTooFewWrites(classIndex int) bool {
	return s.healthy[classIndex].save.GetCount() < minClassWriteCount && slices.ContainsFunc(s.healthy, func(other latencies) bool {
		return other.save.GetCount() >= minClassWriteCount && other.visible.GetCount() > 0
	})
}

func (s *statistics) fillLatencies(r *runner, result *Result) {
	var save, lateness histogram.Histogram
	for index, class := range r.classes {
		healthy := &s.healthy[index]
		visibility := Visibility{
			VisibleP50:  healthy.visible.GetQuantileMilliseconds(0.5),
			VisibleP99:  healthy.visible.GetQuantileMilliseconds(0.99),
			VisibleP999: healthy.visible.GetQuantileMilliseconds(0.999),
		}
		hasTooFewWrites := s.hasTooFewWrites(index)
		result.Classes = append(result.Classes, ClassResult{class.Class.Prefix, visibility, healthy.save.GetQuantileMilliseconds(0.99), hasTooFewWrites})
		if !hasTooFewWrites {
			result.VisibleP50 = max(result.VisibleP50, visibility.VisibleP50)
			result.VisibleP99 = max(result.VisibleP99, visibility.VisibleP99)
			result.VisibleP999 = max(result.VisibleP999, visibility.VisibleP999)
		}
		save.Merge(&healthy.save)
		lateness.Merge(&healthy.lateness)
	}
	result.SaveP50, result.SaveP99 = save.GetQuantileMilliseconds(0.5), save.GetQuantileMilliseconds(0.99)
	result.GeneratorLatenessP99 = lateness.GetQuantileMilliseconds(0.99)

	for second := int(r.Workload.WarmupSeconds); second < len(s.timeline); second++ {
		result.WorstSecondVisibleP99 = max(result.WorstSecondVisibleP99, s.timeline[second].visible.GetQuantileMilliseconds(0.99))
	}

	for index, fault := range r.faults.list {
		entry := FaultResult{Description: fault.String(), StartSeconds: roundNumber(fault.outer.start.Seconds())}
		entry.ChangedBytes, entry.CopyRate = r.faults.sumChangedBytes(fault), fault.copyRate
		entry.CatchUpBytes = r.counters.sumCatchUpBytes(fault.nodeIndexes) - fault.earlierCatchUpBytes
		if fault.outer.end != check.Never {
			entry.EndSeconds = roundNumber(fault.outer.end.Seconds())
			entry.RecoverySeconds = s.computeRecoverySeconds(r, fault)
		}
		entry.SavedWritesPerSecond = divideRounded(float64(s.faultSavedCounts[index]), (min(fault.outer.end, s.lastSavedAt) - fault.outer.start).Seconds())
		result.Faults = append(result.Faults, entry)
	}
	for window, visible := range s.faultWindows {
		entry := &result.Faults[window.faultIndex]
		for len(entry.VisibleP99BySecond) <= window.second {
			entry.VisibleP99BySecond = append(entry.VisibleP99BySecond, 0)
		}
		entry.VisibleP99BySecond[window.second] = visible.GetQuantileMilliseconds(0.99)
		entry.VisibleP99 = slices.Max(entry.VisibleP99BySecond)
		result.FaultVisibleP99 = max(result.FaultVisibleP99, entry.VisibleP99)
	}
}

// computeRecoverySeconds returns the time from the end of fault to the first whole second whose
// visible p99 is at most twice the p99 of the median second before the first fault, or else to the end of the run.
func (s *statistics) computeRecoverySeconds(r *runner, fault *fault) float64 {
	var quantiles []float64
	for second := range s.timeline {
		quantiles = append(quantiles, s.timeline[second].visible.GetQuantileMilliseconds(0.99))
	}
	earlier := slices.Sorted(slices.Values(quantiles[:max(1, int(r.Workload.Faults[0].AtSeconds))]))
	end := fault.outer.end.Seconds()
	second := int(end)
	for second < int(r.Workload.DurationSeconds) && quantiles[second] > 2*earlier[len(earlier)/2] {
		second++
	}
	return roundNumber(max(0, float64(second)-end))
}

// listMaxLags returns the highest lag that a local read reported in each second of the run.
func (r *runner) listMaxLags() []time.Duration {
	maxLags := make([]time.Duration, int(r.Workload.DurationSeconds)+1)
	for _, node := range r.applications {
		for _, tick := range node.tickLags {
			second := min(int(tick.at/time.Second), len(maxLags)-1)
			maxLags[second] = max(maxLags[second], tick.lag)
		}
	}
	return maxLags
}

// findMaxHealthyLag returns the highest lag of the ticks that ended after the warmup and outside faults.
func (r *runner) findMaxHealthyLag(ticks []tickLag) (maxLag time.Duration) {
	for _, tick := range ticks {
		if tick.at >= r.getWarmup() && r.faults.isHealthy(tick.at) {
			maxLag = max(maxLag, tick.lag)
		}
	}
	return maxLag
}

// printTimeline logs one row for the writes scheduled in each second. Times are in milliseconds.
func (s *statistics) printTimeline(r *runner) {
	r.Logger.Print("second  writes failed  late_p99  save_p50  save_p99  visible_p50 visible_p99 visible_max   lag_max" + machineColumns)
	maxLags := r.listMaxLags()
	for second := range s.timeline {
		row := &s.timeline[second]
		if row.save.GetCount() == 0 {
			continue
		}
		marker := ""
		if start := time.Duration(second) * time.Second; !r.faults.isHealthy(start) || !r.faults.isHealthy(start+time.Second-inFlightMargin) {
			marker = "  fault"
		}
		r.Logger.Printf("%6d %7d %6d %9.2f %9.2f %9.2f %12.2f %11.2f %11.2f %9.1f%s%s", second, row.save.GetCount(), row.failedCount,
			row.lateness.GetQuantileMilliseconds(0.99), row.save.GetQuantileMilliseconds(0.5), row.save.GetQuantileMilliseconds(0.99),
			row.visible.GetQuantileMilliseconds(0.5), row.visible.GetQuantileMilliseconds(0.99), row.visible.GetQuantileMilliseconds(1),
			toMilliseconds(maxLags[second]), r.formatMachineCells(second), marker)
	}
}
