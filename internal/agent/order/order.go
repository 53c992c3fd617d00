// Package order decides when a connection may submit a write. It is a state machine without I/O, clocks or locks: its
// caller serializes all calls, and submits a write before the next call.
//
// It enforces two rules.
//
// A write of a closed connection never overwrites a later one. The agent cannot tell a half-closed connection, which expects its
// commands to finish, from one that its client abandoned after a timeout. For example, a client sends SET k 1 on A, times out,
// closes A, and sends SET k 2 on B. If B's write is submitted first, A's is refused. The caller must report
// the closes that the kernel has before each write, so that A is known to be closed when B's write arrives.
//
// A connection that has locked keys sees no other write of them: see Connection.Lock.
package order

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// BacklogID stands for the connections that the listener has yet to accept. Their clients may have closed them too.
const BacklogID = 0

// Config configures a Table.
type Config struct {
	// HasDelayedCloses is set if a close can arrive after later writes of other connections, as on TCP.
	HasDelayedCloses bool
	// StallTimeout is the time without a write after which the first closed connection no longer delays the others.
	StallTimeout time.Duration
	// MaxSupersededTargets and MaxGenerationTargets, unless zero, replace the default sizes of the two histories.
	MaxSupersededTargets, MaxGenerationTargets int
}

// Table orders the writes of all connections.
type Table struct {
	config Config
	open   map[int64]*Connection
	// closed has the connections whose client has hung up and whose commands still run, in the order of their ranks.
	closed      []*Connection
	hangupCount int64
	// earliestRank is the lowest Connection.earliestRank in closed.
	earliestRank rank
	// targets has those with an incomplete write or a lock.
	targets    map[Target]*targetState
	superseded supersededTargets
	recent     recentWrites
}

// Connection is the state of one connection in a Table.
type Connection struct {
	table *Table
	id    int64
	// wake asks the connection to repeat the call for which it waits.
	wake func()
	// Once isClosed is set, closeRank is the rank of its writes, and the writes of other connections above earliestRank supersede them.
	// The two differ if it is unknown whether the client hung up before or after a connection in the backlog.
	isClosed                bool
	closeRank, earliestRank rank
	// verifiedAt is the last time at which the client had evidently not closed the connection.
	verifiedAt time.Duration
	// recentAtClose is nil until a verification has found the close. Table.superseded has the writes after that.
	recentAtClose *recentWrites
	// pendingCount is the number of its incomplete writes, and hasSubmittedAll reports whether it will start no other.
	pendingCount    int
	hasSubmittedAll func() bool
	lock            *lock
	throttle        throttle
}

// rank places a write among the hang-ups. The writes of a closed connection have the rank of its
// hang-up. Any other write ranks above the hang-ups so far, and below the later ones.
type rank struct {
	hangupCount int64
	// connectionID orders the connections that have hung up in one backlog. It is zero for an open connection.
	connectionID int64
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.hangupCount, other.hangupCount), cmp.Compare(r.connectionID, other.connectionID))
}

func (r rank) isAfter(other rank) bool { return r.compare(other) > 0 }

// New returns a table without connections.
func New(config Config) *Table {
	config.MaxGenerationTargets = cmp.Or(config.MaxGenerationTargets, defaultGenerationTargets)
	return &Table{
		config: config, open: map[int64]*Connection{},
		superseded: supersededTargets{maxCount: cmp.Or(config.MaxSupersededTargets, defaultSupersededTargets)},
	}
}

// AddConnection adds the connection id, which its client began at connectedAt and which the listener has just accepted.
// hangupIDs is the argument of HandleHangups as of after the accept. hasSubmittedAll is for Barrier.IsReached.
func (t *Table) AddConnection(id int64, connectedAt time.Duration, hangupIDs []int64, wake func(), hasSubmittedAll func() bool) *Connection {
	invariant.Check(id > BacklogID && t.open[id] == nil, "connection ID %d is in use", id)
	c := &Connection{table: t, id: id, wake: wake, hasSubmittedAll: hasSubmittedAll, verifiedAt: connectedAt}
	hasBacklogClose := t.findClosed(BacklogID) >= 0 && slices.Contains(hangupIDs, id)
	if !hasBacklogClose {
		t.open[id] = c
	}
	if t.HandleHangups(hangupIDs...); hasBacklogClose {
		index := t.findClosed(BacklogID)
		// The client may have hung up at any time since the backlog formed.
		backlogStart := rank{hangupCount: t.closed[index].closeRank.hangupCount}
		c.markClosed(rank{backlogStart.hangupCount, id})
		for _, other := range t.closed[index+1:] {
			other.earliestRank = slices.MinFunc([]rank{other.earliestRank, backlogStart}, rank.compare)
		}
		t.closed = slices.Insert(t.closed, index, c)
	}
	if t.findEarliestRank(); !slices.Contains(hangupIDs, BacklogID) {
		t.removeClosed(BacklogID)
	}
	return c
}

func (c *Connection) markClosed(closeRank rank) {
	c.isClosed = true
	c.closeRank, c.earliestRank = closeRank, closeRank
}

// IsClosed reports whether the client has hung up.
func (c *Connection) IsClosed() bool { return c.isClosed }

func (t *Table) findEarliestRank() {
	if len(t.closed) > 0 {
		t.earliestRank = slices.MinFunc(t.closed, func(a, b *Connection) int { return a.earliestRank.compare(b.earliestRank) }).earliestRank
	}
}

// HandleHangups records that the clients of ids have closed their side, in that order. BacklogID means that the backlog is not empty.
func (t *Table) HandleHangups(ids ...int64) {
	for _, id := range ids {
		c, closeRank := t.open[id], rank{t.hangupCount, id}
		if id == BacklogID && t.findClosed(id) < 0 {
			c = &Connection{table: t, wake: func() {}, hasSubmittedAll: func() bool { return false }}
			closeRank.connectionID = math.MaxInt64
		}
		if c != nil {
			delete(t.open, id)
			if c.markClosed(closeRank); len(t.closed) == 0 {
				t.earliestRank = closeRank
			}
			t.closed, t.hangupCount = append(t.closed, c), t.hangupCount+1
		}
	}
	if invariant.IsEnabled {
		isSorted := slices.IsSortedFunc(t.closed, func(a, b *Connection) int { return a.closeRank.compare(b.closeRank) })
		invariant.Check(isSorted, "the closed connections are not in the order of their ranks")
	}
}

// Remove follows the connection's last write. Its incomplete writes still count, as writes of a closed connection.
func (c *Connection) Remove() {
	invariant.Check(c.lock == nil, "connection %d ends with a lock", c.id)
	delete(c.table.open, c.id)
	c.isClosed = true
	c.table.removeClosed(c.id)
}

func (t *Table) findClosed(id int64) int {
	return slices.IndexFunc(t.closed, func(other *Connection) bool { return other.id == id })
}

func (t *Table) removeClosed(id int64) {
	index := t.findClosed(id)
	if index < 0 {
		return
	}
	t.closed = slices.Delete(t.closed, index, index+1)
	if t.findEarliestRank(); len(t.closed) == 0 {
		t.superseded.clear()
	} else if index == 0 && t.superseded.isHalfFull() {
		t.superseded.removeThrough(t.earliestRank)
		for _, waiting := range t.closed {
			waiting.wake()
		}
	}
}

// MayHaveClosedConnections reports whether the order of two submissions can matter.
// Otherwise the caller may submit writes concurrently, until it next reports a hang-up.
func (t *Table) MayHaveClosedConnections() bool {
	return len(t.closed) > 0 || t.config.HasDelayedCloses
}

// ListClosedIDs returns the accepted connections that are closed and not removed, oldest first.
func (t *Table) ListClosedIDs() (ids []int64) {
	for _, c := range t.closed {
		if c.id != BacklogID {
			ids = append(ids, c.id)
		}
	}
	return ids
}

func (c *Connection) getRank() rank {
	if c.isClosed {
		return c.closeRank
	}
	return rank{hangupCount: c.table.hangupCount}
}

// isSupersededBy reports whether a write of another connection with the rank other may follow the close of c.
func (c *Connection) isSupersededBy(other rank) bool {
	return c.isClosed && other != c.closeRank && other.isAfter(c.earliestRank)
}

// Barrier is a position among the hang-ups.
type Barrier struct {
	table *Table
	rank  rank
}

// NewBarrier returns the position of a write that c would start now. It orders a command that does not name its keys.
func (c *Connection) NewBarrier() Barrier { return Barrier{c.table, c.getRank()} }

// IsReached reports whether the connections that hung up before b have no write left, incomplete or unsubmitted.
func (b Barrier) IsReached() bool {
	return !slices.ContainsFunc(b.table.closed, func(earlier *Connection) bool {
		return b.rank.isAfter(earlier.closeRank) && (!earlier.hasSubmittedAll() || earlier.pendingCount > 0)
	})
}

// setEntry creates *entries if it is nil.
func setEntry[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = map[K]V{}
	}
	(*entries)[key] = value
}
