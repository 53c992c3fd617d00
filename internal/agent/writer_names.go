package agent

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

// maxClosedNames bounds the names that are remembered only for a failure. The log has the failures of older ones.
const maxClosedNames = 4096

// writerNames links each RKV.OPEN to the previous writer of its name in this agent.
type writerNames struct {
	mutex   sync.Mutex
	entries map[string]*writerName
	// closed has the names whose entries have no reference, oldest first.
	closed []string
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
	err := findUnsettledFailure(nil, entry.failures)
	if err == nil {
		delete(n.entries, entry.name)
		return
	}
	entry.writer, entry.failures = nil, &client.FailureLog{}
	entry.failures.AddWrite(client.NoSource, err)
	if n.closed = append(n.closed, entry.name); len(n.closed) > maxClosedNames {
		delete(n.entries, n.closed[0])
		n.closed = n.closed[1:]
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

func newPredecessorError(cause error) error {
	if inherited, isInherited := errors.AsType[predecessorError](cause); isInherited {
		return inherited
	}
	return predecessorError{cause.Error()}
}

func (e predecessorError) Error() string {
	return fmt.Sprintf("%v: an RKV.SETASYNC before RKV.OPEN may not be saved: %s", ringkv.ErrOutcomeUnknown, e.cause)
}

func (predecessorError) Unwrap() error { return ringkv.ErrOutcomeUnknown }
