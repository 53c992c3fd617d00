package controller

import (
	"math"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// withdrawnEpoch is the writerOpen.Epoch of an open whose withdrawal came first. No name reaches it.
const withdrawnEpoch = math.MaxUint64

// closeWriter runs wire.ActionCloseWriter.
func (l *leader) closeWriter(command wire.Command, done replyFunc) {
	ended := []storedWriter{storedWriter(command.Writer)}
	if l.replica.state.FormatVersion >= wire.FormatVersion4 {
		l.deferUnusedEnd(&command)
	}
	switch {
	case command.IsUnused && command.OpenID != 0 && l.replica.state.FormatVersion >= wire.FormatVersion4:
		change := &writerChange{Name: command.Writer.Name, OpenID: command.OpenID, IsWithdrawal: true, IsEndUnreported: l.watches.isEndDeferred(command.Writer.Name)}
		l.proposeEnd(command.Writer.Name, entry{Writer: change}, done)
	case command.IsUnused:
		l.proposeEnd(command.Writer.Name, entry{EndedWriters: ended, EndCause: endByFailedOpen}, done)
	default:
		cause := endByClose
		if command.IsLapse {
			cause = endByLapse
		} else if command.IsStopped {
			cause = endByStop
		}
		l.proposeEnd(command.Writer.Name, entry{EndedWriters: ended, EndCause: cause}, func(reply wire.CommandReply) {
			if command.IsStopped && command.Lease == 0 {
				done(reply)
			} else {
				l.fences.waitForFence(command.Writer.Name, func() { done(reply) })
			}
		})
	}
}

// deferUnusedEnd precedes the close of command. If that ends the name's last epoch, which no application has used, the state to restore
// may depend on an earlier open that is failing too. The withdrawal of such an open gets its OpenID, since only a writerChange has IsEndUnreported.
func (l *leader) deferUnusedEnd(command *wire.Command) {
	applied, name := l.replica.state, command.Writer.Name
	current := applied.Writers[name]
	if !command.IsUnused && !current.IsTool {
		return
	}
	index := slices.IndexFunc(applied.RecentOpens, func(open writerOpen) bool {
		return open.OpenID == command.OpenID || command.OpenID == 0 && open.Epoch == command.Writer.Epoch
	})
	if index < 0 {
		return
	}
	switch open := applied.RecentOpens[index]; {
	case open.Epoch == current.Epoch && current.isOpen():
		l.watches.deferEnd(name, current.Epoch)
	case command.IsUnused && l.watches.isEndDeferred(name):
		command.OpenID = open.OpenID
	}
}

// mayRestoreOtherState reports whether epoch is unused, and withdrawals of the open epochs before it could change the state that its end restores.
func (s *state) mayRestoreOtherState(epoch uint64) bool {
	wasAbandoned, isOpen, hasPassedUnused := s.mergeUnusedOpens(epoch).WasAbandoned, false, false
	for _, open := range slices.Backward(s.RecentOpens) {
		if open.Epoch != epoch {
			continue
		}
		if !open.IsWithdrawn && !open.IsTool {
			if !isOpen {
				return false
			}
			hasPassedUnused = true
		}
		if hasPassedUnused && open.WasAbandoned != wasAbandoned {
			return true
		}
		epoch, isOpen = open.PreviousEpoch, open.HasOpenPredecessor
	}
	return false
}

// proposeEnd proposes a close or a withdrawal, and then ends a withdrawn epoch of name that stayed open only for that predecessor.
// The end is an entry of its own, which a replica of an earlier build applies too. A client repeats its command until both are applied.
func (l *leader) proposeEnd(name string, change entry, done replyFunc) {
	l.propose(change, func(reply wire.CommandReply) {
		current := l.replica.state.Writers[name]
		merged := l.replica.state.mergeUnusedOpens(current.Epoch)
		if reply.Status == wire.StatusOK && current.isOpen() && merged.PreviousEpoch != 0 && merged.IsWithdrawn && !merged.WasOpen {
			l.propose(entry{EndedWriters: []storedWriter{{Name: name, Epoch: current.Epoch}}, EndCause: endByFailedOpen}, done)
		} else {
			done(reply)
		}
	})
}

// mergeUnusedOpens returns the open of epoch as if the withdrawn opens and those of tools directly before it were part of it.
// It returns the zero writerOpen unless that of epoch is such an open too.
func (s *state) mergeUnusedOpens(epoch uint64) (merged writerOpen) {
	for _, open := range slices.Backward(s.RecentOpens) {
		if open.Epoch != epoch {
			continue
		}
		if !open.IsWithdrawn && !open.IsTool {
			break
		}
		if merged.Epoch == 0 {
			merged = open
		}
		epoch, merged.WasAbandoned, merged.WasOpen = open.PreviousEpoch, open.WasAbandoned, merged.WasOpen && open.WasOpen
	}
	return merged
}

// applyWithdrawal returns a name to its state before the open of change, or keeps that open from being applied.
func (s *state) applyWithdrawal(change *writerChange) {
	withdrawn := storedWriter{Name: change.Name, Epoch: s.findRecentOpen(change.OpenID)}
	if withdrawn.Epoch == 0 {
		s.addRecentOpen(writerOpen{OpenID: change.OpenID, Epoch: withdrawnEpoch})
		return
	}
	if s.markEpochWithdrawn(withdrawn, change.IsEndUnreported); !s.Writers[change.Name].WasOpen {
		s.applyEpochEnd(withdrawn, endByFailedOpen)
	}
}

func (s *state) markWithdrawn(withdrawn storedWriter) { s.markEpochWithdrawn(withdrawn, false) }

// markEpochWithdrawn passes the state before a failed open on to the unused epochs after it. Opens that overlap may fail in any order.
func (s *state) markEpochWithdrawn(withdrawn storedWriter, isEndUnreported bool) {
	index := slices.IndexFunc(s.RecentOpens, func(open writerOpen) bool { return open.Epoch == withdrawn.Epoch })
	if index < 0 || s.FormatVersion < wire.FormatVersion4 {
		return
	}
	s.RecentOpens = slices.Clone(s.RecentOpens)
	s.RecentOpens[index].IsWithdrawn = true
	current := s.Writers[withdrawn.Name]
	// An open that an earlier build has stored has no PreviousEpoch, and none of the flags.
	if merged := s.mergeUnusedOpens(current.Epoch); merged.PreviousEpoch != 0 {
		// A lapse that watchers may have seen is final.
		if merged.WasAbandoned || !isEndUnreported && current.getReportedState() == wire.WriterLeaseLapsed {
			current.RestoredState = wire.WriterLeaseLapsed
		} else {
			current.RestoredState = wire.WriterClosed
		}
		s.Writers[withdrawn.Name] = current
	}
}

// applyPredecessorEnd records that the open after that of ended, if there is one, has no running predecessor.
func (s *state) applyPredecessorEnd(ended storedWriter) {
	epoch := s.Writers[ended.Name].Epoch
	for index := len(s.RecentOpens) - 1; index >= 0 && epoch > ended.Epoch; index-- {
		if open := s.RecentOpens[index]; open.Epoch == epoch {
			if epoch = open.PreviousEpoch; epoch == ended.Epoch {
				s.RecentOpens = slices.Clone(s.RecentOpens)
				s.RecentOpens[index].WasOpen, s.RecentOpens[index].HasOpenPredecessor = false, false
			}
		}
	}
}
