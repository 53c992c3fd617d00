package antientropy

import (
	"slices"
	"time"
)

// HasPullBacklog reports whether a range in which this node votes has completed no pull for IdlePullInterval, because
// every neighbor that answers has more changes than a pull lists, or is being resynchronized.
//
// A pull that is late lists every key, so under a saturating load it would never reach the end of the log again.
func (e *Engine) HasPullBacklog(now time.Duration) bool {
	return slices.ContainsFunc(e.ranges, func(state *rangeState) bool {
		isBehind := false
		for _, s := range state.streams {
			switch {
			case !state.HasVoter(s.peer.ID) || s.peer.IsSuspected():
			case now-s.fullPull.Time < e.config.IdlePullInterval || s.isComplete() && !s.hasMorePages:
				return false
			default:
				isBehind = true
			}
		}
		return isBehind && state.CanVote()
	})
}
