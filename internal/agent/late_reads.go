package agent

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
)

// expiryPhase is the time in which a batch of prefixes expires, from before the listing of their used keys.
// Between two batches it has no prefix. Only next changes once it is in cache.phase.
type expiryPhase struct {
	prefixes map[string]bool
	lengths  prefixes.Lengths
	next     atomic.Pointer[expiryPhase]
}

func (c *cache) startPhase(expired []releasedPrefix) {
	phase := &expiryPhase{}
	for _, released := range expired {
		setEntry(&phase.prefixes, released.entry.name, true)
		phase.lengths.Add(released.entry.name)
	}
	c.phase.Load().next.Store(phase)
	c.phase.Store(phase)
}

// recordLateKeys ends a read of keys that began in phase. It keeps those that a listing may have missed.
func (c *cache) recordLateKeys(phase *expiryPhase, keys []string) {
	for ; phase != nil; phase = phase.next.Load() {
		for _, key := range keys {
			for prefix := range phase.lengths.GetList().ListCandidates(key) {
				if phase.prefixes[prefix] {
					c.addLateKey(key)
				}
			}
		}
	}
}

func (c *cache) addLateKey(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.lateKeys[key] && c.lateBytes < c.budget.maxBytes/absentBytesDivisor {
		setEntry(&c.lateKeys, strings.Clone(key), true)
		c.lateBytes += int64(absentKeyBytes + len(key))
	}
}

// loadLateKeys watches those of lateKeys that have left the view with their prefix.
func (c *cache) loadLateKeys() {
	c.mutex.Lock()
	keys := c.lateKeys
	c.lateKeys, c.lateBytes = nil, 0
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), DefaultWriteTimeout)
	defer cancel()
	for part := range slices.Chunk(slices.Collect(maps.Keys(keys)), maxLoadKeys) {
		_ = c.loadKeys(ctx, part) // The next read loads a key that fails here.
	}
}
