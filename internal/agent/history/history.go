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
	"maps"
	"slices"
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

type pastWrite struct {
	keyHash, sequence uint64
	source            *Connection
}

// Table holds the recent writes without mail. It is safe for concurrent use.
type Table struct {
	// windowSize is the number of writes that are always remembered.
	windowSize uint64

	mutex    sync.Mutex
	sequence uint64
	// writes is indexed by Write.digest.
	writes map[uint64]pastWrite
	// mailSequences has the hash of each key in writes, with the sequence of its last commit with mail, or zero.
	mailSequences map[uint64]uint64
}

// NewTable returns a table that remembers the newest windowSize writes, and at most three times as many.
func NewTable(windowSize int) *Table {
	return &Table{windowSize: uint64(windowSize), writes: map[uint64]pastWrite{}, mailSequences: map[uint64]uint64{}}
}

// AddWrites records a command of source without mail, unless one of its writes is a repetition, whose key it then returns.
// Call it even if the command is refused for another reason, since its repetition may not be. isClosed gets a Connection.ID.
func (t *Table) AddWrites(source *Connection, writes []Write, isClosed func(id int64) bool) (repeatedKey string, isRepeated bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source.firstSequence = cmp.Or(source.firstSequence, t.sequence+1)
	for _, write := range writes {
		if past, exists := t.writes[write.digest]; exists && past.source != source && t.isSuperseded(past) &&
			(past.sequence < source.firstSequence || isClosed(past.source.ID)) {
			return write.Key, true
		}
	}
	for _, write := range writes {
		keyHash := hashKey(write.Key)
		t.sequence++
		t.writes[write.digest], source.lastSequence = pastWrite{keyHash, t.sequence, source}, t.sequence
		if _, exists := t.mailSequences[keyHash]; !exists {
			t.mailSequences[keyHash] = 0
		}
		if uint64(len(t.writes)) > 3*t.windowSize {
			t.compactWrites()
		}
	}
	return "", false
}

func (t *Table) isSuperseded(past pastWrite) bool {
	return past.sequence < t.mailSequences[past.keyHash]
}

// AddMailCommit precedes the submission of a commit with mail. It returns the keys that a repetition could now undo.
func (t *Table) AddMailCommit(writes []Write) (protectedKeys []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sequence++
	for _, write := range writes {
		keyHash := hashKey(write.Key)
		if _, exists := t.mailSequences[keyHash]; exists {
			t.mailSequences[keyHash], protectedKeys = t.sequence, append(protectedKeys, write.Key)
		}
		if past, exists := t.writes[write.digest]; exists {
			// A write of the commit's own value undoes nothing.
			past.sequence = t.sequence
			t.writes[write.digest] = past
		}
	}
	return protectedKeys
}

// IsProtected reports whether AddMailCommit has returned key, which has been neither acquired nor forgotten since.
func (t *Table) IsProtected(key string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.mailSequences[hashKey(key)] != 0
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
			if sequence, exists := t.mailSequences[hashKey(key)]; exists && sequence <= startSequence {
				t.mailSequences[hashKey(key)] = 0
			}
		}
	}
}

// compactWrites keeps the newest writes, and as many superseded ones that were in the window at their connection's last write.
// So the load of other connections does not displace the writes of a client that is still reconnecting.
func (t *Table) compactWrites() {
	var olderSequences []uint64
	isRecent := func(past pastWrite) bool { return past.sequence+t.windowSize > t.sequence }
	mayBeRepeated := func(past pastWrite) bool {
		return t.isSuperseded(past) && past.sequence+t.windowSize > past.source.lastSequence
	}
	for _, past := range t.writes {
		if !isRecent(past) && mayBeRepeated(past) {
			olderSequences = append(olderSequences, past.sequence)
		}
	}
	var minSequence uint64
	if excessCount := len(olderSequences) - int(t.windowSize); excessCount > 0 {
		slices.Sort(olderSequences)
		minSequence = olderSequences[excessCount-1] + 1
	}
	maps.DeleteFunc(t.writes, func(_ uint64, past pastWrite) bool {
		return !isRecent(past) && (!mayBeRepeated(past) || past.sequence < minSequence)
	})
	mailSequences := map[uint64]uint64{}
	for _, past := range t.writes {
		mailSequences[past.keyHash] = t.mailSequences[past.keyHash]
	}
	t.mailSequences = mailSequences
}
