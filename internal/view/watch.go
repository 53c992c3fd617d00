package view

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/wire"
)

// ErrFull reports a watch that would take a view past Options.MaxBytes.
var ErrFull = errors.New("view is full")

var errViewClosed = fmt.Errorf("view is %w", session.ErrClosed)

type prefixWatch struct {
	prefix         string
	referenceCount int
	// isLoaded is set once every partition has listed the prefix.
	isLoaded bool
}

func checkKeys(keys ...string) error {
	for _, key := range keys {
		if len(key) > record.MaxKeyBytes {
			return fmt.Errorf("key of %d bytes is %w: the limit is %d", len(key), session.ErrTooLarge, record.MaxKeyBytes)
		}
	}
	return nil
}

// rejectWatch fails a watch that cannot start, and reports whether it did.
func (v *View) rejectWatch(keys []string, done func(error)) bool {
	err := checkKeys(keys...)
	if v.isClosed {
		err = errViewClosed
	}
	if err != nil {
		v.loop.Defer(func() { done(err) })
	}
	return err != nil
}

// Watch takes a reference to each key, and calls done once all are loaded, never
// before it returns. It retains keys until then. A watch that fails holds no
// reference. cancel fails it with cause, unless it has completed.
func (v *View) Watch(keys []string, done func(error)) (cancel func(cause error)) {
	if v.rejectWatch(keys, done) {
		return func(error) {}
	}
	previousCount := v.table.Load().entryCount
	for index, key := range keys {
		v.watchKey(key, len(keys)-index)
	}
	unloaded := keys
	return v.addWaiter(&waiter{
		isReady: func() bool {
			for ; len(unloaded) > 0; unloaded = unloaded[1:] {
				if found, _, _ := v.table.Load().find(unloaded[0]); found != nil && !found.isVisible() {
					return false
				}
			}
			return true
		},
		undo: func() { v.Unwatch(keys) }, canOverflow: v.table.Load().entryCount > previousCount, done: done,
	})
}

func (v *View) watchKey(key string, remainingCount int) {
	current := v.table.Load()
	found, index, _ := current.find(key)
	if found != nil {
		if current.states[index].referenceCount++; current.states[index].referenceCount == 1 {
			v.partitions[current.getPartitionIndex(index)].queueKey(wire.WatchKeys, key, getHeldVersion(found, &current.states[index]))
		}
		return
	}
	p := v.findPartition(key)
	v.reserve(remainingCount)
	requestID := p.queueKey(wire.WatchKeys, key, record.Version{}).RequestID
	if p.isListed(key, listingComplete) {
		v.insertEntry(p, newAbsentEntry(key, 0), keyState{referenceCount: 1, absenceTime: p.absenceTime})
	} else {
		v.insertEntry(p, newAbsentEntry(key, entryHidden), keyState{referenceCount: 1, minRequestID: requestID})
	}
}

// Unwatch releases one reference to each key. It ignores a key that has none.
func (v *View) Unwatch(keys []string) {
	current := v.table.Load()
	for _, key := range keys {
		found, index, _ := current.find(key)
		if found == nil || current.states[index].referenceCount == 0 {
			continue
		}
		if current.states[index].referenceCount--; current.states[index].referenceCount > 0 {
			continue
		}
		p := v.partitions[current.getPartitionIndex(index)]
		p.queueKey(wire.UnwatchKeys, key, record.Version{})
		switch {
		case !v.isCovered(key):
			v.replaceEntry(index, nil)
		case found.isPurgeable() || found.version.IsZero():
			v.queueTombstone(key, found.version)
		}
	}
}

// WatchPrefix is Watch for every present and future key under prefix.
func (v *View) WatchPrefix(prefix string, done func(error)) (cancel func(cause error)) {
	if v.rejectWatch([]string{prefix}, done) {
		return func(error) {}
	}
	watch := v.findPrefixWatch(prefix)
	if watch == nil {
		watch = &prefixWatch{prefix: prefix}
		v.prefixes = append(v.prefixes, watch)
		for _, p := range v.partitions {
			p.queuePrefix(wire.WatchPrefix, watch)
		}
	}
	watch.referenceCount++
	return v.addWaiter(&waiter{
		isReady: func() bool { return watch.isLoaded || watch.referenceCount == 0 },
		undo:    func() { v.UnwatchPrefix(prefix) }, canOverflow: !watch.isLoaded, done: done,
	})
}

// UnwatchPrefix releases one reference to prefix, if it has any.
func (v *View) UnwatchPrefix(prefix string) {
	watch := v.findPrefixWatch(prefix)
	if watch == nil {
		return
	}
	if watch.referenceCount--; watch.referenceCount > 0 {
		return
	}
	v.prefixes = slices.DeleteFunc(v.prefixes, func(other *prefixWatch) bool { return other == watch })
	v.publishPrefixes()
	for _, p := range v.partitions {
		delete(p.listings, watch)
		p.queueRequest(wire.UnwatchPrefix).Prefix = prefix
	}
	current := v.table.Load()
	for index, found := range current.listEntries() {
		if current.states[index].referenceCount == 0 && !v.isCovered(found.getKey()) {
			v.replaceEntry(index, nil)
		}
	}
}

func (v *View) findPrefixWatch(prefix string) *prefixWatch {
	for _, watch := range v.prefixes {
		if watch.prefix == prefix {
			return watch
		}
	}
	return nil
}

// isCovered reports whether key is under a watched prefix, loaded or not.
func (v *View) isCovered(key string) bool {
	return slices.ContainsFunc(v.prefixes, func(watch *prefixWatch) bool { return strings.HasPrefix(key, watch.prefix) })
}

func (v *View) findPartition(key string) *partition {
	return v.partitions[v.table.Load().findPartitionIndex(key)]
}

func (v *View) publishPrefixes() {
	var loaded []string
	for _, watch := range v.prefixes {
		if watch.isLoaded {
			loaded = append(loaded, watch.prefix)
		}
	}
	v.loadedPrefixes.Store(&loaded)
}

// sendRequests lets every partition open, close or feed its stream.
func (v *View) sendRequests() {
	if v.isClosed {
		return
	}
	for _, p := range v.partitions {
		p.advance()
	}
	v.checkWaiters()
}
