package view

import (
	"iter"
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
			v.changes.add(&v.table, v.listKeys(func(current *entry) bool { return !current.version.IsZero() })...)
		}
		pass := v.startChangePass()
		for index, key := range pass.keys {
			if item, ok := v.readChange(&pass, key); ok && !yield(item) {
				v.changes.add(&v.table, pass.keys[index+1:]...)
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
	members   map[string]changeMember
	// retainedBytes is the memory of the keys that have no entry. The size of the entries bounds that of the others.
	retainedBytes atomic.Int64
}

type changeMember struct {
	// index is that of the key in changeSet.keys, and retainedBytes its part of changeSet.retainedBytes.
	index, retainedBytes uint32
}

// changeOverheadBytes approximates the memory of a member besides its key.
const changeOverheadBytes = 64

// add lists keys, and counts those that entries lacks.
func (s *changeSet) add(entries *table, keys ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.members == nil {
		s.members = map[string]changeMember{}
	}
	for _, key := range keys {
		member, isListed := s.members[key]
		if !isListed {
			member.index, s.keys = uint32(len(s.keys)), append(s.keys, key)
		}
		if isRetained := entries.lookUp(key).entry == nil; !isListed || isRetained != (member.retainedBytes > 0) {
			s.storeMember(member, isRetained)
		}
	}
}

func (s *changeSet) storeMember(previous changeMember, isRetained bool) {
	key, member := s.keys[previous.index], changeMember{index: previous.index}
	if isRetained {
		member.retainedBytes = uint32(changeOverheadBytes + len(key))
	}
	s.members[key] = member
	s.retainedBytes.Add(int64(member.retainedBytes) - int64(previous.retainedBytes))
}

// retainKey follows the removal of the entry of key.
func (s *changeSet) retainKey(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if member, isListed := s.members[key]; isListed {
		s.storeMember(member, true)
	}
}

// removeKey drops a key that is no longer watched. The last key takes its index.
func (s *changeSet) removeKey(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	removed, isListed := s.members[key]
	if !isListed {
		return
	}
	lastIndex := len(s.keys) - 1
	lastKey := s.keys[lastIndex]
	s.keys[removed.index], s.members[lastKey] = lastKey, changeMember{removed.index, s.members[lastKey].retainedBytes}
	s.keys = slices.Delete(s.keys, lastIndex, lastIndex+1)
	delete(s.members, key)
	s.retainedBytes.Add(-int64(removed.retainedBytes))
}

func (s *changeSet) takeAll() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := s.keys
	s.keys, s.members = nil, nil
	s.retainedBytes.Store(0)
	return keys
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
		v.changes.add(&v.table, key)
	}
	if watermark := p.getWatermark(); onChange != nil && watermark != noWatermark {
		onChange(Item{
			Key: key, Value: changed.getValue(), Found: changed.isFound(), Version: changed.version, Owner: changed.getOwner(),
			Lag: clock.ComputeAge(time.Duration(watermark), v.reader.GetChangeTime()),
		})
	}
}
