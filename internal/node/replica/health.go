package replica

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// GetDiskStallTime returns for how long a sync has waited without any finishing.
func (r *Replica) GetDiskStallTime() time.Duration { return r.node.Disk.GetStallTime() }

// GetSyncTime returns the duration of the longest recent sync, finished or not.
func (r *Replica) GetSyncTime() time.Duration { return r.node.Disk.GetSyncTime(r.node.Loop.Now()) }

// IsOverloaded reports whether most recent requests of writers had to wait for admission.
func (r *Replica) IsOverloaded() bool { return r.admission.IsOverloaded() }

// ListNeighbors returns the neighbors that were heard within maxSilence, and the others whose logs this node follows and whose answer is overdue.
func (r *Replica) ListNeighbors(maxSilence time.Duration) (answering, silent []ring.NodeID) {
	for _, neighbor := range r.node.Peers.List() {
		if neighbor.IsOpen() && neighbor.GetSilence() < maxSilence {
			answering = append(answering, neighbor.ID)
		} else if (!neighbor.IsOpen() || neighbor.IsSuspected()) && r.engine.IsFollowing(neighbor) {
			silent = append(silent, neighbor.ID)
		}
	}
	return answering, silent
}

// ListAcceptingRanges returns the ranges in which the node can vote for a write now.
// Package health decides from the lists of several nodes whether a range is writable.
func (r *Replica) ListAcceptingRanges() (accepting []wire.AcceptingRange) {
	if r.node.Disk.IsStalled() || r.node.Store.IsDiskFull() {
		return nil
	}
	for _, state := range r.node.Ranges {
		if !state.CanVote() {
			continue
		}
		added := wire.AcceptingRange{Span: state.Span}
		for _, neighbor := range state.OtherVoters {
			if neighbor.IsReachable() {
				added.ReachedVoters = append(added.ReachedVoters, neighbor.ID)
			}
		}
		accepting = append(accepting, added)
	}
	return accepting
}
