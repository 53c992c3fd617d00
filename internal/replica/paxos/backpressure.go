package paxos

import (
	"slices"
	"time"
)

// HasLaggingVoter reports whether a neighbor that still answers has nearly used up its
// credit. Past that it misses proposals, and must fetch them at a higher cost.
func (v *Voter) HasLaggingVoter() bool {
	return slices.ContainsFunc(v.channels, func(c *channel) bool {
		return c.usedCreditBytes > v.config.CreditBytes/4*3 && !c.peer.IsSuspected()
	})
}

// GetCommitTime returns the longest recent commit of this node, or of its fastest neighbor if that is longer.
func (v *Voter) GetCommitTime() time.Duration {
	return max(v.commitTime.Get(v.loop.Now()), v.GetNeighborCommitTime())
}
