package runner

import "fmt"

// Period is the seconds of the timeline from StartSecond to just before EndSecond.
type Period struct {
	StartSecond int `json:"start_s"`
	EndSecond   int `json:"end_s"`
}

// ParsePeriod parses START-END.
func ParsePeriod(text string) (period Period, err error) {
	_, err = fmt.Sscanf(text+"\n", "%d-%d\n", &period.StartSecond, &period.EndSecond)
	if err != nil || period.StartSecond < 0 || period.EndSecond <= period.StartSecond {
		return period, fmt.Errorf("period is %q, expected START-END in whole seconds, such as 20-26", text)
	}
	return period, nil
}

func (p Period) contains(second int) bool { return p.StartSecond <= second && second < p.EndSecond }

// MergedPeriod describes the writes to all keys that were scheduled in one period, such as a step of the load or the loss of a rack.
type MergedPeriod struct {
	Period
	SavedWritesPerSecond float64 `json:"saved_writes_per_s"`
	FailedWrites         int64   `json:"failed_writes"`
	// ClassVisibleP99s is indexed by class.
	ClassVisibleP99s      []float64 `json:"classes_visible_p99_ms"`
	VisibleP50            float64   `json:"visible_p50_ms"`
	VisibleP99            float64   `json:"visible_p99_ms"`
	SameProcessVisibleP99 float64   `json:"same_process_visible_p99_ms"`
	WorstSecondVisibleP99 float64   `json:"worst_second_visible_p99_ms"`
	SaveP99               float64   `json:"save_p99_ms"`
	GeneratorLatenessP99  float64   `json:"generator_lateness_p99_ms"`
	RoundTripP99          float64   `json:"round_trip_p99_ms"`
	MaxLag                float64   `json:"max_lag_ms"`
	// ProcessWorstSecond has each process's highest visible p99 of a second.
	ProcessWorstSecond Spread `json:"process_worst_second_ms"`
	// ProcessRecovery runs from StartSecond to the end of each process's last second with a visible p99 over recoveredMilliseconds.
	ProcessRecovery Spread `json:"process_recovery_s"`
}

// recoveredMilliseconds is the goal for the worst second of a node's failure.
const recoveredMilliseconds = 200

// addSpreads takes the visible p99 of each process in each second.
func (p *MergedPeriod) addSpreads(visibleP99s map[int][]float64) {
	worstSeconds, recoveries := map[int]float64{}, map[int]float64{}
	for processIndex, seconds := range visibleP99s {
		recoveries[processIndex] = 0
		for offset, visibleP99 := range seconds[p.StartSecond:p.EndSecond] {
			if worstSeconds[processIndex] = max(worstSeconds[processIndex], visibleP99); visibleP99 > recoveredMilliseconds {
				recoveries[processIndex] = float64(offset + 1)
			}
		}
	}
	p.ProcessWorstSecond, p.ProcessRecovery = computeSpread(worstSeconds), computeSpread(recoveries)
}

func (s *ShareResult) addPeriodResults(result *MergedResult, periods []Period) error {
	for _, period := range periods {
		if float64(period.EndSecond) > s.Workload.DurationSeconds {
			return fmt.Errorf("a period ends at %d s, expected a time within the run of %v s", period.EndSecond, s.Workload.DurationSeconds)
		}
		var sum ShareSecond
		entry := MergedPeriod{Period: period}
		for second := period.StartSecond; second < period.EndSecond; second++ {
			sum.addSecond(&s.Seconds[second])
			entry.WorstSecondVisibleP99 = max(entry.WorstSecondVisibleP99, s.Seconds[second].sumVisible().GetQuantileMilliseconds(0.99))
		}
		for classIndex := range s.Workload.Classes {
			entry.ClassVisibleP99s = append(entry.ClassVisibleP99s, sum.getClassVisible(classIndex).GetQuantileMilliseconds(0.99))
		}
		visible := sum.sumVisible()
		entry.VisibleP50, entry.VisibleP99 = visible.GetQuantileMilliseconds(0.5), visible.GetQuantileMilliseconds(0.99)
		entry.SavedWritesPerSecond = divideRounded(float64(sum.AcknowledgedCount), float64(period.EndSecond-period.StartSecond))
		entry.FailedWrites, entry.MaxLag = sum.FailedCount, toMilliseconds(sum.MaxLag)
		entry.SameProcessVisibleP99, entry.SaveP99 = sum.SameProcessVisible.GetQuantileMilliseconds(0.99), sum.Save.GetQuantileMilliseconds(0.99)
		entry.GeneratorLatenessP99, entry.RoundTripP99 = sum.Lateness.GetQuantileMilliseconds(0.99), sum.RoundTrip.GetQuantileMilliseconds(0.99)
		result.Periods = append(result.Periods, entry)
	}
	return nil
}
