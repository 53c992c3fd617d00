package writer

import (
	"strings"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

// keyState is what a Writer remembers of one key.
type keyState struct {
	link link[keyState]
	name string
	// version has the generation that phase 1 granted and the last counter used.
	// It is zero if phase 1 must run.
	version record.Version
	// queue is set while the key has operations.
	queue *keyQueue
	// expiryID is that of the newest known record, or zero.
	expiryID uint64
	slot     ring.Slot
	// isLive reports whether the newest known record has a value.
	isLive bool
	// isGrouped is the flag of that record, and isEphemeral that of the last one that the writer saved.
	isGrouped, isEphemeral bool
	// wasOwned is set once the writer has owned the key, until it gives the key up.
	// Such a key is never acquired implicitly: if it is absent, another owner deleted it. A key with a TTL may have expired instead.
	wasOwned bool
}

// applySaved follows the save of a record for an operation of kind, and reports whether the writer keeps the key.
func (key *keyState) applySaved(saved *record.Record, kind Kind) (keepsKey bool) {
	keepsKey = !kind.clearsOwner()
	key.isLive, key.expiryID, key.wasOwned = !saved.Deleted, saved.Expiry.ID, keepsKey && saved.Expiry.ID == 0
	key.isEphemeral = saved.IsEphemeral
	return keepsKey
}

// forgetGenerations makes every key run phase 1 again, after versions may have gone back.
func (w *Writer) forgetGenerations() {
	for w.idleKeys.length > 0 {
		w.removeKey(w.idleKeys.getFirst())
	}
	w.evictedKeys = newEvictedKeys()
	for _, queue := range w.activeQueues.listElements() {
		queue.key.version, queue.key.wasOwned = record.Version{}, false
		queue.startRound()
	}
}

func (w *Writer) addKey(name string) *keyState {
	// The copy keeps the cache from holding a larger string that contains the key.
	key := &keyState{name: strings.Clone(name), slot: ring.HashKey(name)}
	w.keys[key.name] = key
	key.wasOwned = w.evictedKeys.take(name)
	return key
}

// evictKey forgets all of an idle key except wasOwned.
func (w *Writer) evictKey(key *keyState) {
	if key.wasOwned {
		w.rememberEvictedKey(key.name)
	}
	w.removeKey(key)
}

func (w *Writer) removeKey(key *keyState) {
	key.link.unlink()
	delete(w.keys, key.name)
}

// releaseQueue makes the key of an empty queue idle.
func (w *Writer) releaseQueue(queue *keyQueue) {
	key := queue.key
	key.queue = nil
	queue.activeLink.unlink()
	putFreeObject(&w.dispatcher.freeQueues, queue)
	if key.version.IsZero() && !key.wasOwned {
		w.removeKey(key)
		return
	}
	w.idleKeys.pushBack(&key.link, key)
	if w.idleKeys.length > w.options.MaxCachedKeys {
		w.evictKey(w.idleKeys.getFirst())
	}
}
