package view

import (
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Changes yields the current state of each watched key that has changed since the
// last call. The first call yields every key that has a record. Keys that an
// iteration does not reach are kept for the next call.
func (v *View) Changes() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		if !v.changes.isEnabled.Swap(true) {
			v.changes.add(v.listKeys(func(current *entry) bool { return !current.version.IsZero() })...)
		}
		pass := v.startChangePass()
		defer v.changes.finishPass(pass.ids)
		for index, key := range pass.keys {
			if item, ok := v.readChange(&pass, key); ok && !yield(item) {
				v.changes.add(pass.keys[index+1:]...)
				return
			}
		}
	}
}

// changeSet holds each changed key once, in the order of their first changes unless one was dropped.
type changeSet struct {
	// isEnabled is set by the first call to Changes. A view that never calls it keeps nothing.
	isEnabled atomic.Bool
	mutex     sync.Mutex
	keys      []string
	// positions maps each of keys to its index plus one.
	positions map[string]int
	// keysByPass holds positions as each running pass took it.
	keysByPass map[uint64]map[string]int
	lastPassID uint64
	// unreportedKeys holds the keys that have entered the view since the last takeAll, and that no pass can yield before the next.
	// The value is true for those that have left it again, which take removedBytes.
	unreportedKeys map[string]bool
	removedBytes   int64
	lastRemovedKey string
}

const (
	// removedBytesDivisor gives the part of Options.MaxBytes past which the removed ones of changeSet.unreportedKeys are dropped.
	removedBytesDivisor = 4
	// changeOverheadBytes approximates the memory of a key in a changeSet, beyond two copies of its bytes.
	changeOverheadBytes = 128
)

func computeChangeBytes(key string) int64 { return int64(changeOverheadBytes + 2*len(key)) }

// recordInsertion must run before the entry of key is readable.
func (s *changeSet) recordInsertion(key string) {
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

// recordRemoval follows the removal of the entry of key. Past maxBytes, unless that is zero, it first drops
// and returns the previous key that has entered and left the view between two passes.
func (s *changeSet) recordRemoval(key string, maxBytes int64) (droppedKeys []string) {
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
func (s *changeSet) dropKey(key string) []string {
	delete(s.unreportedKeys, key)
	s.removedBytes -= computeChangeBytes(key)
	position := s.positions[key]
	if position == 0 {
		return nil
	}
	last := len(s.keys) - 1
	s.keys[position-1], s.positions[s.keys[last]] = s.keys[last], position
	s.keys = s.keys[:last]
	delete(s.positions, key)
	return []string{key}
}

// add releases the mutex between steps, since the loop needs it for each change.
func (s *changeSet) add(keys ...string) {
	for step := range slices.Chunk(keys, DefaultStepKeys) {
		s.addStep(step)
	}
}

func (s *changeSet) addStep(keys []string) {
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

// takeAll starts a pass, which finishPass must end.
func (s *changeSet) takeAll() (keys []string, positions map[string]int, passID uint64) {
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

func (s *changeSet) finishPass(passIDs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, passID := range passIDs {
		delete(s.keysByPass, passID)
	}
}

// announceChange reports that changed has become readable.
func (v *View) announceChange(p *partition, changed *entry) {
	if v.mirror != nil {
		v.mirror.reportChange(changed)
		return
	}
	isListed, onChange := v.changes.isEnabled.Load(), v.options.OnChange
	if !isListed && onChange == nil {
		return
	}
	// A key that the application retains must not keep an old value in memory.
	key := strings.Clone(changed.getKey())
	if isListed {
		v.changes.add(key)
	}
	if watermark := p.getWatermark(); onChange != nil && watermark != noWatermark {
		onChange(Item{
			Key: key, Value: changed.getValue(), Found: changed.isFound(), Version: changed.version, Owner: changed.getOwner(),
			Lag: v.computeLag(time.Duration(watermark), v.reader.GetChangeTime()),
		})
	}
}
