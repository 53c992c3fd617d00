package paxos

import "time"

// The configured timeouts are minimums, for fast disks and links. They stretch with the time that
// syncs and proposals have recently taken, so that slow hardware does not look like a failure.
// See journal/decisions/slow-parts.md.
const (
	requestTimeoutFactor = 4
	recoveryDelayFactor  = 2
)

// getStepTime returns the longest recent time of a sync or a proposal.
func (v *Voter) getStepTime(now time.Duration) time.Duration {
	return max(v.node.Disk.GetFinishedSyncTime(now), v.proposalTime.Get(now))
}

// GetRequestTimeout returns the time after which a proposal or a barrier has no quorum.
func (v *Voter) GetRequestTimeout() time.Duration {
	return max(v.config.RequestTimeout, requestTimeoutFactor*v.getStepTime(v.loop.Now()))
}

// getRecoveryDelay returns the age at which a pending record is overdue.
func (v *Voter) getRecoveryDelay(now time.Duration) time.Duration {
	return max(v.config.RecoveryDelay, recoveryDelayFactor*max(v.node.Disk.GetSyncTime(now), v.proposalTime.Get(now)))
}

// areDisksSlow reports whether recent syncs of this node and of every neighbor took over RecoveryDelay.
// A healthy origin is then silent for long enough to be suspected.
func (v *Voter) areDisksSlow(now time.Duration) bool {
	return min(v.node.Disk.GetFinishedSyncTime(now), v.GetNeighborSyncTime()) > v.config.RecoveryDelay
}

// GetNeighborSyncTime returns the longest recent sync of the neighbor whose disk is the fastest.
func (v *Voter) GetNeighborSyncTime() (fastest time.Duration) {
	for _, c := range v.channels {
		if c.syncTime > 0 && (fastest == 0 || c.syncTime < fastest) {
			fastest = c.syncTime
		}
	}
	return fastest
}
