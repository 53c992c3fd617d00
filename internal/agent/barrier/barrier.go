// Package barrier decides whether a client may still repeat a write that precedes its transaction.
//
// A Redis client repeats only commands whose replies it has not read, in their order. A connection's replies are in order too.
// So a client that presents a Barrier has read the replies to all earlier commands of the barrier's connection, and repeats none
// of them. A barrier proves nothing about another connection.
//
// For example, a connection sends SET gold 100, gets a barrier, and sends a transaction of gold with it, which is allowed.
// If it sends that SET between the barrier and the transaction, the transaction is refused, also in each repetition of both.
//
// Only the barrier's connection may present it. A client can drop one transaction and repeat the next, which builds on it.
// On one connection the agent runs both, so the failure of the first blocks the second.
//
// A barrier must also follow the acquisitions of the keys, on any connection. An acquisition ends the block of a failed
// transaction, which keeps out its repetition and the transactions that build on it.
package barrier

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// Barrier is a position among the writes and acquisitions of a Table.
type Barrier struct {
	// WriterID identifies the writer of the connection, and so the run of the agent. It has no hyphen.
	WriterID               string
	connectionID, sequence uint64
}

func (b Barrier) String() string {
	return fmt.Sprintf("%s-%d-%d", b.WriterID, b.connectionID, b.sequence)
}

// Parse reverses Barrier.String.
func Parse(text string) (_ Barrier, isValid bool) {
	fields := strings.SplitN(text, "-", 3)
	if len(fields) < 3 {
		return Barrier{}, false
	}
	connectionID, idError := strconv.ParseUint(fields[1], 10, 64)
	sequence, sequenceError := strconv.ParseUint(fields[2], 10, 64)
	return Barrier{fields[0], connectionID, sequence}, idError == nil && sequenceError == nil
}

// Table numbers the writes and acquisitions of all connections from 1. It is safe for concurrent use.
type Table struct {
	mutex        sync.Mutex
	lastSequence uint64
	// writes is indexed by connection and key, acquisitions by writer and key, and acquirers by writer.
	writes, acquisitions, acquirers sequenceMap
}

// sequenceMap has the last sequence of each recent hash. A collision can only refuse a transaction.
type sequenceMap struct {
	generationSize    int
	current, previous map[uint64]uint64
	// These are the highest sequences in current, in previous, and among the dropped entries.
	currentSequence, previousSequence, droppedSequence uint64
}

func (m *sequenceMap) setSequence(hash, sequence uint64) {
	if m.current == nil || len(m.current) == m.generationSize {
		m.current, m.previous = map[uint64]uint64{}, m.current
		m.previousSequence, m.droppedSequence = m.currentSequence, m.previousSequence
	}
	m.current[hash], m.currentSequence = sequence, sequence
}

func (m *sequenceMap) getSequence(hash uint64) uint64 { return max(m.current[hash], m.previous[hash]) }

// NewTable returns a table that remembers the last keyCount to 2*keyCount written keys, and as many acquired ones.
func NewTable(keyCount int) *Table {
	empty := sequenceMap{generationSize: keyCount}
	return &Table{writes: empty, acquisitions: empty, acquirers: empty}
}

func hashAcquisition(writerID, key string) uint64 {
	return xxh3.HashStringSeed(key, xxh3.HashString(writerID))
}

// RecordAcquisition accompanies the submission of an acquisition of key.
func (t *Table) RecordAcquisition(writerID, key string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastSequence++
	t.acquisitions.setSequence(hashAcquisition(writerID, key), t.lastSequence)
	t.acquirers.setSequence(xxh3.HashString(writerID), t.lastSequence)
}

// Connection is the state of one connection in a Table. One goroutine uses it.
type Connection struct {
	table *Table
	id    uint64
	// firstSequence and lastSequence belong to its writes, and unknownSequence to the last one with unknown keys. Zero means none.
	firstSequence, lastSequence, unknownSequence uint64
}

// NewConnection needs an id that no other connection of t has had.
func (t *Table) NewConnection(id uint64) *Connection { return &Connection{table: t, id: id} }

func (c *Connection) hashWrite(key string) uint64 { return xxh3.HashStringSeed(key, c.id) }

// takeSequence needs the mutex.
func (c *Connection) takeSequence() uint64 {
	c.table.lastSequence++
	if c.lastSequence = c.table.lastSequence; c.firstSequence == 0 {
		c.firstSequence = c.lastSequence
	}
	return c.lastSequence
}

// RecordWrite records a write of key whatever its outcome, since the repetition of a refused write may succeed.
func (c *Connection) RecordWrite(key string) {
	hash := c.hashWrite(key)
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.table.writes.setSequence(hash, c.takeSequence())
}

// RecordUnknownWrite records a command that may write any key.
func (c *Connection) RecordUnknownWrite() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.unknownSequence = c.takeSequence()
}

// NewBarrier returns the position after the writes and acquisitions so far.
func (c *Connection) NewBarrier(writerID string) Barrier {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	return Barrier{writerID, c.id, c.table.lastSequence}
}

// ErrUnknownKeys is the result of CheckKeys if the table lacks the key of a command that the barrier does not cover.
var ErrUnknownKeys = errors.New("the barrier precedes too many writes or acquisitions to remember, or a command that was refused unread")

// HasIssued reports whether barrier is from c, given that it is from this run of the agent.
func (c *Connection) HasIssued(barrier Barrier) bool { return barrier.connectionID == c.id }

// CheckKeys takes a barrier that c has issued. It returns nil only if that follows the connection's writes of keys, and its writer's acquisitions of them.
func (c *Connection) CheckKeys(barrier Barrier, keys []string) error {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		if t.writes.getSequence(c.hashWrite(key)) > barrier.sequence {
			return fmt.Errorf("this connection has written %.64q after the barrier", key)
		}
		if t.acquisitions.getSequence(hashAcquisition(barrier.WriterID, key)) > barrier.sequence {
			return fmt.Errorf("%.64q was acquired after the barrier", key)
		}
	}
	mayLackWrite := max(barrier.sequence+1, c.firstSequence) <= min(c.lastSequence, t.writes.droppedSequence)
	lastAcquisition := max(t.acquirers.getSequence(xxh3.HashString(barrier.WriterID)), t.acquirers.droppedSequence)
	mayLackAcquisition := min(lastAcquisition, t.acquisitions.droppedSequence) > barrier.sequence
	if mayLackWrite || mayLackAcquisition || c.unknownSequence > barrier.sequence {
		return ErrUnknownKeys
	}
	return nil
}
