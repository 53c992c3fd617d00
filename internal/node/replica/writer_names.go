package replica

import "github.com/helmsgate/ringkv/internal/protocol/record"

// HasForgottenWriters is [fence.Table.HasForgottenWriters].
func (r *Replica) HasForgottenWriters() bool { return r.fences.HasForgottenWriters() }

// FindAdoptedRecords is [fence.Table.FindAdoptedRecords].
func (r *Replica) FindAdoptedRecords(adoptions record.Adoptions, done func(held record.Adoptions)) {
	r.fences.FindAdoptedRecords(adoptions, done)
}
