package raft

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// ticksPerElectionTimeout is also the number of Raft heartbeats in one.
	ticksPerElectionTimeout = 3
	// nodesPerElectionTimeout is the cluster size above which followers wait longer for their leader.
	nodesPerElectionTimeout = 256
	// maxLogBytes triggers a compaction, whatever the number of entries.
	maxLogBytes = 4 << 20
	// MaxSnapshotAmplification limits the bytes of snapshots written for each byte of entries.
	MaxSnapshotAmplification = 4
)

// replica drives one member of the Raft group.
//
// Only a leader ticks its RawNode. Followers campaign from a timer of their own,
// because the library draws its election timeouts from a global random source.
type replica struct {
	member    *Member
	config    *Config
	id        uint64
	node      *raft.RawNode
	storage   *raftStorage
	peers     raftPeers
	witnesses *witnesses

	// state is nil until the first snapshot.
	state                     *replicated.State
	appliedIndex, appliedTerm uint64
	logBytes                  int
	// membershipIndex is at least the index of the last applied change to the Raft group.
	membershipIndex uint64
	// followerSnapshot, unless nil, awaits the next call of getSnapshotForFollower.
	followerSnapshot      *raftpb.Snapshot
	isEncodingForFollower bool
	// term and leader are set while this replica leads and has applied an entry of its term.
	term   *Term
	leader Leader
	// proposedQueuedNodes has the queued members of that leader's last placement.Change, which may not be applied yet.
	proposedQueuedNodes []ring.NodeID
	// answerTimes has the time of each follower's last answer to this replica as its leader, unless their connection has closed since.
	answerTimes map[uint64]time.Duration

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

// newReplica starts a replica. One that isRestarted takes no part until its
// peers have confirmed that its state is not rolled back.
func newReplica(member *Member, storage *raftStorage, snapshot *raftpb.Snapshot, isRestarted bool) (*replica, error) {
	r := &replica{
		member: member, config: member.config, id: storage.header.ReplicaID,
		storage: storage, isRestarted: isRestarted, answerTimes: map[uint64]time.Duration{},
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

func (r *replica) stop() {
	r.isStopped = true
	r.timer.Stop()
	r.witnesses.timer.Stop()
	r.stopLeader()
	r.peers.closeConnections(func(uint64) bool { return true })
}

func (r *replica) stopLeader() {
	if r.leader != nil {
		r.term.hasEnded = true
		r.leader.Stop()
		r.term, r.leader = nil, nil
	}
}

func (r *replica) getElectionTimeout() time.Duration { return r.config.GetHeartbeatInterval() }

// getLeaderTimeout returns the silence after which a follower gives up its leader. In a large cluster it is up to
// Config.DemoteAfter: the leader's bursts of work are longer, and so is the time for which a change interrupts it.
func (r *replica) getLeaderTimeout() time.Duration {
	timeout := r.getElectionTimeout()
	if r.state == nil {
		return timeout
	}
	return min(max(timeout, timeout*time.Duration(len(r.state.Placement.Ring.Nodes))/nodesPerElectionTimeout), r.config.DemoteAfter)
}

// getLeaderAddress returns the address of a leader heard recently, or "".
func (r *replica) getLeaderAddress() string {
	if r.config.Loop.Now()-r.leaderHeardAt > r.getLeaderTimeout() {
		return ""
	}
	return r.peers.findAddress(r.node.BasicStatus().Lead)
}

func (r *replica) setTimer(delay time.Duration) {
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer = r.config.Loop.After(delay, r.handleTimer)
}

// postponeCampaign sets the next campaign at a random time. The timer follows when it fires.
func (r *replica) postponeCampaign(minDelay, spread time.Duration) time.Duration {
	delay := eventloop.DrawDuration(r.config.Loop, minDelay, minDelay+spread)
	r.campaignAt = r.config.Loop.Now() + delay
	return delay
}

func (r *replica) scheduleCampaign(minDelay, spread time.Duration) {
	r.setTimer(r.postponeCampaign(minDelay, spread))
}

func (r *replica) handleTimer() {
	timeout := r.getElectionTimeout()
	switch remaining := r.campaignAt - r.config.Loop.Now(); {
	case r.isTicking:
		r.setTimer(timeout / ticksPerElectionTimeout)
		r.node.Tick()
		r.handleRaftChange()
		if r.leader != nil {
			r.leader.HandleTick()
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
func (r *replica) handlePeerClose(id uint64) {
	delete(r.answerTimes, id)
	if timeout := r.getElectionTimeout(); !r.isTicking && id == r.node.BasicStatus().Lead && r.getLeaderAddress() != "" {
		r.leaderHeardAt = r.config.Loop.Now() - 2*r.getLeaderTimeout()
		r.scheduleCampaign(timeout/64, timeout/8)
	}
}

func (r *replica) isVoter() bool {
	if r.state == nil {
		return false
	}
	self := r.state.FindReplica(r.id)
	return self != nil && !self.IsLearner
}

// stepMessage passes a message from a peer to Raft.
func (r *replica) stepMessage(message *raftpb.Message) {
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
	} else if status.RaftState == raft.StateLeader && message.GetTerm() == status.GetTerm() && isAnswerToLeader(message) {
		r.answerTimes[message.GetFrom()] = now
	}
	r.handleRaftChange()
	if r.leader != nil && message.GetType() == raftpb.MsgAppResp {
		r.leader.HandleReplicaProgress()
	}
}

func isVoteRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
}

func isFromLeader(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgSnap
}

func isAnswerToLeader(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp || message.GetType() == raftpb.MsgHeartbeatResp
}

// handleRaftChange must follow every call that may change the RawNode.
func (r *replica) handleRaftChange() {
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
			clear(r.answerTimes)
			r.scheduleCampaign(timeout, timeout/2)
		}
	}
	if isLeader && r.leader == nil && r.appliedTerm == status.GetTerm() {
		r.proposedQueuedNodes = nil
		r.term = &Term{replica: r, proposals: map[uint64]rpc.ReplyFunc{}}
		r.leader = r.config.StartLeader(r.term)
	}
	r.scheduleReady()
}

func (r *replica) scheduleReady() {
	if !r.isReadyScheduled && !r.isPersisting && r.node.HasReady() {
		r.isReadyScheduled = true
		r.config.Loop.Defer(r.persistReady)
	}
}

func (r *replica) persistReady() {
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

func (r *replica) finishReady(ready *raft.Ready) {
	if r.isStopped {
		return
	}
	r.peers.recordOwnWrite()
	if err := r.applyReady(ready); err != nil {
		r.config.Fail(err)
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

func (r *replica) applyReady(ready *raft.Ready) error {
	for _, committed := range ready.CommittedEntries {
		invariant.Check(committed.GetIndex() == r.appliedIndex+1, "entry %d is applied after entry %d", committed.GetIndex(), r.appliedIndex)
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

func (r *replica) applyEntry(data []byte) error {
	var change replicated.Entry
	if err := json.Unmarshal(data, &change); err != nil {
		return err
	}
	previous := r.state.Placement
	reply, err := r.state.ApplyEntry(&change)
	r.state.FenceNames(r.config.Host, change.ListNames())
	if err == nil && r.leader != nil {
		term := r.term
		r.leader.HandleApplied(&change, previous, reply, func() { term.answerProposer(change.ID, reply) })
	}
	return err
}

func (r *replica) applyMembershipChange(data []byte) error {
	change, err := r.state.ApplyMembershipChange(data)
	if err != nil {
		return err
	}
	r.membershipIndex = r.appliedIndex
	r.node.ApplyConfChange(change)
	r.peers.forgetRemovedPeers()
	if r.leader != nil {
		r.term.membership = membershipApplied
		r.leader.HandleMembershipApplied()
	}
	return nil
}

func (r *replica) proposeEntry(change *replicated.Entry) error {
	defer r.scheduleReady()
	if change.Placement != nil {
		r.proposedQueuedNodes = placement.ListQueuedNodes(change.Placement.Members)
	}
	change.QueuedNodes = append(placement.ListQueuedNodes(r.state.Placement.Members), r.proposedQueuedNodes...)
	return r.node.Propose(env.EncodeJSON(change))
}

func (r *replica) proposeMembershipChange(replica placement.Replica, isRemoval bool) error {
	changeType := raftpb.ConfChangeAddNode
	if isRemoval {
		changeType = raftpb.ConfChangeRemoveNode
	} else if replica.IsLearner {
		changeType = raftpb.ConfChangeAddLearnerNode
	}
	defer r.scheduleReady()
	return r.node.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &replica.ID, Context: env.EncodeJSON(replica)})
}

// getMatchIndex returns, on a leader, the last entry that a replica holds durably.
func (r *replica) getMatchIndex(id uint64) (matchIndex uint64) {
	r.node.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == id {
			matchIndex = progress.Match
		}
	})
	return matchIndex
}

// describeLog returns nil for a replica without a state. Only a stopped replica may set needsState.
func (r *replica) describeLog(needsState bool) *wire.ReplicaReport {
	if r.appliedIndex < r.storage.snapshotIndex && r.isStopped {
		// The replica has stopped between the write and the application of a leader's snapshot.
		snapshot := &raftpb.Snapshot{}
		env.PanicOnError(proto.Unmarshal(r.config.Store.GetMetadata(SnapshotName), snapshot))
		restored, err := replicated.DecodeSnapshot(snapshot)
		if err != nil {
			return nil
		}
		r.restoreState(snapshot, restored)
	}
	if r.state == nil {
		return nil
	}
	header := &r.storage.header
	report := &wire.ReplicaReport{ID: r.id, Group: header.Group, VoterSets: [][]uint64{r.state.ListVoterIDs()}, QuorumPeerIDs: header.Exclusion.ListQuorumPeers()}
	report.LastTerm, report.LastIndex = r.storage.getLastEntry()
	final := &replicated.State{Replicas: r.state.Replicas}
	if needsState {
		final = r.state.Clone()
	}
	// It fails only if no entry follows the applied ones.
	unapplied, _ := r.storage.Entries(r.appliedIndex+1, report.LastIndex+1, math.MaxUint64)
	for _, logged := range unapplied {
		var change replicated.Entry
		if logged.GetType() == raftpb.EntryConfChange {
			if _, err := final.ApplyMembershipChange(logged.GetData()); err == nil {
				if logged.GetIndex() < header.Commit {
					report.VoterSets = nil
				}
				report.VoterSets = append(report.VoterSets, final.ListVoterIDs())
			}
		} else if needsState && json.Unmarshal(logged.GetData(), &change) == nil {
			// Each entry was either confirmed, or has an unknown outcome. Only its placement can fail, which the new ring replaces.
			_, _ = final.ApplyEntry(&change)
		}
	}
	if needsState {
		report.State = replicated.EncodeState(final)
	}
	return report
}
