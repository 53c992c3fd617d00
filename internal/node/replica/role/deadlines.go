package role

import (
	"math"
	"time"
)

// DeadlineStatus says whether the deadlines of a range may be late. Package antientropy keeps it, from its passes over the sources' timers.
type DeadlineStatus struct {
	// IsAdopted says that this process has completed a pass of every source. Any one of them may have been down too.
	IsAdopted bool
	// IsFromLearner is set from a promotion until a pass of every source has ended. A learner has only one, which may have been down or behind.
	IsFromLearner bool
	// HasLagged is set from a lag until a later pass of one source has ended. Both other voters have stored in time what this one missed.
	HasLagged bool
	// LagStart is the time after which the range lags, unless a further full pull ends.
	LagStart time.Duration
	// StartedTimerCount is the store's count before that lag. A lag delays no TTL that began before it.
	StartedTimerCount int
	// LastCurrentTime is the time of that count. LagEnd is the time since which the full pulls of all sources are recent, or math.MaxInt64.
	// A lag delays only the TTLs that began here between the two.
	LastCurrentTime, LagEnd time.Duration
	// IsAwaited says that a read or a cut was refused for lack of a pass after a lag or a promotion. That pass is then not paced.
	IsAwaited bool
}

// InheritDeadlineStatus gives r the worst status of its slots in previousRanges.
func (r *Range) InheritDeadlineStatus(previousRanges []*Range) {
	merged, slotCount := DeadlineStatus{IsAdopted: true, LagStart: math.MaxInt64, StartedTimerCount: math.MaxInt}, 0
	merged.LastCurrentTime, merged.LagEnd = math.MaxInt64, math.MaxInt64
	for _, previous := range previousRanges {
		if status := previous.Deadlines; status.IsAdopted && previous.Overlaps(r.Span) {
			slotCount += previous.CountSharedSlots(r.Span)
			merged.IsFromLearner = merged.IsFromLearner || status.IsFromLearner || !previous.IsVoter
			merged.LastCurrentTime = min(merged.LastCurrentTime, status.LastCurrentTime)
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
	return r.hasDeadlinesOfAllSources() && (!hasLagged || r.Deadlines.StartedTimerCount == r.node.Store.GetStartedTimerCount())
}

// HasCurrentDeadline is [Range.HasCurrentDeadlines] for one TTL, which this node counts from start.
func (r *Range) HasCurrentDeadline(start time.Duration) bool {
	status, now := &r.Deadlines, r.node.Loop.Now()
	isOutsideLag := start < status.LastCurrentTime || start > status.LagEnd && now <= status.LagStart
	return r.HasCurrentDeadlines() || r.hasDeadlinesOfAllSources() && isOutsideLag
}

func (r *Range) hasDeadlinesOfAllSources() bool {
	return r.Deadlines.IsAdopted && !r.Deadlines.IsFromLearner || r.node.Store.GetTimerCount() == 0
}
