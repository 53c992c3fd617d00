package view

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
)

// A view cannot refuse a write, so it evicts whole watches once writes have taken it past evictionPercent of Options.MaxBytes.
// For example, with a MaxBytes of 4 MiB, "listing/" is evicted at 8 MiB. Its keys then read as unwatched, never as absent or
// current, and all other keys keep every guarantee. See journal/decisions/view-eviction.md.
const (
	// evictionPercent leaves room for a reconcile, which holds both the old and the new keys.
	evictionPercent = 200
	// evictionTargetPercent is the size after an eviction. It is lower because each one visits every entry.
	evictionTargetPercent = 150
)

// eviction holds the limit, and the references that the application still has to evicted watches.
type eviction struct {
	view *View
	// maxBytes is math.MaxInt64 in a view that never evicts.
	maxBytes        int64
	referenceCounts map[waiter.Target]int32
	// hasReferences says, on any goroutine, whether referenceCounts has an element.
	hasReferences atomic.Bool
	// refusedRecords has the sizes of the records that expansionLimit has refused, while its refusedBytes is set.
	refusedRecords map[string]int64
}

func scaleBytes(byteCount, percent int64) int64 {
	return min(byteCount, math.MaxInt64/percent) * percent / 100
}

// start sets the limits of a new view.
func (e *eviction) start() {
	v := e.view
	if e.maxBytes = math.MaxInt64; v.options.MaxBytes > 0 {
		maxBytes := scaleBytes(v.options.MaxBytes, evictionPercent)
		v.SetExpansionLimit(maxBytes, func(stagedBytes map[string]int64) { e.refusedRecords = stagedBytes })
		e.setMaxBytes(maxBytes)
	}
}

func (e *eviction) setMaxBytes(maxBytes int64) {
	e.maxBytes = maxBytes
	e.view.editor.SetAlertBytes(maxBytes)
}

func (e *eviction) reset() {
	e.referenceCounts = nil
	e.hasReferences.Store(false)
}

// HasEvictedWatches reports whether ListEvictedWatches has any. It is safe on any goroutine.
func (v *View) HasEvictedWatches() bool { return v.eviction.hasReferences.Load() }

// ListEvictedWatches returns, in order, the evicted keys and prefixes whose references Unwatch or UnwatchPrefix has yet to release.
func (v *View) ListEvictedWatches() (keys, prefixes []string) {
	for target := range v.eviction.referenceCounts {
		if target.IsPrefix {
			prefixes = append(prefixes, target.Name)
		} else {
			keys = append(keys, target.Name)
		}
	}
	slices.Sort(keys)
	slices.Sort(prefixes)
	return keys, prefixes
}

// releaseReference reports whether target had an evicted reference. Those go first, so an unwatch keeps a later watch of target.
func (e *eviction) releaseReference(target waiter.Target) bool {
	v := e.view
	counts := e.referenceCounts
	if len(counts) == 0 || counts[target] == 0 {
		return false
	}
	if counts[target]--; counts[target] == 0 {
		delete(counts, target)
		e.hasReferences.Store(len(counts) > 0)
		v.editor.ReportWatermarks()
	}
	return true
}

// enforceLimit follows the failure of the watches that add to a view that is too large.
func (e *eviction) enforceLimit() {
	v := e.view
	var refusedRecords map[string]int64
	if v.expansion.refusedBytes > 0 {
		refusedRecords = e.refusedRecords
	}
	e.refusedRecords = nil
	if max(v.GetBytes(), v.expansion.refusedBytes) <= e.maxBytes || v.memory.isReleasing() {
		return
	}
	unpublishedBytes := max(v.expansion.refusedBytes-v.GetBytes(), 0)
	v.tombstones.expire(v.loop.Now())
	size := v.GetBytes() + unpublishedBytes
	if size <= e.maxBytes {
		return
	}
	// The references of an incomplete watch cannot be evicted: its caller does not know yet whether it has them.
	for waiting := range v.waiters.ListOldestFirst {
		if waiting.Settle != nil {
			v.waiters.Complete(waiting, v.memory.newFullError())
		}
	}
	if v.waiters.IsSettling() || v.memory.isReleasing() {
		return
	}
	remainingBytes, evicted := size-scaleBytes(v.options.MaxBytes, evictionTargetPercent), e.listWatchesBySize(refusedRecords)
	evictedCount := 0
	for ; evictedCount < len(evicted) && remainingBytes > 0; evictedCount++ {
		e.evictWatch(evicted[evictedCount].Target)
		remainingBytes -= evicted[evictedCount].byteCount
	}
	if evictedCount > 0 {
		v.reader.session.GetLogger().Error("a view has evicted its largest watches, since writes took it past twice its MaxBytes",
			"max_bytes", v.options.MaxBytes, "bytes", size, "watch_count", evictedCount, "largest", evicted[0].Name)
	}
}

type watchSize struct {
	waiter.Target
	byteCount int64
}

// listWatchesBySize returns the watches, largest first. A key counts for its shortest watched prefix if it has one.
// If another watch covers it too, a later eviction takes that one.
func (e *eviction) listWatchesBySize(refusedRecords map[string]int64) (sizes []watchSize) {
	v := e.view
	prefixBytes := map[*prefix.Watch]int64{}
	for found := range v.table.ListEntries(query.AllSlots) {
		key := found.Entry.GetKey()
		if watch := v.prefixes.FindCoveringWatch(key); watch != nil {
			prefixBytes[watch] += found.Entry.GetBytes()
		} else {
			sizes = append(sizes, watchSize{waiter.Target{Name: key}, found.Entry.GetBytes() + refusedRecords[key]})
		}
	}
	for key, byteCount := range refusedRecords {
		if watch := v.prefixes.FindCoveringWatch(key); watch != nil {
			prefixBytes[watch] += byteCount
		}
	}
	for watch, byteCount := range prefixBytes {
		sizes = append(sizes, watchSize{waiter.Target{Name: watch.Prefix, IsPrefix: true}, byteCount})
	}
	slices.SortFunc(sizes, func(left, right watchSize) int {
		if order := cmp.Compare(right.byteCount, left.byteCount); order != 0 {
			return order
		}
		return strings.Compare(left.Name, right.Name)
	})
	return sizes
}

// evictWatch moves every reference of target to eviction.referenceCounts.
func (e *eviction) evictWatch(target waiter.Target) {
	v := e.view
	if e.referenceCounts == nil {
		e.referenceCounts = map[waiter.Target]int32{}
	}
	e.hasReferences.Store(true)
	v.editor.ReportWatermarks()
	target.Name = strings.Clone(target.Name)
	if target.IsPrefix {
		watch := v.prefixes.FindWatch(target.Name)
		e.referenceCounts[target] += watch.References.TakeExtra() + 1
		v.subscriptions.releasePrefix(watch)
		return
	}
	found := v.table.LookUp(target.Name)
	e.referenceCounts[target] += found.GetState().References.TakeExtra() + 1
	v.subscriptions.releaseKey(&found, target.Name)
}
