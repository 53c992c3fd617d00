package view

import (
	"iter"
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

func (s *changeSet) takeAll() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := s.keys
	s.keys, s.isListed = nil, nil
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
		v.changes.add(key)
	}
	if watermark := p.getWatermark(); onChange != nil && watermark != noWatermark {
		onChange(Item{
			Key: key, Value: changed.getValue(), Found: changed.isFound(), Version: changed.version, Owner: changed.getOwner(),
			Lag: clock.ComputeAge(time.Duration(watermark), v.reader.GetChangeTime()),
		})
	}
}
