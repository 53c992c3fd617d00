package worker

import (
	"cmp"
	"errors"
	"time"

	"github.com/helmsgate/ringkv/internal/node/cut"
)

const (
	// A copy first tries maxCopyBytes, which completes most in one round.
	minCopyBytes, maxCopyBytes = 1 << 20, 1 << 30
	// stepDuration is the time that a step of a copy should take. The nodes must remember the changed keys of two.
	stepDuration    = time.Second
	probeRoundCount = 2
	// maxFailedDuration is the time after which a round that failed for any reason was too large to repeat.
	maxFailedDuration = 10 * time.Second
)

// copyBudget sets how much of the stale slots a share reads in one round. The zero copyBudget is that of a new copy.
//
// A distant bucket or many changes can make a round longer than stepDuration with no copy at all. So after a restart
// the first rounds copy almost nothing, and later ones may take half as long again as the shortest of those.
type copyBudget struct {
	// peakBytes is the highest byteCount since the restart.
	byteCount, peakBytes int64
	// probeCount counts those first rounds, and baseDuration is the shortest.
	probeCount   int
	baseDuration time.Duration
}

func (b *copyBudget) getBytes() int64 { return cmp.Or(b.byteCount, maxCopyBytes) }

func (b *copyBudget) restart() { *b = copyBudget{byteCount: minCopyBytes} }

// recordRound follows a round that took duration, and has left stale slots.
func (b *copyBudget) recordRound(duration time.Duration) {
	if b.byteCount == 0 {
		b.restart()
		return
	}
	if b.probeCount < probeRoundCount {
		b.probeCount, b.baseDuration = b.probeCount+1, min(cmp.Or(b.baseDuration, duration), duration)
		if b.probeCount < probeRoundCount {
			return
		}
	}
	target := max(stepDuration, b.baseDuration*3/2)
	b.byteCount = min(int64(float64(b.byteCount)*min(2, target.Seconds()/duration.Seconds())), maxCopyBytes)
	// The changes grow with the slots that are copied, and must not crowd out the copy.
	if b.peakBytes = max(b.peakBytes, b.byteCount); b.byteCount < max(minCopyBytes, b.peakBytes/4) {
		b.restart()
	}
}

// recordFailure follows a round that ended with cause after duration.
func (b *copyBudget) recordFailure(cause error, duration time.Duration) {
	if errors.Is(cause, cut.ErrLost) || duration >= maxFailedDuration {
		b.restart()
	}
}
