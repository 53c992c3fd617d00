package agent

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/helmsgate/ringkv"
)

const (
	// maxChangedKeys bounds the keys that one subscription has yet to collect.
	maxChangedKeys = 1 << 20
	// maxChangesPerReply and maxChangeReplyBytes bound one reply to RKV.CHANGES.
	maxChangesPerReply  = 1 << 16
	maxChangeReplyBytes = 32 << 20
	// maxPrefixes bounds the prefixes of one connection.
	maxPrefixes = 1024
)

var errChangesLost = fmt.Errorf("%w: over %d changed keys were not collected: read the keys again", ringkv.ErrOverloaded, maxChangedKeys)

var errNoWatch = errors.New("this connection has sent no RKV.WATCH: a new or reconnected one must send it before RKV.CHANGES")

// changeFeed gives each subscription its own copy of the view's changes.
type changeFeed struct {
	view *ringkv.View

	mutex         sync.Mutex
	subscriptions map[*subscription]struct{}
	// isTracking is set by the first call of View.Changes, from which the view remembers changes.
	isTracking bool
}

// subscription is a set of changed keys. The feed's mutex guards it.
type subscription struct {
	prefixes      []string
	changedKeys   map[string]struct{}
	hasOverflowed bool
}

func newChangeFeed(view *ringkv.View) *changeFeed {
	return &changeFeed{view: view, subscriptions: map[*subscription]struct{}{}}
}

func (s *subscription) hasKey(key string) bool {
	return slices.ContainsFunc(s.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (s *subscription) addKey(key string) {
	if s.hasOverflowed {
		return
	}
	if s.changedKeys == nil {
		s.changedKeys = map[string]struct{}{}
	}
	if s.changedKeys[key] = struct{}{}; len(s.changedKeys) > maxChangedKeys {
		s.changedKeys, s.hasOverflowed = nil, true
	}
}

// distributeChanges drains the view into the subscriptions. The caller holds the mutex.
func (f *changeFeed) distributeChanges() {
	f.isTracking = true
	for item := range f.view.Changes() {
		for target := range f.subscriptions {
			if target.hasKey(item.Key) {
				target.addKey(item.Key)
			}
		}
	}
}

// drainView moves the view's changes into the subscriptions, whose size is bounded.
func (f *changeFeed) drainView() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isTracking {
		f.distributeChanges()
	}
}

// addPrefix extends target to prefix, whose present keys all count as changed.
func (f *changeFeed) addPrefix(target *subscription, prefix string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.distributeChanges()
	f.subscriptions[target] = struct{}{}
	target.prefixes = append(target.prefixes, prefix)
	for item := range f.view.Scan(prefix) {
		target.addKey(item.Key)
	}
}

func (f *changeFeed) removePrefix(target *subscription, prefix string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target.prefixes = slices.DeleteFunc(target.prefixes, func(other string) bool { return other == prefix })
	maps.DeleteFunc(target.changedKeys, func(key string, _ struct{}) bool { return !target.hasKey(key) })
	if len(target.prefixes) == 0 {
		delete(f.subscriptions, target)
	}
}

// takeChanges returns the current items of some changed keys of target.
// The rest remain for the next call.
func (f *changeFeed) takeChanges(target *subscription) ([]ringkv.Item, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.distributeChanges()
	if target.hasOverflowed {
		target.hasOverflowed = false
		return nil, errChangesLost
	}
	var items []ringkv.Item
	byteCount := 0
	for key := range target.changedKeys {
		if len(items) == maxChangesPerReply || byteCount >= maxChangeReplyBytes {
			return items, nil
		}
		delete(target.changedKeys, key)
		if item, isWatched := f.view.Get(key); isWatched {
			item.Key = key
			items = append(items, item)
			byteCount += len(key) + len(item.Value)
		}
	}
	target.changedKeys = nil
	return items, nil
}

func (c *connection) runWatch(arguments [][]byte) error {
	prefix, target := string(arguments[0]), c.subscription
	if target == nil {
		target = &subscription{}
	}
	if !slices.Contains(target.prefixes, prefix) {
		if len(target.prefixes) == maxPrefixes {
			return fmt.Errorf("%w: the connection has its limit of %d prefixes", ringkv.ErrOverloaded, maxPrefixes)
		}
		c.prepareToBlock()
		ctx, cancel := c.newCallContext()
		defer cancel()
		if err := c.server.cache.holdPrefix(ctx, prefix); err != nil {
			return err
		}
		c.server.changes.addPrefix(target, prefix)
		c.subscription = target
	}
	c.reply.writeOK()
	return nil
}

func (c *connection) runUnwatch(arguments [][]byte) error {
	if prefix := string(arguments[0]); c.subscription != nil && slices.Contains(c.subscription.prefixes, prefix) {
		c.server.changes.removePrefix(c.subscription, prefix)
		c.server.cache.releasePrefix(prefix, false)
	}
	c.reply.writeOK()
	return nil
}

func (c *connection) closeSubscription() {
	for c.subscription != nil && len(c.subscription.prefixes) > 0 {
		prefix := c.subscription.prefixes[0]
		c.server.changes.removePrefix(c.subscription, prefix)
		c.server.cache.releasePrefix(prefix, true)
	}
}

// runChanges replies with [key, value or nil, version, lag] for each change, in key order.
func (c *connection) runChanges([][]byte) error {
	if c.subscription == nil {
		return errNoWatch
	}
	items, err := c.server.changes.takeChanges(c.subscription)
	if err != nil {
		return err
	}
	slices.SortFunc(items, func(a, b ringkv.Item) int { return strings.Compare(a.Key, b.Key) })
	c.reply.writeArray(len(items))
	for _, item := range items {
		c.reply.writeArray(4)
		c.reply.writeString(item.Key)
		c.reply.writeItemFields(item)
	}
	return nil
}
