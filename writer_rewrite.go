package ringkv

import (
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/writer"
)

// This file lets the agent read an owned key through phase 1 and write it back, as INCR does.

// ResumeAsync is Writer.AcquireAsync for a key that the name owns already. Any other gives a NotOwnerError, and keeps its owner.
// It is the agent's read, not its client's, so it ends neither a loss of the key nor the block after a failed commit.
func (a writerAccess) ResumeAsync(key string) *Future {
	return a.writer.submitAsync(writer.Operation{Kind: writer.KindResume, Key: key, IsInternal: true})
}

// HasTTL reports whether the complete resumption read has found a deadline.
func (writerAccess) HasTTL(read *Future) bool {
	return read.result.Acquired != nil && read.result.Acquired.Expiry.TTL > 0
}

// KeepTimer returns the option of a put with IfExists after the complete resumption read. The key stays ephemeral if it was, and with keepsDeadline it keeps its deadline.
func (a writerAccess) KeepTimer(read *Future, keepsDeadline bool) (option PutOption) {
	if keepsDeadline && a.HasTTL(read) {
		option.timer.KeptExpiry = new(read.result.Acquired.Expiry)
	}
	option.timer.IsEphemeral = read.result.Acquired != nil && read.result.Acquired.IsEphemeral
	return option
}

// RefuseMail has the effects of a failed commit of keys with an Ack or a Send, for one that the caller has refused itself.
func (a writerAccess) RefuseMail(keys []string) {
	refused := &inbox.Commit{}
	for _, key := range keys {
		refused.Writes = append(refused.Writes, writer.Operation{Key: key})
	}
	a.writer.client.loop.Call(func() {
		a.writer.takeSubmitted()
		a.writer.mailbox.RefuseCommit(refused)
	})
}

// GetIncarnation returns a number that each recovery of the cluster raises.
func (a writerAccess) GetIncarnation() (incarnation uint64) {
	c := a.writer.client
	c.loop.Call(func() { incarnation = c.session.GetRing().Incarnation })
	return incarnation
}
