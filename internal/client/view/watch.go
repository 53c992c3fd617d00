package view

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// ErrFull reports a watch that would take a view past Options.MaxBytes.
var ErrFull = errors.New("view is full")

var errViewClosed = fmt.Errorf("view is %w", session.ErrClosed)

// rejectWatch fails a watch that cannot start, and reports whether it did.
func (v *View) rejectWatch(keys []string, done func(error)) bool {
	err := query.CheckKeys(keys...)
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
	w := &keyWatch{view: v, keys: keys}
	w.Waiter = waiter.Waiter{IsReady: w.advance, Settle: w.settle, CheckLimit: w.checkLimit, Done: done}
	limitStall(v, &w.Waiter, timeout, w.listLoadingPartitions)
	w.addKeys()
	return v.waiters.Add(&w.Waiter)
}

// Unwatch releases one reference to each key. It ignores a key that has none.
func (v *View) Unwatch(keys []string) {
	for _, key := range keys {
		if v.eviction.releaseReference(waiter.Target{Name: key}) {
			continue
		}
		if found := v.table.LookUp(key); found.Entry != nil && found.GetState().References.IsWatched() {
			v.waiters.RevokeIfPending(waiter.Target{Name: key}, &found.GetState().References)
			v.subscriptions.releaseKey(&found, key)
		}
	}
}

// keyWatch is an incomplete Watch. It handles its keys in steps of Config.StepKeys.
type keyWatch struct {
	waiter.Waiter
	view *View
	keys []string
	// The first addedCount of keys have a reference. The first loadedCount are loaded, and the references of the first settledCount are settled.
	addedCount, loadedCount, settledCount int
	// Unless it is zero, the sources of keys must answer the subscriptions up to awaitedID.
	awaitedID uint64
}

func (w *keyWatch) addKeys() {
	v := w.view
	for end := min(w.addedCount+v.reader.config.StepKeys, len(w.keys)); w.addedCount < end; w.addedCount++ {
		key := w.keys[w.addedCount]
		found := v.table.LookUp(key)
		if w.Err = v.watchLimit.checkKey(&found); w.Err != nil {
			return
		}
		isEarly := v.watchLimit.mayPrecedeSubscription(&found, key)
		w.CanOverflow = v.subscriptions.watchKey(&found, key) || w.CanOverflow
		if isEarly && (w.awaitedID != 0 || !v.watchLimit.addUnansweredKey(found.Tag)) {
			w.awaitedID = v.lastRequestID
		}
	}
}

// advance takes the next step, and reports whether every key is loaded.
func (w *keyWatch) advance() (isReady bool) {
	v := w.view
	for w.loadedCount < w.addedCount && w.findLoadingPartition(w.keys[w.loadedCount]) == nil {
		w.loadedCount++
	}
	if w.addedCount < len(w.keys) {
		w.addKeys()
		v.sendTask.Yield()
	} else if w.loadedCount < len(w.keys) {
		w.BlockOn(waiter.Target{Name: w.keys[w.loadedCount]})
		if found := v.table.LookUp(w.keys[w.loadedCount]); found.Entry.IsVisible() {
			v.findPartition(found.Tag).subscribers.Add(&w.Waiter, w.awaitedID)
		}
	}
	return w.loadedCount == len(w.keys)
}

// findLoadingPartition returns the partition of key while the watch waits for that: until it is readable, and unless awaitedID is zero, subscribed.
func (w *keyWatch) findLoadingPartition(key string) *partition {
	found := w.view.table.LookUp(key)
	if found.Entry == nil || found.Entry.IsVisible() && (w.awaitedID == 0 || w.view.findPartition(found.Tag).hasAnsweredSubscriptions(w.awaitedID)) {
		return nil
	}
	return w.view.findPartition(found.Tag)
}

// listLoadingPartitions examines one step of keys.
func (w *keyWatch) listLoadingPartitions() (partitions []*partition) {
	for _, key := range w.keys[w.loadedCount:min(w.addedCount, w.loadedCount+w.view.reader.config.StepKeys)] {
		if p := w.findLoadingPartition(key); p != nil {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// checkLimit returns an error if a key has yet to be loaded from node id, which refuses keys.
func (w *keyWatch) checkLimit(id ring.NodeID) error {
	for _, key := range w.keys[w.loadedCount:w.addedCount] {
		if p := w.findLoadingPartition(key); p != nil && p.source != nil && p.source.id == id {
			return p.source.newLimitError()
		}
	}
	return nil
}

// settle ends one step of the pending references, which the view keeps unless the watch has failed.
func (w *keyWatch) settle(hasFailed bool) (isDone bool) {
	v := w.view
	for end := min(w.settledCount+v.reader.config.StepKeys, w.addedCount); w.settledCount < end; w.settledCount++ {
		key := w.keys[w.settledCount]
		if v.waiters.TakeRevocation(waiter.Target{Name: key}, &w.Waiter, hasFailed) {
			continue
		}
		found := v.table.LookUp(key)
		if found.GetState().References.Settle(); hasFailed {
			v.subscriptions.releaseKey(&found, key)
		}
	}
	return w.settledCount == w.addedCount
}
