// Package raft runs a node's controller replica on go.etcd.io/raft, and keeps a replica whose disk was rolled back out of every majority.
//
// Member is the node's handle, and Term is the leader's.
package raft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Config holds the dependencies of a Member.
type Config struct {
	*env.Config
	Caller    *rpc.Caller
	Identity  *identity.Identity
	Addresses *identity.AddressBook
	// StartLeader is called once the replica leads, and has applied an entry of its term.
	StartLeader func(*Term) Leader
	// ReportNow tells the leader of a new replica ID.
	ReportNow func()
	// Fail stops the node.
	Fail func(cause error)
}

// Member is a node's part in the Raft group: one replica or none, and its ID.
type Member struct {
	config *Config
	// replicaID is the Raft ID of replica or, if that is nil, the ID that the next replica gets.
	// An ID is never used again without its state, so an empty replica cannot vote.
	replicaID uint64
	replica   *replica
}

// NewMember returns a Member without a replica. Load must follow.
func NewMember(config Config) *Member { return &Member{config: &config} }

// Load starts the stored replica if it belongs to the present disk ID, and otherwise deletes it.
func (m *Member) Load() {
	stored, snapshot, err := loadRaftStorage(m.config.Store)
	if stored != nil && stored.header.DiskID == m.config.Identity.GetDiskID() {
		err = m.startReplica(stored, snapshot, true)
	}
	if err != nil {
		m.config.Logger.Warn("discarding the controller replica", "error", err)
	}
	if m.replica == nil {
		m.DiscardReplica()
	}
}

// FormGroup makes this node the only member of a new Raft group. Nothing of initial
// leaves the node before it is durable, since the election that follows syncs.
func (m *Member) FormGroup(initial *replicated.State) {
	m.DiscardReplica()
	first := initial.Placement.Ring
	self := m.config.Identity.FindSelf(first, m.config.Identity.GetDiskID())
	initial.Replicas, first.Controllers = []placement.Replica{{ID: m.replicaID, Node: self}}, []ring.NodeID{self}
	snapshot := replicated.BuildSnapshot(initial, 1, 1)
	stored := m.newStorage(first.ClusterID, first.Version)
	stored.saveReady(&raft.Ready{Snapshot: snapshot})
	env.PanicOnError(stored.SetHardState(&raftpb.HardState{Term: new(stored.header.Term), Commit: new(stored.header.Commit)}))
	env.PanicOnError(m.startReplica(stored, snapshot, false))
	m.config.Logger.Info("formed the controller", "cluster_id", first.ClusterID, "ring_version", first.Version, "node_count", len(first.Nodes))
}

// newStorage returns an empty log for the group that has issued ringVersion.
func (m *Member) newStorage(clusterID, ringVersion uint64) *raftStorage {
	return newRaftStorage(m.config.Store, raftHeader{
		ReplicaID: m.replicaID, ClusterID: clusterID, DiskID: m.config.Identity.GetDiskID(), Group: ring.GetRecoveryNumber(ringVersion),
	})
}

func (m *Member) startReplica(stored *raftStorage, snapshot *raftpb.Snapshot, isRestarted bool) error {
	invariant.Check(m.replica == nil, "replica %x starts while replica %x exists", stored.header.ReplicaID, m.replicaID)
	started, err := newReplica(m, stored, snapshot, isRestarted)
	if err == nil {
		m.replica, m.replicaID = started, started.id
	}
	return err
}

// Stop ends the activity of the replica, and keeps its state.
func (m *Member) Stop() {
	if m.replica != nil {
		m.replica.stop()
	}
}

// DiscardReplica deletes the Raft state, and with it the replica ID.
func (m *Member) DiscardReplica() {
	m.Stop()
	m.replica = nil
	deleteRaftState(m.config.Store)
	// Raft reserves zero and the highest IDs.
	m.replicaID = m.config.Loop.Random().Uint64()>>1 | 1
}

// HandleEnvelope starts an empty replica if there is none. It returns an error if envelope proves that the disk is rolled back.
func (m *Member) HandleEnvelope(envelope *wire.RaftEnvelope) error {
	invariant.Check(envelope.To == m.replicaID, "replica %x got an envelope for replica %x", m.replicaID, envelope.To)
	if m.replica == nil {
		env.PanicOnError(m.startReplica(m.newStorage(envelope.ClusterID, m.config.GetRingVersion()), nil, false))
	}
	return m.replica.peers.handleEnvelope(envelope)
}

// GetReplicaID returns the Raft ID that the replica has, or that the next replica gets.
func (m *Member) GetReplicaID() uint64 { return m.replicaID }

// HasReplica reports whether the node has a replica, which may be empty or stopped.
func (m *Member) HasReplica() bool { return m.replica != nil }

// IsVoter reports whether the applied state lists the replica as a voter.
func (m *Member) IsVoter() bool { return m.replica != nil && m.replica.isVoter() }

// GetState returns the applied state, which only the replica modifies, or nil.
func (m *Member) GetState() *replicated.State {
	if m.replica == nil {
		return nil
	}
	return m.replica.state
}

// GetAppliedIndex returns the index of the last entry in GetState, which must not be nil.
func (m *Member) GetAppliedIndex() uint64 { return m.replica.appliedIndex }

// GetLeader returns the result of Config.StartLeader while its term lasts, or nil.
func (m *Member) GetLeader() Leader {
	if m.replica == nil {
		return nil
	}
	return m.replica.leader
}

// GetLeaderAddress returns the address of a leader that the replica has heard recently, or "".
func (m *Member) GetLeaderAddress() string {
	if m.replica == nil {
		return ""
	}
	return m.replica.getLeaderAddress()
}

// GetClusterID returns the cluster of the node's ring, or else of its replica, or else of its last admission, or zero.
func (m *Member) GetClusterID() uint64 {
	if current := m.config.Host.GetRing(); current != nil {
		return current.ClusterID
	}
	if m.replica != nil {
		return m.replica.storage.header.ClusterID
	}
	return m.config.Identity.GetAdmission().ClusterID
}

// IsOlderThan reports whether there is a replica, and it belongs to an earlier group than the group that has issued ringVersion.
func (m *Member) IsOlderThan(ringVersion uint64) bool {
	return m.replica != nil && m.replica.storage.header.Group < ring.GetRecoveryNumber(ringVersion)
}

// HasNewGroup reports whether this node has formed the Raft group of an incarnation, and adopted no ring of it yet.
func (m *Member) HasNewGroup() bool {
	return m.replica != nil && !m.replica.isStopped && m.replica.storage.header.Group > ring.GetRecoveryNumber(m.config.GetRingVersion())
}

// IsRemovedBy reports whether reply shows that the replica has left its group: the leader has applied at least as much, and does not list it.
func (m *Member) IsRemovedBy(reply *wire.HeartbeatReply) bool {
	return m.GetState() != nil && !reply.IsReplica && reply.AppliedIndex >= m.replica.appliedIndex &&
		ring.GetRecoveryNumber(reply.RingVersion) == m.replica.storage.header.Group
}

// IsDowngraded reports whether the peer of connection lacks the rules by which the replica applies entries.
func (m *Member) IsDowngraded(connection eventloop.Connection) bool {
	return m.GetState() != nil && connection.GetFormatVersion() < m.GetState().FormatVersion
}

// DescribeWait returns, for an operator, why the replica takes no part in Raft or ignores another replica, or "".
func (m *Member) DescribeWait() string {
	if m.replica == nil {
		return ""
	}
	return m.replica.witnesses.describeWait()
}

// DescribeLog returns the replica's log for a recovery, or nil without a state. needsState is for a stopped replica only.
func (m *Member) DescribeLog(needsState bool) *wire.ReplicaReport {
	if m.replica == nil {
		return nil
	}
	return m.replica.describeLog(needsState)
}
