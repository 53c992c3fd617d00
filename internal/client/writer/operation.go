package writer

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Kind selects what an Operation does.
type Kind uint8

const (
	// KindPut writes Value, owned by the writer.
	KindPut Kind = iota
	// KindDelete writes a tombstone with no owner.
	KindDelete
	// KindRelease writes Value with no owner.
	KindRelease
	// KindAcquire rewrites the newest record with the writer as its owner, under Mode.
	KindAcquire
	// KindResume is KindAcquire for a key that the writer's name owns already.
	KindResume
	// KindReleaseKeepingValue is KindRelease with the newest record's value.
	KindReleaseKeepingValue
	// KindCommit is set by Operation.SetMembers.
	KindCommit
	// KindProposal is the operation of a Proposal.
	KindProposal
)

// String returns the name of the operation in error messages.
func (k Kind) String() string {
	return [...]string{"put", "delete", "release", "acquire", "resume", "release", "commit", "update"}[k]
}

func (k Kind) rewritesNewest() bool {
	return k == KindAcquire || k == KindResume || k == KindReleaseKeepingValue
}
func (k Kind) clearsOwner() bool {
	return k == KindDelete || k == KindRelease || k == KindReleaseKeepingValue || k == KindProposal
}

// Effect is what a saved rewrite of a key's newest record changes about its ownership. Each includes the ones before.
type Effect uint8

const (
	// EffectNone rewrites a record of the writer itself.
	EffectNone Effect = iota
	// EffectNewEpoch rewrites a record of an earlier epoch of the name.
	EffectNewEpoch
	// EffectNewOwner takes the key from another name, such as an adopted one.
	EffectNewOwner
	// EffectEndsLoss takes a key that the name had lost, and so lets the name write it again.
	EffectEndsLoss
)

// Result is the outcome of an Operation.
type Result struct {
	// Err wraps ErrOutcomeUnknown unless the operation was not applied and never will be.
	Err error
	// Version is unique to the operation, even if a later one was saved in its stead.
	Version record.Version
	// WasLive reports whether the key had a value before the operation.
	WasLive bool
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

// Operation is one call on one key. The Writer owns its fields from Submit on.
type Operation struct {
	Key string
	// Value holds the stored bytes of a put or release. It is immutable.
	Value   []byte
	Timer   Timer
	Handler Handler
	Kind    Kind
	// Mode is AcquireExplicit or AcquireForce for KindAcquire, and otherwise ignored.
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

	// commit is set in an operation with members, and in each of them.
	commit *commit
	// buffer holds Value after CopyValue.
	buffer *valueBuffer
	// anchor is set if Value is an anchor, or starts with one of anchorLength bytes.
	anchor       *anchorState
	anchorLength uint32
	// isSuperseded marks an operation whose Value counts in Dispatcher.supersededBytes, or is freed if isValueFreed.
	isSuperseded, isValueFreed bool
	// mayHaveOwnRecord marks the tail of a batchPrefix, unless the last phase 1 has shown that its record was not saved.
	mayHaveOwnRecord bool
	// isSaved marks an operation that has left its queue and awaits Config.OnSaved.
	isSaved bool
	isDone  bool
	// isBlocked marks an operation that fails with ErrBlocked once it leads its queue.
	isBlocked bool
	// reservedBytes is this operation's share of Writer.pendingBytes.
	reservedBytes int32
	sequence      uint64
	// version is set while the operation is in a batch.
	version        record.Version
	submittedAt    time.Duration
	previous, next *Operation
}

// OperationOverheadBytes approximates the memory of a queued Operation and its Handler.
const OperationOverheadBytes = 256

// isCoalescible reports whether o leaves its own Condition met, so that a run of such operations succeeds or fails together.
func (o *Operation) isCoalescible() bool {
	return (o.Kind == KindPut && o.Condition != IfAbsent || o.Kind == KindDelete && o.Condition == 0) && o.commit == nil
}

// canReplace reports whether the record of o, which may be nil, can also stand for previous.
func (o *Operation) canReplace(previous *Operation) bool {
	return o != nil && o.isCoalescible() && previous.isCoalescible() && o.Condition == previous.Condition && o.isBlocked == previous.isBlocked
}

// isPureRead reports whether every record that o has sent repeats the value, the owner's name and the former owners of the key.
func (o *Operation) isPureRead() bool { return o.Kind == KindResume && o.Effect < EffectNewOwner }

// isExplicitAcquisition reports whether o is an acquisition whose result the application gets.
func (o *Operation) isExplicitAcquisition() bool { return o.Kind.acquires() && !o.IsInternal }

func (o *Operation) getMode() record.AcquireMode {
	if o.Kind == KindAcquire {
		return max(o.Mode, record.AcquireExplicit)
	}
	return record.AcquireImplicit
}
