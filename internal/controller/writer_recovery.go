package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A recovery ends every writer at once. If their leases lapsed as usual, the first zone to reopen its name would adopt all others.
// So watches report such a name as wire.WriterRecovered until an application's epoch of it ends, or its restarted lease lapses.

// recoveredLeaseDelay is the time from the end of the hold until the lease of a recovered name restarts.
const recoveredLeaseDelay = 5 * time.Minute

func (s *state) getRecovery() ring.Recovery {
	if s.Placement == nil {
		return ring.Recovery{}
	}
	return s.Placement.Ring.Recovery
}

// endEarlierWriters follows the first ring of an incarnation, which fences every epoch in the table.
func (s *state) endEarlierWriters() {
	recovery := s.getRecovery()
	s.LastWriterEpoch = recovery.FirstWriterEpoch - 1
	for _, name := range slices.Sorted(maps.Keys(s.Writers)) {
		before := s.Writers[name]
		if before.isOpen() {
			s.applyEpochEnd(storedWriter{Name: name, Epoch: before.Epoch}, endByLapse)
		}
		ended := s.Writers[name]
		switch {
		case before.IsRetired || before.State == wire.WriterAdopted:
		case !recovery.IsWriterTableExact():
			// Whatever the table says, a lost entry may have opened or adopted the name.
			ended.IsRecovered, ended.RecoveredLeaseMilliseconds = true, 0
		case before.isOpen() && !before.IsTool:
			ended.IsRecovered, ended.RecoveredLeaseMilliseconds = true, before.LeaseMilliseconds
		}
		ended.UnfencedEpoch, ended.AreEndedStopped = 0, true
		s.setWriter(name, ended)
	}
}

// getLease returns the time after which name lapses without a renewal, or zero.
func (s *state) getLease(name string) time.Duration {
	current := s.Writers[name]
	if current.isOpen() || current.RecoveredLeaseMilliseconds == 0 || s.getRecovery().IsHeld {
		return time.Duration(current.LeaseMilliseconds) * time.Millisecond
	}
	return recoveredLeaseDelay + time.Duration(current.RecoveredLeaseMilliseconds)*time.Millisecond
}

// mayBeLastEpoch reports whether the operator accepts epoch as the last of its name, although the table only knows knownEpoch.
func (s *state) mayBeLastEpoch(epoch, knownEpoch uint64) bool {
	recovery := s.getRecovery()
	return recovery.AcceptsAnyEpoch && knownEpoch < epoch && epoch < recovery.FirstCertainEpoch
}

func newUncertainEpochRefusal(name string, epoch uint64) wire.CommandReply {
	return wire.NewFailure(wire.StatusFenced, "a recovery may have lost what followed epoch %d of writer name %q: see ringkv resume --any-epoch", epoch, name)
}
