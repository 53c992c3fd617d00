package paxos

import "slices"

// HasLaggingVoter reports whether a neighbor that still answers has nearly used up its
// credit. Past that it misses proposals, and must fetch them at a higher cost.
func (v *Voter) HasLaggingVoter() bool {
	return slices.ContainsFunc(v.channels, func(c *channel) bool {
		return c.usedCreditBytes > v.config.CreditBytes/4*3 && !c.peer.IsSuspected()
	})
}
