package replica

import (
	"time"

	"github.com/helmsgate/ringkv/internal/wire"
)

// maxCommitWait is the age of an unfinished commit past which the disk counts as stalled.
const maxCommitWait = 2 * time.Second

// ListAcceptingRanges returns the ranges in which the node can vote for a write now.
// Package health decides from those of several nodes whether a range is writable.
func (r *Replica) ListAcceptingRanges() (accepting []wire.AcceptingRange) {
	store := r.node.Store
	isDiskStalled := store.GetDurable().Entry < r.ticker.awaitedEntry && r.node.Loop.Now()-r.ticker.awaitStart > maxCommitWait
	if isDiskStalled || store.IsFull() {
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
