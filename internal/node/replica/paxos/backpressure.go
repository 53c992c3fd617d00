package paxos

import (
	"slices"
	"time"
)

func (v *Voter) getCreditBytes() int { return v.config.CreditBytes * v.node.Disk.GetCreditFactor() }

// HasLaggingVoter reports whether a neighbor that still answers has nearly used up its
// credit. Past that it misses proposals, and must fetch them at a higher cost.
func (v *Voter) HasLaggingVoter() bool {
	return slices.ContainsFunc(v.channels, func(c *channel) bool {
		return c.usedCreditBytes > v.getCreditBytes()/4*3 && !c.peer.IsSuspected()
	})
}

// GetDiskLatency returns the time that this node's disk needs for a sync that meets no backlog.
func (v *Voter) GetDiskLatency() time.Duration { return v.node.Disk.GetLatency() }
