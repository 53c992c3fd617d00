package writer

import (
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// keyState is what a Writer remembers of one key. Only this file writes the fields.
type keyState struct {
	link intrusive.Link[keyState]
	name string
	// version has the generation that phase 1 granted and the last counter used.
	// It is zero if phase 1 must run.
	version record.Version
	// queue is set while the key has operations.
	queue *keyQueue
	// expiryID is the Expiry.ID of the newest known record, or zero.
	expiryID uint64
	// lineage is that of the owned records under the generation of version, or nil if it is zero.
	lineage *record.Lineage
	// Before updateOnlyUntil the writer's saved value cannot expire, so an absent key was taken by another name, and is not
	// created. It is forever after a refusal for a loss, which keeps a tick loop that ignores errors refused past the retention.
	updateOnlyUntil time.Duration
	slot            ring.Slot
	// isLive reports whether the newest known record has a value.
	isLive bool
	// isTransactional is the flag of that record, and isEphemeral the flag of the last one that the writer saved.
	isTransactional, isEphemeral bool
	// isRefused follows a refusal that has cost a promise, and so may have preempted another writer. Phase 1
	// then runs only after a read has allowed it. See journal/bugs/writer/refused-calls-preempt-writers.md.
	isRefused bool
}

// getLineage returns the Lineage of the key's next record, without an Author.
func (k *keyState) getLineage(hasOwner bool) (lineage record.Lineage) {
	if k.lineage != nil {
		lineage = *k.lineage
	}
	if !hasOwner {
		lineage.SetOwnedSince(0)
	}
	return lineage
}

// addImportedLineage applies Options.GetImportedLineage to next, a record of the key's queue.
func (k *keyState) addImportedLineage(next *record.Header) {
	if getLineage := k.queue.writer.options.GetImportedLineage; getLineage != nil {
		next.AddLineage(getLineage(k.name))
	}
}

// setGeneration follows a phase 1 that has granted version, for records with lineage.
func (k *keyState) setGeneration(version record.Version, lineage record.Lineage, isTransactional bool) {
	k.version, k.isTransactional = version, isTransactional
	if k.lineage = nil; !lineage.IsZero() {
		k.lineage = new(lineage)
	}
}

// setVersion continues with version, which a commit or a Proposal has assigned.
func (k *keyState) setVersion(version record.Version) { k.version = version }

// dropGeneration makes the next attempt run phase 1.
func (k *keyState) dropGeneration() { k.version = record.Version{} }

// takeVersion returns the next version of the generation.
func (k *keyState) takeVersion() record.Version {
	invariant.Check(k.version.Generation != 0, "a version is assigned without a generation")
	k.version.Counter++
	return k.version
}

func (k *keyState) setTransactional(isTransactional bool)  { k.isTransactional = isTransactional }
func (k *keyState) setRefused(isRefused bool)              { k.isRefused = isRefused }
func (k *keyState) setUpdateOnlyUntil(until time.Duration) { k.updateOnlyUntil = until }

// observeNewest records what call replaces. That is the record of reply unless an earlier attempt was saved, and it reports whether one may have been.
func (k *keyState) observeNewest(call *ownership.Call, reply *wire.PrepareReply, now time.Duration) (mayBeSaved bool) {
	// A delete takes the place of the expiry of an overdue value or an orphan.
	isLive := reply.Newest.IsLive() && (!call.IsExpiring(reply) || call.Kind != KindDelete || call.Condition != 0)
	switch newest := &reply.Newest; {
	case call.Sent.Record == nil:
		k.isLive, k.expiryID = isLive, newest.GetExpiryID()
		return false
	case call.IsUnsaved(reply):
		k.isLive = isLive
		return false
	case newest.IsVacant() && !call.IsOwnAttempt(newest):
		k.isLive = k.isLive && !k.mayHaveExpired(k.expiryID, now)
	}
	return true
}

// mayHaveExpired reports whether the value with expiryID, which the leading operations replace, can have expired instead.
func (k *keyState) mayHaveExpired(expiryID uint64, now time.Duration) bool {
	return expiryID != 0 && now >= k.updateOnlyUntil
}

// applySaved follows the save of a record for operation, and reports whether the writer keeps the key.
func (w *Writer) applySaved(key *keyState, saved *record.Record, operation *Operation) (keepsKey bool) {
	invariant.Check((saved.Owner == w.identity) != operation.Kind.ClearsOwner() || w.identity.IsFollower(), "the %v of key %q saved the owner %v", operation.Kind, key.name, saved.Owner)
	invariant.Check(!saved.IsEphemeral || saved.Owner == w.identity && w.HasLease(), "ephemeral key %q was saved without a leased owner", key.name)
	key.isLive, key.isEphemeral, key.expiryID = !saved.Deleted, saved.IsEphemeral, saved.GetExpiryID()
	key.updateOnlyUntil = computeUpdateOnlyUntil(&saved.Header, operation)
	// A write of a key that is still lost must run phase 1, which refuses it.
	return !operation.Kind.ClearsOwner() && (!operation.IsProvisional || !saved.HasFormerOwner(w.identity.Name))
}

// computeUpdateOnlyUntil returns keyState.updateOnlyUntil after the save of a record for operation.
func computeUpdateOnlyUntil(saved *record.Header, operation *Operation) time.Duration {
	// An acquisition keeps a deadline that only the voters know.
	if saved.Owner.Name == "" || saved.Expiry.TTL != operation.Timer.TTL {
		return 0
	}
	return ownership.ComputeEarliestExpiry(operation.submittedAt, operation.Timer.TTL)
}

// keyCache holds the keys that have operations, and the idle ones of which something is worth remembering. The zero keyCache is empty.
type keyCache struct {
	byName map[string]*keyState
	// idle holds the keys with no operation, least recently used first.
	idle intrusive.List[keyState]
}

// findQueue returns the queue of the key with name, or nil if it has no operation.
func (c *keyCache) findQueue(name string) *keyQueue {
	if key := c.byName[name]; key != nil {
		return key.queue
	}
	return nil
}

// getOrAddKey returns the state of the key with name. The caller gives it a queue, unless it has one.
func (c *keyCache) getOrAddKey(name string) *keyState {
	key := c.byName[name]
	if key == nil {
		if c.byName == nil {
			c.byName = map[string]*keyState{}
		}
		// The copy keeps the cache from holding a larger string that contains the key.
		key = &keyState{name: strings.Clone(name), slot: ring.HashKey(name)}
		c.byName[key.name] = key
	}
	return key
}

// setQueue attaches queue, which may be nil, to k.
func (k *keyState) setQueue(queue *keyQueue) {
	k.link.Unlink()
	k.queue = queue
}

func (c *keyCache) removeKey(key *keyState) {
	invariant.Check(key.queue == nil, "key %q is removed while it has operations", key.name)
	key.link.Unlink()
	delete(c.byName, key.name)
}

// releaseQueue makes the key of an empty queue idle.
func (w *Writer) releaseQueue(queue *keyQueue) {
	key := queue.key
	invariant.Check(queue.head == nil && !queue.batch.isUncertain(), "the queue of key %q is released with an open operation", key.name)
	key.queue = nil
	queue.activeLink.Unlink()
	w.dispatcher.freeQueues.ReturnObject(queue, maxFreeQueues)
	w.memory.AddOverheadBytes(-computeQueueBytes(key.name))
	if key.version.IsZero() && !key.isRefused && key.updateOnlyUntil == 0 {
		w.keys.removeKey(key)
		return
	}
	w.keys.idle.PushBack(&key.link, key)
	if w.keys.idle.GetLength() > w.options.MaxCachedKeys {
		w.keys.removeKey(w.keys.idle.GetFirst())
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
			keyCount, writerCount = keyCount+w.keys.idle.GetLength(), writerCount+1
		}
	}
	for _, w := range d.writers {
		for ; keyCount > maxKeyCount && w.options.SharesCachedKeys && w.keys.idle.GetLength() > maxKeyCount/writerCount; keyCount-- {
			w.keys.removeKey(w.keys.idle.GetFirst())
		}
	}
}
