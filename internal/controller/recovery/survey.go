package recovery

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// survey is what the nodes have answered in one round of a recovery. It does no I/O.
type survey struct {
	request *wire.RecoveryRequest
	// ring is the newest that a node has adopted. No survivor has acted on a later one.
	ring *ring.Ring
	// ringAddress is that node's, or empty if no answer had a newer ring.
	ringAddress string
	// survivors has the members that answer with their admitted disk, a new disk, or a source's disk.
	survivors map[ring.NodeID]rpc.Inspection
}

// newSurvey returns the refusal of request unless results agree with it. own is the ring of the node that has asked.
func newSurvey(request *wire.RecoveryRequest, own *ring.Ring, results []rpc.Inspection) (*survey, *wire.CommandReply) {
	s := &survey{request: request, ring: own, survivors: map[ring.NodeID]rpc.Inspection{}}
	results = slices.DeleteFunc(slices.Clone(results), func(result rpc.Inspection) bool {
		return !result.IsComplete() || result.Reply.ClusterID != 0 && result.Reply.ClusterID != own.ClusterID
	})
	for _, result := range results {
		switch reply := result.Reply; {
		case slices.ContainsFunc(request.Lost, func(lost wire.LostDisk) bool { return lost.DiskID == reply.DiskID }):
			return nil, wire.NewRecoveryRefusal(0, "%s", wire.DescribeRunningDisk(reply.Address))
		case reply.Recovery == nil:
			return nil, wire.NewRecoveryRefusal(0, "node %s runs an earlier release: restart it with this one, on its data directory", reply.Address)
		case reply.Ring.Validate() == nil && reply.Ring.Version > s.ring.Version:
			s.ring, s.ringAddress = reply.Ring, reply.Address
		}
	}
	for _, result := range results {
		if member := s.ring.FindNodeByDisk(result.Reply.DiskID); member != nil {
			s.survivors[member.ID] = result
		}
	}
	for _, result := range results {
		isSource := slices.ContainsFunc(request.Sources, func(source wire.RangeSource) bool { return source.DiskID == result.Reply.DiskID })
		isCompared := len(request.ComparedDiskIDs) == 0 || slices.Contains(request.ComparedDiskIDs, result.Reply.DiskID)
		// A directory that the command has not compared, or that the ring had already given up, keeps its data, also under a new disk ID.
		isNew := result.Reply.IsNewDisk && isCompared && !strings.HasSuffix(result.Reply.Wait, RetiredReason) &&
			(result.Reply.AdmittedDiskID == 0 || s.ring.FindNodeByDisk(result.Reply.AdmittedDiskID) != nil)
		if member := s.ring.FindNodeByAddress(result.Reply.Address); member != nil && s.survivors[member.ID].Reply == nil &&
			(isNew || isSource) && s.ring.FindNodeByDisk(result.Reply.DiskID) == nil {
			s.survivors[member.ID] = result
		}
	}
	return s, nil
}

// checkPlan returns why the request does not fit the ring and the survivors, or nil.
func (s *survey) checkPlan() *wire.CommandReply {
	if s.request.Incarnation != s.ring.Incarnation {
		return wire.NewRecoveryRefusal(wire.RecoveryPlanOutdated, "the plan is for incarnation %d, but a node that answers is in %d", s.request.Incarnation, s.ring.Incarnation)
	}
	var silent []string
	for _, node := range s.ring.Nodes {
		survivor := s.survivors[node.ID].Reply
		if (survivor == nil || survivor.DiskID != node.DiskID) && !placement.IsLost(s.ring, s.request.Lost, node.ID) {
			silent = append(silent, node.Address)
		}
	}
	if len(silent) > 0 {
		return wire.NewRecoveryRefusal(0, "the data directory of %s does not answer: start each such node with it, or list the node in --lost", rpc.FormatAddresses(silent))
	}
	for _, source := range s.request.Sources {
		survivor := s.survivors[source.Node].Reply
		if source.Node != 0 && (survivor == nil || survivor.DiskID != source.DiskID) ||
			!slices.ContainsFunc(s.ring.Ranges, func(current ring.Range) bool { return current.Epoch == source.Epoch }) {
			return wire.NewRecoveryRefusal(wire.RecoveryPlanOutdated, "range epoch %d, or the disk of its source, node %d, has changed", source.Epoch, source.Node)
		}
	}
	refusal := placement.CheckQuorums(s.ring, s.request)
	restartsRange := refusal != nil || s.request.AcceptsDataLoss && len(s.request.Sources) > 0
	if refusal == nil && !s.request.AcceptsDataLoss {
		refusal = s.checkController()
	}
	needsIncarnation := refusal != nil || s.request.AcceptsDataLoss
	if s.ring.Standby.IsFollowing && needsIncarnation && (restartsRange || !s.getResult().IsWriterTableExact) {
		return wire.NewRecoveryRefusal(wire.RecoveryNeedsNewStandby, "no follower would notice that: form a new one, and let it follow the archive")
	}
	return refusal
}

// checkController returns the refusal of a request without AcceptsDataLoss if the survivors cannot elect a leader, or nil.
func (s *survey) checkController() *wire.CommandReply {
	for _, survivor := range s.listSurvivors() {
		// A seal that the newest ring has reached is of a finished recovery. Its node may get that ring only after this one.
		if survivor.Reply.Recovery.SealVersion > s.ring.Version {
			return wire.NewRecoveryRefusal(wire.RecoveryNeedsDataLoss, "an earlier ringkv recover has stopped node %s", survivor.Reply.Address)
		}
	}
	replicas, longest := s.collectReplicas()
	// The others may have worked with a lost quorum peer of an exclusion, which alone could rule that out.
	isFree := func(id uint64) bool {
		return replicas[id] != nil && (len(replicas[id].QuorumPeerIDs) == 0 ||
			slices.ContainsFunc(replicas[id].QuorumPeerIDs, func(quorumPeerID uint64) bool { return replicas[quorumPeerID] != nil }))
	}
	if longest == nil || !slices.ContainsFunc(longest.VoterSets, func(voters []uint64) bool { return 2*countIDs(voters, isFree) > len(voters) }) {
		return wire.NewRecoveryRefusal(wire.RecoveryNeedsDataLoss, "the surviving controller replicas cannot elect a leader: too few are left, or one has excluded the others")
	}
	return nil
}

func countIDs(ids []uint64, isCounted func(uint64) bool) (count int) {
	for _, id := range ids {
		if isCounted(id) {
			count++
		}
	}
	return count
}

// listSurvivors returns the survivors in the order of their IDs.
func (s *survey) listSurvivors() (survivors []rpc.Inspection) {
	for _, id := range slices.Sorted(maps.Keys(s.survivors)) {
		survivors = append(survivors, s.survivors[id])
	}
	return survivors
}

// collectReplicas returns the survivors' replicas by ID, and the one that a Raft election of the newest group would prefer, or nil.
func (s *survey) collectReplicas() (replicas map[uint64]*wire.ReplicaReport, longest *wire.ReplicaReport) {
	replicas = map[uint64]*wire.ReplicaReport{}
	for _, survivor := range s.listSurvivors() {
		if replica := survivor.Reply.Recovery.Replica; replica != nil {
			replicas[replica.ID] = replica
			if longest == nil || cmp.Or(cmp.Compare(replica.Group, longest.Group), cmp.Compare(replica.LastTerm, longest.LastTerm), cmp.Compare(replica.LastIndex, longest.LastIndex)) > 0 {
				longest = replica
			}
		}
	}
	return replicas, longest
}

// getResult calls the writer table exact if every majority has a survivor, so that the longest log has every committed entry.
func (s *survey) getResult() wire.RecoveryResult {
	replicas, longest := s.collectReplicas()
	if longest == nil {
		return wire.RecoveryResult{LosesWriterTable: true}
	}
	hasLostMajority := func(voters []uint64) bool {
		return 2*countIDs(voters, func(id uint64) bool { return replicas[id] == nil }) > len(voters)
	}
	return wire.RecoveryResult{IsWriterTableExact: longest.Group == ring.GetRecoveryNumber(s.ring.Version) && !slices.ContainsFunc(longest.VoterSets, hasLostMajority)}
}

// buildState returns the first state of the incarnation firstVersion. The survey must consist of the replies to the seals.
func (s *survey) buildState(firstVersion uint64) (*replicated.State, error) {
	recovered := replicated.NewState(&placement.Placement{})
	if _, longest := s.collectReplicas(); longest != nil {
		if err := replicated.DecodeState(longest.State, recovered); err != nil {
			return nil, err
		}
	}
	// The log may have a promotion that no ring has yet, above whose epochs the incarnation must start.
	newest := *s.ring
	newest.Standby = newest.Standby.Merge(recovered.Standby.Decided)
	next := placement.Incarnation{
		Ring: &newest, Request: s.request, Survivors: map[ring.NodeID]placement.Observation{},
		FirstVersion: firstVersion, IsWriterTableExact: s.getResult().IsWriterTableExact, FormatVersion: wire.FormatVersion,
	}
	for id, survivor := range s.survivors {
		reply := survivor.Reply
		next.FormatVersion = min(next.FormatVersion, reply.FormatVersion)
		next.Survivors[id] = placement.Observation{
			IsReporting: true, Address: reply.Address, Rack: reply.Rack,
			Report: wire.NodeReport{DiskID: reply.DiskID, IsDiskFull: reply.IsDiskFull, IsIndexFull: reply.IsIndexFull},
		}
	}
	if err := recovered.StartIncarnation(next); err != nil {
		return nil, err
	}
	return recovered, nil
}
