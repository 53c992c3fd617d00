package runner

import (
	"fmt"
	"slices"
)

// ExternalFault is a fault that the user applied to one storage node during a run on many machines.
type ExternalFault struct {
	NodeIndex int `json:"node"`
	Period
}

// ParseExternalFault parses NODE:START-END.
func ParseExternalFault(text string) (fault ExternalFault, err error) {
	_, err = fmt.Sscanf(text+"\n", "%d:%d-%d\n", &fault.NodeIndex, &fault.StartSecond, &fault.EndSecond)
	if err != nil || fault.NodeIndex < 0 || fault.StartSecond < 0 || fault.EndSecond <= fault.StartSecond {
		return fault, fmt.Errorf("fault is %q, expected NODE:START-END with a node index and whole seconds, such as 7:20-26", text)
	}
	return fault, nil
}

// MergedFault has the visible p99 of the keys of a fault's node, in its worst second of the fault
// and in its worst second outside faults.
type MergedFault struct {
	ExternalFault
	VisibleP99        float64 `json:"visible_p99_ms"`
	HealthyVisibleP99 float64 `json:"healthy_visible_p99_ms"`
	MaxLag            float64 `json:"max_lag_ms"`
	// SecondVisibleP99s has the same p99 for each second of the fault.
	SecondVisibleP99s []float64 `json:"seconds_visible_p99_ms"`
}

// isHealthySecond reports whether second is after the warmup and outside excluded.
func (s *ShareResult) isHealthySecond(second int, excluded []Period) bool {
	return float64(second) >= s.Workload.WarmupSeconds && !slices.ContainsFunc(excluded, func(period Period) bool { return period.contains(second) })
}

func (s *ShareResult) addFaultResults(result *MergedResult, faults []ExternalFault, excluded []Period) error {
	for _, fault := range faults {
		if fault.NodeIndex >= s.Workload.StorageNodeCount || fault.StartSecond >= len(s.Seconds) {
			return fmt.Errorf("a fault is on node %d at %d s, expected one of %d nodes within %v s",
				fault.NodeIndex, fault.StartSecond, s.Workload.StorageNodeCount, s.Workload.DurationSeconds)
		}
		entry := MergedFault{ExternalFault: fault}
		for second := range s.Seconds {
			row := &s.Seconds[second]
			visibleP99 := row.getNodeVisible(fault.NodeIndex).getP99Milliseconds()
			if fault.contains(second) {
				entry.VisibleP99, entry.MaxLag = max(entry.VisibleP99, visibleP99), max(entry.MaxLag, toMilliseconds(row.MaxLag))
				entry.SecondVisibleP99s = append(entry.SecondVisibleP99s, visibleP99)
			} else if s.isHealthySecond(second, excluded) {
				entry.HealthyVisibleP99 = max(entry.HealthyVisibleP99, visibleP99)
			}
		}
		result.Faults, result.FaultVisibleP99 = append(result.Faults, entry), max(result.FaultVisibleP99, entry.VisibleP99)
	}
	return nil
}
