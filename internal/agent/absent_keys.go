package agent

import (
	"slices"
	"strings"
)

const (
	// absentKeyBytes approximates the memory of an element of cacheEntry.absentKeys beyond its bytes.
	absentKeyBytes = 128
	// All prefixes together record up to 1/32 of the limit. Those with over maxAbsentKeys lose theirs first.
	maxAbsentKeys, absentBytesDivisor = 1024, 32
)

// recordAbsentKey adds key, which was read, to the absentKeys of each prefix that covers it.
func (c *cache) recordAbsentKey(key string) {
	if c.budget.prefixBytes.Load() == 0 {
		return
	}
	c.mutex.RLock()
	entry := c.findPrefixWithoutKey(key)
	if c.mutex.RUnlock(); entry == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for entry = c.findPrefixWithoutKey(key); entry != nil; entry = c.findPrefixWithoutKey(key) {
		setEntry(&entry.absentKeys, strings.Clone(key), struct{}{})
		c.absentBytes += int64(absentKeyBytes + len(key))
		if len(entry.absentKeys) == maxAbsentKeys+1 {
			c.largeAbsentSets = append(c.largeAbsentSets, entry)
			c.retainPrefix(entry)
		}
		for c.absentBytes > c.budget.maxBytes/absentBytesDivisor && !entry.hasUnrecordedKeys {
			victim := entry
			if len(c.largeAbsentSets) > 0 {
				victim = slices.MaxFunc(c.largeAbsentSets, func(a, b *cacheEntry) int { return len(a.absentKeys) - len(b.absentKeys) })
			}
			c.clearAbsentKeys(victim)
			victim.hasUnrecordedKeys = true
			c.retainPrefix(victim)
		}
	}
}

// isRetained reports whether e has too many absent keys to expire without RKV.UNWATCH. It can still be evicted. The caller holds the mutex.
func (e *cacheEntry) isRetained() bool {
	return e.hasUnrecordedKeys || len(e.absentKeys) > maxAbsentKeys
}

// retainPrefix follows a change that makes entry.isRetained true. The caller holds the mutex.
func (c *cache) retainPrefix(entry *cacheEntry) {
	if !entry.isUnwatched() {
		c.cancelExpiry(entry)
	}
}

// findPrefixWithoutKey returns a prefix that must still record key, or nil. The caller holds the mutex.
func (c *cache) findPrefixWithoutKey(key string) *cacheEntry {
	if _, hasEntry := c.keys[key]; hasEntry {
		return nil
	}
	for prefix := range c.prefixLengths.GetList().ListCandidates(key) {
		if entry := c.prefixes[prefix]; entry != nil && !entry.hasUnrecordedKeys {
			if _, isRecorded := entry.absentKeys[key]; !isRecorded {
				return entry
			}
		}
	}
	return nil
}

// clearAbsentKeys needs the mutex.
func (c *cache) clearAbsentKeys(entry *cacheEntry) {
	if len(entry.absentKeys) > maxAbsentKeys {
		c.largeAbsentSets = slices.DeleteFunc(c.largeAbsentSets, func(other *cacheEntry) bool { return other == entry })
	}
	for key := range entry.absentKeys {
		c.absentBytes -= int64(absentKeyBytes + len(key))
	}
	entry.absentKeys = nil
}

// listAbsentKeys returns those of entry that have no entry of their own.
func (c *cache) listAbsentKeys(entry *cacheEntry) (keys []string) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for key := range entry.absentKeys {
		if _, hasEntry := c.keys[key]; !hasEntry {
			keys = append(keys, key)
		}
	}
	return keys
}
