// Package clock derives the time base of lag from the clocks of an operating system.
//
// Lag adds up durations that different machines have measured, so their clocks must
// run at the same rate. NTP changes the rate of the monotonic clock by up to 10%, and
// that clock stops during a suspend. The clocks without these faults cost a system
// call, so a [Clock] reads them once in each millisecond, to correct the monotonic one.
package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// correctionInterval is the monotonic time for which one correction is used.
	// Freezing and thawing processes takes longer, so the first reading after a resume corrects.
	correctionInterval = time.Millisecond
	// maxMeasurementDuration is the time past which a comparison of two clocks was
	// interrupted, and is repeated up to maxMeasurementCount times.
	maxMeasurementDuration = 20 * time.Microsecond
	maxMeasurementCount    = 3

	// maxDurationError covers the slew within one correctionInterval, for two readings.
	maxDurationError = 250 * time.Microsecond
	// rateErrorDivisor allows for two oscillators that are each off by 0.05%.
	rateErrorDivisor = 1000
)

// GetDurationError returns the most by which measured, the difference of two readings
// of a Clock, differs from the true duration or from that on another machine's Clock.
func GetDurationError(measured time.Duration) time.Duration {
	return measured.Abs()/rateErrorDivisor + maxDurationError
}

// ComputeAge returns an upper bound on the true time between the readings past and now.
func ComputeAge(past, now time.Duration) time.Duration {
	measured := max(now-past, 0)
	return measured + GetDurationError(measured)
}

// Sources reads the clocks of one machine. Each has its own origin.
type Sources struct {
	// ReadMonotonic is cheap and positive. It may be slewed, and may stop during a suspend.
	ReadMonotonic func() time.Duration
	// ReadUnslewed is ReadMonotonic at the rate of the oscillator.
	ReadUnslewed func() time.Duration
	// ReadWithSuspend is ReadMonotonic plus the time spent in suspend.
	ReadWithSuspend func() time.Duration
}

// Clock runs at the rate of the oscillator, counts suspend, and never goes back.
// It is safe for concurrent use.
type Clock struct {
	sources Sources
	// Until the monotonic time nextCorrectionTime, a reading is the monotonic time plus
	// offset, and at least floor. They are stored in reverse order, and loaded in this one.
	nextCorrectionTime, offset, floor atomic.Int64

	// mutex guards corrections, and the fields below.
	mutex sync.Mutex
	// slew and suspend are the differences of the other two sources from the monotonic
	// clock, and initialDifference is their sum at the start.
	slew, suspend, initialDifference time.Duration
}

// New returns a Clock that starts at the present monotonic time.
func New(sources Sources) *Clock {
	c := &Clock{sources: sources}
	c.measureDifferences()
	c.initialDifference = c.slew + c.suspend
	return c
}

// Read returns the present time, which is positive.
func (c *Clock) Read() time.Duration {
	for {
		expiryTime := c.nextCorrectionTime.Load()
		if monotonic := int64(c.sources.ReadMonotonic()); monotonic < expiryTime {
			return time.Duration(max(monotonic+c.offset.Load(), c.floor.Load()))
		}
		c.correctOffset(expiryTime)
	}
}

// correctOffset replaces the correction that ended at expiryTime, unless another goroutine has.
func (c *Clock) correctOffset(expiryTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextCorrectionTime.Load() != expiryTime {
		return
	}
	measurementTime := c.measureDifferences()
	// The offset may fall, so the clock holds at the highest reading that the old one allowed.
	c.floor.Store(max(c.floor.Load(), expiryTime+c.offset.Load()))
	c.offset.Store(int64(c.slew + c.suspend - c.initialDifference))
	c.nextCorrectionTime.Store(int64(measurementTime + correctionInterval))
}

// measureDifferences changes slew and suspend by the least that agrees with new readings,
// so a machine with no slew and no suspend keeps its offset. It returns the monotonic time.
func (c *Clock) measureDifferences() (end time.Duration) {
	for range maxMeasurementCount {
		start := c.sources.ReadMonotonic()
		unslewed, withSuspend := c.sources.ReadUnslewed(), c.sources.ReadWithSuspend()
		end = c.sources.ReadMonotonic()
		c.slew = min(max(c.slew, unslewed-end), unslewed-start)
		c.suspend = min(max(c.suspend, withSuspend-end), withSuspend-start)
		if end-start <= maxMeasurementDuration {
			break
		}
	}
	return end
}
