package latency

import (
	"cmp"
	"math"
	"time"
)

const (
	// A sample moves an Estimate by 1/sampleDivisor of their difference.
	sampleDivisor = 8
	// estimateHalfLife is how fast an Estimate without samples returns to the typical latency.
	estimateHalfLife = time.Second
	// A node is clearly slower than another at slowerPercent of its latency, plus slowerMargin.
	slowerPercent, slowerMargin = 150, time.Millisecond
)

// Estimate is the mean recent latency of one node. Without samples it decays toward the latency
// that is typical of all nodes, so that an avoided node is tried again. The zero Estimate is typical.
type Estimate struct {
	// HalfLife, unless zero, replaces the default speed of that decay.
	HalfLife        time.Duration
	mean, sampledAt time.Duration
}

// Add counts a sample that ended at the time now.
func (e *Estimate) Add(now, sample, typical time.Duration) {
	mean := e.Get(now, typical)
	e.mean, e.sampledAt = mean+(sample-mean)/sampleDivisor, now
}

// Get returns the estimate at the time now.
func (e *Estimate) Get(now, typical time.Duration) time.Duration {
	if e.sampledAt == 0 {
		return typical
	}
	return typical + time.Duration(float64(e.mean-typical)*math.Exp2(float64(e.sampledAt-now)/float64(cmp.Or(e.HalfLife, estimateHalfLife))))
}

// IsClearlySlower reports whether a client should leave a node with the latency current for one with the
// latency other. Nodes that are all overloaded are about equally slow, so their clients stay.
func IsClearlySlower(current, other time.Duration) bool { return current > GetClearlySlower(other) }

// GetClearlySlower returns the latency above which a node is clearly slower than one with the latency other.
func GetClearlySlower(other time.Duration) time.Duration {
	return other*slowerPercent/100 + slowerMargin
}
