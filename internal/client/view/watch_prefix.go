package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// WatchPrefix is Watch for every present and future key under prefix.
func (v *View) WatchPrefix(prefix string, done func(error)) (cancel func(cause error)) {
	return v.WatchPrefixWithTimeout(prefix, 0, done)
}

// WatchPrefixWithTimeout is WatchPrefix with the timeout of WatchWithTimeout.
func (v *View) WatchPrefixWithTimeout(prefix string, timeout time.Duration, done func(error)) (cancel func(cause error)) {
	if v.rejectWatch([]string{prefix}, done) {
		return func(error) {}
	}
	w := &prefixWatch{view: v, watch: v.subscriptions.watchPrefix(prefix)}
	w.Waiter = waiter.Waiter{IsReady: w.isReady, Settle: w.settle, CheckLimit: w.checkLimit, CanOverflow: !w.watch.IsListed(), Done: done}
	limitStall(v, &w.Waiter, timeout, w.listLoadingPartitions)
	return v.waiters.Add(&w.Waiter)
}

// UnwatchPrefix releases one reference to prefix, if it has any. The keys of a large prefix
// leave in several steps, and stay current until then.
func (v *View) UnwatchPrefix(prefix string) {
	if v.eviction.releaseReference(waiter.Target{Name: prefix, IsPrefix: true}) {
		return
	}
	if watch := v.prefixes.FindWatch(prefix); watch != nil {
		v.waiters.RevokeIfPending(waiter.Target{Name: prefix, IsPrefix: true}, &watch.References)
		v.subscriptions.releasePrefix(watch)
	}
}

// ContinueUnwatching takes the next step of UnwatchPrefix, which the view also does by itself. It reports whether none is left.
func (v *View) ContinueUnwatching() (isDone bool) {
	if v.subscriptions.releaseMembers(); v.prefixes.HasClosingWatches() {
		v.sendTask.Yield()
	}
	return !v.prefixes.HasClosingWatches()
}

// prefixWatch is an incomplete WatchPrefix.
type prefixWatch struct {
	waiter.Waiter
	view       *View
	watch      *prefix.Watch
	isReleased bool
}

func (w *prefixWatch) getTarget() waiter.Target {
	return waiter.Target{Name: w.watch.Prefix, IsPrefix: true}
}

func (w *prefixWatch) isReady() bool {
	w.BlockOn(w.getTarget())
	return w.watch.IsListed() || !w.watch.References.IsWatched()
}

// listLoadingPartitions returns the partitions that have yet to list the prefix.
func (w *prefixWatch) listLoadingPartitions() []*partition {
	return slices.DeleteFunc(slices.Clone(w.view.listPartitions(w.watch.Span)), func(p *partition) bool { return !p.listings.IsOpen(w.watch) })
}

// checkLimit returns an error if node id refuses prefixes, and has yet to list this one.
func (w *prefixWatch) checkLimit(id ring.NodeID) error {
	for _, p := range w.view.listPartitions(w.watch.Span) {
		if p.listings.IsOpen(w.watch) && p.source != nil && p.source.id == id && p.source.watchLimit.RefusesPrefixes {
			return p.source.newLimitError()
		}
	}
	return nil
}

// settle ends the pending reference. After a failure, its further steps wait for ContinueUnwatching.
func (w *prefixWatch) settle(hasFailed bool) (isDone bool) {
	if !w.isReleased {
		if w.view.waiters.TakeRevocation(w.getTarget(), &w.Waiter, hasFailed) {
			return true
		}
		if w.watch.References.Settle(); !hasFailed {
			return true
		}
		w.isReleased = true
		w.view.subscriptions.releasePrefix(w.watch)
	}
	return w.watch.References.IsWatched() || w.watch.GetMemberCount() == 0
}
