// Package timeouts adapts the write path's timeouts. The configured ones are minimums, for fast disks and links. They grow
// with the time that syncs and proposals have recently taken, so that slow hardware does not look like a failure.
//
// For example, after a sync of 400 ms, the request timeout is 1.6 s instead of 1 s, and the recovery delay 800 ms instead of 100 ms.
// See journal/decisions/slow-parts.md.
package timeouts

import (
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

const (
	requestTimeoutFactor = 4
	recoveryDelayFactor  = 2
)

// Estimator derives the timeouts from recent syncs and proposals.
type Estimator struct {
	node                                *role.Node
	loop                                eventloop.Loop
	minRequestTimeout, minRecoveryDelay time.Duration
	proposalTime                        latency.Peak
}

// New returns an Estimator with no samples.
func New(node *role.Node, minRequestTimeout, minRecoveryDelay time.Duration) *Estimator {
	return &Estimator{
		node: node, loop: node.Loop, minRequestTimeout: minRequestTimeout, minRecoveryDelay: minRecoveryDelay,
		proposalTime: latency.Peak{Window: minRequestTimeout},
	}
}

// AddProposalTime records a proposal that began at start and has succeeded at now.
func (e *Estimator) AddProposalTime(start, now time.Duration) {
	e.proposalTime.Add(now, e.node.Disk.LimitSample(now-start))
}

// ResetProposalTime discards the samples of AddProposalTime.
func (e *Estimator) ResetProposalTime() { e.proposalTime.Reset() }

// GetMinRequestTimeout returns the configured request timeout.
func (e *Estimator) GetMinRequestTimeout() time.Duration { return e.minRequestTimeout }

// GetStepTime returns the longest recent time of a sync or a proposal.
func (e *Estimator) GetStepTime(now time.Duration) time.Duration {
	return max(e.node.Disk.GetFinishedSyncTime(now), e.proposalTime.Get(now))
}

// GetRequestTimeout returns the time after which a proposal or a barrier has no quorum.
func (e *Estimator) GetRequestTimeout() time.Duration {
	return max(e.minRequestTimeout, requestTimeoutFactor*e.GetStepTime(e.loop.Now()))
}

// GetRecoveryDelay returns the age at which a pending record is overdue.
func (e *Estimator) GetRecoveryDelay(now time.Duration) time.Duration {
	return max(e.minRecoveryDelay, recoveryDelayFactor*max(e.node.Disk.GetSyncTime(now), e.proposalTime.Get(now)))
}
