package role

import (
	"math"
	"time"
)

// DeadlineStatus says whether the deadlines of a range may be late. Package antientropy keeps it, from its passes over the sources' timers.
type DeadlineStatus struct {
	// IsAdopted says that this process has completed a pass of every source. Any one of them may have been down too.
	IsAdopted bool
	// HasLagged is set from a lag until a later pass of one source has ended. Both other voters have stored in time what this one missed.
	HasLagged bool
	// LagStart is the time after which the range lags, unless a further full pull ends.
	LagStart time.Duration
	// StartedTimerCount is the store's count before that lag. A lag delays no TTL that began before it.
	StartedTimerCount int
}

// InheritDeadlineStatus gives r the worst status of its slots in previousRanges.
func (r *Range) InheritDeadlineStatus(previousRanges []*Range) {
	merged, slotCount := DeadlineStatus{IsAdopted: true, LagStart: math.MaxInt64, StartedTimerCount: math.MaxInt}, 0
	for _, previous := range previousRanges {
		if status := previous.Deadlines; status.IsAdopted && previous.Overlaps(r.Span) {
			slotCount += previous.CountSharedSlots(r.Span)
			merged.HasLagged = merged.HasLagged || status.HasLagged
			merged.LagStart, merged.StartedTimerCount = min(merged.LagStart, status.LagStart), min(merged.StartedTimerCount, status.StartedTimerCount)
		}
	}
	if slotCount == r.CountSlots() {
		r.Deadlines = merged
	}
}

// HasAdoptedDeadlines reports whether the remaining TTLs of r exclude the time for which this node was down.
func (r *Range) HasAdoptedDeadlines() bool {
	return r.Deadlines.IsAdopted || r.node.Store.GetTimerCount() == 0
}

// HasCurrentDeadlines reports whether they also exclude the time for which it was behind.
func (r *Range) HasCurrentDeadlines() bool {
	// After a pause, a read can precede the tick that sets HasLagged.
	hasLagged := r.Deadlines.HasLagged || r.node.Loop.Now() > r.Deadlines.LagStart
	return r.HasAdoptedDeadlines() && (!hasLagged || r.Deadlines.StartedTimerCount == r.node.Store.GetStartedTimerCount())
}
