package controller

import (
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// processTimeLifetimeMultiple times Config.DemoteAfter is how long a wire.ProcessTime is recent. It allows for a survey and its repetition.
const processTimeLifetimeMultiple = 3

// isRecent keeps a request that was delayed, for example in a paused node, from taking effect long after the operator has given up.
func (c *Controller) isRecent(issued wire.ProcessTime) bool {
	return issued.ProcessID == c.identity.GetProcessTime().ProcessID && c.config.Loop.Now()-issued.Time < processTimeLifetimeMultiple*c.config.DemoteAfter
}

// runRecoveryStep is a survivor's part of a recovery. request has the newest ring version that its sender knows.
func (c *Controller) runRecoveryStep(request *wire.Inspect, done func(*wire.RecoveryReport)) {
	step := request.Recovery
	isTrusted := step.TrustsDisk && c.isRecent(step.SurveyedAt)
	// A node that has formed or joined a later group than the sender knows shows that a concurrent recovery has won.
	isSealed := step.SealVersion > c.seal.Version && c.isRecent(step.SurveyedAt) &&
		!c.member.HasNewGroup() && placement.GetRecoveryNumber(c.config.GetRingVersion()) <= placement.GetRecoveryNumber(request.RingVersion)
	if isTrusted && !c.identity.SkipsDiskVerification() {
		c.identity.SkipDiskVerification()
		c.config.Host.TrustDisk()
	}
	if isSealed {
		c.applySeal(seal{Version: step.SealVersion, Reason: sealedReason})
	}
	report := &wire.RecoveryReport{Time: c.identity.GetProcessTime(), IsApplied: isTrusted || isSealed, SealVersion: c.seal.Version, IsStopped: c.isSealed()}
	report.Replica = c.member.DescribeLog(isSealed)
	if isSealed {
		c.config.Store.Sync(func() { done(report) })
	} else {
		done(report)
	}
}
