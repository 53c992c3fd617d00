package relay

import (
	"container/list"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A node ends a stream that subscribes past its capacity, and all clients of a relay share that stream. So the cache passes new keys to the mirror
// only as fast as the node answers, and none while it is full. A key that waits for that is pending, and leaves with its last stream.

// pendingKey is the value of an element of pendingKeys.
type pendingKey struct {
	key string
	// coveringPrefix, if isCovered, is a loaded prefix that the cache keeps, so that it can serve key meanwhile.
	coveringPrefix string
	isCovered      bool
}

type pendingKeys struct {
	elements map[string]*list.Element
	// queues is parallel to the ranges of cache.ring. Each is oldest first.
	queues []list.List
}

func (c *cache) findPendingQueue(key string) *list.List {
	return &c.pending.queues[c.ring.FindRangeIndex(ring.HashKey(key))]
}

func (c *cache) isPending(target watchTarget) bool {
	return !target.isPrefix && c.pending.elements[target.name] != nil
}

// addKey passes key to the mirror, now or later.
func (c *cache) addKey(key string) {
	slot := ring.HashKey(key)
	if queue := &c.pending.queues[c.ring.FindRangeIndex(slot)]; queue.Len() > 0 || !c.mirror.CanWatchKey(slot) {
		c.pending.elements[key] = queue.PushBack(&pendingKey{key: key})
	} else {
		c.mirror.WatchKey(key)
	}
}

func (c *cache) removePendingKey(key string) {
	removed := c.findPendingQueue(key).Remove(c.pending.elements[key]).(*pendingKey)
	if delete(c.pending.elements, key); removed.isCovered {
		c.release(watchTarget{name: removed.coveringPrefix, isPrefix: true})
	}
}

// watchPendingKeys passes the mirror as many keys of the range at index as it takes, and calls onWatch for each.
func (c *cache) watchPendingKeys(index int, onWatch func(key string)) {
	for queue := &c.pending.queues[index]; queue.Len() > 0 && c.mirror.CanWatchKey(c.ring.Ranges[index].First); {
		key := queue.Front().Value.(*pendingKey).key
		c.mirror.WatchKey(key)
		c.removePendingKey(key)
		onWatch(key)
	}
}

// retainLoadedKey reports whether the pending key, which the mirror has under a prefix, stays current for as long as a stream watches it.
func (c *cache) retainLoadedKey(key string) bool {
	pending := c.pending.elements[key].Value.(*pendingKey)
	for length := 0; length <= len(key) && !pending.isCovered; length++ {
		covering := watchTarget{name: key[:length], isPrefix: true}
		if _, exists := c.watches[covering]; exists && c.mirror.HasListed(covering.name, ring.HashKey(key)) {
			c.acquire(covering)
			pending.coveringPrefix, pending.isCovered = covering.name, true
		}
	}
	return pending.isCovered
}

// repartitionPendingKeys follows a change of the spans of cache.ring.
func (c *cache) repartitionPendingKeys() {
	previous := c.pending.queues
	c.pending.queues = make([]list.List, len(c.ring.Ranges))
	for index := range previous {
		for element := previous[index].Front(); element != nil; element = element.Next() {
			moved := element.Value.(*pendingKey)
			c.pending.elements[moved.key] = c.findPendingQueue(moved.key).PushBack(moved)
		}
	}
}
