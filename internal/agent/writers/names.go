package writers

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

// Names links each RKV.OPEN to the previous writer of its name in this agent.
type Names struct {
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
	// The mutex of Names guards the rest. referenceCount counts the opens and the connections that use the name.
	referenceCount int
	// writer is the name's newest, or nil, and failures is its log.
	writer   *ringkv.Writer
	failures *writerFailures
}

// NewNames returns a table without names.
func NewNames() *Names { return &Names{entries: map[string]*writerName{}} }

// addReference returns the entry of name, which is valid until removeReference.
func (n *Names) addReference(name string) *writerName {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entry := n.entries[name]
	if entry == nil {
		entry = &writerName{name: name, turn: make(chan struct{}, 1), failures: &writerFailures{}}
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
func (n *Names) removeReference(entry *writerName) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if entry.referenceCount--; entry.referenceCount > 0 {
		return
	}
	failure := findUnsettledFailure(nil, entry.failures)
	if failure == nil {
		delete(n.entries, entry.name)
		return
	}
	entry.writer, entry.failures = nil, inheritFailure(failure)
	if n.closed = append(n.closed, entry.name); len(n.closed) > maxClosedNames {
		n.evictName(n.closed[0])
		n.closed = n.closed[1:]
	}
}

func (n *Names) evictName(name string) {
	delete(n.entries, name)
	switch {
	case n.hasOverflowed:
	case len(n.evicted) == maxEvictedNames:
		n.evicted, n.hasOverflowed = nil, true
	case n.evicted == nil:
		n.evicted = map[uint64]struct{}{xxh3.HashString(name): {}}
	default:
		n.evicted[xxh3.HashString(name)] = struct{}{}
	}
}

func (n *Names) getWriter(entry *writerName) (*ringkv.Writer, *writerFailures) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return entry.writer, entry.failures
}

func (n *Names) setWriter(entry *writerName, writer *ringkv.Writer, failures *writerFailures) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entry.writer, entry.failures = writer, failures
}

// predecessorError is the failure of an earlier writer's write, for the flushes of the next.
// It does not match its cause, since FENCED would describe the new writer.
type predecessorError struct{ cause string }

// inheritFailure returns the failures with which the next writer starts: none, or the unacknowledged failure of an earlier writer.
func inheritFailure(failure error) *writerFailures {
	failures := &writerFailures{}
	if failure == nil {
		return failures
	}
	if _, isInherited := errors.AsType[predecessorError](failure); !isInherited {
		failure = predecessorError{failure.Error()}
	}
	failures.AddWrite(client.NoSource, failure)
	return failures
}

func (e predecessorError) Error() string {
	return fmt.Sprintf("%v: an RKV.SETASYNC before RKV.OPEN may not be saved: %s", ringkv.ErrOutcomeUnknown, e.cause)
}

func (predecessorError) Unwrap() error { return ringkv.ErrOutcomeUnknown }
