package raft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxHeardRestarts limits wire.RaftEnvelope.HeardRestartIDs.
	maxHeardRestarts = 16
	// maxKnownRestarts exceeds what all replicas list together. Forgetting one can only cost an election.
	maxKnownRestarts = 16 * maxHeardRestarts
)

// replicaRestarts keeps a majority from including a vote or an acknowledgement that a rolled-back disk has lost.
//
// Example, with five replicas: R acknowledges an entry, and restarts on an older disk. W attests to that disk, and only then
// gets the entry. The leader would commit it with R and W, although R and the two others form a majority that lacks it.
// So W's acknowledgement names R's new process, and a replica that learns of a new process discards what it has counted.
// journal/bugs/controller/acknowledgement-before-rollback.md has the reasons.
type replicaRestarts struct {
	// heardIDs has the restarted processes that have sent this one an envelope, and knownIDs also those that an envelope has listed. Both are oldest first.
	heardIDs, knownIDs []uint64
}

// recordEnvelope reports whether envelope names a restarted process that was unknown.
func (r *replicaRestarts) recordEnvelope(envelope *wire.RaftEnvelope) (hasNewProcess bool) {
	addRecentID(&r.heardIDs, envelope.RestartID, maxHeardRestarts)
	hasNewProcess = addRecentID(&r.knownIDs, envelope.RestartID, maxKnownRestarts)
	for _, id := range envelope.HeardRestartIDs {
		hasNewProcess = addRecentID(&r.knownIDs, id, maxKnownRestarts) || hasNewProcess
	}
	return hasNewProcess
}

// addRecentID appends id to ids, unless it is zero or present, and keeps the last maxCount. It modifies no element.
func addRecentID(ids *[]uint64, id uint64, maxCount int) (isAdded bool) {
	if isAdded = id != 0 && !slices.Contains(*ids, id); isAdded {
		*ids = append((*ids)[max(0, len(*ids)+1-maxCount):], id)
	}
	return isAdded
}

// discardPartialMajority starts a new election if this replica is counting votes or acknowledgements. The votes and acknowledgements of the old term then no longer count.
func (r *replica) discardPartialMajority(peerID uint64) {
	status := r.node.BasicStatus()
	if status.RaftState == raft.StateCandidate || status.RaftState == raft.StateLeader && status.GetCommit() < r.storage.header.LastIndex {
		// The higher term makes the replica a follower, which then campaigns without waiting for the followers' leases.
		r.stepMessage(&raftpb.Message{Type: new(raftpb.MsgTimeoutNow), From: &peerID, To: &r.id, Term: new(status.GetTerm() + 1)})
	}
}

func (p *raftPeers) attachRestartIDs(envelope *wire.RaftEnvelope) {
	if envelope.HeardRestartIDs = p.restarts.heardIDs; p.replica.isRestarted {
		envelope.RestartID = p.processID
	}
}
