// Package commit has what a view needs to show all of a commit or none of it: a Stage for the records that must wait, and the
// PublishLock under which they become readable. See journal/decisions/atomic-commits.md.
package commit

import (
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// PublishLock lets a read of several keys exclude a publication. A reader takes the
// mutex only after an attempt without it has overlapped one.
type PublishLock struct {
	_ [64]byte
	// sequence is odd during a publication.
	sequence atomic.Uint64
	mutex    sync.RWMutex
	_        [32]byte
}

// RunPublication calls publish, whose changes RunRead shows all or not at all. Only the loop may call it.
func (l *PublishLock) RunPublication(publish func()) {
	invariant.Check(!l.IsPublishing(), "a publication starts within another")
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sequence.Add(1)
	defer l.sequence.Add(1)
	publish()
}

// IsPublishing reports whether a RunPublication is in progress.
func (l *PublishLock) IsPublishing() bool { return l.sequence.Load()%2 == 1 }

// HasPublishedSince reports whether a publication has started since RunRead returned sequence.
func (l *PublishLock) HasPublishedSince(sequence uint64) bool { return l.sequence.Load() != sequence }

// RunRead calls read once or twice, and returns the sequence that held throughout the last call.
func (l *PublishLock) RunRead(read func()) uint64 {
	if sequence := l.sequence.Load(); sequence%2 == 0 {
		if read(); l.sequence.Load() == sequence {
			return sequence
		}
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	read()
	return l.sequence.Load()
}
