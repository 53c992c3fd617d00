package writer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxNamedChecks, or MaxCachedKeys if that is less, is the number of checks up to which those of evicted keys keep their keys.
const maxNamedChecks = 1024

// compactCheck replaces the check of key, if that is evicted, by a hashedCheck.
func (w *Writer) compactCheck(key string) {
	if len(w.checks.byHash) <= min(maxNamedChecks, w.options.MaxCachedKeys) || w.keys[key] != nil {
		return
	}
	hash, slot := xxh3.HashString(key), ring.HashKey(key)
	check := w.checks.byHash[hash]
	// The proof that a delete of unknown outcome was saved needs the key.
	if check != nil && w.checks.finalGenerations[hash] == nil && w.dispatcher.canReadByHash(slot) {
		w.checks.dequeueCheck(hash)
		w.checks.hashed.addCheck(newHashedCheck(hash, slot, check.dueAt))
	}
}

// canReadByHash reports whether slot has a connected voter.
func (d *Dispatcher) canReadByHash(slot ring.Slot) bool {
	voters := d.session.GetRing().FindRange(slot).Voters
	return slices.ContainsFunc(voters, d.session.IsConnected)
}

// expandCheck undoes compactCheck for a key that has just returned to the cache.
func (w *Writer) expandCheck(key *keyState) {
	if check := w.checks.hashed.findCheck(xxh3.HashString(key.name)); check != nil {
		w.scheduleCheck(key.name, record.Version{Generation: key.claim.generation}, check.getDueTime())
		w.checks.hashed.removeCheck(check.hash)
	}
}

// sendHashedChecks asks a random voter of each range that has any of due.
func (w *Writer) sendHashedChecks(due []hashedCheck) {
	d := w.dispatcher
	slices.SortFunc(due, func(a, b hashedCheck) int { return cmp.Compare(a.getSlot(), b.getSlot()) })
	for len(due) > 0 {
		placement := d.session.GetRing().FindRange(due[0].getSlot())
		var keys []wire.HashedKey
		for ; len(due) > 0 && placement.Contains(due[0].getSlot()); due = due[1:] {
			keys = append(keys, wire.HashedKey{Hash: due[0].hash, Slot: due[0].getSlot(), Generation: w.evictedKeys.findClaimByHash(due[0].hash).generation})
		}
		if voters := d.listHeaderSources(placement); len(voters) > 0 {
			w.readHashedKeys(voters[d.loop.Random().IntN(len(voters))], keys, func(reply *wire.ReadHashedKeysReply) {
				w.finishHashedChecks(placement, keys, reply.Headers)
			})
		}
	}
}

// finishHashedChecks applies a voter's headers of keys, and asks all voters for the expiries that those no longer show.
func (w *Writer) finishHashedChecks(placement *ring.Range, keys []wire.HashedKey, headers []record.Header) {
	var undecided []wire.HashedKey
	for index := range min(len(keys), len(headers)) {
		if w.finishHashedCheck(keys[index], headers[index]) {
			undecided = append(undecided, keys[index])
		}
	}
	if len(undecided) == 0 {
		return
	}
	for _, id := range w.dispatcher.listHeaderSources(placement) {
		w.readHashedKeys(id, undecided, func(reply *wire.ReadHashedKeysReply) {
			for _, expired := range reply.Expired {
				if w.isClaimUnchanged(expired) {
					w.endEvictedClaim(expired.Hash)
				}
			}
		})
	}
}

// finishHashedCheck is finishCheck for a hashedCheck.
func (w *Writer) finishHashedCheck(key wire.HashedKey, saved record.Header) (isUndecided bool) {
	if w.checks.hashed.findCheck(key.Hash) == nil || !w.isClaimUnchanged(key) {
		return false
	}
	sentVersion := record.Version{Generation: key.Generation}
	if saved.Deleted && saved.Owner.Name == "" {
		// The writer's last record is no delete, so a delete of its generation precedes it.
		sentVersion.Counter = math.MaxUint64
	}
	outcome := w.evaluateCheck(w.evictedKeys.findClaimByHash(key.Hash), sentVersion, saved)
	if outcome != checkVoterBehind {
		w.checks.hashed.removeCheck(key.Hash)
	}
	if outcome == checkPostponed {
		w.startHashedCheck(key.Hash, key.Slot, saved.Expiry.TTL)
	}
	if outcome == checkClaimEnded {
		w.endEvictedClaim(key.Hash)
	}
	return outcome == checkUndecided
}

// startHashedCheck is startCheck for an evicted key that has no check.
func (w *Writer) startHashedCheck(hash uint64, slot ring.Slot, ttl time.Duration) {
	w.checks.hashed.addCheck(newHashedCheck(hash, slot, w.dispatcher.computeCheckTime(ttl)))
	w.startCheckTimer()
}

// isClaimUnchanged reports whether key is still evicted, and the writer has sent no value for it since the request.
func (w *Writer) isClaimUnchanged(key wire.HashedKey) bool {
	return w.evictedKeys.findClaimByHash(key.Hash).generation == key.Generation
}

func (w *Writer) endEvictedClaim(hash uint64) {
	w.checks.remove(hash)
	w.evictedKeys.findSetByHash(hash).take(hash)
}

func (w *Writer) readHashedKeys(id ring.NodeID, keys []wire.HashedKey, handle func(*wire.ReadHashedKeysReply)) {
	d := w.dispatcher
	d.sendRequest(id, func(requestID uint64) wire.Message {
		return &wire.ReadHashedKeys{RequestID: requestID, Incarnation: d.session.GetRing().Incarnation, Keys: keys}
	}, func(message wire.Message) {
		if reply, isReply := message.(*wire.ReadHashedKeysReply); isReply && w.stopCause == nil {
			handle(reply)
		}
	})
}
