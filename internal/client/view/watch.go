package view

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ErrFull reports a watch that would take a view past Options.MaxBytes.
var ErrFull = errors.New("view is full")

var errViewClosed = fmt.Errorf("view is %w", session.ErrClosed)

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
	return v.WatchWithTimeout(keys, 0, done)
}

// WatchWithTimeout is Watch, and fails with session.ErrUnavailable after timeout without progress, unless that is zero.
func (v *View) WatchWithTimeout(keys []string, timeout time.Duration, done func(error)) (cancel func(cause error)) {
	if v.rejectWatch(keys, done) {
		return func(error) {}
	}
	addedCount, loadedCount, settledCount := 0, 0, 0
	// Unless it is zero, the sources of keys must answer the subscriptions up to awaitedID.
	var awaitedID uint64
	waiting := &waiter{done: done}
	waiting.settle = func(hasFailed bool) bool {
		end := min(settledCount+v.reader.config.StepKeys, addedCount)
		v.settleKeys(waiting, keys[settledCount:end], hasFailed)
		settledCount = end
		return settledCount == addedCount
	}
	waiting.checkLimit = func(refusing *source) error {
		return v.checkLoadingKeys(keys[loadedCount:addedCount], awaitedID, refusing)
	}
	addKeys := func() {
		for end := min(addedCount+v.reader.config.StepKeys, len(keys)); addedCount < end; addedCount++ {
			found := v.table.lookUp(keys[addedCount])
			if waiting.err = v.checkKeyLimit(&found); waiting.err != nil {
				return
			}
			isEarly := v.mayPrecedeSubscription(&found, keys[addedCount])
			waiting.canOverflow = v.watchKey(&found, keys[addedCount]) || waiting.canOverflow
			if isEarly && (awaitedID != 0 || !v.addUnansweredKey(found.tag)) {
				awaitedID = v.lastRequestID
			}
		}
	}
	waiting.isReady = func() bool {
		for ; loadedCount < addedCount; loadedCount++ {
			if found := v.table.lookUp(keys[loadedCount]); v.isLoading(&found, awaitedID) {
				break
			}
		}
		if addedCount < len(keys) {
			addKeys()
			v.sendTask.Yield()
		} else if loadedCount < len(keys) {
			waiting.blocker = &watchTarget{name: keys[loadedCount]}
			if found := v.table.lookUp(keys[loadedCount]); found.entry.isVisible() {
				v.findPartition(found.tag).subscribers.addWaiter(waiting, awaitedID)
			}
		}
		return loadedCount == len(keys)
	}
	v.limitStall(waiting, timeout, func() []*partition { return v.listLoadingPartitions(keys[loadedCount:addedCount], awaitedID) })
	addKeys()
	return v.addWaiter(waiting)
}

func (v *View) watchKey(found *lookup, key string) (needsLoad bool) {
	p := v.findPartition(found.tag)
	if found.entry != nil {
		state := found.getState()
		if state.addPending(); state.referenceCount == 1 {
			p.queueWatch(key, getHeldVersion(found))
		}
		return !found.entry.isVisible()
	}
	requestID, first := p.queueWatch(key, record.Version{}), references{referenceCount: 1, pendingCount: 1}
	if p.isListed(key, listingComplete) {
		v.insertEntry(p, found.tag, newAbsentEntry(key, 0), keyState{references: first, absenceTime: p.getAbsenceTime(key)})
	} else {
		v.insertEntry(p, found.tag, newAbsentEntry(key, entryHidden), keyState{references: first, minRequestID: requestID})
	}
	return true
}

// Unwatch releases one reference to each key. It ignores a key that has none.
func (v *View) Unwatch(keys []string) {
	for _, key := range keys {
		if v.releaseEvictedReference(watchTarget{name: key}) {
			continue
		}
		if found := v.table.lookUp(key); found.entry != nil && found.getState().referenceCount > 0 {
			v.waiters.revokeIfPending(watchTarget{name: key}, &found.getState().references)
			v.releaseKey(&found, key)
		}
	}
}

func (v *View) releaseKey(found *lookup, key string) {
	if found.getState().referenceCount--; found.getState().referenceCount > 0 {
		return
	}
	v.findPartition(found.tag).queueUnwatch(wire.UnwatchKeys, key)
	if !v.updateMembership(found) || !found.entry.isVisible() && found.entry.version.IsZero() {
		v.removeUnwatchedEntry(found)
	} else if found.entry.isPurgeable() || found.entry.version.IsZero() {
		v.queueTombstone(key, found.entry.version)
	}
}

// SetOnUnwatch has callback called on the loop once a key, or the absent keys under a prefix, may have left the view, and
// before any later change is readable. It must not retain name. Unlike the loop's other methods, this one is safe on any goroutine.
func (v *View) SetOnUnwatch(callback func(name string, isPrefix bool)) { v.onUnwatch.Store(&callback) }

// removeUnwatchedEntry reports the key twice: Changes drops its last change from the removal on, and a read can return it until then.
func (v *View) removeUnwatchedEntry(found *lookup) {
	v.reportUnwatch(found.entry.getKey(), false)
	v.removeEntry(found)
	v.reportUnwatch(found.entry.getKey(), false)
}

func (v *View) reportUnwatch(name string, isPrefix bool) {
	if callback := v.onUnwatch.Load(); callback != nil {
		(*callback)(name, isPrefix)
	}
}

// sendRequests lets every partition open, close or feed its stream.
func (v *View) sendRequests() {
	if v.isClosed {
		return
	}
	v.ContinueUnwatching()
	v.continueSettling()
	remainingKeys := v.reader.config.StepKeys
	for _, p := range v.partitions {
		p.advanceStream(&remainingKeys)
		p.unblockSubscribers()
	}
	if remainingKeys <= 0 {
		v.sendTask.Yield()
	}
	v.checkWaiters()
}
