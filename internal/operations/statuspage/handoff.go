package statuspage

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxEstimateSeconds keeps the estimate of a stalled copy within a time.Duration.
	maxEstimateSeconds = 1e9
	// maxSampleGap is the time without a rendering after which another handoff may have begun.
	maxSampleGap = time.Minute
)

// handoff is the sum of all copies that are under way or planned.
type handoff struct {
	CopyCount                   int
	CopiedBytes, RemainingBytes int64
	// RemainingTime is an estimate, or zero if there is none.
	RemainingTime time.Duration
}

// GetTotalBytes returns the size of the whole handoff, which is positive.
func (h *handoff) GetTotalBytes() int64 { return max(h.CopiedBytes+h.RemainingBytes, 1) }

// GetPercent returns the finished part.
func (h *handoff) GetPercent() int64 { return 100 * h.CopiedBytes / h.GetTotalBytes() }

// listReceivers returns the addresses of the nodes that can take a copy now. A failed node, or one in maintenance, stays a target and gets none.
func listReceivers(status *wire.ClusterStatus) map[string]bool {
	receivers := map[string]bool{}
	for _, member := range status.Nodes {
		if getNodeClass(member) == nodeUp {
			receivers[member.Address] = true
		}
	}
	return receivers
}

// sumCopies returns the copies to receivers that status shows. A spare is a learner and no target.
func sumCopies(status *wire.ClusterStatus, receivers map[string]bool) (sum handoff) {
	for _, current := range status.Ranges {
		for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Target, current.Learners)))) {
			if slices.Contains(current.Voters, address) || !receivers[address] {
				continue
			}
			progress := wire.CopyStatus{RemainingBytes: current.StoredBytes}
			if index := slices.IndexFunc(current.Copies, func(copied wire.CopyStatus) bool { return copied.Address == address }); index >= 0 {
				progress = current.Copies[index]
			}
			sum.CopyCount++
			sum.CopiedBytes += progress.CopiedBytes
			sum.RemainingBytes += progress.RemainingBytes
		}
	}
	return sum
}

// handoffTracker adds the copies that have finished since it first saw a handoff, which a
// status no longer shows, and estimates the remaining time from the mean rate since then.
type handoffTracker struct {
	// totalBytes is the highest sum so far. The times are zero while there is no handoff.
	totalBytes, firstCopiedBytes int64
	firstTime, lastTime          time.Time
	receivers                    map[string]bool
}

// update returns the handoff of status, or nil if there is none.
func (t *handoffTracker) update(status *wire.ClusterStatus, now time.Time) *handoff {
	receivers := listReceivers(status)
	current := sumCopies(status, receivers)
	if current.CopyCount == 0 || status.Leader == "" {
		*t = handoffTracker{}
		return nil
	}
	// The copies of a receiver that has failed vanish from the sum too, and are not finished.
	if now.Sub(t.lastTime) > maxSampleGap || !maps.Equal(receivers, t.receivers) {
		*t = handoffTracker{firstCopiedBytes: current.CopiedBytes, firstTime: now, receivers: receivers}
	}
	t.totalBytes, t.lastTime = max(t.totalBytes, current.CopiedBytes+current.RemainingBytes), now
	current.CopiedBytes = t.totalBytes - current.RemainingBytes
	if movedBytes := current.CopiedBytes - t.firstCopiedBytes; movedBytes > 0 {
		seconds := now.Sub(t.firstTime).Seconds() * float64(current.RemainingBytes) / float64(movedBytes)
		current.RemainingTime = time.Duration(min(seconds, maxEstimateSeconds)+1) * time.Second
	}
	return &current
}
