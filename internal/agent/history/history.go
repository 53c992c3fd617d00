// Package history recognizes a write that a client repeats on another connection, and that would undo a later commit with mail.
//
// For example, a client sends SET gold 100, and then a transaction that sets 90 and sends 10. It gets neither reply, and repeats
// both on a new connection. The transaction is refused as a duplicate, so the SET must be refused too.
//
// A write has no ID, so it counts as a repetition if the key was last given its value before a commit with mail, unless
// its own connection has sent both. No close is evidence, since the agent may learn of it late or never.
//
// A client may repeat an acquisition with the write, so an acquisition ends the protection of a key only if it
// follows a refusal, and no commit with mail has followed that refusal.
package history

import (
	"hash/maphash"
	"sync"
)

// Write is the value that a command gives a key.
type Write struct {
	Key string
	// digest identifies the key and the value.
	digest uint64
}

var seed = maphash.MakeSeed()

func hashKey(key string) uint64 { return maphash.String(seed, key) }

// NewPut returns the write of value to key.
func NewPut(key string, value []byte) Write {
	return Write{key, maphash.Comparable(seed, [2]uint64{hashKey(key), maphash.Bytes(seed, value)})}
}

// NewDelete returns the delete of key.
func NewDelete(key string) Write { return Write{key, hashKey(key)} }

// Connection is the source of writes. The mutex of the Table guards its sequence.
type Connection struct{ lastSequence uint64 }

// keyHistory is shared by the remembered writes of one key.
type keyHistory struct {
	hash       uint64
	writeCount int
	// mailSequence and mailSource belong to the key's last commit with mail, and hasRefusal is set if a repetition has followed it.
	mailSequence uint64
	mailSource   *Connection
	hasRefusal   bool
	// savedDigest is the value of that commit, or of a later acquisition. A write of it undoes nothing.
	savedDigest uint64
	// acquiredSequence is the last that precedes an acquisition which has ended the protection.
	acquiredSequence uint64
}

type pastWrite struct {
	digest, sequence uint64
	key              *keyHistory
	source           *Connection
	// isRefused is set by a repetition. The client may repeat that too, so the next commit with mail supersedes it despite an acquisition.
	isRefused bool
}

func (w *pastWrite) isSuperseded() bool {
	return max(w.sequence, w.key.acquiredSequence) < w.key.mailSequence && (w.isRefused || w.key.acquiredSequence < w.sequence)
}

// writeQueue is a ring buffer.
type writeQueue struct {
	writes      []*pastWrite
	oldestIndex int
}

// pushWrite returns the oldest write if that does not fit in capacity, and otherwise nil.
func (q *writeQueue) pushWrite(added *pastWrite, capacity int) (evicted *pastWrite) {
	if len(q.writes) < capacity {
		q.writes = append(q.writes, added)
		return nil
	}
	evicted, q.writes[q.oldestIndex] = q.writes[q.oldestIndex], added
	q.oldestIndex = (q.oldestIndex + 1) % capacity
	return evicted
}

// Table holds the recent writes without mail. It is safe for concurrent use.
type Table struct {
	windowSize int

	mutex    sync.Mutex
	sequence uint64
	// writes is indexed by Write.digest, and keys by hashKey.
	writes map[uint64]*pastWrite
	keys   map[uint64]*keyHistory
	// recent has the newest writes. retained has older, superseded ones that their own connection has not left behind by windowSize.
	// So the load of other connections does not displace the writes of a client that is still reconnecting.
	recent, retained writeQueue
}

// NewTable returns a table that remembers the newest windowSize writes, and at most twice as many.
func NewTable(windowSize int) *Table {
	return &Table{windowSize: windowSize, writes: map[uint64]*pastWrite{}, keys: map[uint64]*keyHistory{}}
}

// CheckWrites returns the key of a repetition among writes, which source must then not submit.
// The caller must exclude AddMailCommit from this call until the submission.
func (t *Table) CheckWrites(source *Connection, writes []Write) (repeatedKey string, isRepeated bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, write := range writes {
		if t.refuseIfRepeated(source, write) {
			repeatedKey, isRepeated = write.Key, true
		}
	}
	return repeatedKey, isRepeated
}

func (t *Table) refuseIfRepeated(source *Connection, write Write) (isRepeated bool) {
	past := t.writes[write.digest]
	if past == nil || !past.isSuperseded() || write.digest == past.key.savedDigest || past.source == source && past.key.mailSource == source {
		return false
	}
	past.isRefused, past.key.hasRefusal = true, true
	return true
}

// AddWrites records a command of source without mail, except for its repetitions. Call it even if the command is refused, since its repetition may not be.
func (t *Table) AddWrites(source *Connection, writes []Write) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, write := range writes {
		if !t.refuseIfRepeated(source, write) {
			t.addWrite(source, write)
		}
	}
}

func (t *Table) addWrite(source *Connection, write Write) {
	keyHash := hashKey(write.Key)
	key := t.keys[keyHash]
	if key == nil {
		key = &keyHistory{hash: keyHash}
		t.keys[keyHash] = key
	}
	t.sequence++
	key.writeCount++
	added := &pastWrite{digest: write.digest, sequence: t.sequence, key: key, source: source}
	t.writes[write.digest], source.lastSequence = added, t.sequence
	evicted := t.recent.pushWrite(added, t.windowSize)
	if evicted != nil && t.writes[evicted.digest] == evicted && evicted.isSuperseded() && evicted.sequence+uint64(t.windowSize) > evicted.source.lastSequence {
		evicted = t.retained.pushWrite(evicted, t.windowSize)
	}
	if evicted == nil {
		return
	}
	if t.writes[evicted.digest] == evicted {
		delete(t.writes, evicted.digest)
	}
	if evicted.key.writeCount--; evicted.key.writeCount == 0 {
		delete(t.keys, evicted.key.hash)
	}
}

// AddMailCommit precedes the submission of a commit with mail. It returns the keys that a repetition could now undo.
func (t *Table) AddMailCommit(source *Connection, writes []Write) (protectedKeys []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sequence++
	for _, write := range writes {
		if key := t.keys[hashKey(write.Key)]; key != nil {
			key.mailSequence, key.mailSource, key.hasRefusal = t.sequence, source, false
			key.savedDigest, protectedKeys = write.digest, append(protectedKeys, write.Key)
		}
	}
	return protectedKeys
}

// IsProtected reports whether AddMailCommit has returned key, whose protection has not ended since.
func (t *Table) IsProtected(key string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.keys[hashKey(key)]
	return found != nil && found.mailSequence > found.acquiredSequence
}

// StartAcquisition precedes an acquisition of keys. If that succeeds, call the result with their values, whose writes undo nothing.
func (t *Table) StartAcquisition(keys []string) (recordSuccess func(values []Write)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startSequence := t.sequence
	var refused []*keyHistory
	for _, key := range keys {
		if found := t.keys[hashKey(key)]; found != nil && found.hasRefusal {
			refused = append(refused, found)
		}
	}
	return func(values []Write) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, found := range refused {
			if found.mailSequence <= startSequence {
				found.acquiredSequence, found.hasRefusal = max(found.acquiredSequence, startSequence), false
			}
		}
		for _, value := range values {
			if found := t.keys[hashKey(value.Key)]; found != nil && found.mailSequence <= startSequence {
				found.savedDigest = value.digest
			}
		}
	}
}
