package health

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A voter that cannot keep up is worse than a dead one: its ranges seem to have three voters, so no spare copies them.
// A node's delay in a range is its lag there plus its longest recent sync or pause, and it lags while that exceeds
// placement.MaxHealthyLag, or exceeds MinRelativeLag and is delayRatio times the other voters'.
// slowness.go decides which voters to demote, and demotions.go for how long.

const (
	// For a demotion, the other voters' delays must be under 1/delayRatio of the lagging one's, or under MinRelativeLag.
	delayRatio = 4
	// MinRelativeLag is twice the lag of an idle voter, which pulls 5 times a second.
	MinRelativeLag = 400 * time.Millisecond
)

// lagHistory is what a leader has seen of a node that has lagged within Config.DemoteAfter.
type lagHistory struct {
	// since is the start of the present lag, or zero. lastAt is the last time at which the node lagged, and lastDelay its delay then.
	since, lastAt, lastDelay time.Duration
	// observedAt is when the cause of that delay was last present. A node reports a stall for seconds after its end.
	observedAt time.Duration
}

// LagDetector turns the nodes' reports into placement.Inputs.Lag.
type LagDetector struct {
	config *env.Config
	// findReport returns the recent report of a node with its admitted disk, or nil.
	findReport func(ring.NodeID) *wire.NodeReport
	nodes      map[ring.NodeID]*lagHistory
	demotions  map[ring.NodeID]*demotionHistory
	// logEpochs identifies the process of each node when it was last up.
	logEpochs map[ring.NodeID]uint64
	// measuredNodes holds the nodes whose delay the leader has learned since startedAt.
	measuredNodes map[ring.NodeID]bool
	startedAt     time.Duration
	// degradedSince has, by epoch, the start of the present lag or overload in each range with two usable voters.
	degradedSince map[uint64]time.Duration
	copies        map[ring.NodeID]*copyProgress
	findings      placement.LagFindings
}

// NewLagDetector takes a function that returns the recent report of a node with its admitted disk, or nil.
func NewLagDetector(config *env.Config, findReport func(ring.NodeID) *wire.NodeReport) *LagDetector {
	return &LagDetector{
		config: config, findReport: findReport, nodes: map[ring.NodeID]*lagHistory{}, measuredNodes: map[ring.NodeID]bool{}, startedAt: config.Loop.Now(),
		demotions: map[ring.NodeID]*demotionHistory{}, logEpochs: map[ring.NodeID]uint64{},
	}
}

// findUsableReport is findReport for a node whose lag no other rule explains. A stalled disk may only be a very slow one.
func (d *LagDetector) findUsableReport(current *placement.Placement, id ring.NodeID) *wire.NodeReport {
	if report := d.findReport(id); report != nil && (!current.Members[id].IsDown || report.IsDiskStalled) && !report.IsFull() && len(report.DiskWaits) == 0 {
		return report
	}
	return nil
}

// findDelay returns the delay of node id in a range, and whether it has reported one.
func (d *LagDetector) findDelay(current *placement.Placement, id ring.NodeID, shared *ring.Range) (delay time.Duration, isKnown bool) {
	report := d.findUsableReport(current, id)
	if report == nil {
		return 0, false
	}
	progress, isKnown := placement.FindRangeReport(report, shared.Epoch)
	return progress.Lag + report.StallTime, isKnown
}

// isLag reports whether delay, which node id has in a range, counts as lag.
func (d *LagDetector) isLag(current *placement.Placement, id ring.NodeID, shared *ring.Range, delay time.Duration) bool {
	return delay > placement.MaxHealthyLag || delay > MinRelativeLag && !slices.ContainsFunc(shared.Voters, func(other ring.NodeID) bool {
		otherDelay, _ := d.findDelay(current, other, shared)
		return other != id && otherDelay > delay/delayRatio
	})
}

// measureDelays returns, for each node that is judged, the highest delay with which it lags, or zero. It updates degradedSince.
// A voter is judged where it can pull two others: of two voters both lag, whichever is slow.
func (d *LagDetector) measureDelays(current *placement.Placement) map[ring.NodeID]time.Duration {
	delays, degradedSince := map[ring.NodeID]time.Duration{}, map[uint64]time.Duration{}
	for index := range current.Ring.Ranges {
		shared := &current.Ring.Ranges[index]
		voters := placement.FilterIDs(shared.Voters, func(id ring.NodeID) bool { return d.findUsableReport(current, id) != nil })
		incoming, _ := shared.FindSwap()
		for _, id := range slices.Concat(voters, shared.Learners) {
			switch delay, isKnown := d.findDelay(current, id, shared); {
			case !isKnown && current.Members[id].IsLagging:
				// Only a report that it keeps up ends a demotion.
				delays[id] = max(delays[id], d.config.DemoteAfter+placement.MaxHealthyLag)
			case !isKnown || id == incoming || len(voters) < ring.QuorumSize && !current.Members[id].IsLagging:
			case current.Members[id].IsLagging || current.Members[id].IsImpaired || shared.HasVoter(id) && len(voters) == ring.ReplicaCount:
				if !d.isLag(current, id, shared, delay) {
					delay = 0
				}
				delays[id] = max(delays[id], delay)
			case shared.HasVoter(id) && (delay > placement.MaxHealthyLag || d.findReport(id).IsOverloaded):
				degradedSince[shared.Epoch] = cmp.Or(d.degradedSince[shared.Epoch], d.config.Loop.Now())
			}
		}
	}
	d.degradedSince = degradedSince
	return delays
}

func (d *LagDetector) ensureHistory(id ring.NodeID) *lagHistory {
	if d.nodes[id] == nil {
		d.nodes[id] = &lagHistory{}
	}
	return d.nodes[id]
}

// updateHistories records the present delays.
func (d *LagDetector) updateHistories(current *placement.Placement) {
	now := d.config.Loop.Now()
	for id, delay := range d.measureDelays(current) {
		if delay > 0 {
			history := d.ensureHistory(id)
			if history.lastAt, history.lastDelay = now, delay; history.since == 0 {
				history.since = now
			}
			history.observedAt = now
			if report := d.findReport(id); report != nil && 2*report.StallTime > delay {
				history.observedAt -= report.StallAge
			}
			if !d.measuredNodes[id] {
				// A slow node needs seconds to find a new leader, and its first report shows for how long it has lagged.
				history.since = max(d.startedAt, now-max(delay-placement.MaxHealthyLag, 0))
			}
		} else if history := d.nodes[id]; history != nil {
			history.since = 0
		}
		d.measuredNodes[id] = true
	}
	// A late heartbeat does not interrupt a lag, but a time as long as a permitted silence does.
	maps.DeleteFunc(d.nodes, func(_ ring.NodeID, history *lagHistory) bool { return now-history.lastAt >= d.config.DemoteAfter })
}

// hasLagged reports whether node id has lagged at any time within Config.DemoteAfter.
func (d *LagDetector) hasLagged(id ring.NodeID) bool { return d.nodes[id] != nil }

// keepsLagging reports whether node id has lagged in every report for Config.DemoteAfter.
func (d *LagDetector) keepsLagging(id ring.NodeID) bool {
	history := d.nodes[id]
	return history != nil && history.since != 0 && history.observedAt-history.since >= d.config.DemoteAfter
}

// UpdateFindings runs at each tick and before each decision. It reports whether findings has changed.
func (d *LagDetector) UpdateFindings(current *placement.Placement) (hasChanged bool) {
	d.updateHistories(current)
	d.updateDemotions(current)
	now, next := d.config.Loop.Now(), placement.LagFindings{Nodes: placement.FilterIDs(current.ListLaggingNodes(), d.mustStayDemoted)}
	next.InterimVoters = placement.FilterIDs(next.Nodes, d.isInterimVoter)
	next.Nodes = append(next.Nodes, d.listSlowVoters(current)...)
	for _, node := range current.Ring.Nodes {
		if !current.Members[node.ID].IsLagging && d.hasRepeatedOutage(node.ID) {
			next.Nodes = append(next.Nodes, node.ID)
		}
		if d.isStarved(node.ID) {
			next.StarvedNodes = append(next.StarvedNodes, node.ID)
		}
	}
	next.RecentlyLagging = slices.Sorted(maps.Keys(d.nodes))
	for _, epoch := range slices.Sorted(maps.Keys(d.degradedSince)) {
		if len(d.nodes) <= current.GetMaxLaggingCount() && now-d.degradedSince[epoch] >= d.config.DemoteAfter {
			next.DegradedEpochs = append(next.DegradedEpochs, epoch)
		}
	}
	next.SlowLearners, next.StalledLearners = d.findSlowLearners(current)
	hasChanged = !reflect.DeepEqual(next, d.findings)
	d.findings = next
	return hasChanged
}

// GetFindings returns the result of the last UpdateFindings.
func (d *LagDetector) GetFindings() placement.LagFindings { return d.findings }
