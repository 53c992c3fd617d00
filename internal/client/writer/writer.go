package writer

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer/adoption"
	"github.com/helmsgate/ringkv/internal/client/writer/epoch"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/client/writer/listing"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/client/writer/pending"
	"github.com/helmsgate/ringkv/internal/client/writer/values"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Options configures one Writer. A zero limit selects its default.
type Options struct {
	// MaxPendingBytes bounds all memory of the operations that Reserve admits. The default is
	// defaultMaxPendingBytes, of which defaultMaxOperationBytes may be the operations with their keys and values.
	// Anchors use what the operations leave, up to a quarter of the latter.
	MaxPendingBytes int64
	// MaxAnchorBytes, unless zero, replaces that quarter.
	MaxAnchorBytes int64
	// SharedPendingBytes, if set, counts all pending memory of several writers.
	SharedPendingBytes *atomic.Int64
	// CallerBytes is the memory of the caller's own records of each incomplete operation, which counts as pending too.
	CallerBytes int64
	// MaxCachedKeys (1,048,576) bounds the idle keys whose generation is remembered.
	// A write to any other key runs phase 1 first.
	MaxCachedKeys int
	// SharesCachedKeys makes MaxCachedKeys also the limit for all writers of the Dispatcher that set it, together.
	// They also share the memory for anchors.
	SharesCachedKeys bool
	// CancelsAsyncWrites says that the caller cancels any operation without IsNeverCancelled, which so supersedes none.
	CancelsAsyncWrites bool
	// Epoch, if set, is one that the controller has issued, and OpenWriter asks for none.
	Epoch uint64
	// Adoptions came with Epoch.
	Adoptions record.Adoptions
	// Lease, unless zero, is how long the controller keeps the epoch without a renewal.
	Lease time.Duration
	// RefusesEphemeralKeys makes the writer treat ephemeral keys as if it had no Lease.
	RefusesEphemeralKeys bool
	// AddsNoFormerOwner keeps a name from losing the keys that the writer takes from it. Every process of that name must be fenced.
	AddsNoFormerOwner bool
	// DropsFormerOwners makes the records of the writer list no former owner, so that its tombstones are purged at once.
	DropsFormerOwners bool
	// GetImportedLineage, if set, is called on the loop for each record. Its result is added to that record's lineage.
	GetImportedLineage func(key string) record.Lineage
	// IsConditional makes OpenWriter fail with ErrFenced unless the name is at ExpectedEpoch.
	IsConditional bool
	ExpectedEpoch uint64
	// CheckedEpoch, unless nil, makes OpenWriter fail with a PreemptedError unless it is the name's epoch, or zero for a name without one.
	// Unlike ExpectedEpoch, it may be an adopted epoch, and the open of a tool outdates it.
	CheckedEpoch *uint64
	// RetryID and IsTool are sent in wire.OpenGuard. RetryID lets another process repeat a conditional open.
	RetryID uint64
	IsTool  bool
	// HasCrashed, if set, is called on the loop when the writer closes. True makes watchers see a lapse of its lease instead.
	HasCrashed func() bool
	// ShouldKeepLease, if set, is called before HasCrashed. True replaces the report of the close with a last renewal of the lease.
	ShouldKeepLease func() bool
}

func (o *Options) getEpochOptions() epoch.Options {
	return epoch.Options{
		Epoch: o.Epoch, ExpectedEpoch: o.ExpectedEpoch, RetryID: o.RetryID, CheckedEpoch: o.CheckedEpoch, Adoptions: o.Adoptions, Lease: o.Lease,
		IsConditional: o.IsConditional, IsTool: o.IsTool, RefusesEphemeralKeys: o.RefusesEphemeralKeys, HasCrashed: o.HasCrashed, ShouldKeepLease: o.ShouldKeepLease,
	}
}

const (
	// futureBytes is the memory of an incomplete operation beyond OperationOverheadBytes: the rest of its future, and that future's channel.
	futureBytes = 224
	// queueOverheadBytes is the memory of a key that has operations: its keyQueue, keyState and map entry.
	queueOverheadBytes = 768
	// defaultMaxPendingBytes admits a million small writes to distinct keys. Large values stop at defaultMaxOperationBytes.
	defaultMaxPendingBytes, defaultMaxOperationBytes = 1280 << 20, 320 << 20
)

func computeQueueBytes(key string) int64 { return int64(queueOverheadBytes + len(key)) }

func (w *Writer) getFutureBytes() int64 { return futureBytes + w.options.CallerBytes }

// Writer writes under one name and epoch.
type Writer struct {
	// Epoch stops all operations once the writer is fenced or closed.
	*epoch.Epoch
	*listing.Lister
	adoptions *adoption.Table
	// flowGroup gives the writer's keys one turn among the keys that wait for a window.
	flowGroup  flow.Group
	dispatcher *Dispatcher
	identity   record.Writer
	options    Options
	keys       keyCache
	blocked    blockedKeys
	anchors    *values.AnchorCache

	activeQueues intrusive.List[keyQueue]
	memory       *pending.Memory
	// incomplete counts the operations without IsInternal.
	incomplete pending.Counter
	// lastSequence numbers operations, rounds and batches.
	lastSequence uint64
}

func newWriter(dispatcher *Dispatcher, opened *epoch.Epoch, adoptions record.Adoptions, options Options) *Writer {
	maxTotalBytes := cmp.Or(options.MaxPendingBytes, defaultMaxPendingBytes)
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, defaultMaxOperationBytes)
	options.MaxCachedKeys = cmp.Or(options.MaxCachedKeys, 1<<20)
	writer := &Writer{Epoch: opened, adoptions: adoption.NewTable(opened, adoptions), dispatcher: dispatcher, identity: opened.GetIdentity(), options: options}
	listConfig := listing.Config{Loop: dispatcher.loop, Session: dispatcher.session, Requests: dispatcher.requests, Backoff: &dispatcher.listBackoff}
	writer.Lister = listing.NewLister(listConfig, opened, writer.adoptions, options.MaxPendingBytes)
	writer.memory = pending.NewMemory(options.MaxPendingBytes, maxTotalBytes, options.SharedPendingBytes)
	if writer.anchors = &dispatcher.sharedAnchors; !options.SharesCachedKeys {
		writer.anchors = new(values.AnchorCache)
	}
	return writer
}

// Reserve counts operation against MaxPendingBytes until it completes, or returns
// ErrOverloaded. It may be called from any goroutine, and Submit must follow.
func (w *Writer) Reserve(operation *Operation) error {
	byteCount := int64(OperationOverheadBytes + len(operation.Key) + operation.countValueBytes() + operation.commit.countBytes())
	err := w.memory.ReserveBytes(byteCount, w.getFutureBytes()+operation.estimateQueueBytes())
	if err == nil {
		operation.reservedBytes = int32(byteCount)
	}
	return err
}

// estimateQueueBytes returns what the keys of o count for from Reserve until Submit, which finds out whether they need queues.
func (o *Operation) estimateQueueBytes() (total int64) {
	if o.commit == nil {
		return computeQueueBytes(o.Key)
	}
	for index := range o.commit.members {
		total += computeQueueBytes(o.commit.members[index].Key)
	}
	return total
}

// AddPendingBytes counts byteCount, which may be negative, against MaxPendingBytes for memory
// that outlives an operation. It may be called from any goroutine.
func (w *Writer) AddPendingBytes(byteCount int64) { w.memory.AddOperationBytes(byteCount) }

// StartFlush calls done, under the rules for a Handler, once every operation submitted so far is complete.
func (w *Writer) StartFlush(done func()) *Flush { return w.incomplete.StartFlush(w.lastSequence, done) }

// Submit queues operation behind the earlier ones for its key. It is retried until
// it is saved, is cancelled, or can no longer be saved.
func (w *Writer) Submit(operation *Operation) {
	operation.sequence, operation.submittedAt = w.newSequence(), w.dispatcher.loop.Now()
	if !operation.IsInternal {
		w.incomplete.AddOperation()
	}
	if operation.reservedBytes > 0 {
		w.memory.AddOverheadBytes(-operation.estimateQueueBytes())
	} else {
		w.memory.AddOverheadBytes(w.getFutureBytes())
	}
	if operation.commit != nil {
		w.submitCommit(operation.commit)
	} else if queue := w.enqueueOperation(operation); queue != nil {
		queue.Advance()
	}
}

// enqueueOperation returns the queue of the key of operation if it had none. The caller must advance it.
func (w *Writer) enqueueOperation(operation *Operation) *keyQueue {
	if operation.confirmed != nil {
		w.blocked.unblockKey(operation.Key, operation.confirmed.sequence)
	}
	operation.isBlocked = !operation.Kind.Acquires() && w.IsBlocked(operation.Key)
	key := w.keys.getOrAddKey(operation.Key)
	if key.queue != nil {
		key.queue.appendOperation(operation)
		if operation.preventsParking = operation.previous != nil && !operation.canReplace(operation.previous); operation.preventsParking {
			// A parked client makes one round trip in a tick, so the queue would grow with every further operation of that tick.
			w.dispatcher.session.GetTickSchedule().AddWaiter()
		}
		if key.queue.supersedePrevious(operation); key.queue.head == operation {
			// A handler has submitted it before the empty queue was freed. It may need a phase 1 that its predecessor has spared.
			key.queue.startNextBatch(true)
		} else if key.queue.isExtensible() {
			key.queue.scheduleAttempt()
		}
		return nil
	}
	queue := w.dispatcher.freeQueues.TakeObject()
	w.memory.AddOverheadBytes(computeQueueBytes(key.name))
	queue.writer, queue.key, queue.waiter = w, key, flow.NewWaiter(queue)
	key.setQueue(queue)
	w.activeQueues.PushBack(&queue.activeLink, queue)
	queue.appendOperation(operation)
	queue.startNextBatch(true)
	return queue
}

// CanWithdraw reports whether operation is incomplete, and Cancel would fail it definitely.
func (w *Writer) CanWithdraw(operation *Operation) bool {
	if operation.commit != nil {
		return operation.sequence != 0 && !operation.isDone && !operation.isSaved && !operation.commit.isUncertain()
	}
	return operation.sequence != 0 && !operation.isDone && !operation.isSaved && w.keys.findQueue(operation.Key).canWithdraw(operation)
}

// Cancel completes a submitted operation now, unless it is complete. If the operation
// can be withdrawn, it is never applied and its error is cause; otherwise its error
// is ErrOutcomeUnknown.
func (w *Writer) Cancel(operation *Operation, cause error) {
	if operation.isSaved {
		w.completeOperation(operation, Result{Err: outcome.NewUnknownError(cause)})
	} else if operation.sequence != 0 && !operation.isDone && operation.commit != nil {
		operation.commit.fail(w, cause)
	} else if operation.sequence != 0 && !operation.isDone {
		w.keys.findQueue(operation.Key).cancelOperation(operation, cause)
	}
}

// Close fails the incomplete operations and all later ones. The name keeps its keys.
func (w *Writer) Close() {
	d := w.dispatcher
	index := slices.Index(d.writers, w)
	if index < 0 {
		return
	}
	d.writers = slices.Delete(d.writers, index, index+1)
	if !w.options.SharesCachedKeys {
		w.anchors.ClearAnchors()
	}
	w.Epoch.Close(w.failOperations)
}

// failOperations fails all operations of a writer that is stopped, and not merely fenced.
func (w *Writer) failOperations() {
	for w.activeQueues.GetLength() > 0 {
		w.activeQueues.GetFirst().Advance()
	}
}

func (w *Writer) newSequence() uint64 {
	w.lastSequence++
	return w.lastSequence
}

// releaseBytes returns up to byteCount of the bytes that operation reserved.
func (w *Writer) releaseBytes(operation *Operation, byteCount int32) {
	byteCount = min(byteCount, operation.reservedBytes)
	operation.reservedBytes -= byteCount
	w.AddPendingBytes(-int64(byteCount))
}

// completeOperation reports result, unless operation was cancelled earlier.
func (w *Writer) completeOperation(operation *Operation, result Result) {
	if operation.isDone {
		return
	}
	operation.isDone = true
	if !operation.IsInternal {
		w.incomplete.RemoveOperation()
	}
	w.memory.AddOverheadBytes(-w.getFutureBytes())
	invariant.Check(result.Err != nil || !result.Version.IsZero(), "the %v of key %q is saved without a version", operation.Kind, operation.Key)
	if result.Err == nil {
		w.dispatcher.stats.SavedWrites++
		w.dispatcher.stats.SaveLatency.Add(w.dispatcher.loop.Now() - operation.submittedAt)
	} else if operation.Kind != KindProposal {
		w.dispatcher.CountFailure(result.Err)
	}
	for member := range operation.ListMembers {
		if member.isExplicitAcquisition() {
			w.updateBlock(member, result.Err)
		}
	}
	if operation.IsProvisional && result.Err == nil {
		result.NeedsConfirmation = result.Acquired.HasFormerOwner(w.identity.Name) || w.IsBlocked(operation.Key)
	}
	operation.Handler.HandleResult(result)
	if !operation.IsInternal {
		w.incomplete.AdvanceFlushes(operation.sequence)
	}
}
