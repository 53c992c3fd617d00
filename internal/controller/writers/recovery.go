package writers

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A recovery ends every writer at once. If their leases lapsed as usual, the first zone to reopen its name would adopt all others.
// So watches report such a name as wire.WriterRecovered until an application's epoch of it ends, or its restarted lease lapses.

// RecoveredLeaseDelay is the time from the end of the hold until the lease of a recovered name restarts.
const RecoveredLeaseDelay = 5 * time.Minute

// EndEarlierWriters follows the first ring of an incarnation, which fences every epoch in the table.
func (t *Table) EndEarlierWriters() {
	recovery := t.recovery
	t.LastWriterEpoch = recovery.FirstWriterEpoch - 1
	for name, before := range t.Writers.All() {
		if before.isOpen() {
			t.applyEpochEnd(Identity{Name: name, Epoch: before.Epoch}, endByLapse)
		}
		ended := t.Writers.Get(name)
		switch {
		case before.IsRetired || before.State == wire.WriterAdopted:
		case !recovery.IsWriterTableExact():
			// Whatever the table says, a lost entry may have opened or adopted the name.
			ended.IsRecovered, ended.RecoveredLeaseMilliseconds = true, 0
		case before.isOpen() && !before.IsTool:
			ended.IsRecovered, ended.RecoveredLeaseMilliseconds = true, before.LeaseMilliseconds
		}
		ended.UnfencedEpoch, ended.ArePriorEpochsInactive = 0, true
		t.setWriter(name, ended)
	}
}

// getLease returns the time after which the name of current lapses without a renewal, or zero.
func (t *Table) getLease(current Entry) time.Duration {
	if current.isOpen() || current.RecoveredLeaseMilliseconds == 0 || t.recovery.IsHeld {
		return time.Duration(current.LeaseMilliseconds) * time.Millisecond
	}
	return RecoveredLeaseDelay + time.Duration(current.RecoveredLeaseMilliseconds)*time.Millisecond
}

// mayBeLastEpoch reports whether the operator accepts epoch as the last of its name, although the table only knows knownEpoch.
func (t *Table) mayBeLastEpoch(epoch, knownEpoch uint64) bool {
	recovery := t.recovery
	return recovery.AcceptsAnyEpoch && knownEpoch < epoch && epoch < recovery.FirstCertainEpoch
}

func newUncertainEpochRefusal(name string, epoch uint64) wire.CommandReply {
	return wire.NewFailure(wire.StatusFenced, "a recovery may have lost what followed epoch %d of writer name %q: see ringkv resume --any-epoch", epoch, name)
}
