package paxos

import (
	"slices"
	"time"
)

// A neighbor returns credit after its commit. So slow disks get Config.CreditBytes for each creditStep of their latency.
const (
	creditStep      = 100 * time.Millisecond
	maxCreditFactor = 4
)

func (v *Voter) getCreditBytes() int {
	return v.config.CreditBytes * int(min(1+v.store.GetDiskLatency()/creditStep, maxCreditFactor))
}

// HasLaggingVoter reports whether a neighbor that still answers has nearly used up its
// credit. Past that it misses proposals, and must fetch them at a higher cost.
func (v *Voter) HasLaggingVoter() bool {
	return slices.ContainsFunc(v.channels, func(c *channel) bool {
		return c.usedCreditBytes > v.getCreditBytes()/4*3 && !c.peer.IsSuspected()
	})
}

// GetDiskLatency returns the time that this node's disk needs for a commit that meets no backlog.
func (v *Voter) GetDiskLatency() time.Duration { return v.store.GetDiskLatency() }
