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
// The leader demotes a voter that has lagged for Config.DemoteAfter, or whose connections to another voter keep stalling, if
//
//   - it alone is the cause: no other node has lagged in that time, and every stalling link ends at it;
//   - each of its ranges has two other voters that are current, and not overloaded;
//   - it is slower than they are: it stalls for longer, or logs fewer entries. At the cluster's capacity one of equal nodes lags too;
//   - no other node is demoted for lag.
//
// For example, a node on a link of 10 Mbit/s loses its votes about 5 s after its first lag. If the link of a whole
// rack slows down, or the load exceeds the cluster's capacity, none does. journal/decisions/lagging-voters.md has the reasons.

const (
	// A demoted node follows its ranges as a learner for at least minHoldMultiple times Config.DemoteAfter. A node may be demoted just as its
	// fault ends, and the cluster must still be healthy within 30 s.
	minHoldMultiple = 7
	// Each further demotion doubles that time, up to maxHoldDoublings times, unless the node has voted for twice the longest one.
	maxHoldDoublings = 4
	// For a demotion, the other voters' delays must be under 1/delayRatio of the lagging one's, or under MinRelativeLag.
	delayRatio = 4
	// A voter that logs at most slowEntryPercent of another's entries is slower. At equal speed it may log only half,
	// since a fetched record takes one entry, and a proposed one takes two.
	// If the other has headroom, an equal voter would gain on its backlog, and so log over stagnantEntryPercent.
	slowEntryPercent, stagnantEntryPercent = 33, 55
	// A voter that lags, and stalls for over minSlowStall and delayRatio times as long as another, is slower. A CPU quota stalls for up to 100 ms.
	minSlowStall = 50 * time.Millisecond
	// MinRelativeLag is twice the lag of an idle voter, which pulls 5 times a second.
	MinRelativeLag = 400 * time.Millisecond
)

// lagHistory is what a leader has seen of one node's lag.
type lagHistory struct {
	// since is the start of the present lag, or zero. lastAt is the last time at which the node lagged, and lastDelay its delay then.
	since, lastAt, lastDelay time.Duration
	// observedAt is when the cause of that delay was last present. A node reports a stall for seconds after its end.
	observedAt time.Duration
	// The last demotion began at demotedAt, has lasted until demotedUntil, and ends no earlier than holdEndsAt.
	demotedAt, demotedUntil, holdEndsAt time.Duration
	demotionCount                       int
	isDemoted                           bool
}

// LagDetector turns the nodes' reports into placement.Inputs.Lag.
type LagDetector struct {
	config *env.Config
	// findReport returns the recent report of a node with its admitted disk, or nil.
	findReport func(ring.NodeID) *wire.NodeReport
	nodes      map[ring.NodeID]*lagHistory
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

// ResumeDemotion continues the demotion of node id, which has lasted for elapsed under earlier leaders, with the shortest hold.
func (d *LagDetector) ResumeDemotion(id ring.NodeID, elapsed time.Duration) {
	now := d.config.Loop.Now()
	d.nodes[id] = &lagHistory{
		demotedAt: now - elapsed, demotedUntil: now, holdEndsAt: now - elapsed + minHoldMultiple*d.config.DemoteAfter,
		lastAt: now, demotionCount: 1, isDemoted: true,
	}
}

// GetDemotedTime returns for how long node id has been demoted for lag, up to the shortest hold, or zero.
func (d *LagDetector) GetDemotedTime(id ring.NodeID) time.Duration {
	if history := d.nodes[id]; history != nil && history.isDemoted {
		return min(d.config.Loop.Now()-history.demotedAt, minHoldMultiple*d.config.DemoteAfter)
	}
	return 0
}

// updateHistories records the present delays, and the start and the end of a demotion.
func (d *LagDetector) updateHistories(current *placement.Placement) {
	now, minHold := d.config.Loop.Now(), minHoldMultiple*d.config.DemoteAfter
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
	if id := current.FindLaggingNode(); id != 0 {
		history := d.ensureHistory(id)
		if !history.isDemoted {
			hold := minHold << min(history.demotionCount, maxHoldDoublings)
			d.config.Logger.Warn("node lags behind its neighbors, and gives up its votes", "address", current.Ring.FindNode(id).Address, "min_duration", hold)
			history.demotedAt, history.holdEndsAt = now, now+hold
			history.demotionCount++
		}
		history.demotedUntil = now
	}
	for id, history := range d.nodes {
		history.isDemoted = current.Members[id].IsLagging
		// A late heartbeat does not interrupt a lag, but a time as long as a permitted silence does.
		if !d.hasLagged(history) {
			history.since = 0
			if history.demotionCount == 0 || now-history.demotedUntil > 2*minHold<<maxHoldDoublings {
				delete(d.nodes, id)
			}
		}
	}
}

// hasLagged reports whether the node has lagged at any time within Config.DemoteAfter.
func (d *LagDetector) hasLagged(history *lagHistory) bool {
	return history.lastAt != 0 && d.config.Loop.Now()-history.lastAt < d.config.DemoteAfter
}

// keepsLagging reports whether node id has lagged in every report for Config.DemoteAfter.
func (d *LagDetector) keepsLagging(id ring.NodeID) bool {
	history := d.nodes[id]
	return history != nil && history.since != 0 && history.observedAt-history.since >= d.config.DemoteAfter
}

// UpdateFindings runs at each tick and before each decision. It reports whether findings has changed.
func (d *LagDetector) UpdateFindings(current *placement.Placement) (hasChanged bool) {
	d.updateHistories(current)
	now, next := d.config.Loop.Now(), placement.LagFindings{Node: current.FindLaggingNode()}
	laggingNodes := placement.FilterIDs(slices.Collect(maps.Keys(d.nodes)), func(id ring.NodeID) bool { return d.hasLagged(d.nodes[id]) })
	if history := d.nodes[next.Node]; next.Node == 0 {
		next.Node = d.findLaggingVoter(current, laggingNodes)
	} else if now >= history.holdEndsAt && !d.hasLagged(history) {
		next.Node = 0
	}
	for _, epoch := range slices.Sorted(maps.Keys(d.degradedSince)) {
		if len(laggingNodes) <= 1 && now-d.degradedSince[epoch] >= d.config.DemoteAfter {
			next.DegradedEpochs = append(next.DegradedEpochs, epoch)
		}
	}
	next.SlowLearners, next.StalledLearner = d.findSlowLearners(current)
	hasChanged = !reflect.DeepEqual(next, d.findings)
	d.findings = next
	return hasChanged
}

// listStallingLinks returns the pairs of voters of one range of which the second reports the first in Report.StallingNodes.
func (d *LagDetector) listStallingLinks(current *placement.Placement) (links [][]ring.NodeID) {
	for _, node := range current.Ring.Nodes {
		report := d.findUsableReport(current, node.ID)
		if report == nil {
			continue
		}
		for _, other := range report.StallingNodes {
			if d.findUsableReport(current, other) != nil &&
				slices.ContainsFunc(current.Ring.Ranges, func(shared ring.Range) bool { return shared.HasVoter(node.ID) && shared.HasVoter(other) }) {
				links = append(links, []ring.NodeID{other, node.ID})
			}
		}
	}
	return links
}

// findLaggingVoter returns the node to demote, or zero. candidates has the nodes that have lagged recently.
func (d *LagDetector) findLaggingVoter(current *placement.Placement, candidates []ring.NodeID) ring.NodeID {
	links := d.listStallingLinks(current)
	switch {
	case len(candidates) > 1:
		return 0
	case len(candidates) == 0 && len(links) > 0:
		candidates = links[0]
	}
	for _, id := range candidates {
		if (len(links) > 0 || d.keepsLagging(id) && d.isSlowerThanOthers(current, id)) && d.canOthersReplace(current, id) &&
			!slices.ContainsFunc(links, func(ends []ring.NodeID) bool { return !slices.Contains(ends, id) }) {
			return id
		}
	}
	return 0
}

// isSlowerThanOthers reports whether node id is slower than both other voters of a range in which it lags.
func (d *LagDetector) isSlowerThanOthers(current *placement.Placement, id ring.NodeID) bool {
	report := d.findReport(id)
	return report != nil && slices.ContainsFunc(current.Ring.Ranges, func(shared ring.Range) bool {
		delay, isKnown := d.findDelay(current, id, &shared)
		return isKnown && d.isLag(current, id, &shared, delay) && !slices.ContainsFunc(shared.Voters, func(other ring.NodeID) bool {
			otherReport := d.findUsableReport(current, other)
			return other != id && otherReport != nil && !isSlower(report, otherReport)
		})
	})
}

func isSlower(report, other *wire.NodeReport) bool {
	entryPercent := uint64(slowEntryPercent)
	if other.HasHeadroom {
		entryPercent = stagnantEntryPercent
	}
	return report.StallTime > max(minSlowStall, delayRatio*other.StallTime) || 100*report.EntryRate <= entryPercent*other.EntryRate
}

// canOthersReplace reports whether each range that needs the vote of id has two other voters that are current, and can take its clients.
func (d *LagDetector) canOthersReplace(current *placement.Placement, id ring.NodeID) bool {
	maxDelay := MinRelativeLag
	if history := d.nodes[id]; history != nil && history.since != 0 {
		maxDelay = max(maxDelay, history.lastDelay/delayRatio)
	}
	return !slices.ContainsFunc(current.Ring.Ranges, func(shared ring.Range) bool {
		return placement.NeedsVote(&shared, id) && len(placement.FilterIDs(shared.Voters, func(other ring.NodeID) bool {
			delay, isKnown := d.findDelay(current, other, &shared)
			return other != id && isKnown && delay <= maxDelay && !d.findReport(other).IsOverloaded
		})) < ring.QuorumSize
	})
}

// GetFindings returns the result of the last UpdateFindings.
func (d *LagDetector) GetFindings() placement.LagFindings { return d.findings }
