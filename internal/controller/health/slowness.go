package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A voter is compared only with the other voters of its own ranges, so slow nodes elsewhere do not protect it. It is to be demoted if
//
//   - it has lagged for Config.DemoteAfter, and is slower than they are: it stalls for longer, or logs fewer entries.
//     At the cluster's capacity one of equal nodes lags too. Or else its connections to one of them keep stalling;
//   - each of its ranges has two other voters that are current, and whose link does not stall.
//
// For example, a node on a link of 10 Mbit/s loses its votes about 5 s after its first lag. journal/decisions/lagging-voters.md has the reasons.

const (
	// A voter that logs at most slowEntryPercent of another's entries is slower. At equal speed it may log only half,
	// since a fetched record takes one entry, and a proposed one takes two.
	// If the other has headroom, an equal voter would gain on its backlog, and so log over stagnantEntryPercent.
	// If the other is overloaded and lacks headroom, it has no capacity for the clients of a voter that logs over overloadedEntryPercent.
	// A voter on a link of 10 Mbit/s logs under 20% while the others work off a spike.
	overloadedEntryPercent, slowEntryPercent, stagnantEntryPercent = 15, 33, 60
	// An equal voter logs as little as 63% in a spike, but only one that cannot carry its load falls longLag behind another with headroom.
	longLagEntryPercent, longLag = 70, 5 * time.Second
	// A voter that lags, and stalls for over minSlowStall and delayRatio times as long as another, is slower. A CPU quota stalls for up to 100 ms.
	minSlowStall = 50 * time.Millisecond
)

// stallingLink is a pair of voters of one range, of which reporter has stalling in Report.StallingNodes.
type stallingLink struct{ stalling, reporter ring.NodeID }

// listStallingLinks omits the links between nodes that vote in no common range.
func (d *LagDetector) listStallingLinks(current *placement.Placement) (links []stallingLink) {
	for _, node := range current.Ring.Nodes {
		report := d.findUsableReport(current, node.ID)
		if report == nil {
			continue
		}
		for _, other := range report.StallingNodes {
			if d.findUsableReport(current, other) != nil &&
				slices.ContainsFunc(current.Ring.Ranges, func(shared ring.Range) bool { return shared.HasVoter(node.ID) && shared.HasVoter(other) }) {
				links = append(links, stallingLink{stalling: other, reporter: node.ID})
			}
		}
	}
	return links
}

// listSlowVoters returns the nodes to demote. Of two that share a range only the first can be, so those that lag come first,
// and then those at the most stalling links, where the stalling end counts for more than the reporter.
func (d *LagDetector) listSlowVoters(current *placement.Placement) []ring.NodeID {
	const reporterScore, stallingScore, lagScore = 2, 3, 1 << 16
	links, scores := d.listStallingLinks(current), map[ring.NodeID]int{}
	for _, link := range links {
		scores[link.reporter] += reporterScore
		scores[link.stalling] += stallingScore
	}
	for id := range d.nodes {
		if scores[id] > 0 || d.keepsLagging(id) {
			scores[id] += lagScore
		}
	}
	ids := slices.SortedFunc(maps.Keys(scores), func(a, b ring.NodeID) int { return cmp.Or(scores[b]-scores[a], cmp.Compare(a, b)) })
	return placement.FilterIDs(ids, func(id ring.NodeID) bool {
		if current.Members[id].IsLagging {
			return false
		}
		if d.keepsLagging(id) && d.isSlowerThanOthers(current, id) {
			return d.canOthersReplace(current, id, links, true)
		}
		return scores[id] != lagScore && d.canOthersReplace(current, id, links, false)
	})
}

// isSlowerThanOthers reports whether node id is slower than both other voters of a range in which it lags.
func (d *LagDetector) isSlowerThanOthers(current *placement.Placement, id ring.NodeID) bool {
	report := d.findReport(id)
	return report != nil && slices.ContainsFunc(current.Ring.Ranges, func(shared ring.Range) bool {
		delay, isKnown := d.findDelay(current, id, &shared)
		return isKnown && d.isLag(current, id, &shared, delay) && !slices.ContainsFunc(shared.Voters, func(other ring.NodeID) bool {
			otherReport := d.findUsableReport(current, other)
			return other != id && otherReport != nil && !isSlower(report, otherReport, delay)
		})
	})
}

func stallsLonger(report, other *wire.NodeReport) bool {
	return report.StallTime > max(minSlowStall, delayRatio*other.StallTime)
}

// isSlower takes the delay with which the node of report lags.
func isSlower(report, other *wire.NodeReport, delay time.Duration) bool {
	entryPercent, isStalling := uint64(slowEntryPercent), stallsLonger(report, other)
	switch {
	case other.HasHeadroom && delay >= longLag:
		entryPercent = longLagEntryPercent
	case other.HasHeadroom:
		entryPercent = stagnantEntryPercent
	case other.IsOverloaded:
		// Every overloaded node stalls now and then, so the stall must be long, or explain the lag.
		entryPercent, isStalling = overloadedEntryPercent, isStalling && report.StallTime > min(delay/2, placement.MaxHealthyLag)
	}
	// A starved neighbor that works off a backlog logs more entries than a node that had none.
	isOtherStarved := other.StallTime > MinRelativeLag && stallsLonger(other, report)
	return isStalling || !isOtherStarved && 100*report.EntryRate <= entryPercent*other.EntryRate
}

// canOthersReplace reports whether each range that needs the vote of id has two other voters that are current, have
// been so for Config.DemoteAfter, and share none of links. They may be overloaded only if allowsOverload.
func (d *LagDetector) canOthersReplace(current *placement.Placement, id ring.NodeID, links []stallingLink, allowsOverload bool) bool {
	maxDelay := MinRelativeLag
	if history := d.nodes[id]; history != nil && history.since != 0 {
		maxDelay = max(maxDelay, history.lastDelay/delayRatio)
	}
	return !slices.ContainsFunc(current.Ring.Ranges, func(shared ring.Range) bool {
		if !placement.NeedsVote(&shared, id) {
			return false
		}
		others := placement.FilterIDs(shared.Voters, func(other ring.NodeID) bool {
			delay, isKnown := d.findDelay(current, other, &shared)
			if history := d.nodes[other]; history != nil {
				delay = max(delay, history.lastDelay)
			}
			return other != id && isKnown && delay <= maxDelay && (allowsOverload || !d.findReport(other).IsOverloaded)
		})
		return len(others) < ring.QuorumSize || slices.ContainsFunc(links, func(link stallingLink) bool {
			return slices.Contains(others, link.stalling) && slices.Contains(others, link.reporter)
		})
	})
}
