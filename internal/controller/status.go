package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/operations/health"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// statusRounds answers status requests. A round starts after its requests arrived: it
// commits an entry and asks every node for a report. One round runs at a time.
type statusRounds struct {
	// lastProbe numbers the rounds. A heartbeat that repeats it was sent after the round began.
	lastProbe       uint64
	waiting, active []rpc.ReplyFunc
	awaitedNodes    map[ring.NodeID]bool
	// commitIndex is the index of the round's entry, once it is applied.
	commitIndex uint64
	timer       eventloop.Timer
}

func (l *leader) startStatusRound() {
	rounds := &l.status
	if len(rounds.active) > 0 || len(rounds.waiting) == 0 {
		return
	}
	rounds.lastProbe++
	rounds.active, rounds.waiting, rounds.awaitedNodes, rounds.commitIndex = rounds.waiting, nil, map[ring.NodeID]bool{}, 0
	// A large cluster needs longer, and the node that forwarded the command waits for two heartbeat intervals.
	rounds.timer = l.config.Loop.After(min(l.term.GetLeaderTimeout(), 2*l.config.GetHeartbeatInterval())*3/4, l.finishStatusRound)
	for _, member := range l.term.GetRing().Nodes {
		if node := l.getRecord(member.ID); l.detector.isReporting(node) {
			rounds.awaitedNodes[node.id] = true
			l.sendReply(node.session, true)
		}
	}
	probe := rounds.lastProbe
	l.term.Propose(replicated.Entry{}, func(result wire.CommandReply) {
		if result.Status == wire.StatusOK && probe == rounds.lastProbe {
			rounds.commitIndex = l.term.GetAppliedIndex()
			l.checkStatusRound()
		}
	})
}

func (l *leader) handleProbeAnswer(open *session) {
	if open.heartbeat.Probe == l.status.lastProbe {
		delete(l.status.awaitedNodes, open.record.id)
		l.checkStatusRound()
	}
}

// checkStatusRound ends the round early, once no further answer can be expected.
func (l *leader) checkStatusRound() {
	if len(l.status.active) == 0 || len(l.status.awaitedNodes) > 0 || l.status.commitIndex == 0 {
		return
	}
	for _, replica := range l.term.GetState().Replicas {
		if answer := l.findAnswer(replica.Node); answer != nil && answer.ReplicaID == replica.ID && !l.hasRoundEntry(replica.ID) {
			return
		}
	}
	// The caller may be in the middle of a change.
	l.status.timer.Stop()
	l.status.timer = l.config.Loop.After(0, l.finishStatusRound)
}

func (l *leader) hasRoundEntry(replicaID uint64) bool {
	return l.status.commitIndex != 0 && l.term.GetMatchIndex(replicaID) >= l.status.commitIndex
}

// findAnswer returns the heartbeat that an intact node sent in this round, or nil.
func (l *leader) findAnswer(id ring.NodeID) *wire.Heartbeat {
	if node := l.getRecord(id); l.isIntact(node) && node.session.heartbeat.Probe == l.status.lastProbe {
		return node.session.heartbeat
	}
	return nil
}

func (l *leader) finishStatusRound() {
	if l.term.HasEnded() {
		return
	}
	cluster := describeRing(l.term.GetRing())
	cluster.Leader, cluster.FormatVersion = l.config.Address, l.term.GetState().GetFormatVersion()
	cluster.Warnings = append(l.term.GetState().ListWarnings(), l.listFormatWarnings()...)
	cluster.Problems = slices.Concat(l.describeNodes(cluster, l.markWritableRanges(cluster)), l.describeRanges(cluster), l.listReplicaProblems())
	if cluster.Standby != nil {
		l.describeStandby(cluster)
	}
	if cluster.Recovery != nil {
		if cluster.Recovery.LostAddresses = l.term.GetPlacement().ListLostAddresses(); cluster.Recovery.IsHeld {
			cluster.Problems = slices.Insert(cluster.Problems, 0, "the cluster has been recovered, and serves only the operator's commands: run ringkv resume")
		}
	}
	if cluster.IsHealthy = len(cluster.Problems) == 0; cluster.IsHealthy {
		cluster.Problems = []string{}
	}
	for _, done := range l.status.active {
		done(wire.CommandReply{IsDone: true, Cluster: cluster})
	}
	l.status.active = nil
	l.startStatusRound()
}

// describeRing returns the part of a status that a ring alone gives.
func describeRing(current *ring.Ring) *wire.ClusterStatus {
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
func (l *leader) markWritableRanges(cluster *wire.ClusterStatus) (neededNodes map[ring.NodeID]bool) {
	reports, neededNodes := health.Reports{}, map[ring.NodeID]bool{}
	for _, node := range cluster.Nodes {
		if answer := l.findAnswer(node.ID); answer != nil {
			reports[node.ID] = answer.Report.Accepting
		}
	}
	for index, current := range l.term.GetRing().Ranges {
		cluster.Ranges[index].IsWritable = reports.IsWritable(current.Span, current.Voters)
		for _, id := range slices.Concat(current.Voters, current.Previous, current.Learners) {
			neededNodes[id] = neededNodes[id] || !reports.IsWritableWithout(current.Span, current.Voters, id)
		}
	}
	return neededNodes
}

// describeNodes adds the reports to the nodes of cluster, and returns their problems.
func (l *leader) describeNodes(cluster *wire.ClusterStatus, neededNodes map[ring.NodeID]bool) (problems []string) {
	rangesByEpoch := map[uint64]*ring.Range{}
	for index := range l.term.GetRing().Ranges {
		rangesByEpoch[l.term.GetRing().Ranges[index].Epoch] = &l.term.GetRing().Ranges[index]
	}
	keptForRack := l.listNodesKeptForRack()
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		if answer := l.findAnswer(node.ID); answer != nil {
			usage := l.getRecord(node.ID).session.usage
			node.IndexBytes, node.IndexLimitBytes, node.OverdueKeyCount = usage.IndexBytes, usage.IndexLimitBytes, usage.OverdueKeyCount
			node.CredentialExpiry = usage.CredentialExpiry
			node.HasAnswered, node.IsDiskFull, node.IsIndexFull = true, answer.Report.IsDiskFull, answer.Report.IsIndexFull || usage.IndexBytes > usage.IndexLimitBytes
			node.StoredBytes, node.FreeBytes = answer.Report.StoredBytes, answer.Report.FreeBytes
			if problem := l.describeDiskWaits(node.Address, answer.Report.DiskWaits); problem != "" {
				problems = append(problems, problem)
			}
			for _, report := range answer.Report.Ranges {
				if current := rangesByEpoch[report.Epoch]; current != nil && current.HasVoter(node.ID) {
					node.Lag = max(node.Lag, report.Lag)
				}
			}
		}
		node.IsLagging = l.term.GetPlacement().Members[node.ID].IsLagging || node.ID == l.lag.findings.StalledLearner
		node.IsSeparated = l.term.GetRing().IsAdmitted(node.ID, placement.RetiredDiskID)
		if problem := l.findNodeProblem(node, neededNodes[node.ID], slices.Contains(keptForRack, node.ID)); problem != "" {
			problems = append(problems, "node "+node.Address+" "+problem)
		}
	}
	joiningCount, memberProblemCount := 0, len(problems)
	for _, node := range l.nodes {
		switch {
		case node.id != 0 || !l.detector.isReporting(node):
		case !node.session.isReachable:
			problems = append(problems, "node "+node.joiningAddress+" cannot join, because it "+l.findUnreachableProblem(node))
		default:
			joiningCount++
		}
	}
	slices.Sort(problems[memberProblemCount:])
	if joiningCount > 0 {
		problems = append(problems, fmt.Sprintf("%d nodes are joining", joiningCount))
	}
	return problems
}

func (l *leader) findNodeProblem(node *wire.NodeStatus, isNeeded, isKeptForRack bool) string {
	switch record := l.getRecord(node.ID); {
	case l.detector.isReporting(record) && !l.isAdmitted(record.session):
		return l.describeOtherDisk(record, node.SlotCount > 0)
	case l.detector.isReporting(record) && record.session.heartbeat.Address != node.Address:
		return "is moving to " + record.session.heartbeat.Address
	case l.term.GetPlacement().Members[node.ID].IsImpaired && l.detector.isReporting(record):
		return l.describeImpairment(record)
	case l.term.GetPlacement().Members[node.ID].IsReplaced && node.State != ring.NodeLeaving && l.detector.isReporting(record):
		return cmp.Or(l.findUnreachableProblem(record), "is taking back its arc")
	case node.State == ring.NodeReplaced:
		return ""
	case node.State == ring.NodeLeaving:
		return "is leaving"
	case node.State == ring.NodeMaintenance:
		return "is in maintenance: when it runs again, run ringkv maintenance stop " + node.Address
	case l.term.GetRing().IsAdmitted(node.ID, placement.RetiredDiskID):
		return "was given up by ringkv recover: start it with an empty data directory, or run ringkv leave " + node.Address
	case node.State == ring.NodeDown && node.ID == l.lag.findings.StalledLearner:
		return "counts as down, because only its neighbors hear it: repair its link or CPU, or its path to the controller leader"
	case node.State == ring.NodeDown && isNeeded:
		return "is down, and holds a range that cannot save writes: start it with its data directory"
	case node.State == ring.NodeDown && record.liveness.isExpired && l.detector.getDowntime(record) > l.config.ReplaceAfter+l.config.DemoteAfter:
		if isKeptForRack {
			return fmt.Sprintf("is down and is not replaced, because fewer than %d racks would remain: start it, add a node in rack %q or in a new one, "+
				"or run ringkv leave %s to accept two replicas in one rack", ring.ReplicaCount, node.Rack, node.Address)
		}
		return fmt.Sprintf("is down and is not replaced, because over %d%% of the nodes are silent, fewer than %d would remain, "+
			"or a disk or an index would fill: start it, or add a node", placement.MaxSilentPercent, ring.ReplicaCount)
	case node.State == ring.NodeDown:
		return fmt.Sprintf("is down: start it; it is replaced after %v of silence, or by ringkv leave %s", l.config.ReplaceAfter, node.Address)
	case node.IsLagging:
		return "cannot keep up with its neighbors, and votes again once it does: repair its link, disk or CPU, or run ringkv leave " + node.Address
	case !node.HasAnswered:
		return "did not answer with a confirmed disk"
	case record.session.usage.UnreadableKeyCount > 0:
		return "is the only running replica of keys whose values it cannot read, so no other node can copy their ranges: " +
			"start any voter that is down; otherwise ringkv recover lists them, and --accept-data-loss deletes them"
	case record.session.usage.UncopiedValueCount > 0:
		return fmt.Sprintf("has %d corrupt values that no neighbor has replaced, and that keep a third replica from catching up: "+
			"its log names their keys; if that lasts, put or delete each as its owner", record.session.usage.UncopiedValueCount)
	case node.IsDiskFull:
		return "has a full disk: free space, or add a node"
	case node.IsIndexFull:
		return "has a full index, and refuses new keys: delete keys, raise --memory-bytes, or add a node"
	case node.Lag > l.config.DemoteAfter && isNeeded:
		return fmt.Sprintf("lags by %v, and a range needs it: keep it running, and start or reconnect its neighbors", node.Lag.Round(time.Second))
	case node.Lag > l.config.DemoteAfter:
		return fmt.Sprintf("lags by %v", node.Lag.Round(time.Second))
	case len(record.session.heartbeat.Report.StallingNodes) > 0:
		return "has connections to a neighbor that keep stalling: repair the network"
	case node.OverdueKeyCount > 0:
		return fmt.Sprintf("holds %d keys that are overdue for expiry", node.OverdueKeyCount)
	default:
		return l.findUnreachableProblem(record)
	}
}

// listNodesKeptForRack returns the expired nodes that stay in the plan because fewer than three racks would remain.
func (l *leader) listNodesKeptForRack() []ring.NodeID {
	if l.term.GetPlacement().CountPlannedNodes() <= ring.ReplicaCount {
		return nil
	}
	var expired, abandoned []ring.NodeID
	for _, node := range l.term.GetRing().Nodes {
		if node.DiskID == placement.RetiredDiskID {
			abandoned = append(abandoned, node.ID)
		} else if node.State == ring.NodeDown && l.getRecord(node.ID).liveness.isExpired {
			expired = append(expired, node.ID)
		}
	}
	replaceable := l.term.GetPlacement().ListReplaceableNodes(expired, abandoned)
	return placement.FilterIDs(expired, func(id ring.NodeID) bool {
		return l.term.GetRing().FindNode(id).Rack != "" && !slices.Contains(replaceable, id)
	})
}

// describeOtherDisk returns why the ring does not admit the disk with which node reports.
func (l *leader) describeOtherDisk(node *nodeRecord, isVoter bool) string {
	reason := "a range still needs its previous one"
	other := l.term.GetPlacement().FindExchangeCandidate(node.id, func(id ring.NodeID) bool { return l.detector.isReporting(l.getRecord(id)) })
	if other != nil && !isVoter && !node.liveness.isExpired && node.session.heartbeat.Node != node.id {
		reason = fmt.Sprintf("may have exchanged addresses with %s, so it waits until that node runs, or for %v", other.Address, l.config.ReplaceAfter)
	}
	return "runs with an empty, corrupt or outdated data directory, and " + reason + ": if its volume is not mounted, mount it and restart the node"
}

// describeImpairment returns why a reporting node counts as down.
func (l *leader) describeImpairment(node *nodeRecord) string {
	if node.session.heartbeat.Report.IsDiskStalled {
		return "counts as down, because its disk does not complete its writes: repair or replace the disk"
	}
	isUnreachable := func(from *nodeRecord, id ring.NodeID) bool {
		return l.detector.isReporting(from) && slices.Contains(from.session.heartbeat.Report.UnreachableNodes, id)
	}
	var addresses []string
	for _, other := range l.term.GetRing().Nodes {
		if isUnreachable(node, other.ID) || isUnreachable(l.getRecord(other.ID), node.id) {
			addresses = append(addresses, other.Address)
		}
	}
	return "counts as down, because it is cut off from " + strings.Join(addresses, ", ") + ": repair the network"
}

// describeRanges adds the reports to the ranges of cluster, and returns their problems.
func (l *leader) describeRanges(cluster *wire.ClusterStatus) (problems []string) {
	var lostQuorumCount, degradedCount, movingCount, laggingCount, rackQuorumCount int
	ranges := l.term.GetRing().Ranges
	for index := range ranges {
		current := &ranges[index]
		if l.term.GetPlacement().HasUnplannedRackQuorum(current) {
			rackQuorumCount++
		}
		switch areVotersCurrent := l.describeRange(current, &cluster.Ranges[index]); {
		case placement.HasLostQuorum(current, func(id ring.NodeID) bool { return l.term.GetPlacement().Members[id].MayBeRunning() }):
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
	addProblem(lostQuorumCount, "have lost their quorum and refuse writes: start their nodes; "+health.RecoveryAdvice)
	addProblem(degradedCount, fmt.Sprintf("have fewer than %d voters", ring.ReplicaCount))
	addProblem(rackQuorumCount, "have two voters in one rack, whose loss would lose saved writes, until a node of another rack can vote")
	addProblem(movingCount, "are being moved")
	for _, node := range cluster.Nodes {
		if slices.Contains(l.nodesWithoutRoom, node.ID) && degradedCount+movingCount > 0 {
			problems = append(problems, "node "+node.Address+" lacks the disk space or index memory to copy its share: enlarge it, add nodes, or let it leave")
		}
	}
	addProblem(laggingCount, "have a voter that did not answer or has not caught up")
	return problems
}

func (l *leader) describeRange(current *ring.Range, described *wire.RangeStatus) (areVotersCurrent bool) {
	findReport := func(id ring.NodeID) (report wire.RangeReport) {
		if answer := l.findAnswer(id); answer != nil {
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

func (l *leader) listReplicaProblems() (problems []string) {
	if problem := l.findGroupProblem(); problem != "" {
		problems = append(problems, problem)
	}
	for _, replica := range l.term.GetState().Replicas {
		if answer := l.findAnswer(replica.Node); answer == nil || answer.ReplicaID != replica.ID || !l.hasRoundEntry(replica.ID) {
			problems = append(problems, "the controller replica on "+l.term.GetRing().FindNode(replica.Node).Address+" did not answer or has not caught up")
		}
	}
	return problems
}
