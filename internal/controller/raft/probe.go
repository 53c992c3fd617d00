package raft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/replicated"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Probe gives the controller's cluster tests the internals of one replica, so that they can put it into
// states that no schedule of faults reaches reliably. The linter forbids NewProbe outside tests.
type Probe struct {
	Header *raftHeader
	// IsVerified and AppliedIndex point to the fields of the replica.
	IsVerified   *bool
	AppliedIndex *uint64

	replica *replica
}

// StoredExclusion is the type of Probe.Header.Exclusion.
type StoredExclusion = storedExclusion

// NewProbe returns the probe of the present replica of member, which must have one.
func NewProbe(member *Member) Probe {
	r := member.replica
	return Probe{Header: &r.storage.header, IsVerified: &r.witnesses.isVerified, AppliedIndex: &r.appliedIndex, replica: r}
}

// Each of these methods calls the unexported method, or reads the field, that it is named after.

func (p Probe) GetTerm() uint64                     { return p.replica.node.BasicStatus().GetTerm() }
func (p Probe) GetAppliedTerm() uint64              { return p.replica.appliedTerm }
func (p Probe) GetSnapshotIndex() uint64            { return p.replica.storage.snapshotIndex }
func (p Probe) SendMessage(message *raftpb.Message) { p.replica.peers.sendMessage(message) }
func (p Probe) HasAttested(id uint64) bool          { return p.replica.witnesses.getPeer(id).hasAttested }
func (p Probe) ListAwaitedVoters() []uint64         { return p.replica.witnesses.listAwaitedVoters() }
func (p Probe) CountMissingWitnesses() int          { return p.replica.witnesses.countMissingWitnesses() }
func (p Probe) VerifyOwnState() bool                { return p.replica.witnesses.verifyOwnState() }
func (p Probe) ListKnownExclusions() []wire.Exclusion {
	return p.replica.witnesses.exclusions.listKnown()
}
func (p Probe) GetKnownExclusions() map[uint64]wire.Exclusion {
	return p.replica.witnesses.exclusions.known
}
func (p Probe) BuildOffer() StoredExclusion         { return p.replica.witnesses.exclusions.buildOffer() }
func (p Probe) StoreExclusion(next StoredExclusion) { p.replica.witnesses.exclusions.storeOwn(next) }
func (p Probe) EndExclusion(number uint64)          { p.replica.witnesses.exclusions.endExclusion(number) }
func (p Probe) HasLeftGroup(id uint64) bool         { return p.replica.witnesses.exclusions.hasLeftGroup(id) }

// GetLeaderTerm returns the Term of a replica that leads.
func (p Probe) GetLeaderTerm() *Term { return p.replica.term }

// HandleExclusions passes envelope to the exclusions alone.
func (p Probe) HandleExclusions(envelope *wire.RaftEnvelope, isFresh bool) {
	p.replica.witnesses.exclusions.handleEnvelope(envelope, isFresh)
}

// ProposeVerbatim proposes change without setting any of its fields.
func (p Probe) ProposeVerbatim(change replicated.Entry) error {
	defer p.replica.scheduleReady()
	return p.replica.node.Propose(env.EncodeJSON(change))
}
