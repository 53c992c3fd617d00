package agent

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

const (
	// maxClosedNames bounds the names that are remembered only for a failure. Older ones keep only their hash.
	maxClosedNames = 4096
	// maxEvictedNames bounds those hashes. Past it, any name may have a failure.
	maxEvictedNames = 1 << 18
)

var errEvictedName = errors.New("too many names have ended with a failed write to keep the error of each, and the agent's log has them")

// writerNames links each RKV.OPEN to the previous writer of its name in this agent.
type writerNames struct {
	mutex   sync.Mutex
	entries map[string]*writerName
	// closed has the names whose entries have no reference, oldest first.
	closed []string
	// evicted has the hash of each name that was removed from closed with a failure, unless hasOverflowed.
	evicted       map[uint64]struct{}
	hasOverflowed bool
}

type writerName struct {
	name string
	// turn has an element during an open.
	turn chan struct{}
	// The mutex of writerNames guards the rest. referenceCount counts the opens and the connections that use the name.
	referenceCount int
	// writer is the name's newest, or nil, and failures is its log.
	writer   *ringkv.Writer
	failures *client.FailureLog
}

// addReference returns the entry of name, which is valid until removeReference.
func (n *writerNames) addReference(name string) *writerName {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entry := n.entries[name]
	if entry == nil {
		entry = &writerName{name: name, turn: make(chan struct{}, 1), failures: &client.FailureLog{}}
		n.entries[name] = entry
		hash := xxh3.HashString(name)
		if _, isEvicted := n.evicted[hash]; isEvicted || n.hasOverflowed {
			delete(n.evicted, hash)
			entry.failures.AddWrite(client.NoSource, errEvictedName)
		}
	} else if entry.referenceCount == 0 {
		n.closed = slices.DeleteFunc(n.closed, func(other string) bool { return other == name })
	}
	entry.referenceCount++
	return entry
}

// removeReference keeps an unused entry only if it has a failure for the name's next writer.
func (n *writerNames) removeReference(entry *writerName) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if entry.referenceCount--; entry.referenceCount > 0 {
		return
	}
	unsettled := entry.failures.ListUnsettled()
	if len(unsettled) == 0 {
		delete(n.entries, entry.name)
		return
	}
	entry.writer, entry.failures = nil, inheritFailures(client.NoSource, unsettled)
	if n.closed = append(n.closed, entry.name); len(n.closed) > maxClosedNames {
		n.evictName(n.closed[0])
		n.closed = n.closed[1:]
	}
}

func (n *writerNames) evictName(name string) {
	hasFailure := len(n.entries[name].failures.ListUnsettled()) > 0
	delete(n.entries, name)
	switch {
	case !hasFailure || n.hasOverflowed:
	case len(n.evicted) == maxEvictedNames:
		n.evicted, n.hasOverflowed = nil, true
	case n.evicted == nil:
		n.evicted = map[uint64]struct{}{xxh3.HashString(name): {}}
	default:
		n.evicted[xxh3.HashString(name)] = struct{}{}
	}
}

func (n *writerNames) getWriter(entry *writerName) (*ringkv.Writer, *client.FailureLog) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return entry.writer, entry.failures
}

func (n *writerNames) setWriter(entry *writerName, writer *ringkv.Writer, failures *client.FailureLog) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entry.writer, entry.failures = writer, failures
}

// predecessorError is the failure of an earlier writer's write, for the first flush of the next.
// It does not match its cause, since FENCED would describe the new writer.
type predecessorError struct{ cause string }

// inheritFailures returns a log for the next writer, with the one of unsettled that lasts longest as a failure of source.
// Only a failure that was inherited before keeps its SettledAt, which ends the chain for a client that closes after each error.
func inheritFailures(source client.Source, unsettled []client.UnsettledFailure) *client.FailureLog {
	var longest client.UnsettledFailure
	for _, failure := range unsettled {
		if _, isInherited := errors.AsType[predecessorError](failure.Err); !isInherited {
			failure = client.UnsettledFailure{Err: predecessorError{failure.Err.Error()}}
		}
		if longest.Err == nil || !longest.SettledAt.IsZero() && (failure.SettledAt.IsZero() || failure.SettledAt.After(longest.SettledAt)) {
			longest = failure
		}
	}
	failures := &client.FailureLog{}
	if longest.Err != nil {
		failures.AddUnsettled(source, longest)
	}
	return failures
}

func (e predecessorError) Error() string {
	return fmt.Sprintf("%v: an RKV.SETASYNC before RKV.OPEN may not be saved: %s", ringkv.ErrOutcomeUnknown, e.cause)
}

func (predecessorError) Unwrap() error { return ringkv.ErrOutcomeUnknown }
