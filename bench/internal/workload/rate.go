package workload

import (
	"iter"
	"slices"
	"time"
)

// Rate is a piecewise-constant number of events per second over a run.
type Rate struct{ intervals []rateInterval }

type rateInterval struct{ startSeconds, endSeconds, perSecond float64 }

func getFactor(factor *float64) float64 {
	if factor == nil {
		return 1
	}
	return *factor
}

// GetWriteRate returns perSecond multiplied by the write factors of the overloads and of the bursts of class.
func (w *Workload) GetWriteRate(class *Class, perSecond float64) Rate {
	return w.buildRate(class, perSecond, func(burst Burst) *float64 { return burst.WriteFactor })
}

// GetReadRate returns perSecond multiplied by the read factors of the bursts of class.
func (w *Workload) GetReadRate(class *Class, perSecond float64) Rate {
	return w.buildRate(class, perSecond, func(burst Burst) *float64 { return burst.ReadFactor })
}

// GetChurnRate returns perSecond multiplied by the churn factors of the bursts of class.
func (w *Workload) GetChurnRate(class *Class, perSecond float64) Rate {
	return w.buildRate(class, perSecond, func(burst Burst) *float64 { return burst.ChurnFactor })
}

func (w *Workload) buildRate(class *Class, perSecond float64, selectFactor func(Burst) *float64) Rate {
	bursts := slices.DeleteFunc(slices.Clone(w.Bursts), func(burst Burst) bool { return burst.Prefix != class.Prefix })
	for _, fault := range w.Faults {
		if fault.Action == ActionOverload {
			bursts = append(bursts, Burst{AtSeconds: fault.AtSeconds, DurationSeconds: fault.DurationSeconds, WriteFactor: &fault.WriteFactor})
		}
	}
	boundaries := []float64{0, w.DurationSeconds}
	for _, burst := range bursts {
		boundaries = append(boundaries,
			min(burst.AtSeconds, w.DurationSeconds), min(burst.AtSeconds+burst.DurationSeconds, w.DurationSeconds))
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)

	var rate Rate
	for index, start := range boundaries[:len(boundaries)-1] {
		interval := rateInterval{start, boundaries[index+1], perSecond}
		for _, burst := range bursts {
			if burst.AtSeconds <= start && start < burst.AtSeconds+burst.DurationSeconds {
				interval.perSecond *= getFactor(selectFactor(burst))
			}
		}
		rate.intervals = append(rate.intervals, interval)
	}
	return rate
}

// GetValue returns the rate at time at, or 0 after the run.
func (r Rate) GetValue(at time.Duration) float64 {
	for _, interval := range r.intervals {
		if at.Seconds() < interval.endSeconds {
			return interval.perSecond
		}
	}
	return 0
}

// GenerateTimes yields evenly spaced event times. The first event is phase, in
// [0, 1), of a period after the start.
func (r Rate) GenerateTimes(phase float64) iter.Seq[time.Duration] {
	// tolerance keeps rounding errors from adding an event at the end of an interval.
	const tolerance = 1e-6
	return func(yield func(time.Duration) bool) {
		position, startPosition := phase, 0.0
		for _, interval := range r.intervals {
			endPosition := startPosition + interval.perSecond*(interval.endSeconds-interval.startSeconds)
			for ; interval.perSecond > 0 && position < endPosition-tolerance; position++ {
				if !yield(ToDuration(interval.startSeconds + max(0, position-startPosition)/interval.perSecond)) {
					return
				}
			}
			startPosition = endPosition
		}
	}
}
