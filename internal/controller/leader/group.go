package leader

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/sessions"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// group changes the members of the Raft group.
type group struct {
	config           *Config
	term             *raft.Term
	nodes            *sessions.Table
	scheduleDecision func()
}

func (g *group) changeMembership() {
	g.term.SettleMembership(g.scheduleDecision)
	if !g.term.IsMembershipSettled() {
		return
	}
	switch step := placement.DecideMembership(g.term.GetPlacement(), g.observeReplicas(), g.listSpares()); {
	case step.NextLeader != 0:
		g.term.TransferLeadership(step.NextLeader)
	case step.Replica.ID != 0:
		if g.term.ProposeMembershipChange(step.Replica, step.IsRemoval) == nil {
			g.config.Logger.Info("changing the controller replicas", "address", g.term.GetRing().FindNode(step.Replica.Node).Address,
				"is_removal", step.IsRemoval, "is_learner", step.Replica.IsLearner)
		}
	}
}

// maxReplicaBacklog is how many entries a replica may lack and still be promoted or lead.
const maxReplicaBacklog = 64

func (g *group) observeReplicas() (replicas []placement.ReplicaObservation) {
	for _, replica := range g.term.GetState().Replicas {
		record, matchIndex := g.nodes.FindNode(replica.Node), g.term.GetMatchIndex(replica.ID)
		isLeader, isReporting := replica.ID == g.term.GetReplicaID(), record.IsReporting()
		hasReplica := isReporting && record.GetHeartbeat().ReplicaID == replica.ID
		// Until the ring admits the reported disk, the one with the replica may return.
		isLost := !isLeader && (isReporting && !hasReplica && record.IsAdmitted() || g.term.GetRing().IsAdmitted(replica.Node, ring.RetiredDiskID))
		replicas = append(replicas, placement.ReplicaObservation{
			Replica: replica, IsLeader: isLeader, IsLive: isLeader || hasReplica && !record.GetHeartbeat().Report.IsDiskStalled, IsLost: isLost,
			IsCaughtUp: matchIndex > 0 && matchIndex+maxReplicaBacklog >= g.term.GetAppliedIndex(),
			IsExpired:  record.GetLiveness().IsReplicaExpired,
		})
	}
	return replicas
}

func (g *group) listSpares() (spares []placement.Replica) {
	for _, node := range g.term.GetRing().Nodes {
		record := g.nodes.FindNode(node.ID)
		if flags := g.term.GetPlacement().Members[node.ID]; node.State != ring.NodeUp && (!flags.IsInMaintenance || flags.IsDown) || flags.IsReplaced || !record.IsIntact() || record.GetHeartbeat().Report.IsFull() {
			continue
		}
		spare := placement.Replica{ID: record.GetHeartbeat().ReplicaID, Node: node.ID}
		if spare.ID != 0 && !slices.ContainsFunc(g.term.GetState().Replicas, func(replica placement.Replica) bool { return replica.Node == spare.Node || replica.ID == spare.ID }) {
			spares = append(spares, spare)
		}
	}
	return spares
}
