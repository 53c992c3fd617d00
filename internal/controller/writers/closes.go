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
	writer, finish := Identity(command.Writer), done
	if !command.IsUnused && (!command.IsStopped || command.Lease != 0) {
		finish = func(reply wire.CommandReply) {
			if reply.Status == wire.StatusOK {
				r.fences.waitForFence(writer.Name, func() { done(wire.CommandReply{IsDone: true}) })
			} else {
				done(reply)
			}
		}
	}
	switch {
	case change.Writer != nil || change.EndCause == endByLapse:
		r.changes.proposeChange(change, finish)
	case r.hasLoadedNames && r.Table.HasEnded(writer):
		// An end is final, so a repeated close needs no commit. Only a lapse can still change a recovered name.
		finish(wire.CommandReply{IsDone: true})
	case r.closingWriters[writer]:
		done(wire.CommandReply{Status: wire.StatusOverloaded, Message: "an earlier close of the epoch awaits its commit"})
	default:
		r.closingWriters[writer] = true
		r.changes.proposeChange(change, func(reply wire.CommandReply) {
			delete(r.closingWriters, writer)
			finish(reply)
		})
	}
}

// applyWithdrawal ends the epoch of the open of change, or keeps that open from being applied.
func (t *Table) applyWithdrawal(change *OpenChange) {
	if epoch := t.findRecentOpen(change.OpenID); epoch == 0 {
		t.addRecentOpen(RecentOpen{OpenID: change.OpenID, Epoch: withdrawnEpoch})
	} else if !t.Writers.Get(change.Name).WasOpen {
		t.applyEpochEnd(Identity{Name: change.Name, Epoch: epoch}, endByFailedOpen)
	}
}
