package writers

import (
	"slices"
	"sync"

	"github.com/helmsgate/ringkv"
)

// maxClosedNames bounds the names that are remembered without a connection. The marks of an older one are unknown.
const maxClosedNames = 4096

// nameState is what the agent keeps across the writers of one name.
type nameState struct {
	writes writeLog
	inbox  inbox
}

// Names links each RKV.OPEN to the previous writer of its name in this agent.
type Names struct {
	mutex   sync.Mutex
	entries map[string]*writerName
	// closed has the names whose entries have no reference, oldest first.
	closed []string
}

type writerName struct {
	name  string
	state nameState
	// turn has an element during an open.
	turn chan struct{}
	// incarnation is the cluster's at the name's last open. turn guards it.
	incarnation uint64
	// The mutex of Names guards the rest. referenceCount counts the opens and the connections that use the name.
	referenceCount int
	// writer is the name's newest, or nil.
	writer *ringkv.Writer
}

// NewNames returns a table without names.
func NewNames() *Names { return &Names{entries: map[string]*writerName{}} }

// addReference returns the entry of name, which is valid until removeReference.
func (n *Names) addReference(name string) *writerName {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entry := n.entries[name]
	if entry == nil {
		entry = &writerName{name: name, turn: make(chan struct{}, 1)}
		n.entries[name] = entry
	} else if entry.referenceCount == 0 {
		n.closed = slices.DeleteFunc(n.closed, func(other string) bool { return other == name })
	}
	entry.referenceCount++
	return entry
}

func (n *Names) removeReference(entry *writerName) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if entry.referenceCount--; entry.referenceCount > 0 {
		return
	}
	entry.writer = nil
	if n.closed = append(n.closed, entry.name); len(n.closed) > maxClosedNames {
		delete(n.entries, n.closed[0])
		n.closed = n.closed[1:]
	}
}

func (n *Names) getWriter(entry *writerName) *ringkv.Writer {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return entry.writer
}

func (n *Names) setWriter(entry *writerName, writer *ringkv.Writer) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entry.writer = writer
}
