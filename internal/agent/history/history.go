// Package history recognizes a write that a client repeats on another connection, and that would undo a later commit with mail.
//
// For example, a client sends SET gold 100, and then a transaction that sets 90 and sends 10. It gets neither reply, and repeats
// both on a new connection. The transaction is refused as a duplicate, so the SET must be refused too.
//
// A write has no ID, so it counts as a repetition if all of these hold:
//   - The key was last given this value before a commit with mail, and has not been acquired since that commit.
//   - That write came from another connection, which has closed or had sent it before this connection's first write.
//
// So the connections of a pool can return a key to an earlier value once they are in use.
package history

import (
	"cmp"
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

// Connection is the source of writes. The mutex of the Table guards its sequences.
type Connection struct {
	ID                          int64
	firstSequence, lastSequence uint64
}

// keyHistory is shared by the remembered writes of one key.
type keyHistory struct {
	hash       uint64
	writeCount int
	// mailSequence is that of the key's last commit with mail, or zero after an acquisition.
	mailSequence uint64
}

type pastWrite struct {
	digest, sequence uint64
	key              *keyHistory
	source           *Connection
}

func (w *pastWrite) isSuperseded() bool { return w.sequence < w.key.mailSequence }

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

// AddWrites records a command of source without mail, unless one of its writes is a repetition, whose key it then returns.
// Call it even if the command is refused for another reason, since its repetition may not be. isClosed gets a Connection.ID.
func (t *Table) AddWrites(source *Connection, writes []Write, isClosed func(id int64) bool) (repeatedKey string, isRepeated bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source.firstSequence = cmp.Or(source.firstSequence, t.sequence+1)
	for _, write := range writes {
		if past, exists := t.writes[write.digest]; exists && past.source != source && past.isSuperseded() &&
			(past.sequence < source.firstSequence || isClosed(past.source.ID)) {
			return write.Key, true
		}
	}
	for _, write := range writes {
		t.addWrite(source, write)
	}
	return "", false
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
	added := &pastWrite{write.digest, t.sequence, key, source}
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
func (t *Table) AddMailCommit(writes []Write) (protectedKeys []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sequence++
	for _, write := range writes {
		if key := t.keys[hashKey(write.Key)]; key != nil {
			key.mailSequence, protectedKeys = t.sequence, append(protectedKeys, write.Key)
		}
		if past, exists := t.writes[write.digest]; exists {
			// A write of the commit's own value undoes nothing.
			past.sequence = t.sequence
		}
	}
	return protectedKeys
}

// IsProtected reports whether AddMailCommit has returned key, which has been neither acquired nor forgotten since.
func (t *Table) IsProtected(key string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.keys[hashKey(key)]
	return found != nil && found.mailSequence != 0
}

// StartAcquisition precedes an acquisition of keys. Call the result if that succeeds: the client's later values then follow from the saved ones.
func (t *Table) StartAcquisition(keys []string) (recordSuccess func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startSequence := t.sequence
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, key := range keys {
			if found := t.keys[hashKey(key)]; found != nil && found.mailSequence <= startSequence {
				found.mailSequence = 0
			}
		}
	}
}
