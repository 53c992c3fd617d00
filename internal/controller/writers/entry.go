package writers

import (
	"cmp"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Identity is the stored form of a record.Writer.
type Identity struct {
	Name  string `json:"Name"`
	Epoch uint64 `json:"Epoch"`
}

// Entry describes the last epoch of a name.
type Entry struct {
	Epoch     uint64           `json:"Epoch"`
	IsRetired bool             `json:"IsRetired"`
	State     wire.WriterState `json:"State,omitempty"`
	// LeaseMilliseconds is zero unless the epoch is open and has a lease.
	LeaseMilliseconds int64 `json:"Lease,omitempty"`
	// UnfencedEpoch, unless zero, is the lowest epoch that has ended and that some range may still accept.
	UnfencedEpoch uint64 `json:"Unfenced,omitempty"`
	// AdoptionFence exceeds Epoch+1, so that the nodes' tables tell an adopted name from a closed one.
	AdoptionFence uint64 `json:"AdoptionFence,omitempty"`
	// AdopterEpoch identifies the winner of the adoption, also once adoptionSweep has removed that.
	AdopterEpoch uint64 `json:"Adopter,omitempty"`
	// RetryID is copied from the last conditional open. ResumableEpoch is the last epoch before a run of opens by tools.
	RetryID        uint64 `json:"RetryID,omitempty"`
	ResumableEpoch uint64 `json:"Resumable,omitempty"`
	// IsTool marks an open epoch of a tool, and IsUnconfirmed one whose OpenWriter may still fail. WasAbandoned is the result of isAbandoned when the epoch was opened.
	IsTool        bool `json:"Tool,omitempty"`
	IsUnconfirmed bool `json:"Unconfirmed,omitempty"`
	WasAbandoned  bool `json:"Abandoned,omitempty"`
	// IsRenewed means that the writer renews the epoch even without a lease, so that its silence shows a crash.
	IsRenewed bool `json:"Renewed,omitempty"`
	// WasOpen, only under format version 4, means that this epoch and its predecessor satisfy isPersistent. A withdrawal then leaves the epoch open.
	WasOpen bool `json:"WasOpen,omitempty"`
	// ArePriorEpochsInactive means that each ended epoch of the name has stopped by itself, or is fenced in every range. It needs format version 4.
	ArePriorEpochsInactive bool `json:"Stopped,omitempty"`
	// IsRecovered marks a name that a recovery has ended, also through provisional epochs. RecoveredLeaseMilliseconds is zero if it must never lapse.
	IsRecovered                bool  `json:"Recovered,omitempty"`
	RecoveredLeaseMilliseconds int64 `json:"RecoveredLease,omitempty"`
	// ChangeNumber is the key of the name's event in writerIndex.changes.
	ChangeNumber uint64 `json:"-"`
}

// getReportedState returns the state that watches report.
func (e Entry) getReportedState() wire.WriterState {
	switch {
	case e.IsRetired:
		return wire.WriterClosed
	case e.IsRecovered && !e.isOpen():
		return wire.WriterRecovered
	default:
		return e.State
	}
}

// isPersistent reports whether the epoch is an application's, and stays open until it is closed.
func (e Entry) isPersistent() bool { return e.isOpen() && e.LeaseMilliseconds == 0 && !e.IsTool }

// isProvisional reports whether no application has used the open epoch. The name then returns to its earlier state when the epoch ends.
//
// For example, a closed name is opened with a lease, and the client is cut off before it has the reply. The lease
// lapses, but the open was never confirmed, so the name is closed again, and no takeover loop adopts it.
func (e Entry) isProvisional() bool { return e.IsTool || e.IsUnconfirmed }

// isAbandoned reports whether the last application that used the name had a lease, and has not closed it.
func (e Entry) isAbandoned() bool {
	if e.isProvisional() {
		return e.WasAbandoned
	}
	return e.State == wire.WriterLeaseLapsed || e.LeaseMilliseconds > 0
}

func (e Entry) isOpen() bool { return e.State == wire.WriterAlive && !e.IsRetired }

// getFence returns the lowest epoch that nodes may still accept, or zero if the controller has nothing to fence.
func (e Entry) getFence() uint64 {
	switch {
	case e.State != wire.WriterAlive:
		return e.getEndFence()
	case e.UnfencedEpoch != 0:
		return e.Epoch
	default:
		return 0
	}
}

// getEndFence returns the fence that the nodes get when the epoch ends.
func (e Entry) getEndFence() uint64 { return max(e.Epoch+1, e.AdoptionFence) }

// HasEnded reports whether the table proves that writer's epoch is over.
func (t *Table) HasEnded(writer Identity) bool {
	if writer.Epoch < t.recovery.FirstWriterEpoch {
		return true
	}
	current, exists := t.Writers.Find(writer.Name)
	if !exists {
		// Only names that have ended are evicted.
		return t.formatVersion >= wire.FormatVersion3 && writer.Epoch <= t.LastWriterEpoch && !t.mayLackEntry(writer.Epoch)
	}
	return current.Epoch > writer.Epoch || current.Epoch == writer.Epoch && !current.isOpen()
}

// isFullyFenced reports whether writer has ended, and no range can save its writes.
func (t *Table) isFullyFenced(writer Identity) bool {
	unfencedEpoch := t.Writers.Get(writer.Name).UnfencedEpoch
	return t.HasEnded(writer) && (unfencedEpoch == 0 || writer.Epoch < unfencedEpoch)
}

// mayLackEntry reports whether epoch has outlived a recovery by release 0.4, which may have lost its entry and did not end it.
func (t *Table) mayLackEntry(epoch uint64) bool {
	// A skip follows every such recovery, and raises the number without one.
	return ring.GetRecoveryNumber(epoch) < ring.GetRecoveryNumber(cmp.Or(t.Skips.FirstEpoch, t.LastWriterEpoch)) && epoch >= t.recovery.FirstWriterEpoch
}

// EpochEnd says why an epoch ends.
type EpochEnd uint8

const (
	endByLapse EpochEnd = iota
	endByClose
	endByFailedOpen
	// endByStop is a close by the writer itself. A replica of format version 3 applies it as endByClose.
	endByStop
)

// applyEpochEnd ends writer, unless the name has moved on. An epoch that no application has used leaves a name closed or lapsed as it was.
func (t *Table) applyEpochEnd(writer Identity, cause EpochEnd) {
	current := t.Writers.Get(writer.Name)
	if current.Epoch == 0 || current.Epoch != writer.Epoch {
		return
	}
	if !current.isOpen() {
		if cause == endByLapse && current.RecoveredLeaseMilliseconds > 0 {
			current.IsRecovered, current.RecoveredLeaseMilliseconds = false, 0
			t.setWriter(writer.Name, current)
		}
		return
	}
	isLapsed := current.LeaseMilliseconds > 0 && cause == endByLapse
	// A writer that closes itself had been returned by OpenWriter.
	if current.IsTool || current.IsUnconfirmed && cause != endByStop || cause == endByFailedOpen {
		isLapsed = current.WasAbandoned
	} else {
		current.IsRecovered, current.RecoveredLeaseMilliseconds = false, 0
	}
	current.IsTool, current.IsUnconfirmed, current.WasAbandoned, current.IsRenewed = false, false, false, false
	if current.State = wire.WriterClosed; isLapsed {
		current.State = wire.WriterLeaseLapsed
	}
	if cause != endByFailedOpen {
		// The open of a writer that has stopped by itself had succeeded, and so had fenced the earlier epochs.
		current.ArePriorEpochsInactive = cause == endByStop && t.formatVersion >= wire.FormatVersion4
	}
	current.LeaseMilliseconds, current.UnfencedEpoch = 0, cmp.Or(current.UnfencedEpoch, current.Epoch)
	t.setWriter(writer.Name, current)
}

// applyConfirmedOpen makes writer its name's last application, unless its epoch has ended.
func (t *Table) applyConfirmedOpen(writer Identity) {
	if current := t.Writers.Get(writer.Name); current.Epoch == writer.Epoch && current.IsUnconfirmed {
		current.IsUnconfirmed = false
		t.setWriter(writer.Name, current)
	}
}

// applyConfirmedFence records that a quorum of every range refuses the epochs below fence.Epoch.
func (t *Table) applyConfirmedFence(fence Identity) {
	current := t.Writers.Get(fence.Name)
	if current.UnfencedEpoch == 0 {
		return
	}
	if current.UnfencedEpoch = max(current.UnfencedEpoch, fence.Epoch); current.UnfencedEpoch >= current.getFence() {
		current.UnfencedEpoch, current.ArePriorEpochsInactive = 0, t.formatVersion >= wire.FormatVersion4
	}
	t.setWriter(fence.Name, current)
}

// applyLeaseRestoration replays an entry of release 0.4, which enters an epoch that its recovery has lost.
func (t *Table) applyLeaseRestoration(lost *LeaseRestoration) {
	restored := Entry{Epoch: lost.Writer.Epoch, LeaseMilliseconds: lost.LeaseMilliseconds}
	if !t.HasEnded(lost.Writer) && t.reserveWriterEntry(lost.Writer.Name, restored) {
		t.setWriter(lost.Writer.Name, restored)
	}
}

func (e Entry) describeStatus(name string) wire.WriterStatus {
	return wire.WriterStatus{
		Name: name, Epoch: e.Epoch, IsRetired: e.IsRetired, NeedsClose: e.isOpen() && e.LeaseMilliseconds == 0,
		IsClosed: !e.isOpen(), IsLeased: e.isOpen() && e.LeaseMilliseconds > 0 && !e.IsTool,
	}
}

func (t *Table) listWriters() (writers []wire.WriterStatus) {
	for name, current := range t.Writers.All() {
		writers = append(writers, current.describeStatus(name))
	}
	return writers
}
