package antientropy

import (
	"slices"
	"time"
)

// backlogGraceFactor times IdlePullInterval is how long after its own backlog a node still waits for its neighbors' pulls.
// They fell behind together, but a neighbor that stays slow must not limit the range.
const backlogGraceFactor = 5

// CheckPullBacklog reports whether this node should admit few writes, so that the pulls of a range catch up.
// A pull that is late lists every key, so under a saturating load it would never reach the end of the log again.
func (e *Engine) CheckPullBacklog(now time.Duration) (hasBacklog bool) {
	for _, state := range e.ranges {
		if e.hasOwnBacklog(state, now) {
			state.backlogDeadline, hasBacklog = now+backlogGraceFactor*e.config.IdlePullInterval, true
		} else if now < state.backlogDeadline && slices.ContainsFunc(state.streams, state.isNeighborBehind) {
			hasBacklog = true
		}
	}
	return hasBacklog
}

// isNeighborBehind reports whether the source of s is a voter whose last pull did not reach the end of this node's log.
func (state *rangeState) isNeighborBehind(s *stream) bool {
	_, hasMorePages := state.pullPages[s.peer.ID]
	return hasMorePages && state.HasVoter(s.peer.ID) && !s.peer.IsSuspected()
}

// hasOwnBacklog reports whether this node votes in state and has completed no pull for IdlePullInterval, because
// every neighbor that answers has more changes than a pull lists, or is being resynchronized.
func (e *Engine) hasOwnBacklog(state *rangeState, now time.Duration) bool {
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
}
