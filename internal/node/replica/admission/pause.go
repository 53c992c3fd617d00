package admission

import "time"

// A write needs two voters, so under overload nothing would let the third recover from a short stall. An
// overloaded node therefore pauses for it. The budget bounds what a voter that stays slow can cost.
const (
	pauseStep      = 2 * time.Millisecond
	maxPauseBudget = 200 * time.Millisecond
	// pauseShareDivisor makes the budget grow by a tenth of the time.
	pauseShareDivisor = 10
)

// pauseBudget is a token bucket of pause time. The zero pauseBudget is full.
type pauseBudget struct {
	// fullAt is when the budget will be full again, and pausedUntil the end of the current step.
	fullAt, pausedUntil time.Duration
}

// extendPause reports whether a pause may last past now, and charges for it.
func (b *pauseBudget) extendPause(now time.Duration) bool {
	if now < b.pausedUntil {
		return true
	}
	fullAt := max(b.fullAt, now) + pauseShareDivisor*pauseStep
	if fullAt-now > pauseShareDivisor*maxPauseBudget {
		return false
	}
	b.fullAt, b.pausedUntil = fullAt, now+pauseStep
	return true
}
