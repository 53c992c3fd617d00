package ringkv

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Limits of one Commit or AcquireGroup. The byte limit covers the keys and values together.
const (
	MaxBatchKeys  = record.MaxCommitKeys
	MaxBatchBytes = record.MaxCommitBytes
)

// ErrMixedTags is the ErrInvalid of a Commit or an AcquireGroup whose keys do not all have the same {tag}.
var ErrMixedTags = fmt.Errorf("%w: the keys do not share one {tag}", ErrInvalid)

// Batch collects writes to keys with one {tag}, for [Writer.Commit]. It copies their values, and
// keeps only the last write to each key. The zero Batch is empty. It is not safe for concurrent use.
// Every [IfExists] and [IfAbsent] tests its key as it is before the commit, and one that is not met fails the whole commit.
type Batch struct {
	operations []writer.Operation
	indexes    map[string]int
	values     []byte
	mail       inbox.Mail
}

// Put adds a [Writer.Put].
func (b *Batch) Put(key string, value []byte, options ...PutOption) {
	b.addOperation(newOperation(writer.KindPut, key, value, options))
}

// Delete adds a [Writer.Delete].
func (b *Batch) Delete(key string, options ...PutOption) {
	b.addOperation(newOperation(writer.KindDelete, key, nil, options))
}

// Release adds a [Writer.Release]. A nil finalValue keeps the value and the deadline that the key has after the batch's earlier writes.
func (b *Batch) Release(key string, finalValue []byte, options ...PutOption) {
	release := newRelease(key, finalValue, options)
	index, isWritten := b.indexes[key]
	if !isWritten {
		b.addOperation(release)
		return
	}
	earlier := &b.operations[index]
	earlier.Condition |= release.Condition
	release.Timer.IsEphemeral = release.Timer.IsEphemeral || earlier.Timer.IsEphemeral
	switch {
	case finalValue != nil:
		b.addOperation(release)
	case earlier.Kind != writer.KindDelete:
		release.Timer.TTL = cmp.Or(release.Timer.TTL, earlier.Timer.TTL)
		if earlier.Timer = release.Timer; earlier.Kind == writer.KindPut {
			earlier.Kind = writer.KindRelease
		}
	}
}

// Len returns the number of keys in the batch, of which each Ack and each Send is one.
func (b *Batch) Len() int { return len(b.operations) + b.mail.GetCount() }

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() {
	clear(b.indexes)
	b.operations, b.values, b.mail = b.operations[:0], b.values[:0], inbox.Mail{}
}

func (b *Batch) addOperation(operation writer.Operation) {
	start := len(b.values)
	b.values = append(b.values, operation.Value...)
	operation.Value = b.values[start:]
	if index, isWritten := b.indexes[operation.Key]; isWritten {
		operation.Condition |= b.operations[index].Condition
		b.operations[index] = operation
		return
	}
	if b.indexes == nil {
		b.indexes = map[string]int{}
	}
	b.indexes[operation.Key], b.operations = len(b.operations), append(b.operations, operation)
}

// Commit applies all writes of batch or none, also if it fails with ErrOutcomeUnknown. Each key follows the
// ownership rules of its write. One [View.AppendItems], [Client.GetMany] or completed pass over [View.Changes] never
// shows part of a commit. The batch is unchanged, and may be reused once Commit returns.
func (w *Writer) Commit(ctx context.Context, batch *Batch) error {
	if batch.mail.GetCount() > 0 {
		var cause error
		if ctx.Err() != nil {
			cause = writer.InterruptedError{Cause: ctx.Err()}
		}
		return w.submitMail(batch, false, cause).waitOrCancel(ctx).Err
	}
	_, result := w.writeGroup(ctx, slices.Clone(batch.operations))
	return result.Err
}

// CommitAsync starts a Commit and never blocks. It copies batch, and retries as PutAsync does.
// Commits are never coalesced. [Future.Wait] returns the version of the batch's first key.
func (w *Writer) CommitAsync(batch *Batch) *Future {
	if batch.mail.GetCount() > 0 {
		return w.submitMail(batch, true, nil)
	}
	return w.submitGroup(slices.Clone(batch.operations), true)
}

// AcquireGroup is Acquire for all keys or none, which must have one {tag}. The
// items are in the order of keys, and hold no part of a commit without the rest.
func (w *Writer) AcquireGroup(ctx context.Context, keys []string, options ...AcquireOption) ([]Item, error) {
	future, result := w.writeGroup(ctx, w.newGroupAcquisition(keys, w.addTimeoutOption(ctx, options)))
	if result.Err != nil {
		return nil, result.Err
	}
	return future.WaitItems(ctx, keys...)
}

// AcquireGroupAsync starts an AcquireGroup and never blocks. [Future.WaitItems] returns the items.
func (w *Writer) AcquireGroupAsync(keys []string, options ...AcquireOption) *Future {
	return w.submitGroup(w.newGroupAcquisition(keys, options), true)
}

func (w *Writer) newGroupAcquisition(keys []string, options []AcquireOption) []writer.Operation {
	var batch Batch
	for _, key := range keys {
		batch.addOperation(w.newAcquisition(key, options))
	}
	return batch.operations
}

// writeGroup runs members as a blocking call.
func (w *Writer) writeGroup(ctx context.Context, members []writer.Operation) (*Future, writer.Result) {
	if ctx.Err() != nil {
		return nil, writer.Result{Err: fmt.Errorf("commit %d keys: %w", len(members), writer.InterruptedError{Cause: ctx.Err()})}
	}
	future := w.submitGroup(members, false)
	return future, future.waitOrCancel(ctx)
}

// submitGroup is submit for a commit. One key needs none.
func (w *Writer) submitGroup(members []writer.Operation, isAsync bool) *Future {
	if len(members) == 1 {
		members[0].IsAsync = isAsync
		return w.submit(members[0])
	}
	future := w.newCommitFuture(isAsync)
	if len(members) == 0 {
		future.complete(writer.Result{})
		return future
	}
	err := w.prepareMembers(future, members)
	if err == nil {
		err = w.enqueueFuture(future)
	}
	if err != nil {
		clear(members)
		future.complete(writer.Result{Err: err})
	}
	w.trackWrite(future, isAsync)
	return future
}

func (w *Writer) newCommitFuture(isAsync bool) *Future {
	future := &Future{operation: writer.Operation{Kind: writer.KindCommit, IsAsync: isAsync}, writer: w}
	future.operation.Handler = (*futureHandler)(future)
	return future
}

// prepareMembers is prepareOperation for a commit.
func (w *Writer) prepareMembers(future *Future, members []writer.Operation) error {
	future.operation.Key = members[0].Key
	err := checkTags(members)
	if err == nil {
		err = future.operation.SetMembers(members)
	}
	for index := 0; index < len(members) && err == nil; index++ {
		err = w.prepareOperation(&members[index])
	}
	return err
}

func checkTags(members []writer.Operation) error {
	tag := ring.GetTag(members[0].Key)
	for _, member := range members[1:] {
		if tag == "" || ring.GetTag(member.Key) != tag {
			return fmt.Errorf("%w, with %.64q", ErrMixedTags, member.Key)
		}
	}
	return nil
}

// findResult returns the result for key of a saved write or commit, or false.
func (f *Future) findResult(key string) (writer.Result, bool) {
	if !f.isDone.Load() || f.result.Err != nil {
		return writer.Result{}, false
	}
	if f.operation.Kind != writer.KindCommit {
		return f.result, key == f.operation.Key
	}
	return f.operation.FindMemberResult(key)
}

// WasKeyFound is WasFound for one key of a commit.
func (f *Future) WasKeyFound(key string) bool {
	result, isWritten := f.findResult(key)
	return isWritten && result.WasLive
}

// WaitItems is WaitItem for keys of a future of [Writer.AcquireGroupAsync] or [Writer.CommitAsync].
func (f *Future) WaitItems(ctx context.Context, keys ...string) ([]Item, error) {
	if _, err := f.Wait(ctx); err != nil {
		return nil, err
	}
	items := make([]Item, len(keys))
	for index, key := range keys {
		result, isWritten := f.findResult(key)
		if !isWritten {
			return nil, fmt.Errorf("key %.64q is not part of the %v", key, f.operation.Kind)
		}
		items[index] = Item{Key: key, Version: Version(result.Version)}
		if result.Acquired != nil {
			var err error
			if items[index], err = newAcquiredItem(result); err != nil {
				return nil, err
			}
		}
	}
	return items, nil
}
