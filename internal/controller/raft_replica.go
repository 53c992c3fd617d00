package controller

import (
	"encoding/json"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// ticksPerElectionTimeout is also the number of Raft heartbeats in one.
	ticksPerElectionTimeout = 3
	// nodesPerElectionTimeout is the cluster size above which followers wait longer for their leader.
	nodesPerElectionTimeout = 256
	// maxLogBytes triggers a compaction, whatever the number of entries.
	maxLogBytes = 4 << 20
	// maxSnapshotAmplification limits the bytes of snapshots written for each byte of entries.
	maxSnapshotAmplification = 4
)

// raftReplica drives one member of the Raft group.
//
// Only a leader ticks its RawNode. Followers campaign from a timer of their own,
// because the library draws its election timeouts from a global random source.
type raftReplica struct {
	controller *Controller
	config     *env.Config
	id         uint64
	node       *raft.RawNode
	storage    *raftStorage
	peers      raftPeers
	witnesses  *witnesses

	// state is nil until the first snapshot.
	state                     *replicated.State
	appliedIndex, appliedTerm uint64
	logBytes                  int
	// membershipIndex is at least the index of the last applied change to the Raft group.
	membershipIndex uint64
	// followerSnapshot, unless nil, awaits the next call of getSnapshotForFollower.
	followerSnapshot      *raftpb.Snapshot
	isEncodingForFollower bool
	// leader is set while this replica leads and has applied an entry of its term.
	leader *leader
	// proposedQueuedNodes has the queued members of that leader's last placement.Change, which may not be applied yet.
	proposedQueuedNodes []ring.NodeID

	timer eventloop.Timer
	// isTicking says whether timer is the leader's tick or the election timer.
	isTicking                      bool
	leaderHeardAt                  time.Duration
	campaignAt                     time.Duration
	isRestarted                    bool
	firstLeaderAt, paddedAt        time.Duration
	isReadyScheduled, isCompacting bool
	isPersisting, isStopped        bool
}

// newRaftReplica starts a replica. One that isRestarted takes no part until its
// peers have confirmed that its state is not rolled back.
func newRaftReplica(controller *Controller, storage *raftStorage, snapshot *raftpb.Snapshot, isRestarted bool) (*raftReplica, error) {
	r := &raftReplica{
		controller: controller, config: &controller.config, id: storage.header.ReplicaID,
		storage: storage, isRestarted: isRestarted,
	}
	storage.buildSnapshot = r.getSnapshotForFollower
	if snapshot != nil {
		restored, err := replicated.DecodeSnapshot(snapshot)
		if err != nil {
			return nil, err
		}
		r.restoreState(snapshot, restored)
	}
	var err error
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: storage, Applied: r.appliedIndex, Logger: raftLogger{r.config.Logger},
		// A leader steps down after two election timeouts without a majority.
		ElectionTick: 2 * ticksPerElectionTimeout, HeartbeatTick: 1,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 64, MaxUncommittedEntriesSize: 16 << 20,
		CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft replica %x: %w", r.id, err)
	}
	r.peers, r.witnesses = newRaftPeers(r), startWitnesses(r)
	r.scheduleCampaign(0, r.getElectionTimeout()/16)
	r.scheduleReady()
	return r, nil
}

func (r *raftReplica) restoreState(snapshot *raftpb.Snapshot, restored *replicated.State) {
	r.state, r.appliedIndex, r.appliedTerm = restored, snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm()
	r.logBytes, r.membershipIndex = 0, r.appliedIndex
}

func (r *raftReplica) stop() {
	r.isStopped = true
	r.timer.Stop()
	r.witnesses.timer.Stop()
	r.stopLeader()
	r.peers.closeConnections(func(uint64) bool { return true })
}

func (r *raftReplica) stopLeader() {
	if r.leader != nil {
		r.leader.stop()
		r.leader = nil
	}
}

func (r *raftReplica) getElectionTimeout() time.Duration { return r.config.GetHeartbeatInterval() }

// getLeaderTimeout returns the silence after which a follower gives up its leader. In a large cluster it is up to
// Config.DemoteAfter: the leader's bursts of work are longer, and so is the time for which a change interrupts it.
func (r *raftReplica) getLeaderTimeout() time.Duration {
	timeout := r.getElectionTimeout()
	if r.state == nil {
		return timeout
	}
	return min(max(timeout, timeout*time.Duration(len(r.state.Placement.Ring.Nodes))/nodesPerElectionTimeout), r.config.DemoteAfter)
}

// isAfterFullRestart reports whether this replica may have restarted together with
// all other nodes, which may still be starting: it has not yet seen a leader for long.
// With Identity.SkipsDiskVerification, the operator has given up waiting for them.
func (r *raftReplica) isAfterFullRestart() bool {
	return r.isRestarted && !r.controller.identity.SkipsDiskVerification() && r.config.Loop.Now()-r.firstLeaderAt < r.config.DemoteAfter
}

// getLeaderAddress returns the address of a leader heard recently, or "".
func (r *raftReplica) getLeaderAddress() string {
	if r.config.Loop.Now()-r.leaderHeardAt > r.getLeaderTimeout() {
		return ""
	}
	return r.peers.findAddress(r.node.BasicStatus().Lead)
}

func (r *raftReplica) setTimer(delay time.Duration) {
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer = r.config.Loop.After(delay, r.handleTimer)
}

// postponeCampaign sets the next campaign at a random time. The timer follows when it fires.
func (r *raftReplica) postponeCampaign(minDelay, spread time.Duration) time.Duration {
	delay := eventloop.DrawDuration(r.config.Loop, minDelay, minDelay+spread)
	r.campaignAt = r.config.Loop.Now() + delay
	return delay
}

func (r *raftReplica) scheduleCampaign(minDelay, spread time.Duration) {
	r.setTimer(r.postponeCampaign(minDelay, spread))
}

func (r *raftReplica) handleTimer() {
	timeout := r.getElectionTimeout()
	switch remaining := r.campaignAt - r.config.Loop.Now(); {
	case r.isTicking:
		r.setTimer(timeout / ticksPerElectionTimeout)
		r.node.Tick()
		r.handleRaftChange()
		if r.leader != nil {
			r.leader.handleTick()
		}
	case remaining > 0:
		r.setTimer(remaining)
	case !r.witnesses.verifyOwnState():
		r.setTimer(timeout / ticksPerElectionTimeout)
	default:
		r.scheduleCampaign(timeout/2, timeout)
		if !r.isPersisting && r.isVoter() && r.witnesses.allowsCandidate(r.storage.getLastEntry()) {
			_ = r.node.Campaign() // Its only errors are for proposals.
			r.handleRaftChange()
		}
	}
}

// handlePeerClose campaigns early if the connection to the leader has failed. If the
// leader is alive, the other followers refuse the pre-vote and nothing changes.
func (r *raftReplica) handlePeerClose(id uint64) {
	if timeout := r.getElectionTimeout(); !r.isTicking && id == r.node.BasicStatus().Lead && r.getLeaderAddress() != "" {
		r.leaderHeardAt = r.config.Loop.Now() - 2*r.getLeaderTimeout()
		r.scheduleCampaign(timeout/64, timeout/8)
	}
}

func (r *raftReplica) isVoter() bool {
	if r.state == nil {
		return false
	}
	self := r.state.FindReplica(r.id)
	return self != nil && !self.IsLearner
}

// stepMessage passes a message from a peer to Raft.
func (r *raftReplica) stepMessage(message *raftpb.Message) {
	now, timeout := r.config.Loop.Now(), r.getElectionTimeout()
	if isVoteRequest(message) && now-r.leaderHeardAt >= r.getLeaderTimeout() {
		// Without ticks, the leader's lease would never end.
		_ = r.node.ForgetLeader()
	}
	if err := r.node.Step(message); err != nil {
		r.config.Logger.Debug("dropped a Raft message", "type", message.GetType(), "error", err)
	}
	status := r.node.BasicStatus()
	if status.Lead == message.GetFrom() && isFromLeader(message) {
		r.leaderHeardAt = now
		r.postponeCampaign(r.getLeaderTimeout(), timeout/2)
	} else if message.GetType() == raftpb.MsgVote && status.GetVote() == message.GetFrom() {
		r.postponeCampaign(timeout, timeout/2)
	}
	r.handleRaftChange()
	if r.leader != nil && message.GetType() == raftpb.MsgAppResp {
		r.leader.handleReplicaProgress()
	}
}

func isVoteRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
}

func isFromLeader(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgSnap
}

// handleRaftChange must follow every call that may change the RawNode.
func (r *raftReplica) handleRaftChange() {
	status := r.node.BasicStatus()
	isLeader := status.RaftState == raft.StateLeader
	if r.firstLeaderAt == 0 && status.Lead != raft.None {
		r.firstLeaderAt = r.config.Loop.Now()
	}
	if isLeader != r.isTicking {
		r.isTicking = isLeader
		if timeout := r.getElectionTimeout(); isLeader {
			r.storage.recordTermLeaders(termLeader{Term: status.GetTerm(), ProcessID: r.peers.processID})
			r.setTimer(timeout / ticksPerElectionTimeout)
		} else {
			r.stopLeader()
			r.scheduleCampaign(timeout, timeout/2)
		}
	}
	if isLeader && r.leader == nil && r.appliedTerm == status.GetTerm() {
		r.proposedQueuedNodes = nil
		r.leader = newLeader(r)
	}
	r.scheduleReady()
}

func (r *raftReplica) scheduleReady() {
	if !r.isReadyScheduled && !r.isPersisting && r.node.HasReady() {
		r.isReadyScheduled = true
		r.config.Loop.Defer(r.persistReady)
	}
}

func (r *raftReplica) persistReady() {
	r.isReadyScheduled = false
	if r.isStopped || r.isPersisting || !r.node.HasReady() {
		return
	}
	ready := r.node.Ready()
	r.isPersisting = true
	if r.storage.saveReady(&ready) {
		r.config.Store.Sync(func() { r.restoreReadySnapshot(&ready) })
	} else {
		r.finishReady(&ready)
	}
}

// restoreReadySnapshot decodes the snapshot of ready, if it has one, off the loop. It then calls finishReady.
func (r *raftReplica) restoreReadySnapshot(ready *raft.Ready) {
	if raft.IsEmptySnap(ready.Snapshot) {
		r.finishReady(ready)
		return
	}
	var restored *replicated.State
	var err error
	r.config.Loop.RunBlocking(func() { restored, err = replicated.DecodeSnapshot(ready.Snapshot) }, func() {
		if err == nil {
			r.restoreState(ready.Snapshot, restored)
			r.finishReady(ready)
		} else if !r.isStopped {
			r.controller.fail(err)
		}
	})
}

func (r *raftReplica) finishReady(ready *raft.Ready) {
	if r.isStopped {
		return
	}
	r.peers.recordOwnWrite()
	if err := r.applyReady(ready); err != nil {
		r.controller.fail(err)
		return
	}
	r.padMessages(ready.Messages)
	// Sending last drops the messages that would tell a removed replica of its removal. It
	// could then no longer campaign, and yet refuse its vote to replicas with shorter logs.
	for _, message := range ready.Messages {
		r.peers.sendMessage(message)
	}
	r.node.Advance(*ready)
	r.isPersisting = false
	for _, message := range ready.Messages {
		if message.GetType() == raftpb.MsgSnap {
			// If it was lost, the follower rejects the next append.
			r.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
	}
	r.compactLogIfDue()
	r.handleRaftChange()
}

// compactLogIfDue encodes a snapshot off the loop, which also serves data. A full writer table has megabytes.
func (r *raftReplica) compactLogIfDue() {
	if r.state == nil {
		return
	}
	hasManyEntries := r.appliedIndex >= r.storage.snapshotIndex+uint64(r.config.SnapshotEntryCount)
	isWorthwhile := r.logBytes*maxSnapshotAmplification >= max(len(r.config.Store.GetMetadata(raftSnapshotName)), r.state.WriterBytes)
	if isDue := hasManyEntries && isWorthwhile || r.logBytes > maxLogBytes; !isDue || r.isCompacting {
		return
	}
	r.isCompacting, r.logBytes = true, 0
	applied, index, term := r.state.Clone(), r.appliedIndex, r.appliedTerm
	var encoded []byte
	r.config.Loop.RunBlocking(func() { encoded = encodeProto(replicated.BuildSnapshot(applied, index, term)) }, func() {
		r.isCompacting = false
		// A leader's snapshot may have arrived meanwhile.
		if !r.isStopped && index > r.storage.snapshotIndex {
			r.storage.compactLog(index, encoded)
		}
	})
}

func (r *raftReplica) applyReady(ready *raft.Ready) error {
	for _, committed := range ready.CommittedEntries {
		r.appliedIndex, r.appliedTerm = committed.GetIndex(), committed.GetTerm()
		r.logBytes += len(committed.GetData())
		var err error
		if committed.GetType() == raftpb.EntryConfChange {
			err = r.applyMembershipChange(committed.GetData())
		} else if len(committed.GetData()) > 0 {
			err = r.applyEntry(committed.GetData())
		}
		if err != nil {
			return fmt.Errorf("apply controller entry %d: %w", r.appliedIndex, err)
		}
	}
	return nil
}

func (r *raftReplica) applyEntry(data []byte) error {
	var change replicated.Entry
	if err := json.Unmarshal(data, &change); err != nil {
		return err
	}
	previous := r.state.Placement
	reply, err := r.state.ApplyEntry(&change)
	r.state.FenceNames(r.config.Host, change.ListNames())
	if err == nil && r.leader != nil {
		r.leader.handleApplied(&change, previous, reply)
	}
	return err
}

func (r *raftReplica) applyMembershipChange(data []byte) error {
	change, err := r.state.ApplyMembershipChange(data)
	if err != nil {
		return err
	}
	r.membershipIndex = r.appliedIndex
	r.node.ApplyConfChange(change)
	r.peers.forgetRemovedPeers()
	if r.leader != nil {
		r.leader.handleMembershipApplied()
	}
	return nil
}

func (r *raftReplica) proposeEntry(change *replicated.Entry) error {
	defer r.scheduleReady()
	if change.Placement != nil {
		r.proposedQueuedNodes = placement.ListQueuedNodes(change.Placement.Members)
	}
	change.QueuedNodes = append(placement.ListQueuedNodes(r.state.Placement.Members), r.proposedQueuedNodes...)
	return r.node.Propose(env.EncodeJSON(change))
}

func (r *raftReplica) proposeMembershipChange(replica placement.Replica, isRemoval bool) error {
	changeType := raftpb.ConfChangeAddNode
	if isRemoval {
		changeType = raftpb.ConfChangeRemoveNode
	} else if replica.IsLearner {
		changeType = raftpb.ConfChangeAddLearnerNode
	}
	defer r.scheduleReady()
	return r.node.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &replica.ID, Context: env.EncodeJSON(replica)})
}

func (r *raftReplica) transferLeadership(id uint64) {
	r.node.TransferLeader(id)
	r.scheduleReady()
}

// getMatchIndex returns, on a leader, the last entry that a replica holds durably.
func (r *raftReplica) getMatchIndex(id uint64) (matchIndex uint64) {
	r.node.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == id {
			matchIndex = progress.Match
		}
	})
	return matchIndex
}

// getSnapshotForFollower returns a snapshot that lists the present replicas. While a large one is
// encoded off the loop, it returns raft.ErrSnapshotTemporarilyUnavailable, and Raft asks again after the next heartbeat.
func (r *raftReplica) getSnapshotForFollower() (*raftpb.Snapshot, error) {
	if r.state.Writers.Len() <= replicated.MaxLoopSnapshotNames {
		return replicated.BuildSnapshot(r.state, r.appliedIndex, r.appliedTerm), nil
	}
	firstIndex, _ := r.storage.FirstIndex()
	if built := r.followerSnapshot; built != nil && built.GetMetadata().GetIndex()+1 >= max(firstIndex, r.membershipIndex+1) {
		r.followerSnapshot = nil
		return built, nil
	}
	if !r.isEncodingForFollower {
		r.isEncodingForFollower = true
		applied, index, term := r.state.Clone(), r.appliedIndex, r.appliedTerm
		var built *raftpb.Snapshot
		r.config.Loop.RunBlocking(func() { built = replicated.BuildSnapshot(applied, index, term) }, func() { r.followerSnapshot, r.isEncodingForFollower = built, false })
	}
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
