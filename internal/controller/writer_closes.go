package controller

import (
	"math"

	"github.com/helmsgate/ringkv/internal/wire"
)

// withdrawnEpoch is the writerOpen.Epoch of an open whose withdrawal came first. No name reaches it.
const withdrawnEpoch = math.MaxUint64

// closeWriter runs wire.ActionCloseWriter.
func (l *leader) closeWriter(command wire.Command, done replyFunc) {
	ended := []storedWriter{storedWriter(command.Writer)}
	switch {
	case command.IsUnused && command.OpenID != 0 && l.replica.state.FormatVersion >= wire.FormatVersion4:
		l.propose(entry{Writer: &writerChange{Name: command.Writer.Name, OpenID: command.OpenID, IsWithdrawal: true}}, done)
	case command.IsUnused:
		l.propose(entry{EndedWriters: ended, EndCause: endByFailedOpen}, done)
	default:
		cause := endByClose
		if command.IsLapse {
			cause = endByLapse
		} else if command.IsStopped {
			cause = endByStop
		}
		l.propose(entry{EndedWriters: ended, EndCause: cause}, func(reply wire.CommandReply) {
			if command.IsStopped && command.Lease == 0 {
				done(reply)
			} else {
				l.fences.waitForFence(command.Writer.Name, func() { done(reply) })
			}
		})
	}
}

// applyWithdrawal returns a name to its state before the open of change, or keeps that open from being applied.
func (s *state) applyWithdrawal(change *writerChange) {
	switch epoch, current := s.findRecentOpen(change.OpenID), s.Writers[change.Name]; {
	case epoch == 0:
		s.addRecentOpen(change.OpenID, withdrawnEpoch)
	case !current.WasOpen:
		s.applyEpochEnd(storedWriter{Name: change.Name, Epoch: epoch}, endByFailedOpen)
	}
}
