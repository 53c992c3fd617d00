package controller

import (
	"math"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// withdrawnEpoch is the writerOpen.Epoch of an open whose withdrawal came first. No name reaches it.
const withdrawnEpoch = math.MaxUint64

// closeWriter runs wire.ActionCloseWriter.
func (l *leader) closeWriter(command wire.Command, done replyFunc) {
	change := entry{EndedWriters: []storedWriter{storedWriter(command.Writer)}, EndCause: endByClose}
	switch {
	case command.IsUnused && command.OpenID != 0:
		change = entry{Writer: &writerChange{Name: command.Writer.Name, OpenID: command.OpenID, IsWithdrawal: true}}
	case command.IsUnused:
		change.EndCause = endByFailedOpen
	case command.IsLapse:
		change.EndCause = endByLapse
	case command.IsStopped:
		change.EndCause = endByStop
	}
	l.propose(change, func(reply wire.CommandReply) {
		if command.IsUnused || command.IsStopped && command.Lease == 0 {
			done(reply)
		} else {
			l.fences.waitForFence(command.Writer.Name, func() { done(reply) })
		}
	})
}

// applyWithdrawal ends the epoch of the open of change, or keeps that open from being applied.
func (s *state) applyWithdrawal(change *writerChange) {
	if epoch := s.findRecentOpen(change.OpenID); epoch == 0 {
		s.addRecentOpen(writerOpen{OpenID: change.OpenID, Epoch: withdrawnEpoch})
	} else if !s.Writers[change.Name].WasOpen {
		s.applyEpochEnd(storedWriter{Name: change.Name, Epoch: epoch}, endByFailedOpen)
	}
}
