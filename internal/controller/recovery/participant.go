// Package recovery runs ringkv recover on the nodes. A Coordinator surveys the members and starts an incarnation,
// and the Participant of each node applies its steps, and stops the node while it is sealed.
package recovery

import (
	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/identity"
	"github.com/helmsgate/ringkv/internal/controller/raft"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Config holds the dependencies of a Participant and a Coordinator.
type Config struct {
	*env.Config
	Caller    *rpc.Caller
	Identity  *identity.Identity
	Addresses *identity.AddressBook
	Member    *raft.Member
	// ForwardCommand passes a command to the leader.
	ForwardCommand func(wire.Command, rpc.ReplyFunc)
	// EndSession drops the node's connection to its leader.
	EndSession func()
}

// Participant is a node's part in any recovery. It owns the node's seal.
type Participant struct {
	config *Config
	seal   seal
}

// NewParticipant returns a Participant without a seal. LoadSeal must follow.
func NewParticipant(config *Config) *Participant { return &Participant{config: config} }

// ProcessTimeLifetimeMultiple times Config.DemoteAfter is how long a wire.ProcessTime is recent. It allows for a survey and its repetition.
const ProcessTimeLifetimeMultiple = 3

// isRecent keeps a request that was delayed, for example in a paused node, from taking effect long after the operator has given up.
func (p *Participant) isRecent(issued wire.ProcessTime) bool {
	return issued.ProcessID == p.config.Identity.GetProcessTime().ProcessID && p.config.Loop.Now()-issued.Time < ProcessTimeLifetimeMultiple*p.config.DemoteAfter
}

// RunStep is a survivor's part of a recovery. request has the newest ring version that its sender knows.
func (p *Participant) RunStep(request *wire.Inspect, done func(*wire.RecoveryReport)) {
	step := request.Recovery
	isTrusted := step.TrustsDisk && p.isRecent(step.SurveyedAt)
	// A node that has formed or joined a later group than the sender knows shows that a concurrent recovery has won.
	isSealed := step.SealVersion > p.seal.Version && p.isRecent(step.SurveyedAt) &&
		!p.config.Member.HasNewGroup() && ring.GetRecoveryNumber(p.config.GetRingVersion()) <= ring.GetRecoveryNumber(request.RingVersion)
	if isTrusted && !p.config.Identity.SkipsDiskVerification() {
		p.config.Identity.SkipDiskVerification()
		p.config.Host.TrustDisk()
	}
	if isSealed {
		p.applySeal(seal{Version: step.SealVersion, Reason: sealedReason})
	}
	report := &wire.RecoveryReport{Time: p.config.Identity.GetProcessTime(), IsApplied: isTrusted || isSealed, SealVersion: p.seal.Version, IsStopped: p.IsSealed()}
	report.Replica = p.config.Member.DescribeLog(isSealed)
	if isSealed {
		invariant.Check(p.config.Member.GetLeader() == nil, "the node reports its log for seal %d while it leads", p.seal.Version)
		p.config.Store.Sync(func() { done(report) })
	} else {
		done(report)
	}
}
