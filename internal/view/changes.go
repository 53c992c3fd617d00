package view

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/clock"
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
		defer v.changes.finishPass(pass.id)
		for index, key := range pass.keys {
			if item, ok := v.readChange(&pass, key); ok && !yield(item) {
				v.changes.add(pass.keys[index+1:]...)
				return
			}
		}
	}
}

// changeSet holds each changed key once, in the order of their first changes.
type changeSet struct {
	// isEnabled is set by the first call to Changes. A view that never calls it keeps nothing.
	isEnabled atomic.Bool
	mutex     sync.Mutex
	keys      []string
	isListed  map[string]bool
	// keysByPass holds isListed as each running pass took it.
	keysByPass map[uint64]map[string]bool
	lastPassID uint64
	// unreportedKeys holds the keys that have entered the view since the last takeAll, and that no pass can yield before the next.
	// The value is true for those that have left it again, which take removedBytes.
	unreportedKeys map[string]bool
	removedBytes   int64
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
	} else if s.isListed[key] {
		return
	}
	for _, isTaken := range s.keysByPass {
		if isTaken[key] {
			return
		}
	}
	if s.unreportedKeys == nil {
		s.unreportedKeys = map[string]bool{}
	}
	s.unreportedKeys[strings.Clone(key)] = false
}

// recordRemoval follows the removal of the entry of key. Past maxBytes, unless that is zero, it first drops
// and returns the earlier keys that have entered and left the view between two passes.
func (s *changeSet) recordRemoval(key string, maxBytes int64) (droppedKeys []string) {
	if !s.isEnabled.Load() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isUnreported := s.unreportedKeys[key]; !isUnreported {
		return nil
	}
	if maxBytes > 0 && s.removedBytes+computeChangeBytes(key) > maxBytes {
		s.keys = slices.DeleteFunc(s.keys, func(listed string) bool {
			if s.unreportedKeys[listed] {
				delete(s.isListed, listed)
				droppedKeys = append(droppedKeys, listed)
			}
			return s.unreportedKeys[listed]
		})
		maps.DeleteFunc(s.unreportedKeys, func(_ string, isRemoved bool) bool { return isRemoved })
		s.removedBytes = 0
	}
	s.unreportedKeys[strings.Clone(key)] = true
	s.removedBytes += computeChangeBytes(key)
	return droppedKeys
}

func (s *changeSet) add(keys ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isListed == nil {
		s.isListed = map[string]bool{}
	}
	for _, key := range keys {
		if !s.isListed[key] {
			s.isListed[key] = true
			s.keys = append(s.keys, key)
		}
	}
}

// takeAll starts a pass, which finishPass must end.
func (s *changeSet) takeAll() (keys []string, passID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keysByPass == nil {
		s.keysByPass = map[uint64]map[string]bool{}
	}
	s.lastPassID++
	keys, s.keysByPass[s.lastPassID] = s.keys, s.isListed
	s.keys, s.isListed, s.unreportedKeys, s.removedBytes = nil, nil, nil, 0
	return keys, s.lastPassID
}

func (s *changeSet) finishPass(passID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.keysByPass, passID)
}

// announceChange reports that changed has become readable.
func (v *View) announceChange(p *partition, changed *entry) {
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
			Lag: clock.ComputeAge(time.Duration(watermark), v.reader.GetChangeTime()),
		})
	}
}
