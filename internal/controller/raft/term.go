package raft

import (
	"time"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// maxOpenProposals limits the entries that a leader has proposed and not applied.
const maxOpenProposals = 8192

// Leader receives the events of one Term.
type Leader interface {
	// HandleTick runs ticksPerElectionTimeout times in each election timeout.
	HandleTick()
	// HandleApplied follows the application of change to previous, with the result reply. It must call answerProposer once.
	HandleApplied(change *replicated.Entry, previous *placement.Placement, reply wire.CommandReply, answerProposer func())
	// HandleMembershipApplied follows a change of replicated.State.Replicas.
	HandleMembershipApplied()
	// HandleReplicaProgress follows a follower's answer to an append.
	HandleReplicaProgress()
	// Stop follows the end of the term.
	Stop()
}

// membershipPhase is the progress of the last change to the Raft group.
//
// A replica uses a change only once it knows that the change has committed. Until a
// majority knows that durably, an election may still need the vote of a removed replica.
// Any entry proposed after the change was applied carries that knowledge.
// For example, leader A removes D from A, B, C and D, and then loses its disk. If B and C lack the commit, they need the vote of D.
type membershipPhase int

const (
	// membershipApplied is also a new leader's phase, since it may have applied a change.
	membershipApplied membershipPhase = iota
	// membershipPending means that the change, or the entry after it, is proposed.
	membershipPending
	membershipSettled
)

// Term is the access of a leader to its replica. It is the only way to change the replicated state.
type Term struct {
	replica        *replica
	proposals      map[uint64]rpc.ReplyFunc
	lastProposalID uint64
	membership     membershipPhase
	hasEnded       bool
}

// HasEnded reports whether the replica has stopped leading. A callback that outlives the term must check it.
func (t *Term) HasEnded() bool { return t.hasEnded }

// GetNumber returns the Raft term.
func (t *Term) GetNumber() uint64 { return t.replica.appliedTerm }

// GetReplicaID returns the Raft ID of the leader.
func (t *Term) GetReplicaID() uint64 { return t.replica.id }

// GetState returns the applied state, which only the replica modifies.
func (t *Term) GetState() *replicated.State { return t.replica.state }

// GetPlacement returns the applied placement, which is immutable.
func (t *Term) GetPlacement() *placement.Placement { return t.replica.state.Placement }

// GetRing returns the applied ring, which is immutable.
func (t *Term) GetRing() *ring.Ring { return t.replica.state.Placement.Ring }

// GetAppliedIndex returns the index of the last entry in GetState.
func (t *Term) GetAppliedIndex() uint64 { return t.replica.appliedIndex }

// GetMatchIndex returns the last entry that the replica id holds durably.
func (t *Term) GetMatchIndex(id uint64) uint64 { return t.replica.getMatchIndex(id) }

// GetLeaderTimeout returns the silence after which a follower gives up this leader.
func (t *Term) GetLeaderTimeout() time.Duration { return t.replica.getLeaderTimeout() }

// HasRecentQuorum reports whether a majority of the voters has answered within GetLeaderTimeout. Otherwise they may have elected
// another leader, although Raft ends this term only up to four election timeouts after their last answers. No safety property depends on it.
func (t *Term) HasRecentQuorum() bool {
	r, voterCount, recentCount := t.replica, 0, 0
	for _, peer := range r.state.Replicas {
		if peer.IsLearner {
			continue
		}
		voterCount++
		if answerTime, hasAnswered := r.answerTimes[peer.ID]; peer.ID == r.id || hasAnswered && r.config.Loop.Now()-answerTime < r.getLeaderTimeout() {
			recentCount++
		}
	}
	return recentCount > voterCount/2
}

// IsAfterFullRestart reports whether this replica may have restarted together with
// all other nodes, which may still be starting: it has not yet seen a leader for long.
// With Identity.SkipsDiskVerification, the operator has given up waiting for them.
func (t *Term) IsAfterFullRestart() bool {
	r := t.replica
	return r.isRestarted && !r.config.Identity.SkipsDiskVerification() && r.config.Loop.Now()-r.firstLeaderAt < r.config.DemoteAfter
}

// Propose passes done the result of change once it is applied, or the failure to
// propose it. It does not call done if the term ends first.
func (t *Term) Propose(change replicated.Entry, done rpc.ReplyFunc) {
	t.lastProposalID++
	change.ID = t.lastProposalID
	if len(t.proposals) >= maxOpenProposals {
		done(wire.NewFailure(wire.StatusOverloaded, "the controller leader has %d open proposals", len(t.proposals)))
	} else if err := t.replica.proposeEntry(&change); err != nil {
		done(wire.NewFailure(wire.StatusUnavailable, "the controller leader is stepping down: %v", err))
	} else {
		t.proposals[change.ID] = done
	}
}

// HasOpenProposals reports whether a proposed entry is not applied yet.
func (t *Term) HasOpenProposals() bool { return len(t.proposals) > 0 }

func (t *Term) answerProposer(id uint64, reply wire.CommandReply) {
	if done := t.proposals[id]; done != nil {
		delete(t.proposals, id)
		done(reply)
	}
}

// IsMembershipSettled reports whether a majority knows that the last change to the Raft group has committed.
func (t *Term) IsMembershipSettled() bool { return t.membership == membershipSettled }

// IsMembershipPending reports whether a change to the Raft group, or the entry that settles it, is proposed.
func (t *Term) IsMembershipPending() bool { return t.membership == membershipPending }

// SettleMembership proposes the entry that settles an applied change, if there is such a change. It calls done once that entry is applied.
func (t *Term) SettleMembership(done func()) {
	if t.membership != membershipApplied {
		return
	}
	t.membership = membershipPending
	t.Propose(replicated.Entry{}, func(result wire.CommandReply) {
		if t.membership = membershipApplied; result.Status == wire.StatusOK {
			t.membership = membershipSettled
			done()
		}
	})
}

// ProposeMembershipChange adds or promotes changed or, with isRemoval, removes it. IsMembershipSettled must hold.
func (t *Term) ProposeMembershipChange(changed placement.Replica, isRemoval bool) error {
	invariant.Check(t.IsMembershipSettled(), "replica %x changes in membership phase %d", changed.ID, t.membership)
	err := t.replica.proposeMembershipChange(changed, isRemoval)
	if err == nil {
		t.membership = membershipPending
	}
	return err
}

// TransferLeadership asks the replica id to take over.
func (t *Term) TransferLeadership(id uint64) {
	t.replica.node.TransferLeader(id)
	t.replica.scheduleReady()
}
