package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/sessions"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// describer turns the answers of one round into a wire.ClusterStatus.
type describer struct {
	config *Config
	term   *raft.Term
	nodes  *sessions.Table
	// hasRoundEntry reports whether a controller replica has stored the entry of the round.
	hasRoundEntry func(replicaID uint64) bool
}

func (d *describer) describeCluster() *wire.ClusterStatus {
	cluster := DescribeRing(d.term.GetRing())
	cluster.Leader, cluster.FormatVersion = d.config.Address, d.term.GetState().GetFormatVersion()
	cluster.Warnings = append(d.term.GetState().ListWarnings(), d.listFormatWarnings()...)
	cluster.Problems = slices.Concat(d.describeNodes(cluster, d.markWritableRanges(cluster)), d.describeRanges(cluster), d.listReplicaProblems())
	if cluster.Standby != nil {
		d.describeStandby(cluster)
	}
	if cluster.Recovery != nil {
		if cluster.Recovery.LostAddresses = d.term.GetPlacement().ListLostAddresses(); cluster.Recovery.IsHeld {
			cluster.Problems = slices.Insert(cluster.Problems, 0, "the cluster has been recovered, and serves only the operator's commands: run ringkv resume")
		}
	}
	if cluster.IsHealthy = len(cluster.Problems) == 0; cluster.IsHealthy {
		cluster.Problems = []string{}
	}
	return cluster
}

// DescribeRing returns the part of a status that a ring alone gives.
func DescribeRing(current *ring.Ring) *wire.ClusterStatus {
	listAddresses := func(ids []ring.NodeID) []string {
		addresses := make([]string, len(ids))
		for index, id := range ids {
			addresses[index] = current.FindNode(id).Address
		}
		return addresses
	}
	cluster := &wire.ClusterStatus{ClusterID: current.ClusterID, RingVersion: current.Version, Incarnation: current.Incarnation}
	if recovery := current.Recovery; recovery.ID != 0 {
		cluster.Recovery = &wire.RecoveryStatus{ID: recovery.ID, IsHeld: recovery.IsHeld, HasWithheldKeys: recovery.HasWithheldKeys}
	}
	if current.Standby.IsFollowing {
		cluster.Standby = &wire.StandbyStatus{}
	}
	slotCounts := map[ring.NodeID]int{}
	for index := range current.Ranges {
		described := &current.Ranges[index]
		cluster.Ranges = append(cluster.Ranges, wire.RangeStatus{
			FirstSlot: described.First, LastSlot: described.Last, Epoch: described.Epoch, IsChanging: described.IsChanging(),
			Voters: listAddresses(described.Voters), PreviousVoters: listAddresses(described.Previous),
			Learners: listAddresses(described.Learners), Target: listAddresses(described.Target),
		})
		for _, id := range described.Voters {
			slotCounts[id] += described.CountSlots()
		}
	}
	for _, node := range current.Nodes {
		cluster.Nodes = append(cluster.Nodes, wire.NodeStatus{
			ID: node.ID, Address: node.Address, Rack: node.Rack, State: node.State,
			IsController: slices.Contains(current.Controllers, node.ID), SlotCount: slotCounts[node.ID],
		})
	}
	return cluster
}

// markWritableRanges sets IsWritable in the ranges of cluster. It returns the nodes that must be neither
// stopped nor removed: the voters and learners of a range that cannot save a write without them.
func (d *describer) markWritableRanges(cluster *wire.ClusterStatus) (neededNodes map[ring.NodeID]bool) {
	reports, neededNodes := availability.Reports{}, map[ring.NodeID]bool{}
	for _, node := range cluster.Nodes {
		if answer := d.nodes.FindNode(node.ID).FindAnswer(); answer != nil {
			reports[node.ID] = answer.Report.Accepting
		}
	}
	for index, current := range d.term.GetRing().Ranges {
		cluster.Ranges[index].IsWritable = reports.IsWritable(current.Span, current.Voters)
		for _, id := range slices.Concat(current.Voters, current.Previous, current.Learners) {
			neededNodes[id] = neededNodes[id] || !reports.IsWritableWithout(current.Span, current.Voters, id)
		}
	}
	return neededNodes
}

// describeNodes adds the reports to the nodes of cluster, and returns their problems.
func (d *describer) describeNodes(cluster *wire.ClusterStatus, neededNodes map[ring.NodeID]bool) (problems []string) {
	rangesByEpoch := map[uint64]*ring.Range{}
	for index := range d.term.GetRing().Ranges {
		rangesByEpoch[d.term.GetRing().Ranges[index].Epoch] = &d.term.GetRing().Ranges[index]
	}
	keptForRack := d.listNodesKeptForRack()
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		if answer := d.nodes.FindNode(node.ID).FindAnswer(); answer != nil {
			usage := d.nodes.FindNode(node.ID).GetUsage()
			node.IndexBytes, node.IndexLimitBytes, node.OverdueKeyCount = usage.IndexBytes, usage.IndexLimitBytes, usage.OverdueKeyCount
			node.CredentialExpiry = usage.CredentialExpiry
			node.HasAnswered, node.IsDiskFull, node.IsIndexFull = true, answer.Report.IsDiskFull, answer.Report.IsIndexFull || usage.IndexBytes > usage.IndexLimitBytes
			node.StoredBytes, node.FreeBytes = answer.Report.StoredBytes, answer.Report.FreeBytes
			if problem := DescribeDiskWaits(d.term.GetRing(), node.Address, answer.Report.DiskWaits); problem != "" {
				problems = append(problems, problem)
			}
			for _, report := range answer.Report.Ranges {
				if current := rangesByEpoch[report.Epoch]; current != nil && current.HasVoter(node.ID) {
					node.Lag = max(node.Lag, report.Lag)
				}
			}
		}
		node.IsLagging = d.term.GetPlacement().Members[node.ID].IsLagging || slices.Contains(d.config.Lag.GetFindings().StalledLearners, node.ID)
		node.IsSeparated = d.term.GetRing().IsAdmitted(node.ID, ring.RetiredDiskID)
		if problem := d.findNodeProblem(node, neededNodes[node.ID], slices.Contains(keptForRack, node.ID)); problem != "" {
			problems = append(problems, "node "+node.Address+" "+problem)
		}
	}
	joiningCount, memberProblemCount := 0, len(problems)
	for _, node := range d.nodes.ListJoiningNodes() {
		if node.IsReachable() {
			joiningCount++
		} else {
			problems = append(problems, "node "+node.GetHeartbeat().Address+" cannot join, because it "+node.FindUnreachableProblem())
		}
	}
	slices.Sort(problems[memberProblemCount:])
	if joiningCount > 0 {
		problems = append(problems, fmt.Sprintf("%d nodes are joining", joiningCount))
	}
	return problems
}

func (d *describer) findNodeProblem(node *wire.NodeStatus, isNeeded, isKeptForRack bool) string {
	switch record := d.nodes.FindNode(node.ID); {
	case record.IsReporting() && !record.IsAdmitted():
		return d.describeOtherDisk(record, node.SlotCount > 0)
	case record.IsReporting() && record.GetHeartbeat().Address != node.Address:
		return "is moving to " + record.GetHeartbeat().Address
	case d.term.GetPlacement().Members[node.ID].IsImpaired && record.IsReporting():
		return d.describeImpairment(record)
	case d.term.GetPlacement().Members[node.ID].IsReplaced && node.State != ring.NodeLeaving && record.IsReporting():
		return cmp.Or(record.FindUnreachableProblem(), "is taking back its arc")
	case node.State == ring.NodeReplaced:
		return ""
	case node.State == ring.NodeLeaving:
		return "is leaving"
	case node.State == ring.NodeMaintenance:
		return "is in maintenance: when it runs again, run ringkv maintenance stop " + node.Address
	case d.term.GetRing().IsAdmitted(node.ID, ring.RetiredDiskID):
		return "was given up by ringkv recover: start it with an empty data directory, or run ringkv leave " + node.Address
	case node.State == ring.NodeDown && slices.Contains(d.config.Lag.GetFindings().StalledLearners, node.ID):
		return "counts as down, because only its neighbors hear it: repair its link or CPU, or its path to the controller leader"
	case node.State == ring.NodeDown && isNeeded:
		return "is down, and holds a range that cannot save writes: start it with its data directory"
	case node.State == ring.NodeDown && record.GetLiveness().IsExpired && record.GetDowntime() > d.config.ReplaceAfter+d.config.DemoteAfter:
		if isKeptForRack {
			return fmt.Sprintf("is down and is not replaced, because fewer than %d racks would remain: start it, add a node in rack %q or in a new one, "+
				"or run ringkv leave %s to accept two replicas in one rack", ring.ReplicaCount, node.Rack, node.Address)
		}
		return fmt.Sprintf("is down and is not replaced, because over %d%% of the nodes are silent, fewer than %d would remain, "+
			"or a disk or an index would fill: start it, or add a node", placement.MaxSilentPercent, ring.ReplicaCount)
	case node.State == ring.NodeDown:
		return fmt.Sprintf("is down: start it; it is replaced after %v of silence, or by ringkv leave %s", d.config.ReplaceAfter, node.Address)
	case node.IsLagging:
		return "cannot keep up with its neighbors, or has had repeated outages, so spares take its votes until it is steady: repair its link, disk or CPU, or run ringkv leave " + node.Address
	case !node.HasAnswered:
		return "did not answer with a confirmed disk"
	case record.GetUsage().UnreadableKeyCount > 0:
		return "is the only running replica of keys whose values it cannot read, so no other node can copy their ranges: " +
			"start any voter that is down; otherwise ringkv recover lists them, and --accept-data-loss deletes them"
	case record.GetUsage().CorruptValueCount > 0:
		return fmt.Sprintf("has %d corrupt values that no neighbor has replaced, which can fail reads, exports and the copy of their ranges: "+
			"its log names their keys; if that lasts, put or delete each as its owner", record.GetUsage().CorruptValueCount)
	case node.IsDiskFull:
		return "has a full disk: free space, or add a node"
	case node.IsIndexFull:
		return "has a full index, and refuses new keys: delete keys, raise --memory-bytes, or add a node"
	case node.Lag > d.config.DemoteAfter && isNeeded:
		return fmt.Sprintf("lags by %v, and a range needs it: keep it running, and start or reconnect its neighbors", node.Lag.Round(time.Second))
	case node.Lag > d.config.DemoteAfter:
		return fmt.Sprintf("lags by %v", node.Lag.Round(time.Second))
	case len(record.GetHeartbeat().Report.StallingNodes) > 0:
		return "has connections to a neighbor that keep stalling: repair the network"
	case node.OverdueKeyCount > 0:
		return fmt.Sprintf("holds %d keys that are overdue for expiry", node.OverdueKeyCount)
	default:
		return record.FindUnreachableProblem()
	}
}

// listNodesKeptForRack returns the expired nodes that stay in the plan because fewer than three racks would remain.
func (d *describer) listNodesKeptForRack() []ring.NodeID {
	if d.term.GetPlacement().CountPlannedNodes() <= ring.ReplicaCount {
		return nil
	}
	var expired, abandoned []ring.NodeID
	for _, node := range d.term.GetRing().Nodes {
		if node.DiskID == ring.RetiredDiskID {
			abandoned = append(abandoned, node.ID)
		} else if node.State == ring.NodeDown && d.nodes.FindNode(node.ID).GetLiveness().IsExpired {
			expired = append(expired, node.ID)
		}
	}
	replaceable := d.term.GetPlacement().ListReplaceableNodes(expired, abandoned)
	return placement.FilterIDs(expired, func(id ring.NodeID) bool {
		return d.term.GetRing().FindNode(id).Rack != "" && !slices.Contains(replaceable, id)
	})
}

// describeOtherDisk returns why the ring does not admit the disk with which node reports.
func (d *describer) describeOtherDisk(node *sessions.Node, isVoter bool) string {
	reason := "a range still needs its previous one"
	other := d.term.GetPlacement().FindExchangeCandidate(node.GetID(), func(id ring.NodeID) bool { return d.nodes.FindNode(id).IsReporting() })
	if other != nil && !isVoter && !node.GetLiveness().IsExpired && node.GetHeartbeat().Node != node.GetID() {
		reason = fmt.Sprintf("may have exchanged addresses with %s, so it waits until that node runs, or for %v", other.Address, d.config.ReplaceAfter)
	}
	return "runs with an empty, corrupt or outdated data directory, and " + reason + ": if its volume is not mounted, mount it and restart the node"
}

// describeImpairment returns why a reporting node counts as down.
func (d *describer) describeImpairment(node *sessions.Node) string {
	if node.GetHeartbeat().Report.IsDiskStalled {
		return "counts as down, because its disk does not complete its writes: repair or replace the disk"
	}
	isUnreachable := func(from *sessions.Node, id ring.NodeID) bool {
		return from.IsReporting() && slices.Contains(from.GetHeartbeat().Report.UnreachableNodes, id)
	}
	var addresses []string
	for _, other := range d.term.GetRing().Nodes {
		if isUnreachable(node, other.ID) || isUnreachable(d.nodes.FindNode(other.ID), node.GetID()) {
			addresses = append(addresses, other.Address)
		}
	}
	return "counts as down, because it is cut off from " + strings.Join(addresses, ", ") + ": repair the network"
}

// describeRanges adds the reports to the ranges of cluster, and returns their problems.
func (d *describer) describeRanges(cluster *wire.ClusterStatus) (problems []string) {
	var lostQuorumCount, degradedCount, movingCount, laggingCount, rackQuorumCount int
	ranges := d.term.GetRing().Ranges
	for index := range ranges {
		current := &ranges[index]
		if d.term.GetPlacement().HasUnplannedRackQuorum(current) {
			rackQuorumCount++
		}
		switch areVotersCurrent := d.describeRange(current, &cluster.Ranges[index]); {
		case placement.HasLostQuorum(current, func(id ring.NodeID) bool { return d.term.GetPlacement().Members[id].MayBeRunning() }):
			lostQuorumCount++
		case len(current.Voters) < ring.ReplicaCount:
			degradedCount++
		case !placement.IsSettled(current) || index > 0 && placement.CanMerge(&ranges[index-1], current):
			movingCount++
		case !areVotersCurrent:
			laggingCount++
		}
	}
	addProblem := func(count int, description string) {
		if count > 0 {
			problems = append(problems, fmt.Sprintf("%d of %d ranges %s", count, len(ranges), description))
		}
	}
	addProblem(lostQuorumCount, "have lost their quorum and refuse writes: start their nodes; "+availability.RecoveryAdvice)
	addProblem(degradedCount, fmt.Sprintf("have fewer than %d voters", ring.ReplicaCount))
	addProblem(rackQuorumCount, "have two voters in one rack, whose loss would lose saved writes, until a node of another rack can vote")
	addProblem(movingCount, "are being moved")
	for _, node := range cluster.Nodes {
		if slices.Contains(d.config.ListNodesWithoutRoom(), node.ID) && degradedCount+movingCount > 0 {
			problems = append(problems, "node "+node.Address+" lacks the disk space or index memory to copy its share: enlarge it, add nodes, or let it leave")
		}
	}
	addProblem(laggingCount, "have a voter that did not answer or has not caught up")
	return problems
}

func (d *describer) describeRange(current *ring.Range, described *wire.RangeStatus) (areVotersCurrent bool) {
	findReport := func(id ring.NodeID) (report wire.RangeReport) {
		if answer := d.nodes.FindNode(id).FindAnswer(); answer != nil {
			report, _ = placement.FindRangeReport(&answer.Report, current.Epoch)
		}
		return report
	}
	areVotersCurrent = true
	for _, id := range current.Voters {
		report := findReport(id)
		described.StoredBytes = max(described.StoredBytes, report.StoredBytes)
		areVotersCurrent = areVotersCurrent && report.IsCaughtUp && report.Lag <= placement.MaxHealthyLag
	}
	for index, id := range current.Learners {
		if report := findReport(id); report.Epoch != 0 && !report.IsCaughtUp {
			described.Copies = append(described.Copies, wire.CopyStatus{
				Address: described.Learners[index], CopiedBytes: report.CopiedBytes,
				RemainingBytes: max(0, described.StoredBytes-report.StoredBytes),
			})
		}
	}
	return areVotersCurrent
}

func (d *describer) listReplicaProblems() (problems []string) {
	if problem := FindGroupProblem(d.term); problem != "" {
		problems = append(problems, problem)
	}
	for _, replica := range d.term.GetState().Replicas {
		if answer := d.nodes.FindNode(replica.Node).FindAnswer(); answer == nil || answer.ReplicaID != replica.ID || !d.hasRoundEntry(replica.ID) {
			problems = append(problems, "the controller replica on "+d.term.GetRing().FindNode(replica.Node).Address+" did not answer or has not caught up")
		}
	}
	return problems
}

// listFormatWarnings names the members that keep the format version from rising.
func (d *describer) listFormatWarnings() []string {
	current := d.term.GetState().GetFormatVersion()
	var awaited []string
	for _, node := range d.term.GetRing().Nodes {
		if current < wire.FormatVersion && d.nodes.FindNode(node.ID).GetFormatVersion() < wire.FormatVersion {
			awaited = append(awaited, node.Address)
		}
	}
	if len(awaited) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the upgrade is unfinished, and the controller keeps the rules of wire format %d until every member runs format %d: "+
		"start the new release on %s; ringkv leave removes a node that is lost", current, wire.FormatVersion, rpc.FormatAddresses(awaited))}
}

// standbyWarningLag is the lag of a standby from which status warns.
const standbyWarningLag = time.Minute

// describeStandby completes cluster.Standby. A standby that no follower has fed is in order.
func (d *describer) describeStandby(cluster *wire.ClusterStatus) {
	state, lag := d.term.GetState().DescribeStandby(), d.config.GetStandbyLag()
	*cluster.Standby = wire.StandbyStatus{ArchiveURL: state.Progress.ArchiveURL, AppliedCut: state.Progress.AppliedSequence, HasFollower: state.HasFollower}
	if lag < standbylag.Unknown {
		cluster.Standby.Lag = lag
	}
	if state.Progress.ArchiveURL != "" && !state.HasFollower {
		cluster.Warnings = append(cluster.Warnings, "the standby has no follower: see the log of ringkv restore --follow")
	} else if cluster.Standby.Lag >= standbyWarningLag {
		cluster.Warnings = append(cluster.Warnings, fmt.Sprintf("the standby may be %v behind its primary: see ringkv archive status", lag.Round(time.Second)))
	}
}
