package agent

import (
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// runTracking implements CLIENT TRACKING ON|OFF. With OPTIN, OPTOUT and NOLOOP it still
// tracks every read, which only sends invalidations that the client does not need.
func (c *connection) runTracking(arguments [][]byte) error {
	for _, option := range arguments[1:] {
		if !slices.Contains([]string{"OPTIN", "OPTOUT", "NOLOOP"}, parseKeyword(option)) {
			return fmt.Errorf("CLIENT TRACKING option %.16q is not supported: use the default mode, or RKV.WATCH for a prefix", option)
		}
	}
	c.finishPendingReplies()
	switch feed := c.server.changes; parseKeyword(arguments[0]) {
	case "OFF":
		c.stopTracking()
	case "ON":
		if !c.reply.isRESP3 {
			return errors.New("CLIENT TRACKING needs RESP3: send HELLO 3")
		}
		if c.tracker == nil {
			c.tracker = feed.trackers.newTracker(c.input.signalReady)
			feed.listenerCount.Add(1)
			feed.mutex.Lock()
			feed.keySets.sets[c.tracker] = struct{}{}
			feed.mutex.Unlock()
		}
	default:
		return fmt.Errorf("%w, expected CLIENT TRACKING ON or OFF", errSyntax)
	}
	c.reply.writeOK()
	return nil
}

func (c *connection) stopTracking() {
	if feed := c.server.changes; c.tracker != nil {
		feed.listenerCount.Add(-1)
		feed.mutex.Lock()
		defer feed.mutex.Unlock()
		c.tracker.discardKeys()
		delete(feed.keySets.sets, c.tracker)
		c.tracker = nil
	}
}

// trackKeys must precede the read of keys. Any outputInvalidations before its reply must be given keys.
func (c *connection) trackKeys(keys []string) {
	if c.tracker == nil {
		return
	}
	feed, target := c.server.changes, c.tracker
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	// An earlier change, such as the first load, must not invalidate this read.
	feed.distributeChanges()
	if feed.keySets.recordGrowth(2 * len(keys)); len(target.keys)+len(target.invalidatedKeys)+len(keys) > maxTrackedKeys {
		target.discardKeys()
	}
	for _, key := range keys {
		target.addKey(key)
	}
}

// trackClusterRead tracks key for a reply that shows it at version. If the view has another, the reply is invalidated at once.
func (c *connection) trackClusterRead(key string, version ringkv.Version) {
	keys := []string{key}
	c.trackKeys(keys)
	items, isWatched := c.server.cache.appendCachedItems(nil, keys)
	if !isWatched || items[0].Version != version {
		c.invalidateKeys(keys)
	}
	if tag := ring.GetTag(key); !isWatched && tag != "" {
		c.invalidateTags(map[string]bool{tag: true})
	}
	c.outputInvalidations(key)
}

// invalidateFetchedItems invalidates those of items that the view lacks, since it may announce no change of them.
func (c *connection) invalidateFetchedItems(items []ringkv.Item) {
	for _, item := range items {
		if cached, isWatched := c.server.cache.view.Get(item.Key); !isWatched || cached.Version != item.Version {
			c.invalidateKeys([]string{item.Key})
		}
	}
}

func (c *connection) invalidateKeys(keys []string) {
	if c.tracker != nil {
		c.server.changes.mutex.Lock()
		defer c.server.changes.mutex.Unlock()
		for _, key := range keys {
			c.tracker.invalidateKey(key)
		}
	}
}

// invalidateTags invalidates each tracked key that has one of tags.
func (c *connection) invalidateTags(tags map[string]bool) {
	if c.tracker == nil || len(tags) == 0 {
		return
	}
	c.server.changes.mutex.Lock()
	defer c.server.changes.mutex.Unlock()
	for key := range c.tracker.keys {
		if tags[ring.GetTag(key)] {
			c.tracker.invalidateKey(key)
		}
	}
}

// runBlockingCall runs call, which may wait for long and must not use the connection's output, and sends invalidations meanwhile.
func (c *connection) runBlockingCall(call func()) {
	if c.prepareToBlock(); c.tracker == nil {
		call()
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	for {
		c.outputInvalidations()
		c.flushOutput()
		select {
		case <-done:
			return
		case <-c.input.ready:
		}
	}
}

// outputInvalidations outputs a push message for each change so far. It precedes every reply, so that a client
// never has a reply that shows a commit beside a cached value from before that commit. readKeys are the keys
// of that reply. Their messages are repeated after it, because it may be older than their changes.
func (c *connection) outputInvalidations(readKeys ...string) {
	if c.tracker == nil || c.transaction.state == transactionExecuting {
		return
	}
	feed, target := c.server.changes, c.tracker
	feed.mutex.Lock()
	feed.distributeChanges()
	keys, isFlushDue := target.invalidatedKeys, target.isFlushDue
	target.invalidatedKeys, target.isFlushDue = intersectKeys(keys, readKeys), isFlushDue && len(readKeys) > 0
	feed.mutex.Unlock()
	const header = ">2\r\n$10\r\ninvalidate\r\n"
	if isFlushDue {
		c.output.bytes = append(c.output.bytes, header...)
		c.output.writeNull()
	}
	for _, key := range keys {
		c.output.bytes = append(c.output.bytes, header...)
		c.output.writeArray(1)
		c.output.writeString(key)
		c.flushFullOutput()
	}
}

// intersectKeys returns those of keys that are among others.
func intersectKeys(keys, others []string) []string {
	if len(keys) == 0 || len(others) == 0 {
		return nil
	}
	others = slices.Sorted(slices.Values(others))
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, isMember := slices.BinarySearch(others, key)
		return !isMember
	})
}
