// Package connlimit limits the connections of a listener, so that those
// that have not authenticated cannot keep out one that can.
package connlimit

import (
	"container/list"
	"sync"
)

// Limiter counts connections. It is safe for concurrent use, and its zero value has none.
type Limiter struct {
	mutex sync.Mutex
	count int
	// evictable has the slots that are not pinned, oldest first.
	evictable list.List
}

// Slot is one connection's share of a Limiter.
type Slot struct {
	limiter *Limiter
	evict   func()
	// element is nil unless the slot is evictable.
	element               *list.Element
	isCounted, isReleased bool
}

// AcquireSlot returns an evictable slot, or nil if maxCount slots are pinned. At maxCount it takes over
// the oldest evictable slot, and calls its evict, which must end that connection without blocking.
func (l *Limiter) AcquireSlot(maxCount int, evict func()) *Slot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count >= maxCount {
		if l.evictable.Len() == 0 {
			return nil
		}
		oldest := l.evictable.Front().Value.(*Slot)
		oldest.setState(false, false)
		oldest.evict()
	}
	slot := &Slot{limiter: l, evict: evict}
	slot.setState(true, true)
	return slot
}

// GetCount returns the number of slots in use.
func (l *Limiter) GetCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count
}

// Pin prevents the eviction of s. If that has just happened, s counts again until Release.
func (s *Slot) Pin() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.setState(!s.isReleased, false)
}

// Unpin makes s the newest evictable slot.
func (s *Slot) Unpin() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.setState(s.isCounted, s.isCounted)
}

// Release frees s. Later calls of its methods do nothing.
func (s *Slot) Release() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.isReleased = true
	s.setState(false, false)
}

func (s *Slot) setState(isCounted, isEvictable bool) {
	if s.isCounted {
		s.limiter.count--
	}
	if s.isCounted = isCounted; isCounted {
		s.limiter.count++
	}
	if s.element != nil {
		s.limiter.evictable.Remove(s.element)
		s.element = nil
	}
	if isEvictable {
		s.element = s.limiter.evictable.PushBack(s)
	}
}
