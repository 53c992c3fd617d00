package raft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/replicated"
)

func (r *replica) restoreState(snapshot *raftpb.Snapshot, restored *replicated.State) {
	r.state, r.appliedIndex, r.appliedTerm = restored, snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm()
	r.logBytes, r.membershipIndex = 0, r.appliedIndex
}

// restoreReadySnapshot decodes the snapshot of ready, if it has one, off the loop. It then calls finishReady.
func (r *replica) restoreReadySnapshot(ready *raft.Ready) {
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
			r.config.Fail(err)
		}
	})
}

// compactLogIfDue encodes a snapshot off the loop, which also serves data. A full writer table has megabytes.
func (r *replica) compactLogIfDue() {
	if r.state == nil {
		return
	}
	hasManyEntries := r.appliedIndex >= r.storage.snapshotIndex+uint64(r.config.SnapshotEntryCount)
	isWorthwhile := r.logBytes*MaxSnapshotAmplification >= max(len(r.config.Store.GetMetadata(SnapshotName)), r.state.WriterBytes)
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

// getSnapshotForFollower returns a snapshot that lists the present replicas. While a large one is
// encoded off the loop, it returns raft.ErrSnapshotTemporarilyUnavailable, and Raft asks again after the next heartbeat.
func (r *replica) getSnapshotForFollower() (*raftpb.Snapshot, error) {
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
