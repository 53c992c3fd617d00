// Package changes holds the keys of a view that have changed since the application last asked. Any goroutine may use a Set.
package changes

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Set holds each changed key once, in the order of their first changes unless one was dropped.
type Set struct {
	// isEnabled is set by Enable. A view that never calls Changes keeps nothing.
	isEnabled atomic.Bool
	mutex     sync.Mutex
	keys      []string
	// positions maps each of keys to its index plus one.
	positions map[string]int
	// keysByPass holds positions as each running pass took it.
	keysByPass map[uint64]map[string]int
	lastPassID uint64
	// unreportedKeys holds the keys that have entered the view since the last TakeAll, and that no pass can yield before the next.
	// The value is true for those that have left it again, which take removedBytes.
	unreportedKeys map[string]bool
	removedBytes   int64
	lastRemovedKey string
}

// changeOverheadBytes approximates the memory of a key in a Set, beyond two copies of its bytes.
const changeOverheadBytes = 128

func computeChangeBytes(key string) int64 { return int64(changeOverheadBytes + 2*len(key)) }

// Enable starts the recording, and reports whether this is its first call.
func (s *Set) Enable() (isFirst bool) { return !s.isEnabled.Swap(true) }

// IsEnabled reports whether Enable has been called.
func (s *Set) IsEnabled() bool { return s.isEnabled.Load() }

// RecordInsertion must run before the entry of key is readable.
func (s *Set) RecordInsertion(key string) {
	if !s.isEnabled.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unreportedKeys[key] {
		s.removedBytes -= computeChangeBytes(key)
	} else if s.positions[key] != 0 {
		return
	}
	for _, taken := range s.keysByPass {
		if taken[key] != 0 {
			return
		}
	}
	if s.unreportedKeys == nil {
		s.unreportedKeys = map[string]bool{}
	}
	s.unreportedKeys[strings.Clone(key)] = false
}

// RecordRemoval follows the removal of the entry of key. Past maxBytes, unless that is zero, it first drops
// and returns the previous key that has entered and left the view between two passes.
func (s *Set) RecordRemoval(key string, maxBytes int64) (droppedKeys []string) {
	if !s.isEnabled.Load() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isUnreported := s.unreportedKeys[key]; !isUnreported {
		return nil
	}
	if maxBytes > 0 && s.removedBytes+computeChangeBytes(key) > maxBytes && s.unreportedKeys[s.lastRemovedKey] {
		droppedKeys = s.dropKey(s.lastRemovedKey)
	}
	s.lastRemovedKey = strings.Clone(key)
	s.unreportedKeys[s.lastRemovedKey] = true
	s.removedBytes += computeChangeBytes(key)
	return droppedKeys
}

// dropKey forgets a removed one of unreportedKeys, and returns it if it had a change.
func (s *Set) dropKey(key string) []string {
	delete(s.unreportedKeys, key)
	s.removedBytes -= computeChangeBytes(key)
	position := s.positions[key]
	if position == 0 {
		return nil
	}
	invariant.Check(s.keys[position-1] == key, "key %q has the position %d of another", key, position)
	last := len(s.keys) - 1
	s.keys[position-1], s.positions[s.keys[last]] = s.keys[last], position
	s.keys = s.keys[:last]
	delete(s.positions, key)
	return []string{key}
}

// Add records changes of keys. It releases the mutex between steps, since the loop needs it for each change.
func (s *Set) Add(keys ...string) {
	for step := range slices.Chunk(keys, query.DefaultStepKeys) {
		s.addStep(step)
	}
}

func (s *Set) addStep(keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.positions == nil {
		s.positions = map[string]int{}
	}
	for _, key := range keys {
		if s.positions[key] == 0 {
			s.keys = append(s.keys, key)
			s.positions[key] = len(s.keys)
		}
	}
}

// TakeAll starts a pass, which FinishPass must end.
func (s *Set) TakeAll() (keys []string, positions map[string]int, passID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keysByPass == nil {
		s.keysByPass = map[uint64]map[string]int{}
	}
	s.lastPassID++
	keys, s.keysByPass[s.lastPassID] = s.keys, s.positions
	s.keys, s.positions, s.unreportedKeys, s.removedBytes = nil, nil, nil, 0
	return keys, s.keysByPass[s.lastPassID], s.lastPassID
}

// FinishPass takes the results of TakeAll.
func (s *Set) FinishPass(passIDs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, passID := range passIDs {
		delete(s.keysByPass, passID)
	}
}
