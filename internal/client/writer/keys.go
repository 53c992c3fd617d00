package writer

import (
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// keyState is what a Writer remembers of one key.
type keyState struct {
	link intrusive.Link[keyState]
	name string
	// version has the generation that phase 1 granted and the last counter used.
	// It is zero if phase 1 must run.
	version record.Version
	// queue is set while the key has operations.
	queue *keyQueue
	// expiryID is that of the newest known record, or zero.
	expiryID uint64
	// formerOwners is that of the records under the generation of version, or nil if it is empty.
	formerOwners *record.FormerOwners
	// Before updateOnlyUntil the writer's saved value cannot expire, so an absent key was taken by another name, and is not
	// created. It is forever after a refusal for a loss, which keeps a tick loop that ignores errors refused past the retention.
	updateOnlyUntil time.Duration
	slot            ring.Slot
	// isLive reports whether the newest known record has a value.
	isLive bool
	// isTransactional is the flag of that record, and isEphemeral that of the last one that the writer saved.
	isTransactional, isEphemeral bool
	// isRefused follows a refusal that has cost a promise, and so may have preempted another writer. Phase 1
	// then runs only after a read has allowed it. See journal/bugs/writer/refused-calls-preempt-writers.md.
	isRefused bool
}

func (k *keyState) setFormerOwners(names record.FormerOwners) {
	if k.formerOwners = nil; !names.IsEmpty() {
		k.formerOwners = new(names)
	}
}

// getLineage returns the Lineage of the key's next record, without an Author.
func (k *keyState) getLineage() (lineage record.Lineage) {
	if k.formerOwners != nil {
		lineage.FormerOwners = *k.formerOwners
	}
	return lineage
}

// applySaved follows the save of a record for operation, and reports whether the writer keeps the key.
func (w *Writer) applySaved(key *keyState, saved *record.Record, operation *Operation) (keepsKey bool) {
	invariant.Check((saved.Owner == w.identity) != operation.Kind.clearsOwner() || w.identity.IsFollower(), "the %v of key %q saved the owner %v", operation.Kind, key.name, saved.Owner)
	invariant.Check(!saved.IsEphemeral || saved.Owner == w.identity && w.HasLease(), "ephemeral key %q was saved without a leased owner", key.name)
	key.isLive, key.isEphemeral, key.expiryID = !saved.Deleted, saved.IsEphemeral, saved.GetExpiryID()
	key.updateOnlyUntil = computeUpdateOnlyUntil(&saved.Header, operation)
	w.unblockKey(operation)
	return !operation.Kind.clearsOwner()
}

func (w *Writer) addKey(name string) *keyState {
	// The copy keeps the cache from holding a larger string that contains the key.
	key := &keyState{name: strings.Clone(name), slot: ring.HashKey(name)}
	w.keys[key.name] = key
	return key
}

func (w *Writer) removeKey(key *keyState) {
	invariant.Check(key.queue == nil, "key %q is removed while it has operations", key.name)
	key.link.Unlink()
	delete(w.keys, key.name)
}

// releaseQueue makes the key of an empty queue idle.
func (w *Writer) releaseQueue(queue *keyQueue) {
	key := queue.key
	invariant.Check(queue.head == nil && queue.uncertainCount == 0, "the queue of key %q is released with an open operation", key.name)
	key.queue = nil
	queue.activeLink.Unlink()
	w.dispatcher.freeQueues.ReturnObject(queue, maxFreeQueues)
	w.addOverheadBytes(-computeQueueBytes(key.name))
	if key.version.IsZero() && !key.isRefused && key.updateOnlyUntil == 0 {
		w.removeKey(key)
		return
	}
	w.idleKeys.PushBack(&key.link, key)
	if w.idleKeys.GetLength() > w.options.MaxCachedKeys {
		w.removeKey(w.idleKeys.GetFirst())
	}
	if w.options.SharesCachedKeys {
		w.dispatcher.limitSharedKeys(w.options.MaxCachedKeys)
	}
}

// limitSharedKeys follows a key that has become idle. It evicts the keys beyond maxKeyCount of all writers with
// SharesCachedKeys, from those that have more than an equal share. It counts them only once in len(d.writers) calls.
func (d *Dispatcher) limitSharedKeys(maxKeyCount int) {
	if d.idledKeyCount++; d.idledKeyCount < len(d.writers) {
		return
	}
	d.idledKeyCount = 0
	keyCount, writerCount := 0, 0
	for _, w := range d.writers {
		if w.options.SharesCachedKeys {
			keyCount, writerCount = keyCount+w.idleKeys.GetLength(), writerCount+1
		}
	}
	for _, w := range d.writers {
		for ; keyCount > maxKeyCount && w.options.SharesCachedKeys && w.idleKeys.GetLength() > maxKeyCount/writerCount; keyCount-- {
			w.removeKey(w.idleKeys.GetFirst())
		}
	}
}
