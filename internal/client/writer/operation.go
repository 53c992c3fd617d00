package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/client/writer/values"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Result is the outcome of an Operation.
type Result struct {
	// Err wraps ErrOutcomeUnknown unless the operation was not applied and never will be.
	Err error
	// Version is unique to the operation, even if a later one was saved in its stead.
	Version record.Version
	// WasLive reports whether the key had a value before the operation.
	WasLive bool
	// NeedsConfirmation says that the key of a provisional resumption is lost or blocked.
	NeedsConfirmation bool
	// Acquired is the record that an acquisition or KindReleaseKeepingValue saved.
	Acquired *record.Record
}

// Handler receives the Result of an Operation, once, on the loop. It may be called
// from within Submit, Cancel or Close, and must not call the Writer before it returns.
type Handler interface {
	HandleResult(result Result)
}

// HandlerFunc adapts a function to Handler.
type HandlerFunc func(result Result)

// HandleResult implements Handler.
func (f HandlerFunc) HandleResult(result Result) { f(result) }

// Timer says when the value of a put or release is deleted. The zero Timer means never, or for KindReleaseKeepingValue no change.
type Timer struct {
	TTL         time.Duration
	IsEphemeral bool
	// KeptExpiry, in place of a TTL, is the Expiry of the record that a put with IfExists replaces. Its deadline then stays.
	KeptExpiry *record.Expiry
}

// drawExpiry returns the Expiry for a new value with t.
func (t Timer) drawExpiry(loop eventloop.Loop) record.Expiry {
	if t.KeptExpiry != nil {
		return *t.KeptExpiry
	}
	if t.TTL == 0 {
		return record.Expiry{}
	}
	return record.Expiry{ID: loop.Random().Uint64() | 1, TTL: t.TTL}
}

// Operation is one call on one key. The Writer owns its fields from Submit on.
type Operation struct {
	Key string
	// Value holds the stored bytes of a put or release. It is immutable.
	Value   []byte
	Timer   Timer
	Handler Handler
	// ForceLimits may be nil.
	ForceLimits *ForceLimits
	Kind        Kind
	// Mode is AcquireExplicit or AcquireForce for KindAcquire, and for a KindDelete that takes its key without writing the value again.
	Mode         record.AcquireMode
	Condition    Condition
	IsCompressed bool
	// IsInherited expects a record of an adopted name, which saves the round trip in which a node refuses it.
	IsInherited bool
	// Effect is the largest of the records that an acquisition has formed. It is final once the operation is complete.
	Effect Effect
	// IsAsync lets a put or delete supersede the unsent one before it, whose value then no longer counts as pending.
	IsAsync bool
	// IsNeverCancelled is the exception to Options.CancelsAsyncWrites.
	IsNeverCancelled bool
	// IsInternal marks a write that the application has not made, for which no Flush waits.
	IsInternal bool
	// IsProvisional marks a KindResume whose result the application may never get. A lost or blocked key stays so until its NewConfirmation is submitted.
	IsProvisional bool

	// isSuperseded marks an operation whose Value counts in Dispatcher.supersededBytes, or is freed if isValueFreed.
	isSuperseded, isValueFreed bool
	// mayHaveOwnRecord marks the tail of a batchPrefix, unless the last phase 1 has shown that its record was not saved.
	mayHaveOwnRecord bool
	// isSaved marks an operation that has left its queue and awaits Config.OnSaved.
	isSaved bool
	isDone  bool
	// isBlocked marks an operation that fails with ErrBlocked once it leads its queue.
	isBlocked bool
	// preventsParking marks an operation that was queued behind one that it cannot replace. It is a waiter of the eventloop.TickSchedule.
	preventsParking bool
	// reservedBytes is this operation's share of Writer.memory.
	reservedBytes int32
	sequence      uint64
	// commit is set in an operation with members, and in each of them.
	commit *commit
	// confirmed is set in a result of NewConfirmation.
	confirmed *provisionalRead
	// buffer holds Value after CopyValue.
	buffer *values.Buffer
	anchor values.AnchorReference
	// version is set while the operation is in a batch.
	version        record.Version
	submittedAt    time.Duration
	previous, next *Operation
}

// OperationOverheadBytes approximates the memory of a queued Operation and its Handler.
const OperationOverheadBytes = 256

// isCoalescible reports whether o leaves its own Condition met, so that a run of such operations succeeds or fails together.
func (o *Operation) isCoalescible() bool {
	return (o.Kind == KindPut && o.Condition != IfAbsent || o.Kind == KindDelete && o.Condition == 0 && o.Mode == record.AcquireImplicit) && o.commit == nil
}

// canReplace reports whether the record of o, which may be nil, can also stand for previous.
func (o *Operation) canReplace(previous *Operation) bool {
	return o != nil && o.isCoalescible() && previous.isCoalescible() && o.Condition == previous.Condition && o.isBlocked == previous.isBlocked
}

// isPureRead reports whether every record that o has sent repeats the value, the owner's name and the former owners of the key.
func (o *Operation) isPureRead() bool {
	return o.Kind == KindResume && o.Effect < ownership.EffectNewOwner
}

// isExplicitAcquisition reports whether o is an acquisition whose result the application gets.
func (o *Operation) isExplicitAcquisition() bool {
	return o.Kind.Acquires() && !o.IsInternal && !o.IsProvisional && o.confirmed == nil
}

func (o *Operation) getMode() record.AcquireMode {
	switch o.Kind {
	case KindAcquire:
		return max(o.Mode, record.AcquireExplicit)
	case KindDelete:
		return o.Mode
	}
	return record.AcquireImplicit
}
