package statuspage

import (
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// maxEstimateSeconds keeps the estimate of a stalled copy within a time.Duration.
const maxEstimateSeconds = 1e9

// handoff is one learner's copy of one range.
type handoff struct {
	wire.CopyStatus
	FirstSlot, LastSlot ring.Slot
	// RemainingTime is an estimate, or zero if there is none.
	RemainingTime time.Duration
}

// GetTotalBytes returns the size of the whole copy.
func (h handoff) GetTotalBytes() int64 { return h.CopiedBytes + h.RemainingBytes }

type handoffKey struct {
	firstSlot ring.Slot
	address   string
}

type handoffSample struct {
	time           time.Time
	remainingBytes int64
}

// handoffTracker estimates remaining times from the mean rate since it first saw each copy.
type handoffTracker struct {
	firstSamples map[handoffKey]handoffSample
}

func (t *handoffTracker) update(status *wire.ClusterStatus, now time.Time) []handoff {
	var handoffs []handoff
	samples := map[handoffKey]handoffSample{}
	for _, current := range status.Ranges {
		for _, progress := range current.Copies {
			key := handoffKey{current.FirstSlot, progress.Address}
			first, isKnown := t.firstSamples[key]
			if !isKnown || progress.RemainingBytes > first.remainingBytes {
				first = handoffSample{now, progress.RemainingBytes}
			}
			samples[key] = first
			added := handoff{CopyStatus: progress, FirstSlot: current.FirstSlot, LastSlot: current.LastSlot}
			if movedBytes := first.remainingBytes - progress.RemainingBytes; movedBytes > 0 {
				seconds := now.Sub(first.time).Seconds() * float64(progress.RemainingBytes) / float64(movedBytes)
				added.RemainingTime = time.Duration(min(seconds, maxEstimateSeconds)+1) * time.Second
			}
			handoffs = append(handoffs, added)
		}
	}
	t.firstSamples = samples
	return handoffs
}
