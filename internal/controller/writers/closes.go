package writers

import (
	"math"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// withdrawnEpoch is the RecentOpen.Epoch of an open whose withdrawal came first. No name reaches it.
const withdrawnEpoch = math.MaxUint64

// closeWriter runs wire.ActionCloseWriter.
func (r *Registry) closeWriter(command wire.Command, done replyFunc) {
	change := Change{EndedWriters: []Identity{Identity(command.Writer)}, EndCause: endByClose}
	switch {
	case command.IsUnused && command.OpenID != 0:
		change = Change{Writer: &OpenChange{Name: command.Writer.Name, OpenID: command.OpenID, IsWithdrawal: true}}
	case command.IsUnused:
		change.EndCause = endByFailedOpen
	case command.IsLapse:
		change.EndCause = endByLapse
	case command.IsStopped:
		change.EndCause = endByStop
	}
	r.Leader.ProposeChange(change, func(reply wire.CommandReply) {
		if command.IsUnused || command.IsStopped && command.Lease == 0 {
			done(reply)
		} else {
			r.fences.waitForFence(command.Writer.Name, func() { done(reply) })
		}
	})
}

// applyWithdrawal ends the epoch of the open of change, or keeps that open from being applied.
func (t *Table) applyWithdrawal(change *OpenChange) {
	if epoch := t.findRecentOpen(change.OpenID); epoch == 0 {
		t.addRecentOpen(RecentOpen{OpenID: change.OpenID, Epoch: withdrawnEpoch})
	} else if !t.Writers.Get(change.Name).WasOpen {
		t.applyEpochEnd(Identity{Name: change.Name, Epoch: epoch}, endByFailedOpen)
	}
}
