package order

import (
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// The errors of Connection.StartWrite. The caller repeats the write after the first two.
var (
	// ErrUnverified asks for Connection.RecordVerification or Connection.RecordDelayedClose.
	ErrUnverified = errors.New("the write needs a check that its connection is open")
	// ErrBlocked asks for Connection.Lock, and then for a wake.
	ErrBlocked = errors.New("an earlier transaction or write of the keys is incomplete")
	// ErrForgotten refuses a write of a closed connection that the bounded histories can no longer order.
	ErrForgotten = errors.New("other connections wrote too many keys to remember after this one may have sent the command and closed")
)

// SupersededError refuses a write of a closed connection. Its value is the index of the target that has a later write.
type SupersededError int

func (SupersededError) Error() string {
	return "another connection used it after this one may have sent the command and closed"
}

// Target is the hash of a key, or of a writer name that RKV.OPEN takes. A collision can only delay or refuse a write.
type Target uint64

// HashKey returns the target of key.
func HashKey(key string) Target { return Target(xxh3.HashString(key)) }

// HashWriterName returns the target of name, which differs from the target of the key with the same bytes.
func HashWriterName(name string) Target { return ^HashKey(name) }

// stamp identifies one submission.
type stamp struct {
	connectionID int64
	rank         rank
	submittedAt  time.Duration
}

type targetState struct {
	// runs has the incomplete writes, with one element for each writer.
	runs []run
	// locks is the queue of locks, oldest first.
	locks []queuedLock
}

// run has one writer's incomplete writes of a target. A writer applies those in the order of their submission.
// Two writers retry independently, so one must wait for the outcome of the other.
type run struct {
	writer any
	count  int
	// last is the stamp of the newest, which connection submitted.
	last       stamp
	connection *Connection
}

// Write is a submitted write of one or more targets.
type Write struct {
	connection *Connection
	writer     any
	stamp      stamp
	// generation is the map of recentWrites that has its targets, or nil.
	generation map[Target]stamp
}

// StartWrite records a write of targets by writer, which is any comparable value, unless it returns an error.
// The caller must submit it at once, and call Write.Complete for each element of targets.
func (c *Connection) StartWrite(writer any, targets []Target, now time.Duration) (*Write, error) {
	t := c.table
	if err := c.checkWrite(writer, targets, now); err != nil {
		return nil, err
	}
	write := &Write{connection: c, writer: writer, stamp: stamp{c.id, c.getRank(), now}}
	if t.config.HasDelayedCloses {
		write.generation = t.recent.addTargets(targets, now, t.config.MaxGenerationTargets)
	}
	for _, target := range targets {
		if len(t.closed) > 0 && write.stamp.rank.isAfter(t.earliestRank) {
			t.superseded.addTarget(target, write.stamp.rank)
		}
		state := t.addTarget(target)
		index := state.findRun(writer)
		if index < 0 {
			index, state.runs = len(state.runs), append(state.runs, run{})
		}
		state.runs[index] = run{writer, state.runs[index].count + 1, write.stamp, c}
	}
	c.pendingCount += len(targets)
	c.countClosedWrite(len(targets), now)
	return write, nil
}

func (c *Connection) checkWrite(writer any, targets []Target, now time.Duration) (err error) {
	t := c.table
	if c.isClosed && t.superseded.forgottenRank.isAfter(c.earliestRank) || c.recentAtClose != nil && !c.recentAtClose.isCompleteSince(c.verifiedAt) {
		return ErrForgotten
	}
	if c.needsVerification(targets, now) {
		return ErrUnverified
	}
	for index, target := range targets {
		if c.isSupersededBy(t.superseded.ranks[target].applied) || c.recentAtClose != nil && c.mayPrecede(c.recentAtClose.findApplied(target)) {
			return SupersededError(index)
		}
		state := t.targets[target]
		if state == nil {
			continue
		}
		if len(state.locks) > 0 && state.locks[0].connection != c {
			err = ErrBlocked
		}
		for _, other := range state.runs {
			isLater := other.connection != c && (c.isSupersededBy(other.last.rank) || c.recentAtClose != nil && c.mayPrecede(other.last))
			if isLater && other.writer == writer {
				return SupersededError(index)
			}
			if other.writer != writer && other.connection != c && (isLater || other.connection.isClosed) {
				err = ErrBlocked
			}
		}
	}
	return err
}

// FollowsClosedWrite reports whether a closed connection has an incomplete write of one of targets, by another writer than writer.
func (t *Table) FollowsClosedWrite(writer any, targets []Target) bool {
	return slices.ContainsFunc(targets, func(target Target) bool {
		state := t.targets[target]
		return state != nil && slices.ContainsFunc(state.runs, func(other run) bool { return other.writer != writer && other.connection.isClosed })
	})
}

// Complete records the outcome of the write of target. Only a write that may have been applied supersedes others.
func (w *Write) Complete(target Target, mayBeApplied bool) {
	t := w.connection.table
	if mayBeApplied {
		t.superseded.recordApplied(target, w.stamp.rank)
		if w.generation != nil && w.stamp.submittedAt >= w.generation[target].submittedAt {
			w.generation[target] = w.stamp
		}
	}
	w.connection.pendingCount--
	state := t.targets[target]
	invariant.Check(state != nil && state.findRun(w.writer) >= 0, "target %x completes a write that it has not started", target)
	index := state.findRun(w.writer)
	if state.runs[index].count--; state.runs[index].count == 0 {
		state.runs = slices.Delete(state.runs, index, index+1)
		t.handleRelease(target, state)
	}
}

func (s *targetState) findRun(writer any) int {
	return slices.IndexFunc(s.runs, func(other run) bool { return other.writer == writer })
}

func (t *Table) addTarget(target Target) *targetState {
	state := t.targets[target]
	if state == nil {
		state = &targetState{}
		setEntry(&t.targets, target, state)
	}
	return state
}

// handleRelease follows the end of a run or a lock of target. It wakes the connections at the front of its queue.
func (t *Table) handleRelease(target Target, state *targetState) {
	for index, queued := range state.locks {
		if index > 0 && (queued.isExclusive || state.locks[0].isExclusive) {
			break
		}
		queued.connection.wake()
	}
	if len(state.runs) == 0 && len(state.locks) == 0 {
		// A map never shrinks, so an empty one is dropped.
		if delete(t.targets, target); len(t.targets) == 0 {
			t.targets = nil
		}
	}
}
