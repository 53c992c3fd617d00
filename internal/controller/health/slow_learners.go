package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A very slow node may lose its votes for silence, before it has reported any lag. It then returns as a learner that never catches up,
// and for which its ranges would wait instead of taking a spare. Every copy lags, so a learner is judged by its rate.
// One that stays silent to the leader, while a neighbor hears it, is known to be slow and not dead, and needs no measurement.
// For example, a learner that copies 1 MiB/s is slow, and its range also gets a spare.

// minCopiedBytes is what a learner that is behind must copy within Config.DemoteAfter: 4 MiB/s by default.
const minCopiedBytes = 12 << 20

// copyProgress describes a planned voter that is behind in a range that it copies.
type copyProgress struct {
	// The present measurement began at startTime, with startBytes copied.
	startTime  time.Duration
	startBytes int64
	// slowSince is the start of the present run of slow measurements, or zero. A copy counts as slow until one is fast.
	slowSince time.Duration
}

func (p *copyProgress) addSample(copiedBytes int64, now, window time.Duration) {
	switch {
	case copiedBytes-p.startBytes >= minCopiedBytes:
		p.slowSince = 0
	case now-p.startTime >= window:
		p.slowSince = cmp.Or(p.slowSince, now)
	case copiedBytes >= p.startBytes:
		// The count starts again in each range epoch.
		return
	}
	p.startTime, p.startBytes = now, copiedBytes
}

// IsHeardByVoter reports whether a voter of shared hears the node id, which the ring has as down.
func (d *LagDetector) IsHeardByVoter(id ring.NodeID, shared *ring.Range) bool {
	return slices.ContainsFunc(shared.Voters, func(voter ring.NodeID) bool {
		report := d.findReport(voter)
		return report != nil && slices.Contains(report.HeardNodes, id)
	})
}

// findSlowLearners returns the planned voters that are behind as learners, and copy slowly.
// It also returns those that have done so for Config.DemoteAfter, unless more are slow than may be demoted.
func (d *LagDetector) findSlowLearners(current *placement.Placement) (slow, stalled []ring.NodeID) {
	now, copiedBytes, copies := d.config.Loop.Now(), map[ring.NodeID]int64{}, map[ring.NodeID]*copyProgress{}
	for index := range current.Ring.Ranges {
		shared := &current.Ring.Ranges[index]
		for _, id := range shared.Learners {
			switch report := d.findUsableReport(current, id); {
			case !slices.Contains(shared.Target, id):
			case report != nil:
				progress, _ := placement.FindRangeReport(report, shared.Epoch)
				if copiedBytes[id] += progress.CopiedBytes; progress.Lag > placement.MaxHealthyLag {
					copies[id] = d.copies[id]
				}
			case d.findReport(id) == nil && d.IsHeardByVoter(id, shared):
				// A second report must confirm it, since a node that starts reaches its neighbors and the leader in any order.
				copies[id] = cmp.Or(d.copies[id], &copyProgress{startTime: now, slowSince: now - d.config.DemoteAfter + d.config.GetHeartbeatInterval()*5/4})
			}
		}
	}
	for id, progress := range copies {
		if progress == nil {
			progress = &copyProgress{startTime: now, startBytes: copiedBytes[id], slowSince: now}
		}
		if progress.addSample(copiedBytes[id], now, d.config.DemoteAfter); progress.slowSince != 0 {
			slow = append(slow, id)
		}
		copies[id] = progress
	}
	// A late heartbeat does not interrupt a measurement.
	for id, progress := range d.copies {
		if d.findReport(id) == nil && now-progress.startTime < 2*d.config.DemoteAfter {
			copies[id] = progress
		}
	}
	d.copies = copies
	if slices.Sort(slow); len(slow) <= current.GetMaxLaggingCount() {
		stalled = placement.FilterIDs(slow, func(id ring.NodeID) bool { return now-copies[id].slowSince >= d.config.DemoteAfter })
	}
	return slow, stalled
}
