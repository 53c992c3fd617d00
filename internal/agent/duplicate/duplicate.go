// Package duplicate refuses a repeated write that may hold the effect of a failed transaction with mail, which no barrier excludes.
// A repetition has the key and the arguments of its original, and another connection.
//
// A trade fails and blocks gold. On connection A, SET gold 90 is refused, and an acquisition ends the block.
// The client loses both replies, and repeats the SET on B. That is refused until another write of gold follows the acquisition.
// The program has built that write from the acquisition's reply, which follows that of the SET.
package duplicate

import (
	"errors"
	"sync"

	"github.com/zeebo/xxh3"
)

// ErrRepetition is the error of Connection.CheckWrites.
var ErrRepetition = errors.New("the same write was sent before the acquisition that ended the key's block, and may hold the effect of a failed transaction")

// Write is one command's write of one key. A collision of its hashes can only refuse a write, or end that refusal early.
type Write struct {
	keyHash, digest uint64
}

// NewWrite returns the write of key by a command of kind, with the arguments that apply to key.
func NewWrite(key, kind string, arguments [][]byte) Write {
	keyHash := xxh3.HashString(key)
	digest := xxh3.HashStringSeed(kind, keyHash)
	for _, argument := range arguments {
		digest = xxh3.HashSeed(argument, digest)
	}
	return Write{keyHash: keyHash, digest: digest}
}

// digestState belongs to all writes with one digest.
type digestState struct {
	// lastSequence belongs to the last that was received, and earlierSequence to the last before the keyState.acquiredSequence of that time.
	lastSequence, earlierSequence uint64
}

type keyState struct {
	// The writes up to settledSequence precede a saved one, or the client has read their replies.
	settledSequence uint64
	// acquiredSequence and acquirerID belong to the last acquisition that has ended a block behind an unsaved write.
	acquiredSequence uint64
	acquirerID       int64
}

// mayRepeat reports whether the write with sequence may have been refused for a block that an acquisition has ended since.
func (k keyState) mayRepeat(sequence uint64) bool {
	return k.settledSequence < sequence && sequence < k.acquiredSequence
}

// recentMap has the entries of its last generationSize to 2*generationSize updated hashes.
type recentMap[V any] struct {
	generationSize    int
	current, previous map[uint64]V
}

func (m *recentMap[V]) getValue(hash uint64) V {
	if value, isFound := m.current[hash]; isFound {
		return value
	}
	return m.previous[hash]
}

func (m *recentMap[V]) setValue(hash uint64, value V) {
	if len(m.current) == m.generationSize {
		// A new map would have to grow again.
		clear(m.previous)
		m.current, m.previous = m.previous, m.current
	}
	if m.current == nil {
		m.current = map[uint64]V{}
	}
	m.current[hash] = value
}

// Table has the recent writes of one writer. It is safe for concurrent use.
type Table struct {
	mutex        sync.Mutex
	lastSequence uint64
	digests      recentMap[digestState]
	keys         recentMap[keyState]
	// receipts has the sequence of each connection's last write of each key.
	receipts recentMap[uint64]
}

// NewTable returns a table that remembers at least the last writeCount distinct writes, and as many keys.
func NewTable(writeCount int) *Table {
	t := &Table{}
	t.digests.generationSize, t.keys.generationSize, t.receipts.generationSize = writeCount, writeCount, writeCount
	return t
}

// Connection is the state of one connection in a Table. One goroutine uses it.
type Connection struct {
	table *Table
	id    int64
	// sequence belongs to the last call of RecordReceipt.
	sequence uint64
}

// NewConnection needs a positive id that no other connection of t has had.
func (t *Table) NewConnection(id int64) *Connection { return &Connection{table: t, id: id} }

func (c *Connection) hashReceipt(keyHash uint64) uint64 { return keyHash + uint64(c.id) }

// RecordReceipt precedes every check of the command with writes, since the repetition of a refused one may succeed.
func (c *Connection) RecordReceipt(writes []Write) {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastSequence++
	c.sequence = t.lastSequence
	for _, write := range writes {
		state := t.digests.getValue(write.digest)
		if state.lastSequence < t.keys.getValue(write.keyHash).acquiredSequence {
			state.earlierSequence = state.lastSequence
		}
		state.lastSequence = c.sequence
		t.digests.setValue(write.digest, state)
		t.receipts.setValue(c.hashReceipt(write.keyHash), c.sequence)
	}
}

// CheckWrites precedes the submission of writes without mail.
func (c *Connection) CheckWrites(writes []Write) error {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, write := range writes {
		key, state := t.keys.getValue(write.keyHash), t.digests.getValue(write.digest)
		if key.acquirerID != c.id && (key.mayRepeat(state.lastSequence) || key.mayRepeat(state.earlierSequence)) {
			return ErrRepetition
		}
	}
	return nil
}

// RecordSubmission accompanies the submission of the writes of the last RecordReceipt. The caller calls recordSave, on any goroutine, if all are saved.
func (c *Connection) RecordSubmission(writes []Write) (recordSave func()) {
	t, sequence := c.table, c.sequence
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, write := range writes {
		if key := t.keys.getValue(write.keyHash); key.settledSequence < key.acquiredSequence && key.acquiredSequence < sequence {
			key.settledSequence = key.acquiredSequence
			t.keys.setValue(write.keyHash, key)
		}
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, write := range writes {
			key := t.keys.getValue(write.keyHash)
			key.settledSequence = max(key.settledSequence, sequence)
			t.keys.setValue(write.keyHash, key)
		}
	}
}

// HasUnsavedWrite reports whether c has sent a write of key after the last one that is known to be saved.
func (c *Connection) HasUnsavedWrite(key string) bool {
	t, keyHash := c.table, xxh3.HashString(key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.receipts.getValue(c.hashReceipt(keyHash)) > t.keys.getValue(keyHash).settledSequence
}

// RefusesRepetitions reports whether a write of key can get ErrRepetition.
func (t *Table) RefusesRepetitions(key string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.keys.getValue(xxh3.HashString(key))
	return state.acquiredSequence > state.settledSequence
}

// RecordAcquisition accompanies the submission of an acquisition of key. endsBlock is set if key is blocked, and HasUnsavedWrite.
func (c *Connection) RecordAcquisition(key string, endsBlock bool) {
	t, keyHash := c.table, xxh3.HashString(key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.keys.getValue(keyHash); endsBlock || state.acquiredSequence > state.settledSequence {
		t.lastSequence++
		state.acquiredSequence, state.acquirerID = t.lastSequence, c.id
		t.keys.setValue(keyHash, state)
	}
}
