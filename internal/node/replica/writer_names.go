package replica

import "github.com/helmsgate/ringkv/internal/protocol/record"

// HasForgottenWriters is [paxos.Voter.HasForgottenWriters].
func (r *Replica) HasForgottenWriters() bool { return r.voter.HasForgottenWriters() }

// FindAdoptedRecords is [paxos.Voter.FindAdoptedRecords].
func (r *Replica) FindAdoptedRecords(adoptions record.Adoptions, done func(held record.Adoptions)) {
	r.voter.FindAdoptedRecords(adoptions, done)
}
