package statuspage

import (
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
	CopyCount int
	// Receivers has the addresses of the nodes that get them.
	Receivers                   []string
	CopiedBytes, RemainingBytes int64
	// RemainingTime is an estimate, or zero if there is none.
	RemainingTime time.Duration
}

// GetTotalBytes returns the size of the whole handoff, which is positive.
func (h *handoff) GetTotalBytes() int64 { return max(h.CopiedBytes+h.RemainingBytes, 1) }

// GetPercent returns the finished part.
func (h *handoff) GetPercent() int64 { return 100 * h.CopiedBytes / h.GetTotalBytes() }

// sumCopies returns the unfinished copies that status shows, by receiver. A spare is a learner and no target.
func sumCopies(status *wire.ClusterStatus) map[string]handoff {
	sums := map[string]handoff{}
	for _, current := range status.Ranges {
		for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Target, current.Learners)))) {
			if slices.Contains(current.Voters, address) {
				continue
			}
			progress := wire.CopyStatus{RemainingBytes: current.StoredBytes}
			if index := slices.IndexFunc(current.Copies, func(copied wire.CopyStatus) bool { return copied.Address == address }); index >= 0 {
				progress = current.Copies[index]
			}
			sum := sums[address]
			sum.CopyCount++
			sum.CopiedBytes += progress.CopiedBytes
			sum.RemainingBytes += progress.RemainingBytes
			sums[address] = sum
		}
	}
	return sums
}

// handoffTracker adds the copies that have finished since it first saw a handoff, which a
// status no longer shows, and estimates the remaining time from the mean rate since then.
type handoffTracker struct {
	// totalBytes has the highest sum so far of each receiver, which outlasts its restart.
	totalBytes map[string]int64
	// lastTime is the time of the last status with a copy that could proceed.
	lastTime time.Time
	// The rate is measured from firstTime, since when the same nodes have been up.
	firstTime        time.Time
	firstCopiedBytes int64
	upNodes          []string
}

// update returns the handoff of status, or nil if there is none. A failed node, or one in maintenance, stays a target and gets no copy.
func (t *handoffTracker) update(status *wire.ClusterStatus, now time.Time) *handoff {
	if status.Leader == "" {
		return nil
	}
	sums := sumCopies(status)
	if len(sums) == 0 || now.Sub(t.lastTime) > maxSampleGap {
		*t = handoffTracker{totalBytes: map[string]int64{}}
	}
	var current handoff
	var upNodes []string
	for _, member := range status.Nodes {
		if getNodeClass(member) != nodeUp {
			continue
		}
		sum := sums[member.Address]
		t.totalBytes[member.Address] = max(t.totalBytes[member.Address], sum.CopiedBytes+sum.RemainingBytes)
		current.CopyCount += sum.CopyCount
		current.CopiedBytes += t.totalBytes[member.Address] - sum.RemainingBytes
		current.RemainingBytes += sum.RemainingBytes
		if upNodes = append(upNodes, member.Address); sum.CopyCount > 0 {
			current.Receivers = append(current.Receivers, member.Address)
		}
	}
	if !slices.Equal(upNodes, t.upNodes) {
		t.firstTime, t.firstCopiedBytes, t.upNodes = now, current.CopiedBytes, upNodes
	}
	if current.CopyCount == 0 {
		return nil
	}
	t.lastTime = now
	if movedBytes := current.CopiedBytes - t.firstCopiedBytes; movedBytes > 0 {
		seconds := now.Sub(t.firstTime).Seconds() * float64(current.RemainingBytes) / float64(movedBytes)
		current.RemainingTime = time.Duration(min(seconds, maxEstimateSeconds)+1) * time.Second
	}
	return &current
}
